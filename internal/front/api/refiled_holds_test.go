package api

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A hold of 10 tokens is taken in the matter "old", and its document is then refiled into "new", whose cap is 100.
func TestWhatAnEditCostsBeyondItsHoldIsUnderThePresentMattersCap(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	ask := func(status int, request, body string) labtest.Reply {
		t.Helper()
		return c.Want(status, c.Do(c.Nodes[0], "", request, body))
	}
	for i, s := range []struct{ cost, status, inOld, inNew int }{{7, 200, 7, 0}, {10, 200, 10, 0}, {60, 200, 0, 60}, {1_000_000, 429, 10, 0}} {
		old, new := fmt.Sprint("old", i), fmt.Sprint("new", i)
		doc := "/v1/docs/" + old + ".lease"
		base := ask(201, "PUT "+doc, "").Version
		ask(200, "PUT /v1/matters/"+new, "{}")
		ask(200, "PUT /v1/pool/caps/matter:"+old, `{"limit":2000000}`)
		ask(200, "PUT /v1/pool/caps/matter:"+new, `{"limit":100}`)
		hold := ask(200, "POST "+doc+"/reservations", `{"id":"bot:1","tokens":10,"ttl_ms":600000}`).Reservation
		ask(200, "PUT "+doc+"/matter", fmt.Sprintf(`{"matter":%q}`, new))
		edit := fmt.Sprintf(`{"id":"bot:2","base":%q,"tokens":%d,"reservation":%q,"patches":[{"at":0,"insert":"x"}]}`, base, s.cost, hold)
		c.Want(s.status, c.Do(c.Nodes[1], "", "POST "+doc+"/edits", edit))

		for matter, want := range map[string]int{old: s.inOld, new: s.inNew} {
			if got := ask(200, "GET /v1/pool/caps/matter:"+matter+"?fresh=true", "").Body; !strings.Contains(got, fmt.Sprintf(`"used":%d,`, want)) {
				t.Errorf("after an edit of %d, %s should have used %d: %s", s.cost, matter, want, got)
			}
			bill := ask(200, "GET /v1/pool/spend?fresh=true&matter="+matter, "").Body
			if isBilled := strings.Contains(bill, fmt.Sprintf(`"tokens":%d,`, s.cost)); isBilled != (want == s.cost) {
				t.Errorf("after an edit of %d, the bill of %s is %s", s.cost, matter, bill)
			}
		}
	}
}
