package history

import (
	"fmt"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// mergeInOrder is the oracle: one text, which never purges, merges a site's edits in the agreed order.
func (r *rig) mergeInOrder() (l *logs, effects [][]effect) {
	l, merged := new(logs), text.New()
	for order := r.docs.Past(r.doc).InOrder(mesh.Vector{}, r.doc.Version()); merged.Version() != r.doc.Version(); {
		e, err := order.Next()
		r.must(err)
		var splices []text.Splice
		for _, p := range merged.Apply(&e.Edit).Patches {
			splices = append(splices, text.Splice{At: p.At, Deleted: p.Delete, Inserted: utf8.RuneCountInString(p.Insert)})
		}
		l[e.Site], effects = append(l[e.Site], *e), append(effects, appendEffects(nil, splices))
	}
	return l, effects
}

func (r *rig) indexedEffects() (effects [][]effect) {
	reader := r.reader()
	r.must(reader.rows.backwards(traceRows, 0, reader.Version().Sum(), func(_ span, trace []byte) (bool, error) {
		reader.steps.decode(trace)
		for _, edit := range slices.Backward(reader.steps.list) {
			effects = append(effects, slices.DeleteFunc(slices.Clone(reader.steps.effectsOf(edit)), effect.isLocator))
		}
		return true, nil
	}))
	slices.Reverse(effects)
	return effects
}

// purge lets go of every version that no edit on its way is based on.
func (l *logs) purge(r *rig) {
	has := r.doc.Version()
	watermark := has
	for site, log := range l {
		for _, e := range log[has[site]:] {
			watermark = watermark.Meet(e.Base)
		}
	}
	r.docs.ApplyPromise(r.doc, 0, watermark, mesh.SiteSetOf(0), r)
}

// Some of a site's index is read from its text, and some from replays.
func TestPurgingRestartsAndRefillsChangeNoAnswer(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			calm, r := newRig(t, seed), newRig(t, seed)
			if calm.window = 1000; seed%2 == 0 {
				calm.editMany(150)
			} else {
				_, sites := writeApart(t, seed)
				calm = sites[0]
			}
			l, effects := calm.mergeInOrder()
			for l.deliver(r, l.all()) {
				switch r.pass(time.Second); r.rand.IntN(40) {
				case 0:
					r.refill()
				case 1:
					r.restart()
				case 2, 3, 4, 5:
					l.purge(r)
				case 6, 7, 8, 9, 10:
					r.reader()
				}
			}
			if got := r.indexedEffects(); !slices.EqualFunc(got, effects, slices.Equal) {
				t.Fatalf("the index has\n%v\nand merging gives\n%v", got, effects)
			}
			for from := 0; from < r.text.Len(l.all()); from += 23 {
				q := Query{Within: l.all(), Range: &review.Range{From: from, To: from + from%9}, Runs: from%2 == 0, Limit: 1000}
				r.wantEntries(listAcross(q, r), listAcross(q, calm))
			}
			if author := l[0][0].Author.Name; r.undone(author, 0) != calm.undone(author, 0) {
				t.Error("a revert gives another text")
			}
		})
	}
}
