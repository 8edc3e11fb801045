package deals

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

type object = map[string]any

// A deal is a script that is being played.
type deal struct {
	script
	*testing.T
	cluster labtest.Client
	doc     string
	random  *rand.Rand
	meant   oracle

	seen               []labtest.Reply // each text that the document has had
	lastOwn            map[string]int  // of those, by author
	isAdded, isRetyped map[string]bool

	turn        string
	sentFile    []byte
	theirs      []*paragraph
	hasReverted bool
}

var names atomic.Int64

func newName() string { return fmt.Sprint("n", names.Add(1)) }

func begin(t *testing.T, cluster labtest.Client, s script) *deal {
	d := &deal{
		script: s, T: t, cluster: cluster, doc: "/v1/docs/" + newName(), random: rand.New(rand.NewPCG(s.seed, 1)), lastOwn: map[string]int{},
		isAdded: map[string]bool{}, isRetyped: map[string]bool{},
		meant: oracle{writes: map[slot][]*write{}, isRemoved: map[string]bool{}, comments: map[string]string{}},
	}
	d.must(0, "PUT /docx", firstDraft())
	d.seen = []labtest.Reply{d.read()}
	return d
}

// call takes a request such as "GET /comments", whose path follows the document's.
func (d *deal) call(site int, request string, body any) labtest.Reply {
	content, isFile := body.([]byte)
	if !isFile && body != nil {
		content, _ = json.Marshal(body)
	}
	return d.cluster.Do(d.cluster.Nodes[site], "", strings.Replace(request, " ", " "+d.doc, 1), string(content))
}

// must also takes some refusals.
func (d *deal) must(site int, request string, body any, refusals ...int) labtest.Reply {
	r := d.call(site, request, body)
	if d.Helper(); r.Status/100 != 2 && !slices.Contains(refusals, r.Status) {
		d.Fatalf("%s: %v", request, r)
	}
	return r
}

func decoded[T any](d *deal, r labtest.Reply) (answer T) {
	if err := json.Unmarshal([]byte(r.Body), &answer); err != nil {
		d.Fatal(r, err)
	}
	return answer
}

// read waits for every site, since each lists what it can see of an author who races with themselves.
func (d *deal) read() (now labtest.Reply) {
	for site := range d.cluster.Nodes {
		now = d.must(site, "GET ?fresh=true", nil)
	}
	return now
}

// post sends a request with a new ID, on the newest text.
func (d *deal) post(route string, body object) (id string) {
	id = newName() + ":1"
	body["id"], body["base"] = id, d.read().Version
	d.must(0, "POST /"+route, body)
	return id
}

func (d *deal) play(steps ...step) {
	for _, s := range steps {
		d.take(s)
		if now, last := d.read(), len(d.seen)-1; now.Text == d.seen[last].Text {
			d.seen[last] = now
		} else if d.seen = append(d.seen, now); s.mode != "" {
			d.lastOwn[s.by] = last + 1
		}
	}
}

func (d *deal) take(s step) {
	switch {
	case s.by == them:
		d.theirEdit(s)
	case s.do == comment:
		if p, isKnown := d.meant.known(d.read().Text, s.clause); isKnown && !d.isRetyped[s.clause] {
			d.meant.comments[d.post("comments", object{"author": s.by, "from": p.from, "to": p.from + len(s.clause), "text": "Check."})] = s.clause
		}
	case s.do == decide:
		d.decide("")
	case s.do == settle:
		d.settle()
	case s.do == revert:
		d.revert(s.by)
	case s.do == restore:
		d.meant.hasRestored = true
		d.post("restore", object{"author": "partner", "version": d.seen[max(0, len(d.seen)-1-s.behind)].Version})
	case s.do == send:
		d.send()
	case s.do == receive:
		d.receive()
	default:
		d.ourEdit(s)
	}
}

func (d *deal) ourEdit(s step) {
	oldest := d.lastOwn[s.by]
	if s.isInNewTab {
		oldest = 0
	}
	seen := d.seen[max(oldest, len(d.seen)-1-s.behind)]
	p, isThere := find(seen.Text, s.clause)
	below, hasPlace := find(seen.Text, cmp.Or(s.before, signature))
	_, isKnown := d.meant.known(seen.Text, s.clause)
	patches, written := []object{{"at": p.from, "delete": p.to - p.from}}, &write{}
	switch {
	case s.do == add && hasPlace && !d.isAdded[s.clause]:
		patches, d.isAdded[s.clause] = []object{{"at": below.from, "insert": wordsOf(s.clause, firstValues) + "\n"}}, true
	case s.do == remove && isThere:
		d.meant.isRemoved[s.clause] = true
	case s.do == move && isThere && hasPlace && below.from != p.from && below.from != p.to:
		moved := object{"at": below.from, "copy": object{"version": seen.Version, "from": p.from, "to": p.to}}
		if s.way == byPasting && s.mode == "merge" {
			defer d.paste(s, d.must(s.site, fmt.Sprintf("GET /slice?at=%s&from=%d&to=%d", seen.Version, p.from, p.to), nil))
			break
		} else if s.way > ways && len(d.meant.comments) == 0 {
			patches = d.retypedMove(s, seen.Text, p, below.from)
			break
		} else if s.way == byRetyping && !slices.Contains(slices.Collect(maps.Values(d.meant.comments)), s.clause) { // Plain words are in no comment.
			moved, d.isRetyped[s.clause] = object{"at": below.from, "insert": seen.Text[p.from:p.to]}, true
		}
		if patches = append(patches, moved); below.from < p.from {
			slices.Reverse(patches)
		}
	case s.do == reword && isKnown:
		w := s.rewordingOf(p.values[s.slot])
		patches, written = []object{{"at": p.slots[s.slot] + w.from, "delete": w.to - w.from, "insert": w.typed}}, d.meant.write(s, w.value)
	default:
		return
	}
	answer := d.must(s.site, "POST /edits", object{"id": s.by + "/" + newName() + ":1", "author": s.by, "base": seen.Version, "patches": patches, "mode": s.mode})
	written.isApplied = answer.Status == http.StatusOK
}

// retypedMove gives the patches that put a clause before an offset. No clause gets a comment from then on, since plain words are in none.
func (d *deal) retypedMove(s step, text string, p place, at int) []object {
	for clause := range forms {
		d.isRetyped[clause] = true
	}
	words := text[p.from:p.to]
	switch {
	case s.way == withEndBefore && min(at, p.from) > 0:
		patches := []object{{"at": p.from - 1, "delete": len(words)}, {"at": at - 1, "insert": text[p.from-1 : p.to-1]}}
		if at < p.from {
			slices.Reverse(patches)
		}
		return patches
	case at < p.from:
		return []object{{"at": at, "delete": p.to - at, "insert": words + text[at:p.from]}}
	}
	return []object{{"at": p.from, "delete": at - p.from, "insert": text[p.to:at] + words}}
}

// paste puts a slice at the text's start if its place has gone.
func (d *deal) paste(s step, cut labtest.Reply) {
	below, _ := find(d.read().Text, s.before)
	slice := decoded[struct{ Slice json.RawMessage }](d, cut).Slice
	d.post("structure", object{"author": s.by, "patches": []object{{"at": below.from, "slice": slice}}})
}

func (d *deal) send() {
	d.turn, d.theirs = "", nil
	turn := newName() + ":1"
	if d.must(0, "POST /turns", object{"id": turn, "as": "Our Firm", "against": "import"}, http.StatusConflict).Status == http.StatusConflict {
		return
	}
	d.turn, d.sentFile = turn, []byte(d.must(0, "GET /turns/"+turn+"/docx", nil).Body)
	wording := wordingOf(d.sentFile)
	if fault := d.meant.judge(wording, d.meant.comments, false); fault != "" {
		d.Fatalf("in a turn, %s\n%s\n%s", fault, wording, d.story())
	}
	for line := range strings.Lines(strings.TrimSpace(wording)) {
		clause, _, _ := strings.Cut(line, ".")
		p, _ := find(line, clause)
		d.theirs = append(d.theirs, &paragraph{clause: clause, values: p.values})
	}
}

func (d *deal) receive() (answer labtest.Reply) {
	if d.turn != "" {
		answer = d.must(0, "POST /turns/"+d.turn+"/reply?id="+newName()+":1", withBody(d.sentFile, bodyOf(d.theirs)))
	}
	return answer
}

func (d *deal) suggestions() []client.Suggestion {
	return decoded[struct{ Suggestions []client.Suggestion }](d, d.must(0, "GET /suggestions?fresh=true&limit=1000", nil)).Suggestions
}

// decide takes those whose IDs have a prefix, in any order. It treats one author's alike, so nobody knowingly takes half of a move.
func (d *deal) decide(prefix string) {
	for isTried := map[string]bool{}; ; {
		pending := slices.DeleteFunc(d.suggestions(), func(s client.Suggestion) bool {
			return s.State != "pending" || isTried[s.ID] || !strings.HasPrefix(s.ID, prefix)
		})
		if len(pending) == 0 {
			return
		}
		s, verdict := pick(d.random, pending), "/accept"
		if isTried[s.ID] = true; s.Untracked && d.rejectsUntracked {
			verdict = "/reject"
		}
		d.must(0, "POST /suggestions/"+url.PathEscape(s.ID)+verdict, nil, http.StatusNotFound, http.StatusConflict)
	}
}

// settle chooses any of the wordings. The manual forbids that for a conflict that is cut, so such a one stays.
func (d *deal) settle() {
	const mostTries = 20
	for range mostTries {
		listed := d.must(0, "GET /conflicts?fresh=true", nil)
		all := decoded[struct{ Conflicts []client.Conflict }](d, listed).Conflicts
		i := slices.IndexFunc(all, func(c client.Conflict) bool { return len(c.Wordings) > 0 && !c.Cut })
		if i < 0 {
			return
		}
		d.meant.hasSettled = true
		settlement := object{"id": newName() + ":1", "author": "partner", "base": listed.Version, "text": pick(d.random, all[i].Wordings).Text}
		d.must(0, "POST /conflicts/"+all[i].ID+"/settle", settlement, http.StatusConflict)
	}
}

func (d *deal) revert(author string) {
	if d.hasReverted {
		return
	}
	d.hasReverted = true
	d.decide(d.post("revert", object{"author": author, "since": "2020-01-01T00:00:00Z"}))
	for _, writes := range d.meant.writes {
		for _, w := range writes {
			w.isReverted = w.by == author && w.isApplied
		}
	}
}

func (d *deal) toCheck() []client.ItemToCheck {
	return decoded[struct{ Items []client.ItemToCheck }](d, d.must(0, "GET /to-check?fresh=true", nil)).Items
}

// finish decides and settles what is left, and holds the clean export to the laws. It gives the signed text, or "" if that is refused.
func (d *deal) finish() (signed string) {
	d.play(step{do: settle}, step{do: decide}, step{do: settle})
	export := d.must(0, "GET /docx?clean=true", nil, http.StatusConflict)
	if isRefused := export.Status == http.StatusConflict; d.isSerial && (isRefused || d.meant.hasSettled) {
		d.Fatalf("Quiet: nothing raced, but a person had to look at %+v\n%s", d.toCheck(), d.story())
	} else if isRefused {
		return ""
	}
	text, commented := d.read().Text, map[string]string{}
	for _, c := range decoded[struct{ Comments []client.Comment }](d, d.must(0, "GET /comments?fresh=true", nil)).Comments {
		commented[c.ID] = text[c.From:c.To]
	}
	signed = wordingOf([]byte(export.Body))
	if fault := d.meant.judge(signed, commented, d.rejectsUntracked); fault != "" {
		d.Fatalf("%s\n%s\n%s", fault, signed, d.story())
	}
	return signed
}

func (d *deal) story() (all string) {
	for _, s := range d.steps {
		all += s.String() + "\n"
	}
	return all
}
