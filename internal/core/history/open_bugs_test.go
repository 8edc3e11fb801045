package history

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/pb"
)

func TestBugATimeAfterTheLastExpiredEditIsNotHeld(t *testing.T) {
	known.Bug(t, "OPS-3", "a second before the only edit that is kept gives")
	r := newRig(t, 0)
	for isInImage := false; !isInImage; { // Only what an image has made needless can expire.
		if r.edit("ann", 0); len(r.made) > 200 {
			t.Fatal("no image has all the edits")
		}
		r.load(r.text.Version())
		r.checkpoint()
		r.pass(0)
		r.checkpoint()
		record, err := r.tables.Record(r.doc.Name())
		r.must(err)
		isInImage = pb.Vector(record.GetManifest().GetImageVersion()) == r.text.Version()
	}
	idle := r.text.Version()
	r.reader()
	r.pass(2 * keep)
	r.pass(11 * time.Minute)
	if left := r.list(r.reader(), Query{}); len(left) > 0 {
		t.Fatalf("%d entries have not expired", len(left))
	}
	before := r.clock.Wall.UnixMilli()
	r.pass(time.Second)
	r.editMany(1)
	if version, err := r.reader().VersionAt(before); version != idle || err != nil {
		t.Errorf("a second before the only edit that is kept gives %v, and not %v: %v", version, idle, err)
	}
}
