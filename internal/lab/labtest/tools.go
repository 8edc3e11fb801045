package labtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Tool returns the path of somebody else's program, such as nginx. Unless that is on the PATH, the Makefile's rule
// for .bin/NAME installs it. Any number of test processes may ask at once: one installs, and the others wait.
func Tool(t testing.TB, name string) string {
	t.Helper()
	if path, err := exec.LookPath(name); err == nil {
		return path
	}
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(root, ".bin", name)
	if _, err := os.Stat(path); err == nil { // A rule's last step makes it, so it is whole.
		return path
	}
	unlock, err := lockBeside(filepath.Join(root, ".bin", "tools")) // One for all, as the package managers share their caches.
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	if said, err := exec.Command("make", "-C", root, ".bin/"+name).CombinedOutput(); err != nil {
		t.Fatalf("this test needs %s, which is not on the PATH and could not be installed: %v\n%s", name, err, said)
	}
	return path
}
