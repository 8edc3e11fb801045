package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A working site does not pause for a view change. It knows where its own log will end if the new view
// carries on from its present one, so it writes speculative entries for that view, and sends them behind its promise.
// They join the logs at the install, and commit as any others do, on the votes of two sites that have installed.
// If the view turns out to start from other logs, or never comes, they were never entries at all.
//
// A speculative entry is admitted without knowing the view's start. That is safe for three reasons.
// Its tokens come from a hold that only this site can end, or fit any share that the site can get.
// Its ID may have a concurrent copy, but so may any entry's. And the watermark cannot pass the base that this site has itself declared.

// speculation is this site's speculative entries. It lasts from a promise until the view's start is applied here.
type speculation struct {
	ballot, base view.Ballot // of the coming view, and of the one that it is expected to carry on from
	after        uint64      // the number of the entry that will begin this site's log in that view
	slots        []slot
	sent         int
	logged       bool // the view has come, and the slots are in the log
	abandoned    bool
	day          pool.Day
	tokens       int64 // that may still be spent
}

// startSpeculation is called as this replica promises. It ends any earlier speculation:
// a replica that has promised again will never install the view that it was for.
func (r *Replica) startSpeculation(p *view.Proposal, working bool) {
	if old := r.speculation; old != nil && !old.logged {
		old.abandon(r)
		r.relog()
	}
	r.speculation = nil
	if working {
		s := &speculation{ballot: p.Ballot, base: r.view.Current().Ballot, after: r.logs.Held()[r.config.Site] + 1}
		s.day, s.tokens = r.state.Account.Assured(r.service.PoolInputs())
		r.speculation = s
	}
}

// abandon lets the edits' requests start again.
func (s *speculation) abandon(r *Replica) {
	for _, slot := range s.slots {
		r.release(slot.Entry)
	}
	s.abandoned = true
}

// maySpeculate reports whether an edit may be admitted though the site is not writable.
func (r *Replica) maySpeculate() bool {
	s, current := r.speculation, r.view.Current()
	switch {
	case s == nil || s.abandoned || len(s.slots) >= r.config.Tuning.MaxUnapplied:
		return false
	case r.view.Conflict() || r.installing() || r.health.Heard() == 0:
		return false
	case current.Ballot == s.base:
		return r.view.Changing()
	}
	// The view has come, but it is not open yet, or its start is not yet applied.
	member := r.view.LastInstalled() == current.Ballot && !r.view.PromisedLater()
	return s.logged && member && r.state.View() < current.Number
}

// covers takes an edit's cost from what may still be spent, if it fits.
func (s *speculation) covers(account *pool.Account, op pool.Op) bool {
	tokens, assured := account.AssuredCost(op)
	if !assured || op.Day != s.day || tokens > s.tokens {
		return false
	}
	s.tokens -= tokens
	return true
}

func (r *Replica) speculate(slot slot) {
	s, site := r.speculation, r.config.Site
	s.slots = append(s.slots, slot)
	if s.logged {
		r.appendTo(site, slot)
	} else {
		r.reserveID(slot.Entry, site, s.after+uint64(len(s.slots)))
	}
}

// logSpeculation is called on entering a view, once the logs hold its start.
// A replica that installs it must log exactly the entries that it sent, since others may hold them already.
func (r *Replica) logSpeculation() {
	s, site := r.speculation, r.config.Site
	if s == nil || s.logged || s.ballot != r.view.Current().Ballot {
		return
	}
	if s.base != r.view.Current().Base {
		s.abandon(r)
		r.speculation = nil
		return
	}
	for i, slot := range s.slots {
		r.state.ReleaseID(slot.Entry)
		if s.after+uint64(i) == r.logs.Held()[site] {
			r.appendTo(site, slot)
		} else {
			r.service.Recall(slot.Entry) // It came back from a peer.
		}
	}
	s.logged = true
}

// sendSpeculation takes the place of the usual push for as long as the speculation lasts.
func (r *Replica) sendSpeculation() {
	s, current := r.speculation, r.view.Current()
	if s == nil {
		return
	}
	if s.sent < len(s.slots) {
		m := &speculative{s.ballot, s.base, shardlog.Run{Site: r.config.Site, After: s.after + uint64(s.sent)}}
		for _, slot := range s.slots[s.sent:] {
			m.Entries = append(m.Entries, slot.Data)
		}
		data := encodeMessage(m)
		for site := range (r.health.Heard() & r.view.Invited()).All() {
			r.send(Address{Site: site}, data)
			r.sender.SendingRuns(site, []shardlog.Run{m.Run}, len(data))
		}
		s.sent = len(s.slots)
	}
	if !s.logged {
		return
	}
	if s.ballot == current.Ballot {
		r.sender.Skip(s.after + uint64(s.sent))
	}
	if s.ballot != current.Ballot || r.state.View() == current.Number {
		r.speculation = nil
	}
}

// speculative carries entries of the view with the given ballot, if that carries on from base.
type speculative struct {
	ballot, base view.Ballot
	shardlog.Run
}

func (m *speculative) write(w *wire.Writer) {
	w.Byte(isSpeculative)
	pb.Write(w, &pb.Speculative{Ballot: m.ballot.Proto(), Base: m.base.Proto()})
	shardlog.WriteRuns(w, []shardlog.Run{m.Run})
}

func readSpeculative(r *wire.Reader) *speculative {
	var header pb.Speculative
	pb.Read(r, &header)
	m := &speculative{ballot: shardlog.BallotFromProto(header.Ballot), base: shardlog.BallotFromProto(header.Base)}
	if runs := shardlog.ReadRuns(r); len(runs) == 1 {
		m.Run = runs[0]
	} else {
		r.Fail()
	}
	return m
}

func (m *speculative) deliver(r *Replica, _ Address) {
	// They may overtake the promise before them, which is sent only once it is synced.
	if len(r.received) < r.config.Tuning.MaxUnapplied {
		r.received = append(r.received, m)
	}
	if !r.view.Current().Ballot.Less(m.ballot) {
		r.takeSpeculative()
	}
}

// takeSpeculative moves to the inbox the other sites' speculative entries that have turned out to be real,
// and forgets those that never can.
func (r *Replica) takeSpeculative() {
	current := r.view.Current()
	r.received = slices.DeleteFunc(r.received, func(m *speculative) bool {
		if m.ballot == current.Ballot && m.base == current.Base {
			r.receive(m.ballot, m.Run)
			r.sender.Await(m.Site, m.End())
		}
		mayYetCome := current.Ballot.Less(m.ballot) && !m.ballot.Less(r.view.Promised())
		return !mayYetCome
	})
}
