package api

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// A revert names its suggestions ID~1 and so on, and a credential that may only suggest can choose both IDs.
func TestAnAcceptAppliesOnlyTheSuggestionThatTheReviewerSaw(t *testing.T) {
	f := startFirm(t, lab.Config{})
	n, ann, bob := f.Nodes[0], f.as("ann", auth.Editor, "*"), f.as("bob", auth.Editor, "*")
	mallory, _ := f.issue(f.authority, auth.Grant{Name: "mallory", Role: auth.Editor, Docs: []string{"*"}, SuggestOnly: true}, 1e12)
	const liability, closing = "The Seller is liable for all losses. ", "Signed in Varnhom."
	version := f.write(n, "deal", closing)
	version = f.definitely(n, bob, "POST /v1/docs/deal/edits", fmt.Sprintf(`{"id":"bob:1","base":%q,"patches":[{"at":0,"insert":%q}]}`, version, liability), 200).version()

	typo := fmt.Sprintf(`{"id":"mallory:1~1","base":%q,"mode":"suggest","old":"Varnhom","new":"Varnholm","reason":"A typo"}`, version)
	f.definitely(n, mallory, "POST /v1/docs/deal/replace", typo, 202)
	f.definitely(n, ann, "GET /v1/docs/deal/suggestions", "", 200)
	f.definitely(n, mallory, "POST /v1/docs/deal/revert", `{"id":"mallory:1","author":"bob","since":"2001-01-01T00:00:00Z"}`, 409)

	f.definitely(n, ann, "POST /v1/docs/deal/suggestions/mallory:1~1/accept", "", 200)
	if got, want := f.freshText(f.Nodes[1], "deal"), liability+"Signed in Varnholm."; got != want {
		t.Errorf("ann accepted the correction of a typo, and the document reads %q, not %q", got, want)
	}
}
