package loop

import (
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/replica"
)

const (
	// What an edit is expected to take of its shard's goroutine, at every site.
	perPatch = 4 * time.Microsecond
	perByte  = 6 * time.Nanosecond
	// An edit that takes less is not rationed.
	heavy = 5 * time.Millisecond
	// Each heavy edit is paid off over rationShare times its cost, and rationCredit may be owed.
	rationShare  = 5
	rationCredit = 2 * time.Second
)

var errRationed = problem.New(problem.Overloaded, "very large edits have had their share of this document's shard: send this one again shortly, to any site")

// ration keeps this site's heavy edits to a share of the shard's time. An edit is applied in
// one piece and may be as heavy as 16 MiB allows, so it is their rate that can be bounded.
type ration struct {
	mu     sync.Mutex
	paidAt time.Time
}

func (r *ration) admits(request replica.Request, now func() time.Time) bool {
	cost := costOf(request)
	if cost < heavy {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	at := now()
	owed := max(0, r.paidAt.Sub(at))
	if owed > rationCredit {
		return false
	}
	r.paidAt = at.Add(owed + rationShare*cost)
	return true
}

func costOf(request replica.Request) (cost time.Duration) {
	if edit, ok := request.(*replica.Edit); ok {
		for _, p := range edit.Patches {
			cost += perPatch + time.Duration(len(p.Insert))*perByte
		}
	}
	return cost
}
