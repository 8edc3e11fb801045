package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A working site does not pause for a meeting. It knows where its own log will end if
// the new epoch carries on from its present one, so it drafts that epoch's entries
// and sends them behind its promise. They join the logs at the install, and commit as any
// others do, on the votes of two sites that have installed. If the epoch turns out to
// start from other logs, or never comes, they were never entries at all.
//
// A draft is admitted without knowing the epoch's starting state, which is safe because:
// its tokens fit any share that the site can get; its ID may have a concurrent copy,
// like any entry's; and the horizon cannot pass this site's own promise.
type drafting struct {
	draft    *draft
	received []*drafts // others', for an epoch not yet entered
}

// draft lasts from a promise until the epoch has begun here.
type draft struct {
	meeting, base view.Ballot
	after         uint64 // the seq of the entry that will begin this site's log in the epoch
	slots         []slot
	sent          int
	landed        bool // the slots are in the log
	closed        bool // no more may be added
	day           pool.Day
	tokens        int64
}

// startDraft is called as this process promises, and ends any earlier draft:
// a process that has promised again will never install the epoch that it was for.
func (r *Replica) startDraft(m *view.Proposal, working bool) {
	if old := r.draft; old != nil && !old.landed {
		old.disown(r)
		r.relog()
	}
	if r.draft = nil; working {
		r.draft = &draft{meeting: m.Ballot, base: r.view.Current().Ballot, after: r.logs.Held()[r.config.Site] + 1}
		r.draft.day, r.draft.tokens = r.state.Account.Assured(r.service.PoolView())
	}
}

// disown lets the drafted edits' requests start again.
func (d *draft) disown(r *Replica) {
	for _, s := range d.slots {
		r.release(s.Entry)
	}
	d.closed = true
}

// mayDraft reports whether an edit may be admitted though the site is not writable.
func (r *Replica) mayDraft() bool {
	d := r.draft
	if d == nil || d.closed || r.view.Conflict() || r.installing() || r.health.Heard() == 0 || len(d.slots) >= r.config.Tuning.MaxUnapplied {
		return false
	}
	return d.landed && r.view.LastInstalled() == r.view.Current().Ballot && !r.view.PromisedLater() && r.state.View() < r.view.Current().Number || r.view.Current().Ballot == d.base && r.view.Changing()
}

// covers takes an edit's cost from the draft's allowance.
func (d *draft) covers(op pool.Op) bool {
	if op.Day != d.day || op.Tokens > d.tokens {
		return false
	}
	d.tokens -= op.Tokens
	return true
}

func (r *Replica) addDraft(s slot) {
	d, site := r.draft, r.config.Site
	if d.slots = append(d.slots, s); d.landed {
		r.hold(site, s)
	} else {
		r.claim(s.Entry, site, d.after+uint64(len(d.slots)))
	}
}

// land is called on entering an epoch, once the logs hold its start.
// A process that installs it must write exactly what it drafted, since others may hold that already.
func (r *Replica) land() {
	d, site := r.draft, r.config.Site
	if d == nil || d.landed || d.meeting != r.view.Current().Ballot {
		return
	}
	if d.base != r.view.Current().Base {
		d.disown(r)
		r.draft = nil
		return
	}
	for i, s := range d.slots {
		r.state.Release(s.Entry)
		if d.after+uint64(i) == r.logs.Held()[site] {
			r.hold(site, s)
		} else {
			r.service.Recall(s.Entry) // It came back from a peer.
		}
	}
	d.landed = true
}

// sendDrafts takes the place of the usual push until the epoch has begun.
func (r *Replica) sendDrafts() {
	d := r.draft
	if d == nil {
		return
	}
	if d.sent < len(d.slots) {
		m := &drafts{d.meeting, d.base, shardlog.Run{Site: r.config.Site, After: d.after + uint64(d.sent)}}
		for _, s := range d.slots[d.sent:] {
			m.Entries = append(m.Entries, s.Data)
		}
		data := encodeMessage(m)
		for s := range (r.health.Heard() & r.view.Invited()).All() {
			r.send(Address{Site: s}, data)
			r.sender.SendingRuns(s, []shardlog.Run{m.Run}, len(data))
		}
		d.sent = len(d.slots)
	}
	if d.landed && d.meeting == r.view.Current().Ballot {
		r.sender.Skip(d.after + uint64(d.sent))
	}
	if d.landed && (r.state.View() == r.view.Current().Number || d.meeting != r.view.Current().Ballot) {
		r.draft = nil
	}
}

// drafts are entries of the epoch that a meeting will make, if that carries on from base.
type drafts struct {
	meeting, base view.Ballot
	shardlog.Run
}

func (m *drafts) write(w *wire.Writer) {
	w.Byte(isDrafts)
	m.meeting.Write(w)
	m.base.Write(w)
	shardlog.WriteRuns(w, []shardlog.Run{m.Run})
}

func readDrafts(r *wire.Reader) *drafts {
	m := &drafts{meeting: shardlog.ReadBallot(r), base: shardlog.ReadBallot(r)}
	if runs := shardlog.ReadRuns(r); len(runs) == 1 {
		m.Run = runs[0]
	} else {
		r.Fail()
	}
	return m
}

func (m *drafts) deliver(r *Replica, _ Address) {
	// Drafts may overtake the promise before them, which is sent only once it is synced.
	if len(r.received) < r.config.Tuning.MaxUnapplied {
		r.received = append(r.received, m)
	}
	if !r.view.Current().Ballot.Less(m.meeting) {
		r.takeDrafts()
	}
}

// takeDrafts moves to the inbox the drafts that have turned out to be entries.
func (r *Replica) takeDrafts() {
	r.received = slices.DeleteFunc(r.received, func(m *drafts) bool {
		if m.meeting == r.view.Current().Ballot && m.base == r.view.Current().Base {
			r.receive(m.meeting, m.Run)
			r.sender.Await(m.Site, m.End())
		}
		return !r.view.Current().Ballot.Less(m.meeting) || m.meeting.Less(r.view.Promised())
	})
}
