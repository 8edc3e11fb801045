package main

import (
	"archive/zip"
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

// terminal runs commands as one person, at one node.
type terminal struct {
	*testing.T
	dir string
	env []string
}

func (t terminal) at(n *lab.Node) terminal { return t.with("QUILLMESH_URL=" + n.URL) }

func (t terminal) with(variable string) terminal {
	t.env = append(t.env[:len(t.env):len(t.env)], variable)
	return t
}

func (t terminal) command(program string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, args...)
	command.Dir, command.Env = t.dir, append(os.Environ(), t.env...)
	return command
}

func (t terminal) try(args ...string) (string, error) {
	out, err := t.command(labtest.Binary(t), args...).CombinedOutput()
	return string(out), err
}

// says runs a command that must succeed, and print want.
func (t terminal) says(want string, args ...string) {
	t.Helper()
	if out, err := t.try(args...); err != nil || !strings.Contains(out, want) {
		t.Fatalf("%q: %v\n got %.300s\nwant %s", args, err, out, want)
	}
}

func (t terminal) refuses(want string, args ...string) {
	t.Helper()
	if out, err := t.try(args...); err == nil || !strings.Contains(out, want) {
		t.Fatalf("%q: %v\n got %.300s\nwant a failure with %s", args, err, out, want)
	}
}

func (t terminal) eventually(want string, args ...string) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if out, _ := t.try(args...); strings.Contains(out, want) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%q:\n got %.300s\nwant %s", args, out, want)
		}
	}
}

func (t terminal) write(name, text string) {
	t.check(os.WriteFile(filepath.Join(t.dir, name), []byte(text), 0o600))
}

func (t terminal) holds(name, want string) {
	t.Helper()
	if got, err := os.ReadFile(filepath.Join(t.dir, name)); err != nil || string(got) != want {
		t.Fatalf("%s: %v\n got %d bytes, %.100q\nwant %d, %.100q", name, err, len(got), got, len(want), want)
	}
}

func (t terminal) check(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const agreement = "# Sale\n1. Zoë 😀 may sell.\n2. The Buyer shall pay, and may complain.\n"

func TestClientCommandsOnASecureCluster(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}
	provider, err := standin.Start(nil)
	t.check(err)
	defer provider.Close()
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}, Secure: true, Flags: provider.Flags(), Env: provider.Env()})
	nodes := cluster.Nodes
	t.write("ca.pem", string(cluster.CA))
	t = t.at(nodes[0]).with("QUILLMESH_CA=" + filepath.Join(t.dir, "ca.pem"))
	as := func(name string, role auth.Role) terminal {
		return t.with("QUILLMESH_CREDENTIAL=" + cluster.Credential(name, role))
	}
	admin, ann, bot := as("root", auth.Administrator), as("ann", auth.Editor), as("bot", auth.Agent)

	t.refuses("unauthenticated", "list")
	t.write("sale.txt", agreement)
	ann.says("68 characters", "import", "contract", "sale.txt")
	ann.at(nodes[1]).says("Zoë 😀", "read", "contract", "--fresh", "--from", "10", "--to", "15")
	ann.refuses(`--at 16 --delete 3`, "edit", "contract", "--old", "may", "--new", "must")
	ann.says(`"id":"ann/`, "edit", "contract", "--old", "may sell", "--new", "sells")
	ann.refuses("already has other text", "import", "contract", "sale.txt")
	bot.refuses("an agent's edit costs tokens", "edit", "contract", "--at", "0", "--new", "free")

	example := bot.with("QUILLMESH_URL=https://127.0.0.1:1").command("go", "run", "../../examples/agent", "-url", nodes[0].URL, "-timeout", "1m")
	example.Dir = ""
	out, err := example.CombinedOutput()
	bill := provider.Bill()
	if err != nil || len(bill) != 1 || !strings.Contains(string(out), fmt.Sprint("applied, and charged ", bill[0].Tokens, " tokens")) {
		t.Fatalf("the example agent: %v\n%s", err, out)
	}
	ann.at(nodes[2]).says("", "export", "contract", "out.txt")
	t.holds("out.txt", "# Sale\n1. Zoë 😀 sells.\n2. The Buyer must pay, and may complain.\n")
	ann.at(nodes[2]).eventually(fmt.Sprint(`"tokens":`, bill[0].Tokens), "pool", "--ledger")

	ann.refuses("forbidden", "limit", "5000")
	admin.refuses("limit_too_low", "limit", "15")
	admin.says("5000", "limit", "5000")
	ann.at(nodes[1]).eventually(fmt.Sprint(`"limit":5000,"spent":`, bill[0].Tokens, `,"held":0`), "pool", "--json")

	agent, err := client.New(client.Config{URLs: nodes.URLs(), CA: cluster.CA, Credential: cluster.Credential("bot", auth.Agent)})
	t.check(err)
	defer agent.Close()
	hold, err := agent.Reserve(t.Context(), "contract", 1234, 10*time.Minute)
	t.check(err)
	admin.eventually("contract  bot     1234", "holds")
	admin.eventually(hold.Reservation, "holds", "--holder", "bot", "--json")
	ann.refuses("forbidden", "holds", "--holder", "bot")
	admin.says("", "release", "contract", hold.Reservation)
	admin.says(`"held":0`, "pool", "--json")

	admin.says("Revoked", "revoke", "--name", "bot")
	bot.refuses("revoked", "list")
	bot.at(nodes[1]).eventually("revoked", "list")
	nodes[2].Kill()
	t.check(nodes[2].Wipe())
	t.check(nodes[2].Start())
	bot.at(nodes[2]).refuses("revoked", "list", "--timeout", "1m")
	ann.at(nodes[2]).says("contract\n", "list", "--timeout", "1m")
}

func TestWatchBackupAndRestore(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	large := strings.Repeat("é\x01 ", editRoom) // three edits, and too large for one
	t.write("sale.txt", agreement)
	t.write("large.txt", large)
	t.says("", "import", "large", "large.txt")
	out, err := t.try("import", "contract", "sale.txt")
	t.check(err)
	first := strings.TrimSpace(out[strings.LastIndex(out, " "):])
	naming, _ := http.NewRequest("PUT", nodes[0].URL+"/v1/docs/contract/versions/draft", strings.NewReader(`{"version":"`+first+`"}`))
	named, err := http.DefaultClient.Do(naming)
	t.check(err)
	named.Body.Close()

	watch := t.at(nodes[1]).command(labtest.Binary(t), "watch", "contract", "--since", first)
	changes, err := watch.StdoutPipe()
	t.check(err)
	t.check(watch.Start())
	revised := strings.Replace(agreement, "shall", "will", 1)
	t.write("revised.txt", revised)
	t.says("", "import", "contract", "revised.txt", "--replace", "--base", first)
	if line, err := bufio.NewReader(changes).ReadString('\n'); !strings.Contains(line, `"insert":"will"`) {
		t.Errorf("watch printed %q: %v", line, err)
	}
	t.check(watch.Process.Signal(os.Interrupt))
	t.check(watch.Wait())
	t.says("", "backup", "backup.zip")

	t = t.at(labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes[0])
	for range 2 {
		t.says("Restored 2 documents", "restore", "backup.zip")
	}
	t.says("", "export", "contract", "now.txt")
	t.says("", "export", "contract", "draft.txt", "--named", "draft")
	t.says("", "export", "large", "large.out")
	t.holds("now.txt", revised)
	t.holds("draft.txt", agreement)
	t.holds("large.out", large)
	t.says("", "edit", "contract", "--old", "Sale", "--new", "Lease")
	t.refuses("would overwrite", "restore", "backup.zip")

	var bomb strings.Builder
	archive := zip.NewWriter(&bomb)
	_, err = archive.Create("manifest.json")
	t.check(err)
	_, err = archive.CreateRaw(&zip.FileHeader{Name: "docs/bomb", Method: zip.Deflate, UncompressedSize64: 1 << 40})
	t.check(errors.Join(err, archive.Close()))
	t.write("bomb.zip", bomb.String())
	t.refuses("larger than any document", "restore", "bomb.zip")
}
