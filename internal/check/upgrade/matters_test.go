//go:build long

package upgrade

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestACapCountsWhatWasChargedAndHeldBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	program, f := labtest.Binary(t), &firm{rig: newRig(t, lab.Config{Binary: labtest.OfBaseFormat(t)})}
	at := func(n int) caller { return caller{f.rig, f.Nodes[n%len(f.Nodes)], f.Admin} }
	bases, edits := map[string]string{}, 0
	for _, doc := range []string{"acme.lease", "acme.draft", "acme.deed", "letter"} {
		bases[doc] = at(0).ask("PUT /v1/docs/"+doc, "", status(200, 201)).Version
	}
	pay := func(doc string, tokens int, hold string, want int) {
		edits++
		at(edits).ask("POST /v1/docs/"+doc+"/edits",
			fmt.Sprintf(`{"id":"root:%d","base":%q,"tokens":%d,"reservation":%q,"patches":[{"at":0,"insert":"x"}]}`, edits, bases[doc], tokens, hold), status(want))
	}
	reserve := func(id string, tokens int) string {
		return at(1).ask("POST /v1/docs/acme.deed/reservations", fmt.Sprintf(`{"id":"root/%s:1","tokens":%d,"ttl_ms":600000}`, id, tokens), status(200, 201)).Reservation
	}
	day := at(0).get("/v1/pool").Day
	pay("acme.lease", 100, "", 200)
	pay("acme.draft", 200, "", 200)
	settled, released := reserve("settled", 300), reserve("released", 50)
	for _, n := range f.Nodes {
		f.restart(n, program, nil)
	}
	pay("letter", 1000, "", 200)
	said, err := f.finishUpgrade(program, f.Nodes[0])
	f.expect(err == nil, "finish-upgrade said %q", said)
	at(0).ask("DELETE /v1/docs/acme.draft", "", status(200, 202, 204))
	at(0).ask("PUT /v1/pool/caps/matter:acme", `{"limit":700}`, status(200))
	at(0).ask("PUT /v1/pool/caps/agent:root", `{"limit":1750}`, status(200))
	for n := range f.Nodes {
		matter, agent := at(n).get("/v1/pool/caps/matter:acme?fresh=true"), at(n).get("/v1/pool/caps/agent:root?fresh=true")
		f.expect(matter.Used == 650 && agent.Used == 1650, "the caps are %s and %s", matter.Body, agent.Body)
	}
	pay("acme.lease", 51, "", 429)
	pay("acme.lease", 50, "", 200)
	pay("letter", 51, "", 429)
	pay("letter", 50, "", 200)
	pay("acme.deed", 300, settled, 200)
	at(2).ask("DELETE /v1/docs/acme.deed/reservations/"+released, "", status(204))
	f.restart(f.Nodes[0], program, nil)
	pay("acme.lease", 51, "", 429)
	pay("acme.lease", 50, "", 200)
	if f.breach() != nil && time.Since(day) < 24*time.Hour { // At midnight the caps start afresh.
		t.Error(f.breach())
	}
}

func TestAnAgentWithCapitalsKeepsItsDrawsThroughTheUpgrade(t *testing.T) {
	t.Parallel()
	program, f := labtest.Binary(t), &firm{rig: newRig(t, lab.Config{Binary: labtest.Released(t)})}
	admin := caller{f.rig, f.Nodes[0], f.Admin}
	base, edits := admin.ask("PUT /v1/docs/lease", "", status(200, 201)).Version, 0
	pay := func(name string, tokens, want int) {
		edits++
		caller{f.rig, f.Nodes[edits%len(f.Nodes)], f.Credential(name, auth.Agent)}.ask("POST /v1/docs/lease/edits",
			fmt.Sprintf(`{"id":"%s:%d","base":%q,"tokens":%d,"patches":[{"at":0,"insert":"x"}]}`, name, edits, base, tokens), status(want))
	}
	setCap := func(name string, limit int) {
		admin.ask("PUT /v1/pool/caps/agent:"+name, fmt.Sprintf(`{"limit":%d}`, limit), status(200))
	}
	day := admin.get("/v1/pool").Day
	setCap("*", 1000)
	setCap("Gamma", 500)
	setCap("gamma", 500)
	setCap("Delta", 0)
	pay("Alpha", 900, 200)
	pay("Beta", 900, 200)
	for _, n := range f.Nodes {
		f.restart(n, program, nil)
	}
	said, err := f.finishUpgrade(program, admin.node)
	f.expect(err == nil, "finish-upgrade said %q", said)
	f.restart(f.Nodes[1], program, nil)
	setCap("Beta", 950)
	setCap("gamma", 0)
	for range f.Nodes {
		pay("Alpha", 101, 429)
		pay("Beta", 51, 429)
		pay("Gamma", 1, 429)
		pay("delta", 1, 429)
		pay("Beta", 10, 200)
	}
	setCap("alpha", 950)
	pay("Alpha", 10, 429)
	setCap("Alpha", 950)
	pay("Alpha", 51, 429)
	pay("Alpha", 10, 200)
	if f.breach() != nil && time.Since(day) < 24*time.Hour { // At midnight the caps start afresh.
		t.Error(f.breach())
	}
}

func TestMattersWaitForTheUpgradeAndThenTakeInEarlierCharges(t *testing.T) {
	t.Parallel()
	program, f := labtest.Binary(t), &firm{rig: newRig(t, lab.Config{Binary: labtest.OfBaseFormat(t)})}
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
