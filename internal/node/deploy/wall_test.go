package deploy

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestWallHoldsAtASiteThatWasAwayAndOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	f := startFirm(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	adminFile := filepath.Join(f.dir, AdminFile)
	taker, away := f.Nodes[2], f.Nodes[3]
	command := func(args ...string) string {
		return f.run(append(args, "--url", taker.URL, "--ca", filepath.Join(f.dir, auth.CAFile), "--credential-file", adminFile, "--timeout", "1m")...)
	}
	admin := f.client(taker, strings.TrimSpace(string(must(os.ReadFile(adminFile)))))
	bot := f.run("credential", "bot", "--keys", f.dir, "--role", "agent", "--docs", "acme-*", "--group", "litigation")
	for _, doc := range []string{"acme-1", "will"} {
		must(admin.Create(ctx, doc))
	}
	command("share", "will", "--group", "litigation")
	must(f.client(taker, bot).Reserve(ctx, "acme-1", 10, 10*time.Minute))
	if holds := must(f.client(taker, bot).Holds(ctx, "", "", 10)).Holds; len(holds) != 1 {
		t.Fatalf("before the wall, it lists the holds %v", holds)
	}

	away.Kill()
	command("wall", "acme", "--docs", "acme-*", "--group", "Litigation")
	must(0, away.Start())
	labtest.WaitReady(t, lab.Group{away})
	must(0, taker.Wipe())
	must(0, taker.Start())
	labtest.WaitReady(t, f.Nodes)
	for _, n := range f.Nodes {
		c := f.client(n, bot)
		if _, err := c.Read(ctx, "acme-1", client.ReadOptions{}); client.Code(err) != "forbidden" {
			t.Errorf("%s answers from behind the wall with %v", n, err)
		}
		docs, _, err := c.List(ctx, "", 10)
		holds := must(c.Holds(ctx, "", "", 10)).Holds
		if !slices.Equal(docs, []string{"will"}) || len(holds) > 0 {
			t.Errorf("%s lists %v, %v, and the holds %v", n, docs, err, holds)
		}
	}
	if listed := command("credentials"); !strings.Contains(listed, `"name":"bot"`) {
		t.Errorf("the credentials: %s", listed)
	}
	if log := command("audit", "--action", "raise_wall"); !strings.Contains(log, `"who":"admin"`) {
		t.Errorf("the audit log: %s", log)
	}
	command("wall", "acme", "--lift")
	must(f.client(taker, bot).Read(ctx, "acme-1", client.ReadOptions{}))
}
