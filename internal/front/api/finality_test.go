package api

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

func TestAShareThatOnlyItsApproverHasIsVoidOnceItsMakerIsRevoked(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	third, approver, asker := f.Nodes[:1], f.Nodes[1:2], f.Nodes[2:]
	f.write(asker[0], "merger", secret)
	f.Isolate(third, lab.Blackhole)
	f.CutOneWay(approver, asker, lab.Blackhole)
	if a := f.once(asker[0], f.as("leaver", auth.Administrator, "*"), "PUT /v1/docs/merger/shares/s1", `{"name":"friend","role":"editor"}`); a.StatusCode != 503 {
		t.Fatal("setting up: the share gets", a.StatusCode)
	}
	f.Isolate(approver, lab.Blackhole) // A reset is made one direction at a time, and would let a connection through meanwhile.
	f.Cut(third, asker, lab.Reset)
	f.HealBetween(third, asker)
	f.revoke(third[0], "leaver")
	f.Isolate(approver, lab.Reset)
	f.Heal()
	for _, n := range f.Nodes {
		f.freshText(n, "merger")
	}
	for _, n := range f.Nodes {
		if shares := f.definitely(n, f.admin, "GET /v1/docs/merger/shares?fresh=true", "", 200).body; strings.Contains(shares, "friend") {
			t.Errorf("after the heal, %s has %s", n, shares)
		}
	}
}

func TestANodeThatMissedARevocationTakesNoRepairFromItsHolder(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	a, b, away := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.Isolate(lab.Group{away}, lab.Reset)
	f.must(away.Restart())
	f.eventually("a start", func() bool { return f.once(away, f.admin, "GET /v1/status", "").StatusCode == 200 })
	mallory := f.as("mallory", auth.Administrator, "*") // It is newer than all that this node knows.
	f.revoke(a, "mallory")
	repair := func(command string) answer {
		got := f.once(away, mallory, "POST /v1/admin/"+command, `{"site":"`+a.Site+`"}`)
		if !strings.Contains(got.body, "hears no other site") && got.StatusCode != 403 {
			t.Fatalf("%s gets %d %s", command, got.StatusCode, got.body)
		}
		return got
	}
	repair("retire")
	repair("override")

	// It now hears one other site, which has lost the revocation.
	lab.Group{a, b}.Kill()
	f.must(b.Wipe())
	f.Heal()
	f.must(b.Start())
	f.eventually("a refusal", func() bool { return repair("retire").StatusCode == 403 && repair("override").StatusCode == 403 })
}

func TestACredentialInAURLIsInNoLog(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	n, token := f.Nodes[0], strings.TrimPrefix(f.as("ann", auth.Reader, "lease", "missing"), bearer)
	f.write(n, "lease", "Terms.")
	for _, path := range []string{"lease/watch?", "lease/watch?since=%zz&", "missing/watch?", "payroll/watch?", "lease?", "lease/nothing?"} {
		response, err := f.client.Do(f.get(n, "", "/v1/docs/"+path+"access_token="+token))
		f.must(err)
		response.Body.Close()
	}
	signature := token[strings.LastIndexByte(token, '.'):]
	for _, log := range []string{f.definitely(n, f.admin, "GET /v1/admin/audit", "", 200).body, f.definitely(n, f.admin, "GET /metrics", "", 200).body, n.LogTail(10_000)} {
		if strings.Contains(log, signature) {
			t.Errorf("the credential is in %.2000s", log)
		}
	}
}
