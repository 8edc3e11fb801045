package deploy

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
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
	must(0, at(wiped).Audit(ctx, nil, io.Discard)) // It may have to wait.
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
