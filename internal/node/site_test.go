package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/store"
	"quillmesh.dev/quillmesh/internal/prose"
)

func TestOneCommandLineForEveryDisk(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	f := work(t, cluster)
	v, k, n := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	must(t, n.SaveDisk("old"))
	for _, fault := range []struct {
		*lab.Node
		do func() error
	}{
		{v, v.Restart},
		{k, k.Wipe},
		{n, func() error { return n.RestoreDisk("old") }},
		{v, v.Stop},
		{k, func() error { k.Kill(); _, err := k.Corrupt("MANIFEST-*", 1); return err }},
	} {
		must(t, fault.do())
		f.progress()
		must(t, fault.Start())
		settle(t, fault.Node)
	}
	f.audit(cluster.Nodes)
}

func TestCleanStopRetiresAnAbsentSite(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	f := work(t, cluster)
	v, n := cluster.Nodes[0], cluster.Nodes[2]
	if err := connect(t, v).Retire(within(t, patience), n.Site); client.Code(err) != "bad_request" {
		t.Errorf("retiring a running site: %v", err)
	}
	n.Kill()
	must(t, v.Stop())
	must(t, v.Start())
	f.audit(cluster.Except(lab.Group{n}))
}

func TestRetireByCommandThenCrash(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	f := work(t, cluster)
	v, k, n := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	n.Kill()
	eventually(t, func() error { return connect(t, v).Retire(within(t, patience), n.Site) })
	must(t, k.Restart())
	f.progress()
	must(t, n.Start())
	f.audit(cluster.Nodes)
}

func TestCutOffNodeStaysReadyAndSaysItIsStale(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	n, ctx := cluster.Nodes[2], within(t, patience)
	alone, other := connect(t, n), connect(t, cluster.Nodes[0])
	base, err := alone.Create(ctx, "deed")
	must(t, err)
	cluster.Isolate(lab.Group{n}, lab.Silent)
	_, err = other.Edit(ctx, "deed", client.Edit{Base: base, Patches: []client.Patch{{Insert: "unseen"}}})
	must(t, err)
	acked := time.Now()
	eventually(t, func() error {
		missed := time.Since(acked)
		read, err := alone.Read(ctx, "deed", client.ReadOptions{})
		if err != nil || read.Text != "" || read.StalenessMS < missed.Milliseconds() || !n.Ready(ctx) {
			t.Errorf("%v after an edit that it missed: %+v, %v", missed, read, err)
		}
		return complain(!read.Stale, "never stale")
	})
}

func TestOneFastClockOpensNoDay(t *testing.T) {
	t.Parallel()
	config := sized(t, 1, 1, 1)
	config.Prepare = func(n *lab.Node) error {
		if n.Site == lab.Northmoor {
			n.ClockOffset = 72 * time.Hour
		}
		return nil
	}
	c, ctx := connect(t, labtest.Start(t, config).Site(lab.Northmoor)...), within(t, patience)
	base, err := c.Create(ctx, "deed")
	must(t, err)
	for _, tokens := range []int64{0, cost} {
		ack, err := c.Edit(ctx, "deed", client.Edit{Base: base, Tokens: tokens, Patches: []client.Patch{{Insert: "x"}}})
		must(t, err)
		if day, err := time.Parse(time.RFC3339, ack.Day); err != nil || day.After(time.Now()) || time.Since(day) > 25*time.Hour {
			t.Errorf("an edit of %d tokens was put in the day %q", tokens, ack.Day)
		}
	}
}

func TestAClusterThatHasNeverOpenedAdvisesNoOverride(t *testing.T) {
	t.Parallel()
	two := labtest.New(t, sized(t, 1, 1, 1)).Nodes[:2]
	must(t, two.Start())
	eventually(t, func() error {
		nodes := statusOf(t, two[0]).Nodes
		hosts := slices.ContainsFunc(nodes, func(n node.NodeStatus) bool { return n.Node == two[1].Name && n.Up && n.Shards > 0 })
		return complain(!hosts, "the nodes are %v", nodes)
	})
	two[1].Kill()
	time.Sleep(2 * time.Second) // longer than it takes to count a node as silent
	waiting := strings.Join(statusOf(t, two[0]).Waiting, "; ")
	if !strings.Contains(waiting, "a new cluster opens") || strings.Contains(waiting, "override") {
		t.Errorf("a cluster that has never had an edit is waiting for %q", waiting)
	}
}

func TestTwoBlankDisksWaitForAnOverride(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	v, lost := cluster.Nodes[0], cluster.Nodes[1:]
	_, err := connect(t, v).Create(within(t, patience), "deed")
	must(t, err)
	must(t, lost.Wipe())
	must(t, lost.Start())
	eventually(t, func() error {
		waiting := strings.Join(statusOf(t, v).Waiting, "; ")
		return complain(!strings.Contains(waiting, "override") || !statusOf(t, v).Nodes[1].Up || !statusOf(t, v).Nodes[2].Up, "waiting for %q", waiting)
	})
	if lost[0].Ready(within(t, patience)) {
		t.Fatal("a blank node is ready without an override")
	}
	must(t, connect(t, v).Override(within(t, patience), lost[0].Site))
	labtest.WaitReady(t, lost)
	_, err = connect(t, lost[1]).Read(within(t, patience), "deed", client.ReadOptions{Fresh: true})
	must(t, err)
}

// A site is gone and another has crashed, so writes wait, until any node at all starts at the first.
func TestEmptyNodeOfAnotherNameEndsTheWait(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	f := work(t, cluster)
	k, n := cluster.Nodes[1], cluster.Nodes[2]
	must(t, n.Wipe())
	must(t, k.Restart())
	n.Name, n.PeerListen = "a-stand-in", n.Spare
	must(t, n.Start())
	f.audit(cluster.Nodes)
}

// spoil makes nonsense of a record of shard 5, in a way that the store's checksums cannot see.
func spoil(t *testing.T, n *lab.Node) {
	n.Kill()
	disk, err := store.Open(n.Data)
	must(t, err)
	defer disk.Close()
	var batch kv.Batch
	batch.Set(append(replica.Prefix(5), 'e'), []byte("nonsense"))
	must(t, disk.Commit(batch))
}

func TestBadRecordIsErasedOnlyIfOthersHoldTheShard(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	v := cluster.Nodes[0]
	spoil(t, v)
	must(t, v.Start())
	settle(t, v)
	reports := func() int { return strings.Count(v.LogTail(200), "data on disk is damaged") }
	eventually(t, func() error { return complain(reports() == 0, "the damage was not reported") })

	for _, n := range cluster.Nodes {
		spoil(t, n)
	}
	must(t, cluster.Nodes.Start())
	eventually(t, func() error { return complain(reports() < 4, "it has not tried again") })
	for _, n := range cluster.Nodes {
		n.Kill()
		disk, err := store.Open(n.Data)
		must(t, err)
		if holds, err := replica.HoldsData(disk, 5); !holds {
			t.Errorf("%s erased one of the last copies: %v", n, err)
		}
		disk.Close()
	}
}

// A large value's file is read only once the node runs, which must then mend it by itself.
func TestDamageFoundWhileRunningIsMended(t *testing.T) {
	t.Parallel()
	v, ctx := start(t, 1, 1, 1).Nodes[0], within(t, patience)
	c := connect(t, v)
	base, err := c.Create(ctx, "deed")
	must(t, err)
	text := prose.New(1).Contract(6 << 20)
	_, err = c.Edit(ctx, "deed", client.Edit{Base: base, Patches: []client.Patch{{Insert: text}}})
	must(t, err)
	v.Kill()
	files, _ := filepath.Glob(filepath.Join(v.Data, "store", "files", "*"))
	for _, file := range files {
		must(t, os.WriteFile(file, []byte("rot"), 0o600))
	}
	must(t, v.Start())
	read, err := c.Read(ctx, "deed", client.ReadOptions{})
	aside, _ := filepath.Glob(filepath.Join(v.Data, "damaged-*"))
	if read.Text != text || len(aside) != 0 || strings.Contains(v.LogTail(100), "msg=stopped") {
		t.Errorf("after %d files rotted, %d bytes were read (%v), and %v set aside", len(files), len(read.Text), err, aside)
	}
}

func TestThreeDamagedDisksDoNotFoundAnEmptyCluster(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	c := connect(t, cluster.Nodes...)
	_, err := c.Create(within(t, patience), "deed")
	must(t, err)
	for _, n := range cluster.Nodes {
		n.Kill()
		_, err := store.SetAside(n.Data)
		must(t, err)
	}
	must(t, cluster.Nodes.Start())
	if _, err := c.Read(within(t, 5*time.Second), "deed", client.ReadOptions{}); err == nil || client.Code(err) == client.NoSuchDocument {
		t.Errorf("with all three disks damaged, a read got %v", err)
	}
}

func TestMistakenStartsAreRefusedAndHarmNobody(t *testing.T) {
	t.Parallel()
	other := start(t, 1, 1, 1)
	must(t, other.Nodes.Stop())
	cluster := start(t, 1, 1, 1)
	f := work(t, cluster)
	n := cluster.Nodes[2]
	n.Kill()
	data, limit := n.Data, n.PoolLimit
	empty := t.TempDir()
	for _, c := range []struct {
		data  string
		limit int64
		want  string
	}{
		{data, limit + 1, "was made with --pool-limit"},
		{other.Nodes[0].Data, limit, "was made with --node v1"},
		{other.Nodes[2].Data, limit, "belongs to another cluster"},
		{empty, limit + 1, "both other sites refuse this node"},
	} {
		n.Data, n.PoolLimit = c.data, c.limit
		must(t, n.Start())
		eventually(t, func() error { return complain(n.State() != lab.Crashed, "a node that %s still runs", c.want) })
		if said := n.LogTail(1); !strings.Contains(said, c.want) {
			t.Errorf("it said %q, not %q", said, c.want)
		}
		f.progress()
	}
	must(t, os.RemoveAll(data))
	n.PoolLimit = limit
	must(t, n.Start())
	f.audit(cluster.Nodes)
}
