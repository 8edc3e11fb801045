package document

import (
	"fmt"
	"testing"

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
