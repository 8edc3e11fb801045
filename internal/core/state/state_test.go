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
	"quillmesh.dev/quillmesh/internal/mesh"
)

type nobody struct{ document.Listener }

func (nobody) Available()        {}
func (nobody) Wants(string) bool { return false }

func open(t *testing.T) *Machine {
	disk := kvtest.NewDisk()
	m, err := Open(Config{
		Account: pool.NewAccount(0, 0, 1000),
		Docs: document.Config{
			Tables: document.Tables{Disk: disk, Records: kv.Table("d"), Gaps: kv.Table("g"), Listing: kv.Table("n"), Changes: kv.Table("C"), Tombstones: kv.Table("x"), Erasing: kv.Table("y")},
			Node:   document.NewResources(1<<30, func() time.Duration { return 0 }), Listener: nobody{},
		},
		Archive: dedup.Config{Tables: dedup.Tables{Disk: disk, Archived: kv.Table("a")}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAnEditThatItsRecordHoldsIsOnlyCounted(t *testing.T) {
	m := open(t)
	for _, id := range []string{"a:1", "a:2", "a:3", "b:1"} {
		e := &entry.Entry{Kind: entry.Edit, Doc: "lease"}
		if e.Edit.ID = id; id == "b:1" {
			e.Edit.Asks, e.InRecord, e.LaterEdits = true, true, 1
		}
		m.ReserveID(e, 0, m.Applied()[0]+1)
		if err := m.Apply(0, e); err != nil || e.Payer != e.Record {
			t.Fatalf("%s is not charged: %v", id, err)
		}
	}
	if version := m.Docs.Get("lease").Version(); version != (mesh.Vector{3}) {
		t.Errorf("the document has the version %v", version)
	}
	for edits := range uint64(3) {
		if m.Decider.Decided("lease", mesh.Vector{edits}); m.Decider.Asked("lease") != (edits < 2) {
			t.Errorf("the second edit asks, and a decision on %d edits leaves asked as %v", edits, edits >= 2)
		}
	}
}

// Its erasure may come later in the logs, and until then a reader would see the text with that edit left out.
func TestARedactedEditErasesItsDocumentAtOnce(t *testing.T) {
	m := open(t)
	if err := m.Apply(1, &entry.Entry{Kind: entry.Edit, Doc: "lease", Redacted: true}); err != nil || !m.Docs.Erased("lease") {
		t.Errorf("the document is not erased: %v", err)
	}
}
