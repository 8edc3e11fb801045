package transfer

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/chunk"
)

// A request cannot be taken back, and a fetch is mostly cancelled for another of the same chunks, as when a snapshot is installed or replaced.
// So a request outlives its fetches. Its reply is written all the same, and a new fetch waits for that instead of asking again.

// isStillComing judges a request whose fetches have all ended. It is never sent again.
func (p *Puller) isStillComing(r *request) bool {
	if !p.reachable.Has(r.site) || slices.ContainsFunc(r.fetches, func(f *Fetch) bool { return f.failed || f.holdsUpLog }) {
		return false // Payloads take their own late replies.
	}
	c := &p.config
	r.travelTime = max(r.travelTime, c.Window.travelTime())
	wait := r.wait // A reminder stays due for whoever takes it over.
	verdict := wait.Judge(c.Peers.Link(r.site), c.Now(), c.Retry, r.travelTime, false)
	return verdict == Patience || verdict == Remind
}

// takeOver gives new fetches the chunks that their site is already sending for cancelled ones.
func (p *Puller) takeOver(fetches []*Fetch) {
	type place struct {
		request *request
		index   int
	}
	coming := map[chunk.ID]place{}
	for _, r := range p.requests {
		for i, f := range r.fetches {
			if f.ended() && !f.failed && !f.holdsUpLog {
				coming[r.chunks[i]] = place{r, i}
			}
		}
	}
	for _, f := range fetches {
		if len(coming) == 0 || f.holdsUpLog {
			continue
		}
		f.todo = slices.DeleteFunc(slices.Clone(f.todo), func(id chunk.ID) bool {
			at, isComing := coming[id]
			if !isComing || !f.from.Has(at.request.site) {
				return false
			}
			delete(coming, id)
			at.request.fetches[at.index], f.size = f, f.size+id.Size
			f.inFlight.add(at.request.urgent, max(1, id.Size))
			return true
		})
	}
}
