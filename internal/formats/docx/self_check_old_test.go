package docx

import (
	"bytes"
	"encoding/gob"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// sheetsOfFormat11 reads one of that package's samples: an import of release 0.2, and its versions after random edits.
func sheetsOfFormat11(t *testing.T, path string) (all []*sheet.Sheet) {
	var records []struct {
		Image   []byte
		Pending format11.Pending
	}
	unpacked, err := zstd.NewReader(strings.NewReader(readFile(t, path)))
	if err != nil {
		t.Fatal(err)
	}
	defer unpacked.Close()
	if err := gob.NewDecoder(unpacked).Decode(&records); err != nil {
		t.Fatal(err)
	}
	for _, r := range records {
		d, err := text.Decode(r.Image)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, format11.Sheet(pins.At(d.Freeze(), d.Version()), r.Pending))
	}
	return all
}

func TestTheSelfCheckPassesWhatAnEarlierReleaseImported(t *testing.T) {
	paths, _ := filepath.Glob("../../core/structure/format11/testdata/*.zst")
	if len(paths) == 0 {
		t.Fatal("there are no samples")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			for i, s := range sheetsOfFormat11(t, path) {
				var file bytes.Buffer
				if err := Export(t.Context(), &file, Document{Sheet: s}, Clean); err != nil {
					t.Fatalf("version %d: %v", i, err)
				}
				if fault, err := CheckExport(t.Context(), file.Bytes(), s, unlimited); fault != "" || err != nil {
					t.Errorf("version %d: %s %v", i, fault, err)
				}
			}
		})
	}
}
