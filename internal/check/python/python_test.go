// Package python tests the Python client as a user gets it: from its wheel, outside the checkout, against real nodes.
package python

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

const root = "../../.."

// The first site is killed while the stand-in works on the first prompt that has these words.
const fatalWords = "the fatal notice"

func TestTheWheelAgainstACluster(t *testing.T) {
	if _, err := os.Stat(root + "/.bin/python/installed"); err != nil {
		t.Skip(`Python's tools are not installed: "make test" installs them`)
	}
	home, data := t.TempDir(), t.TempDir()
	python := filepath.Join(home, "venv/bin/python")
	run(t, root, "make", "wheel", "WHEEL_DIR="+home)
	run(t, root, ".bin/python/bin/python", "-m", "venv", "--system-site-packages", "--without-pip", home+"/venv")
	run(t, home, python, "-m", "pip", "install", "--quiet", "--no-index", "--find-links", ".", "quillmesh")
	for _, folder := range []string{"clients/python/tests", "examples/playbook"} {
		if err := os.CopyFS(home, os.DirFS(filepath.Join(root, folder))); err != nil {
			t.Fatal(err)
		}
	}

	started := make(chan *lab.Cluster, 1)
	killFirstSite := sync.OnceFunc(func() { (<-started).Nodes[0].Kill() })
	provider, err := standin.Start(func(prompt string) standin.Conduct {
		if strings.Contains(prompt, fatalWords) {
			killFirstSite()
		}
		return standin.Conduct{}
	})
	if err != nil {
		t.Fatal(err)
	}
	defer provider.Close()
	delays := lab.Triangle(2*time.Millisecond, 4*time.Millisecond, 6*time.Millisecond)
	cluster := labtest.Start(t, lab.Config{Dir: data, Secure: true, Delays: &delays, Flags: provider.Flags(), Env: provider.Env()})
	started <- cluster
	control := httptest.NewServer(controls(cluster, provider))
	defer control.Close()

	t.Setenv("QUILLMESH_URL", strings.Join(cluster.Nodes.URLs(), ","))
	t.Setenv("QUILLMESH_CA", filepath.Join(data, "keys", auth.CAFile))
	t.Setenv("QUILLMESH_CREDENTIAL", cluster.Credential("drafter", auth.Agent))
	t.Setenv("LAB_ADMIN", cluster.Credential("ada", auth.Administrator))
	t.Setenv("LAB_CONTROL", control.URL)
	run(t, home, python, "-m", "pytest", "-v", "--durations=5", "-o", "faulthandler_timeout=180", "-o", "faulthandler_exit_on_timeout=true")
}

func run(t *testing.T, dir, program string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stdout, command.Stderr = dir, t.Output(), t.Output()
	if err := command.Run(); err != nil {
		t.Fatalf("%s: %v", command, err)
	}
}

// controls lets the tests in Python cause faults, and read the provider's bill.
func controls(cluster *lab.Cluster, provider *standin.Provider) http.Handler {
	mux := http.NewServeMux()
	for name, fault := range map[string]func(lab.Group){
		"kill":    lab.Group.Kill,
		"pause":   lab.Group.Pause,
		"isolate": func(site lab.Group) { cluster.Isolate(site, lab.Reset) },
	} {
		for i, site := range lab.Sites {
			mux.HandleFunc("POST /"+name+"/"+strconv.Itoa(i), func(http.ResponseWriter, *http.Request) { fault(cluster.Site(site)) })
		}
	}
	mux.HandleFunc("POST /mend", func(w http.ResponseWriter, r *http.Request) {
		cluster.Heal()
		cluster.Nodes.Resume()
		dead := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n *lab.Node) bool { return n.PID() != 0 })
		if err := errors.Join(dead.Start(), cluster.Nodes.WaitReady(r.Context())); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	mux.HandleFunc("GET /bill", func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(provider.Bill()) })
	return mux
}
