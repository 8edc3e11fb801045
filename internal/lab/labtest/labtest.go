// Package labtest starts lab clusters for tests.
package labtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// Start starts a cluster that is ready, and ends it with the test. Binary and Dir may be left empty.
func Start(t testing.TB, config lab.Config) *lab.Cluster {
	t.Helper()
	c := New(t, config)
	if err := c.Nodes.Start(); err != nil {
		t.Fatal(err)
	}
	WaitReady(t, c.Nodes)
	return c
}

// New is Start without starting any node. A node that is found crashed at the end fails the test,
// unless it is named in mayCrash. A test that fails prints the end of every node's log.
func New(t testing.TB, config lab.Config, mayCrash ...string) *lab.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	c, err := lab.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, n := range c.Nodes.Crashed() {
			if !slices.Contains(mayCrash, n.Name) {
				t.Errorf("%s crashed:\n%s", n, n.LogTail(200))
			}
		}
		c.Close()
		if t.Failed() {
			for _, n := range c.Nodes {
				t.Logf("the log of %s ends:\n%s", n, n.LogTail(30))
			}
		}
	})
	return c
}

// WaitReady waits, generously, until the nodes are ready.
func WaitReady(t testing.TB, nodes lab.Group) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := nodes.WaitReady(ctx); err != nil {
		t.Fatal(err)
	}
}

var builds sync.Map // by program and tags: func() (string, error)

// Binary builds quillmesh with the given build tags, once, and returns its path.
// The tag "race" turns on the race detector.
func Binary(t testing.TB, tags ...string) string {
	t.Helper()
	return built(t, "quillmesh", tags)
}

// Checker builds quillmesh-lab, once, and returns its path.
func Checker(t testing.TB) string {
	t.Helper()
	return built(t, "quillmesh-lab", nil)
}

func built(t testing.TB, program string, tags []string) string {
	t.Helper()
	once, _ := builds.LoadOrStore(fmt.Sprint(program, tags), sync.OnceValues(func() (string, error) { return build(program, tags) }))
	path, err := once.(func() (string, error))()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// build keeps its result in the module's .bin folder, so that the tests of all packages share one link step.
func build(program string, tags []string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	path := filepath.Join(root, ".bin", strings.Join(append([]string{program}, tags...), "-"))
	// The runner of "make test" names the programs that it has built.
	if slices.Contains(strings.Fields(os.Getenv("QUILLMESH_BUILT")), filepath.Base(path)) {
		return path, nil
	}
	unlock, err := lockBeside(path)
	if err != nil {
		return "", err
	}
	defer unlock()
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", path, "-tags", strings.Join(tags, ","),
		fmt.Sprint("-race=", slices.Contains(tags, "race")), "./cmd/"+program)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", program, err, output)
	}
	return path, nil
}

func moduleRoot() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(goMod))), nil
}

// lockBeside waits until no other process is building the program at path.
func lockBeside(path string) (unlock func() error, _ error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		lock.Close()
		return nil, err
	}
	return lock.Close, nil
}
