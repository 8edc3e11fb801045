package store

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func clientOf(t *testing.T, nodes ...*lab.Node) *client.Client {
	var urls []string
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	c := must(client.New(client.Config{URLs: urls}))
	t.Cleanup(c.Close)
	return c
}

// One real node's disk fills, fails and is damaged in turn, while a client writes to it first.
func TestClusterOutlivesOneBadDisk(t *testing.T) {
	t.Parallel()
	c := labtest.New(t, lab.Config{Binary: labtest.Binary(t, "faults"), Delays: &lab.Delays{}})
	must(0, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	victim, want := c.Nodes[0], ""
	version := must(clientOf(t, victim).Create(ctx, "contract"))
	write := func(words string) {
		edit := client.Edit{Base: version, Patches: []client.Patch{{At: len(want), Insert: words}}}
		version, want = must(clientOf(t, c.Nodes...).Edit(ctx, "contract", edit)).Version, want+words
	}
	recovers := func() {
		must(0, victim.Start())
		labtest.WaitReady(t, c.Nodes)
		for _, n := range c.Nodes {
			if got := must(clientOf(t, n).Read(ctx, "contract", client.ReadOptions{After: version})); got.Text != want {
				t.Fatalf("%s has %d bytes, or the wrong ones, of %d", n, len(got.Text), len(want))
			}
		}
	}

	for _, fault := range []string{"full", "failing"} {
		must(0, victim.SetDisk(fault))
		eventually(t, "the node stops", func() bool {
			write(fmt.Sprint(fault, len(want), " "))
			return victim.State() == lab.Crashed
		})
		if log := victim.LogTail(10); !strings.Contains(log, "the disk is full or failing") || strings.Contains(log, "goroutine") {
			t.Errorf("its last words are:\n%s", log)
		}
		must(0, victim.SetDisk(""))
		recovers()
	}

	write(strings.Repeat("A long paste. ", 50_000))
	must(0, victim.Stop())
	for _, table := range must(filepath.Glob(filepath.Join(rootIn(victim.Data), "db", "*.sst"))) {
		must(0, os.Truncate(table, 10))
	}
	recovers()
	if aside := must(filepath.Glob(filepath.Join(victim.Data, "damaged-*"))); len(aside) != 1 {
		t.Errorf("set aside: %v", aside)
	}
}

func TestClusterComesBackFromCopiesOfItsDisks(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Config{Binary: labtest.Binary(t, "faults"), Delays: &lab.Delays{}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	run := func(args ...string) {
		if output, err := exec.CommandContext(ctx, c.Nodes[0].Binary, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, output)
		}
	}
	api, text := clientOf(t, c.Nodes...), strings.Repeat("The Buyer shall pay. ", 50_000)
	edit := client.Edit{ID: "agent:1", Base: must(api.Create(ctx, "contract")), Tokens: 180, Patches: []client.Patch{{Insert: text}}}
	ack := must(api.Edit(ctx, "contract", edit))
	for _, n := range c.Nodes {
		run("disk", "save", n.Data+".tar.zst", "--url", n.URL)
	}
	for _, n := range c.Nodes {
		must(0, n.Wipe())
		run("disk", "restore", n.Data+".tar.zst", n.Data)
	}
	must(0, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
	if again := must(api.Edit(ctx, "contract", edit)); !again.Duplicate {
		t.Error("the edit's ID was forgotten")
	}
	if got := must(api.Read(ctx, "contract", client.ReadOptions{After: ack.Version})); got.Text != text {
		t.Errorf("%d bytes of %d came back", len(got.Text), len(text))
	}
	if charges := must(api.Charges(ctx, ack.Day)); len(charges) != 1 || charges[0].Tokens != 180 {
		t.Errorf("the ledger is %v", charges)
	}
}
