package shardlog

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// backing is the entries that this site stands behind in a view of three: those of the other sites that it votes for, and those of its own that it counts.
//
// It does either only once its disk says so. Whatever was shown out of its turn among rivals is therefore backed on two disks,
// and a view change can tell which content of an ID to keep even if every site has restarted, and one is on a bad disk.
type backing struct {
	wanted, written, durable mesh.Vector
}

// Back stands behind all that is held of the other sites' logs. No two of those may be rivals.
// Calling it before each Write saves the vote a write of its own.
func (l *Logs[E]) Back() {
	for s := range mesh.Everyone.Without(l.site).All() {
		l.back(s, l.logs[s].held())
	}
}

// back asks for a site's entries up to seq to be backed, and returns how many of those are.
func (l *Logs[E]) back(site mesh.Site, seq uint64) uint64 {
	v := &l.votes
	if !v.ofThree || seq <= v.start[site] || site == l.site && seq <= v.known[site] {
		return seq
	}
	v.backing.wanted[site] = max(v.backing.wanted[site], seq)
	return min(seq, max(v.start[site], v.backing.durable[site]))
}

// BackingIsDue reports whether a vote or a count waits for a Write.
func (l *Logs[E]) BackingIsDue() bool { return l.votes.backing.wanted != l.votes.backing.written }

// WriteBacking returns a row that takes the place of the last one. The caller stores it as part of write n, with all that is held.
func (l *Logs[E]) WriteBacking(n uint64) []byte {
	v := &l.votes
	v.backing.written = v.backing.wanted
	l.disk.backings = append(l.disk.backings, recordEnd{n, v.backing.written})
	w := make(wire.Writer, 0, 32)
	v.view.Write(&w)
	w.Vector(v.backing.written)
	return w
}

func (l *Logs[E]) backingSynced(n uint64) {
	d := &l.disk
	for len(d.backings) > 0 && d.backings[0].n <= n {
		l.votes.backing.durable = d.backings[0].held
		d.backings = append(d.backings[:0], d.backings[1:]...)
	}
}

// RestoreBacking takes in the last row that was written, if it is from the current view.
func (l *Logs[E]) RestoreBacking(row []byte) error {
	if row == nil {
		return nil
	}
	r, b := wire.NewReader(row), &l.votes.backing
	if view, entries := ReadBallot(r), r.Vector(); view == l.votes.view {
		b.wanted, b.written, b.durable = b.wanted.Join(entries), entries, entries
	}
	return r.End()
}

// InheritBacking stands behind what a predecessor did in the current view.
func (l *Logs[E]) InheritBacking(voted, committed mesh.Vector) {
	voted[l.site] = 0
	l.votes.backing.wanted = l.votes.backing.wanted.Join(voted).Join(committed)
}

// Backed is the entries that this disk backs in the current view, or that are known to be committed. No rival of one can have been shown.
func (l *Logs[E]) Backed() mesh.Vector { return l.votes.backing.written.Join(l.KnownCommitted()) }
