package main

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

// A limit on the size of a file stands in for a full disk.
func TestAFailedExportLeavesTheEarlierFile(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	t.write("in.docx", string(prose.New(1).WordContract(prose.WordOptions{Size: 200_000})))
	t.says("", "import", "deal", "in.docx")
	for _, name := range []string{"deal.docx", "deal.txt"} {
		t.says("", "export", "deal", name)
		good, err := os.ReadFile(filepath.Join(t.dir, name))
		t.check(err)
		out, err := t.command("sh", "-c", `ulimit -f 8; exec "$0" export deal "$1"`, labtest.Binary(t), name).CombinedOutput()
		if err == nil {
			t.Fatalf("the export of %s should have failed: %s", name, out)
		}
		if now, _ := os.ReadFile(filepath.Join(t.dir, name)); string(now) != string(good) {
			t.Errorf("%s had %d good bytes, and has %d after: %s", name, len(good), len(now), out)
		}
	}
}

func TestAWatchThatReachesNoNodeFails(test *testing.T) {
	t := terminal{T: test, dir: test.TempDir()}
	if out, err := t.try("watch", "lease", "--url", "http://127.0.0.1:1", "--timeout", "2s"); err == nil {
		t.Errorf("no node answered, but the exit status is 0, as if nothing had changed, and it said %q", out)
	}
}

func TestAnImportFinishesOnASlowLine(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}
	line, err := net.Listen("tcp", "127.0.0.1:0")
	t.check(err)
	defer line.Close()
	go func() {
		for near, err := line.Accept(); err == nil; near, err = line.Accept() {
			go carrySlowly(near, strings.TrimPrefix(nodes[0].URL, "http://"))
		}
	}()
	t.write("lease.txt", strings.Repeat("The Seller shall deliver the goods to the named place.\n", 55_000))
	t.says("3025000 characters", "import", "lease", "lease.txt", "--url", "http://"+line.Addr().String())
}

// carrySlowly sends 2 Mbit/s, and drops what is still on its way when the client hangs up.
func carrySlowly(near net.Conn, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	go io.Copy(near, far)
	parts, gone := make(chan []byte, 4096), make(chan struct{})
	go func() {
		defer close(gone)
		for {
			part := make([]byte, 25_000)
			n, err := near.Read(part)
			if err != nil {
				return
			}
			parts <- part[:n]
		}
	}()
	for {
		select {
		case part := <-parts:
			far.Write(part)
			time.Sleep(time.Duration(len(part)) * time.Second / 250_000)
		case <-gone:
			return
		}
	}
}

func TestAnEditThatIsOutdatedFails(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	t.write("lease.txt", "Pay in 30 days.\n")
	t.says("", "import", "lease", "lease.txt")
	base := t.base("conflicts", "lease")
	t.says("", "edit", "lease", "--old", "30", "--new", "45")
	t.refuses("not applied", "edit", "lease", "--base", base, "--mode", "if_unchanged", "--old", "30", "--new", "60")
}

// holdBack passes requests on to a node, but for the nth whose path has this ending. It keeps that one, as a paused node would, until deliver is called.
func (t terminal) holdBack(n *lab.Node, ending string, nth int32) (through string, deliver func()) {
	address, err := url.Parse(n.URL)
	t.check(err)
	node := httputil.NewSingleHostReverseProxy(address)
	var count atomic.Int32
	held := make(chan *http.Request, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ending) && count.Add(1) == nth {
			body, _ := io.ReadAll(r.Body)
			late := r.Clone(context.Background())
			late.Body = io.NopCloser(bytes.NewReader(body))
			held <- late
		}
		if count.Load() >= nth {
			w.WriteHeader(http.StatusBadRequest) // so that the command gives up at once
			return
		}
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL, func() { node.ServeHTTP(httptest.NewRecorder(), <-held) }
}

func TestAnImportThatIsRunAgainAddsNothingTwice(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[1])
	text := strings.Repeat("a", editRoom+5000) + "The end.\n"
	t.write("lease.txt", text)
	// After the first time, the same file goes into a document that has had it before.
	for _, nth := range []int32{3, 3, 2, 1} {
		paused, wake := t.holdBack(nodes[0], "/edits", nth)
		t.refuses("400", "import", "lease", "lease.txt", "--url", paused)
		t.says("characters", "import", "lease", "lease.txt")
		wake()
		if got := t.text("lease"); got != text {
			t.Fatalf("the text has %d characters, and the file %d", len(got), len(text))
		}
		t.says("", "edit", "lease", "--at", "0", "--delete", strconv.Itoa(len(text)), "--base", t.base("conflicts", "lease"))
	}
}

func TestGoingBackAgainAfterNoAnswerChangesTheTextOnce(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[1])
	t.write("lease.txt", "The fee is 150.")
	t.says("", "import", "lease", "lease.txt")
	earlier := t.base("conflicts", "lease")
	t.says("", "edit", "lease", "--old", "150", "--new", "99")
	goBack := []string{"earlier", "lease", earlier, "--restore", "--base", t.base("conflicts", "lease")}

	paused, wake := t.holdBack(nodes[0], "/restore", 1)
	t.refuses("400", append(goBack, "--url", paused)...)
	t.says("", goBack...)
	wake()
	if got := t.text("lease"); got != "The fee is 150." {
		t.Errorf("the text is %q", got)
	}
}

func TestACommandSaysWhenItMayHaveTakenEffect(test *testing.T) {
	test.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	t := terminal{T: test, dir: test.TempDir()}
	t.check(err)
	defer silent.Close()
	for _, args := range [][]string{{"comment", "lease", "Why?", "--reply-to", "ann:1"}, {"revert", "lease", "bot", "--since", "1h"}} {
		t.refuses("may have been made", append(args, "--url", "http://"+silent.Addr().String(), "--timeout", "1s")...)
	}
}
