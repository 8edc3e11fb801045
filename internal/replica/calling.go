package replica

import (
	"cmp"
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// calling decides when to call a meeting, and with whom. Only progress depends on it.
type calling struct {
	wantSince     mesh.Moment
	cardChangedAt mesh.Moment
	obstacle      error       // why the last plan failed
	shunned       mesh.Roster // has lately held up a meeting
	shunnedAt     mesh.Moment
	arbitersSince mesh.Moment // when they were first needed in this epoch
}

func (r *Replica) call() {
	r.review()
	sites := r.wanted()
	if sites == 0 {
		r.wantSince, r.obstacle = mesh.Moment{}, nil
		return
	}
	if r.wantSince.IsZero() {
		r.wantSince = r.now()
	}
	waited := r.since(r.wantSince)
	if late := r.unread(sites); late.Len() == 1 && sites == mesh.Everyone && r.overdue(late.First(), waited) {
		r.shunned = late
	}
	// Writes may be waiting, so a site that would keep the other two waiting is left out, if the rules allow.
	if pair := sites &^ r.laggards(); pair.Len() == 2 && r.obstacle == nil && !r.wouldOust(pair) {
		sites = pair
	}
	if r.unread(sites) == 0 && waited >= r.deference(sites) {
		r.plan(sites)
	}
}

// overdue reports whether a site's card has taken too long. A slow disk gets less time once a meeting has failed.
func (r *Replica) overdue(site mesh.Site, waited time.Duration) bool {
	return r.unopened > 0 && r.slowToSave(site) || waited >= r.config.Tuning.MeetingTime && (r.saving()|^r.wellHeard()).Has(site)
}

func (r *Replica) slowToSave(site mesh.Site) bool {
	since := r.sites[site].savingSince
	return !since.IsZero() && r.since(since) >= r.config.Tuning.MeetingTime/3
}

// review keeps shunned up to date. It lasts a little beyond the meeting, in case another is needed at once.
func (r *Replica) review() {
	switch {
	case r.unopened > 0 && r.refused && r.promises.Meeting.Roster != mesh.Everyone:
		r.shunned &^= r.wellHeard() // The partner knows better.
	case r.unopened > 0 && !r.inMeeting():
		r.shunned, r.shunnedAt = cmp.Or(r.defaulters(), r.shunned&^(r.promises.From&r.wellHeard())), r.now()
	case r.shunned&r.health.Up()&^r.saving()&^r.epoch.Roster != 0:
		r.shunned = 0 // It is out, and well again. A run of clashes must not keep it out.
	case r.unopened > 0 || !r.wantSince.IsZero():
		r.shunnedAt = r.now()
	case r.since(r.shunnedAt) >= r.config.Tuning.Silence:
		r.shunned = 0
	}
}

// shuns is the shunned sites that may be left out. Whatever it has done, an arbiter gets a whole meeting's time.
func (r *Replica) shuns() mesh.Roster {
	if r.since(r.arbitersSince) < r.config.Tuning.MeetingTime {
		return r.shunned &^ r.arbiters()
	}
	return r.shunned
}

// unread is the other sites whose cards may not be used (rule 3), or are about to change, so that a call would be refused.
func (r *Replica) unread(sites mesh.Roster) (unread mesh.Roster) {
	for s := range sites.Without(r.config.Site).All() {
		p := &r.sites[s]
		old := !r.cardChangedAt.IsZero() && p.cardAsked.Instant() <= r.cardChangedAt.Instant()
		nameless := p.card.Disk == 0 // a seat must name a disk that will still be known after a crash
		installing := r.live() && p.card.Promised == r.epoch.Ballot && p.card.Met != r.epoch.Ballot && r.since(r.cardChangedAt) < r.config.Tuning.MeetingTime
		if old || nameless || installing || !p.savingSince.IsZero() {
			unread = unread.With(s)
		}
	}
	return unread
}

func (r *Replica) saving() (sites mesh.Roster) {
	for s := range r.health.Heard().All() {
		if !r.sites[s].savingSince.IsZero() {
			sites = sites.With(s)
		}
	}
	return sites
}

// laggards would keep a meeting waiting.
// A slow outsider is among them: it can call its own meeting, and then nobody waits for it.
func (r *Replica) laggards() mesh.Roster {
	laggards := r.shuns() | r.health.Heard()&r.fading()
	if r.card.Met == r.epoch.Ballot {
		laggards |= (r.distant() | r.saving()) &^ r.epoch.Roster
	}
	return laggards
}

func (r *Replica) plan(sites mesh.Roster) {
	call := roster.Call{Caller: r.config.Site, Roster: sites, Force: r.forcing()}
	call.Cards[call.Caller] = r.card
	for s := range sites.Without(call.Caller).All() {
		call.Cards[s] = r.sites[s].card
	}
	if r.epoch.Ballot.IsZero() {
		call.Secret = roster.Secret{r.random(), r.random()}
	}
	m, err := roster.Plan(&call)
	if partner, ok := r.soundSolePartner(); ok && errors.Is(err, roster.ErrLostDisks) {
		// The retired site's disk does not matter. The two voters meet first, and take it back afterwards.
		call.Roster = mesh.RosterOf(call.Caller).With(partner)
		m, err = roster.Plan(&call)
	}
	if r.obstacle = err; err == nil {
		r.join(m)
	}
}

// wanted is the sites that this replica would like to meet now, itself included; or none.
func (r *Replica) wanted() mesh.Roster {
	if r.inMeeting() || !r.fetcher.CaughtUp() {
		return 0
	}
	sites := (r.arbiters() &^ r.shuns()).With(r.config.Site)
	for s := range r.health.Heard().All() {
		if r.peers.Of(s).CaughtUp {
			sites = sites.With(s)
		}
	}
	switch {
	case sites.Len() < 2:
		return 0
	case !r.card.Works() || !r.logs.Open() || r.clash || r.forcing():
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
	partner, third := r.peers.Of(sites.Without(r.config.Site).First()), (mesh.Everyone &^ sites).First()
	failing := r.health.Prompt().Has(third) && !(r.peers.Of(third).Active && r.peers.Of(third).CaughtUp)
	return partner.Active && !partner.Members.Has(r.config.Site) && partner.Hears.Has(third) && !failing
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
		if r.health.Ended(s) {
			absence = tuning.DropAfter // It will not come back, so there is nothing to wait for.
		}
		if absence < tuning.Silence || r.absence(partner) >= tuning.Silence || r.peers.Of(partner).Hears.Has(s) && !r.health.Heard().Has(s) {
			continue
		}
		patience := tuning.DropAfter
		if p := r.peers.Of(s); r.health.Heard().Has(s) && !p.Active {
			patience *= 2 // It is catching up, and will call a meeting of its own.
		}
		if absence >= patience || !r.health.Heard().Has(s) && (r.retiring || r.state.account.Short(r.poolView())) {
			return s, true
		}
	}
	return 0, false
}

// illChosen reports whether a meeting would leave out a member that, as far as this site can tell, is working.
// It is then more likely the caller that is in trouble.
func (r *Replica) illChosen(m *roster.Meeting) bool {
	for s := range (r.health.Up() &^ m.Roster &^ r.shuns()).All() {
		if p := r.peers.Of(s); p.CaughtUp && !r.slowToSave(s) && r.epoch.Roster.Has(s) && !r.sites[s].card.Met.IsZero() {
			return !m.Forced
		}
	}
	return false
}

// deference is how long to leave the call to others, so that two callers do not duel.
func (r *Replica) deference(sites mesh.Roster) time.Duration {
	step, wait := r.config.Tuning.MeetingTime/3, time.Duration(0)
	// Writes wait for a clash, and sites that see it at once call one and the same meeting.
	together := r.clash && r.card.Works()
	for s := range sites.Without(r.config.Site).All() {
		if s < r.config.Site && (!r.peers.Of(s).Active || r.card.Works()) {
			wait += step * time.Duration(min(1+r.unopened, 2))
		}
	}
	if together {
		return 0
	}
	if r.refused {
		wait += step / 2 * time.Duration(r.config.Site) // The others may have another roster in mind, and so another order.
	}
	if third := (mesh.Everyone &^ sites).First(); sites != mesh.Everyone && !r.card.Works() {
		switch partner := r.peers.Of(sites.Without(r.config.Site).First()); {
		case r.refused && r.promises.Meeting.Roster == sites && partner.Up.Has(third): // The partner will want it there.
			wait += 4 * step
		case !r.laggards().Has(third) && (r.health.Heard()|partner.Up).Has(third) || r.card.Met.IsZero() && partner.Hears.Has(third): // It may be only a moment behind.
			wait += 2 * step
		}
	}
	return wait
}
