package judge

import (
	"net/http"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// revocationLimit is how long a revocation may take, from its sending until every reachable node enforces it.
const revocationLimit = 2 * time.Second

func (t *trial) checkRevocation(r *record.Revocation) {
	nodes := t.headers[0].Nodes
	for _, a := range r.Attempts {
		late := !a.OK() || a.Done-a.Sent > revocationLimit
		if late && t.healthy(nodes[a.Node].Site, a.Sent, a.Done) {
			t.report(slowRevocation, a.Done, "revoking %s at %s: status %d %s after %v", r.Name, nodes[a.Node].Name, a.Status, a.Code, a.Done-a.Sent)
		}
	}
	last := r.Attempts[len(r.Attempts)-1]
	if !last.OK() {
		return
	}
	due := max(last.Sent+revocationLimit, last.Done)
	for _, try := range r.Tries {
		node := nodes[try.Node]
		refusedBefore := slices.ContainsFunc(r.Tries, func(earlier record.Call) bool {
			return earlier.Node == try.Node && earlier.Status == http.StatusUnauthorized && earlier.Done < try.Sent
		})
		switch {
		case !try.OK():
		case refusedBefore || try.Node == last.Node:
			t.report(unrevoked, try.Done, "%s served %s, although it had known of the revocation", node.Name, r.Name)
		case try.Sent > due && t.healthy(node.Site, last.Sent, try.Done):
			t.report(slowRevocation, try.Done, "%s served %s %v after its revocation was sent", node.Name, r.Name, try.Sent-last.Sent)
		}
	}
	for _, try := range r.Finally {
		if try.OK() {
			t.report(unrevoked, try.Done, "%s served %s, revoked at %.3fs, after the sites had converged", nodes[try.Node].Name, r.Name, last.Done.Seconds())
		}
	}
}
