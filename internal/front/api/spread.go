package api

import (
	"net/http"

	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/admin"
)

// here lets a site that is cut off answer for a wall or a revocation by itself. Off because the client would then not go on to another site,
// and the change may be on one disk; turn it on for a site that is waiting. See journal/decisions/settings.md.
var hereParameter = parameter{"here", "boolean", "answer 202, and not 503, if only this site has it"}

// spreadAnswer says how far a wall or a revocation has got.
type spreadAnswer struct {
	Confirmed bool     `json:"confirmed" jsonschema:"two sites have saved it; false only with here"`
	Waiting   []string `json:"waiting" jsonschema:"the sites that do not have it yet. To apply it at one that is cut off, send it there with here=true"`
}

func spreadOf(o admin.PolicyOutcome) spreadAnswer { return spreadAnswer{o.Confirmed, o.WaitingSites} }

// policyRequest begins a change of the walls, shares or revocations.
func (c *call) policyRequest() (admin.PolicyRequest, error) {
	q := c.query()
	here := q.flag("here")
	fence, err := c.fence()
	if q.err != nil {
		err = q.err
	}
	return admin.PolicyRequest{Request: policy.Request{Fence: policy.Fence{Key: fence.Key, IfMatch: fence.IfMatch}, Here: here}}, err
}

// replySpread answers 202 for a change that only this site may have.
func (c *call) replySpread(o admin.PolicyOutcome, answer any) error {
	c.begin()
	if !o.Confirmed {
		c.w.WriteHeader(http.StatusAccepted)
	}
	writeJSON(c.w, answer)
	return nil
}
