package docx

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// withNotes is the text with a ^ at each footnote.
func (o opened) withNotes() (marked string) {
	whole, at := o.Text(0), 0
	for _, it := range o.Open(0).Items(0, len(whole)) {
		if it.Type() == structure.Footnote {
			marked, at = marked+whole[at:it.At]+"^", it.At
		}
	}
	return marked + whole[at:]
}

func TestASuggestionDoesTheSameToNotesWhetherItIsAcceptedHereOrInTheExport(t *testing.T) {
	note := func(id string) string { return `<w:r><w:footnoteReference w:id="` + id + `"/></w:r>` }
	file := bodyFile(para(plain("One.")) + para(plain("Pay 10"), note("1"), plain(" now.")) + para(plain("Tax."), note("2")) + para(plain("The very end.")))
	for seed := range uint64(220) {
		o, r := open(t, file), rand.New(rand.NewPCG(seed, 9))
		randomPatch := func() text.Patch {
			at := r.IntN(len(o.Text(0)) - 4)
			return text.Patch{At: at, Delete: 1 + r.IntN(min(12, len(o.Text(0))-4-at)), Insert: []string{"", "X", "Y\nZ", "\n"}[r.IntN(4)]}
		}
		if p := randomPatch(); seed%2 == 0 {
			o.Patch(0, p.At, p.Delete, p.Insert)
		}
		before, p := o.withNotes(), randomPatch()
		o.suggest("ann", p)
		accepted, rejected := open(t, o.export(false)), open(t, o.export(false))
		o.decideAll(review.Accepted)
		accepted.decideAll(review.Accepted)
		rejected.decideAll(review.Rejected)
		o.want(fmt.Sprintf("seed %d: %q with %+v accepted", seed, before, p), accepted.withNotes(), o.withNotes())
		o.want(fmt.Sprintf("seed %d: %q with %+v rejected", seed, before, p), rejected.withNotes(), before)
	}
}
