package backup

import (
	"cmp"
	"time"
)

// position is the end of a segment. Segments count from 1.
type position struct {
	Segment uint64 `json:"n"`
	At      int64  `json:"at"` // in Unix milliseconds
}

func timeOf(at int64) time.Time { return time.UnixMilli(at).UTC() }

// stretch is a time to any instant of which a part can be restored, by a replay from the start of one base.
type stretch struct {
	Part Part     `json:"part"`
	Base base     `json:"base"`
	From position `json:"from"`
	To   position `json:"to,omitzero"` // zero while it goes on
	tail          // once it has ended
}

type base struct {
	position       // of its first rows
	Bytes    int64 `json:"bytes"`
	Weight   int64 `json:"weight"` // the run's, as it began
	// Last is the segment of its last rows, and Pieces counts the pieces that have any. Release 0.4 says neither.
	Last   uint64 `json:"last,omitzero"`
	Pieces int    `json:"pieces,omitzero"`
}

// index is written only when it changes, before the run's end moves past that change.
type index struct {
	Cluster   uint64    `json:"cluster"`
	Site      string    `json:"site"`
	Sites     []string  `json:"sites,omitempty"` // all three, in order
	Node      string    `json:"node"`
	Pool      Pool      `json:"pool"`
	Restore   string    `json:"restore"` // the last before this run
	Stretches []stretch `json:"stretches"`
	Building  uint64    `json:"building"` // the first segment of the oldest unfinished base, or 0
	Erasures  []uint64  `json:"erasures"` // the segments that name erased documents
	// Tainted is the last segment up to which pieces may hold erased words: it had an erasure, or the run stopped hearing of some part's.
	Tainted uint64 `json:"tainted"`
	End     end    `json:"end"`
	// Saw is the last segments, as this run began, of its node's other runs and of those of other branches.
	Saw    map[string]uint64 `json:"saw,omitempty"`
	Choice choice            `json:"choice,omitzero"` // that its disk was restored with
	// Left is the run that this one's process gave up on hearing of the restore. So that one was no rival.
	Left  string `json:"left,omitempty"`
	Eras  []era  `json:"eras,omitempty"`
	Leaps []leap `json:"leaps,omitempty"`
}

// Pool is how the cluster was founded, which a node must be told in order to run any of its shards.
type Pool struct {
	Limit  int64         `json:"limit"`
	Period time.Duration `json:"period"`
}

// end is written after each segment. Without it, a run that had lost its last pieces would look like one that had crashed sooner.
type end struct {
	position
	Hash   []byte        `json:"hash"`
	Weight int64         `json:"weight"`          // what the commits so far would cost a restore, as bytes
	Index  uint64        `json:"index,omitzero"`  // the segment that wrote the current one
	Tails  map[Part]tail `json:"tails,omitempty"` // of the stretches that go on, unless Heard says it all
	// Heard is where the node last heard another site, if that was before this segment. Alone, a site can commit nothing.
	Heard position `json:"heard,omitzero"`
}

// worked is as far as the run's cluster may have committed anything with it.
func (e end) worked() position { return cmp.Or(e.Heard, e.position) }

// restsOn is the first segment of the oldest base that the run goes on from.
func (r *run) restsOn() uint64 {
	oldest := cmp.Or(r.Building, r.End.Segment)
	for _, s := range r.Stretches {
		if s.To.Segment == 0 {
			oldest = min(oldest, s.Base.Segment)
		}
	}
	return oldest
}
