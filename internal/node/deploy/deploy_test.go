package deploy

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/cluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func found(t *testing.T) (string, cluster.Cluster) {
	dir, c := t.TempDir(), cluster.Cluster{PoolLimit: 5, PoolPeriod: cluster.DefaultPeriod}
	for _, site := range []string{"a", "b", "c"} {
		c.Nodes = append(c.Nodes, must(ParseNode(site+"/1=10.0.0.1:7501,https://"+site+".example:7401")))
	}
	if err := Describe(dir, c); err != nil {
		t.Fatal(err)
	}
	must(Complete(dir, false))
	return dir, c
}

func TestEachNodeGetsWhatItNeedsAndNoMore(t *testing.T) {
	dir, c := found(t)
	admin := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, AdminFile)))))
	for _, n := range c.Nodes {
		home := NodeDir(dir, n)
		keys := must(auth.LoadKeys(home, n.String()))
		if who := must(keys.Verifier.Verify(admin)); who.Role != auth.Administrator || !slices.Contains(who.Docs, "*") {
			t.Errorf("the first credential is %+v", who.Grant)
		}
		if err := keys.Clients.Certificates[0].Leaf.VerifyHostname(n.Site + ".example"); err != nil {
			t.Error(err)
		}
		if copied := must(cluster.Load(filepath.Join(home, ClusterFile))); copied.PoolLimit != 5 || len(copied.Nodes) != 3 {
			t.Errorf("%s has the cluster file %+v", n, copied)
		}
		if _, err := auth.LoadAuthority(home); err == nil {
			t.Errorf("%s holds the authority's keys", n)
		}
	}
	for _, secret := range []string{"ca.key", "signing.key", AdminFile, "nodes/a/1/node.key"} {
		if mode := must(os.Stat(filepath.Join(dir, secret))).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has mode %v", secret, mode)
		}
	}
}

func TestRunningAgainKeepsTheKeys(t *testing.T) {
	dir, c := found(t)
	admin := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, AdminFile)))))
	if err := Describe(dir, c); err == nil {
		t.Error("the cluster file was replaced")
	}
	added := must(ParseNode("a/2=a2.example:7501,https://a2.example:7401"))
	c.Nodes = append(c.Nodes, added)
	os.WriteFile(filepath.Join(dir, ClusterFile), must(c.Encode()), 0o644)
	if enrolled := must(Complete(dir, false)); len(enrolled) != 1 || enrolled[0].Name != "2" {
		t.Errorf("enrolled %v, not just the added node", enrolled)
	}
	if enrolled := must(Complete(dir, true)); len(enrolled) != 4 {
		t.Errorf("renewed %v", enrolled)
	}
	must(must(auth.LoadKeys(NodeDir(dir, added), "a/2")).Verifier.Verify(admin))

	os.Remove(filepath.Join(dir, "ca.key"))
	if _, err := Complete(dir, true); err == nil {
		t.Error("a lost authority was silently replaced")
	}
}

func TestRevokedNodeIsRefusedInBothDirections(t *testing.T) {
	dir, c := found(t)
	keys := func(n cluster.Node) *tls.Config { return must(auth.LoadKeys(NodeDir(dir, n), n.String())).Peers }
	connect := func(from, to *tls.Config) error {
		listener := must(tls.Listen("tcp", "127.0.0.1:0", to))
		defer listener.Close()
		accepted := make(chan error)
		go func() {
			conn := must(listener.Accept())
			defer conn.Close()
			accepted <- conn.(*tls.Conn).Handshake()
		}()
		conn, err := tls.Dial("tcp", listener.Addr().String(), from)
		if err == nil {
			defer conn.Close()
		}
		return errors.Join(err, <-accepted)
	}
	earlier := keys(c.Nodes[0])
	time.Sleep(time.Second) // A certificate's dates are in seconds.
	must(Complete(dir, true))
	stolen := keys(c.Nodes[0])
	must(0, Revoke(dir, "a/1"))
	if enrolled := must(Complete(dir, false)); len(enrolled) != 1 || enrolled[0].Site != "a" {
		t.Errorf("enrolled %v, not just the revoked node", enrolled)
	}
	other := keys(c.Nodes[1])
	for _, old := range []*tls.Config{earlier, stolen} {
		if connect(old, other) == nil || connect(other, old) == nil {
			t.Error("a revoked certificate was accepted")
		}
	}
	if err := errors.Join(connect(keys(c.Nodes[0]), other), connect(other, keys(c.Nodes[0]))); err != nil {
		t.Errorf("the new certificate: %v", err)
	}
	if Revoke(dir, "a/2") == nil {
		t.Error("revoked a node that never was")
	}
}

func FuzzParseNode(f *testing.F) {
	f.Add("a/1=[::1]:7501,https://a.example:7401")
	f.Fuzz(func(t *testing.T, flag string) {
		if n, err := ParseNode(flag); err == nil && n.String()+"="+n.Peer+","+n.URL != flag {
			t.Fatalf("%q read as %#v", flag, n)
		}
	})
}

func TestNewCertificatesLeaveANodesBackupsOn(t *testing.T) {
	dir, c := found(t)
	file := filepath.Join(NodeDir(dir, c.Nodes[0]), ClusterFile)
	if err := os.WriteFile(file, append(must(os.ReadFile(file)), "[backup]\nto = '/backups'\nkeys = ['backup.pub']\n"...), 0o644); err != nil {
		t.Fatal(err)
	}
	must(Complete(dir, true))
	if got := must(cluster.Load(file)).Backup; got == nil || got.To != "/backups" || len(got.Keys) != 1 {
		t.Errorf("its backups are set to %+v", got)
	}
}
