package reconciler

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

const (
	// flushEvery gathers what happens to many shards at once into one line.
	flushEvery = time.Second
	// waitWorthTelling outlasts an ordinary view change.
	waitWorthTelling = 2 * time.Second
)

// eventLog logs what happens to this node's replicas.
type eventLog struct {
	log       *slog.Logger
	directory *directory.Directory
	pending   map[line]*occurrence
	writtenAt mesh.Instant
	shards    [mesh.Shards]remembered
}

type line struct {
	level   slog.Level
	message string
}

type occurrence struct {
	shards placement.Set
	err    error // the first
}

// remembered is what the event log last saw of a shard.
type remembered struct {
	hosted, backfilling bool
	members             mesh.SiteSet
	retired             bool
	timeline            view.Timeline // the trunk of the last view that it installed
	snapshots           uint64
	waitingSince        mesh.Instant
	toldWait            string
}

func (e *eventLog) note(level slog.Level, message string, shard mesh.Shard, err error) {
	if e.pending == nil {
		e.pending = map[line]*occurrence{}
	}
	key := line{level, message}
	if e.pending[key] == nil {
		e.pending[key] = &occurrence{err: err}
	}
	e.pending[key].shards = e.pending[key].shards.With(shard)
}

func (e *eventLog) flush(now mesh.Instant, conditionOf func(mesh.Shard) *replica.Condition) {
	if now.Sub(e.writtenAt) < flushEvery {
		return
	}
	e.writtenAt = now
	for shard := range placement.All.Each() {
		e.observe(shard, conditionOf(shard), now)
	}
	for key, o := range e.pending {
		attributes := []any{"shards", Describe(o.shards)}
		if o.err != nil {
			attributes = append(attributes, "error", o.err)
		}
		e.log.Log(context.Background(), key.level, key.message, attributes...)
	}
	clear(e.pending)
}

// observe takes the condition of the replica that is current here, or nil.
func (e *eventLog) observe(shard mesh.Shard, condition *replica.Condition, now mesh.Instant) {
	was := &e.shards[shard]
	tell := func(format string, args ...any) { e.note(slog.LevelInfo, fmt.Sprintf(format, args...), shard, nil) }
	if condition == nil {
		if was.hosted {
			tell("no longer hosting")
		}
		*was = remembered{}
		return
	}
	if !was.hosted {
		was.hosted = true
		tell("hosting")
	}
	status := e.directory.OwnStatus(shard)
	if status.Open && status.Members != was.members {
		was.members = status.Members
		tell("in a view of %s", strings.Join(e.directory.SiteNames(status.Members), ", "))
	}
	if status.Installed {
		if was.timeline != 0 && was.timeline != status.State.Trunk() {
			e.note(slog.LevelWarn, "two sites restarted together, or there was an override: if both were on old or empty disks, edits that only they held are lost", shard, nil)
		}
		was.timeline = status.State.Trunk()
	}
	if status.Retired && !was.retired {
		tell("retired %s", e.directory.SiteNames(mesh.Everyone &^ status.Members)[0])
	}
	if condition.SnapshotsInstalled > was.snapshots {
		tell("caught up by snapshot")
	}
	if was.backfilling && condition.Backfilled {
		tell("backfill done")
	}
	was.retired, was.snapshots, was.backfilling = status.Retired, condition.SnapshotsInstalled, condition.Serving && !condition.Backfilled
	switch {
	case condition.Waiting == "":
		if was.toldWait != "" {
			tell("acknowledging edits again")
		}
		was.waitingSince, was.toldWait = 0, ""
	case was.waitingSince == 0:
		was.waitingSince = now
	case now.Sub(was.waitingSince) >= waitWorthTelling && condition.Waiting != was.toldWait:
		was.toldWait = condition.Waiting
		e.note(slog.LevelWarn, "waiting: "+condition.Waiting, shard, nil)
	}
}

// Describe names a few shards, and counts many.
func Describe(shards placement.Set) string {
	if shards.Len() > 4 {
		return fmt.Sprintf("%d of %d", shards.Len(), mesh.Shards)
	}
	var names []string
	for shard := range shards.Each() {
		names = append(names, fmt.Sprint("#", shard))
	}
	return strings.Join(names, " ")
}
