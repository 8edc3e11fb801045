package deploy

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/store"
)

func auditAt(n *lab.Node) (acts []string) {
	response := must(http.Get(n.URL + "/v1/admin/audit"))
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); ; {
		var line struct{ Who, Action, Doc, Site string }
		if lines.Decode(&line) != nil {
			return acts
		}
		acts = append(acts, line.Site+" "+line.Who+" "+line.Action+" "+line.Doc)
	}
}

func TestAuditLogOutlastsACutAndALostDisk(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	at := func(n *lab.Node) *client.Client {
		only := must(client.New(client.Config{URLs: []string{n.URL}}))
		t.Cleanup(only.Close)
		return only
	}
	wiped, other, away := c.Nodes[0], c.Nodes[2], c.Nodes[3]
	version := must(at(wiped).Create(ctx, "lease"))
	must(at(away).Read(ctx, "lease", client.ReadOptions{After: version}))

	c.Isolate(c.Site(away.Site), lab.Blackhole)
	must(0, at(other).SetLimit(ctx, 20_000_000))
	must(0, must(http.Get(away.URL+"/v1/pool/charges")).Body.Close())
	c.Heal()
	want := []string{
		wiped.Site + " (anonymous) create lease", away.Site + " (anonymous) open lease",
		other.Site + " (anonymous) set_limit ", away.Site + " (anonymous) export_ledger ",
	}
	hasAll := func(n *lab.Node) bool {
		acts := auditAt(n)
		return !slices.ContainsFunc(want, func(act string) bool { return !slices.Contains(acts, act) })
	}
	for _, n := range c.Nodes {
		for !hasAll(n) {
			if ctx.Err() != nil {
				t.Fatalf("%s has %q, want %q", n, auditAt(n), want)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}

	must(0, wiped.Wipe())
	must(0, wiped.Start())
	labtest.WaitReady(t, c.Nodes)
	must(at(wiped).Audit(ctx, nil, io.Discard)) // It may have to wait.
	if !hasAll(wiped) {
		t.Errorf("on an empty disk, %s answers with %q", wiped, auditAt(wiped))
	}
}

func TestASiteThatSaysItHoldsAFullCopyHasTheAuditLog(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Config{Delays: &lab.Delays{}})
	wiped := c.Nodes[0]
	only := must(client.New(client.Config{URLs: []string{wiped.URL}}))
	defer only.Close()
	must(only.Create(t.Context(), "lease"))
	must(0, wiped.Stop())
	must(0, wiped.Wipe())
	must(0, wiped.Start())
	for status, end := (struct{ Backfilled bool }{}), time.Now().Add(time.Minute); !status.Backfilled; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the site is not refilled")
		}
		if response, err := http.Get(wiped.URL + "/v1/cluster"); err == nil {
			_ = json.NewDecoder(response.Body).Decode(&status)
			response.Body.Close()
		}
	}
	c.Isolate(lab.Group{wiped}, lab.Reset)
	if acts := auditAt(wiped); !slices.Contains(acts, wiped.Site+" (anonymous) create lease") {
		t.Errorf("its audit log is %q", acts)
	}
}

func TestADrainIsNotDoneWhileANeighbourLacksTheAuditLog(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}})
	leaving, neighbour := c.Nodes[0], c.Site(c.Nodes[0].Site)[1]
	c.Nodes.Kill()
	// A record that is counted and is not there takes for ever to fetch, as a long log takes long.
	disk := must(store.Open(leaving.Data))
	var batch kv.Batch
	batch.Set(kv.Table("n/audit/h").Key(2), binary.BigEndian.AppendUint64(nil, 1))
	must(0, disk.Commit(batch))
	must(0, disk.Close())
	must(0, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)

	only := must(client.New(client.Config{URLs: []string{leaving.URL}}))
	defer only.Close()
	statusAt := func(n *lab.Node) (s node.Status) {
		response := must(http.Get(n.URL + "/v1/status"))
		defer response.Body.Close()
		must(0, json.NewDecoder(response.Body).Decode(&s))
		return s
	}
	unfinished := func(s node.ShardStatus) bool { return s.Node != neighbour.Name || !s.Backfilled || s.MovingTo != "" }
	alerts := func() bool {
		metrics := must(http.Get(neighbour.URL + "/metrics"))
		defer metrics.Body.Close()
		return bytes.Contains(must(io.ReadAll(metrics.Body)), []byte("quillmesh_audit_log_incomplete 1"))
	}
	for end := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		err := only.Drain(t.Context(), true)
		status := statusAt(leaving)
		moved := !slices.ContainsFunc(status.Shards, unfinished)
		if moved && !status.Backfilled && alerts() {
			return
		}
		if time.Now().After(end) {
			t.Fatalf("moved %v, a full copy %v, an alert %v: %v, %q", moved, status.Backfilled, alerts(), err, status.Waiting)
		}
	}
}
