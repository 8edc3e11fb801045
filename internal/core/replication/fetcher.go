package replication

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Fetcher asks for entries that were lost on the way, that only a third site can supply, or that were missed
// in an absence. It also decides whether this replica has caught up with the others.
type Fetcher struct {
	config *Config

	lacking bool
	lacked  target // the oldest entries that a peer offers and that have not come

	donor      mesh.SiteSet // of the fetch that is waited for; empty if there is none
	askedAt    mesh.Instant
	donorWasUp bool
	fetches    uint64 // so far
	answered   uint64 // One answer ends all fetches sent before it, or each repeat would start a chain of its own.

	awaited  target      // what the peers had committed, until it is all here
	reached  mesh.Moment // when the peers had committed no more than is here now
	caughtUp bool
}

// target is entries that a peer was known to have at some moment.
type target struct {
	entries mesh.Vector
	known   mesh.Moment
}

// Situation is what the Fetcher must know of the rest of its replica.
type Situation struct {
	View    shardlog.Ballot
	Applied mesh.Vector
	// Later is a later view whose definition is known, if any. KeptInLater is how much of the logs it carries on.
	Later       shardlog.Ballot
	KeptInLater mesh.Vector

	Serving     bool // it has answered clients since it started
	Installing  bool // a snapshot
	Changing    bool // a view change is under way
	AllPromised bool // and waits only for this replica to have the entries that the new view starts with
}

// Plan is what to ask for now, if anything.
type Plan struct {
	Fetch     Fetch
	FetchFrom mesh.SiteSet
	// SnapshotFrom is the sites that could send a snapshot, when none has the entries any more.
	SnapshotFrom mesh.SiteSet
}

func NewFetcher(config *Config) *Fetcher { return &Fetcher{config: config} }

// Lacking reports whether a peer has entries, or a view, that this replica has not received.
func (f *Fetcher) Lacking() bool { return f.lacking }

// CaughtUp reports whether this replica keeps up, with its disk too, with what the others commit.
func (f *Fetcher) CaughtUp() bool { return f.caughtUp }

// supply is what the sites in the newest view have.
type supply struct {
	view      shardlog.Ballot
	have      mesh.Vector // what this replica has of that view's logs
	offered   mesh.Vector
	committed mesh.Vector
	donors    mesh.SiteSet // have something that this replica lacks
	withTail  mesh.SiteSet // and have not trimmed any of it, nor is it too much to take in
}

// Plan compares this replica with its peers. Call it in every cycle.
func (f *Fetcher) Plan(s *Situation) Plan {
	now, supply := f.config.Now(), f.survey(s)
	inNewestView := supply.view == s.View
	f.lacking = supply.donors != 0
	f.judgeLag(s, supply.committed, inNewestView && supply.donors == supply.withTail)
	stillLacked := f.lacking && !supply.have.Includes(f.lacked.entries) && supply.offered.Includes(f.lacked.entries)
	if !stillLacked {
		f.lacked = target{supply.offered, mesh.At(now)}
	}

	// While all goes well, what is lacking is on its way from its own site.
	allIsWell := f.caughtUp && inNewestView && !s.AllPromised
	switch {
	case !f.lacking || s.Installing:
		return Plan{}
	case allIsWell && now.Since(f.lacked.known) < f.config.FetchAfter:
		return Plan{}
	case supply.withTail == 0:
		return Plan{SnapshotFrom: supply.donors}
	case f.worthWaiting(s, supply.withTail):
		return Plan{}
	}

	health := f.config.Health
	donor := health.Nearest(health.Best(supply.withTail), f.donor)
	if f.donor&supply.withTail != 0 && f.mayBeAnswering(s) {
		donor = f.donor.First() // It ignores the fetch if its answer is on its way. The other site would send a second copy.
	}
	f.donor, f.askedAt, f.donorWasUp = mesh.SiteSetOf(donor), now, health.Up().Has(donor)
	f.fetches++
	have := f.config.Logs.Expected(supply.view, supply.have) // The answer brings the view's definition.
	plan := Plan{Fetch: Fetch{f.fetches, supply.view, have, f.config.Logs.Committed()}, FetchFrom: f.donor}
	if f.caughtUp && s.Serving && !inNewestView {
		plan.FetchFrom = supply.withTail // It lacks little, and its writes wait for that.
	}
	return plan
}

func (f *Fetcher) survey(s *Situation) supply {
	view, sites := f.newestView(s.View)
	logs := f.config.Logs
	have := logs.Committed() // Every later view starts with these.
	switch view {
	case s.View:
		have = logs.Held()
	case s.Later:
		have = s.KeptInLater
	}
	found := supply{view: view, have: logs.Received(view, have)}
	tooMuch := view != s.View && logs.LaterViewOverflowed()
	for site := range sites.All() {
		peer := f.config.Peers.Of(site)
		found.offered = found.offered.Join(peer.Held)
		found.committed = found.committed.Join(peer.Committed)
		if view == s.View && found.have.Includes(peer.Held) {
			continue
		}
		found.donors = found.donors.With(site)
		if found.have.Includes(peer.Trimmed) && !tooMuch {
			found.withTail = found.withTail.With(site)
		}
	}
	return found
}

// newestView is the latest view within hearing, and the other sites that are in it.
func (f *Fetcher) newestView(own shardlog.Ballot) (view shardlog.Ballot, sites mesh.SiteSet) {
	view = own
	for site := range f.config.Health.Heard().All() {
		theirs := f.config.Peers.Of(site).View
		if view.Less(theirs) {
			view, sites = theirs, mesh.SiteSetOf(site)
		} else if view == theirs {
			sites = sites.With(site)
		}
	}
	return view, sites
}

// judgeLag updates caughtUp. Under load a replica never has all that the others have committed,
// so it measures how long ago they had committed what it has now.
func (f *Fetcher) judgeLag(s *Situation, committed mesh.Vector, withinReach bool) {
	now := f.config.Now()
	here, newest := f.config.Logs.Durable().Meet(s.Applied), target{committed, mesh.At(now)}
	if here.Includes(committed) {
		f.awaited = newest
	}
	if here.Includes(f.awaited.entries) {
		f.reached, f.awaited = f.awaited.known, newest
	}
	if f.config.Health.Heard() == 0 {
		f.reached, f.awaited = mesh.Moment{}, target{}
	}
	keepsUp := now.Since(f.reached) < f.config.Health.Stretched(f.config.MaxLag) && !s.Installing
	// During a view change the others may be a view ahead for a moment.
	f.caughtUp = keepsUp && (withinReach || f.caughtUp && s.Changing)
}

// worthWaiting reports whether the last fetch may still be answered sooner than a new one.
func (f *Fetcher) worthWaiting(s *Situation, donors mesh.SiteSet) bool {
	health := f.config.Health
	if f.donor&health.Heard() == 0 || f.config.Now().Sub(f.askedAt) >= f.patience(s) {
		return false
	}
	betterDonor := f.donor&health.Best(donors|f.donor) == 0
	linkMended := health.Link(f.donor.First()).ReplacedSince(f.askedAt) || !f.donorWasUp && f.donor&health.Up() != 0
	return !betterDonor && !linkMended
}

// mayBeAnswering reports whether this replica is behind, and the site that it asked is still sending large messages, or has only just been reconnected.
func (f *Fetcher) mayBeAnswering(s *Situation) bool {
	link := f.config.Health.Link(f.donor.First())
	signAt := max(link.ArrivingAt, link.ReplacedAt)
	return !(f.caughtUp && s.Serving) && signAt != 0 && f.config.Now().Sub(signAt) < 2*f.config.Retry
}

// patience is short for a replica that keeps up: it lacks little, and grows stale while it waits. So do the sites that wait for it to install a view.
func (f *Fetcher) patience(s *Situation) time.Duration {
	// Its answer may be behind the other shards' on a full link, and to ask the other site would only fill that more.
	mayBeQueued := f.config.Health.Link(f.donor.First()).ArrivingAt > f.askedAt
	if f.caughtUp && (s.Serving || s.AllPromised && !mayBeQueued) {
		return min(f.config.Retry, f.config.Health.RoundTrip(f.donor.First())+f.config.FetchAfter/2)
	}
	if mayBeQueued {
		return 2 * f.config.Retry
	}
	return f.config.Retry
}

// Received takes note of an update. An answer ends the wait for a fetch.
// So does any large message from the donor, which will have ignored a fetch that crossed it.
func (f *Fetcher) Received(from mesh.Site, u *Update) {
	largeFromDonor := f.donor.Has(from) && shardlog.Size(u.Runs) >= BulkBytes
	if u.Fetched > f.answered || largeFromDonor {
		f.donor, f.answered = 0, f.fetches
	}
}
