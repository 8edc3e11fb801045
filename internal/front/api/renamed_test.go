package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

func (f *firm) annAs(realName string, suggestOnly bool) string {
	grant := auth.Grant{Name: "ann", RealName: realName, Role: auth.Editor, Docs: []string{"*"}, SuggestOnly: suggestOnly}
	token, _, err := f.Authority.Issue(grant, time.Now().Add(time.Hour))
	f.must(err)
	return "Bearer " + token
}

func TestARetryIsRecognisedAfterItsAuthorsRealNameHasChanged(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}, Secure: true})
	v, k := f.Nodes[0], f.Nodes[1]
	base := f.write(v, "lease", "Pay in 30 days.")
	before, after, nameless := f.annAs("Ann Lee", false), f.annAs("Ann Berg", false), f.annAs("", false)
	for i, c := range []struct {
		route, terms string
		status       int
	}{
		{"edits", `"patches":[{"at":0,"insert":"x"}]`, 200},
		{"edits", `"mode":"suggest","patches":[{"at":7,"delete":2,"insert":"x"}]`, 202},
		{"comments", `"from":0,"to":3,"text":"x"`, 200},
		{"structure", `"patches":[{"at":4,"insert":"x"}],"operations":[{"op":"format","from":0,"to":3,"set":{"bold":true}}]`, 200},
	} {
		route, body := "POST /v1/docs/lease/"+c.route, fmt.Sprintf(`{"id":"ann:%d","base":%q,%s}`, i, base, c.terms)
		f.definitely(v, before, route, body, c.status)
		f.definitely(k, after, route, body, c.status)
		f.definitely(k, after, route, strings.Replace(body, `"x"`, `"y"`, 1), 409)
		f.definitely(k, nameless, route, body, c.status)
		f.definitely(k, nameless, route, strings.Replace(body, `"x"`, `"y"`, 1), 409)
	}
	batch := fmt.Sprintf(`{"edits":[{"doc":"lease","id":"ann:0","base":%q,"patches":[{"at":0,"insert":"x"}]}]}`, base)
	for result := `"status":503`; !strings.Contains(result, `"duplicate":true`); {
		if !strings.Contains(result, `"status":503`) {
			t.Fatalf("a retry in a batch gets %s", result)
		}
		result = f.definitely(v, after, "POST /v1/edits", batch, 200).body
	}
	f.definitely(v, f.annAs("Ann Berg", true), "POST /v1/docs/lease/suggestions/ann:1/reject", "", 200)
}

// Two inserts at one place conflict only if their authors differ.
func TestAnAuthorIsKnownByTheirLoginInConflicts(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}, Secure: true})
	v := f.Nodes[0]
	base := f.write(v, "lease", "Pay in 30 days.")
	for i, realName := range []string{"Ann Lee", "Ann Berg", ""} {
		body := fmt.Sprintf(`{"id":"ann:%d","base":%q,"patches":[{"at":7,"insert":"4%[1]d"}]}`, i, base)
		if a := f.definitely(v, f.annAs(realName, false), "POST /v1/docs/lease/edits", body, 200); strings.Contains(a.body, `"overlap":true`) {
			t.Error("Ann is in conflict with herself")
		}
	}
}
