package store

import (
	"archive/tar"
	"archive/zip"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// From format 12 on, a sample has the very files of each killed node and a zip, besides each site's full backup.

func sampleFiles(stamp string, n *lab.Node) string {
	return filepath.Join("testdata", stamp, n.Name+"-files.tar.zst")
}

func sampleZip(stamp string) string { return filepath.Join("testdata", stamp, "firm.zip") }

func runCommand(ctx context.Context, n *lab.Node, args ...string) {
	if said, err := exec.CommandContext(ctx, n.Binary, args...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%q: %v\n%s", args, err, said))
	}
}

// packFiles writes a stopped node's store, with its tables and write-ahead logs, in a form that unpack reads.
func packFiles(n *lab.Node, to string) {
	root, file := os.DirFS(rootIn(n.Data)), must(os.Create(to))
	packed := must(zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression)))
	archive := tar.NewWriter(packed)
	for _, pattern := range []string{stampPrefix + "*", "db/*", "files/*"} {
		for _, name := range must(fs.Glob(root, pattern)) {
			content := must(fs.ReadFile(root, name))
			must(0, archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(content)), Mode: 0o600}))
			must(archive.Write(content))
		}
	}
	must(0, archive.Close())
	must(0, packed.Close())
	must(0, file.Close())
}

func TestBackupsOfReleasedFormatsRestore(t *testing.T) {
	t.Parallel()
	for _, file := range must(filepath.Glob(sampleZip(stampPrefix + "*"))) {
		stamp := filepath.Base(filepath.Dir(file))
		t.Run(stamp+" in full", func(t *testing.T) {
			t.Parallel()
			checkSample(t, stamp, func(n *lab.Node) { runCommand(t.Context(), n, "disk", "restore", sampleOf(stamp, n), n.Data) })
		})
		t.Run(stamp+" as a zip", func(t *testing.T) {
			t.Parallel()
			checkZip(t, file)
		})
	}
}

func checkZip(t *testing.T, file string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	nodes := labtest.Start(t, lab.Config{Binary: labtest.Binary(t, "faults"), Delays: &lab.Delays{}}).Nodes
	runCommand(ctx, nodes[0], "restore", file, "--url", nodes[0].URL)
	archive := must(zip.OpenReader(file))
	defer archive.Close()
	routes := map[string]string{"docs/contract": "contract"}
	for _, doc := range []string{savedNegotiation, loggedNegotiation} {
		routes[path.Join("docs", doc)] = doc
		routes[path.Join("versions", doc, "second-turn")] = doc + "/versions/second-turn"
	}
	for name, route := range routes {
		if got := ask(ctx, nodes[1], "GET", "/v1/docs/"+route+"?fresh=true", "")["text"]; got != string(must(fs.ReadFile(archive, name))) {
			t.Errorf("%s was restored as %.100q", name, got)
		}
	}
}
