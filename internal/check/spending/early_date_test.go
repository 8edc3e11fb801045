//go:build long

package spending

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// Two clocks show a later date for a few seconds, and are put right. A limit that is set after that must bind when that date comes.
func TestALoweredLimitBindsOnADateThatWasOpenedEarly(t *testing.T) {
	t.Parallel()
	const period, lowered = 30 * time.Second, 1000
	f := startFirm(t, lab.Config{PoolPeriod: period, Delays: &lab.Delays{}})
	v := f.Nodes[0]
	base := f.create("d")

	f.setClocks(f.Nodes[1:], 2*period)
	f.awaitDay(time.Now().Before)
	early := f.Want(200, f.Do(v, "", edits("d"), editing("a:1", base, 1, "", "x"))).Day
	f.setClocks(f.Nodes[1:], 0)
	f.awaitDay(func(day time.Time) bool { return day.Before(time.Now()) })
	f.Want(200, f.Do(v, "", "PUT /v1/pool/limit", fmt.Sprintf(`{"limit":%d}`, lowered)))
	if time.Now().After(early) {
		t.Fatal("setting up took too long")
	}

	sleepUntil(early.Add(time.Second))
	if ack := f.Do(v, "", edits("d"), editing("a:2", base, 500*lowered, "", "x")); ack.Status != 429 {
		t.Errorf("the limit was set to %d, and an edit gets %v. The pool is %v", lowered, ack, f.Do(v, "", "GET /v1/pool", ""))
	}
}
