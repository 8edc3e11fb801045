package document

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
)

// watchedDisk tells of each value that is read.
type watchedDisk struct {
	kv.Disk
	onGet func()
}

func (d *watchedDisk) Get(key []byte) ([]byte, error) {
	d.onGet()
	return d.Disk.Get(key)
}

func TestALoadGivesUpWhenItsSetIsClosed(t *testing.T) {
	r := newRig(t, 1<<30)
	for i := range 10 {
		r.apply("lease", fmt.Sprint("w:", i), text.Patch{Insert: "words "})
		r.save()
	}
	disk := &watchedDisk{r.tables.Disk, func() {}}
	r.open(disk, 1<<30)
	d := r.Get("lease")
	r.Text(d, d.version)
	r.StartJobs()
	segments := 0
	disk.onGet = func() {
		segments++
		r.Close()
	}
	r.jobs.Run(t) // An error would stop a replica that has only installed a snapshot.
	if segments != 1 {
		t.Errorf("the load went on to read %d segments", segments)
	}
}

func TestALoadThatFailedIsTriedAgainThoughItsDocumentIsNeverIdle(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "30 days"})
	r.save()
	disk := &watchedDisk{r.tables.Disk, func() {}}
	r.open(disk, 1<<30)
	r.Get("lease")
	disk.onGet = func() { panic("once") }
	if got := r.read("lease"); got == "30 days" {
		t.Fatal("the load did not fail")
	}
	disk.onGet = func() {}
	for range 60 {
		r.read("lease")
		r.pass(time.Second)
	}
	if got := r.read("lease"); got != "30 days" {
		t.Errorf("a minute later it reads %.60q", got)
	}
}
