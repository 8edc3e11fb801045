package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// freshness bounds staleness without trusting any clock but this process's own (rule 12).
//
// An edit acknowledged before a probe was sent had two witnesses by then, so
// this site or the probed one was among them. Once all that either had
// witnessed is applied here, the text is as fresh as the probe.
type freshness struct {
	freshAt   mesh.Instant
	everFresh bool
	probes    []goal // answered, and not yet applied
	history   []goal // what this site had witnessed at recent ticks
}

const (
	maxProbes  = 64
	maxHistory = 32
)

func (r *Replica) awaitFresh(peer *Progress, sentAt mesh.Instant) {
	if !r.live() || !peer.Live || peer.Epoch != r.epoch.Ballot || r.everFresh && sentAt <= r.freshAt {
		return
	}
	// Entries witnessed here since the probe left need not be waited for. That saves a round trip.
	own := r.witnessed
	if i := slices.IndexFunc(r.history, func(g goal) bool { return g.known.at > sentAt }); i >= 0 {
		own = own.Meet(r.history[i].entries.Join(r.epoch.Start))
	}
	if len(r.probes) == maxProbes {
		r.probes = r.probes[1:]
	}
	r.probes = append(r.probes, goal{own.Join(peer.Witnessed), moment{sentAt, true}})
}

func (r *Replica) freshen(tick bool) {
	if tick {
		if len(r.history) == maxHistory {
			r.history = slices.Delete(r.history, 0, 1)
		}
		r.history = append(r.history, goal{r.witnessed, r.now()})
	}
	r.probes = slices.DeleteFunc(r.probes, func(probe goal) bool {
		reached := r.state.applied.Includes(probe.entries)
		if reached && (!r.everFresh || probe.known.at > r.freshAt) {
			r.freshAt, r.everFresh, r.stirred = probe.known.at, true, true
		}
		return reached
	})
}

// freshFor reports whether every edit acknowledged before the call arrived is applied here.
// If not, it asks for a probe.
func (r *Replica) freshFor(c *call) bool {
	if r.everFresh && r.freshAt > c.arrived {
		return true
	}
	if !c.probed {
		c.probed, r.out.Probe = true, true
	}
	return false
}
