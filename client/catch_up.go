package client

import (
	"context"
	"net/http"
)

// CaughtUp is three lists of patches that lead, in this order, to the text at Version.
type CaughtUp struct {
	Version    string  `json:"version"`
	Others     []Patch `json:"others"`      // every deletion from the older text, and everyone else's inserts
	Own        []Patch `json:"own"`         // all that the client's edits inserted
	OwnDeleted []Patch `json:"own_deleted"` // the characters of Own that have been deleted since
}

// CatchUp says what changed from since to a version that includes after, and which of the new characters came from
// the client's own edits, given exactly as they were sent. Comparing texts cannot tell that: a rival's letters may be equal.
func (c *Client) CatchUp(ctx context.Context, doc, since, after string, own ...Edit) (answer CaughtUp, err error) {
	body := struct {
		Since string `json:"since"`
		After string `json:"after,omitempty"`
		Own   []Edit `json:"own,omitempty"`
	}{since, after, own}
	err = c.call(ctx, request{method: http.MethodPost, path: docPath(doc) + "/catch-up", body: body, leavesDocument: true}, &answer)
	return answer, err
}
