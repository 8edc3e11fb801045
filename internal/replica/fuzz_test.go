package replica

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/s2"

	"quillmesh.dev/quillmesh/internal/core/replication"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

func sampleEntry() *entry {
	return &entry{
		kind: kindEdit, seen: mesh.Vector{4, 5, 6}, doc: "contract", id: "agent:7",
		edit: text.Edit{Base: mesh.Vector{1, 2, 3}, Seen: mesh.Vector{2, 2, 4}, Key: 9, Patches: []text.Patch{{At: 1, Delete: 2, Insert: "§"}}},
	}
}

func sampleRuns() []shardlog.Run {
	return []shardlog.Run{{Site: 1, After: 7, Entries: [][]byte{sampleEntry().encode()}}}
}

func sampleSnapshot() *snapshot {
	return &snapshot{tail: sampleRuns(), state: []byte("state"), docs: []savedDocument{{"contract", []byte("row"), []byte("image")}}}
}

// FuzzMessage checks that whatever is accepted is written back in a form that reads the same.
func FuzzMessage(f *testing.F) {
	epoch := &view.View{Members: mesh.Everyone, NoOps: []shardlog.Dot{{Site: 2, Seq: 8}}}
	for _, m := range []message{
		&update{replication.Update{View: epoch, Runs: sampleRuns()}}, &fetch{}, &ahead{7, []byte{0}}, &kept{7}, &drafts{Run: sampleRuns()[0]}, &refusal{}, &snapshotWanted{}, sampleSnapshot(),
		&promise{view.Promises{Proposal: &view.Proposal{Members: mesh.Everyone}, From: 5}}, &receiptsWanted{}, &receipts{chunks: [mesh.Sites][][]byte{{{1}}}},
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
	r := &Replica{}
	blank, receipts := r.blankState(), []*receipt{receiptOf(sampleEntry(), 1, 8)}
	doc := document{window: window{marks: []mark{{}}}, writers: writers{used: map[string]numbers{"agent": {highest: 7}}}}
	f.Add(sampleEntry().encode())
	f.Add((&shardlog.Record{Runs: sampleRuns()}).Encode())
	f.Add(blank.freeze()())
	f.Add(encode((&Status{}).Write))
	f.Add(encode(func(w *wire.Writer) { doc.writeRow(w, 0) }))
	f.Add(s2.Encode(nil, encode(func(w *wire.Writer) { writeReceipts(w, receipts) })))
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := decodeEntry(0, data); err == nil {
			if _, err := decodeEntry(0, e.encode()); err != nil {
				t.Fatalf("an entry does not read back: %v", err)
			}
		}
		_, _ = shardlog.DecodeRecord(data)
		_, _ = decodeChunk(0, data)
		state := r.blankState()
		state.read(wire.NewReader(data))
		ReadStatus(wire.NewReader(data))
		view.ReadHardState(wire.NewReader(data))
		row := wire.NewReader(data)
		_, _, _, _ = row.Vector(), readWindow(row, 0), readWriters(row), readForks(row)
	})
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

// FuzzVersion checks that only the very string that was issued, for that document, is accepted.
func FuzzVersion(f *testing.F) {
	s := seal{secret: view.Secret{1, 2}}
	issued := s.version("contract", version{mesh.Vector{1, 300, 1 << 40}, 1 << 31})
	f.Add("contract", issued)
	f.Add("contract2", issued)
	f.Add("contract", issued[:8]+"\n"+issued[8:])
	f.Add("contract", "")
	f.Fuzz(func(t *testing.T, doc, version string) {
		if _, ok := s.parse(doc, version); ok != (doc == "contract" && version == issued) {
			t.Fatalf("version %q of %q: accepted is %v", version, doc, ok)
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

func TestCountedIDs(t *testing.T) {
	for id, want := range map[string]bool{
		"a:0": true, "a:b:17": true, ":5": true, "a:18446744073709551615": true,
		"a:007": false, "a:": false, "17": false, "a:+1": false, "a:1_0": false, "a:18446744073709551616": false,
	} {
		if _, _, counted := splitID(id); counted != want {
			t.Errorf("%q: counted is %v", id, counted)
		}
	}
}
