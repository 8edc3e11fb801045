//go:build faults

package store

import (
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// withFaults obeys the file named by QUILLMESH_DISK_FAULTS, which may change at any time:
//
//	slow 200ms   every sync takes that much longer
//	full         creating or writing a file fails with ENOSPC
//	failing      so does every sync, and all with EIO
//	hung         no read, write or sync returns
//	hung-reads   no read returns, though writes and syncs do
//	short        the file system says that it has next to no room, though writes still succeed
//
// An empty or missing file means a sound disk.
// The tag lets a check break a real process's disk. It is off so that no file can do that to a released program; turn it on for verify's disk
// faults, as "make soak" does. Its gain was not measured; see journal/decisions/disk.md.
func withFaults(fs vfs.FS) vfs.FS {
	control := os.Getenv("QUILLMESH_DISK_FAULTS")
	if control == "" {
		return fs
	}
	disk := &faultyDisk{control: control}
	return faultyFS{errorfs.Wrap(fs, errorfs.InjectorFunc(disk.inject)), disk}
}

// faultyFS covers the files that errorfs leaves sound: reused ones, which soon are all of the WAL's.
type faultyFS struct {
	vfs.FS
	disk *faultyDisk
}

func (fs faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if fs.disk.currentOrders() == "short" {
		usage.AvailBytes = 1 << 20
	}
	return usage, err
}

func (fs faultyFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.ReuseForWrite(old, name, category)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(f, errorfs.InjectorFunc(fs.disk.inject)), nil
}

type faultyDisk struct {
	control string

	mu     sync.Mutex
	readAt time.Time
	orders string
}

func (d *faultyDisk) currentOrders() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.readAt) > 20*time.Millisecond {
		content, _ := os.ReadFile(d.control)
		d.orders, d.readAt = strings.TrimSpace(string(content)), time.Now()
	}
	return d.orders
}

func (d *faultyDisk) inject(op errorfs.Op) error {
	reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
	for d.currentOrders() == "hung" || reads && d.currentOrders() == "hung-reads" {
		time.Sleep(20 * time.Millisecond)
	}
	syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
	grows := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
	switch fault, argument, _ := strings.Cut(d.currentOrders(), " "); {
	case fault == "slow" && syncs:
		delay, _ := time.ParseDuration(argument)
		time.Sleep(delay)
	case fault == "full" && grows:
		return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
	case fault == "failing" && (grows || syncs):
		return &os.PathError{Op: "write", Path: op.Path, Err: syscall.EIO}
	}
	return nil
}
