package node

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/placement"
)

const (
	// diaryEvery gathers what befalls many shards at once into one line.
	diaryEvery = time.Second
	// waitWorthTelling outlasts an ordinary meeting.
	waitWorthTelling = 2 * time.Second
)

// diary logs what happens to this node's replicas.
type diary struct {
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

// remembered is what the diary last saw of a shard.
type remembered struct {
	hosted, backfilling bool
	roster              mesh.Roster
	retired             bool
	snapshots           uint64
	waitingSince        mesh.Instant
	toldWait            string
}

func (d *diary) note(level slog.Level, message string, shard mesh.Shard, err error) {
	if d.pending == nil {
		d.pending = map[line]*occurrence{}
	}
	e := line{level, message}
	if d.pending[e] == nil {
		d.pending[e] = &occurrence{err: err}
	}
	d.pending[e].shards = d.pending[e].shards.With(shard)
}

func (d *diary) write(n *Node) {
	now := n.steward.scene.Now
	if now.Sub(d.writtenAt) < diaryEvery {
		return
	}
	d.writtenAt = now
	for shard := range placement.All.Each() {
		d.observe(n, shard, now)
	}
	for e, o := range d.pending {
		attributes := []any{"shards", describe(o.shards)}
		if o.err != nil {
			attributes = append(attributes, "error", o.err)
		}
		slog.Log(context.Background(), e.level, e.message, attributes...)
	}
	clear(d.pending)
}

func (d *diary) observe(n *Node, shard mesh.Shard, now mesh.Instant) {
	was, h := &d.shards[shard], n.hosts[shard].Load()
	tell := func(format string, args ...any) { d.note(slog.LevelInfo, fmt.Sprintf(format, args...), shard, nil) }
	if h == nil {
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
	condition, status := h.Condition(), n.ownStatus(shard)
	if status.Open && status.Members != was.roster {
		was.roster = status.Members
		tell("in an epoch of %s", strings.Join(n.namesOf(status.Members), ", "))
	}
	if status.Retired && !was.retired {
		tell("retired %s", n.namesOf(mesh.Everyone &^ status.Members)[0])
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
		d.note(slog.LevelWarn, "waiting: "+condition.Waiting, shard, nil)
	}
}

// describe names a few shards, and counts many.
func describe(shards placement.Set) string {
	if shards.Len() > 4 {
		return fmt.Sprintf("%d of %d", shards.Len(), mesh.Shards)
	}
	var names []string
	for shard := range shards.Each() {
		names = append(names, fmt.Sprint("#", shard))
	}
	return strings.Join(names, " ")
}
