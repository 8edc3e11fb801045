package docx

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

var renumberings = flag.Uint64("renumberings", 3, "histories of renumbering and suggesting in each file")

// asRead is the text and its notes, with each reference as a reviewer is shown it.
func (o opened) asRead() string {
	doc, words := o.Open(0), []rune(o.Text(0))
	for _, f := range slices.Backward(doc.Fields(0, len(words))) {
		if f.Value != "" {
			words = slices.Replace(words, f.From, f.To, []rune(f.Value)...)
		}
	}
	all := []string{strings.TrimRight(string(words), "\n")}
	for _, p := range doc.View(0, doc.Sheet.Len(), len(doc.Paragraphs())).Paragraphs {
		for _, object := range p.Objects {
			if vocab.IsNote(object.Kind) {
				all = append(all, object.Text)
			}
		}
	}
	return strings.Join(all, "\n^")
}

// renumberAndSuggest changes the numbers of the clauses that references name, and suggests changes in and around those references.
func (o opened) renumberAndSuggest(r *rand.Rand) {
	for i := range 12 {
		doc := o.Open(0)
		last := doc.Sheet.Len() - 1
		references := slices.DeleteFunc(doc.AllFields(), func(f read.Field) bool { return f.Kind != read.Reference || f.TargetAt == nil })
		if len(references) == 0 {
			return
		}
		f := pick(r, references...)
		clause := doc.ParagraphAt(*f.TargetAt)
		from := max(0, f.From+pick(r, -80, -5, 0, 0, 1, 2))
		switch to := min(last, max(from, f.To+pick(r, -2, -1, 0, 0, 5, 80))); r.IntN(4) {
		case 0:
			o.Patch(0, clause.From, 0, "A new clause.\n")
		case 1:
			_ = o.Request(0, nil, operation.Operation{Op: "paragraph", From: clause.From, To: clause.From, Set: property.Look{"level": float64(r.IntN(3))}})
		default:
			if words := pick(r, "", "7", "other words", "one\ntwo"); from < to || from == to && words != "" {
				o.propose(fmt.Sprint("agent", i), text.Patch{At: from, Delete: to - from, Insert: words})
			}
		}
	}
}

func TestEveryExportWithItsChangesRejectedReadsAsTheDocumentDoes(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		for seed := range *renumberings {
			o := open(t, file)
			o.renumberAndSuggest(rand.New(rand.NewPCG(seed, 13)))
			for _, edition := range []Edition{Outgoing, Internal, Clean} {
				exported := o.editionAt(0, edition)
				o.want("the file's fault", checkFile(partsOf(t, exported), o.unordered), nil)
				if here, there := o.asRead(), open(t, exported).asRead(); here != there {
					t.Fatalf("seed %d, edition %v: %s", seed, edition, difference(here, there))
				}
			}
		}
	})
}

// openRenumbered reads "See 2.1 now.", and its clause has become 3.1.
func openRenumbered(t *testing.T) opened {
	o := open(t, zipOf(listParts(t, "decimal %1.|decimal %1.%2", para(reference(`\r`, "2.1"), plain(" now."))+
		atLevel(0, plain("Fees."))+atLevel(0, plain("Risk."))+atLevel(1, bookmarked(1, plain("Caps."))))))
	o.replace("Fees.", "New.\nFees.")
	return o
}

func TestASuggestionOverARenumberedReferenceCanBeDecidedEitherWayInTheFile(t *testing.T) {
	for accepted, patch := range map[string]text.Patch{
		"now.":           {Delete: len("See 2.1 ")},
		"Pay now.":       {Delete: len("See 2.1"), Insert: "Pay"},
		"See below now.": {At: len("See "), Delete: 3, Insert: "below"},
		"See 2.4 now.":   {At: len("See 2."), Delete: 1, Insert: "4"},
		"See 9.1 now.":   {At: len("See "), Delete: 1, Insert: "9"},
		"See 20.1 now.":  {At: len("See 2"), Insert: "0"},
	} {
		o := openRenumbered(t)
		o.propose("ann", patch)
		inFile := open(t, o.export(false))
		o.want(accepted+", rejected", inFile.paragraph("now.").Text, "See 3.1 now.")
		o.want(accepted+": the fields", len(inFile.paragraph("now.").Fields), 1)
		o.want(accepted+": the suggestions", len(inFile.at(0).Suggestions), 1)
		for _, side := range []opened{o, inFile} {
			side.decideAll(review.Accepted)
			o.want("accepted", side.paragraph("now.").Text, accepted)
		}
	}
}

func TestOfTwoEqualReferencesInANoteEachGoesOutAsItIsShown(t *testing.T) {
	reworded := reference(`\r`, "2") + `<w:ins w:id="8" w:author="Eve">` + plain(" million") + "</w:ins>"
	o := open(t, withNotes(feesAndCaps(t), reference(`\r`, "2")+"</w:p><w:p>"+reworded))
	o.replace("Caps.", "New.\nCaps.")
	o.want("while a change is pending", open(t, o.export(false)).asRead(), o.asRead())
	o.decideAll(review.Accepted)
	o.want("once it is accepted", open(t, o.export(true)).asRead(), o.asRead())
}

func TestTwoSuggestionsWithinARenumberedReferenceAreRivals(t *testing.T) {
	o := openRenumbered(t)
	o.propose("ann", text.Patch{At: len("See "), Delete: 1, Insert: "9"})
	o.propose("bob", text.Patch{At: len("See 2."), Delete: 1, Insert: "4"})
	inFile := open(t, o.export(false))
	o.want("the agreed words", inFile.paragraph("now.").Text, "See 3.1 now.")
	o.want("the suggestions and comments", []int{len(inFile.at(0).Suggestions), len(inFile.at(0).Comments)}, []int{1, 1})
}
