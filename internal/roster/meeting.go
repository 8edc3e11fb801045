package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Secret is drawn when a shard is founded. It keys versions and edits, and
// tells this cluster's disks from another's.
type Secret [2]uint64

// Meeting is a proposal for a new epoch.
type Meeting struct {
	Ballot   Ballot
	Roster   mesh.Roster
	Stamps   [mesh.Sites]Stamp
	Seats    [mesh.Sites]Seat
	Voters   Voters
	Founding bool
	Secret   Secret // when founding
	Forced   bool   // an operator overrode the rules
}

// Members are the participants whose processes installed the given epoch, and no later one.
func (m *Meeting) Members(epoch Ballot) (sites mesh.Roster) {
	for s := range m.Roster.All() {
		if m.Stamps[s].Met == epoch {
			sites = sites.With(s)
		}
	}
	return sites
}

// Workers are the members that have not moved since.
func (m *Meeting) Workers(epoch Ballot) (sites mesh.Roster) {
	for s := range m.Members(epoch).All() {
		if m.Stamps[s].MovedTo == 0 {
			sites = sites.With(s)
		}
	}
	return sites
}

// Why a meeting cannot be called. Each says what the operator can do.
var (
	ErrNoQuorum = errors.New("a restarted replica cannot vouch for its disk, so it waits to meet both other sites: " +
		"start the missing node, even on an empty disk, or run `quillmesh override` if it is gone for good")
	ErrLostDisks = errors.New("two or more sites have lost their disks, so acknowledged edits may be missing: " +
		"bring back a node that held the data, or run `quillmesh override` to carry on with what is left")
	ErrFounded = errors.New("all three replicas are blank, and not every node agrees that this shard is new: " +
		"start the missing nodes, or bring back one that held the data")
)

// FencedError says that a site's process was replaced, and must stop (rule 4).
type FencedError struct{ Site mesh.Site }

func (e FencedError) Error() string { return "another process has taken this replica's seat" }

// Call is what a caller knows when it plans a meeting.
type Call struct {
	Caller mesh.Site
	Roster mesh.Roster
	Cards  [mesh.Sites]Card // the others' fetched after the caller's own last changed (rule 3)
	Secret Secret           // used if the shard is being founded
	Force  bool
}

// era is more rounds than a clock has milliseconds. An override begins a new one,
// so that its history outranks the one that it gave up, whatever the clocks said there.
const era = 1 << 48

// Plan decides whether the sites may meet, and on what ballot (rules 3 to 6, and 10).
func Plan(call *Call) (*Meeting, error) {
	m := &Meeting{Roster: call.Roster, Founding: true}
	var round, born uint64
	for s := range m.Roster.All() {
		card := &call.Cards[s]
		m.merge(s, card)
		round = max(round, card.Promised.Round+1, card.Epoch.Round+1)
		born = max(born, card.BornMS)
	}
	for s := range m.Roster.All() {
		if card := &call.Cards[s]; !card.Met.IsZero() && m.Seats[s].Process != card.Process {
			return nil, FencedError{s}
		}
	}
	if err := m.check(call); err != nil {
		if !call.Force || m.Founding && m.Roster != mesh.Everyone {
			return nil, err
		}
		m.Forced = true
	}

	if m.Forced {
		round += era - round%era
	}
	if m.Founding {
		m.Secret = call.Secret
	}
	m.Ballot = Ballot{Round: max(round, round-round%era+born%era), Mark: m.digest()}
	for s := range m.Roster.All() {
		if card := &call.Cards[s]; m.Seats[s].Process != card.Process {
			m.Seats[s] = Seat{card.Process, card.Disk, m.Ballot}
		} else {
			m.Seats[s].Disk = card.Disk // An heir keeps its seat's age, so a meeting that fails costs it nothing.
		}
	}
	if m.Roster == mesh.Everyone || m.Forced {
		m.Voters = Voters{m.Roster, m.Ballot}
	}
	return m, nil
}

// digest makes a meeting the same whoever calls it, so that two callers do not duel: each takes the other's call for a promise.
func (m *Meeting) digest() uint64 {
	var w wire.Writer
	m.write(&w)
	sum := sha256.Sum256(w)
	return binary.BigEndian.Uint64(sum[:])
}

// newest is a card with the latest epoch.
func (call *Call) newest() *Card {
	newest := &call.Cards[call.Caller]
	for s := range call.Roster.All() {
		if newest.Epoch.Less(call.Cards[s].Epoch) {
			newest = &call.Cards[s]
		}
	}
	return newest
}

func (m *Meeting) merge(site mesh.Site, card *Card) {
	m.Stamps[site] = card.Stamp()
	m.Founding = m.Founding && card.Epoch.IsZero()
	if m.Voters.Since.Less(card.Voters.Since) {
		m.Voters = card.Voters
	}
	// Of two copies of one seat, the later knows which disk its process has moved to.
	latest := !slices.ContainsFunc(m.Stamps[:], func(other Stamp) bool { return card.Promised.Less(other.Promised) })
	for s, seat := range card.Seats {
		if since := m.Seats[s].Since; since.Less(seat.Since) || since == seat.Since && latest {
			m.Seats[s] = seat
		}
	}
}

func (m *Meeting) seated(site mesh.Site, card *Card) bool {
	return !card.Met.IsZero() && !card.Met.Less(m.Seats[site].Since) && (card.Pledge == 0 || card.Pledge == m.Roster)
}

// MayPair reports whether two processes may meet on the strength of their seats (rule 5).
// If so, nothing has been committed that neither of them has witnessed (rule 12).
func MayPair(a, b mesh.Site, ofA, ofB *Card) bool {
	m := Meeting{Roster: mesh.RosterOf(a).With(b)}
	m.merge(a, ofA)
	m.merge(b, ofB)
	return m.Seats[a].Process == ofA.Process && m.Seats[b].Process == ofB.Process && m.seated(a, ofA) && m.seated(b, ofB)
}

// supplanted reports whether another disk may have worked for a site since this one did. That the seat names
// another is not enough, if the newest epoch suggests that the meeting which gave it came to nothing.
func (m *Meeting) supplanted(site mesh.Site, card, newest *Card) bool {
	seat := m.Seats[site]
	passedOver := seat.Since.Less(newest.Epoch) && newest.Disks[site] == card.Disk
	return card.Disk != seat.Disk && card.Installed != newest.Epoch && !passedOver
}

func (m *Meeting) check(call *Call) error {
	seated, mayFound, lost := true, true, 0
	for s := range m.Roster.All() {
		card := &call.Cards[s]
		seated = seated && m.seated(s, card)
		mayFound = mayFound && card.MayFound
		if !card.Whole || m.supplanted(s, card, call.newest()) {
			lost++
		}
	}
	switch {
	case m.Roster != mesh.Everyone && m.Roster != m.Voters.Sites && !seated:
		return ErrNoQuorum
	case m.Founding && !mayFound:
		return ErrFounded
	case !m.Founding && lost >= 2:
		return ErrLostDisks
	}
	return nil
}
