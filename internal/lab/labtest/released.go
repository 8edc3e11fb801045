package labtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// The last release, from which a cluster must upgrade one node at a time. Each release puts itself here.
const (
	ReleasedCommit = "51d006aad9f5c5761703d28b7709ab24c6486646"
	ReleasedName   = "0.4.0"
	ReleasedFormat = 13
)

// baseFormatCommit is release 0.3.1, the last whose clusters begin in wire.BaseFormat.
const baseFormatCommit = "624dc21e08c7a7f696845236ca67382eb4c52b39"

var (
	released     = sync.OnceValues(func() (string, error) { return buildCommit(ReleasedCommit) })
	ofBaseFormat = sync.OnceValues(func() (string, error) { return buildCommit(baseFormatCommit) })
)

// Released builds the last release's quillmesh from the repository's history, and returns its path.
func Released(t testing.TB) string {
	t.Helper()
	return mustBuild(t, released)
}

// OfBaseFormat is Released for release 0.3.1. It is for tests of what a cluster does while format 13 is still off.
func OfBaseFormat(t testing.TB) string {
	t.Helper()
	return mustBuild(t, ofBaseFormat)
}

func mustBuild(t testing.TB, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// buildCommit keeps its result in the module's .bin folder, where later runs find it.
func buildCommit(commit string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	path := filepath.Join(root, ".bin", fmt.Sprintf("quillmesh-%.8s", commit))
	unlock, err := lockBeside(path)
	if err != nil {
		return "", err
	}
	defer unlock()
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	source, err := os.MkdirTemp("", "quillmesh-released")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	archive, unfinished := filepath.Join(source, "source.tar"), path+".unfinished"
	if err := runIn(root, "git", "archive", "--output", archive, commit); err != nil {
		return "", fmt.Errorf("this test builds commit %.8s, and so needs a clone with the whole history "+
			`(in a shallow one, run "git fetch --unshallow"): %w`, commit, err)
	}
	if err := runIn(source, "tar", "-xf", archive); err != nil {
		return "", err
	}
	if err := runIn(source, "go", "build", "-buildvcs=false", "-o", unfinished, "./cmd/quillmesh"); err != nil {
		return "", err
	}
	return path, os.Rename(unfinished, path)
}

func runIn(dir, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, output)
	}
	return nil
}
