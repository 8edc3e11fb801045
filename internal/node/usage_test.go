package node_test

import (
	"net/http"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// Promise 11.
func TestWhatAWriterHasTakenOfTheDiskAddsUpAcrossRestarts(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	n := c.Nodes[0]
	base := c.Do(n, "", "PUT /v1/docs/deed", "").Version
	writeAndStop := func(id string) {
		c.Want(http.StatusOK, c.Do(n, "", "POST /v1/docs/deed/edits", insertion("deed", id, base, "")))
		if err := n.Stop(); err != nil {
			t.Fatal(err)
		}
	}
	countAndAdd := func(more int64) int64 {
		disk, err := store.Open(n.Data)
		if err != nil {
			t.Fatal(err)
		}
		defer disk.Close()
		var usage capacity.Usage
		if err := usage.Load(disk); err != nil {
			t.Fatal(err)
		}
		counted := usage.Of(capacity.DiskBytes, "ann")
		usage.Add(capacity.DiskBytes, "ann", more)
		if err := usage.Save(disk); err != nil {
			t.Fatal(err)
		}
		return counted
	}
	writeAndStop("ann:1")
	const earlier = 1 << 20 // A start counts again what it replays of its log, but not this.
	first := countAndAdd(earlier)
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	if err := n.WaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	writeAndStop("ann:2")
	if all := countAndAdd(0); first == 0 || all < earlier+2*first {
		t.Errorf("one edit counts for %d bytes, and two with %d more for %d", first, earlier, all)
	}
}
