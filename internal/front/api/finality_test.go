package api

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

func TestAShareThatOnlyItsWitnessHasIsVoidOnceItsMakerIsRevoked(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	third, witness, asker := f.Nodes[:1], f.Nodes[1:2], f.Nodes[2:]
	f.write(asker[0], "merger", secret)
	f.Isolate(third, lab.Blackhole)
	f.CutOneWay(witness, asker, lab.Blackhole)
	if a := f.once(asker[0], f.as("leaver", auth.Administrator, "*"), "PUT /v1/docs/merger/shares/s1", `{"name":"friend","role":"editor"}`); a.StatusCode != 503 {
		t.Fatal("setting up: the share gets", a.StatusCode)
	}
	f.Isolate(witness, lab.Reset)
	f.Cut(third, asker, lab.Reset)
	f.HealBetween(third, asker)
	f.revoke(third[0], "leaver")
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
