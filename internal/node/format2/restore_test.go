package format2_test

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

var (
	oldBinary = flag.String("old", "", "the program of version 0.1, for the tests that run it")
	// -keep-sample makes new backups of 0.1 to test against. Off because it overwrites testdata; turn it on when the sample must cover more. Not
	// measured; see journal/decisions/backups.md.
	keepSample = flag.Bool("keep-sample", false, "replace testdata with new backups by -old")
)

func sampleFacts() (known facts) {
	must(0, json.Unmarshal(must(os.ReadFile("testdata/facts.json")), &known))
	return known
}

func TestMakeSample(t *testing.T) {
	if !*keepSample {
		t.Skip("needs -old and -keep-sample")
	}
	f, dir := newFirm(t, *oldBinary, 1, facts{}), must(filepath.Abs("testdata"))
	f.work(dir, pauses{early: untilCheckpoints})
	f.run(*oldBinary, f.Nodes[0], "backup", filepath.Join(dir, "firm.zip"))
	must(0, os.WriteFile("testdata/facts.json", must(json.MarshalIndent(f.facts, "", " ")), 0o644))
}

func TestDisksSavedByVersion01Restore(t *testing.T) {
	t.Parallel()
	f := newFirm(t, labtest.Binary(t), 1, sampleFacts())
	f.restore("testdata")
	f.audit()
}

func TestDisksSavedByThisBuildRestore(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 2} {
		t.Run(fmt.Sprint(nodes, " nodes a site"), func(t *testing.T) {
			t.Parallel()
			checkRestore(t, labtest.Binary(t), nodes, pauses{})
		})
	}
}

// After a late pause, the first site lacks takes that the others have applied and cannot convert, so it needs snapshots.
func TestNodeGroupsOfVersion01Restore(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("needs -old")
	}
	t.Parallel()
	for _, pause := range []pauses{{}, {early: untilCheckpoints}, {late: untilCheckpoints}} {
		t.Run(fmt.Sprintf("early %v, late %v", pause.early, pause.late), func(t *testing.T) {
			t.Parallel()
			checkRestore(t, *oldBinary, 2, pause)
		})
	}
}

func checkRestore(t *testing.T, binary string, nodes int, pause pauses) {
	before, dir := newFirm(t, binary, nodes, facts{}), t.TempDir()
	before.work(dir, pause)
	before.Nodes.Kill()
	after := newFirm(t, labtest.Binary(t), nodes, before.facts)
	after.restore(dir)
	after.audit()
}

func TestAZipMadeByVersion01Restores(t *testing.T) {
	t.Parallel()
	f := newFirm(t, labtest.Binary(t), 1, sampleFacts())
	f.startOn(tuesday)
	f.run(labtest.Binary(t), f.Nodes[0], "restore", "testdata/firm.zip")
	archive := must(zip.OpenReader("testdata/firm.zip"))
	defer archive.Close()
	c := f.as("alice", 1)
	for _, doc := range []string{"contract", "minutes", "annex", "late"} {
		got := must(c.Read(f.ctx, doc, client.ReadOptions{Fresh: true})).Text
		if want := string(must(fs.ReadFile(archive, "docs/"+doc))); got != want {
			t.Errorf("%s has %d bytes that begin %.30q", doc, len(got), got)
		}
	}
	if got := must(c.ReadNamed(f.ctx, "contract", "draft")); got != "The Buyer must promptly pay the price." {
		t.Errorf("the draft is %q", got)
	}
}

func TestAnAdministratorRestoresAZipWithItsAuthors(t *testing.T) {
	t.Parallel()
	binary, file := labtest.Binary(t), filepath.Join(t.TempDir(), "firm.zip")
	before := newFirm(t, binary, 1, facts{})
	before.issue("admin", auth.Administrator)
	before.issue("alice", auth.Editor)
	before.issue("bot", auth.Agent)
	before.startOn(tuesday)
	before.edit("alice", 0, "contract", 0, client.Patch{Insert: "Zoë 😀 shall pay the price."})
	version := before.edit("bot", 1, "contract", 9, client.Patch{At: 6, Delete: 5, Insert: "must"}).Version
	must(0, before.as("alice", 0).NameVersion(before.ctx, "contract", "signed", version))
	before.run(binary, before.Nodes[0], "backup", file)
	want := must(before.as("alice", 0).Passages(before.ctx, "contract", client.ReadOptions{Fresh: true}))
	before.Nodes.Kill()

	f := newFirm(t, binary, 1, before.facts)
	f.startOn(tuesday)
	c := f.as("alice", 1)
	var restored string
	for run := range 2 {
		f.run(binary, f.Nodes[0], "restore", file)
		now := must(c.Read(f.ctx, "contract", client.ReadOptions{Fresh: true}))
		if now.Text != "Zoë 😀 must pay the price." || run > 0 && now.Version != restored {
			t.Errorf("run %d leaves %+v", run, now)
		}
		restored = now.Version
	}
	if got := must(c.Passages(f.ctx, "contract", client.ReadOptions{Fresh: true})); len(want) != 3 || !slices.Equal(got, want) {
		t.Errorf("the passages are %v, and were %v", got, want)
	}
	if got := f.answer(f.Nodes[0], "/v1/docs/contract/versions/signed"); !strings.Contains(got, `"author":"alice"`) {
		t.Errorf("the named version is %s", got)
	}
}

// contents hashes every file under a folder.
func contents(dir string) map[string][sha256.Size]byte {
	files := map[string][sha256.Size]byte{}
	must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = sha256.Sum256(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

// unpack makes the store that version 0.1 would restore from a copy.
func unpack(file, root string) {
	packed := must(zstd.NewReader(bytes.NewReader(must(os.ReadFile(file)))))
	defer packed.Close()
	must(0, errors.Join(os.MkdirAll(filepath.Join(root, "db"), 0o700), os.MkdirAll(filepath.Join(root, "files"), 0o700)))
	must(0, os.WriteFile(filepath.Join(root, "db", "LOCK"), nil, 0o600))
	for archive := tar.NewReader(packed); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return
		}
		must(0, os.WriteFile(filepath.Join(root, must(header, err).Name), must(io.ReadAll(archive)), 0o600))
	}
}

func TestADataDirectoryOfVersion01IsUpgradedAndLeftAsItWas(t *testing.T) {
	t.Parallel()
	f := newFirm(t, labtest.Binary(t), 1, sampleFacts())
	for _, n := range f.Nodes {
		old := filepath.Join(n.Data, "store.old")
		unpack(filepath.Join("testdata", n.Name+".tar.zst"), old)
		before := contents(old)
		f.run(n.Binary, n, "disk", "restore", old, n.Data)
		if !maps.Equal(before, contents(old)) {
			t.Errorf("the upgrade changed %s", old)
		}
	}
	f.startOn(tuesday.Add(time.Hour))
	f.checkAnswers(f.Nodes)

	n := f.Nodes[0]
	said, err := exec.Command(n.Binary, "disk", "restore", n.Data, t.TempDir()).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "stop the node") {
		t.Errorf("a running node's directory gets %v: %s", err, said)
	}
}

// Most of the charges are in the archive, some in the checkpoints and some in the logs, and the first site's copy is the oldest.
func TestBudgetsAndHoldersCountWhatVersion01Spent(t *testing.T) {
	t.Parallel()
	const spent, held = 150_000 + 48*240 + 200_000, 5000
	f := newFirm(t, labtest.Binary(t), 1, sampleFacts())
	f.restore("testdata")
	f.reopenOn(tuesday.Add(5 * time.Minute))
	for node := range f.Nodes {
		for doc, want := range map[string]int64{"minutes": spent, "late": 70_000, "contract": held} {
			if used := must(f.as("admin", node).FreshBudget(f.ctx, doc)).Used; used != want {
				t.Errorf("at %s, %s has used %d, want %d", f.Nodes[node], doc, used, want)
			}
		}
	}
	if own := must(f.as("clerk", 0).Holds(f.ctx, "", "", 10)).Holds; len(own) != 1 {
		t.Errorf("the clerk's holds are %+v", own)
	}

	must(0, f.as("admin", 0).SetBudget(f.ctx, "minutes", client.Limits{AgentLimit: new(int64(spent + 100))}))
	version := f.edit("clerk", 1, "minutes", 100, client.Patch{Insert: "The last. "}).Version
	for node := range f.Nodes {
		_, err := f.as("clerk", node).Edit(f.ctx, "minutes", client.Edit{Base: version, Tokens: 1, Patches: []client.Patch{{Insert: "One more. "}}})
		if client.Code(err) != client.NoHeadroom {
			t.Errorf("a token beyond the cap gets %v at %s", err, f.Nodes[node])
		}
	}

	must(0, f.as("admin", 0).Revoke(f.ctx, client.Revocation{Name: "clerk"}))
	f.eventually("what the contract uses after the revocation", int64(0), func() any { return must(f.as("admin", 0).Budget(f.ctx, "contract")).Used })
}

// The node is blank, and cannot catch up until the other sites are back.
func TestADiskIsSavedOnlyOnceItIsAFullCopy(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Config{Delays: &lab.Delays{}})
	n := c.Nodes[0]
	c.Nodes.Kill()
	must(0, errors.Join(n.Wipe(), n.Start()))
	file := filepath.Join(t.TempDir(), "copy.tar.zst")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		response, err := http.Get(n.URL + "/v1/admin/disk")
		if err == nil {
			response.Body.Close()
			if response.StatusCode != http.StatusServiceUnavailable {
				t.Fatalf("a blank node answers %s", response.Status)
			}
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	save := exec.CommandContext(t.Context(), n.Binary, "disk", "save", file, "--url", n.URL, "--timeout", "2m")
	must(0, errors.Join(save.Start(), c.Nodes.Start(), save.Wait()))
}
