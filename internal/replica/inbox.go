package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// inboxBytes bounds an inbox. Whatever it forgets is fetched again.
const inboxBytes = 96 << 20

// inbox keeps entries that cannot join the log yet: they come after a gap, or
// belong to an epoch that this replica has still to adopt. It is what lets a
// replica that catches up splice onto the moving end of a log with no further round trip.
type inbox struct {
	parcels []parcel
	bytes   int
}

// parcel is a run, as held by a replica in the given epoch.
type parcel struct {
	epoch roster.Ballot
	run
	bytes int
}

func (in *inbox) add(epoch roster.Ballot, r run) {
	size := runsSize([]run{r})
	if in.bytes += size; in.bytes > inboxBytes {
		*in = inbox{bytes: size}
	}
	for i := range in.parcels {
		if p := &in.parcels[i]; p.epoch == epoch && p.site == r.site && p.end() == r.after {
			p.entries, p.bytes = append(p.entries, r.entries...), p.bytes+size
			return
		}
	}
	in.parcels = append(in.parcels, parcel{epoch, r, size})
}

// following returns some of the entries that come right after seq, if there are any.
func (in *inbox) following(epoch roster.Ballot, site mesh.Site, seq uint64) [][]byte {
	for _, p := range in.parcels {
		if p.epoch == epoch && p.site == site && p.after <= seq && seq < p.end() {
			return p.entries[seq-p.after:]
		}
	}
	return nil
}

// reach is how far logs that end at v could be carried from here.
func (in *inbox) reach(epoch roster.Ballot, v mesh.Vector) mesh.Vector {
	for s := range mesh.Everyone.All() {
		for next := in.following(epoch, s, v[s]); next != nil; next = in.following(epoch, s, v[s]) {
			v[s] += uint64(len(next))
		}
	}
	return v
}

// prune forgets what a replica in this epoch, with these entries, can no longer use.
func (in *inbox) prune(epoch roster.Ballot, held mesh.Vector) {
	in.parcels = slices.DeleteFunc(in.parcels, func(p parcel) bool {
		spent := p.epoch.Less(epoch) || p.epoch == epoch && p.end() <= held[p.site]
		if spent {
			in.bytes -= p.bytes
		}
		return spent
	})
}
