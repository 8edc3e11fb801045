package operation_test

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/problem"
)

func (d *document) exactly(patches []patch, operations ...op) {
	d.Helper()
	d.must(operation.Request{IsExact: true, Patches: patches, Operations: operations})
}

func TestAnExactDeletionRemovesOnlyTheObjectsThatItNames(t *testing.T) {
	d := open(t, "Pay^[Net.] the rent^[Monthly.] now.\n")
	deletion := d.deletion("Pay the rent ")
	deletion.Slice = &operation.Slice{}
	d.exactly([]patch{deletion}, op{Op: "take", ID: d.object(vocab.Footnote), Deleted: true})
	d.want("now.\n? footnote loose lost \"Monthly.\"\n")
}

func TestTakeAndPutLeaveAnObjectThatIsElsewhere(t *testing.T) {
	d := open(t, "Pay^[Net.] the rent.\n")
	note := operation.Object{ID: sheet.ID(d.object(vocab.Footnote)), At: d.at("."), Side: "left"}
	id := string(note.ID)
	d.exactly(nil, op{Op: "take", ID: id, At: 5}, op{Op: "take", ID: id, Deleted: true}, op{Op: "put", Object: &note})
	d.want("Pay^1[Net.] the rent.\n")
	d.exactly(nil, op{Op: "put", Object: &note}, op{Op: "take", ID: id, At: 2})
	d.want("Pay the rent^1[Net.].\n")

	note.ID, note.At = "copy", 3
	for range 2 {
		d.exactly(nil, op{Op: "copy_object", ID: "copy", Of: id}, op{Op: "put", Object: &note})
		d.want("Pay^1[Net.] the rent^2[Net.].\n")
	}
}

func TestAnExactEnterKeepsWhatItsClientHadNotHeardOf(t *testing.T) {
	d := open(t, "Pay the rent.\n")
	d.do(op{Op: "paragraph", Set: property.Look{"align": "center"}})
	id := d.Sheet(0).ParagraphAt(0).ID()
	seen, rest := operation.Paragraph{IDs: []sheet.ID{"mine"}}, operation.Paragraph{IDs: []sheet.ID{"rest"}, Like: "mine"}
	enter := patch{At: 3, Slice: &operation.Slice{Text: "\n", Paragraphs: []operation.Paragraph{seen}}}
	d.exactly([]patch{enter}, op{Op: "set_paragraph", From: d.Sheet(0).Len(), Paragraph: &rest, Seen: &seen})
	first, second := d.Sheet(0).ParagraphAt(0), d.Sheet(0).ParagraphAt(4)
	if first.ID() != id || second.ID() != "rest" || first.Props().Get("align") != "center" || second.Props() != first.Props() {
		t.Errorf("the paragraph %s became\n%s", id, sheettest.Describe(d.Sheet(0)))
	}
}

func TestBadExactRequestsAreRefused(t *testing.T) {
	d := open(t, clauses)
	for name, o := range map[string]op{
		"no object":     {Op: "put"},
		"no side":       {Op: "put", Object: &operation.Object{ID: "a"}},
		"before":        {Op: "put", Object: &operation.Object{ID: "a", Side: "left", At: -1}},
		"beyond":        {Op: "put", Object: &operation.Object{ID: "a", Side: "left", At: 1000}},
		"hidden runs":   {Op: "put", Object: &operation.Object{ID: "a", Side: "left", Holds: &operation.HeldSlice{Runs: []operation.Run{{Length: 1}}}}},
		"a copy's ID":   {Op: "copy_object", ID: "a/b", Of: "7"},
		"take beyond":   {Op: "take", ID: "7", At: 1000},
		"no paragraph":  {Op: "set_paragraph"},
		"unknown props": {Op: "set_props", Props: operation.Values{"colour": "red"}},
	} {
		if err := d.request(0, operation.Request{IsExact: true, Operations: []op{o}}); err == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
	if err := d.request(0, operation.Request{IsExact: true, IsUnseen: true, Operations: []op{{Op: "take", ID: "7"}}}); !problem.Has(err, problem.Forbidden) {
		t.Errorf("an agent's request got %v", err)
	}
}
