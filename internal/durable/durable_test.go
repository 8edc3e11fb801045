package durable

import (
	"os"
	"slices"
	"testing"
)

func TestAFileAndEachNewNameAboveItAreSynced(t *testing.T) {
	t.Chdir(t.TempDir())
	var synced []string
	defer func() { syncFile = (*os.File).Sync }()
	syncFile = func(file *os.File) error {
		synced = append(synced, file.Name())
		return nil
	}
	if err := WriteFile("firm/east/node.key", []byte("key"), 0o600); err != nil {
		t.Fatal(err)
	}
	if want := []string{".", "firm", "firm/east/node.key", "firm/east"}; !slices.Equal(synced, want) {
		t.Errorf("synced %q, want %q", synced, want)
	}
}
