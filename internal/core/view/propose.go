package view

import (
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file decides when to propose a view change, and with whom.
//
// A replica that has caught up proposes one when it needs a new view (needsNewView), or to drop an absent member (shouldDrop).
// Working members never invite a site that they have dropped. It proposes its own return, as soon as it has caught up.
//
// Whom it invites follows one rule:
//
//   - Invite the sites that are up. Do not wait for any other, if the remaining two are a quorum.
//   - A site that keeps the others waiting for a whole timeout is excluded for a while, even if it seems to be up.
//   - After a refusal, back off for a random time.
//
// The method welcome says who is worth waiting for. That is where invitees starts from, and it also decides
// which invitations to refuse (leavesOutWelcomeMember), and when to stop waiting for a promise (givenUp).
//
// No committed entry depends on any of this, but for awaitsEntering.

// proposer is what the rule remembers.
type proposer struct {
	wantedSince mesh.Moment   // zero unless a view change is wanted, and none is under way
	backoff     time.Duration // from wantedSince
	enteredAt   mesh.Moment   // when this replica entered its current view
	obstacle    error         // why the last proposal could not be made
	dropAsked   mesh.Moment   // see DropSilent

	excluded   mesh.SiteSet
	excludedAt mesh.Moment
}

// Obstacle is why the view change that this replica wants cannot be proposed, or nil.
func (m *Machine) Obstacle() error {
	if m.Diverged() {
		return ErrDiverged
	}
	return m.proposer.obstacle
}

// Busy reports whether a view change is wanted or under way, so that a timer may soon have something to do.
func (m *Machine) Busy() bool { return !m.proposer.wantedSince.IsZero() || m.Changing() }

// Propose returns the view change that this replica should start now, or nil. The caller then calls Promise.
// Call it in every cycle. A replica that has not caught up proposes nothing, since the others would have to wait for it.
func (m *Machine) Propose(caughtUp bool) *Proposal {
	p := &m.proposer
	m.updateExcluded()
	var sites mesh.SiteSet
	if caughtUp && !m.Changing() {
		sites = m.invitees()
	}
	if sites == 0 {
		p.wantedSince, p.obstacle = mesh.Moment{}, nil
		return nil
	}
	if p.wantedSince.IsZero() {
		p.wantedSince, p.backoff = m.now(), m.drawBackoff()
	}
	if m.since(p.wantedSince) < p.backoff || !m.statesAreCurrent(sites) || m.awaitsEntering(sites) || m.wouldInterruptPair(sites) {
		return nil
	}
	proposal, err := m.plan(sites)
	p.obstacle = err
	if err != nil || !m.state.mayPromise(m.config.Site, proposal) {
		return nil
	}
	return proposal
}

// welcome is the other sites that a view change should wait for.
func (m *Machine) welcome() mesh.SiteSet {
	behind := m.config.Health.Heard() &^ m.caughtUpPeers()
	return m.otherSites() & m.config.Health.UpAnywhere() &^ behind &^ m.proposer.excluded &^ m.flappingOutsider()
}

// caughtUpPeers is the other sites that are heard, and could install a view without first fetching much.
func (m *Machine) caughtUpPeers() (sites mesh.SiteSet) {
	for s := range m.config.Health.Heard().All() {
		if m.config.Peers.Of(s).CaughtUp {
			sites = sites.With(s)
		}
	}
	return sites
}

// needsNewView reports whether this replica cannot go on in its present view: it has restarted, moved or been dropped,
// its view never opened, it holds an ID conflict, or an operator has ordered an override.
func (m *Machine) needsNewView() bool {
	return !m.state.working() || !m.config.Logs.Open() || m.conflict || m.overriding()
}

// invitees is the members of the view that this replica wants, itself included, or none if it wants no change.
func (m *Machine) invitees() mesh.SiteSet {
	if !m.needsNewView() {
		return m.withoutAbsentMember()
	}
	if m.staysOut() {
		return 0
	}
	others := m.welcome()
	if others.Len() != 1 || !m.mayPairWith(others.First()) {
		// Unless exactly one site is welcome, and is a quorum with this one, every site that has caught up is invited too.
		others |= m.caughtUpPeers()
	}
	if others == 0 {
		return 0
	}
	return others.With(m.config.Site)
}

// mayPairWith reports whether this replica and another are a quorum without the third (rule 5).
func (m *Machine) mayPairWith(site mesh.Site) bool {
	theirs := &m.others[site].state
	oneKeptRunning := m.state.KeptRunning() || theirs.KeptRunning()
	return oneKeptRunning && m.state.Voters.Sites == mesh.SiteSetOf(m.config.Site, site) || m.IsQuorumWith(site, theirs)
}

// withoutAbsentMember is the view of two that should follow a view of three, if one member has stopped doing its share.
func (m *Machine) withoutAbsentMember() mesh.SiteSet {
	if m.current.Members != mesh.Everyone {
		return 0
	}
	for s := range m.otherSites().All() {
		partner := mesh.Third(m.config.Site, s)
		partnerWorks := m.Absence(partner) < m.silence() && m.caughtUpPeers().Has(partner)
		if partnerWorks && m.shouldDrop(s, partner) {
			return mesh.Everyone.Without(s)
		}
	}
	return 0
}

// DropSilent has a silent member dropped at once. It lapses, so that it cannot act on a later fault.
func (m *Machine) DropSilent() { m.proposer.dropAsked = m.now() }

// shouldDrop reports whether to drop an absent member, which frees its tokens and lets old entries be forgotten.
// Writes go on without that, so there is no hurry unless its tokens, decisions or bounds are wanted, it is to be retired, or DropSilent was called.
func (m *Machine) shouldDrop(site, partner mesh.Site) bool {
	absence, other := m.Absence(site), &m.others[site]
	keepsFailing := m.hasBegun(site) && m.config.Health.Unsteady(site) && m.arrears(site) >= m.dropAfter()
	if m.config.Health.Heard().Has(site) {
		stopped := m.stoppedWorking(site, partner)
		if stopped && m.inAHurry(site) {
			return true
		}
		if m.config.Peers.Of(site).Active {
			// A process that has just started is busy with copies. The arrears of those before it count only if it falls silent too.
			return absence >= m.dropAfter() || stopped && keepsFailing && m.since(other.started) >= m.dropAfter()
		}
		// It is catching up, and will propose a view of its own, unless it dies first as it did the last two times.
		return absence >= min(2*m.dropAfter(), m.retireAfter()) || other.crashLoop
	}
	switch {
	case m.config.Peers.Of(partner).Hears.Has(site):
		return false // Only the link to it has failed.
	case m.config.Health.Ended(site):
		return true
	case absence < m.silence():
		return false
	}
	// Watchers count only now. A site that is merely late may be back before the partner answers,
	// which would then refuse, and this site's edits would wait for a second view change.
	return absence >= m.dropAfter() || keepsFailing || m.inAHurry(site) || m.config.WatchersWaitFor(site)
}

// inAHurry reports whether a request waits for a view without an absent member.
func (m *Machine) inAHurry(absent mesh.Site) bool {
	return m.retirement.asked || m.since(m.proposer.dropAsked) < m.config.Silence || m.config.WaitsFor(absent)
}

// stoppedWorking reports whether a member has done its share in this view, and both others now miss its work.
// They cannot tell in the view's first silence. After a power cut each has missed both others, and word of their first work comes at different times.
func (m *Machine) stoppedWorking(site, partner mesh.Site) bool {
	health := m.config.Health
	if m.since(m.proposer.enteredAt) < m.silence() {
		return false
	}
	return m.config.Peers.Of(partner).Misses.Has(site) && m.hasBegun(site) && health.Overdue(m.others[site].present) && !health.Working().Has(site)
}

// hasBegun reports whether a member has done its share in this view. Until then it is given time, or a distant site would be dropped whenever it returned.
func (m *Machine) hasBegun(site mesh.Site) bool {
	return m.others[site].present != m.proposer.enteredAt
}

// updateExcluded excludes a site that has been waited for in vain, and readmits it after a while.
func (m *Machine) updateExcluded() {
	p, c := &m.proposer, &m.change
	if m.since(p.excludedAt) >= m.silence() {
		p.excluded = 0
	}
	if !p.wantedSince.IsZero() && m.since(p.wantedSince) >= m.timeout() {
		m.exclude(m.welcome() &^ m.config.Health.Heard()) // The third site hears it, but its state cannot be read from here.
	}
	justFailed := c.attempts > 0 && !c.judged && !m.Changing()
	if !justFailed {
		return
	}
	c.judged = true
	late, oneIsLate := m.awaited()
	switch {
	case c.refused:
		p.excluded &= m.Invited() // If a site was left out, the partner may well have refused for its sake.
	case oneIsLate && m.since(c.began) >= m.timeout():
		m.exclude(mesh.SiteSetOf(late))
	}
}

func (m *Machine) exclude(sites mesh.SiteSet) {
	if sites != 0 {
		m.proposer.excluded, m.proposer.excludedAt = sites, m.now()
	}
}

// drawBackoff is how long to wait before proposing. Sites that want the same members make the very same proposal,
// so there is usually no need to. But a refusal shows that two proposals differed, and then one must get a head start.
func (m *Machine) drawBackoff() time.Duration {
	const longest = 4 // steps
	step, wait := m.timeout()/6, time.Duration(0)
	if m.current.Ballot.IsZero() && m.config.Site != 0 {
		wait = 2 * step // No two founding proposals are the same, since each has its own secret. So the first site goes first.
	}
	if c := &m.change; c.attempts > 0 && c.refused {
		window := step * time.Duration(min(c.attempts, longest))
		wait += time.Duration(m.config.Random() % uint64(window))
	}
	return wait
}

// statesAreCurrent reports whether a proposal may be built on what the other sites last showed.
func (m *Machine) statesAreCurrent(sites mesh.SiteSet) bool {
	for s := range sites.Without(m.config.Site).All() {
		other := &m.others[s]
		switch {
		case !m.changedAt.IsZero() && other.askedAt.Instant() <= m.changedAt.Instant():
			return false // Rule 3: it must be asked for after this replica's own last changed.
		case m.current.Members.Has(s) && other.state.Promised.Less(m.current.Ballot) && other.askedAt.Instant() < m.proposer.enteredAt.Instant():
			return false // It has promised the current view since it answered, as when this replica has been paused meanwhile.
		case other.state.Disk == 0:
			return false // A registration must name a disk that will still be known after a crash.
		case other.saving || m.config.Health.Grade(s) == health.Down:
			return false // It is likely to have changed, and the proposal would be refused.
		case m.current.Ballot.Less(m.config.Peers.Of(s).View):
			return false // This replica should enter that view first, and a promise might put that off.
		}
	}
	return true
}

// wouldInterruptPair reports whether this replica has restarted or been dropped, and the other two are amid a view change of their own.
// It lets them finish, for up to a timeout. Otherwise they would commit nothing through two view changes in a row, and become stale.
func (m *Machine) wouldInterruptPair(sites mesh.SiteSet) bool {
	isOutside := m.state.Installed.IsZero() || !m.current.Members.Has(m.config.Site)
	if !isOutside || sites != mesh.Everyone || m.since(m.proposer.wantedSince) >= m.timeout() {
		return false
	}
	for s := range m.otherSites().All() {
		theirs, peer := &m.others[s].state, m.config.Peers.Of(s)
		isOfTwo := theirs.Voters.Since.Less(theirs.Promised) // A promise to all three renews the voters.
		unfinished := theirs.Installed.Less(theirs.Promised) || peer.Active && !peer.Open
		if isOfTwo && unfinished && theirs.KeptRunning() {
			return true
		}
	}
	return false
}

// request gathers what this replica knows of a view change among the given sites.
func (m *Machine) request(sites mesh.SiteSet) *request {
	r := &request{proposer: m.config.Site, members: sites, override: m.overridesFor(sites)}
	r.states[r.proposer] = m.withWhatItKnows(m.state)
	for s := range sites.Without(r.proposer).All() {
		r.states[s] = m.others[s].state
	}
	for s := range (mesh.Everyone &^ sites).All() {
		r.outsider = m.others[s].state.Registrations
	}
	return r
}

// plan makes a proposal for the given sites, if the rules allow one.
func (m *Machine) plan(sites mesh.SiteSet) (*Proposal, error) {
	if m.isOutvoted() || m.isOutvotedByPartner(sites) {
		return nil, ErrDiverged
	}
	r := m.request(sites)
	if m.current.Ballot.IsZero() {
		r.secret = Secret{m.config.Random(), m.config.Random()}
	}
	r.lacking = m.wouldLoseAgain(r)
	for s := range sites.Without(r.proposer).All() {
		r.unattested = r.unattested || m.lacksAttesters(s)
	}
	proposal, err := plan(r)
	if partner, ok := m.soundSolePartner(); ok && errors.Is(err, ErrLostDisks) {
		// The retired site's disk does not matter. The two voters form a view first, and take it back afterwards.
		r.members, r.outsider = mesh.SiteSetOf(r.proposer, partner), m.others[mesh.Third(r.proposer, partner)].state.Registrations
		r.lacking = false
		return plan(r)
	}
	return proposal, err
}

// leavesOutWelcomeMember reports whether a proposal would push out a member that this site can see working.
// It is then more likely the proposer that is in trouble, so the proposal is refused.
func (m *Machine) leavesOutWelcomeMember(p *Proposal) bool {
	if p.Override {
		return false
	}
	working := m.welcome() & m.config.Health.Up() & m.config.Health.Working() & m.caughtUpPeers() & m.current.Members
	for s := range (working &^ p.Members).All() {
		restarted := m.others[s].state.Installed.IsZero()
		// The proposer may have acted on this site's own word, and its edits would wait out a refusal.
		justMissed := m.since(m.others[s].missed) < m.timeout()
		if !restarted && !justMissed {
			return true
		}
	}
	return false
}

// awaited finds the one site whose promise the other two are waiting for.
func (m *Machine) awaited() (mesh.Site, bool) {
	promises := m.change.promises
	missing := promises.Proposal.Members &^ promises.From
	return missing.First(), promises.From.Len() == 2 && missing.Len() == 1 && promises.From.Has(m.config.Site)
}

// givenUp reports whether the last view change can no longer be expected to succeed.
func (m *Machine) givenUp() bool {
	c := &m.change
	if c.refused || c.loses || m.inviteeRestarted() {
		return true
	}
	if !c.promises.From.Has(m.config.Site) {
		return false // The time runs from when this site's own disk has synced the promise.
	}
	waited := m.since(c.began)
	if late, ok := m.awaited(); ok && m.mayPairWith(mesh.Third(m.config.Site, late)) {
		return waited >= m.timeout() || !m.welcome().Has(late)
	}
	// There is no other quorum to try. So the timeout grows with each failure, and even slow sites succeed in the end.
	// Time that a disk takes is not counted, since another attempt would only give that disk more to sync.
	const longest = 8
	return waited >= m.timeout()*longest || min(waited, m.since(c.savingAt)) >= m.timeout()*time.Duration(min(c.attempts, longest))
}

// waitsForDisk reports whether the last view change is among exactly the sites that are heard, and one of them is syncing its state.
func (m *Machine) waitsForDisk() bool {
	heard := m.config.Health.Heard()
	if m.Invited() != heard.With(m.config.Site) {
		return false
	}
	for s := range heard.All() {
		if m.config.Peers.Of(s).Saving {
			return true
		}
	}
	return len(m.saves) > 0
}

// inviteeRestarted reports whether the last view change waits for an incarnation that has since been replaced.
func (m *Machine) inviteeRestarted() bool {
	promises := m.change.promises
	for s := range (promises.Proposal.Members & m.otherSites() &^ promises.From).All() {
		other := &m.others[s]
		askedSince := other.askedAt.Instant() > m.change.began.Instant()
		if askedSince && other.state.Incarnation != promises.Proposal.Fingerprints[s].Incarnation {
			return true
		}
	}
	return false
}
