package backup

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A shard's history forks at an override, at a restore, and whenever two sites start afresh. Its replicas record that as a new timeline.
// This file has a run say which timeline each of its copies and erasures belongs to, and until when each copy was its site's real one.

// Standing is what a node knows of its copy of a shard.
type Standing struct {
	// Staleness is how long ago the copy was last known to have all that had been acknowledged.
	Staleness time.Duration
	Held      mesh.Vector // its logs
}

// workingWithin is the staleness of a copy that works. It is less than the silence after which a neighbour may take the shard over.
const workingWithin = time.Second

// era is the segments from one on in which a run's copy of a shard is on one timeline.
type era struct {
	Part     Part          `json:"part"`
	Segment  uint64        `json:"n"`
	Timeline view.Timeline `json:"timeline"`
	// Kept is how much this history has of the logs of the last few timelines that it came through.
	Kept map[view.Timeline]mesh.Vector `json:"kept,omitempty"`
	// Override is the round of the last override in this history, or 0.
	Override uint64 `json:"override,omitzero"`
	// Since is when the copy first worked in it, or 0. That segment names all the shard's erased documents.
	Since int64 `json:"since,omitzero"`
}

// mostForks bounds an index. A copy from before more forks than that is taken for one of another history.
const mostForks = 4

// eraOf gives nil for a segment that release 0.4 wrote, and for a shard that had no view.
func (x *index) eraOf(p Part, segment uint64) *era {
	for i, e := range slices.Backward(x.Eras) {
		if e.Part == p && e.Segment <= segment {
			return &x.Eras[i]
		}
	}
	return nil
}

// tail is what is known of a copy at the end of a stretch.
type tail struct {
	// Worked is when it last worked, if that was earlier. A node that is cut off goes on shipping, though a neighbour may have taken its place.
	Worked int64       `json:"worked,omitzero"`
	Held   mesh.Vector `json:"held,omitzero"`
}

// tailOf is the tail of a stretch that goes on to the run's end.
func (e end) tailOf(p Part) tail {
	if t, known := e.Tails[p]; known {
		return t
	}
	return tail{Worked: e.Heard.At}
}

// tailNow is a part's at the end of the segment that is being cut.
func (c *cutter) tailNow(p Part, now, heard position) (t tail) {
	worked := cmp.Or(heard.At, now.At)
	if p != Own {
		standing := c.source.Standing(mesh.Shard(p))
		if t.Held = standing.Held; standing.Staleness > workingWithin {
			worked = min(worked, now.At-standing.Staleness.Milliseconds())
		}
	}
	if c.workedAt[p] = max(c.workedAt[p], worked, 1); c.workedAt[p] < now.At {
		t.Worked = c.workedAt[p]
	}
	return t
}

// followTimeline begins an era if the shard on the disk is on another timeline. It reports whether the shard could be read.
func (c *cutter) followTimeline(p Part, disk kv.Reader, now position, works bool, erased map[string]bool) bool {
	last, err := replica.ViewOnDisk(disk, mesh.Shard(p))
	current := c.eraOf(p, now.Segment)
	begins := current == nil || current.Timeline != last.Timeline
	if err == nil && (last.Ballot.IsZero() || !begins && (current.Since != 0 || !works)) {
		return true
	}
	var names []string
	if err == nil {
		err = disk.Keys(tombstones[p], tombstones[p].End(), func(key []byte) bool {
			names = append(names, tombstones[p].NameOf(key))
			return true
		})
	}
	if err != nil {
		slog.Warn("cannot read a shard's timeline for the backup: trying again", "part", p.String(), "error", err)
		c.source.CannotRead()
		return false
	}
	if begins {
		c.mark(p, false, now, tail{})
		c.Eras = append(c.Eras, newEra(p, now.Segment, &last))
		current = &c.Eras[len(c.Eras)-1]
		maps.DeleteFunc(erased, func(name string, _ bool) bool { return Part(mesh.ShardOf(name)) == p }) // The fork may have undone them.
	}
	if c.changed = true; works {
		current.Since = now.At
	}
	for _, name := range names {
		erased[name] = true
	}
	return true
}

func newEra(p Part, segment uint64, of *view.View) era {
	e := era{Part: p, Segment: segment, Timeline: of.Timeline, Override: of.Override.Round, Kept: map[view.Timeline]mesh.Vector{}}
	for _, fork := range of.Forks[max(len(of.Forks)-mostForks, 0):] {
		e.Kept[fork.From], _ = of.KeptOf(fork.From)
	}
	return e
}
