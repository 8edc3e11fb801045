package sim

import (
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// newDecidingWorld has one empty document, whose requests B has come to decide.
func newDecidingWorld(setup Setup) (w *World, base *reading) {
	setup.Docs, setup.Reviews, setup.Limit, setup.Period, setup.Tuning = docIn[:1], true, mesh.Shards*1e9, time.Hour, replica.Standard
	w = NewWorld(1, setup, nil)
	w.dearest = 1
	w.found()
	base = w.readFresh(0)
	w.expectGuardedEdits(mesh.Everyone, base, 2*time.Second, time.Second)
	return w, base
}

func (w *World) readFresh(s mesh.Site) *reading {
	doc := w.setup.Docs[0]
	return w.docs[doc].texts[w.call(w.sites[s].process, doc, &pendingRequest{request: &replica.Read{Doc: doc, Fresh: true}}).Version]
}

// The time is virtual. Every site types meanwhile, so that the decider always has votes for edits that it cannot apply yet.
func TestADecisionTakesOneRoundTripAndTwoAtTheDecider(t *testing.T) {
	const ms = time.Millisecond
	doc := docIn[0]
	w, base := newDecidingWorld(Setup{})
	var keepTyping func()
	keepTyping = func() {
		e := w.newEdit(base, 0, 0, nil, replica.Edit{Doc: doc, ID: w.newID()})
		w.submit(w.anyProcess(), doc, e.pending())
		w.after(w.upTo(10*ms), keepTyping)
	}
	keepTyping()
	w.run(time.Second)
	for site, floor := range []time.Duration{80 * ms, 2 * 80 * ms, 160 * ms} {
		var above []time.Duration
		for range 20 {
			w.run(100*ms + w.upTo(20*ms))
			began := w.now
			w.expectGuardedEdits(mesh.SiteSetOf(mesh.Site(site)), base, 1, floor+40*ms)
			above = append(above, w.now-began-floor)
		}
		slices.Sort(above)
		t.Logf("%s: the median is %v above those, and the worst %v", siteName(mesh.Site(site)), above[len(above)/2], above[len(above)-1])
	}
	if w.failure != nil {
		t.Error(w.failure)
	}
}

// A's link to the decider has just become slow, and fetches are lost. So C's request is there long before the edit that C has helped to acknowledge.
func TestARequestThatOvertakesAnAcknowledgedEditIsOutdatedByIt(t *testing.T) {
	w, _ := newDecidingWorld(Setup{})
	base := w.readFresh(0)
	doc, person, agent := docIn[0], w.sites[0].process, w.sites[2].process
	w.run(5 * time.Second)
	w.setDelays(200, 2, 10)
	w.intercept = func(m message) bool { return m.kind == "fetch" }
	w.call(person, doc, w.newEdit(base, 0, 1, w.newRunes(), replica.Edit{Doc: doc, ID: w.newID()}).pending())
	var verdicts []review.Act
	p := w.newProposal(doc, base, review.IfUnchanged, review.Range{To: 1}, review.Range{To: 1})
	w.record(agent, p, func() {
		question := w.verdictRequest(p, time.Second, review.Accepted, review.Outdated)
		question.then = func(a replica.Answer) { verdicts = a.Verdicts }
		w.submit(agent, doc, question)
	})
	if w.run(2 * time.Second); !slices.Equal(verdicts, []review.Act{review.Outdated}) || w.failure != nil {
		t.Errorf("it is %v: %v", verdicts, w.failure)
	}
}
