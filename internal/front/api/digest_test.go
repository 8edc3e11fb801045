package api

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/ops/reviews"
)

type digestingNode struct {
	*fakeNode
	digest *string
}

func (n digestingNode) Propose(_ context.Context, p reviews.Proposal) (reviews.Proposed, error) {
	*n.digest = fmt.Sprintf("%.8x", p.Edit.Digest)
	return reviews.Proposed{State: reviews.Pending}, nil
}

// A retry is known by its digest, which is on disk. If one changes, a retry after an upgrade is told that it was not applied, though it was.
// These are the digests of format 8.
func TestARequestKeepsItsDigestInEveryBuild(t *testing.T) {
	r := newRig(t, Options{})
	for _, c := range []struct{ route, body, want string }{
		{"replace", `"mode":"suggest","old":"Buyer may","new":"Buyer shall"`, "6d838391488f9b28"},
		{"replace", `"mode":"if_unchanged","old":"may","new":"shall","from":93`, "2e51b3476a32eaac"},
		{"replace", `"mode":"suggest","old":"may","new":"shall","to":93`, "7f19d4fd5930a887"},
		{"edits", `"mode":"suggest","patches":[{"at":2,"delete":4,"insert":"Lease"}]`, "5bc79cf2cc6aab9f"},
		{"conflicts/da380598ae3a9256/settle", `"text":"Lease"`, "ba304957ea59090c"},
	} {
		var got string
		server := newServer(t.Context(), digestingNode{r.node, &got}, Options{})
		answer := serveDirectly(server, "", "POST /v1/docs/contract/"+c.route, strings.NewReader(`{"id":"a:1","base":"v1",`+c.body+"}"))
		if got != c.want {
			t.Errorf("%s has the digest %q, not %q: %s", c.body, got, c.want, answer.Body)
		}
	}
}
