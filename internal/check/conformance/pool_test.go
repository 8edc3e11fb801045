package conformance

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// awaitToday waits until a node's pool is on a day for which holds is true.
func awaitToday(t *testing.T, n *lab.Node, holds func(day string) bool) {
	t.Helper()
	eventually(t, "the pool's day at "+n.String(), func() bool {
		pool := ask(t, n, "GET /v1/pool", "")
		return pool.status == 200 && !pool.Stale && holds(pool.Day)
	})
}

// jumpAndReturn has two sites' clocks run ahead until the pool has followed them, and puts them right again.
func jumpAndReturn(t *testing.T, c *lab.Cluster, today string, ahead time.Duration, meanwhile func()) {
	t.Helper()
	for _, offset := range []time.Duration{ahead, 0} {
		for _, n := range c.Nodes[1:] {
			must(t, n.Stop())
			n.ClockOffset = offset
			must(t, n.Start())
			labtest.WaitReady(t, c.Nodes)
		}
		for _, n := range c.Nodes {
			awaitToday(t, n, func(day string) bool { return day == today == (offset == 0) })
		}
		if offset != 0 {
			meanwhile()
		}
	}
}

// A document's budget caps a day's tokens, and is "as hard as the pool's limit".
func TestABudgetIsSpentOnceOnADateThatOpensAgain(t *testing.T) {
	c, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
	base := create(t, a, "d")
	want(t, a, "PUT /v1/docs/d/budget", `{"limit":900}`, "200")
	today := want(t, a, edits, edit("bot:1", base, 900, insertX), "200").Day
	want(t, a, edits, edit("bot:2", base, 1, insertX), "429 no_headroom")

	jumpAndReturn(t, c, today, noMidnight, func() { want(t, a, edits, edit("bot:3", base, 1, insertX), "200") })
	if again := want(t, a, edits, edit("bot:4", base, 900, insertX), "429 no_headroom"); again.status == 200 {
		t.Errorf("the budget is 900, and the ledger of %s is:\n%s", today, want(t, a, "GET /v1/pool/charges?day="+today, "", "200").body)
	}
}

// "With all links up, the whole pool can be spent", and "an abandoned hold returns to the pool".
func TestAHoldReturnsToThePoolAfterTwoClocksJump(t *testing.T) {
	c, a, _ := start(t, lab.Config{Delays: &lab.Delays{}, PoolLimit: 1000})
	base := create(t, a, "d")
	today := want(t, a, "POST /v1/docs/d/reservations", `{"id":"bot:1","tokens":1000,"ttl_ms":15000}`, "200").Day
	expired := time.After(20 * time.Second)
	jumpAndReturn(t, c, today, noMidnight, func() { want(t, a, edits, edit("bot:2", base, 1, insertX), "200") })
	<-expired
	if got := want(t, a, edits, edit("bot:3", base, 1, insertX), "200"); got.status != 200 {
		t.Errorf("the hold has expired. The pool is %s and the holds are %s", want(t, a, "GET /v1/pool", "", "200").body, want(t, a, "GET /v1/pool/holds", "", "200").body)
	}
}

// An agent's cap "counts what was spent earlier that day", and is as hard as the pool's limit.
func TestAnAgentsCapCountsTheMorningInABusyShard(t *testing.T) {
	_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
	base := create(t, a, "d")
	for batch := range 5 {
		var request struct {
			Edits []map[string]any `json:"edits"`
		}
		for i := range 1000 {
			request.Edits = append(request.Edits, map[string]any{
				"doc": "d", "id": fmt.Sprintf("bot%d-%d:1", batch, i), "base": base, "tokens": 1, "patches": []map[string]any{{"at": 0}},
			})
		}
		body, _ := json.Marshal(request)
		want(t, a, "POST /v1/edits", string(body), "200")
	}
	want(t, a, edits, edit("late:1", base, 900, insertX), "200")
	want(t, a, "PUT /v1/docs/d/budget", `{"agent_limit":900}`, "200")
	want(t, a, edits, edit("late:2", base, 900, insertX), "429 no_headroom")
}

// A document that does not exist is 404 `no_such_document`, and after a 4xx nothing is held.
func TestReservingOnAMissingDocumentHoldsNothing(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}, PoolLimit: 1000})
	base := create(t, a, "d")
	want(t, a, "GET /v1/docs/no-such-document", "", "404 no_such_document")
	want(t, a, "POST /v1/docs/no-such-document/reservations", `{"id":"typo:1","tokens":1000,"ttl_ms":600000}`, "404 no_such_document")
	want(t, b, edits, edit("bot:1", base, 1, insertX), "200")
}

// Without security an edit's author need not be the name in its reservation's ID.
func TestAnEditThatAnothersHoldCoversCountsAgainstItsAuthorsCap(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	base := create(t, a, "d")
	want(t, a, "PUT /v1/docs/d/budget", `{"agent_limit":900}`, "200")
	for i, outcome := range []string{"200", "429 no_headroom"} {
		var hold struct{ Reservation string }
		must(t, json.Unmarshal([]byte(want(t, a, "POST /v1/docs/d/reservations", fmt.Sprintf(`{"id":"go:%d","tokens":600}`, i), "200").body), &hold))
		want(t, b, "GET /v1/docs/d?fresh=true", "", "200")
		covered := fmt.Sprintf(`{"id":"go:1%d","author":"ann","base":%q,"tokens":600,"reservation":%q,"patches":[%s]}`, i, base, hold.Reservation, insertX)
		want(t, b, edits, covered, outcome)
	}
}

func TestTheLimitCanBeLoweredAtAnySiteOnceAHoldIsReleased(t *testing.T) {
	_, a, b := start(t, lab.Config{PoolLimit: 100_000})
	create(t, a, "d")
	var hold struct{ Reservation string }
	must(t, json.Unmarshal([]byte(want(t, a, "POST /v1/docs/d/reservations", `{"id":"h:1","tokens":60000}`, "200").body), &hold))
	want(t, b, "PUT /v1/pool/limit", `{"limit":50000}`, "409 limit_too_low")
	want(t, a, "DELETE /v1/docs/d/reservations/"+hold.Reservation, "", "204")
	want(t, b, "PUT /v1/pool/limit", `{"limit":50000}`, "200")
}
