package docx

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// -deals plays more, from the seed -first-deal on. It is low because each takes half a second. See journal/bugs/0.3.1/turn-cells-2.md.
var deals, firstDeal = flag.Int("deals", 12, "how many random deals to play"), flag.Int("first-deal", 0, "the seed of the first")

// A tally counts what a law allows, but what should be rare.
type tally struct {
	sync.Mutex
	counts map[string]int
}

func (t *tally) add(what string, n int) {
	t.Lock()
	defer t.Unlock()
	t.counts[what] += n
}

// wantFewRefusals allows none in a short run.
func (t *tally) wantFewRefusals(test *testing.T) {
	for _, kind := range []string{ordinaryDeal, wildDeal, tableDeal} {
		if refused, turns := t.counts[kind+" turns refused"], t.counts[kind+" turns"]; refused > turns/1000 {
			test.Errorf("%d of %d %s turns were refused", refused, turns, kind)
		}
	}
}

func TestRandomDealsBreakNoLaw(t *testing.T) {
	counted := &tally{counts: map[string]int{}}
	t.Cleanup(func() {
		t.Log(counted.counts)
		counted.wantFewRefusals(t)
	})
	for seed := *firstDeal; seed < *firstDeal+*deals; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			playDeal(t, uint64(seed), counted)
		})
	}
}

func TestTheDealsThatOnceBrokeALawKeepThemAll(t *testing.T) {
	for kind, seeds := range map[string][]uint64{
		"a note lies among their changes":                  {281, 380, 529, 718, 1116, 1954},
		"their changes are recorded again":                 {92, 263, 268, 936, 1002, 1635, 1781},
		"our note parts a change of formatting":            {1624},
		"they accept a change that reads as the text":      {101941},
		"our reference replaces their words":               {787, 1081, 100278},
		"they delete all the words of our note":            {2241},
		"hidden words end the text":                        {598},
		"a decision leaves words behind the last end":      {5617},
		"notes at one place keep their order":              {6332, 8213, 9179},
		"a reply comes again beside outdated changes":      {4956, 9653},
		"a row is in two pieces":                           {9417, 212576},
		"we delete a cell, and add a column":               {9830},
		"a note begins with a space":                       {5939},
		"changes of one date touch":                        {4753, 5864},
		"a change follows the implied last end":            {102851, 110297, 116330},
		"hidden words lie at the end, or before a table":   {21140, 112883, 122906, 310171},
		"a note ends with a space":                         {106971, 106972, 107677, 113064, 115887, 122329, 201180},
		"a change replaces words with the same":            {103264, 125743, 127048, 129574},
		"our note lies in the second of two changes":       {128163},
		"they change a reference that is renumbered":       {119554, 203116},
		"our words lie before their cells":                 {113649, 113658, 123958, 128487, 200295, 200820, 200929, 201511, 212710},
		"we have moved their insertion into a cell":        {200042, 200326, 200962, 201285},
		"their deletion cuts a row in two":                 {200057, 200537, 212765, 217941},
		"their paragraph cuts a table in two":              {211441},
		"both sides add an empty cell":                     {202262},
		"our change reaches out of a reference":            {218909},
		"we move a clause past their new row":              {221034, 222466, 223794, 224193},
		"a note follows a renumbered reference":            {300570},
		"they take back our rows, or add a cell":           {2731, 2826, 3806},
		"their wording ends with an empty paragraph":       {305536, 405060, 407343},
		"they delete the file's last end":                  {325726},
		"our note lies in the last cell, which they drop":  {402971},
		"we part a note from their change that removes it": {309408, 403117, 404468},
		"our move lies within their insertion":             {311024, 501332, 501382},
		"they delete all the text":                         {501554, 501782},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(kind, " ", seed), func(t *testing.T) {
				t.Parallel()
				counted := &tally{counts: map[string]int{}}
				playDeal(t, seed, counted)
				counted.wantFewRefusals(t)
			})
		}
	}
}

// A deal is five rounds over tables, notes, fields, references and moves.
type deal struct {
	*talks
	*rand.Rand
	kind  string
	tally *tally
}

// In an ordinary deal we change words, whole clauses, rows and columns. In the others our edits also reach across cells at random.
const ordinaryDeal, wildDeal, tableDeal = "ordinary", "wild", "table"

func (d deal) count(what string, n int) { d.tally.add(d.kind+" "+what, n) }

func dealFile(t *testing.T) []byte {
	reference := field(`REF _Ref1 \r \h`, plain("2"))
	row := func(a, b string) string {
		return "<w:tr><w:tc>" + para(a) + "</w:tc><w:tc>" + para(b) + "</w:tc></w:tr>"
	}
	body := atLevel(0, noted("Fees are due", 1)+plain(" under clause ")+reference) +
		`<w:tbl><w:tblPr/><w:tblGrid><w:gridCol w:w="900"/><w:gridCol w:w="900"/></w:tblGrid>` +
		row(plain("Rent"), noted("ten euros", 2)) + row(plain("Tax"), plain("see ")+reference) + "</w:tbl>" +
		atLevel(0, bookmarked(1, plain("Caps apply"))) + atLevel(0, plain("Notices go by post")) +
		para(plain("Read "), field(`HYPERLINK "https://example.com/terms"`, plain("the terms"))) + para(plain("Signed"))
	return withNotes(listParts(t, "decimal %1.", body), plain("Net of tax"), plain("Paid each month"))
}

func playDeal(t *testing.T, seed uint64, counted *tally) {
	kind, file := []string{ordinaryDeal, wildDeal, tableDeal}[seed%3], dealFile(t)
	if kind == tableDeal {
		file = fileOfCells("Rent|ten‖Tax|two")
	}
	d := deal{&talks{opened: open(t, file), theirs: file}, rand.New(rand.NewPCG(seed, 54)), kind, counted}
	defer d.said.logIfFailed(t)
	defer func() {
		if failure := recover(); failure != nil { // The other deals go on.
			t.Errorf("%v: %s", failure, debug.Stack())
		}
	}()
	if d.IntN(3) == 0 {
		d.theirs, d.importIsOurs = nil, true
	}
	for range 5 {
		d.playRound()
	}
}

func (d deal) playRound() {
	d.editOurs(d.IntN(8))
	other := counterpartyWith(d, d.sendLawfully(), d.Rand)
	d.turnStep, d.previous = d.steps, nil
	for _, way := range []func(string) bool{us, them, everyone} {
		d.wantSame("what editors may decide differently", (&resolver{accepts: way}).doubtIn(treeOf(other.parts[mainPart]).child("body")), "")
	}
	isRefused := len(d.previewed.Displaced()) > 0 // It then goes on as if it were forced.
	d.count("turns", 1)
	d.count("turns refused", oneIf(isRefused))
	if d.IntN(3) == 0 && !isRefused {
		d.receiveUnchanged("the same file came back", d.sent, false)
	}
	if d.IntN(3) == 0 {
		other.decideAll(pick(d.Rand, ourFirm, ourFirm, "Opposing"), pick(d.Rand, story.Accepted, story.Rejected))
	}
	for range d.IntN(10) {
		pick(d.Rand, other.edit, other.edit, other.edit, other.editFurther)()
	}
	meanwhile := d.IntN(3) == 0
	if meanwhile {
		d.editOurs(1 + d.IntN(5))
	}
	reply := other.file()
	d.count("suggestions", d.receive(reply).Suggestions)
	if d.previous = reply; d.IntN(3) == 0 {
		d.receiveUnchanged("the reply came twice", reply, true)
	}
	for _, s := range d.at(0).Suggestions {
		d.count("coarse changes", oneIf(s.Step() > d.turnStep && strings.Contains(s.Reason, receiving.Coarse)))
		if strings.HasPrefix(s.Reason, strings.Split(receiving.CannotTake("the |"), "|")[0]) {
			d.count("notices", 1)
			d.decide(s.ID, review.Rejected)
		}
	}
	if d.changes(); !meanwhile && d.IntN(2) == 0 {
		d.acceptLawfully(d.Rand)
	}
	for _, s := range d.at(0).Suggestions {
		if s = d.suggestion(s.ID); s != nil && !s.Outdated && d.IntN(2) == 0 {
			d.decide(s.ID, pick(d.Rand, review.Accepted, review.Rejected))
		}
	}
}

// receiveUnchanged demands that each change keeps its ID, its author and its words.
func (d deal) receiveUnchanged(what string, file []byte, withOutdated bool) {
	list := func(withOutdated bool) string {
		listed := d.changes()
		for i, s := range d.at(0).Suggestions {
			// A paragraph may come by its own end, or by that of the one before.
			listed[i] = fmt.Sprintln(strings.ReplaceAll(listed[i], "\n", ""), strings.Count(listed[i], "\n"), s.ID)
			if s.Outdated && !withOutdated {
				listed[i] = ""
			}
		}
		slices.Sort(listed)
		return strings.Join(listed, "")
	}
	before := list(withOutdated)
	counts := d.receive(file)
	d.previous = file
	recuts := 0
	for _, s := range d.at(0).Suggestions {
		recuts += oneIf(s.Step() == d.steps && strings.HasSuffix(s.Reason, receiving.Recut))
	}
	if recuts > 0 && !withOutdated {
		d.count("replies with recut changes", 1)
		d.want("its counts", counts.Suggestions, recuts)
		return
	}
	d.wantSame("the list after "+what, list(true), before)
	d.want("its counts", counts, ReplyCounts{})
}

// editOurs ignores refusals, since it does not look where it edits.
func (d deal) editOurs(edits int) {
	for range edits {
		doc := d.Open(0)
		p, other := pick(d.Rand, doc.Paragraphs()...), pick(d.Rand, doc.Paragraphs()...)
		at := p.From + d.IntN(p.To-p.From+1)
		switch roll := d.IntN(16); {
		case roll == 0:
			d.moveParagraph(p, other)
		case roll == 1:
			_ = d.Request(0, nil, operation.Operation{Op: "add_note", At: at, Text: "Our note"})
		case roll == 2:
			_ = d.Request(0, nil, operation.Operation{Op: "add_reference", From: at, To: at, At: other.From})
		case d.kind != ordinaryDeal:
			d.edit(d.Rand, 1)
		case roll < 7:
			op := pick(d.Rand, "insert_row", "insert_row", "insert_column", "delete_row", "delete_column", "merge_cells")
			_ = d.Request(0, nil, operation.Operation{Op: op, At: at, After: d.IntN(2) == 0})
		case roll == 7:
			d.Patch(0, p.To, 0, "\nOur new clause")
		case roll == 8 && len(writing.CellOf(p)) == 0 && p.To < doc.Sheet.Len():
			d.Patch(0, p.From, p.To+1-p.From, "")
		default:
			d.Patch(0, at, d.IntN(p.To-at+1), pick(d.Rand, "", " six ", "new words"))
		}
	}
}

func (d deal) moveParagraph(p, before sheet.Paragraph) {
	source := d.version(0, d.Docs[0].Version()).ForSlices()
	if len(writing.CellOf(p))+len(writing.CellOf(before)) > 0 || p.To == source.Len() || p.From <= before.From && before.From <= p.To+1 {
		return
	}
	patches := []operation.Patch{{At: p.From, Delete: p.To + 1 - p.From}, {At: before.From, Copy: &operation.Copy{Version: "base", From: p.From, To: p.To + 1}}}
	slices.SortFunc(patches, func(a, b operation.Patch) int { return a.At - b.At })
	d.paste(source, patches...)
}

var bookmarkMarker = regexp.MustCompile(`<w:bookmark[^>]*>`)

// editFurther moves a clause, or adds a cell, a link or a cross-reference.
func (c *counterparty) editFurther() {
	tracks := c.IntN(2) == 0
	tracked := func(xml, name string) string {
		if !tracks {
			return strings.Repeat(xml, oneIf(name == "ins"))
		}
		all := ""
		for n := range ooxml.Parse(xml).Children() {
			all += c.track(n, name)
		}
		return all
	}
	switch c.IntN(3) {
	case 0:
		isClause := func(n, parent *ooxml.Node) bool {
			isWhole := strings.Count(n.Raw, `"begin"`) == strings.Count(n.Raw, `"end"`) && strings.Count(n.Raw, "bookmarkStart") == strings.Count(n.Raw, "bookmarkEnd")
			return parent.Name == "body" && n.Name == "p" && isWhole && !strings.Contains(n.Raw, "author=")
		}
		const place = "<w:here/>"
		moved := ""
		c.change(mainPart, isClause, func(n, _ *ooxml.Node) string { return place + n.Raw })
		c.change(mainPart, func(n, parent *ooxml.Node) bool {
			return isClause(n, parent) && n.Next() != nil && n.Next().Name == "p"
		}, func(n, _ *ooxml.Node) string {
			moved = n.Raw
			return tracked(strings.ReplaceAll(bookmarkMarker.ReplaceAllString(moved, ""), "w:instrText", "w:delInstrText"), "del")
		})
		c.parts[mainPart] = strings.Replace(c.parts[mainPart], place, tracked(moved, "ins"), 1)
	case 1:
		code := pick(c.Rand, `HYPERLINK "https://example.com/`+c.word()+`"`, `REF _Ref1 \r \h`)
		isInParagraph := func(n, parent *ooxml.Node) bool {
			return parent.Name == "p" && isPlainRun(n, parent) && !strings.Contains(parent.Raw, "fldChar")
		}
		c.change(mainPart, isInParagraph, func(n, _ *ooxml.Node) string { return n.Raw + tracked(plain(" ")+field(code, plain("2")), "ins") })
	default:
		isCell := func(n, parent *ooxml.Node) bool { return n.Name == "tc" && !strings.Contains(parent.Raw, "author=") }
		c.change(mainPart, isCell, func(n, _ *ooxml.Node) string {
			return n.Raw + "<w:tc>" + para(runOf(nil, "w:t", pick(c.Rand, "", c.word()))) + "</w:tc>"
		})
	}
}

// doubtIn finds what no file of ours may have: a cell that stays without its last end, a row without cells, or words whose end goes before a table.
func (r *resolver) doubtIn(e *tree) (doubts string) {
	name := e.XMLName.Local
	goes := func(e *tree) bool { return slices.ContainsFunc(e.Children, r.takesAway) }
	if goes(e.child(name + "Pr")) {
		return ""
	}
	unended, lastGoes, cells := "", false, 0
	for _, child := range e.Children {
		switch child.XMLName.Local {
		case "p":
			if unended, lastGoes = unended+r.wordsOf(child), goes(child.child("pPr", "rPr")); !lastGoes {
				unended = ""
			}
		case "tbl", "tr", "tc":
			doubts, unended, cells = doubts+unended+r.doubtIn(child), "", cells+oneIf(!goes(child.child("tcPr")))
		}
	}
	if name == "tc" && lastGoes || name == "tr" && cells == 0 {
		doubts += markedUp(e)
	}
	return doubts
}
