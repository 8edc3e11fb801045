package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// proxyTo relays requests to a node. It lets alter change each answer, and then ends that as if it were whole.
func proxyTo(t *testing.T, node *lab.Node, alter func(r *http.Request, header http.Header, body []byte) []byte) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		onward, _ := http.NewRequestWithContext(r.Context(), r.Method, node.URL+r.RequestURI, r.Body)
		onward.Header, onward.ContentLength = r.Header, r.ContentLength
		answer, err := http.DefaultClient.Do(onward)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer answer.Body.Close()
		body, _ := io.ReadAll(answer.Body)
		maps.Copy(w.Header(), answer.Header)
		w.Header().Del("Content-Length")
		body = alter(r, w.Header(), body)
		w.WriteHeader(answer.StatusCode)
		w.Write(body)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// startWithCharges gives a node whose document has been edited three times, at a cost.
func startWithCharges(test *testing.T) (terminal, *lab.Node) {
	cluster := labtest.StartWithClient(test, lab.Config{Delays: &lab.Delays{}})
	node := cluster.Nodes[0]
	base := cluster.Do(node, "", "PUT /v1/docs/lease", "").Version
	for i := range 3 {
		edit := fmt.Sprintf(`{"id":"bot%d:1","base":%q,"tokens":5,"patches":[{"at":0,"insert":"Pay. "}]}`, i, base)
		cluster.Want(200, cluster.Do(node, "", "POST /v1/docs/lease/edits", edit))
	}
	return terminal{T: test, dir: test.TempDir()}.at(node), node
}

var cuts = map[string]func(body []byte) []byte{
	"at its start":     func([]byte) []byte { return nil },
	"after one line":   func(body []byte) []byte { return body[:min(bytes.IndexByte(body, '\n')+1, len(body)/3*2)] },
	"half way":         func(body []byte) []byte { return body[:len(body)/2] },
	"by its last byte": func(body []byte) []byte { return body[:len(body)-1] },
}

func TestABackupThatIsCutShortLeavesTheEarlierFile(test *testing.T) {
	test.Parallel()
	t, node := startWithCharges(test)
	for file, command := range map[string][]string{"a.zip": {"backup"}, "a.tar.zst": {"disk", "save"}} {
		t.says("", append(command, file)...)
		earlier, err := os.ReadFile(filepath.Join(t.dir, file))
		t.check(err)
		for how, cut := range cuts {
			proxy := proxyTo(test, node, func(r *http.Request, header http.Header, body []byte) []byte {
				if strings.HasPrefix(header.Get("Content-Type"), "application/z") {
					return cut(body)
				}
				return body
			})
			out, err := t.try(append(command, file, "--url", proxy, "--timeout", "1s")...)
			if now, _ := os.ReadFile(filepath.Join(t.dir, file)); err == nil || !bytes.Equal(now, earlier) {
				t.Errorf("%s, cut %s, leaves %d bytes in place of %d: %v: %s", file, how, len(now), len(earlier), err, out)
			}
		}
	}
}

func TestRowsThatAreCutShortAreNeverTakenForAll(test *testing.T) {
	test.Parallel()
	t, node := startWithCharges(test)
	for how, cut := range cuts {
		var cutsNext atomic.Bool
		c, err := client.New(client.Config{URLs: []string{proxyTo(test, node, func(_ *http.Request, _ http.Header, body []byte) []byte {
			if cutsNext.Swap(false) {
				return cut(body)
			}
			return body
		})}})
		t.check(err)

		cutsNext.Store(true)
		if charges, err := c.Charges(t.Context(), ""); len(charges) != 3 {
			t.Errorf("the ledger, cut %s and then whole: %v, %v", how, charges, err)
		}
		cutsNext.Store(true)
		if file, err := c.SpendCSV(t.Context(), client.SpendQuery{}); bytes.Count(file, []byte("\n")) != 4 {
			t.Errorf("the spend, cut %s and then whole: %q, %v", how, file, err)
		}
		cutsNext.Store(true)
		if _, err := c.Audit(t.Context(), nil, io.Discard); !errors.Is(err, client.ErrBrokenOff) {
			t.Errorf("the audit log, cut %s: %v", how, err)
		}
		var log strings.Builder
		if _, err := c.Audit(t.Context(), nil, &log); err != nil || !strings.HasSuffix(log.String(), "}\n") {
			t.Errorf("the whole audit log: %q, %v", &log, err)
		}
	}
}

func TestRowsHaveNoEndMarkUnlessItIsAskedFor(test *testing.T) {
	test.Parallel()
	t, node := startWithCharges(test)
	for _, path := range []string{"/v1/pool/charges", "/v1/admin/audit"} {
		answer, err := http.Get(node.URL + path)
		t.check(err)
		body, err := io.ReadAll(answer.Body)
		if answer.Body.Close(); err != nil || !bytes.HasSuffix(body, []byte("}\n")) {
			t.Errorf("%s: %q, %v", path, body, err)
		}
	}
}

// In HTTP/1.0 only a reset tells any program, or a proxy, that an answer has broken off.
func TestADownloadInHTTP10EndsWithAResetIfItsNodeIsKilled(test *testing.T) {
	test.Parallel()
	cluster := labtest.New(test, lab.Config{Delays: &lab.Delays{}}, "v1")
	t := terminal{T: test, dir: test.TempDir()}
	t.check(cluster.Nodes.Start())
	labtest.WaitReady(test, cluster.Nodes)
	node := cluster.Nodes[0]
	begin := func() io.Reader {
		for {
			conn, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
			t.check(err)
			t.Cleanup(func() { conn.Close() })
			fmt.Fprint(conn, "GET /v1/admin/disk HTTP/1.0\r\n\r\n")
			answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if t.check(err); answer.StatusCode != http.StatusServiceUnavailable {
				return answer.Body
			}
		}
	}
	for i := range 4 { // more than the sockets hold
		t.write("noise.txt", noise(3<<20))
		t.at(node).says("", "import", fmt.Sprint("d", i), "noise.txt")
	}
	if _, err := io.Copy(io.Discard, begin()); err != nil {
		t.Errorf("a whole copy ends with %v", err)
	}
	body := begin()
	node.Kill()
	if size, err := io.Copy(io.Discard, body); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it ends after %d bytes with %v", size, err)
	}
}

// The proxy takes no weak ETag back, as a node of release 0.3 does not.
func TestSettingsChangeBehindAProxyThatCompresses(test *testing.T) {
	test.Parallel()
	t, node := startWithCharges(test)
	proxy := proxyTo(test, node, func(r *http.Request, header http.Header, body []byte) []byte {
		if strings.HasPrefix(r.Header.Get("If-Match"), "W/") {
			t.Errorf("%s %s names a weak ETag", r.Method, r.URL)
		}
		if etag := header.Get("ETag"); etag != "" {
			header.Set("ETag", "W/"+etag)
		}
		return body
	})
	for _, command := range []string{
		"revoke --name drafter", "budget lease --limit 5000", "limit 16000000", "title lease Lease",
		"legal-hold lease --place", "legal-hold lease --lift",
	} {
		t.says("", append(strings.Fields(command), "--url", proxy)...)
	}
}

// noise is text that hardly compresses.
func noise(bytes int) string {
	random := make([]byte, bytes/4*3)
	rand.Read(random)
	return base64.StdEncoding.EncodeToString(random)
}
