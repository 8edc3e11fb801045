package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// calling decides when to call a meeting, and with whom. Only progress depends on it.
type calling struct {
	wantSince     moment
	cardChangedAt moment
	obstacle      error // why the last plan failed
}

func (r *Replica) call() {
	sites := r.wanted()
	if sites == 0 {
		r.wantSince, r.obstacle = moment{}, nil
		return
	}
	if r.wantSince.isZero() {
		r.wantSince = r.now()
	}
	// Writes may be waiting, so a site that would keep the other two waiting is left out, if the rules allow.
	if pair := sites &^ r.laggards(); pair.Len() == 2 && r.obstacle == nil && !r.wouldOust(pair) {
		sites = pair
	}
	if r.since(r.wantSince) >= r.deference(sites) {
		r.plan(sites)
	}
}

// laggards would keep a meeting waiting.
func (r *Replica) laggards() mesh.Roster { return r.defaulters() | r.hears&r.fading() }

func (r *Replica) plan(sites mesh.Roster) {
	call := roster.Call{Caller: r.config.Site, Roster: sites, WallMS: uint64(max(1, r.clock.Wall.UnixMilli())), Force: r.forcing()}
	call.Cards[call.Caller] = r.card
	for s := range sites.Without(call.Caller).All() {
		p := &r.peers[s]
		if !r.cardChangedAt.isZero() && p.cardAsked.at <= r.cardChangedAt.at { // rule 3
			return
		}
		if call.Cards[s] = p.card; p.card.Disk == 0 { // a seat must name a disk that will still be known after a crash
			return
		}
	}
	if r.epoch.Ballot.IsZero() {
		call.Secret = roster.Secret{r.random(), r.random()}
	}
	m, err := roster.Plan(&call)
	if r.obstacle = err; err == nil {
		r.join(m)
	}
}

// wanted is the sites that this replica would like to meet now, itself included; or none.
func (r *Replica) wanted() mesh.Roster {
	if r.inMeeting() || !r.caughtUp {
		return 0
	}
	sites := (r.arbiters() &^ r.defaulters()).With(r.config.Site)
	for s := range r.hears.All() {
		if r.peers[s].CaughtUp {
			sites = sites.With(s)
		}
	}
	switch {
	case sites.Len() < 2:
		return 0
	case !r.card.Live() || !r.open || r.clash || r.forcing():
		if r.wouldOust(sites) {
			return 0
		}
		return sites
	}
	if absentee, ok := r.absentee(); ok {
		return mesh.Everyone.Without(absentee)
	}
	return 0
}

// wouldOust reports whether an outsider, by meeting one of a working pair, would push the other out.
func (r *Replica) wouldOust(sites mesh.Roster) bool {
	if sites == mesh.Everyone {
		return false
	}
	partner, third := &r.peers[sites.Without(r.config.Site).First()], (mesh.Everyone &^ sites).First()
	failing := r.prompt().Has(third) && !(r.peers[third].Live && r.peers[third].CaughtUp)
	return partner.Live && !partner.Roster.Has(r.config.Site) && partner.Hears.Has(third) && !failing
}

// absentee is a member of the roster whom it is time to drop, to free its tokens and the horizon.
// Writes go on without dropping it, so there is no hurry unless its tokens are wanted.
func (r *Replica) absentee() (mesh.Site, bool) {
	if r.epoch.Roster != mesh.Everyone {
		return 0, false
	}
	tuning := &r.config.Tuning
	for s := range r.others().All() {
		partner := r.others().Without(s).First()
		absence := r.absence(s)
		if absence < tuning.Silence || r.absence(partner) >= tuning.Silence || r.peers[partner].Hears.Has(s) && !r.hears.Has(s) {
			continue
		}
		patience := tuning.DropAfter
		if p := &r.peers[s]; r.hears.Has(s) && !p.Live {
			patience *= 2 // It is catching up, and will call a meeting of its own.
		}
		if absence >= patience || !r.hears.Has(s) && (r.retiring || r.state.account.Short(r.poolView())) {
			return s, true
		}
	}
	return 0, false
}

// deference is how long to leave the call to others, so that two callers do not duel.
func (r *Replica) deference(sites mesh.Roster) time.Duration {
	step, wait := r.config.Tuning.MeetingTime/3, time.Duration(0)
	for s := range sites.All() {
		if s < r.config.Site && (!r.peers[s].Live || r.card.Live()) {
			wait += step
		}
	}
	if third := (mesh.Everyone &^ sites).First(); sites != mesh.Everyone && !r.card.Live() && !r.laggards().Has(third) {
		// The third site may be only a moment behind in being heard, or in catching up.
		if partner := sites.Without(r.config.Site).First(); (r.hears | r.peers[partner].Hears).Has(third) {
			wait += 2 * step
		}
	}
	return wait
}
