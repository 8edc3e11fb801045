package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

// background starts a program, and returns a function that kills it.
func (t terminal) background(program string, args ...string) (kill func()) {
	command := t.command(program, args...)
	command.Stderr = t.Output()
	t.check(command.Start())
	kill = sync.OnceFunc(func() {
		command.Process.Kill()
		command.Wait()
	})
	t.Cleanup(kill)
	return kill
}

func (t terminal) until(what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("this never happened: ", what)
		}
	}
}

func (t terminal) awaitFile(name string) {
	t.Helper()
	t.until(name+" is written", func() bool {
		_, err := os.Stat(filepath.Join(t.dir, name))
		return err == nil
	})
}

// failsOnAFullDisk runs a follower whose files cannot grow to a cursor's length. It must end, and leave its last cursor whole.
func (t terminal) failsOnAFullDisk(cursorFile string, command ...string) {
	t.Helper()
	before, err := os.ReadFile(filepath.Join(t.dir, cursorFile))
	t.check(err)
	said, err := t.command("sh", append([]string{"-c", `ulimit -f 1 && exec "$@"`, "sh"}, command...)...).CombinedOutput()
	if after, _ := os.ReadFile(filepath.Join(t.dir, cursorFile)); err == nil || !strings.Contains(string(said), "file too large") || string(after) != string(before) {
		t.Errorf("on a full disk it ends with %v, says %q, and leaves %d bytes of a cursor of %d", err, said, len(after), len(before))
	}
}

const hookSecret = "whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="

// receiver takes signed events, or answers with another status if it has been given one.
type receiver struct {
	mu       sync.Mutex
	status   int
	attempts map[string]int // by ID
	taken    map[string]bool
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	body, _ := io.ReadAll(request.Body)
	verifier, _ := standardwebhooks.NewWebhook(hookSecret)
	var message struct {
		Type string
		Data client.DocEvent
	}
	if verifier.Verify(body, request.Header) != nil || json.Unmarshal(body, &message) != nil {
		w.WriteHeader(http.StatusUnauthorized)
		return
	}
	if r.attempts[request.Header.Get("Webhook-Id")]++; r.status != 0 {
		w.WriteHeader(r.status)
		return
	}
	r.taken[message.Type+" "+message.Data.Doc] = true
}

func (r *receiver) with(look func() bool) func() bool {
	return func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return look()
	}
}

func (r *receiver) answerWith(status int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status = status
	clear(r.attempts)
}

func TestForwardLosesNoEventWhenItsReceiverItsNodeOrItselfFails(test *testing.T) {
	test.Parallel()
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}})
	t := terminal{T: test, dir: test.TempDir()}.with("QUILLMESH_URL=" + strings.Join(cluster.Nodes.URLs(), ","))
	hook := &receiver{attempts: map[string]int{}, taken: map[string]bool{}}
	server := httptest.NewServer(hook)
	defer server.Close()
	t.write("sale.txt", agreement)
	t.write("secret", hookSecret+"\n")
	t.write("short", "whsec_c2hvcnQ=")
	t.write("empty.cursor", "")
	t.write("forged.cursor", "forged")
	t.says("", "import", "earlier", "sale.txt")
	forward := []string{"forward", server.URL, "--secret-file", "secret"}
	t.refuses("--secret-file", "forward", server.URL)
	t.refuses("at least 24", "forward", server.URL, "--secret-file", "short")
	t.refuses("has no cursor", append(forward, "--cursor-file", "empty.cursor")...)
	t.refuses("not a cursor", append(forward, "--cursor-file", "forged.cursor")...)
	t.says("", "events", "--cursor-file", "mine.cursor", "--no-wait")

	hook.answerWith(http.StatusInternalServerError)
	kill := t.background(labtest.Binary(t), forward...)
	t.awaitFile("quillmesh-forward.cursor")
	t.says("", "import", "refused", "sale.txt")
	t.until("a message is sent again, under its ID", hook.with(func() (again bool) {
		for _, attempts := range hook.attempts {
			again = again || attempts > 2
		}
		return again
	}))
	kill()
	t.says("", "import", "meanwhile", "sale.txt")
	hook.answerWith(0)
	t.failsOnAFullDisk("quillmesh-forward.cursor", append([]string{labtest.Binary(t)}, forward...)...)
	hook.with(func() bool { clear(hook.taken); return true })() // Its cursor has not moved, so they come again.
	kill = t.background(labtest.Binary(t), forward...)
	t.until("both arrive", hook.with(func() bool { return hook.taken["created refused"] && hook.taken["created meanwhile"] }))
	cluster.Nodes[0].Kill()
	t.says("", "import", "elsewhere", "sale.txt")
	t.until("it goes on at another node", hook.with(func() bool { return hook.taken["created elsewhere"] }))
	kill()
	if hook.with(func() bool { return hook.taken["created earlier"] })() {
		t.Error("it began before its start")
	}

	hook.answerWith(http.StatusGone)
	t.says("", "import", "unwanted", "sale.txt")
	t.refuses("410 Gone", forward...)
	t.says("created\tunwanted\t", "events", "--cursor-file", "quillmesh-forward.cursor", "--no-wait")
	t.says(`{"kind":"created","doc":"refused"`, "events", "--cursor-file", "mine.cursor", "--no-wait", "--json", "--kinds", "created")
}

func TestTheExampleAgentAnswersAMentionOnceWithASuggestion(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}
	provider, err := standin.Start(nil)
	t.check(err)
	defer provider.Close()
	program := filepath.Join(t.dir, "mention")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", program, "../../examples/mention").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}, Secure: true, Flags: provider.Flags(), Env: provider.Env()})
	t.write("ca.pem", string(cluster.CA))
	t = t.with("QUILLMESH_CA=" + filepath.Join(t.dir, "ca.pem"))
	ann := t.at(cluster.Nodes[0]).with("QUILLMESH_CREDENTIAL=" + cluster.Credential("ann", auth.Editor))
	drafter := t.at(cluster.Nodes[1]).with("QUILLMESH_CREDENTIAL=" + cluster.Credential("drafter", auth.Agent))
	t.write("sale.txt", agreement)
	ann.says("", "import", "contract", "sale.txt")
	ann.says("", "import", "lease", "sale.txt")

	kill := drafter.background(program)
	t.awaitFile("mention.cursor")
	first, err := os.ReadFile(filepath.Join(t.dir, "mention.cursor"))
	t.check(err)
	ann.says("", "comment", "contract", "--on", "may sell", "--mention", "bob", "Not for the agent")
	ann.says("", "comment", "contract", "--on", "The Buyer shall pay", "--mention", "Drafter", "Make this plainer")
	ann.eventually("I have suggested new words.", "comments", "contract")
	ann.says("must", "suggestions", "contract")
	ann.says("shall pay", "read", "contract")

	kill()
	t.write("mention.cursor", string(first)) // It is told of the same mention again.
	ann.says("", "comment", "lease", "--on", "The Buyer shall pay", "--mention", "drafter", "And this one")
	drafter.failsOnAFullDisk("mention.cursor", program)
	ann.says("", "import", "will", "sale.txt")
	cluster.Nodes[2].Kill()
	ann.says("", "comment", "will", "--on", "The Buyer shall pay", "--mention", "drafter", "Though your first node is down")
	drafter.background(program, "-url", cluster.Nodes[2].URL+","+cluster.Nodes[1].URL)
	ann.eventually("I have suggested new words.", "comments", "lease")
	ann.eventually("I have suggested new words.", "comments", "will")
	if calls := len(provider.Bill()); calls != 3 {
		t.Errorf("three mentions led to %d calls of the model", calls)
	}
}
