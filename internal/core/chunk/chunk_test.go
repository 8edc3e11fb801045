package chunk

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
)

func newStore() Store { return Store{Disk: kvtest.NewDisk(), Table: kv.Table("c")} }

func writeImage(t *testing.T, s Store, doc, content string) []Ref {
	t.Helper()
	w := s.NewWriter(doc, 7)
	io.WriteString(w, content[:3])
	io.WriteString(w, content[3:])
	refs, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return refs
}

func TestAnImageReadsBackInPieces(t *testing.T) {
	s, content := newStore(), "The Seller shall indemnify the Buyer."
	refs := writeImage(t, s, "lease", content)
	got, err := io.ReadAll(s.NewReader("lease", refs))
	if len(refs) != 6 || string(got) != content || err != nil {
		t.Errorf("%d chunks read back as %q, %v", len(refs), got, err)
	}
	if _, err := io.ReadAll(s.NewReader("lease2", refs)); !errors.Is(err, ErrMissing) {
		t.Errorf("another document has these chunks too: %v", err)
	}
}

func TestOtherBytesUnderAChunksNameAreNoticed(t *testing.T) {
	s := newStore()
	id := ID{"lease", RefOf(History, []byte("30 days"))}
	var batch kv.Batch
	s.Put(&batch, id, []byte("90 days"))
	s.Disk.Commit(batch)
	if _, err := s.Get(id); !errors.Is(err, ErrMissing) {
		t.Errorf("got %v", err)
	}
}

func TestDeletingOldImagesLeavesAllElse(t *testing.T) {
	s := newStore()
	old, current := writeImage(t, s, "lease", "shared old text"), writeImage(t, s, "lease", "shared new text")
	other := writeImage(t, s, "lease-2", "shared old text")
	ref, data := Compress([]byte(strings.Repeat("history ", 100)))
	var batch kv.Batch
	s.Put(&batch, ID{"lease", ref}, data)
	s.Disk.Commit(batch)

	batch = nil
	s.DeleteOtherImages(&batch, "lease", current)
	s.Disk.Commit(batch)
	for id, want := range map[ID]bool{{"lease", old[0]}: true, {"lease", old[1]}: false, {"lease", current[1]}: true, {"lease-2", other[1]}: true} {
		if has, _ := s.Has(id); has != want {
			t.Errorf("chunk %x of %s is there: %v", id.Hash[:4], id.Doc, has)
		}
	}
	if raw, err := s.GetRaw(ID{"lease", ref}); err != nil || !bytes.HasPrefix(raw, []byte("history ")) || len(data) >= len(raw) {
		t.Errorf("the history is %d bytes from %d, %v", len(raw), len(data), err)
	}
}
