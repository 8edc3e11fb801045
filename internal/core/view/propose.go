package view

import (
	"cmp"
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// proposer decides when to call a meeting, and with whom. Only progress depends on it.
type proposer struct {
	wantedSince mesh.Moment
	obstacle    error       // why the last plan failed
	excluded    mesh.Roster // has lately held up a meeting
	excludedAt  mesh.Moment
	neededSince mesh.Moment // when they were first needed in this epoch
}

// Propose returns the view change that this replica should start now, or nil. The caller then calls Promise.
func (m *Machine) Propose(caughtUp bool) *Proposal {
	m.review()
	sites := m.wanted(caughtUp)
	if sites == 0 {
		m.proposer.wantedSince, m.proposer.obstacle = mesh.Moment{}, nil
		return nil
	}
	if m.proposer.wantedSince.IsZero() {
		m.proposer.wantedSince = m.now()
	}
	waited := m.since(m.proposer.wantedSince)
	if late := m.unread(sites); late.Len() == 1 && sites == mesh.Everyone && m.overdue(late.First(), waited) {
		m.proposer.excluded = late
	}
	// Writes may be waiting, so a site that would keep the other two waiting is left out, if the rules allow.
	if pair := sites &^ m.laggards(); pair.Len() == 2 && m.proposer.obstacle == nil && !m.wouldOust(pair) {
		sites = pair
	}
	if m.unread(sites) == 0 && waited >= m.deference(sites) {
		return m.plan(sites)
	}
	return nil
}

// overdue reports whether a site's card has taken too long. A slow disk gets less time once a meeting has failed.
func (m *Machine) overdue(site mesh.Site, waited time.Duration) bool {
	return m.change.attempts > 0 && m.slowToSave(site) || waited >= m.config.Timeout && (m.saving()|^m.wellHeard()).Has(site)
}

func (m *Machine) slowToSave(site mesh.Site) bool {
	since := m.others[site].saving
	return !since.IsZero() && m.since(since) >= m.config.Timeout/3
}

// review keeps excluded up to date. It lasts a little beyond the meeting, in case another is needed at once.
func (m *Machine) review() {
	switch {
	case m.change.attempts > 0 && m.change.refused && m.change.promises.Proposal.Members != mesh.Everyone:
		m.proposer.excluded &^= m.wellHeard() // The partner knows better.
	case m.change.attempts > 0 && !m.Changing():
		m.proposer.excluded, m.proposer.excludedAt = cmp.Or(m.defaulters(), m.proposer.excluded&^(m.change.promises.From&m.wellHeard())), m.now()
	case m.proposer.excluded&m.config.Health.Up()&^m.saving()&^m.current.Members != 0:
		m.proposer.excluded = 0 // It is out, and well again. A run of clashes must not keep it out.
	case m.change.attempts > 0 || !m.proposer.wantedSince.IsZero():
		m.proposer.excludedAt = m.now()
	case m.since(m.proposer.excludedAt) >= m.config.Silence:
		m.proposer.excluded = 0
	}
}

// shuns is the excluded sites that may be left out. Whatever it has done, an arbiter gets a whole meeting's time.
func (m *Machine) shuns() mesh.Roster {
	if m.since(m.proposer.neededSince) < m.config.Timeout {
		return m.proposer.excluded &^ m.needed()
	}
	return m.proposer.excluded
}

// unread is the other sites whose cards may not be used (rule 3), or are about to change, so that a call would be refused.
func (m *Machine) unread(sites mesh.Roster) (unread mesh.Roster) {
	for s := range sites.Without(m.config.Site).All() {
		p := &m.others[s]
		old := !m.changedAt.IsZero() && p.askedAt.Instant() <= m.changedAt.Instant()
		nameless := p.state.Disk == 0 // a seat must name a disk that will still be known after a crash
		installing := m.Active() && p.state.Promised == m.current.Ballot && p.state.Installed != m.current.Ballot && m.since(m.changedAt) < m.config.Timeout
		if old || nameless || installing || !p.saving.IsZero() {
			unread = unread.With(s)
		}
	}
	return unread
}

func (m *Machine) saving() (sites mesh.Roster) {
	for s := range m.config.Health.Heard().All() {
		if !m.others[s].saving.IsZero() {
			sites = sites.With(s)
		}
	}
	return sites
}

// laggards would keep a meeting waiting.
// A slow outsider is among them: it can call its own meeting, and then nobody waits for it.
func (m *Machine) laggards() mesh.Roster {
	laggards := m.shuns() | m.config.Health.Heard()&m.fading()
	if m.state.Installed == m.current.Ballot {
		laggards |= (m.distant() | m.saving()) &^ m.current.Members
	}
	return laggards
}

func (m *Machine) plan(sites mesh.Roster) *Proposal {
	request := request{proposer: m.config.Site, members: sites, override: m.overriding()}
	request.states[m.config.Site] = m.state
	for s := range sites.Without(m.config.Site).All() {
		request.states[s] = m.others[s].state
	}
	if m.current.Ballot.IsZero() {
		request.secret = Secret{m.config.Random(), m.config.Random()}
	}
	p, err := plan(&request)
	if partner, ok := m.soundSolePartner(); ok && errors.Is(err, ErrLostDisks) {
		// The retired site's disk does not matter. The two voters form a view first, and take it back afterwards.
		request.members = mesh.RosterOf(m.config.Site, partner)
		p, err = plan(&request)
	}
	m.proposer.obstacle = err
	if err != nil || !m.state.mayPromise(m.config.Site, p) {
		return nil
	}
	return p
}

// wanted is the sites that this replica would like to meet now, itself included; or none.
func (m *Machine) wanted(caughtUp bool) mesh.Roster {
	if m.Changing() || !caughtUp {
		return 0
	}
	sites := (m.needed() &^ m.shuns()).With(m.config.Site)
	for s := range m.config.Health.Heard().All() {
		if m.config.Peers.Of(s).CaughtUp {
			sites = sites.With(s)
		}
	}
	switch {
	case sites.Len() < 2:
		return 0
	case !m.state.working() || !m.config.Logs.Open() || m.conflict || m.overriding():
		if m.wouldOust(sites) {
			return 0
		}
		return sites
	}
	if absentee, ok := m.absentee(); ok {
		return mesh.Everyone.Without(absentee)
	}
	return 0
}

// wouldOust reports whether an outsider, by meeting one of a working pair, would push the other out.
func (m *Machine) wouldOust(sites mesh.Roster) bool {
	if sites == mesh.Everyone {
		return false
	}
	partner, third := m.config.Peers.Of(sites.Without(m.config.Site).First()), (mesh.Everyone &^ sites).First()
	failing := m.config.Health.Prompt().Has(third) && !(m.config.Peers.Of(third).Active && m.config.Peers.Of(third).CaughtUp)
	return partner.Active && !partner.Members.Has(m.config.Site) && partner.Hears.Has(third) && !failing
}

// absentee is a member of the roster whom it is time to drop, to free its tokens and the horizon.
// Writes go on without dropping it, so there is no hurry unless its tokens are wanted.
func (m *Machine) absentee() (mesh.Site, bool) {
	if m.current.Members != mesh.Everyone {
		return 0, false
	}
	tuning := &m.config
	for s := range m.otherSites().All() {
		partner := m.otherSites().Without(s).First()
		absence := m.Absence(s)
		if m.config.Health.Ended(s) {
			absence = tuning.DropAfter // It will not come back, so there is nothing to wait for.
		}
		if absence < tuning.Silence || m.Absence(partner) >= tuning.Silence || m.config.Peers.Of(partner).Hears.Has(s) && !m.config.Health.Heard().Has(s) {
			continue
		}
		patience := tuning.DropAfter
		if p := m.config.Peers.Of(s); m.config.Health.Heard().Has(s) && !p.Active {
			patience *= 2 // It is catching up, and will call a meeting of its own.
		}
		if absence >= patience || !m.config.Health.Heard().Has(s) && (m.retirement.asked || m.config.QuotaShort()) {
			return s, true
		}
	}
	return 0, false
}

// illChosen reports whether a meeting would leave out a member that, as far as this site can tell, is working.
// It is then more likely the caller that is in trouble.
func (m *Machine) illChosen(p *Proposal) bool {
	for s := range (m.config.Health.Up() &^ p.Members &^ m.shuns()).All() {
		if peer := m.config.Peers.Of(s); peer.CaughtUp && !m.slowToSave(s) && m.current.Members.Has(s) && !m.others[s].state.Installed.IsZero() {
			return !p.Override
		}
	}
	return false
}

// deference is how long to leave the call to others, so that two callers do not duel.
func (m *Machine) deference(sites mesh.Roster) time.Duration {
	step, wait := m.config.Timeout/3, time.Duration(0)
	// Writes wait for a clash, and sites that see it at once call one and the same meeting.
	together := m.conflict && m.state.working()
	for s := range sites.Without(m.config.Site).All() {
		if s < m.config.Site && (!m.config.Peers.Of(s).Active || m.state.working()) {
			wait += step * time.Duration(min(1+m.change.attempts, 2))
		}
	}
	if together {
		return 0
	}
	if m.change.refused {
		wait += step / 2 * time.Duration(m.config.Site) // The others may have another roster in mind, and so another order.
	}
	if third := (mesh.Everyone &^ sites).First(); sites != mesh.Everyone && !m.state.working() {
		switch partner := m.config.Peers.Of(sites.Without(m.config.Site).First()); {
		case m.change.refused && m.change.promises.Proposal.Members == sites && partner.Up.Has(third): // The partner will want it there.
			wait += 4 * step
		case !m.laggards().Has(third) && (m.config.Health.Heard()|partner.Up).Has(third) || m.state.Installed.IsZero() && partner.Hears.Has(third): // It may be only a moment behind.
			wait += 2 * step
		}
	}
	return wait
}

// wellHeard is the sites that are timely here or at the third site. If one is not here, it is only the link that fails.
func (m *Machine) wellHeard() mesh.Roster {
	sites := m.config.Health.Up()
	for s := range m.config.Health.Prompt().All() {
		sites |= m.config.Peers.Of(s).Up
	}
	return sites
}

// distant is the sites that answer steadily, but slowly by every way.
func (m *Machine) distant() mesh.Roster { return m.config.Health.Prompt() &^ m.wellHeard() }

// fading is the sites that a meeting should not wait for.
func (m *Machine) fading() mesh.Roster {
	return m.otherSites() &^ m.config.Health.Prompt() &^ m.wellHeard() &^ m.needed()
}

// arbiters is the members whose promise may be the only word on which of two clashing copies they
// witnessed. Meeting without one may keep both, which only the loss of its site excuses.
// That may be any of them: the promises can hold other clashes than the one seen here.
// An heir cannot know of a clash that its meeting will bring to light, and a move is no loss of a site.
func (m *Machine) needed() mesh.Roster {
	if !m.conflict && !m.state.Successor && (m.change.promises == nil || !m.change.promises.conflictIn(m.current.Ballot)) {
		return 0
	}
	return m.current.Members & m.config.Health.Heard()
}

// givenUp reports whether the last view change can no longer be expected to succeed.
func (m *Machine) givenUp() bool {
	inTime := !m.change.promises.From.Has(m.config.Site) || m.since(m.change.began) < m.meetingTime()
	return !inTime || m.doomed() || m.defaulters()&m.fading() != 0
}

// refusedToJoin has the sites agree at least on whom to invite next.
func (m *Machine) refusedToJoin(p *Proposal) {
	if left := m.otherSites() &^ p.Members &^ m.wellHeard(); left != 0 {
		m.proposer.excluded, m.proposer.excludedAt = left, m.now()
	}
}

// Obstacle is why the view change that this replica wants cannot be proposed, or nil.
func (m *Machine) Obstacle() error { return m.proposer.obstacle }

// Busy reports whether a view change is wanted or under way, so that a timer may soon have something to do.
func (m *Machine) Busy() bool { return !m.proposer.wantedSince.IsZero() || m.Changing() }

// meetingTime grows with each failure, so that even slow sites meet in the end, unless two can do without the third.
func (m *Machine) meetingTime() time.Duration {
	if partner := m.otherSites() &^ m.defaulters(); partner.Len() == 1 &&
		isQuorum(m.config.Site, partner.First(), &m.state, &m.others[partner.First()].state) {
		return m.config.Timeout
	}
	return m.config.Timeout * time.Duration(min(m.change.attempts, 8))
}

// doomed reports whether the last meeting was refused, or waits for a process that has since been replaced.
func (m *Machine) doomed() bool {
	if p := m.change.promises; p != nil {
		for s := range (p.Proposal.Members & m.otherSites() &^ p.From).All() {
			if peer := &m.others[s]; peer.askedAt.Instant() > m.change.began.Instant() && peer.state.Incarnation != p.Proposal.Fingerprints[s].Incarnation {
				return true
			}
		}
	}
	return m.change.refused
}

// defaulters is the one site, if any, that the other two are waiting for.
func (m *Machine) defaulters() mesh.Roster {
	p := m.change.promises
	switch {
	case m.change.attempts == 0 || p.From.Len() != 2:
		return 0
	case m.doomed() && m.change.attempts == 1 && m.needed() != 0: // One slow round trip may have been a pause.
		return 0
	case m.doomed(): // A site that refuses is excused, unless each try costs a slow round trip.
		return p.Proposal.Members &^ p.From & m.distant()
	}
	return p.Proposal.Members &^ p.From
}
