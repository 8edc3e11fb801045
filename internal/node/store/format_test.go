package store

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
)

var keepSample = flag.Bool("keep-sample", false, "after raising wire.Format, keep disks of the new format in testdata")

// The sample's clocks are set, so that it never ages.
var sampleTaken = time.Date(2026, 1, 1, 12, 0, 0, 0, time.UTC)

func sampleOf(n *lab.Node) string { return filepath.Join("testdata", stamp, n.Name+".tar.zst") }

func clusterAt(t *testing.T, now time.Time) *lab.Cluster {
	return labtest.New(t, lab.Config{Binary: labtest.Binary(t, "faults"), Delays: &lab.Delays{}, Prepare: func(n *lab.Node) error {
		n.ClockOffset = time.Until(now)
		return nil
	}})
}

// The pastes bring on a checkpoint, and the edits after them stay in the log.
const samplePastes = 250

var (
	samplePaste = strings.Repeat("Zoë 😀 shall pay. ", 1000)
	sampleText  = "321" + strings.Repeat(samplePaste, samplePastes)[len("Zoë"):]
)

func writeSample(ctx context.Context, t *testing.T) {
	c := clusterAt(t, sampleTaken)
	must(0, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
	api := clientOf(t, c.Nodes[0])
	ack := client.Ack{Version: must(api.Create(ctx, "contract"))}
	for range samplePastes {
		ack = must(api.Edit(ctx, "contract", client.Edit{Base: ack.Version, Patches: []client.Patch{{Insert: samplePaste}}}))
	}
	for i, n := range c.Nodes {
		patches := []client.Patch{{Insert: fmt.Sprint(i + 1)}, {At: i, Delete: 1}}
		ack = must(clientOf(t, n).Edit(ctx, "contract", client.Edit{ID: fmt.Sprint("agent:", i+1), Base: ack.Version, Tokens: 60, Patches: patches}))
	}
	for _, n := range c.Nodes {
		must(0, os.MkdirAll(filepath.Dir(sampleOf(n)), 0o755))
		file := must(os.OpenFile(sampleOf(n), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
		must(0, clientOf(t, n).CopyDisk(ctx, file))
		must(0, file.Close())
	}
}

// If this fails, a change is incompatible. Undo that, or raise wire.Format and replace the sample with -keep-sample.
func TestDisksOfThisFormatStillMeanTheSame(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if *keepSample {
		writeSample(ctx, t)
	}
	c := clusterAt(t, sampleTaken.Add(time.Hour))
	for _, n := range c.Nodes {
		file := must(os.Open(sampleOf(n)))
		defer file.Close()
		must(0, Restore(n.Data, file))
	}
	must(0, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
	for _, n := range c.Nodes {
		api := clientOf(t, n)
		doc := must(api.Read(ctx, "contract", client.ReadOptions{Fresh: true}))
		if doc.Text != sampleText {
			t.Errorf("%s has %d bytes that begin %.20q", n, len(doc.Text), doc.Text)
		}
		if charges := must(api.Charges(ctx, "")); len(charges) != 3 || charges[0].Tokens != 60 {
			t.Errorf("the ledger at %s is %v", n, charges)
		}
		_, err := api.Edit(ctx, "contract", client.Edit{ID: "agent:2", Base: doc.Version, Patches: []client.Patch{{Insert: "other"}}})
		if client.Code(err) != client.IDReused {
			t.Errorf("an ID that was used gets %v at %s", err, n)
		}
		if said := n.LogTail(1000); strings.Contains(said, "damaged") { // and was refilled by a site that could read its own
			t.Errorf("%s could not read its disk:\n%s", n, said)
		}
	}
}
