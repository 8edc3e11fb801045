package deploy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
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
	"quillmesh.dev/quillmesh/internal/node/peer"
)

// firm is a cluster of real processes, whose keys and credentials come from the real commands.
type firm struct {
	*lab.Cluster
	t   *testing.T
	dir string
}

func (f *firm) run(args ...string) string {
	f.t.Helper()
	cmd := exec.Command(labtest.Binary(f.t), args...)
	cmd.Stderr = f.t.Output()
	return strings.TrimSpace(string(must(cmd.Output())))
}

func startFirm(t *testing.T) *firm {
	f := &firm{t: t, dir: filepath.Join(t.TempDir(), "firm")}
	transport := &http.Transport{DisableKeepAlives: true}
	f.Cluster = labtest.New(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}, HTTP: &http.Client{Transport: transport}})
	args := []string{"init", f.dir}
	for _, n := range f.Nodes {
		n.Insecure, n.URL, n.Flags = false, "https://"+n.Listen, []string{"--keys", filepath.Join(f.dir, "nodes", n.Site, n.Name)}
		args = append(args, "--node", fmt.Sprintf("%s=%s,%s", n, n.PeerListen, n.URL))
	}
	f.run(args...)
	transport.TLSClientConfig = must(auth.Trust(f.dir))
	must(0, f.Nodes.Start())
	labtest.WaitReady(t, f.Nodes)
	return f
}

func (f *firm) client(n *lab.Node, credential string) *client.Client {
	c := must(client.New(client.Config{URLs: []string{n.URL}, Credential: credential, CA: must(os.ReadFile(filepath.Join(f.dir, auth.CAFile)))}))
	f.t.Cleanup(c.Close)
	return c
}

func TestSecureCluster(t *testing.T) {
	f := startFirm(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	alice := f.run("credential", "alice", "--keys", f.dir, "--role", "editor", "--docs", "merger-*")
	admin := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(f.dir, AdminFile)))))

	for _, n := range f.Nodes {
		f.besiege(n)
	}

	text, editor := strings.Repeat("The Buyer shall pay. ", 100_000), f.client(f.Nodes[0], alice)
	base := must(editor.Create(ctx, "merger-1"))
	ack := must(editor.Edit(ctx, "merger-1", client.Edit{Base: base, Patches: []client.Patch{{Insert: text}}}))
	must(0, f.Nodes[2].Wipe())
	must(0, f.Nodes[2].Start())
	labtest.WaitReady(t, f.Nodes)
	for _, n := range f.Nodes {
		if got := must(f.client(n, alice).Read(ctx, "merger-1", client.ReadOptions{After: ack.Version})); got.Text != text {
			t.Errorf("%s has %d bytes of the %d", n, len(got.Text), len(text))
		}
		if _, err := f.client(n, "").Read(ctx, "merger-1", client.ReadOptions{}); client.Code(err) != "unauthenticated" {
			t.Errorf("%s answers a stranger with %v", n, err)
		}
		if _, err := f.client(n, alice).Create(ctx, "payroll"); client.Code(err) != "forbidden" {
			t.Errorf("%s answers a request out of scope with %v", n, err)
		}
	}

	must(0, f.client(f.Nodes[1], admin).Revoke(ctx, client.Revocation{Name: "alice"}))
	for _, n := range f.Nodes {
		for c := f.client(n, alice); ; time.Sleep(20 * time.Millisecond) {
			if _, err := c.Outline(ctx, "merger-1", client.OutlineOptions{}); client.Code(err) == "unauthenticated" {
				break
			} else if ctx.Err() != nil {
				t.Fatalf("%s still takes the revoked credential: %v", n, err)
			}
		}
	}
}

// besiege tries a node's peer port as a stranger, and as a well-formed peer with the wrong papers.
func (f *firm) besiege(n *lab.Node) {
	t := f.t
	for _, config := range []*tls.Config{nil, {InsecureSkipVerify: true}} {
		c := must(net.Dial("tcp", n.PeerListen))
		c.SetDeadline(time.Now().Add(30 * time.Second))
		if config != nil {
			c = tls.Client(c, config)
		}
		io.WriteString(c, "GET /v1/docs/merger-1 HTTP/1.1\r\n\r\n")
		if answer, err := io.ReadAll(c); len(answer) > 0 || os.IsTimeout(err) {
			t.Errorf("%s answers a stranger with %q, %v", n, answer, err)
		}
		c.Close()
	}

	const name = "northmoor/n9"
	forger, home := must(auth.NewAuthority()), t.TempDir()
	must(0, forger.Enrol(home, name))
	forged := must(auth.LoadKeys(home, name)).Peers
	forged.RootCAs = must(auth.Trust(f.dir)).RootCAs
	forged.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &forged.Certificates[0], nil }
	stolen := must(auth.LoadKeys(filepath.Join(f.dir, "nodes", lab.KestrelBay, "k1"), "kestrel-bay/k1")).Peers
	must(0, must(auth.LoadAuthority(f.dir)).Enrol(home, name))
	genuine := must(auth.LoadKeys(home, name)).Peers
	// The intruder has a setting that no node has, so it gets a mismatch from any node that believes its name and answers.
	for papers, config := range map[string]*tls.Config{"none": nil, "forged": forged, "another node's": stolen, "genuine": genuine} {
		intruder := must(peer.New(peer.Config{
			Self: name, TLS: config, Listener: must(net.Listen("tcp", "127.0.0.1:0")), Peers: map[string]string{n.String(): n.PeerListen},
			Settings: map[string]string{"intruder": "yes"},
			Receive:  func(string, peer.Topic, []byte) { t.Errorf("%s talks to an intruder with papers: %s", n, papers) },
			Log:      slog.New(slog.DiscardHandler),
		}))
		_, err := intruder.Dial(t.Context(), n.String(), 0)
		if _, answered := errors.AsType[*peer.MismatchError](err); err == nil || answered != (papers == "genuine") {
			t.Errorf("%s, shown papers: %s: %v", n, papers, err)
		}
		intruder.Close()
	}
}
