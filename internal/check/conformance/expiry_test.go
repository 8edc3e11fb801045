//go:build long

package conformance

import (
	"crypto/rand"
	"encoding/json"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// The nodes' day lasts two seconds, and their ledgers ten. Writers go on throughout, so that the records of each edit soon reach the disk.
func TestIDsAndLedgersExpireOnRealNodesAndARefillKeepsWhatIsLeft(t *testing.T) {
	const tuning, ledgerKept = "core/replica/tuning.go", 10 * time.Second
	build := labtest.PlantAll(t,
		labtest.Change{File: tuning, From: "WindowTime: 2 * time.Minute, WindowLimit: 7 * 24 * time.Hour, WindowEdits: 250_000, CandidateEdits: 1000",
			To: "WindowTime: time.Second, WindowLimit: 7 * 24 * time.Hour, WindowEdits: 10, CandidateEdits: 2"},
		labtest.Change{File: tuning, From: "Day: 24 * time.Hour, LedgerDays: 400", To: "Day: 2 * time.Second, LedgerDays: 5"},
		labtest.Change{File: tuning, From: "CheckpointBytes: 4 << 20, ArchiveRecords: 4096", To: "CheckpointBytes: 4096, ArchiveRecords: 16"})
	c := labtest.Start(t, lab.Config{Binary: build(t), Delays: &lab.Delays{}, PoolPeriod: 3 * time.Second, Flags: []string{"--history=1s"}})
	first, last := c.Nodes[0], c.Nodes[2]
	empty := create(t, first, "d")
	counted, random := edit("ann:1", empty, 5, `{"at":0,"insert":"C"}`), edit("a-uuid", empty, 7, `{"at":0,"insert":"R"}`)
	day := want(t, first, edits, counted, "200").Day
	base := want(t, first, edits, random, "200").Version
	want(t, first, edits, toJSON(object{"id": "idea", "base": base, "mode": "suggest", "patches": []object{{"at": 0, "insert": "S"}}}), "202")
	want(t, first, "POST /v1/docs/d/suggestions/idea/accept", "", "200")

	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for _, n := range c.Nodes {
		writers.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				tryAsk(n, edits, edit(rand.Text(), tryAsk(n, "GET /v1/docs/d?to=0", "").Version, 1, `{"at":0,"insert":"x"}`))
			}
		})
	}
	began, err := time.Parse(time.RFC3339, day)
	must(t, err)
	var spent int64 // by the last ledger that was given
	for _, n := range c.Nodes {
		eventually(t, "the ledger expired", func() bool {
			a := tryAsk(n, "GET /v1/pool/charges?fresh=true&day="+day, "")
			if a.status == 200 && !strings.Contains(a.body, "ann:1") || a.status == 410 && time.Since(began) < ledgerKept {
				t.Fatalf("after %v the ledger at %s is %d %s", time.Since(began), n, a.status, a.body)
			}
			if a.status == 200 {
				spent = tokensIn(t, a.body)
			}
			return a.status == 410
		})
	}
	for _, donor := range c.Nodes[:2] {
		eventually(t, "both contents forgotten", func() bool {
			time.Sleep(3 * time.Second) // A node that has just started does not know the retention.
			must(t, donor.Restart())    // It would remember an ID for as long as that is asked for.
			must(t, donor.WaitReady(t.Context()))
			return ask(t, donor, edits, random).status == 410 && ask(t, donor, edits, edit("ann:1", empty, 0, `{"at":0,"insert":"C"}`)).Duplicate
		})
	}

	must(t, last.Wipe())
	must(t, last.Start())
	must(t, last.WaitReady(t.Context()))
	want(t, last, "GET /v1/pool/charges", "", "200") // It has its own copy.
	for _, n := range c.Nodes {
		want(t, n, "GET /v1/pool/charges?day="+day, "", "410 ledger_expired")
		want(t, n, "GET /v1/pool/spend?day="+day, "", "410 ledger_expired")
		want(t, n, edits, random, "410 version_too_old")
		want(t, n, edits, counted, "200")
		want(t, n, "POST /v1/docs/d/suggestions/idea/accept", "", "200")
		want(t, n, "POST /v1/docs/d/suggestions/idea/reject", "", "409 already_decided")
		want(t, n, edits, edit("idea", empty, 0, `{"at":0,"insert":"S"}`), "409 id_reused")
		if now := want(t, n, "GET /v1/pool?day="+day, "", "200").Spent; now != spent {
			t.Errorf("%s says that the day cost %d, and not %d", n, now, spent)
		}
		if letters := strings.ReplaceAll(want(t, n, "GET /v1/docs/d?fresh=true", "", "200").Text, "x", ""); len(letters) != 3 {
			t.Errorf("the three edits left %q at %s", letters, n)
		}
	}
}

func tokensIn(t *testing.T, ledger string) (tokens int64) {
	for line := range strings.Lines(ledger) {
		var row answer
		must(t, json.Unmarshal([]byte(line), &row))
		tokens += row.Tokens
	}
	return tokens
}
