// Package freshness bounds how stale a replica is, without trusting any clock but its own.
//
// An entry that was committed before a probe was sent had two votes by then. So if the prober and the probed
// site are a quorum, one of them had voted for it. Once all that either had voted for is applied here,
// this site is sure that it has every entry committed before the probe. Fresh reads wait for that.
//
// The staleness that a read reports is about acknowledged entries only, which are fewer: see MayAcknowledge.
// So entries that are stuck, in an ID conflict or behind a view change, do not make the sites that wait for them stale.
package freshness

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Tracker follows one replica's freshness.
type Tracker struct {
	site         mesh.Site
	committed    watermark             // of every committed entry
	acknowledged [mesh.Sites]watermark // of the acknowledged entries of each log
	history      []sample              // this site's, at recent ticks
	start        mesh.Vector           // of the current view
	confirmed    mesh.Vector           // what another site has known to be committed, in a view that it installed
	decided      uint64                // no decision lies beyond this place in this site's log
}

// Tally is what a site has voted for, and what it knows to be committed.
type Tally struct {
	Installed        shardlog.Ballot // the last view that its incarnation installed
	Voted, Committed mesh.Vector
	Decided          uint64 // its LastDecision
	// Recovering means that an earlier incarnation at the site may have known of more commits than this one does yet.
	Recovering bool
}

// mayHaveAcknowledged bounds the entries that the site has known to be committed.
func (t *Tally) mayHaveAcknowledged() mesh.Vector {
	if t.Recovering {
		return t.Committed.Join(t.Voted)
	}
	return t.Committed
}

type sample struct {
	at               mesh.Instant
	voted, committed mesh.Vector
}

const (
	maxProbes  = 64
	maxHistory = 32
)

func New(site mesh.Site) *Tracker { return &Tracker{site: site} }

// Enter is called when the replica enters a view that starts with the given entries.
func (t *Tracker) Enter(start mesh.Vector) {
	t.start = start
	t.confirmed = t.confirmed.Meet(start) // An override may have given up the rest.
}

// Sample remembers this site's tally, so that a probe's answer need not wait for votes that were cast after it left.
func (t *Tracker) Sample(now mesh.Instant, own Tally) {
	if len(t.history) == maxHistory {
		t.history = slices.Delete(t.history, 0, 1)
	}
	t.history = append(t.history, sample{now, own.Voted, own.mayHaveAcknowledged()})
}

// Probed takes in the answer to a probe. The caller has checked that the two incarnations are a quorum.
func (t *Tracker) Probed(site mesh.Site, sentAt mesh.Instant, ownNow, theirs Tally) {
	own := t.ownAt(sentAt, ownNow)
	peer := sample{voted: theirs.Voted, committed: theirs.mayHaveAcknowledged()}
	// A later view starts with all that an earlier one committed, and may have cut the rest.
	if ownNow.Installed.Less(theirs.Installed) {
		own.voted = own.committed
	} else if theirs.Installed.Less(ownNow.Installed) {
		peer.voted = peer.committed
	}
	voted := own.voted.Join(peer.voted)
	t.committed.await(voted, sentAt)

	// The third site may have acknowledged its own entries without either of these two hearing that they were committed.
	acknowledged, third := own.committed.Join(peer.committed), mesh.Third(t.site, site)
	acknowledged[third] = max(acknowledged[third], voted[third])
	// Any site may have acknowledged a decision in the same way.
	acknowledged[site] = max(acknowledged[site], min(voted[site], theirs.Decided))
	acknowledged[t.site] = max(acknowledged[t.site], min(voted[t.site], t.decided))
	for s, seq := range acknowledged {
		var entries mesh.Vector
		entries[s] = seq
		t.acknowledged[s].await(entries, sentAt)
	}
}

// ownAt leaves out what this site voted for after a probe left. That saves a round trip.
func (t *Tracker) ownAt(sentAt mesh.Instant, now Tally) sample {
	own := sample{voted: now.Voted, committed: now.mayHaveAcknowledged()}
	for _, then := range t.history {
		if then.at > sentAt {
			own.voted = own.voted.Meet(then.voted.Join(t.start))
			own.committed = own.committed.Meet(then.committed)
			break
		}
	}
	return own
}

// Applied takes in the entries that are applied here, and reports whether SureAfter may now hold for later instants.
func (t *Tracker) Applied(applied mesh.Vector) bool {
	for s := range t.acknowledged {
		t.acknowledged[s].rise(applied)
	}
	return t.committed.rise(applied)
}

// EverSure reports whether any probe has been made good since this replica started.
func (t *Tracker) EverSure() bool { return !t.committed.reached.IsZero() }

// SureAfter reports whether every entry that was committed by the given instant is applied here.
func (t *Tracker) SureAfter(instant mesh.Instant) bool {
	return t.EverSure() && t.committed.reached.Instant() > instant
}

// FreshAt is the last instant by which every acknowledged entry is known to be applied here.
func (t *Tracker) FreshAt() mesh.Instant {
	a := &t.acknowledged
	return min(a[0].reached.Instant(), a[1].reached.Instant(), a[2].reached.Instant())
}

// Decided notes that this site has logged a decision at the given place. Unlike other entries, any site may acknowledge one as soon as it has applied it.
func (t *Tracker) Decided(seq uint64) { t.decided = max(t.decided, seq) }

// LastDecision is for the other sites, which give it to Probed.
func (t *Tracker) LastDecision() uint64 { return t.decided }

// Confirm takes in what another site knows to be committed, in a view that its incarnation installed.
func (t *Tracker) Confirm(committed mesh.Vector) { t.confirmed = t.confirmed.Join(committed) }

// MayAcknowledge reports whether this site may acknowledge a committed entry. The entry's own site may at once.
// Another, answering a retry, may only once a second site knows that it is committed. So of any two sites,
// one knows of the commit of every acknowledged entry in either's log, and Probed relies on that.
func (t *Tracker) MayAcknowledge(dot shardlog.Dot) bool {
	return dot.Site == t.site || dot.Seq <= t.confirmed[dot.Site]
}

// watermark is when the last probe was sent whose entries are all applied here.
type watermark struct {
	reached mesh.Moment
	probes  []probe // answered, and not yet applied
}

type probe struct {
	entries mesh.Vector
	sentAt  mesh.Instant
}

func (w *watermark) await(entries mesh.Vector, sentAt mesh.Instant) {
	if len(w.probes) == maxProbes {
		w.probes = w.probes[1:]
	}
	w.probes = append(w.probes, probe{entries, sentAt})
}

func (w *watermark) rise(applied mesh.Vector) (rose bool) {
	w.probes = slices.DeleteFunc(w.probes, func(p probe) bool {
		if !w.reached.IsZero() && p.sentAt <= w.reached.Instant() {
			return true
		}
		if !applied.Includes(p.entries) {
			return false
		}
		w.reached, rose = mesh.At(p.sentAt), true
		return true
	})
	return rose
}
