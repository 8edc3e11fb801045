package sim

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// raceToSettle has up to three people settle the conflict at one place, as one version or several list it.
func (w *World) raceToSettle(doc string) {
	base := w.recentReading(doc)
	if len(base.conflicts) == 0 {
		return
	}
	conflict := pick(w, base.conflicts...)
	for range 1 + w.rand.IntN(3) {
		words := review.Range{From: conflict.From, To: conflict.To}
		p := w.newProposal(doc, base, review.Settle, words, words)
		p.conflict = conflict
		p.guard = review.Guard{Range: words, Words: string(p.deletes), Patches: []text.Patch{{Delete: len(p.deletes), Insert: string(p.inserts)}}}
		w.afterInChaos(w.spread(time.Second), func() { w.propose(w.anyProcess(), p) })

		other := w.recentReading(doc)
		if i := slices.IndexFunc(other.conflicts, func(c text.Conflict) bool { return shareARival(c, conflict) }); i >= 0 {
			base, conflict = other, other.conflicts[i]
		}
	}
}

func shareARival(a, b text.Conflict) bool {
	return slices.ContainsFunc(a.Rivals, func(r text.Rival) bool { return r.Text != "" && slices.Contains(b.Rivals, r) })
}

// auditSettlement checks that an applied settlement closed its conflict, and that no other settled the same rivals unseen.
func (w *World) auditSettlement(d *history, p *proposal, last *reading) {
	unseen := func(r text.Rival) bool { return !slices.Contains(p.conflict.Rivals, r) }
	for _, c := range last.conflicts {
		if !slices.ContainsFunc(c.Rivals, unseen) {
			w.failf("still open: %s settled %+v, and the last list has %+v", p.request.ID, p.conflict, c)
		}
	}
	for _, other := range d.proposals {
		if other == p || other.mode != review.Settle || !shareARival(p.conflict, other.conflict) {
			continue
		}
		if other.shown && w.wasMadeWithout(p.edit, other.edit) && w.wasMadeWithout(other.edit, p.edit) {
			w.failf("settled twice: by %s and by %s", p.request.ID, other.request.ID)
		}
		if other.told[review.Rejected] {
			w.Reviewed.SettlersBeaten++
		}
	}
}

// wasMadeWithout reports whether an edit's base is sure to lack another edit.
func (w *World) wasMadeWithout(e, other *edit) bool {
	missing := func(c rune) bool { return !slices.Contains(e.base.text, c) && !w.mayBeGone(c) }
	return other.base.at.Includes(e.base.at) || slices.ContainsFunc(other.inserts, missing)
}
