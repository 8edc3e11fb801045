package docx

import (
	"encoding/gob"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// openOldImport has the text and the pins that a build of format 8 made of this file, whose changes are all by "alice":
//
//	Pay within [del 30][ins 1][ins 5] days.
//	The Seller shall [ins not ]be liable.
//	The Buyer shall pay.
//	The price is net.[ins a footnote, with its words in an insertion]
//	1. Fees.
//	See clause [a reference: 1] above.
func openOldImport(t *testing.T) opened { return openStored(t, "testdata/imported-in-format-8.gob") }

func openStored(t *testing.T, path string) opened {
	return opened{TB: t, sites: start(importEdit(readStored(t, path)))}
}

func readStored(t *testing.T, path string) *Imported {
	var imported Imported
	if err := gob.NewDecoder(strings.NewReader(readFile(t, path))).Decode(&imported); err != nil {
		t.Fatal(err)
	}
	return &imported
}

// The stored import is of nasty.xml, behind a paragraph with the hidden words "[60]", and one with a deletion within an insertion.
func TestAnImportOfFormat11GoesOutAsItCame(t *testing.T) {
	o := openStored(t, "testdata/imported-in-format-11.gob")
	_, file, err := wordfile.Unpack(vocab.Package(o.Open(0).Sheet, ""))
	o.want("the error", err, nil)
	for _, when := range []string{"before its conversion", "after it"} {
		o.want("the export "+when, partsOf(t, o.editionAt(0, Outgoing)), partsOf(t, file))
		o.find("The floor is [60]agreed.")
		o.wantInExport(true, map[string]bool{"The floor": true, "[60]": false})
		o.want("whether the hidden words are listed "+when, o.isListed(vocab.Hidden), true)
		o.convert(0)
	}
}

// Word would fill it again.
func TestAFieldWhoseWordsWereDeletedInFormat11DoesNotGoOut(t *testing.T) {
	o := openStored(t, "testdata/imported-in-format-11.gob")
	o.wantInExport(true, map[string]bool{"REF _RefCash": true})
	from, to := o.find("1.1(a)")
	o.log(0, text.Edit{Base: o.Docs[0].Version(), Patches: []text.Patch{{At: from, Delete: to - from}}})
	for range 2 {
		for _, clean := range []bool{false, true} {
			o.wantInExport(clean, map[string]bool{"REF _RefCash": false, "REF _RefPay": true})
		}
		o.convert(0)
	}
}

func TestAnOldImportCanBeDecidedAndExported(t *testing.T) {
	o := openOldImport(t)
	o.wantInExport(false, map[string]bool{"Net of tax": true, "REF fees": true})
	o.decide("word-change:5", review.Rejected)
	o.decideAll(review.Accepted)
	o.find("Pay within 15 days.\nThe Seller shall not be liable.\n")
	o.wantInExport(true, map[string]bool{"footnoteReference": false, "alice": false})
}

func TestAnInsertionOfAnOldImportIsOutdatedWithItsSentence(t *testing.T) {
	o := openOldImport(t)
	o.replace("The Seller shall be liable.\n", "")
	o.want("whether it is outdated", o.suggestion("word-change:4").Outdated, true)
}

func TestChangesOfAnOldImportKeepTheirOrder(t *testing.T) {
	for _, order := range []string{"123", "132", "213", "231", "312", "321"} {
		o := openOldImport(t)
		for _, number := range order {
			o.decide("word-change:"+string(number), review.Accepted)
		}
		o.find("within 15 days")
	}
}

func TestChangesOfAnOldImportKeepTheirOrderWhenDecidedAtOnce(t *testing.T) {
	for seed := range uint64(100) {
		o := openOldImport(t)
		o.decideAtRandom(rand.New(rand.NewPCG(seed, 0)), acceptEach)
		o.find("within 15 days")
	}
}

// No reviewer was shown its words, so they must not go out. Nor must the note go out without them.
func TestAnAcceptedNoteOfAnOldImportStopsTheCleanExport(t *testing.T) {
	o := openOldImport(t)
	o.decide("word-change:5", review.Accepted)
	o.wantInExport(false, map[string]bool{"Net of tax": true})
	if err := Export(t.Context(), io.Discard, o.at(0), Clean); !problem.Has(err, problem.OutOfRange) || !strings.Contains(err.Error(), "Net of tax") {
		t.Errorf("the clean export's error is %v", err)
	}
	if err := o.Request(0, nil, operation.Operation{Op: "remove_object", ID: o.paragraph("The price").Objects[0].ID}); err != nil {
		t.Fatal(err)
	}
	o.wantInExport(true, map[string]bool{"footnoteReference": false})
}

func TestAReferenceOfAnOldImportStillFollowsItsClause(t *testing.T) {
	o := openOldImport(t)
	for _, number := range []string{"2", "3"} {
		o.Patch(0, o.paragraph("Fees").From, 0, "A new clause.\n")
		o.wantInExport(true, map[string]bool{">" + number + "<": true, "REF fees": true})
		if err := o.Request(0, nil, operation.Operation{Op: "update_references"}); err != nil {
			t.Fatal(err)
		}
		o.find("See clause " + number)
	}
}

func TestACorrectedReferenceOfAnOldImportIsKept(t *testing.T) {
	o := openOldImport(t)
	_, to := o.find("See clause ")
	o.Patch(0, to, 1, "7")
	o.Patch(0, o.paragraph("Fees").From, 0, "A new clause.\n")
	o.wantInExport(true, map[string]bool{">7<": true})
}

func TestAnInsertionOfAnOldImportGoesBeforeOneThatWasAcceptedBeforeTheUpgrade(t *testing.T) {
	o := openOldImport(t)
	o.decide("word-change:1", review.Accepted)
	o.Apply(0, text.Edit{Pins: o.suggestion("word-change:3").RequestPins(review.Accepted, text.Author{Name: "partner"})})
	d := o.Docs[0]
	accepted := review.Decide(d, review.TextOf(d, d.Version()).Requests()[0], func(mesh.Vector) bool { return true })
	// A build of format 8 left no edges.
	accepted.Pins = nil
	o.Merge(0, accepted)
	five, _ := o.find("5 days")
	history := func(words string) func(int) (string, string) {
		return func(char int) (string, string) {
			if char == five {
				return "word-change:3", words
			}
			return review.ImportID, "Pay"
		}
	}
	_, hasPlace := review.TextOf(d, d.Version()).MissingEdges(o.suggestion("word-change:2"), history("75"))
	o.want("whether it has a place before words that have changed", hasPlace, false)
	edges, _ := review.TextOf(d, d.Version()).MissingEdges(o.suggestion("word-change:2"), history("5"))
	o.Apply(0, text.Edit{Pins: edges})
	o.decide("word-change:2", review.Accepted)
	o.find("within 15 days")
}

// With security on, it could otherwise pass for the colleague whose credential has that name.
func TestTheAuthorOfAnOldImportIsMarkedWhenListedOrAccepted(t *testing.T) {
	o := openOldImport(t)
	d := o.Docs[0]
	listedBy := func(author string) []*review.Suggestion {
		page := review.Whole()
		page.MarkNames = true
		return review.TextOf(d, d.Version()).Suggestions(page, author)
	}
	o.want("how many the colleague has", len(listedBy("alice")), 0)
	listed := listedBy("alice" + reading.FromFile)
	o.want("how many the file has", len(listed), 5)
	o.Apply(0, text.Edit{Pins: listed[3].RequestPins(review.Accepted, text.Author{Name: "partner"})})
	decision := review.Decide(d, review.TextOf(d, d.Version()).Requests()[0], func(mesh.Vector) bool { return true })
	o.want("the decision", fmt.Sprint(decision.Verdict, " ", decision.Author.Name), "accepted alice"+reading.FromFile)
}

// acceptInFormat8 does so for the "not " of an old import.
func (o opened) acceptInFormat8() {
	d, s := o.Docs[0], o.suggestion("word-change:4")
	d.Apply(&text.Edit{Base: d.Version(), Seen: d.Version(), Key: 7, Pins: s.RequestPins(review.Accepted, text.Author{Name: "partner"})})
	accepted := review.Decide(d, review.TextOf(d, d.Version()).Requests()[0], func(mesh.Vector) bool { return true }).Edit
	for _, pin := range s.Guards[0].Pins { // They held its formatting.
		pin.At += accepted.Patches[0].At
		accepted.Pins = append(accepted.Pins, pin)
	}
	accepted.Seen, accepted.Key, accepted.OfFormat8 = d.Version(), 8, true
	d.Apply(&accepted)
}

// replaceAs also settles the text, which then has only a name for each character.
func (o opened) replaceAs(author, old, new string, shift int) {
	d := o.Docs[0]
	from, to := o.find(old)
	patches := []text.Patch{{At: from + shift, Delete: max(0, to-from-shift), Insert: new}}
	d.Apply(&text.Edit{Base: d.Version(), Seen: d.Version(), Key: 9 + uint64(d.Version()[0]), Author: text.Author{Name: author}, Patches: patches})
	for d.Settle(d.Version()); d.Tidy(); {
	}
}

// signed gives the passages by people, as a read with security on does.
func (o opened) signed(from, to int) (signed string) {
	f, version := o.Docs[0].Freeze(), o.Docs[0].Version()
	file, _ := ImportedFile(o.Open(0).Sheet)
	imported, err := Read(o.Context(), file, unlimited)
	o.want("the error", err, nil)
	for _, p := range stored.MarkAccepted(f, version, f.Passages(version, from, to), reading.FromFile, imported.Insertions().Have) {
		if p.Author.Name != "author0" {
			signed += fmt.Sprintf("%s(%s)", p.Author.Name, o.Text(0)[p.From:p.To])
		}
	}
	return signed
}

func TestWordsOfAnOldImportThatWereAcceptedBeforeTheUpgradeHaveTheMark(t *testing.T) {
	for _, c := range []struct {
		author, old, new string
		shift            int
		wanted           string
	}{
		{"alice", "not ", "ever ", 4, "alice [Word](not )alice(ever )"},
		{"alice", "shall ", "now ", 6, "alice(now )alice [Word](not )"},
		{"bob", "no", "a", 1, "alice [Word](n)bob(a)alice [Word](t )"},
		{"bob", "no", "bu", 0, "bob(bu)alice [Word](t )"},
		{"bob", "not ", "w ", 2, "alice [Word](no)bob(w )"},
		{"bob", "not ", "never ", 0, "bob(never )"},
	} {
		o := openOldImport(t)
		o.acceptInFormat8()
		o.replaceAs(c.author, c.old, c.new, c.shift)
		o.want("the passages", o.signed(0, len(o.Text(0))), c.wanted)
	}
	o := openOldImport(t)
	o.acceptInFormat8()
	from, _ := o.find("not ")
	o.want("a part of them", o.signed(from+1, from+2), "alice [Word](o)")
}

func TestWordsThatWereAcceptedInFormat8KeepTheMarkUnderOtherFormatting(t *testing.T) {
	o := openOldImport(t)
	o.acceptInFormat8()
	from, to := o.find("shall not ")
	for _, op := range []operation.Operation{{Op: "format", From: from, To: to, Clear: true}, {Op: "paragraph", Set: property.Look{"align": "center"}}} {
		if err := o.Request(0, nil, op); err != nil {
			t.Fatal(err)
		}
	}
	o.want("the passages", o.signed(0, len(o.Text(0))), "alice [Word](not )")
}

func TestTheMiddleOfAnInsertionThatWasAcceptedInFormat8HasTheMarkOnceBothEndsAreGone(t *testing.T) {
	o := openOldImport(t)
	o.acceptInFormat8()
	o.replaceAs("bob", "not ", "", 3)
	o.replaceAs("bob", "shall n", "", 6)
	o.want("the passages", o.signed(0, len(o.Text(0))), "alice [Word](ot)")
}
