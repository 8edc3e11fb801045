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
