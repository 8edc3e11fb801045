package view

import (
	"errors"
	"fmt"
	"time"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Logs is what a Machine reads of its replica's shardlog.Logs.
type Logs interface {
	Held() mesh.Vector
	CausallyClosed(entries mesh.Vector) mesh.Vector
	Voted() mesh.Vector
	VoteOf(mesh.Site) mesh.Vector
	Committed() mesh.Vector
	KnownCommitted() mesh.Vector
	Backed() mesh.Vector
	VotedByTwo() mesh.Vector
	Open() bool
}

// Config connects a Machine to the rest of its replica. It only reads Logs, Health and Peers.
type Config struct {
	Site    mesh.Site
	Learner bool // it copies the shard, and takes no part until it is promoted
	Arrival Arrival
	Logs    Logs
	Health  *health.Detector
	Peers   *peers.Table
	Format  *wire.Switch

	Location   Location
	UpgradedAt Location // where release 0.3 last ran on this disk, if that is known. It recorded no Sightings.

	Now      func() mesh.Instant
	Random   func() uint64               // unguessable, and never zero
	WaitsFor func(absent mesh.Site) bool // whether requests wait for tokens that it holds, or for its decisions

	// IsAttested reports whether no other node of another site can have taken an incarnation's place unknown to this one. It may be nil if sites have one node each.
	IsAttested func(Pairing) bool

	WatchersWaitFor func(absent mesh.Site) bool // whether edits are shown late for want of its bounds

	SendPromises func(to mesh.SiteSet, promises *Promises)
	SendRefusal  func(to mesh.SiteSet, ballot Ballot)

	Timeout     time.Duration // after which a first view change is given up
	Retry       time.Duration // of a promise that had no answer
	Silence     time.Duration // after which a site is Down
	DropAfter   time.Duration // of absence, unless the site's tokens are wanted sooner
	RetireAfter time.Duration
}

// Machine is one incarnation's part in its shard's views. It says what the replica may do now (rights.go), takes
// part in view changes (change.go), proposes them (propose.go), retires a lost site (retire.go), moves (handoff.go), and resumes (seal.go).
//
// Its hard state reaches the disk through Save and Synced. Nothing is told to another site before that.
type Machine struct {
	config  Config
	started mesh.Moment
	learner bool

	found mesh.Vector // what the logs held at the start, or before they were damaged

	state     State
	synced    State       // as it is on disk
	saves     []save      // on their way there, oldest first
	changedAt mesh.Moment // when the state last changed

	current  View
	later    *View // heard of, and not yet entered
	conflict bool  // the logs hold two contents under one ID

	others     [mesh.Sites]otherSite
	change     change
	proposer   proposer
	retirement retirement
	succession succession
	resumption resumption
}

// otherSite is what another site's answers to probes have shown.
type otherSite struct {
	state    State
	askedAt  mesh.Moment // when the probe left that brought state
	saving   bool        // state was about to change
	present  mesh.Moment // when it last did its share as a member of the view
	missed   mesh.Moment // when it was last Down or missed here
	started  mesh.Moment // when its present process first answered
	returned mesh.Moment // when it was last taken back into the view with no restart, or only its slow disk kept it out

	incarnation uint64 // the last that answered, other than a learner
	resumed     uint64 // its State.Resumed
	starts      int    // incarnations that have first answered since one was last seen to do its share
	crashLoop   bool   // there have been three or more. Enter clears it, so one start causes at most one drop.
}

// answeredAs notes which incarnation has answered a probe.
func (o *otherSite) answeredAs(state *State, now mesh.Moment) {
	if state.Incarnation != o.incarnation || state.Resumed != 0 && state.Resumed != o.resumed {
		o.incarnation, o.started, o.starts, o.crashLoop = state.Incarnation, now, o.starts+1, o.starts >= 2
	}
	o.resumed = state.Resumed
}

// save is a state that is to be synced.
type save struct {
	state State
	write uint64 // zero until it is handed to the disk
	then  func()
}

// NewMachine begins an incarnation, on a disk with the given hard state. The caller then has it Enter the disk's view.
func NewMachine(config Config, hard HardState) *Machine {
	m := &Machine{config: config, learner: config.Learner, state: State{HardState: hard, Incarnation: config.Random()}}
	m.state.Location = config.Location
	if own := &m.state.Sightings[config.Site]; own.View.IsZero() && config.UpgradedAt != (Location{}) {
		*own = Sighting{config.UpgradedAt, hard.DiskInstalled}
	}
	m.synced = m.state
	if hard.Disk == 0 {
		m.state.Disk, m.state.StandsIn = config.Random(), config.Arrival == ReplacesSite || config.Arrival == TakesOver
		m.save(nil)
	} else if hard.Whole && config.Arrival == MayBeOld {
		m.state.MarkOld()
		m.save(nil)
	}
	return m
}

// Start is called once, in the replica's first cycle.
func (m *Machine) Start(wall time.Time) {
	m.started, m.found = m.now(), m.config.Logs.Held()
	if !m.state.Owed.View.IsZero() {
		m.found = m.state.Owed.Held
	}
	m.state.StartedMS = uint64(max(0, wall.UnixMilli()))
	for s := range m.others {
		m.others[s].present = m.started
	}
}

// SetMayFound says whether the node is sure that this shard has never existed (rule 10).
func (m *Machine) SetMayFound(may bool) { m.state.MayFound = may }

// Current is the view that the logs belong to. The caller must not change it.
func (m *Machine) Current() *View { return &m.current }

// Later is a later view that another site is in, or nil. The caller must not change it.
func (m *Machine) Later() *View { return m.later }

// HeardOf takes in the view that another site is in.
func (m *Machine) HeardOf(v *View) {
	if m.current.Ballot.Less(v.Ballot) {
		m.later = v // The last one heard of, not the highest: the only holder of that may be gone.
	}
}

// KeptIn is how much of the logs is certain to be part of a later view's.
func (m *Machine) KeptIn(next *View) mesh.Vector {
	if next.Base == m.current.Ballot {
		return m.config.Logs.Held().Meet(next.Start)
	}
	return m.config.Logs.Committed()
}

// Enter notes that the logs are now those of a later view. That gives no right to write or vote there: see Install.
func (m *Machine) Enter(next View) {
	if next.Ballot.Less(m.current.Ballot) {
		panic(fmt.Sprintf("view: %v is entered after %v", next.Ballot, m.current.Ballot))
	}
	for s := range (next.Members &^ m.current.Members).All() {
		if m.others[s].starts == 0 {
			m.others[s].returned = m.now()
		}
	}
	m.current = next
	m.state.enter(&next)
	m.synced.enter(&next)
	m.conflict, m.change.continues, m.change.witnesses = false, 0, 0
	m.proposer.excluded &^= next.Members
	if m.later != nil && !next.Ballot.Less(m.later.Ballot) {
		m.later = nil
	}
	for s := range m.others {
		m.others[s].present, m.others[s].missed, m.others[s].crashLoop = m.now(), mesh.Moment{}, false
	}
	m.proposer.enteredAt = m.now()
}

// Probed takes in another site's answer to a probe that left at sentAt.
// It returns ErrFenced if that shows that this incarnation has been replaced.
func (m *Machine) Probed(site mesh.Site, progress *peers.Progress, state *State, sentAt mesh.Instant) error {
	other := &m.others[site]
	if other.askedAt.IsZero() || sentAt >= other.askedAt.Instant() {
		other.state, other.askedAt, other.saving = *state, mesh.At(sentAt), progress.Saving
		if state.Disk != 0 {
			other.answeredAs(state, m.now())
		}
	}
	if m.mayBeFromAnotherHistory(site, state) {
		return nil
	}
	if m.state.replaced(m.config.Site, state) {
		return ErrFenced
	}
	if !m.Resuming() {
		m.learnRetirement(progress, state)
	}
	m.noteOldDisk(state)
	return nil
}

// IsFencedBy reports whether another site's state shows that this incarnation has been replaced. It takes nothing else from it.
func (m *Machine) IsFencedBy(site mesh.Site, state *State) bool {
	return !m.mayBeFromAnotherHistory(site, state) && m.state.replaced(m.config.Site, state)
}

// HealthOf is what another site's answer to a probe tells the failure detector.
func (m *Machine) HealthOf(site mesh.Site, progress *peers.Progress, state *State, sentAt mesh.Instant) health.Answer {
	works := progress.Installed && progress.CaughtUp && m.current.Members.Has(site)
	run := progress.Incarnation + state.StartedMS // An incarnation that resumes on a seal has restarted too.
	return health.Answer{SentAt: sentAt, Saving: progress.Saving, Up: progress.Up, Works: works, Incarnation: run}
}

// IsQuorumWith reports whether every committed entry has a vote from this incarnation or from the given one (rule 12).
func (m *Machine) IsQuorumWith(site mesh.Site, state *State) bool {
	return isQuorum(m.config.Site, site, &m.state, state)
}

// Observe notes which members are doing their share. Call it in every cycle, once the grades are up to date.
func (m *Machine) Observe() {
	m.forgetDivergedView()
	for s := range (m.otherSites() &^ m.config.Health.Working()).All() {
		m.others[s].missed = m.now()
	}
	for s := range m.config.Health.Heard().All() {
		peer, answered := m.config.Peers.Of(s), m.config.Health.LastAnswer(s)
		if m.config.Health.HasSlowDisk(s) && !m.current.Members.Has(s) && !m.config.Health.Overdue(answered) {
			// It can still join a view, which is all that a survivor would need. To retire it would only make the next loss wait.
			m.others[s].returned = answered
		}
		sharing := peer.Active && peer.CaughtUp && peer.View == m.current.Ballot
		if sharing && answered.Instant() > m.others[s].present.Instant() {
			m.others[s].present = answered
		}
		if sharing && peer.Incarnation == m.others[s].incarnation {
			m.others[s].starts, m.others[s].crashLoop = 0, false
		}
	}
}

// Absence is how long a site has not been doing its share as a member.
func (m *Machine) Absence(site mesh.Site) time.Duration { return m.since(m.others[site].present) }

// arrears counts only those since a site last returned from a cut or a pause. It had caught up then, though that may have left it little time to work.
func (m *Machine) arrears(site mesh.Site) time.Duration {
	return min(m.config.Health.Arrears(site), m.since(m.others[site].returned), m.since(m.started))
}

// OthersLostTheirDisks reports whether both other sites are here, on disks that rule 10 counts as lost.
func (m *Machine) OthersLostTheirDisks() bool {
	if m.config.Health.Heard() != m.otherSites() {
		return false
	}
	_, err := m.plan(mesh.Everyone)
	return errors.Is(err, ErrLostDisks)
}

// Shown is the State that probes are told: as it is on disk, with what never goes there and promises nothing.
func (m *Machine) Shown() State {
	state := m.withWhatItKnows(m.synced)
	state.MayFound, state.StartedMS, state.Latest = m.state.MayFound, m.state.StartedMS, m.state.Latest
	if m.learner {
		// Nobody proposes a view with a replica that names no disk.
		// That would register the learner, and so fence the incarnation that it is about to become.
		state.Disk = 0
	}
	return state
}

// Describe fills in those fields of a replica's progress that are about its view.
func (m *Machine) Describe(p *peers.Progress) {
	p.Incarnation, p.View, p.Members = m.state.Incarnation, m.current.Ballot, m.current.Members
	p.Installed, p.Active = m.Installed(), m.Active()
	p.Pledged = p.Installed && m.retirement.pledgeSynced == m.current.Ballot
	p.Retired = p.Installed && m.retired()
	p.Misses, p.Flapping = m.config.Health.Heard()&^m.config.Health.Working(), m.config.Health.Flapping()
	p.Saving = m.state.fingerprint() != m.synced.fingerprint()
}

// save has the state written, and calls then once it is on disk, with all that was written before it.
func (m *Machine) save(then func()) {
	m.saves = append(m.saves, save{state: m.state, then: then})
	m.changedAt = m.now()
}

// Unsaved reports whether the hard state has changed since the last Save.
func (m *Machine) Unsaved() bool { return len(m.saves) > 0 && m.saves[len(m.saves)-1].write == 0 }

// Save returns the hard state, which the caller stores as part of write n. That write must also hold every change to the logs.
func (m *Machine) Save(n uint64) HardState {
	for i := range m.saves {
		if m.saves[i].write == 0 {
			m.saves[i].write = n
		}
	}
	return m.state.HardState
}

// Synced says that the writes up to n are on disk.
func (m *Machine) Synced(n uint64) {
	for len(m.saves) > 0 && m.saves[0].write != 0 && m.saves[0].write <= n {
		done := m.saves[0]
		m.saves = m.saves[1:]
		m.synced = done.state
		if done.then != nil {
			done.then()
		}
	}
}

// These limits on other sites are longer while all are slow. An operator's word lapses by the plain ones.
func (m *Machine) timeout() time.Duration     { return m.config.Health.Stretched(m.config.Timeout) }
func (m *Machine) silence() time.Duration     { return m.config.Health.Stretched(m.config.Silence) }
func (m *Machine) dropAfter() time.Duration   { return m.config.Health.Stretched(m.config.DropAfter) }
func (m *Machine) retireAfter() time.Duration { return m.config.Health.Stretched(m.config.RetireAfter) }

func (m *Machine) now() mesh.Moment                   { return mesh.At(m.config.Now()) }
func (m *Machine) since(at mesh.Moment) time.Duration { return m.config.Now().Since(at) }
func (m *Machine) otherSites() mesh.SiteSet           { return mesh.Everyone.Without(m.config.Site) }
