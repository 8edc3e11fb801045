package docx

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
	"quillmesh.dev/quillmesh/internal/formats/redline"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// -turn-seeds plays more negotiations, as "make word" does. It is low because each takes up to a second. See journal/decisions/turns.md.
var turnSeeds = flag.Int("turn-seeds", 2, "how many negotiations to play on each file")

const ourFirm = "Our Firm LLP"

// talks is a document that is being negotiated.
type talks struct {
	opened
	theirs, sent []byte // the last files
	importIsOurs bool
	steps        int
	said         transcript
	previewed    TurnPreview // of the last turn
	turnStep     int         // that sent it
	previous     []byte      // as a Reply has it, if the test keeps track of that
}

func (n *talks) read(file []byte) (*Reading, error) {
	return Read(context.Background(), file, unlimited)
}

func (n *talks) turn() Turn {
	turn := Turn{As: ourFirm, UnixMS: 1_800_000_000_000 + int64(n.steps)*60_000, Mark: Mark{Document: "D", Turn: fmt.Sprint("T", n.steps)}, ImportIsOurs: n.importIsOurs}
	if n.theirs != nil {
		turn.Theirs = func() (*Reading, error) { return n.read(n.theirs) }
	}
	return turn
}

func (n *talks) send() []byte {
	n.Helper()
	n.steps++
	var file bytes.Buffer
	var err error
	if n.previewed, err = Send(context.Background(), &file, n.at(0), n.turn()); err != nil {
		n.Fatal(err)
	}
	n.sent = file.Bytes()
	n.said.addFile(n, fmt.Sprint("sent ", n.steps), n.sent)
	return n.sent
}

func (n *talks) compare(file []byte) (text.Edit, ReplyCounts) {
	n.Helper()
	n.steps++
	reply := Reply{Step: n.steps, OurNames: []string{ourFirm}, ImportIsOurs: n.importIsOurs, UnixMS: 1_800_000_000_000, Files: func() (*Reading, *Reading, error) {
		sent, err := n.read(n.sent)
		returned, failure := n.read(file)
		return sent, returned, cmp.Or(err, failure)
	}}
	if n.previous != nil {
		reply.TurnStep, reply.Previous = n.turnStep, func() (*Reading, error) { return n.read(n.previous) }
	}
	d := n.Docs[0]
	v := n.version(0, d.Version())
	p := v.Plan("reply", n.nextKey())
	received, err := Receive(context.Background(), n.at(0), review.TextOf(d, d.Version()), p, reply)
	if err != nil {
		n.Fatal(err)
	}
	edit := text.Edit{Base: d.Version(), Pins: received.Pins, Unpins: received.Unpins}
	v.EmitAside(p, &edit)
	return edit, received.ReplyCounts
}

func (n *talks) receive(file []byte) ReplyCounts {
	n.Helper()
	before := n.Text(0)
	n.said.addFile(n, fmt.Sprint("reply ", n.steps+1), file)
	edit, counts := n.compare(file)
	n.log(0, edit)
	n.theirs = file
	for _, s := range n.at(0).Suggestions {
		if strings.HasPrefix(s.Reason, receiving.NotTheirWording) {
			n.Fatalf("step %d: the self-check objects: %s", n.steps, s.Reason)
		}
	}
	n.wantSame("the agreed text after a reply", n.Text(0), before)
	return counts
}

func (n *talks) wantSame(what, got, wanted string) {
	n.Helper()
	if changes := redline.CompareInSteps(wanted, got, 1e7); len(changes) > 0 {
		c, runes := changes[0], []rune(wanted)
		n.Fatalf("step %d: %s has %.200q for %.200q after %q, and %d more differences", n.steps, what, c.Inserted, c.Deleted, string(runes[max(0, c.At-60):c.At]), len(changes)-1)
	}
}

func everyone(string) bool    { return true }
func nobody(string) bool      { return false }
func us(author string) bool   { return author == ourFirm }
func them(author string) bool { return author != ourFirm }

// agreed is what an export reads that has no suggestions.
func (n *talks) agreed() string {
	var file bytes.Buffer
	if err := Export(context.Background(), &file, Document{Sheet: n.at(0).Sheet}, Outgoing); err != nil {
		n.Fatal(err)
	}
	n.said.addFile(n, "agreed", file.Bytes())
	if n.importIsOurs {
		return resolved(n, withoutSwitchedOffHeaders(partsOf(n, file.Bytes())), nobody)
	}
	return resolved(n, file.Bytes(), nobody)
}

// withoutSwitchedOffHeaders empties those that no page has, as they must be in a draft of ours. It shares no code with the product.
func withoutSwitchedOffHeaders(parts map[string]string) []byte {
	isOn := func(e *tree) bool { return e.XMLName.Local != "" && e.attr("val") != "0" && e.attr("val") != "false" }
	hasEven := parts["word/settings.xml"] != "" && isOn(treeOf(parts["word/settings.xml"]).child("evenAndOddHeaders"))
	named, isShown := map[[2]string]string{}, map[string]bool{}
	var visit func(e *tree)
	visit = func(e *tree) {
		for _, child := range e.Children {
			if name := child.XMLName.Local; name == "headerReference" || name == "footerReference" {
				named[[2]string{name, child.attr("type")}] = child.attr("id")
			}
			visit(child)
		}
		for pages, id := range named {
			if e.XMLName.Local == "sectPr" {
				isShown[id] = isShown[id] || (pages[1] != "first" || isOn(e.child("titlePg"))) && (pages[1] != "even" || hasEven)
			}
		}
	}
	if visit(treeOf(parts[mainPart])); len(named) > 0 {
		for _, r := range treeOf(parts["word/_rels/document.xml.rels"]).Children {
			if shown, isNamed := isShown[r.attr("Id")]; isNamed && !shown {
				parts["word/"+r.attr("Target")] = "<hdr/>"
			}
		}
	}
	return zipOf(parts)
}

// theirWording has an end behind the last words, since Word keeps a file's last even if that is tracked as deleted.
func (n *talks) theirWording() string {
	r := &resolver{accepts: everyone}
	body, all := r.bodyOf(partsOf(n, n.theirs)), resolved(n, n.theirs, everyone)
	if body == "" || strings.HasSuffix(body, "\n") || strings.HasSuffix(body, "‖") {
		return all
	}
	lastLine := body[strings.LastIndexAny(body, "\n")+1:]
	return strings.Replace(all, lastLine+"§", lastLine+"\n§", 1)
}

// sendLawfully checks the two laws of the sent file.
func (n *talks) sendLawfully() []byte {
	n.Helper()
	sent := n.send()
	if err := checkFile(partsOf(n, sent), n.unordered); err != nil {
		n.Fatal(err)
	}
	n.wantSame("accepting ours and rejecting theirs", resolved(n, sent, us), n.agreed())
	if n.theirs != nil {
		n.wantSame("rejecting ours and accepting theirs", resolved(n, sent, them), n.theirWording())
	}
	if fault := n.faultOfTurn(sent); fault != "" {
		n.Fatalf("step %d: the self-check objects: %s", n.steps, fault)
	}
	return sent
}

// faultOfTurn checks a file as that of the last one.
func (n *talks) faultOfTurn(file []byte) string {
	fault, err := CheckTurn(context.Background(), file, n.at(0).Sheet, n.turn(), n.previewed, unlimited)
	if err != nil {
		n.Fatal(err)
	}
	return fault
}

// acceptLawfully checks the law of the reply.
func (n *talks) acceptLawfully(r *rand.Rand) {
	n.Helper()
	all, wasRenumbered := n.at(0).Suggestions, n.hasRenumberedReferences()
	r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, s := range all {
		n.wantSame("the state of "+fmt.Sprint(s.Changes(), s.Reason), strings.Repeat("outdated", oneIf(s.Outdated)), "")
		n.decide(s.ID, review.Accepted)
	}
	got, wanted := n.agreed(), n.theirWording()
	if wasRenumbered || n.hasRenumberedReferences() { // The law leaves those aside.
		got, wanted = numeral.ReplaceAllString(got, ""), numeral.ReplaceAllString(wanted, "")
	}
	n.wantSame("accepting all their suggestions", got, wanted)
}

var numeral = regexp.MustCompile(`[\d.IV]|\(\w{1,4}\)`)

func (n *talks) hasRenumberedReferences() bool {
	return slices.ContainsFunc(n.Open(0).AllFields(), func(f read.Field) bool { return f.Value != "" })
}

// changes lists the suggestions, each with its author and its words.
func (n *talks) changes() (listed []string) {
	for _, s := range n.at(0).Suggestions {
		words := s.Reason
		if changes := s.Changes(); len(changes) > 0 && changes[0].Old+changes[0].New != "" {
			words = changes[0].Old + "→" + changes[0].New
		}
		listed = append(listed, s.Author.Name+strings.Repeat(" (outdated)", oneIf(s.Outdated))+": "+cmp.Or(n.inPart(s), words))
	}
	quoted := fmt.Sprintf("listed: %q", listed)
	n.said = append(n.said, func() string { return quoted })
	return listed
}

// edit makes some random edits of ours, but puts no table within another: Word needs a paragraph behind that, whatever is decided.
func (n *talks) edit(r *rand.Rand, edits int) {
	for range edits {
		n.randomEditWith(r, 0, false)
	}
}

func (n *talks) inPart(s *review.Suggestion) string {
	part, agreed := s.Part(), n.Open(0).Sheet
	if part == nil {
		return ""
	}
	q := part.Quote(agreed, vocab.SliceOf(agreed.Content(part.Holder)))
	return vocab.KindOf(agreed, part.Holder) + " " + q.Old + "→" + q.New
}

func TestTheLawsOfANegotiationHoldOverFiveRounds(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		for seed := range uint64(*turnSeeds) {
			t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { playFiveRounds(t, file, rand.New(rand.NewPCG(seed, 44))) })
		}
	})
}

func playFiveRounds(t *testing.T, file []byte, r *rand.Rand) {
	n := &talks{opened: open(t, file), theirs: file}
	defer n.said.logIfFailed(t)
	if r.IntN(3) == 0 {
		n.theirs, n.importIsOurs = nil, true
		n.decideAll(review.Rejected)
	}
	for range 5 {
		n.edit(r, r.IntN(8))
		other := counterpartyWith(t, n.sendLawfully(), r)
		if r.IntN(3) == 0 {
			pending := slices.DeleteFunc(n.changes(), func(s string) bool { return strings.Contains(s, "(outdated)") })
			counts := n.receive(n.sent)
			n.wantSame("the list after the same file came back", strings.Join(n.changes(), "\n"), strings.Join(pending, "\n"))
			n.want("its counts", counts, ReplyCounts{})
		}
		if r.IntN(3) == 0 {
			other.decideAll(pick(r, ourFirm, ourFirm, "Opposing"), pick(r, story.Accepted, story.Rejected))
		}
		for range r.IntN(10) {
			other.edit()
		}
		meanwhile := r.IntN(3) == 0
		if meanwhile {
			n.edit(r, 1+r.IntN(5))
		}
		n.receive(other.file())
		listed := strings.Join(n.changes(), "\n")
		counts := n.receive(other.file())
		n.wantSame("the list after the reply came twice", strings.Join(n.changes(), "\n"), listed)
		n.want("its counts", counts, ReplyCounts{})
		if !meanwhile && r.IntN(2) == 0 {
			n.acceptLawfully(r)
		}
		for _, s := range n.at(0).Suggestions {
			if s = n.suggestion(s.ID); s != nil && !s.Outdated && r.IntN(2) == 0 {
				n.decide(s.ID, pick(r, review.Accepted, review.Rejected))
			}
		}
	}
}
