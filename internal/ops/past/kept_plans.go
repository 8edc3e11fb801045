package past

import (
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

// keptPlans has the restores that took so long to plan that their requests may have run out of time. A retry would take as long again.
type keptPlans struct {
	mu        sync.Mutex
	byRequest map[Restoration]*docs.Edit
}

const (
	// planKept outlasts a client's tries at the other sites.
	planKept = 30 * time.Second
	// mostKeptPlans bounds their memory.
	mostKeptPlans = 4
)

// plan gives an edit the body of an earlier try, or else has it planned.
func (ps *keptPlans) plan(r Restoration, edit *docs.Edit, plan func() error) error {
	ps.mu.Lock()
	kept := ps.byRequest[r]
	ps.mu.Unlock()
	if kept != nil {
		absent := edit.Absent
		*edit = *kept
		edit.Absent |= absent // The plan was made without the builds that were absent then.
		return nil
	}
	began := time.Now()
	err := plan()
	if err == nil && time.Since(began) > node.ReadWithin/4 {
		ps.keep(r, *edit)
	}
	return err
}

func (ps *keptPlans) keep(r Restoration, edit docs.Edit) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if len(ps.byRequest) == mostKeptPlans {
		return
	}
	if ps.byRequest == nil {
		ps.byRequest = map[Restoration]*docs.Edit{}
	}
	ps.byRequest[r] = &edit
	time.AfterFunc(planKept, func() { ps.forget(r) })
}

func (ps *keptPlans) forget(r Restoration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	delete(ps.byRequest, r)
}
