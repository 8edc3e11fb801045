package api

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

func (n *fakeNode) CatchUp(_ context.Context, q docs.CatchUp) (docs.CaughtUp, error) {
	return docs.CaughtUp{Version: q.Since}, nil
}

// Each site has two nodes, so that some of the requests are forwarded.
func TestCatchUpTellsOwnCharactersFromEqualOnes(t *testing.T) {
	t.Parallel()
	var nodes []*rig
	for _, n := range labtest.Start(t, lab.Config{Delays: &lab.Delays{}, Nodes: 2}).Nodes {
		nodes = append(nodes, &rig{T: t, url: n.URL})
	}
	const doc = "/v1/docs/contract"
	acknowledged := func(request, body string) string {
		return sites(nodes[:1]).race(request, func(int) string { return body })[0].version()
	}
	edit := func(id, base, patches string) string {
		return fmt.Sprintf(`{"id":%q,"base":%q,"patches":[%s]}`, id, base, patches)
	}
	catchUp := func(since, after, own, want string) {
		t.Helper()
		body := fmt.Sprintf(`{"since":%q,"after":%q,"own":[%s]}`, since, after, own)
		for _, a := range sites(nodes).race("POST "+doc+"/catch-up", func(int) string { return body }) {
			if !strings.Contains(a.body, want) {
				t.Errorf("\n got %.300s\nwant %.300s", a.body, want)
			}
		}
	}
	base := acknowledged(edits, edit("ann:1", acknowledged("PUT "+doc, ""), `{"at":0,"insert":"x0y"}`))

	// Everyone writes zeros. A third person deletes the middle one of Ann's.
	own := edit("ann:2", base, `{"at":2,"insert":"000"}`)
	saved := acknowledged(edits, own)
	acknowledged(edits, edit("bot:1", base, `{"at":1,"delete":1,"insert":"00"}`))
	last := acknowledged(edits, edit("cy:1", saved, `{"at":3,"delete":1}`))
	catchUp(base, last, own, `"others":[{"at":1,"delete":1,"insert":"00"}],"own":[{"at":3,"insert":"000"}],"own_deleted":[{"at":4,"delete":1}]`)

	neverSent := edit("ann:3", base, `{"at":2,"insert":"000"}`)
	catchUp(base, last, neverSent, `"others":[{"at":1,"delete":1,"insert":"0000"}],"own":[],"own_deleted":[]`)

	for _, n := range nodes {
		n.want("POST "+doc+"/catch-up", fmt.Sprintf(`{"since":%q,"at":%q}`, base, saved), 200, `"others":[{"at":2,"insert":"000"}]`)
	}

	// A large edit gets its key by another way.
	large := fmt.Sprintf(`{"at":0,"insert":%q}`, strings.Repeat("0", 1<<20))
	paste := edit("ann:4", last, large)
	catchUp(last, acknowledged(edits, paste), paste, `"others":[],"own":[`+large+`]`)

	nodes[0].want("POST "+doc+"/catch-up", `{"since":"forged"}`, 400)
	nodes[0].want("POST "+doc+"/catch-up", fmt.Sprintf(`{"since":%q,"own":[%s]}`, base, edit("ann:5", "forged", `{"at":0}`)), 400)
}
