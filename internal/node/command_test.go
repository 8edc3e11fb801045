package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/cluster"
)

func TestClusterFileAndOperatorsCommands(t *testing.T) {
	t.Parallel()
	places := labtest.New(t, sized(t, 2, 1, 1)).Nodes // for their free ports and folders
	described := cluster.Cluster{PoolLimit: 1000, PoolPeriod: time.Hour}
	for _, n := range places {
		described.Nodes = append(described.Nodes, cluster.Node{Site: n.Site, Name: n.Name, Peer: n.PeerListen, PeerListen: n.PeerListen, URL: n.URL, Listen: n.Listen})
	}
	content, err := described.Encode()
	must(t, err)
	file := filepath.Join(t.TempDir(), "cluster.toml")
	must(t, os.WriteFile(file, content, 0o600))
	for _, n := range places {
		serve := exec.Command(n.Binary, "serve", "--cluster", file, "--node", n.Name, "--data", n.Data, "--insecure")
		must(t, serve.Start())
		t.Cleanup(func() {
			serve.Process.Signal(syscall.SIGTERM)
			if err := serve.Wait(); err != nil {
				t.Errorf("%s did not stop cleanly: %v", n, err)
			}
		})
	}
	v := places[0]
	settle(t, v, places[3])

	for _, c := range []struct{ args, want string }{
		{"status --url " + v.URL, "v2    32      live"},
		{"status --json --url " + v.URL, `"backfilled":true`},
		{"drain", "name the one node"},
		{"drain --url " + places[1].URL, "no other node of kestrel-bay"},
		{"drain --url " + v.URL, "It may be stopped"},
		{"status --url " + v.URL, "v2    64      live"},
		{"retire atlantis --url " + v.URL, "there is no site"},
		{"override northmoor --url " + v.URL, "add --yes"},
		{"serve --cluster " + file + " --node v9 --data x --insecure", `no node is called "v9"`},
		{"serve --cluster " + file + " --node v1 --data x --pool-limit 5", "put it in the file"},
		{"serve --site a --node a --data x --listen :1 --peer-listen :2 --peer b/b=b:1 --peer c/c=c:1", "secure unless told otherwise"},
		{"serve --site a --node a --data x --listen :1 --peer-listen :2 --peer b/b=b:1 --insecure", "three sites"},
	} {
		said, _ := exec.CommandContext(within(t, patience), v.Binary, strings.Fields(c.args)...).CombinedOutput()
		if !strings.Contains(string(said), c.want) {
			t.Errorf("quillmesh %s said\n%s\nwithout %q", c.args, said, c.want)
		}
	}
}
