package shardlog

import (
	"iter"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// inboxBytes bounds the inbox. Whatever it forgets is fetched again.
const inboxBytes = 96 << 20

// inbox keeps entries that cannot join a log yet: they come after a gap, they belong to a view that this
// replica has still to enter, or mayJoin holds them back. It lets a replica that is catching up
// splice onto the moving end of a log with no further round trip.
type inbox struct {
	runs  []bufferedRun
	bytes int
	// descents lets entries outlive a change of view, which on a narrow line can come before all of them have.
	descents []descent
	// dropped says that entries of a later view were forgotten, since this replica entered its own.
	dropped bool
}

// bufferedRun is a run as it is in the logs of one view.
type bufferedRun struct {
	view Ballot
	Run
	bytes int
}

// descent says that a view's logs begin with so many entries of its base's.
type descent struct {
	view, base Ballot
	unchanged  mesh.Vector
}

// NoteDescent takes in the definition of a view that another site is in. NoOps are the entries of its base that it has replaced.
func (l *Logs[E]) NoteDescent(v View, noOps []Dot) {
	if _, known := l.inbox.descentOf(v.Ballot); known || !l.votes.view.Less(v.Ballot) || !v.Base.Less(v.Ballot) {
		return
	}
	for _, dot := range noOps {
		v.Start[dot.Site] = min(v.Start[dot.Site], dot.Seq-1)
	}
	entered := func(d descent) bool { return !l.votes.view.Less(d.view) }
	l.inbox.descents = append(slices.DeleteFunc(l.inbox.descents, entered), descent{v.Ballot, v.Base, v.Start})
}

func (in *inbox) descentOf(view Ballot) (descent, bool) {
	if i := slices.IndexFunc(in.descents, func(d descent) bool { return d.view == view }); i >= 0 {
		return in.descents[i], true
	}
	return descent{}, false
}

// Receive puts entries of the given view in the inbox. They may repeat or skip those already received.
func (l *Logs[E]) Receive(view Ballot, run Run) {
	in, size := &l.inbox, Size([]Run{run})
	if in.bytes+size > inboxBytes {
		l.DropInbox()
	}
	in.bytes += size
	for i := range in.runs {
		b := &in.runs[i]
		if b.view == view && b.Site == run.Site && b.End() == run.After {
			b.Entries = append(b.Entries, run.Entries...)
			b.bytes += size
			return
		}
	}
	in.runs = append(in.runs, bufferedRun{view, run, size})
}

// InboxMemory is the length of the entries in the inbox.
func (l *Logs[E]) InboxMemory() int { return l.inbox.bytes }

// DropInbox does what an overflow does.
func (l *Logs[E]) DropInbox() {
	ofLaterView := func(b bufferedRun) bool { return l.votes.view.Less(b.view) }
	l.inbox = inbox{dropped: l.inbox.dropped || slices.ContainsFunc(l.inbox.runs, ofLaterView)}
}

// LaterViewOverflowed reports whether the inbox had no room for the entries of a later view.
// That view can be entered only with all of them at hand, so fetching them again might never end.
func (l *Logs[E]) LaterViewOverflowed() bool { return l.inbox.dropped }

// Offer is Receive for one entry that the caller made itself, and so could not fetch again.
// It never makes the inbox overflow, which would lose the entries that this one follows.
func (l *Logs[E]) Offer(view Ballot, dot Dot, data []byte) {
	l.inbox.runs = append(l.inbox.runs, bufferedRun{view: view, Run: Run{dot.Site, dot.Seq - 1, [][]byte{data}}})
}

// Drain yields each entry in the inbox that may now join its log. The caller must Append it, or end the loop.
func (l *Logs[E]) Drain() iter.Seq2[mesh.Site, Slot[E]] {
	return func(yield func(mesh.Site, Slot[E]) bool) {
		if len(l.inbox.runs) == 0 {
			return
		}
		for s := range mesh.Everyone.All() {
			if !l.drainLog(s, yield) {
				return
			}
		}
		l.inbox.prune(l.votes.view, l.Held())
	}
}

func (l *Logs[E]) drainLog(site mesh.Site, yield func(mesh.Site, Slot[E]) bool) bool {
	for {
		held := l.logs[site].held()
		entries := l.inbox.following(l.votes.view, site, held)
		if len(entries) == 0 {
			return true
		}
		for i, data := range entries {
			decoded, mayJoin := l.admit(site, data)
			if !mayJoin {
				l.lookAhead(site, entries[i+1:])
				return true
			}
			if !yield(site, Slot[E]{data, decoded}) {
				return false
			}
		}
		if l.logs[site].held() != held+uint64(len(entries)) {
			panic("shardlog: an entry was drained from the inbox, and not appended")
		}
	}
}

// lookAhead shows admit a few entries beyond one that it holds back, so that what they wait for can be fetched in the same round trip.
func (l *Logs[E]) lookAhead(site mesh.Site, entries [][]byte) {
	const few = 7
	for _, data := range entries[:min(len(entries), few)] {
		l.admit(site, data)
	}
}

// Received is how far the inbox continues logs of the given view that end at from. Nothing up to there need be fetched.
func (l *Logs[E]) Received(view Ballot, from mesh.Vector) mesh.Vector {
	return reach(view, from, l.inbox.following)
}

// Expected is what Received will probably be, once the view's definition is known: most views carry on all of the one before.
func (l *Logs[E]) Expected(view Ballot, from mesh.Vector) mesh.Vector {
	if _, known := l.inbox.descentOf(view); !known && l.votes.view.Less(view) {
		for _, d := range l.inbox.descents {
			from = l.Received(d.view, from)
		}
	}
	return l.Received(view, from)
}

// Joinable is how far Drain would carry logs of the given view that end at from.
// It is less than Received only while admit holds an entry back.
func (l *Logs[E]) Joinable(view Ballot, from mesh.Vector) mesh.Vector {
	return reach(view, from, l.joinable)
}

func reach(view Ballot, end mesh.Vector, following func(Ballot, mesh.Site, uint64) [][]byte) mesh.Vector {
	for s := range mesh.Everyone.All() {
		for {
			entries := following(view, s, end[s])
			if len(entries) == 0 {
				break
			}
			end[s] += uint64(len(entries))
		}
	}
	return end
}

// joinable is following, up to the first entry that admit holds back.
func (l *Logs[E]) joinable(view Ballot, site mesh.Site, seq uint64) [][]byte {
	entries := l.inbox.following(view, site, seq)
	for i, data := range entries {
		if _, mayJoin := l.admit(site, data); !mayJoin {
			return entries[:i]
		}
	}
	return entries
}

// following returns some of the entries that come right after seq, if there are any.
func (in *inbox) following(view Ballot, site mesh.Site, seq uint64) [][]byte {
	for i := range in.runs {
		b := &in.runs[i]
		if b.view == view && b.Site == site && b.After <= seq && seq < b.End() {
			return b.Entries[seq-b.After:]
		}
	}
	if d, known := in.descentOf(view); known && seq < d.unchanged[site] {
		entries := in.following(d.base, site, seq)
		return entries[:min(uint64(len(entries)), d.unchanged[site]-seq)]
	}
	return nil
}

// prune forgets what a replica in this view, with these entries, can no longer use.
func (in *inbox) prune(view Ballot, held mesh.Vector) {
	in.runs = slices.DeleteFunc(in.runs, func(b bufferedRun) bool {
		alreadyHeld := b.view == view && b.End() <= held[b.Site]
		if !alreadyHeld && !b.view.Less(view) {
			return false
		}
		in.bytes -= b.bytes
		return true
	})
}
