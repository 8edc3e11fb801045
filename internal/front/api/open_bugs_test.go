package api

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// Prometheus would take a refusal for a node that is down, and fire that alert.
func TestBugMetricsAnswerAnExpiredCredentialAsIfAllWereWell(t *testing.T) {
	known.Bug(t, "SPECS-8", "an expired credential gets 200")
	r := newSecureRig(t)
	expired, _ := r.issue(r.authority, auth.Grant{Name: "prometheus", Role: auth.Reader, Docs: []string{"*"}}, -time.Hour)
	if a := r.do("GET /metrics", "", expired); a.StatusCode != 401 {
		t.Errorf("an expired credential gets %d", a.StatusCode)
	}
}

func TestBugACredentialThatMayOnlySuggestNamesAVersion(t *testing.T) {
	known.Bug(t, "TCORE-5", "status 200, want 403")
	r := newSecureRig(t)
	junior, _ := r.issue(r.authority, auth.Grant{Name: "jo", Role: auth.Editor, Docs: []string{"*"}, SuggestOnly: true}, time.Hour)
	r.wantAs(junior, "PUT /v1/docs/contract/versions/signed", `{"version":"v1"}`, 403)
}
