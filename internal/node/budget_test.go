//go:build long

package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/node"
)

func TestAReadOfAnOldVersionCountsInTheBudget(t *testing.T) {
	t.Parallel()
	v, ctx := start(t, 1, 1, 1).Nodes[0], within(t, 5*patience)
	c := connect(t, v)
	base, err := c.Create(ctx, "deed")
	must(t, err)
	first, err := c.Edit(ctx, "deed", client.Edit{Base: base, Patches: []client.Patch{{Insert: "a"}}})
	must(t, err)
	for sent := 0; sent < 40_000; {
		newest, err := c.Read(ctx, "deed", client.ReadOptions{Range: &client.Range{}})
		must(t, err)
		edits := make([]string, 1000)
		for i := range edits {
			sent++
			edits[i] = fmt.Sprintf(`{"doc":"deed","id":"w:%d","base":%q,"patches":[{"at":%d,"delete":1,"insert":"abc"}]}`, sent, newest.Version, i*7919%newest.Length)
		}
		response, err := http.Post(v.URL+"/v1/edits", "application/json", strings.NewReader(`{"edits":[`+strings.Join(edits, ",")+`]}`))
		must(t, err)
		response.Body.Close()
	}
	// A busy text packs its old versions away once it has been calm for 30 s. A collection may come between a read and the status.
	for due := time.Now().Add(3 * patience); ; time.Sleep(time.Second) {
		old, err := c.Read(ctx, "deed", client.ReadOptions{At: first.Version})
		if err != nil || old.Text != "a" || time.Now().After(due) {
			t.Fatalf("nothing has been counted, and the first version reads %q: %v", old.Text, err)
		}
		if slices.ContainsFunc(statusOf(t, v).Memory.Shares, func(s node.MemoryShare) bool { return s.Name == "decoded" && s.UsedBytes > 0 }) {
			return
		}
	}
}
