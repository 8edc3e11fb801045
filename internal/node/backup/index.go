package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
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
}

type base struct {
	position       // of its first rows
	Bytes    int64 `json:"bytes"`
	Weight   int64 `json:"weight"` // the run's, as it began
}

// index is written only when it changes, before the run's end moves past that change.
type index struct {
	Cluster   uint64    `json:"cluster"`
	Site      string    `json:"site"`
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
	Hash   []byte `json:"hash"`
	Weight int64  `json:"weight"` // what the commits so far would cost a restore, as bytes
	// Heard is where the node last heard another site, if that was before this segment. Alone, a site can commit nothing.
	Heard position `json:"heard,omitzero"`
}

// worked is as far as the run's cluster may have committed anything with it.
func (e end) worked() position { return cmp.Or(e.Heard, e.position) }

func indexName(run string) string { return run + "/index" }
func endName(run string) string   { return run + "/end" }

// run is an index as a reader finds it, with the latest end.
type run struct {
	name string
	index
	misdated *misdated // nil if its dates are believed
}

// last is where a stretch of the run ends, so far.
func (r *run) last(s stretch) position {
	if s.To.Segment == 0 {
		return r.End.position
	}
	return s.To
}

// loadRun returns nil if nothing of the run is left.
func loadRun(ctx context.Context, from objects.Store, name string) (*run, error) {
	r := &run{name: name}
	var latest end
	noEnd := readRecord(ctx, from, endName(name), &latest) // first, so that the index is no older
	if noEnd != nil && !errors.Is(noEnd, objects.ErrMissing) {
		return nil, noEnd
	}
	err := readRecord(ctx, from, indexName(name), &r.index)
	if errors.Is(err, objects.ErrMissing) && noEnd != nil {
		if pieces, listErr := hasPieces(ctx, from, name); !pieces {
			return nil, listErr
		}
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(r.Stretches, func(s stretch) bool { return s.Part >= partCount }) {
		return nil, damaged(indexName(name), "it lists a part that no node has")
	}
	if noEnd != nil { // A run writes its end before its first piece, and that is deleted after its last.
		if pieces, err := hasPieces(ctx, from, name); err != nil {
			return nil, err
		} else if pieces {
			if err := readRecord(ctx, from, endName(name), &latest); err != nil {
				return nil, err
			}
			return loadRun(ctx, from, name) // It has only just begun.
		}
	}
	if latest.Segment > r.End.Segment {
		r.End = latest
	}
	if err := r.loadMisdated(ctx, from); err != nil {
		return nil, err
	}
	return r, nil
}

func hasPieces(ctx context.Context, from objects.Store, run string) (bool, error) {
	groups, err := from.List(ctx, run+"/pieces")
	for _, group := range groups { // Some stores keep empty folders.
		if pieces, err := from.List(ctx, run+"/pieces/"+group); len(pieces) > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, err
}

func horizonName(cluster uint64) string { return fmt.Sprintf("horizon-%016x", cluster) }
