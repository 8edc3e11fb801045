package api

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/audit"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

// lastRecord gives the zero one if there is none.
func (r *rig) lastRecord(action string) audit.Record {
	lines, _ := r.node.audit.Lines("", 0)
	for _, l := range slices.Backward(lines) {
		if l.Action == action {
			return l.Record
		}
	}
	return audit.Record{}
}

func TestAWallsRecordHasAllItsTerms(t *testing.T) {
	r := newSecureRig(t)
	matter := strings.Repeat(`"acme-share-purchase-schedule",`, 50)
	r.wantAs(r.admin, "PUT /v1/admin/walls/acme", `{"docs":[`+matter+`"last"],"names":["ann"],"groups":["Tax Team"]}`, 200)
	if detail := r.lastRecord("raise_wall").Detail; !strings.HasSuffix(detail, `last] for names [ann] and groups ["Tax Team"]`) {
		t.Error("the record says", detail)
	}
}

func TestARefusalByTheHostOfABatchedEditIsRecorded(t *testing.T) {
	r := newSecureRig(t)
	docs.EditsOp.Substitute(r.server.table, func(context.Context, []docs.Edit) ([]docs.Outcome, error) {
		return []docs.Outcome{{Err: problem.New(problem.Forbidden, "that is another's reservation")}}, nil
	})
	r.wantAs(r.admin, "POST /v1/edits", `{"edits":[{"doc":"contract","id":"root:1","base":"v1","patches":[{"at":0}]}]}`, 200)
	if r.lastRecord(audit.Refused).Who != "root" {
		t.Error("the refusal has no record")
	}
}

func TestAnExpiredCredentialIsRefusedInItsHoldersName(t *testing.T) {
	r := newSecureRig(t)
	stranger, _ := auth.NewAuthority()
	for want, signer := range map[string]*auth.Authority{"ann": r.authority, anonymous: stranger} {
		expired, _ := r.issue(signer, auth.Grant{Name: "ann", Role: auth.Editor, Docs: []string{"*"}}, -time.Hour)
		r.wantAs(expired, "GET /v1/me", "", 401)
		if got := r.lastRecord(audit.Refused).Who; got != want {
			t.Errorf("the refusal is of %s, want %s", got, want)
		}
	}
}

func TestWhatAToolOpensIsRecordedWithItsCallersAddress(t *testing.T) {
	r := newRig(t, Options{})
	call := `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"read","arguments":{"doc":"contract","from":0,"to":9}}}`
	a := r.do("POST /mcp", call, append(mcpHeaders, "Quillmesh-Remote-Address: forged")...)
	if from := r.lastRecord(audit.Opened).From; !strings.HasPrefix(from, "127.0.0.1:") {
		t.Errorf("the opening is from %q, and the tool said %s", from, a.body)
	}
}

func TestAnEditorWhoReadsEveryDocumentSeesTheLedger(t *testing.T) {
	r := newSecureRig(t)
	for reads, status := range map[string]int{"*": 200, "deal-*": 403} {
		ann, _ := r.issue(r.authority, auth.Grant{Name: "ann", Role: auth.Editor, Docs: []string{"tax-*"}, Reads: []string{reads}}, time.Hour)
		r.wantAs(ann, "GET /v1/pool/charges", "", status)
	}
	narrow, _ := r.issue(r.authority, auth.Grant{Name: "bob", Role: auth.Administrator, Docs: []string{"tax-*"}, Reads: []string{"*"}}, time.Hour)
	r.wantAs(narrow, "PUT /v1/pool/limit", `{"limit":5000}`, 403)
}

var readsOfWords = []string{"", "/search?q=Buyer", "/outline", "/suggestions", "/structure", "/history"}

func TestNoWordsAreShownWithoutARecord(t *testing.T) {
	r := newRig(t, Options{})
	r.node.audit.fault = problem.New(problem.Overloaded, "no disk takes it")
	for _, route := range append(readsOfWords, "/watch", "/docx") {
		r.want("GET /v1/docs/contract"+route, "", 503)
	}
	r.want("POST /v1/docs/contract/replace", `{"id":"a:1","base":"v1","old":"terminate","new":""}`, 503)
}

func TestStalenessCountsTheWaitForTheRecord(t *testing.T) {
	r := newRig(t, Options{})
	r.node.audit.delay = 100 * time.Millisecond
	for _, route := range readsOfWords {
		var got staleness
		json.Unmarshal([]byte(r.want("GET /v1/docs/contract"+route, "", 200).body), &got)
		if got.StalenessMS < 100 {
			t.Errorf("%q says that it is %d ms stale", route, got.StalenessMS)
		}
	}
}
