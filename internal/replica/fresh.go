package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// freshness bounds staleness without trusting any clock but this process's own (rule 12).
//
// An entry committed before a probe was sent had two witnesses by then, so this site or the probed
// one was among them. Once all that either had witnessed is applied here, this site is sure of it.
//
// Staleness asks only for what was acknowledged, which is less: see vouchedFor. So entries that are
// stuck, in a clash or behind a meeting, do not make the sites that wait for them stale.
type freshness struct {
	sure    watermark             // of every commit
	fresh   [mesh.Sites]watermark // of the acknowledged entries of each log
	history []tally               // this site's, at recent ticks
	echoed  mesh.Vector           // what other processes have known to be committed, in epochs that they installed
}

// watermark is the last moment whose entries are all applied here.
type watermark struct {
	moment
	probes []goal // answered, and not yet applied
}

// tally is what a site had witnessed at some moment, and what of that it knew to be committed.
type tally struct {
	at                   mesh.Instant
	witnessed, committed mesh.Vector
}

const (
	maxProbes  = 64
	maxHistory = 32
)

func (r *Replica) awaitFresh(site mesh.Site, status *Status, sentAt mesh.Instant) {
	if !roster.MayPair(r.config.Site, site, &r.card, &status.Card) {
		return
	}
	own, peer := r.tallySince(sentAt), tally{witnessed: status.Witnessed, committed: status.Committed}
	if !status.Sound {
		peer.committed = peer.committed.Join(peer.witnessed) // An earlier process may have known more.
	}
	// A later epoch starts with all that an earlier one committed, and may have cut the rest.
	if r.card.Met.Less(status.Card.Met) {
		own.witnessed = own.committed
	} else if status.Card.Met.Less(r.card.Met) {
		peer.witnessed = peer.committed
	}
	witnessed, acknowledged := own.witnessed.Join(peer.witnessed), own.committed.Join(peer.committed)
	third := r.others().Without(site).First()
	acknowledged[third] = max(acknowledged[third], witnessed[third])
	r.sure.await(witnessed, sentAt)
	for s, seq := range acknowledged {
		var entries mesh.Vector
		entries[s] = seq
		r.fresh[s].await(entries, sentAt)
	}
}

// tallySince leaves out what was witnessed here after a probe left. That saves a round trip.
func (r *Replica) tallySince(sentAt mesh.Instant) tally {
	own := r.tally()
	if i := slices.IndexFunc(r.history, func(t tally) bool { return t.at > sentAt }); i >= 0 {
		own.witnessed = own.witnessed.Meet(r.history[i].witnessed.Join(r.epoch.Start))
		own.committed = own.committed.Meet(r.history[i].committed)
	}
	return own
}

func (r *Replica) tally() tally {
	t := tally{r.clock.Now, r.witnessed, r.committed}
	if !r.serving {
		t.committed = t.committed.Join(t.witnessed)
	}
	return t
}

// vouchedFor reports whether a committed entry may be acknowledged here. Its own site may, and another
// only once a second site knows that it is committed. So of any two sites, one knows that of every
// acknowledged entry in either's log. A process speaks for its site only in an epoch that it installed:
// any successor starts from all of that, but knows nothing of what a zombie has caught up with.
func (r *Replica) vouchedFor(dot roster.Dot) bool {
	return r.installed() && (dot.Site == r.config.Site || dot.Seq <= r.echoed[dot.Site])
}

func (r *Replica) freshen(tick bool) {
	if tick && !r.card.Met.IsZero() {
		if len(r.history) == maxHistory {
			r.history = slices.Delete(r.history, 0, 1)
		}
		r.history = append(r.history, r.tally())
	}
	r.stirred = r.sure.rise(r.state.applied) || r.stirred
	for s := range r.fresh {
		r.fresh[s].rise(r.state.applied)
	}
}

func (r *Replica) freshAt() mesh.Instant { return min(r.fresh[0].at, r.fresh[1].at, r.fresh[2].at) }

func (w *watermark) await(entries mesh.Vector, sentAt mesh.Instant) {
	if len(w.probes) == maxProbes {
		w.probes = w.probes[1:]
	}
	w.probes = append(w.probes, goal{entries, moment{sentAt, true}})
}

func (w *watermark) rise(applied mesh.Vector) (rose bool) {
	w.probes = slices.DeleteFunc(w.probes, func(probe goal) bool {
		if !w.isZero() && probe.known.at <= w.at {
			return true
		}
		reached := applied.Includes(probe.entries)
		if reached {
			w.moment, rose = probe.known, true
		}
		return reached
	})
	return rose
}

// sureFor reports whether every entry committed before the call arrived is applied here.
// If not, it asks for a probe.
func (r *Replica) sureFor(c *call) bool {
	if !r.sure.isZero() && r.sure.at > c.arrived {
		return true
	}
	if !c.probed {
		c.probed, r.out.Probe = true, true
	}
	return false
}
