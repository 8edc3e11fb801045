package state

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
)

type nobody struct{ document.Listener }

func (nobody) Available() {}

// Its erasure may come later in the logs, and until then a reader would see the text with that edit left out.
func TestARedactedEditErasesItsDocumentAtOnce(t *testing.T) {
	disk := kvtest.NewDisk()
	m, err := Open(Config{
		Account: pool.NewAccount(0, 0, 1000),
		Docs: document.Config{
			Tables: document.Tables{Disk: disk, Records: kv.Table("d"), Gaps: kv.Table("g"), Tombstones: kv.Table("x"), Erasing: kv.Table("y")},
			Node:   document.NewResources(1<<30, func() time.Duration { return 0 }), Listener: nobody{},
		},
		Archive: dedup.Config{Tables: dedup.Tables{Disk: disk, Archived: kv.Table("a")}},
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := m.Apply(1, &entry.Entry{Kind: entry.Edit, Doc: "lease", Redacted: true}); err != nil || !m.Docs.Erased("lease") {
		t.Errorf("the document is not erased: %v", err)
	}
}
