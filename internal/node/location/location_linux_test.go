package location

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestARenamedDirectoryIsToldFromACopy(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.Mkdir("data", 0o700); err != nil {
		t.Fatal(err)
	}
	first := Of("data", ":7501")
	if err := os.WriteFile("data/log", nil, 0o600); err != nil || Of("data", ":7501") != first {
		t.Fatalf("use has changed its location: %v", err)
	}
	if err := errors.Join(os.Rename("data", "renamed"), os.CopyFS("data", os.DirFS("renamed"))); err != nil {
		t.Fatal(err)
	}
	if renamed := Of("renamed", ":7502"); renamed.Inode != first.Inode || renamed.Path == first.Path || renamed.Address == first.Address {
		t.Errorf("%+v, renamed and at another address, is %+v", first, renamed)
	}
	if copied := Of("data", ":7501"); copied.Inode == first.Inode || copied.Path != first.Path {
		t.Errorf("a copy in the place of %+v is %+v", first, copied)
	}
}

func TestACopyHasNoFileFromBeforeItWasTaken(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.MkdirAll("data/store", 0o700), os.WriteFile("data/store/log", nil, 0o600), os.Symlink("data", "link")); err != nil {
		t.Fatal(err)
	}
	started := time.Now()
	time.Sleep(50 * time.Millisecond) // The kernel dates files by a coarse clock.
	if err := os.CopyFS("copy", os.DirFS("data")); err != nil {
		t.Fatal(err)
	}
	if !HasFileFrom("data", started) || !HasFileFrom("link", started) {
		t.Error("the original is taken for a copy")
	}
	if HasFileFrom("copy", started) != birthOf("copy").IsZero() {
		t.Error("the copy is misjudged")
	}
}
