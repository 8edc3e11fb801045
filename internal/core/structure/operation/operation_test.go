package operation_test

import (
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab/vocabtest"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

const clauses = "# «a:Fees» are *due*^[See {REF b \\r|2}.] at <x.org|the bank>.\n# «b:Term» is long.\n# See {REF a \\r|1} and {REF b \\r|2}.\n"

func TestAMovedClauseKeepsAllThatItHas(t *testing.T) {
	const fees, want = "Fees are due at the bank.\n", "1. Term is long.\n2. Fees are *due*^1[See 1.] at <the bank>.\n3. See {1→2} and {2→1}.\n"
	t.Run("in one request", func(t *testing.T) {
		d := open(t, clauses)
		id := d.Sheet(0).ParagraphAt(0).ID()
		d.patch(d.deletion(fees), patch{At: d.at("See"), Copy: d.copy(0, 0, len(fees))})
		if d.want(want); d.Sheet(0).ParagraphAt(d.at("Fees")).ID() != id || d.object(vocab.Footnote) != "7" {
			t.Errorf("it has other IDs:\n%s", sheettest.Describe(d.Sheet(0)))
		}
	})
	t.Run("backwards", func(t *testing.T) {
		d := open(t, clauses)
		d.patch(patch{Slice: d.slice("Term is long.\n")}, d.deletion("Term is long.\n"))
		d.want(want)
	})
	t.Run("by a cut and a later paste", func(t *testing.T) {
		d := open(t, clauses)
		slice := d.slice(fees)
		d.patch(d.deletion(fees))
		d.want("1. Term is long.\n2. See {1} and {2→1}.\n? reference unsure broken \"1\"\n")
		d.patch(patch{At: d.at("See"), Slice: slice})
		d.want(want)
		d.do(op{Op: "update_references"})
		d.want("1. Term is long.\n2. Fees are *due*^1[See 1.] at <the bank>.\n3. See {2} and {1}.\n")
	})
}

func TestACopyHasItsOwnParagraphNoteAndLink(t *testing.T) {
	d := open(t, clauses)
	d.patch(patch{Slice: d.slice("Fees are due at the bank.\n")})
	d.want("1. Fees are *due*^1[See 3.] at <the bank>.\n2. Fees are *due*^2[See 3.] at <the bank>.\n3. Term is long.\n4. See {1→2} and {2→3}.\n")
	view := read.Open(d.Sheet(0)).View(0, 30, 2).Paragraphs
	if a, b := view[0], view[1]; a.ID == b.ID || b.ID != "P1" || a.Objects[0].ID == b.Objects[0].ID || a.Fields[0].ID == b.Fields[0].ID {
		t.Errorf("the copy shares an ID: %+v", view)
	}
}

func TestOnlyACutTakesTheNoteAtTheEndOfItsWords(t *testing.T) {
	d := open(t, "a b^[n] c\nd\n")
	slice, cut := d.slice(" b"), d.deletion(" b")
	d.patch(cut)
	d.want("a^1[n] c\nd\n")
	d.must(operation.Request{Undo: true, Patches: []patch{{At: 1, Slice: slice}}})
	d.want("a b^1[n] c\nd\n")
	cut.Cut = true
	d.patch(cut)
	d.patch(patch{At: 5, Slice: slice})
	d.want("a c\nd b^1[n]\n")
}

func TestAPasteFromAnotherDocumentSaysWhatItDropped(t *testing.T) {
	other := open(t, clauses+"a\nb%\n")
	other.do(other.on("a\nb\n", op{Op: "make_table", Columns: 2}), op{Op: "paragraph", Set: property.Look{"style": "Theirs"}})
	slice := operation.SliceOf(other.Sheet(0), "other", 0, other.Sheet(0).Len())
	d := open(t, clauses)
	d.patch(patch{At: d.Sheet(0).Len(), Slice: &slice})
	d.want("1. Fees are *due*^1[See 2.] at <the bank>.\n2. Term is long.\n3. See {1} and {2}.\n" +
		"4. Fees are *due* at the bank.\n5. Term is long.\n6. See 1 and 2.\n|1.1| a\n|1.2| b\n")
	d.wantDropped("[{bookmark 2} {field 2} {footnote 1} {link 1} {picture 1} {style 1}]")
}

func table(t *testing.T) *document {
	d := open(t, "before\na\nb\nc\nd^[n]\nafter\n")
	d.do(d.on("a\nb\nc\nd\n", op{Op: "make_table", Columns: 2}))
	return d
}

func TestTables(t *testing.T) {
	for _, c := range []struct {
		op    op
		words string
		want  string
	}{
		{op{Op: "insert_row", After: true}, "a\n", "|1.1| a\n|1.2| b\n|2.1| \n|2.2| \n|3.1| c\n|3.2| d^1[n]\n"},
		{op{Op: "insert_column"}, "a\n", "|1.1| \n|1.2| a\n|1.3| b\n|2.1| \n|2.2| c\n|2.3| d^1[n]\n"},
		{op{Op: "delete_row"}, "c\n", "|1.1| a\n|1.2| b\n"},
		{op{Op: "delete_column"}, "a\n", "|1.1| b\n|2.1| d^1[n]\n"},
		{op{Op: "merge_cells"}, "a\n", "|1.1| a\n|1.1| b\n|2.1| c\n|2.2| d^1[n]\n"},
		{op{Op: "delete_table"}, "c\n", ""},
	} {
		d := table(t)
		c.op.At = d.at(c.words)
		d.do(c.op)
		d.want("before\n" + c.want + "after\n")
	}
}

func TestAPasteFitsTheCellsWhereItGoes(t *testing.T) {
	for _, c := range []struct {
		words, before string
		cuts          bool
		want          string
	}{
		{"before\n", "b\nc", false, "before\n|1.1| a\n|1.2| before\n|1.2| b\n|2.1| c\n|2.2| d^1[n]\nafter\n"},
		{"c\n", "before", false, "c\nbefore\n|1.1| a\n|1.2| b\n|2.1| c\n|2.2| d^1[n]\nafter\n"},
		{"c\nd\n", "a\n", true, "before\n|1.1| c\n|1.2| d^1[n]\n|2.1| a\n|2.2| b\nafter\n"},
		{"c\nd\n", "c\n", false, "before\n|1.1| a\n|1.2| b\n|2.1| c\n|2.2| d^1[n]\n|3.1| c\n|3.2| d^2[n]\nafter\n"},
		{"c\nd\n", "before", false, "|1.1| c\n|1.2| d^1[n]\nbefore\n|2.1| a\n|2.2| b\n|3.1| c\n|3.2| d^2[n]\nafter\n"},
	} {
		d := table(t)
		patches := []patch{{At: d.at(c.before), Slice: d.slice(c.words)}}
		if c.cuts {
			patches = append(patches, d.deletion(c.words))
		}
		d.patch(patches...)
		d.want(c.want)
	}
}

func TestAStatedParagraphUndoesAMergeOfCellsButSparesOthers(t *testing.T) {
	d := table(t)
	at, shown := d.at("b\nc"), vocabtest.Show(d.Sheet(0))
	was := operation.ParagraphOf(d.Sheet(0).ParagraphAt(at).Mark)
	d.do(op{Op: "merge_cells", At: d.at("a\n")})
	left := operation.ParagraphOf(d.Sheet(0).ParagraphAt(at).Mark)
	d.do(op{Op: "paragraph", From: at, To: at, Set: property.Look{"align": "right"}})
	d.must(operation.Request{Undo: true, Operations: []op{{Op: "set_paragraph", From: at, Paragraph: &was, Was: left.Props}}})
	if d.want(shown); d.Sheet(0).ParagraphAt(at).Props().Get("align") != "right" {
		t.Error("the undo took a later change with it")
	}
}

func TestAnUndoOfFormattingLosesToOthers(t *testing.T) {
	size := func(n float64) property.Look { return property.Look{"size": n} }
	for _, undo := range []operation.Request{
		{Operations: []op{{Op: "format", To: 4, Set: property.Look{"size": nil}, If: size(9)}}},
		{Undo: true, Operations: []op{{Op: "set_look", To: 4, Was: operation.Values{"size": "9"}}}},
	} {
		d := open(t, "abcd\n")
		d.do(op{Op: "format", To: 4, Set: size(9)})
		d.do(op{Op: "format", To: 1, Set: size(10)})
		d.Sync()
		if err := d.request(1, operation.Request{Operations: []op{{Op: "format", From: 3, To: 4, Set: size(11)}}}); err != nil {
			t.Fatal(err)
		}
		d.patch(patch{At: 5, Insert: "so that the undo has the greater base"})
		d.must(undo)
		d.Sync()
		var sizes []string
		for at := range 4 {
			sizes = append(sizes, d.Sheet(0).LookAt(at).Get("size"))
		}
		if !slices.Equal(sizes, []string{"10", "", "", "11"}) {
			t.Errorf("the sizes are %q", sizes)
		}
	}
}

func TestHiddenWordsLeaveTheTextAndComeBack(t *testing.T) {
	const shown = "a^1[1] *b*^2[2] <c>^3[3] d\n"
	for _, hide := range []op{{Op: "hide"}} {
		d := open(t, "a^[1] *b*^[2] <x|c>^[3] d\n")
		d.do(d.on(" b c", hide))
		d.want("a^1[1]~ b c~^2[3] d\n")
		d.do(op{Op: "unhide", ID: d.object(vocab.Hidden)})
		d.want(shown)
	}
}

func TestWordsThatWereHiddenInTheTextAreListed(t *testing.T) {
	for action, want := range map[string]string{"confirm": "a~ b~ c\n", "unhide": "a b c\n", "remove_object": "a c\n"} {
		d := open(t, "a b c\n")
		d.Edit(0, func(p *sheet.Plan) { p.Paint(1, 3, "hidden", "true") })
		d.want("a b c\n? hidden unsure in_text \" b\"\n")
		d.do(op{Op: action, ID: d.listed(vocab.Hidden)})
		d.want(want)
	}
}

func TestWhatAPlainEditLosesIsListedUntilSomeoneActs(t *testing.T) {
	lose := func() *document {
		d := open(t, "# «a:One»«n:^[net]» at <x.org|the bank>.\n# Two.\nSee {REF a \\r|1}, note {NOTEREF n|1}.\n")
		d.rewrite("One at the bank.\n", "")
		return d
	}
	d := lose()
	d.want("1. Two.\nSee {1}, note {1}.\n? reference unsure broken \"1\"\n? reference unsure broken \"1\"\n" +
		"? bookmark loose lost \"a\"\n? bookmark loose lost \"n\"\n? footnote loose lost \"net\"\n? link loose lost \"the bank\"\n")
	if err := d.request(0, operation.Request{Operations: []op{{Op: "confirm", ID: d.listed(vocab.Footnote)}}}); !problem.Has(err, problem.OutOfRange) {
		t.Errorf("confirming a note that has no place gave %v", err)
	}
	d.do(op{Op: "place", ID: d.listed(vocab.Footnote), At: 4}, d.on("Two", op{Op: "place", ID: d.listed(vocab.Link)}), op{Op: "place", ID: d.listed(read.Reference), At: 2})
	d.patch(patch{Insert: "New^\n"})
	d.want("1. New^\n2. <Two>.^1[net]\nSee {1→2}, note {1}.\n")

	d = lose()
	var removals []op
	for _, it := range read.Open(d.Sheet(0)).ToCheck() {
		removals = append(removals, op{Op: "remove_object", ID: it.ID})
	}
	d.do(removals...)
	d.want("1. Two.\nSee 1, note 1.\n")
}

func TestAReferenceFollowsOnlyWhileItsParagraphIsAsItWas(t *testing.T) {
	start := func() *document { return open(t, "# «a:Fees»\nSee clause {REF a \\r|1} now.\n") }
	renumber := func(d *document) { d.patch(patch{Insert: "New\n"}) }
	confirm := func(d *document) { d.do(op{Op: "confirm", ID: d.listed(read.Reference)}) }

	d := start()
	d.rewrite("See clause", "Pay EUR")
	d.want("1. Fees\nPay EUR {1} now.\n")
	renumber(d)
	d.do(op{Op: "update_references"})
	d.want("1. New\n2. Fees\nPay EUR {1} now.\n? reference unsure reworded \"1\"\n")
	confirm(d)
	d.want("1. New\n2. Fees\nPay EUR {1→2} now.\n")

	d = start()
	d.rewrite("1", "7")
	d.want("1. Fees\nSee clause {7} now.\n? reference unsure retyped \"7\"\n")
	confirm(d)
	d.want("1. Fees\nSee clause 7 now.\n")

	d = start()
	renumber(d)
	d.rewrite("1", "2")
	confirm(d)
	renumber(d)
	d.want("1. New\n2. New\n3. Fees\nSee clause {2→3} now.\n")

	d = start()
	d.do(op{Op: "paragraph", Set: property.Look{"list": "none"}})
	d.want("Fees\nSee clause {1} now.\n? reference unsure broken \"1\"\n")
	confirm(d)
	d.want("Fees\nSee clause {1} now.\n")

	d = start()
	d.Edit(0, func(p *sheet.Plan) { p.SetProperty(0, vocab.DoubtKey, "bob:1") })
	if items := read.Open(d.Sheet(0)).ToCheck(); len(items) != 1 || items[0].Reason != read.InDoubt || items[0].Edit != "bob:1" {
		t.Fatalf("the list is %+v", items)
	}
	confirm(d)
	d.want("1. Fees\nSee clause {1} now.\n")
}

func TestWhatWeCannotComputeIsListedOnceItIsOutOfDate(t *testing.T) {
	d := open(t, "{TOC \\o \"1-2\"|<#a|Fees\t{PAGEREF a|3}>\n}= «a:Fees»\n# «b:Pay»\nSee {REF b \\r \\* CardText|one}.\n")
	d.rewrite("See", "Read")
	if items := read.Open(d.Sheet(0)).ToCheck(); len(items) > 0 {
		t.Fatalf("the list is %+v", items)
	}
	d.patch(patch{At: d.at("Fees\nPay") + 4, Insert: " and costs"}, patch{At: d.at("Pay"), Insert: "New\n"})
	for _, kind := range []string{read.Contents, read.Reference} {
		d.do(op{Op: "confirm", ID: d.listed(kind)})
	}
	if items := read.Open(d.Sheet(0)).ToCheck(); len(items) > 0 {
		t.Fatalf("the list is %+v", items)
	}
}

func TestALinkWhoseWordsTwoEditsShareOutIsListed(t *testing.T) {
	d := open(t, "a <x.org|bc> d\n")
	for site := range mesh.Site(2) {
		d.Edit(site, func(p *sheet.Plan) { rewrite.Apply(p, []text.Patch{{At: 2 + int(site), Delete: 1}}) })
	}
	d.Sync()
	d.want("a  d\n? link loose lost \"bc\"\n")
}

func TestRivalWordingsOfANoteAreListed(t *testing.T) {
	d := open(t, "a^[n]\n")
	for site := range mesh.Site(2) {
		d.Edit(site, func(p *sheet.Plan) {
			p.SetContent("1", vocab.WithSlice(p.Content("1"), sheet.Words(fmt.Sprint(vocab.SliceOf(p.Content("1")).Text, site), "")))
		})
	}
	d.Sync()
	d.do(op{Op: "confirm", ID: d.listed(vocab.Footnote)})
	if shown := vocabtest.Show(d.Sheet(0)); shown != "a^1[n0]\n" && shown != "a^1[n1]\n" {
		t.Errorf("the document is %q", shown)
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	slice := func(s operation.Slice) operation.Request {
		s.Document = name
		return operation.Request{Patches: []patch{{Slice: &s}}}
	}
	look := func(key, value string) operation.Request {
		return slice(operation.Slice{Text: "a", Runs: []operation.Run{{Length: 1, Look: operation.Values{key: value}}}})
	}
	paragraph := func(p operation.Paragraph) operation.Request {
		return slice(operation.Slice{Text: "\n", Paragraphs: []operation.Paragraph{p}})
	}
	operations := func(all ...op) operation.Request { return operation.Request{Operations: all} }
	rowAlone := base64.RawURLEncoding.EncodeToString([]byte(vocab.EncodePath([]grid.Container{{Kind: grid.Row, ID: 1}})))
	for code, requests := range map[problem.Code][]operation.Request{
		problem.BadRequest: {
			look("#P1", "1"), look("$", "x"), look("xml", "<w:b/>"), look("@no id", "1"), look("def", "?"),
			paragraph(operation.Paragraph{IDs: []sheet.ID{"a/b"}}), paragraph(operation.Paragraph{Props: operation.Values{"in": rowAlone}}),
			paragraph(operation.Paragraph{Props: operation.Values{"in": "!"}}), paragraph(operation.Paragraph{Props: operation.Values{"bold": "true"}}),
			slice(operation.Slice{Text: "a", Runs: []operation.Run{{Length: 2}}}), slice(operation.Slice{Text: "a", Runs: []operation.Run{{Length: -1}}}),
			slice(operation.Slice{Text: "a", Paragraphs: []operation.Paragraph{{}}}),
			slice(operation.Slice{Text: "a", Objects: []operation.Object{{ID: "7", At: 2, Side: "left"}}}),
			slice(operation.Slice{Text: "a", Objects: []operation.Object{{ID: "7", Side: "up"}}}),
			{Patches: []patch{{Insert: "a", Copy: &operation.Copy{}}}}, {Patches: []patch{{At: 2}, {At: 1}}},
			operations(op{Op: "format", To: 1, Set: property.Look{"hidden": true}}), operations(op{Op: "enter_cell"}), operations(op{Op: "move_object"}),
			operations(op{Op: "dance"}), operations(op{Op: "set_paragraph"}), operations(op{Op: "delete_row"}, op{Op: "delete_row"}),
			operations(op{Op: "hide", To: 3}, op{Op: "hide", From: 2, To: 4}), operations(op{Op: "paragraph", Set: property.Look{"list": "7"}}),
		},
		problem.OutOfRange: {
			{Patches: []patch{{At: 1, Delete: math.MaxInt}}}, {Patches: []patch{{Copy: &operation.Copy{To: 1000}}}},
			operations(op{Op: "format", To: 1000}), operations(op{Op: "insert_row"}), operations(op{Op: "unhide", ID: "7"}),
			operations(op{Op: "place", ID: "none"}), operations(op{Op: "confirm", ID: "none"}), operations(op{Op: "remove_object", ID: "none"}),
		},
		problem.TooLarge: {
			{Patches: []patch{{Insert: strings.Repeat("\n", operation.MaxParagraphs+1)}}},
			{Patches: []patch{{Insert: strings.Repeat("a", 1<<20)}}, Operations: slices.Repeat([]op{{Op: "paragraph"}}, 200)},
		},
	} {
		for i, r := range requests {
			if err := open(t, clauses).request(0, r); !problem.Has(err, code) {
				t.Errorf("request %d gave %v, and not %s", i, err, code)
			}
		}
	}
}

func TestASliceCannotMisuseWhatTheDocumentHas(t *testing.T) {
	d := open(t, clauses)
	ofParagraph := d.slice("\n").Paragraphs[0].Props["def"]
	d.patch(patch{Slice: &operation.Slice{
		Document: name, Text: "a", Objects: []operation.Object{{ID: "999", At: 1, Side: "left"}}, Kinds: map[string]string{"999": vocab.Footnote, "7": vocab.Link},
		Runs: []operation.Run{{Length: 1, Look: operation.Values{"def": ofParagraph, "color": `"/><w:vanish/>`, "@7": "1", "italic": "true"}}},
	}})
	if d.wantDropped("[{footnote 1} {formatting 2} {link 1}]"); d.Sheet(0).LookAt(0) != text.Look("").With("italic", "true") {
		t.Errorf("the look is %s", sheettest.Look(d.Sheet(0).LookAt(0)))
	}
}

func TestAnUndoPutsBackABookmarkThatItsDeletionSpared(t *testing.T) {
	d := open(t, "# «a:Term»\n")
	d.patch(patch{Insert: "ab"})
	was, slice := describe(d.Sheet(0)), d.slice("bTe")
	d.patch(patch{At: 1, Delete: 3, Insert: "x"})
	d.must(operation.Request{Undo: true, Patches: []patch{{At: 1, Delete: 1, Slice: slice}}})
	if got := describe(d.Sheet(0)); !slices.Equal(got, was) {
		t.Error(difference(got, was))
	}
}

func TestALinkThatOutlivedItsDeletionIsListedWhenAPlainEditTakesTheRest(t *testing.T) {
	d := open(t, "a <x.org|bc> d\n")
	d.patch(d.deletion("bc"))
	d.Edit(1, func(p *sheet.Plan) { rewrite.Apply(p, []text.Patch{{At: 3, Insert: "x"}}) })
	d.Sync()
	d.want("a <x> d\n")
	d.rewrite("x", "")
	d.want("a  d\n? link loose lost \"bc\"\n")
}

func TestAnUndoPutsEachLineBackInItsCell(t *testing.T) {
	d := table(t)
	was, slice := describe(d.Sheet(0)), d.slice("b\nc\n")
	d.patch(d.deletion("b\nc\n"), patch{At: d.at("after") + 6, Slice: d.slice("b\n")})
	d.must(operation.Request{Undo: true, Patches: []patch{{At: 9, Slice: slice}, {At: d.at("after") + 6, Delete: 2}}})
	if got := describe(d.Sheet(0)); !slices.Equal(got, was) {
		t.Error(difference(got, was))
	}
}
