package replica

import (
	"bytes"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

func samplePayload() *payload {
	body := encode(func(w *wire.Writer) { writePatches(w, sampleEntry().edit.Patches) })
	return &payload{row: 5, size: len(body), buffer: withHeadroom(body)}
}

// An edit may be logged while a slow disk is still writing its payload.
func TestARecordRefersOnlyToAStoredPayload(t *testing.T) {
	p := samplePayload()
	r, whole := &Replica{payloads: payloads{p}}, p.join(sampleEntry().encodeHead(0))
	for _, p.stored = range []bool{false, true} {
		runs := []shardlog.Run{{Entries: [][]byte{whole}}}
		r.stubRecord(runs)
		if _, _, isStub := readStub(runs[0].Entries[0]); isStub != p.stored {
			t.Errorf("stored is %v, and stub is %v", p.stored, isStub)
		}
		if err := r.unstubRecord(1, runs); err != nil || !bytes.Equal(runs[0].Entries[0], sampleEntry().encode()) {
			t.Errorf("it reads back as %q, %v", runs[0].Entries[0], err)
		}
	}
}

// An edit that a meeting cut is logged again, while its first entry may still be in use.
func TestASecondEntryLeavesTheFirstAlone(t *testing.T) {
	p, again := samplePayload(), sampleEntry()
	again.seen[0]++
	first, second := p.join(sampleEntry().encodeHead(0)), p.join(again.encodeHead(0))
	if !bytes.Equal(first, sampleEntry().encode()) || !bytes.Equal(second, again.encode()) {
		t.Errorf("the entries are %q and %q", first, second)
	}
}

func TestALargeEditHasTheUsualKey(t *testing.T) {
	s := seal{secret: view.Secret{1, 2}}
	edit := &Edit{ID: "a:1", Patches: []text.Patch{{At: 3, Insert: strings.Repeat("shall ", wire.Piece)}}}
	patches, base := encode(func(w *wire.Writer) { writePatches(w, edit.Patches) }), mesh.Vector{1, 2, 3}
	if got, want := s.keyOfEncoded(edit, base, patches), s.key(edit, base); got != want {
		t.Errorf("its key is %x, not %x", got, want)
	}
}

func TestThereIsRoomForEverySitesRationOfPastes(t *testing.T) {
	const rationed = 5
	r := &Replica{}
	for name := range uint64(mesh.Sites * rationed) {
		p := r.expect(1 + name)
		if p == nil {
			t.Fatalf("there is room for only %d", name)
		}
		p.size = 16 << 20
	}
}
