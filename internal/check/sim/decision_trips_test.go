package sim

import (
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The time is virtual. Every site types meanwhile, so that the decider always has votes for edits that it cannot apply yet.
func TestADecisionTakesOneRoundTripAndTwoAtTheDecider(t *testing.T) {
	const ms = time.Millisecond
	doc := docIn[0]
	s := &scenario{World: NewWorld(1, Setup{Docs: []string{doc}, Reviews: true, Limit: mesh.Shards * 1e9, Period: time.Hour, Tuning: replica.Standard}, nil)}
	s.dearest = 1
	s.found()
	s.setDelays(40, 80, 120)
	base := s.docs[doc].texts[s.call(s.sites[0].process, doc, &pendingRequest{request: &replica.Read{Doc: doc}}).Version]
	var keepTyping func()
	keepTyping = func() {
		e := s.newEdit(base, 0, 0, nil, replica.Edit{Doc: doc, ID: s.newID(), Patches: []text.Patch{{}}})
		s.submit(s.anyProcess(), doc, e.pending())
		s.after(s.upTo(10*ms), keepTyping)
	}
	keepTyping()
	s.expectGuardedEdits(mesh.Everyone, base, 2*time.Second, time.Second)
	for site, floor := range []time.Duration{80 * ms, 2 * 80 * ms, 160 * ms} {
		var above []time.Duration
		for range 20 {
			s.run(100*ms + s.upTo(20*ms))
			began := s.now
			s.expectGuardedEdits(mesh.SiteSetOf(mesh.Site(site)), base, 1, floor+40*ms)
			above = append(above, s.now-began-floor)
		}
		slices.Sort(above)
		t.Logf("%s: the median is %v above those, and the worst %v", siteName(mesh.Site(site)), above[len(above)/2], above[len(above)-1])
	}
	if s.failure != nil {
		t.Error(s.failure)
	}
}
