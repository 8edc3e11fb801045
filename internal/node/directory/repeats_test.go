package directory

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/probe"
)

const everyShard = ^placement.Set(0)

func busyPong(waiting placement.Set) probe.Pong {
	return probe.Pong{Ping: probe.Ping{Run: 1, For: waiting}, Statuses: make([]replica.Status, mesh.Shards)}
}

func TestOnlyALinkThatHasJustComeUpSkipsPongs(t *testing.T) {
	var c Peer
	now := mesh.Instant(0)
	for range 2 {
		if c.repeats(busyPong(everyShard), now) || !c.repeats(busyPong(everyShard), now) {
			t.Error("a burst of pings should get one answer")
		}
		for up := now; now.Sub(up) < time.Minute; now = now.Add(ProbeEvery) {
			if c.repeats(busyPong(everyShard), now) && now.Sub(up) > 10*time.Second {
				t.Fatalf("a ping went unanswered after %v", now.Sub(up))
			}
		}
		now = now.Add(2 * time.Second) // The link is cut.
	}
}

func TestOneShardsProbeDoesNotStandForAll(t *testing.T) {
	var c Peer
	if c.repeats(busyPong(1), 0) || c.repeats(busyPong(everyShard), 0) {
		t.Error("replicas that wait for an answer got none")
	}
}

func TestLongPongsAreSpacedOutOnlyWhileTheyAreNotGettingThrough(t *testing.T) {
	const pings = 100
	for lag, want := range map[uint64][2]int{3: {pings, pings}, 30: {pings / 10, pings / 4}} {
		var c Peer
		answered := 0
		for i := range uint64(pings) {
			pong := busyPong(everyShard)
			pong.At.Changes, pong.Ping.Since.Changes = i+lag, i
			if !c.repeats(pong, mesh.Instant(time.Duration(i)*ProbeEvery)) {
				answered++
			}
		}
		if answered < want[0] || answered > want[1] {
			t.Errorf("with pongs %d rounds late, %d pings of %d were answered", lag, answered, pings)
		}
	}
}
