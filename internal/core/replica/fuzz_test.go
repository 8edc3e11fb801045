package replica

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/core/replication"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

func sampleEntry() *entry.Entry {
	edit := text.Edit{Base: mesh.Vector{1, 2, 3}, Seen: mesh.Vector{2, 2, 4}, Key: 9, Patches: []text.Patch{{At: 1, Delete: 2, Insert: "§"}}}
	edit.ID = "agent:7"
	return &entry.Entry{Kind: entry.Edit, Seen: mesh.Vector{4, 5, 6}, Doc: "contract", Edit: document.Edit{Edit: edit}}
}

func sampleRuns() []shardlog.Run {
	return []shardlog.Run{{Site: 1, After: 7, Entries: [][]byte{sampleEntry().Encode()}}}
}

func sampleSnapshot() *control {
	return &control{body: &pb.Snapshot{State: []byte("state"), Documents: []*pb.NamedDocument{{Name: "contract"}}}}
}

// FuzzMessage checks that whatever is accepted is written back in a form that reads the same.
func FuzzMessage(f *testing.F) {
	current := &view.View{Members: mesh.Everyone, NoOps: []shardlog.Dot{{Site: 2, Seq: 8}}}
	for _, m := range []message{
		&update{replication.Update{View: current, Runs: sampleRuns()}}, &fetch{}, &speculative{Run: sampleRuns()[0]}, &refusal{}, sampleSnapshot(),
		&promise{view.Promises{Proposal: &view.Proposal{Members: mesh.Everyone}, From: 5}}, &control{body: &pb.ChunkRequest{Number: 7}},
	} {
		if _, err := decodeMessage(encodeMessage(m)); err != nil {
			f.Fatalf("%T: %v", m, err)
		}
		f.Add(encodeMessage(m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := decodeMessage(data)
		if err != nil {
			return
		}
		once := encodeMessage(m)
		if again, err := decodeMessage(once); err != nil || !bytes.Equal(encodeMessage(again), once) {
			t.Fatalf("%T does not read back: %v", m, err)
		}
	})
}

// FuzzRecords gives the same bytes to the reader of every kind of row on disk.
func FuzzRecords(f *testing.F) {
	large := sampleEntry()
	large.Edit.Payload, _ = document.PackPayload(nil, document.Size{Patches: 1}, 7)
	f.Add(sampleEntry().Encode())
	f.Add(large.Encode())
	f.Add((&shardlog.Record{Runs: sampleRuns()}).Encode())
	f.Add(pb.Encode((&Status{}).Proto()))
	f.Add(must(Open(configOn(kvtest.NewDisk()))).state.Freeze(mesh.Vector{})())
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := entry.Decode(0, data); err == nil {
			if _, err := entry.Decode(0, e.Encode()); err != nil {
				t.Fatalf("an entry does not read back: %v", err)
			}
		}
		entry.Size(data)
		if status := new(pb.Status); proto.Unmarshal(data, status) == nil {
			StatusFromProto(status)
		}
		tables := tablesOf(nil, 0)
		for _, key := range [][]byte{tables.hardState, tables.View, tables.State, tables.Log.Key(1), tables.archive.Archived, tables.payloads.Key(1)} {
			disk := kvtest.NewDisk()
			disk.Commit(kv.Batch{{Key: key, Value: data}})
			if _, err := Open(configOn(disk)); err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatalf("a bad row at %q is not called damage: %v", key, err)
			}
		}
	})
}

func configOn(disk kv.Disk) Config {
	shared := NewShared(document.NewResources(1<<30, func() time.Duration { return 0 }), precedence.NewNode(0, 1, 0), Capacity{})
	return Config{Disk: disk, Board: pool.NewBoard(0, 1000), Shared: shared, Limit: 1000, Rand: rand.NewPCG(1, 2), Tuning: Standard}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func FuzzHandoff(f *testing.F) {
	f.Add(encode((&view.Handoff{Votes: view.Votes{Skipped: []view.Ballot{{Round: 1}}}, Runs: sampleRuns()}).Write))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if w := view.ReadHandoff(r); r.End() == nil {
			once := encode(w.Write)
			again := view.ReadHandoff(wire.NewReader(once))
			if !bytes.Equal(encode(again.Write), once) {
				t.Fatalf("%+v does not read back", w)
			}
		}
	})
}

func TestAnyFlippedBitSpoilsASnapshot(t *testing.T) {
	data := encodeMessage(sampleSnapshot())
	for bit := 8; bit < 8*len(data); bit++ {
		data[bit/8] ^= 1 << (bit % 8)
		if _, err := decodeMessage(data); err == nil {
			t.Errorf("bit %d went unnoticed", bit)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}
