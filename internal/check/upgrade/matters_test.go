//go:build long

package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestMattersWaitForTheUpgradeAndThenTakeInEarlierCharges(t *testing.T) {
	t.Parallel()
	program, f := labtest.Binary(t), &firm{rig: newRig(t, lab.Config{Binary: labtest.Released(t)})}
	admin := caller{f.rig, f.Nodes[0], f.Admin}
	base, edits := admin.ask("PUT /v1/docs/acme.lease", "", status(200, 201)).Version, 0
	pay := func() {
		edits++
		admin.ask("POST /v1/docs/acme.lease/edits", fmt.Sprintf(`{"id":"root:%d","base":%q,"tokens":5,"patches":[{"at":0,"insert":"x"}]}`, edits, base), status(200))
	}
	changes := [][2]string{
		{"PUT /v1/matters/bolt", `{"title":"Sale"}`},
		{"PUT /v1/docs/acme.lease/shares/s", `{"name":"ann","role":"suggester"}`},
		{"PUT /v1/docs/acme.lease/matter", `{"matter":"bolt"}`},
	}
	for _, n := range f.Nodes {
		pay()
		f.restart(n, program, nil)
	}
	for _, change := range changes {
		refusal := admin.ask(change[0], change[1], status(409))
		f.expect(refusal.Code == "format_off", "%s gets %v", change[0], refusal.Reply)
	}
	for _, query := range []string{"matter=acme", "by=matter", "by=for"} { // A neighbour that knows no matters would add them all up.
		refusal := admin.ask("GET /v1/pool/spend?"+query, "", status(200, 409))
		f.expect(refusal.Code == "format_off", "spend with %s gets %v", query, refusal.Reply)
	}
	said, err := f.finishUpgrade(program, admin.node)
	f.expect(err == nil, "finish-upgrade said %q", said)
	for _, change := range changes {
		admin.ask(change[0], change[1], status(200, 204))
	}
	pay()
	ledger := admin.get("/v1/pool/charges?fresh=true").Body
	f.expect(strings.Count(ledger, `"tokens":5,"matter":"acme"}`) == edits-1 && strings.Count(ledger, `Z","matter":"bolt"}`) == 1, "the ledger is %s", ledger)
	sums := admin.get("/v1/pool/spend?matter=acme&by=matter&fresh=true").Body
	f.expect(strings.Contains(sums, fmt.Sprintf(`"matter":"acme","tokens":%d,`, 5*(edits-1))), "the sums are %s", sums)
	if f.breach() != nil {
		t.Error(f.breach())
	}
}
