package service

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

// The law: drafts that share a long text among cores are the plans that the text at hand gives, whatever structure it has.
// The race detector sees to it that planning only reads.
func TestDraftsSideBySideAreThePlansOfTheTextAtHand(t *testing.T) {
	t.Parallel()
	r, c := newRig(t, 1<<30), newWorkedContract()
	drafted := 0
	for round := range 12 {
		for range 25 {
			c.work()
		}
		calls, inquiries := make([]*call, 64), make([]*text.Inquiry, 64)
		isDone := make([]bool, len(calls))
		for i := range calls {
			base := c.someVersion()
			from, to := c.someRange(c.Len(base))
			edit := &Edit{ID: fmt.Sprint("w:", round, i), Patches: []text.Patch{{At: from, Delete: to - from, Insert: c.someWords()}}}
			calls[i], inquiries[i] = &call{request: edit, key: c.Uint64()}, &text.Inquiry{Base: base, Quoted: edit.Patches}
			study := r.beginDraft(calls[i], edit, base)
			inquiries[i].Study = func(d *text.Doc) { isDone[i] = study(d, inquiries[i].Length) }
		}
		c.AnswerAll(inquiries)
		for i, call := range calls {
			var want planning
			_, finished := want.atOnce(r.config.Resources, c.Doc, call.request.(*Edit), inquiries[i].Base, call.key)
			if isDone[i] != finished || finished && !reflect.DeepEqual(call.draft.planned, want.planned) {
				t.Fatalf("round %d: %+v has the draft %+v (%v), want %+v (%v)", round, call.request, call.draft.body, isDone[i], want.body, finished)
			}
			if want.body != nil {
				drafted++
			}
		}
	}
	if !c.IsLong() || !c.MayHavePins(review.OpenKinds) || drafted < 300 {
		t.Errorf("only %d edits had plans, or the text is not long (%v), or has no suggestions", drafted, c.IsLong())
	}
}

// workedContract is a long text. Three places in it get looks, lists, tables, notes, links and suggestions, on old bases too.
type workedContract struct {
	*text.Doc
	*rand.Rand
	versions []mesh.Vector
}

func newWorkedContract() *workedContract {
	c := &workedContract{Doc: text.New(), Rand: rand.New(rand.NewPCG(1, 0))}
	c.add(&text.Edit{Patches: []text.Patch{{Insert: strings.Repeat(prose.New(1).Contract(100_000), 70)}}})
	c.versions = nil
	c.add(&text.Edit{Base: c.Version(), Values: &text.Values{Paints: []text.Paint{{To: 500, Key: "bold", Value: "true", Reaches: true}}}})
	return c
}

func (c *workedContract) add(e *text.Edit) {
	e.Site, e.Seen = mesh.Site(c.IntN(mesh.Sites)), c.Version()
	c.Apply(e)
	c.Tidy()
	c.versions = append(c.versions, c.Version())
}

func (c *workedContract) someVersion() mesh.Vector {
	return c.versions[len(c.versions)-1-c.IntN(min(len(c.versions), []int{1, 10, 100}[c.IntN(3)]))]
}

func (c *workedContract) someRange(length int) (from, to int) {
	from = c.IntN(3)*(length-1000)/2 + c.IntN(900)
	return from, from + []int{0, 1, 10, 80}[c.IntN(4)]
}

func (c *workedContract) someWords() string {
	return []string{"x", "\n", "é😀\nnew words", "see clause 1.2 ", "thirty days"}[c.IntN(5)]
}

func (c *workedContract) work() {
	base, id, key := c.someVersion(), fmt.Sprint("a:", len(c.versions)), c.Uint64()
	from, to := c.someRange(c.Len(base))
	e := &text.Edit{ID: id, Base: base, Key: key}
	if c.IntN(6) == 0 {
		guards := review.TextOf(c.Doc, base).Guards([]text.Patch{{At: from, Delete: to - from, Insert: c.someWords()}})
		e.Pins = (&review.Suggestion{ID: id, Guards: guards}).Pins()
		c.add(e)
		return
	}
	one := func(op string, o operation.Operation) operation.Request {
		o.Op, o.From, o.To = op, from, to
		return operation.Request{Operations: []operation.Operation{o}}
	}
	requests := []operation.Request{
		{Patches: []operation.Patch{{At: from, Delete: to - from, Insert: c.someWords()}}},
		{Patches: []operation.Patch{{At: from, Insert: "\na\nb\nc\nd\n"}}, Operations: []operation.Operation{{Op: "make_table", From: from + 1, To: from + 9, Columns: 2}}},
		{Operations: []operation.Operation{{Op: "add_note", At: from, Text: "A note."}}},
		one("format", operation.Operation{Set: property.Look{"italic": true}}),
		one("format", operation.Operation{Clear: true}),
		one("paragraph", operation.Operation{Set: property.Look{"list": "legal"}}),
		one("add_link", operation.Operation{Target: "https://example.org/"}),
	}
	v := stored.Live(c.Doc, base)
	p := v.Plan(id, key)
	if result, err := operation.Apply(p, requests[c.IntN(len(requests))]); err == nil {
		v.Emit(p, result.Strength, e)
		c.add(e)
	}
}
