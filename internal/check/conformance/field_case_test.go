package conformance

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

// Edits follow one another on a connection, so that the later ones take the fast path.
func TestAFieldInTheWrongCaseIsRefusedAndAnUnknownOneIgnored(t *testing.T) {
	t.Parallel()
	_, v, _, _ := startFallible(t, lab.Config{Delays: &lab.Delays{}})
	base := create(t, v, "d")
	for i, request := range []struct{ call, body, field string }{
		{"POST /v1/docs/d/edits", `{"id":"ID","base":"BASE","FIELD":5,"patches":[{"at":0,"insert":"a"}]}`, "Tokens"},
		{"POST /v1/docs/d/edits", `{"id":"ID","base":"BASE","patches":[{"at":0,"insert":"a","FIELD":0}]}`, "DELETE"},
		{"POST /v1/docs/d/edits", `{"id":"ID","base":"BASE","FIELD":"suggest","patches":[{"at":0,"insert":"a"}]}`, `\u004dode`},
		{"POST /v1/edits", `{"FIELD":[],"edits":[]}`, "Edits"},
		{"POST /v1/edits", `{"edits":[{"doc":"d","FIELD":"e","id":"ID","base":"BASE","patches":[{"at":0,"insert":"a"}]}]}`, "Doc"},
		{"POST /v1/docs/d/comments", `{"id":"ID","base":"BASE","from":0,"to":0,"text":"a","FIELD":"w:1"}`, "Reply_To"},
		{"POST /v1/admin/restore/d/edits", `{"id":"ID","base":"BASE","author":"ann","patches":[{"at":0,"insert":"a","FIELD":0}]}`, "Delete"},
		{"PUT /v1/docs/d/budget", `{"agent_limit":7,"FIELD":5000}`, "Limit"},
	} {
		send := func(field string) answer {
			return tryAsk(v, request.call, strings.NewReplacer(`"ID"`, fmt.Sprintf(`"w:%d"`, i+1), "BASE", base, "FIELD", field).Replace(request.body))
		}
		if a := send(request.field); !strings.Contains(a.body, "bad_request") || !strings.Contains(a.body, "write the field") {
			t.Errorf("%s with %s: %d %s", request.call, request.field, a.status, a.body)
		}
		isSetting := strings.HasPrefix(request.call, "PUT ") // It refuses every unknown field.
		if a := send("colour"); (a.status >= 300 || strings.Contains(a.body, "bad_request")) != isSetting {
			t.Errorf("%s with an unknown field: %d %s", request.call, a.status, a.body)
		}
	}
}
