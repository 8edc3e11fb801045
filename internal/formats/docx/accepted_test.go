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
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

var acceptances = flag.Uint64("acceptances", 4, "rounds of suggestions that are accepted in each file, and in its export")

// propose is suggest for a client, whose suggestion has a base.
func (o opened) propose(author string, patch text.Patch) {
	base := o.Docs[0].Version()
	s := &review.Suggestion{ID: fmt.Sprint(author, base), Author: text.Author{Name: author}, UnixMS: 1_800_000_000_000, Mode: review.Suggest, Base: base}
	s.Guards = review.TextOf(o.Docs[0], base).Guards([]text.Patch{patch})
	o.Apply(0, text.Edit{Pins: s.Pins()})
}

// appearance has the words, with the formatting of each, and each paragraph's properties and depth in tables.
func (o opened) appearance() string {
	var all strings.Builder
	s := o.Open(0).Sheet
	for p := range s.Paragraphs(0, s.Len()) {
		last := ""
		for span := range s.Spans(p.From, p.To) {
			look := ""
			for key, value := range span.Look.All() {
				if property.OfText.Has(key) {
					look += key + "=" + value + " "
				}
			}
			if look != last {
				all.WriteString("{" + look + "}")
			}
			all.WriteString(s.Text(span.From, span.To))
			last = look
		}
		for key, value := range p.Props().All() {
			if property.OfParagraph.Has(key) && key != "list" && p.From < s.Len() {
				all.WriteString(" ¶" + key + "=" + value)
			}
		}
		all.WriteString(strings.Repeat("|", len(writing.RowsOf(p))) + "\n")
	}
	return all.String()
}

// suggestAmongEdits has people suggest, format and type within a few lines. No suggestion that it leaves has another right beside it.
func (o opened) suggestAmongEdits(r *rand.Rand) {
	start := r.IntN(o.Open(0).Sheet.Len())
	for range 14 {
		last := o.Open(0).Sheet.Len() - 1
		from := min(last, start+r.IntN(150))
		to := min(last, from+pick(r, 0, 3, 10, 30))
		patch := text.Patch{At: from, Delete: to - from, Insert: pick(r, "x", "new words", "\n", "one\ntwo")}
		switch wider := min(last, to+60); r.IntN(6) {
		case 0, 1:
			o.propose(pick(r, "ann", "bob"), patch)
		case 2:
			o.Patch(0, patch.At, patch.Delete, patch.Insert)
		case 3:
			_ = o.Request(0, nil, operation.Operation{Op: "paragraph", From: from, To: to, Set: pick(r, property.Look{"style": "Heading2"}, property.Look{"align": "center"})})
		default:
			_ = o.Request(0, nil, operation.Operation{Op: "format", From: from, To: wider, Set: pick(r, property.Look{"bold": true}, property.Look{"bold": nil}, property.Look{"color": "AA0000"})})
		}
	}
	_ = o.Request(0, nil, operation.Operation{Op: "update_references"}) // An export would.
	end := -1
	unwanted := slices.DeleteFunc(o.at(0).Suggestions, func(s *review.Suggestion) bool {
		if s.Outdated || s.Span().From <= end {
			return false
		}
		_, _, fits := writing.OwnAlterations(o.Open(0), s)
		end = s.Span().To
		return fits
	})
	for _, s := range unwanted {
		o.decide(s.ID, review.Rejected)
	}
}

func TestAcceptingAllInTheExportIsAcceptingAllHere(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		o := open(t, file)
		o.decideAll(review.Accepted)
		for seed := range *acceptances {
			o.suggestAmongEdits(rand.New(rand.NewPCG(seed, 12)))
			o.wantSameOnceAccepted(fmt.Sprint("round ", seed))
		}
	})
}

func (o opened) wantSameOnceAccepted(when string) {
	o.Helper()
	imported, err := Import(o.Context(), o.editionAt(0, Outgoing), false, unlimited)
	o.want("the error", err, nil)
	inFile := opened{TB: o.TB, sites: start(importEdit(imported))}
	inFile.decideAll(review.Accepted)
	o.decideAll(review.Accepted)
	if here, there := o.appearance(), inFile.appearance(); here != there {
		o.Errorf("%s: the export, accepted, looks different: %s", when, difference(here, there))
	}
}

// openBolded has a suggestion whose words somebody has since made bold.
func openBolded(t *testing.T) opened {
	o := open(t, bodyFile(para(plain("Pay in 30 days."))))
	from, to := o.find("30")
	o.propose("ann", text.Patch{At: from, Delete: to - from, Insert: "45"})
	o.want("the error", o.Request(0, nil, operation.Operation{Op: "format", From: from, To: to, Set: property.Look{"bold": true}}), nil)
	return o
}

func TestAcceptedWordsGetTheLookThatTheirPlaceHasNow(t *testing.T) {
	o := openBolded(t)
	o.wantSameOnceAccepted("alone")
	o.want("the text", o.appearance(), "Pay in {bold=true }45{} days.\n\n")
}

func TestWordsAcceptedBesideAnEditGetTheLookThatTheirPlaceHasNow(t *testing.T) {
	o := openBolded(t)
	o.Patch(0, len("Pay in 30"), 0, " working")
	o.wantSameOnceAccepted("beside an edit")
}
