//go:build faults

package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFaultsReachAReusedFile(t *testing.T) {
	control := filepath.Join(t.TempDir(), "faults")
	t.Setenv("QUILLMESH_DISK_FAULTS", control)
	if err := os.WriteFile(control, []byte("failing"), 0o600); err != nil {
		t.Fatal(err)
	}
	disk := vfs.NewMem()
	if _, err := disk.Create("old", vfs.WriteCategoryUnspecified); err != nil {
		t.Fatal(err)
	}
	f, err := withFaults(disk).ReuseForWrite("old", "new", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if err := f.SyncData(); !errors.Is(err, syscall.EIO) {
		t.Errorf("its sync returned %v", err)
	}
}
