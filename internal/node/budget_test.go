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
	sent := 0
	// A busy text packs its old versions away once it has calmed down, when it is next saved.
	for counted := false; !counted; {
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
		if sent%40_000 != 0 {
			continue
		}
		time.Sleep(45 * time.Second) // 30 s make a calm, which is noticed within 7.5 s, and then a text at rest is saved
		must(t, v.Stop())
		must(t, v.Start())
		for try := 0; try < 5 && !counted; try++ { // A collection may come between the read and the status.
			old, err := c.Read(ctx, "deed", client.ReadOptions{At: first.Version})
			if err != nil || old.Text != "a" || sent > 200_000 {
				t.Fatalf("after %d edits nothing has been counted, and the first version reads %q: %v", sent, old.Text, err)
			}
			counted = slices.ContainsFunc(statusOf(t, v).Memory.Shares, func(s node.MemoryShare) bool { return s.Name == "decoded" && s.UsedBytes > 0 })
		}
	}
}
