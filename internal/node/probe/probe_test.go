package probe

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// Every message ever sent may be delivered at any later step, any number of times.
func TestStatusesAreNeverOlderThanThePing(t *testing.T) {
	const shards = 3
	reported := 0
	stateOf := func(name uint64) uint64 { return 1 + name/40 } // It changes more seldom than the rest.
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		recent := func(n int) int { return max(0, n-1-random.IntN(5)) }
		board, tracker := NewBoard(1), NewTracker(1)
		var pings []Ping
		var pongs []Pong
		var current [shards]uint64         // a status is named by the step that posted it
		ended := map[uint64]mesh.Instant{} // when each stopped being its replica's
		for now := mesh.Instant(2); now < 400; now++ {
			shard := mesh.Shard(random.IntN(shards))
			switch n := random.IntN(100); {
			case n < 20:
				ended[current[shard]], current[shard] = now, uint64(now)
				status := named(uint64(now))
				status.State.Incarnation = stateOf(status.Incarnation)
				board.Post(shard, status)
			case n < 23:
				ended[current[shard]], current[shard] = now, 0
				board.Withdraw(shard)
			case n < 25:
				for _, status := range current {
					ended[status] = now
				}
				board, current = NewBoard(uint64(now)), [shards]uint64{}
			case n < 26:
				tracker = NewTracker(uint64(now))
			case n < 50:
				pings = append(pings, tracker.Ping(now, placement.Set(random.IntN(1<<shards)|random.IntN(1<<shards)), 0))
			case n < 75 && len(pings) > 0:
				pongs = append(pongs, board.Answer(pings[recent(len(pings))]))
			case len(pongs) > 0:
				tracker.Take(pongs[recent(len(pongs))])
			}
			if status, ok := tracker.Status(shard); ok {
				if reported++; status.State.Incarnation != stateOf(status.Incarnation) {
					t.Fatalf("seed %d: status %d has the state %d", seed, status.Incarnation, status.State.Incarnation)
				}
				if end, over := ended[status.Incarnation]; status.Incarnation == 0 || over && end < tracker.Sent() {
					t.Fatalf("seed %d: status %d ended at %d, but answers a ping of %d", seed, status.Incarnation, end, tracker.Sent())
				}
			}
		}
	}
	if reported < 100_000 {
		t.Errorf("only %d statuses were reported", reported)
	}
}

func TestIdleShardsAddNothingToAPong(t *testing.T) {
	board, tracker := NewBoard(1), NewTracker(2)
	for shard := range placement.All.Each() {
		board.Post(shard, named(7))
	}
	tracker.Take(board.Answer(tracker.Ping(1, placement.All, 0)))
	board.Post(9, named(8))
	pong := board.Answer(tracker.Ping(2, placement.All, 0))
	if len(pong.Statuses) != 1 || !tracker.Take(pong) {
		t.Fatalf("after one change the pong was %+v", pong)
	}
	if status, ok := tracker.Status(63); !ok || status.Incarnation != 7 {
		t.Errorf("an idle shard's status is %+v, %v", status, ok)
	}
}

// A pong that is late has every shard grade its sender anew.
func TestAPongDoesNotRepeatStatesThatHaveNotChanged(t *testing.T) {
	board, tracker := NewBoard(1), NewTracker(2)
	var sizes []int
	for name := range uint64(2) {
		status := named(1 + name)
		status.State.Incarnation, status.State.Disks = 7, [mesh.Sites]uint64{1, 2, 3}
		for shard := range placement.All.Each() {
			board.Post(shard, status)
		}
		data := pb.Encode(board.Answer(tracker.Ping(mesh.Instant(name), placement.All, 0)).Proto())
		pong, err := decodePong(data)
		tracker.Take(pong)
		if got, _ := tracker.Status(63); err != nil || *got != status {
			t.Fatalf("the status came as %+v, %v", got, err)
		}
		sizes = append(sizes, len(data)-mesh.Shards*len(status.Proto().Progress))
	}
	if sizes[1] > sizes[0]/4 {
		t.Errorf("besides the progress, the pongs took %v bytes", sizes)
	}
}

func decodePong(data []byte) (Pong, error) {
	var m pb.Pong
	if err := proto.Unmarshal(data, &m); err != nil {
		return Pong{}, err
	}
	return PongFromProto(&m)
}

func FuzzReadPong(f *testing.F) {
	f.Add(pb.Encode(Pong{Changed: 4, Statuses: []replica.Status{named(1)}}.Proto()))
	f.Fuzz(func(t *testing.T, b []byte) {
		pong, err := decodePong(b)
		if err != nil {
			return
		}
		NewTracker(pong.Ping.Run).Take(pong)
		if again, err := decodePong(pb.Encode(pong.Proto())); err != nil || !reflect.DeepEqual(pong, again) {
			t.Fatalf("%+v came back as %+v", pong, again)
		}
	})
}

func named(n uint64) replica.Status {
	return replica.Status{Progress: replica.Progress{Incarnation: n}}
}
