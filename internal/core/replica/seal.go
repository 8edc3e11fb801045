package replica

import "quillmesh.dev/quillmesh/internal/core/view"

// Sealing lets an incarnation outlive its process: see view.Seal. With the zero Sealing, every start is a new incarnation.
type Sealing struct {
	// Found is the last that Keep was given, if that process has ended and the disk has all that it synced. It may be used only once.
	Found view.Seal
	// Keep must not block, and must leave either the old seal or the new if the process is killed.
	// It is given nil to break the seal, and only that may come from another goroutine.
	Keep func(*view.Seal)
	// ClockBehind is the node's pool.Gate.Behind.
	ClockBehind func() bool
}

// keepSeal ends a cycle, before anything that the cycle did can be seen.
func (r *Replica) keepSeal() {
	switch keep := r.config.Sealing.Keep; {
	case keep == nil:
	case r.out.Err != nil:
		keep(nil)
	case !r.view.Resuming():
		r.view.UpdateSeal(&r.seal)
		r.seal.Serial, r.seal.Decided = r.latest.Serial, r.fresh.LastDecision()
		keep(&r.seal)
	}
}

// inheritance is what this replica takes over in this cycle, if anything: from a seal, or from its predecessor at another node.
func (r *Replica) inheritance() *view.Handoff {
	if r.view.Resuming() {
		return r.view.Resume(r.config.Sealing.ClockBehind())
	}
	return r.view.Succeed()
}
