package view

import (
	"fmt"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// change is this incarnation's part in the last view change that it promised to. Every participant sends its promise
// to every other, and works out the same view by itself. So a view change takes one round trip, wherever its proposer is.
type change struct {
	promises  *Promises   // nil before the first
	began     mesh.Moment // of the current timeout
	savingAt  mesh.Moment // when it was last seen to wait for a disk
	refused   bool
	loses     bool         // all have promised, and their logs lack committed entries
	judged    bool         // it has failed, and the site to blame, if any, has been excluded
	sentAt    mesh.Moment  // when this site last sent its promise
	relayedTo mesh.SiteSet // the participants that have been sent all the promises
	continues mesh.SiteSet // the logs of the old view in which this site still votes: see MayVote
	witnesses mesh.SiteSet // see Witnesses

	attempts int      // view changes since a view was last open here
	skipped  []Ballot // the last few that were promised since the last install
	leaps    []Leap   // of those
}

const maxSkipped = 16

func (c *change) isFor(ballot Ballot) bool {
	return c.promises != nil && c.promises.Proposal.Ballot == ballot
}

// ShouldPromise reports whether to accept an invitation. If so the caller calls Promise. Either way it then calls Receive.
func (m *Machine) ShouldPromise(from mesh.Site, p *Proposal) bool {
	if m.learner || !p.Members.Has(from) || m.change.isFor(p.Ballot) || m.wouldJoinSecondCluster(from, p) || m.mayLackAttesters(p) || m.staysBelowLatest(p) {
		return false
	}
	return !m.leavesOutWelcomeMember(p) && m.state.mayPromise(m.config.Site, p)
}

// Promise joins a view change, which ends this incarnation's writing in its view.
// The promise counts, and is sent, only once it is on disk (rule 7).
//
// Working says that the replica could write until now, with no ID conflict.
func (m *Machine) Promise(p *Proposal, working bool) {
	site := m.config.Site
	if !m.state.mayPromise(site, p) {
		panic(fmt.Sprintf("view: %+v may not promise %+v", m.state, p))
	}
	witnesses := m.Witnesses() & p.comingFrom(m.current.Ballot)
	leaps := withLeaps(m.change.leaps, m.leapTo(p)...)
	replaces := m.config.Format.On().Has(wire.Branches) && m.replacesItsSitesLast()
	m.state.promise(p)

	var continues mesh.SiteSet
	if pair := p.workingIn(m.current.Ballot); working && pair.Len() == 2 && pair.Has(site) {
		continues = pair
	}
	logs := m.config.Logs
	own := Promise{View: m.current.Ballot, Held: logs.Held(), Known: logs.VotedByTwo(), Votes: m.votes()}
	own.Backs, own.AllBacked, own.Backed = true, m.current.AllBack, logs.Backed()
	own.Votes.Continues = continues
	own.TellsResumed, own.Resumed, own.Leaps = true, m.state.Resumed != 0, leaps
	own.Replaces = replaces

	promises, last := &Promises{Proposal: p}, m.change
	m.change = change{
		promises: promises, began: m.now(), continues: continues, witnesses: witnesses, attempts: last.attempts + 1,
		skipped: append(last.skipped[max(0, len(last.skipped)-maxSkipped):], p.Ballot), leaps: leaps,
	}
	m.proposer.wantedSince = mesh.Moment{}
	m.save(func() {
		promises.add(site, own)
		m.change.began = m.now() // The others are not to blame for the time that this disk took.
	})
}

// Receive takes in another site's promises, or refuses them if this replica has not promised the same ballot.
func (m *Machine) Receive(from mesh.Site, theirs *Promises) {
	p := theirs.Proposal
	switch {
	case m.learner || !p.Members.Has(from):
	case m.change.isFor(p.Ballot):
		m.collect(theirs)
	case m.state.Successor && p.Ballot == m.state.Promised:
		// It promised before it moved, so the others may yet finish.
	default:
		m.config.SendRefusal(p.Members, p.Ballot)
	}
}

func (m *Machine) collect(theirs *Promises) {
	promises := m.change.promises
	wasComplete := promises.complete()
	for s := range theirs.From.Without(m.config.Site).All() {
		promises.add(s, theirs.Of[s])
	}
	if promises.complete() && !wasComplete {
		m.change.began = m.now() // Fetching the start and installing it get a timeout of their own.
	}
}

// Refused takes in another site's refusal, which lets a view change that cannot succeed be given up early.
func (m *Machine) Refused(ballot Ballot) {
	if m.change.promises != nil && ballot == m.state.Promised {
		m.change.refused = true
	}
}

// Invited is the participants of the last view change that this incarnation promised to.
func (m *Machine) Invited() mesh.SiteSet { return m.change.promises.Proposal.Members }

// Changing reports whether a view change is under way that may yet succeed.
// It lasts until the new view is open. Giving one up does not take back the promise.
func (m *Machine) Changing() bool {
	if m.change.promises == nil {
		return false
	}
	opening := m.current.Ballot == m.state.Promised && !m.config.Logs.Open()
	return (m.PromisedLater() || opening) && !m.givenUp()
}

// AllPromised reports whether every participant has promised, so that only the install remains.
func (m *Machine) AllPromised() bool {
	p := m.change.promises
	return p != nil && p.complete() && m.current.Ballot.Less(p.Proposal.Ballot)
}

// Bypasses reports whether the view change under way is likely to start from an earlier view than the given one,
// and to end in a later. A replica that entered the given view could then not install the new one.
func (m *Machine) Bypasses(view Ballot) bool {
	if !m.Changing() || !view.Less(m.state.Promised) {
		return false
	}
	base, _ := m.change.promises.start()
	return base.Less(view)
}

// Advance sends the promises that are due, and notes when damage has been made good. Call it in every cycle, unless a snapshot is being installed.
func (m *Machine) Advance() {
	m.regainWhatIsOwed()
	c := &m.change
	if c.attempts > 0 && m.Active() && m.config.Logs.Open() {
		c.attempts = 0
	}
	if m.Changing() && m.waitsForDisk() {
		c.savingAt = m.now()
	}
	if m.Changing() && c.promises.From.Has(m.config.Site) && m.since(c.sentAt) >= m.config.Retry {
		c.sentAt = m.now()
		m.config.SendPromises(m.Invited(), c.promises)
	}
	m.relayPromises()
}

// relayPromises sends a participant the third's promise, which it may not get in time to install with the others.
func (m *Machine) relayPromises() {
	c := &m.change
	if c.promises == nil || c.promises.From != mesh.Everyone {
		return
	}
	for s := range (m.config.Health.Heard() &^ c.relayedTo).All() {
		peer := m.config.Peers.Of(s)
		if !peer.Up.Has(mesh.Third(m.config.Site, s)) && peer.View.Less(c.promises.Proposal.Ballot) {
			c.relayedTo = c.relayedTo.With(s)
			m.config.SendPromises(mesh.SiteSetOf(s), c.promises)
		}
	}
}

// Decided returns the new view, once all have promised and the logs here hold all that it starts with (rule 8).
// The caller adds its NoOps, cuts the logs to match, and calls Enter and Install.
func (m *Machine) Decided() (View, bool) {
	if !m.AllPromised() {
		return View{}, false
	}
	base, start := m.change.promises.start()
	if base != m.current.Ballot || !m.config.Logs.Held().Includes(start) {
		return View{}, false
	}
	// This leaves out nothing, unless two disks were lost and took with them the causes of some entries.
	start = m.config.Logs.CausallyClosed(start)
	if promises := m.change.promises; !promises.Proposal.Override && promises.provesLoss(start) {
		m.change.loses = true
		return View{}, false
	}
	return m.change.promises.next(&m.current, start), true
}

// wouldLoseAgain reports whether the last view change found committed entries missing, and was among these same incarnations.
func (m *Machine) wouldLoseAgain(r *request) bool {
	if !m.change.loses || m.Invited() != r.members || !m.PromisedLater() {
		return false
	}
	for s := range r.members.All() {
		if r.states[s].Incarnation != m.change.promises.Proposal.Fingerprints[s].Incarnation {
			return false
		}
	}
	return true
}

// Install makes this incarnation a member of the view that it has just entered, if that is the one that it is promised to.
// It reports whether it did. The caller then resets this site's vote to the view's start.
func (m *Machine) Install() bool {
	if !m.change.isFor(m.current.Ballot) || m.state.Installed == m.current.Ballot {
		return false
	}
	if held := m.config.Logs.Held(); !held.Includes(m.current.Start) {
		panic(fmt.Sprintf("view: a view that starts with %v is installed on logs that end at %v", m.current.Start, held))
	}
	m.state.install(m.change.promises.Proposal)
	m.noteSightings(m.change.promises.Proposal)
	m.change.skipped, m.change.leaps, m.retirement.overriding = nil, nil, mesh.Moment{}
	m.save(nil)
	return true
}
