package text

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// proposer makes edits of a document on its latest versions. Some settle conflicts, and some have a Proposal.
type proposer struct {
	*rand.Rand
	d        *Doc
	versions []mesh.Vector
}

const proposersLag = 8

func (w *proposer) oldest() mesh.Vector { return w.versions[max(0, len(w.versions)-proposersLag)] }

func (w *proposer) edit(site mesh.Site) *Edit {
	base := w.versions[max(0, len(w.versions)-1-w.IntN(proposersLag))]
	e := &Edit{Site: site, Base: base, Seen: w.d.Version(), Key: w.Uint64(), ID: fmt.Sprint(w.Uint32()), Author: Author{Name: fmt.Sprint(w.IntN(3))}}
	length := w.d.Len(base)
	p := Patch{At: w.IntN(length + 1), Insert: "abcdef"[w.IntN(6):]}
	p.Delete = min(w.IntN(4), length-p.At)
	switch listed := slices.Collect(w.d.Freeze().Conflicts(base, 0)); {
	case len(listed) > 0 && w.IntN(4) == 0:
		c := listed[w.IntN(len(listed))]
		p.At, p.Delete, e.Settles = c.From, c.To-c.From, &Settlement{c.ID, c.From, c.To}
	case p.Delete > 0 && w.d.Unchanged(base, p.At, p.At+p.Delete):
		e.Base, e.Proposal = e.Seen, &Proposal{Base: base, Patches: []ProposedPatch{{At: p.At}}}
		if w.IntN(3) == 0 {
			e.Proposal.Meetings = []Meeting{{max(0, p.At-w.IntN(9)), min(length, p.At+p.Delete+w.IntN(9)), []Rival{{ID: "old" + e.ID, Deleted: "gone"}}}}
		}
		p.At = w.d.Locate(base, p.At)
		w.d.Align(e.Proposal, []Patch{p})
	}
	e.Patches = []Patch{p}
	return e
}

func TestProposalsGiveOneTextAndOneListWhateverTheOrderAndTheSweeps(t *testing.T) {
	for seed := range uint64(70) {
		small := newWorld(t, seed).limits
		w := proposer{Rand: rand.New(rand.NewPCG(seed, 9)), d: newDoc(mesh.Vector{}, &small)}
		swept := newDoc(mesh.Vector{}, &small)
		first := &Edit{Key: 1, Patches: []Patch{{Insert: "The Buyer shall pay within thirty days."}}}
		w.d.Apply(first)
		swept.Apply(first)
		for step := range 40 {
			w.versions = append(w.versions, w.d.Version())
			swept.Settle(w.oldest())
			for range w.IntN(30) {
				swept.Tidy()
			}
			a, b := w.edit(0), w.edit(1)
			if w.d.Apply(a).Rejected || w.d.Apply(b).Rejected || swept.Apply(b).Rejected || swept.Apply(a).Rejected {
				t.Fatalf("seed %d, step %d: an edit does not fit", seed, step)
			}
			for _, at := range []mesh.Vector{w.oldest(), w.d.Version()} {
				got, want := slices.Collect(swept.Freeze().Conflicts(at, 0)), slices.Collect(w.d.Freeze().Conflicts(at, 0))
				if swept.Slice(at, 0, 1000) != w.d.Slice(at, 0, 1000) || !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d, step %d: one has %q and\n%+v, the other %q and\n%+v", seed, step, swept.Slice(at, 0, 1000), got, w.d.Slice(at, 0, 1000), want)
				}
			}
		}
	}
}
