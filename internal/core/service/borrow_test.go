package service

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pb"
)

// Otherwise the request's deadline would come before the earlier text is offered.
func TestTheWaitForALoanCountsAgainstAReadsPatience(t *testing.T) {
	const waited = 2 * time.Second
	r := newRig(t, 1<<30)
	r.adopt(&pb.NamedDocument{Name: "lease", Document: &pb.Document{Version: []uint64{1}}})
	asked := r.clock
	r.ask(&Read{Doc: "lease", Brief: true, Plain: true, Waited: waited})
	if took := waited + r.clock.Sub(asked); took > r.config.Patience+100*time.Millisecond {
		t.Errorf("it waited for %v in all", took)
	}
}

// A site that is cut off need only have applied what another answered in its place. Its text from before a snapshot lacks that.
func TestACutOffSiteGivesNoEarlierTextThanAnotherHasInItsPlace(t *testing.T) {
	for _, isPassedOn := range []bool{false, true} {
		r := newRig(t, 1<<30)
		r.insert("w:1", "days")
		r.ask(&Read{Doc: "lease"})
		old, later := r.state.Docs, []uint64{9}
		r.adopt(&pb.NamedDocument{Name: "lease", Document: &pb.Document{Version: later, Manifest: &pb.Manifest{ImageVersion: later}}})
		r.state.Docs.Inherit(old)
		barrier := &Barrier{Docs: []string{"lease"}, OnlyText: true}
		if isPassedOn {
			barrier.Shown = []Shown{ShownAt(r.clock, new(r.reachOf("lease")))}
		}
		if a := r.ask(barrier); a.Err != nil {
			t.Fatal(a.Err)
		}
		if a := r.ask(&Read{Doc: "lease", Plain: true}); (a.Err != nil) != isPassedOn {
			t.Errorf("passed on before: %v, and a plain read got %s", isPassedOn, codeOf(a))
		}
	}
}
