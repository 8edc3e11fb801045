package document

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
)

// An empty text needs no load, so its edits can be in a job before its gap is filled.
func TestAnEmptyDocumentIsEditedJustAfterASnapshot(t *testing.T) {
	r := newRig(t, 1<<30)
	r.Create("lease", r)
	r.read("lease")
	adoption, err := r.tables.Adopt([]*pb.NamedDocument{{Name: "lease", Document: &pb.Document{}}})
	if err != nil {
		t.Fatal(err)
	}
	var batch kv.Batch
	adoption.AddTo(&batch)
	r.tables.Disk.Commit(batch)
	old := r.Set
	r.restart()
	r.Inherit(old)

	r.Text(r.Get("lease"), r.Get("lease").version)
	r.apply("lease", "w:1", text.Patch{Insert: "Rent"})
	r.StartJobs()
	r.TextArrived("lease", Manifest{})
	r.settle()
	if got := r.read("lease"); got != "Rent" {
		t.Errorf("it reads %q", got)
	}
}
