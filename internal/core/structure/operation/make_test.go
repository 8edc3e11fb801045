package operation_test

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/problem"
)

func (d *document) wantToCheck(wanted string) {
	d.Helper()
	var got []string
	for _, it := range read.Open(d.Sheet(0)).ToCheck() {
		got = append(got, it.Kind+" "+string(it.Reason))
	}
	if strings.Join(got, ", ") != wanted {
		d.Fatalf("the list to check has %q, and not %q", got, wanted)
	}
}

func (d *document) firstNote() string {
	return read.Open(d.Sheet(0)).View(0, 0, 1).Paragraphs[0].Objects[0].Text
}

func TestANewReferenceFollowsItsClause(t *testing.T) {
	d := open(t, "See clause X.\n# Term\n# Fees\n## Late fees\n")
	d.do(d.on("X", op{Op: "add_reference", At: d.at("fees")}))
	reads := func(wanted string) {
		t.Helper()
		d.do(op{Op: "update_references"})
		if got := d.Sheet(0).Text(0, len(wanted)); got != wanted {
			t.Fatalf("it reads %q, and not %q", got, wanted)
		}
	}
	reads("See clause 2.1.\n")
	d.patch(d.deletion("Term\n"))
	reads("See clause 1.1.\n")
	d.do(d.on("1.1", op{Op: "add_reference", At: d.at("Fees")}))
	reads("See clause 1.\n")
	d.wantToCheck("")
	d.patch(d.deletion("Fees\n"))
	d.wantToCheck("reference broken")
}

func TestWhatWasMadeHereIsListedWhenAPlainEditTakesItsPlace(t *testing.T) {
	d := open(t, "# Fees\nSee the terms in X today.\nEnd.\n")
	d.do(d.on("terms", op{Op: "add_link", Target: "https://a.example"}), op{Op: "add_note", At: d.at(" in"), Text: "Net."}, d.on("X", op{Op: "add_reference"}))
	d.do(d.on("terms", op{Op: "add_link", Target: "https://b.example"}))
	d.wantToCheck("")
	d.rewrite("See the terms in 1 today.\n", "")
	for _, kind := range []string{vocab.Link, vocab.Footnote, read.Reference} {
		d.do(op{Op: "remove_object", ID: d.listed(kind)})
	}
	d.wantToCheck("")
}

func TestWordsThatAreGivenTwoLinksAtOnceAreListed(t *testing.T) {
	d := open(t, "See the terms.\n")
	d.do(d.on("terms", op{Op: "add_link", Target: "https://a.example"}))
	if err := d.request(1, operation.Request{Operations: []op{d.on("the terms", op{Op: "add_link", Target: "https://b.example"})}}); err != nil {
		t.Fatal(err)
	}
	d.Sync()
	d.wantToCheck("link rivals")
	d.do(op{Op: "confirm", ID: d.listed(vocab.Link)})
	d.wantToCheck("")
}

func TestNoWordingOfANoteIsLostToAConcurrentOne(t *testing.T) {
	d := open(t, "Pay^[Net of tax, in euros.] now.\n")
	id, first := d.object(vocab.Footnote), d.firstNote()
	d.do(op{Op: "edit_note", ID: id, Text: "Net of VAT, in euros."})
	d.do(op{Op: "edit_note", ID: id, Old: first, Text: "Net of tax, in pounds."})
	if got := d.firstNote(); got != "Net of VAT, in pounds." {
		t.Fatalf("changes to different words gave %q", got)
	}
	d.wantToCheck("")

	d.Sync()
	d.do(op{Op: "edit_note", ID: id, Old: first, Text: "Net of tax, in yen."})
	if err := d.request(1, operation.Request{Operations: []op{{Op: "edit_note", ID: id, Text: "In francs."}}}); err != nil {
		t.Fatal(err)
	}
	d.Sync()
	d.do(op{Op: "edit_note", ID: id, Text: d.firstNote() + " Monthly."})
	d.wantToCheck("footnote rivals")
	listed := fmt.Sprint(read.Open(d.Sheet(0)).ToCheck()[0])
	for _, word := range []string{"pounds", "yen", "francs", "Monthly"} {
		if !strings.Contains(listed, word) {
			t.Errorf("%s is not in %s", word, listed)
		}
	}
	d.do(op{Op: "confirm", ID: id})
	d.wantToCheck("")
}

func TestANoteGetsBackItsReferenceWithItsFormerWords(t *testing.T) {
	d := open(t, "Pay^[See clause {REF fees \\r|2} below.] now.\n# Term\n# «fees:Fees»\n")
	id := d.object(vocab.Footnote)
	for _, words := range []string{"Read clause 2 below.", "Read on.", "Read clause 2 below.", "See clause 2 below."} {
		d.do(op{Op: "edit_note", ID: id, Text: words})
	}
	d.patch(d.deletion("Term\n"))
	if got := d.firstNote(); got != "See clause 1 below." {
		t.Fatalf("it reads %q", got)
	}
	d.do(op{Op: "edit_note", ID: id, Text: "Read clause 1 below."})
	if got := d.firstNote(); got != "Read clause 1 below." {
		t.Fatalf("once reworded, it reads %q", got)
	}
	d.wantToCheck("")
}

func TestWhatCannotBeMadeIsRefused(t *testing.T) {
	d := open(t, "Pay^[Net.] now.\n# Fees\n")
	note := d.object(vocab.Footnote)
	for _, c := range []struct {
		op
		problem.Code
	}{
		{op{Op: "add_note", Text: " "}, problem.BadRequest},
		{op{Op: "add_note", Text: "a\x00b"}, problem.BadRequest},
		{op{Op: "add_note", Text: "a", Kind: "picture"}, problem.BadRequest},
		{op{Op: "add_note", Text: strings.Repeat("a", operation.LongestNote+1)}, problem.TooLarge},
		{op{Op: "edit_note", ID: "nothing", Text: "a"}, problem.OutOfRange},
		{op{Op: "edit_note", ID: note}, problem.BadRequest},
		{op{Op: "add_link", To: 3, Target: "file:///terms"}, problem.BadRequest},
		{op{Op: "add_link", To: 3, Target: `https://a.example/"b`}, problem.BadRequest},
		{op{Op: "add_link", To: 11, Target: "https://a.example"}, problem.OutOfRange},
		{op{Op: "add_reference", At: 1}, problem.OutOfRange},
		{op{Op: "make", ID: "a", Text: "Only in an exact request."}, problem.BadRequest},
	} {
		if err := d.request(0, operation.Request{Operations: []op{c.op}}); !problem.Has(err, c.Code) {
			t.Errorf("%.200v gave %v, and not %v", fmt.Sprint(c.op), err, c.Code)
		}
	}
	edit := []op{{Op: "edit_note", ID: note, Text: "Gross."}}
	if d.request(0, operation.Request{Operations: edit, IsUnseen: true}) == nil || d.request(0, operation.Request{Operations: edit, IsSuggested: true}) == nil {
		t.Error("an agent, or a suggestion, could reword a note")
	}
}
