package sim

import (
	"io"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
)

// This file has clients that aim at two cases which random edits seldom reach, or hide among other conflicts.

// RunWithNearMisses is Run with one author of nearly everything, so that conflicts are rare, and with those clients.
func RunWithNearMisses(seed uint64, trace io.Writer) (NearMissCoverage, error) {
	setup := drawSetup(reviewSeeds + reviewSeeds/50 + seed)
	setup.Reviews, setup.AllShards = true, false
	w := NewWorld(seed, setup, trace)
	w.nearMisses = true
	_, err := w.runSeed(seed)
	return NearMissCoverage{w.conflictsSeen.AcrossDeletion, w.Reviewed.Outdated}, err
}

// NearMissCoverage counts what such a run reached.
type NearMissCoverage struct{ AcrossDeletion, Outdated int }

// missNarrowly deletes two characters. Once that is acknowledged, somebody who had not seen it comes to the same place.
func (w *World) missNarrowly(doc string) {
	base := w.recentReading(doc)
	if len(base.text) < 2 {
		return
	}
	at := w.rand.IntN(len(base.text) - 1)
	words := review.Range{From: at, To: at + 2}
	deletion := w.newEdit(base, words.From, words.To, w.newRunes(), replica.Edit{Doc: doc, ID: w.newID()})
	if w.chance(0.6) {
		w.whenAnswered(doc, deletion.pending(), func(replica.Answer) {
			rewrite := w.newProposal(doc, base, review.IfUnchanged, words, words)
			for _, s := range w.sites { // One of them decides.
				w.propose(s.process, rewrite)
			}
		})
		return
	}
	between := w.newEdit(base, at+1, at+1, w.newRunes(), replica.Edit{Doc: doc, ID: w.newID()})
	w.afterInChaos(w.spread(time.Second), func() { w.sendEdit(between) })
	w.whenAnswered(doc, deletion.pending(), func(ack replica.Answer) {
		w.whenAnswered(doc, &pendingRequest{request: &replica.Read{Doc: doc, At: ack.Version}}, func(read replica.Answer) {
			w.insertAfter(w.docs[doc].texts[read.Version], deletion)
		})
	})
}

// insertAfter has another author write just behind an edit's words, if a reading has them.
func (w *World) insertAfter(r *reading, e *edit) {
	at := slices.Index(r.text, e.inserts[len(e.inserts)-1]) + 1
	if at == 0 {
		return
	}
	late := w.newEdit(r, at, at, w.newRunes(), replica.Edit{Doc: e.request.Doc, ID: w.newID()})
	late.request.Author.Name = "v"
	w.sendEdit(late)
}

// whenAnswered sends a request to any process, and goes on a moment after it has succeeded.
func (w *World) whenAnswered(doc string, request *pendingRequest, then func(replica.Answer)) {
	request.then = func(a replica.Answer) {
		if a.Err == nil {
			w.afterInChaos(time.Microsecond, func() { then(a) })
		}
	}
	w.submit(w.anyProcess(), doc, request)
}
