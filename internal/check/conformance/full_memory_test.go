//go:build long

package conformance

import (
	"context"
	"math"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Promise 6: "Any two running sites that can reach each other keep acknowledging, and are not stale."
//
// There is no fault here, and no flood. A contract and 40 smaller documents are edited steadily. Each keeps its last 250,000 edits
// in memory, so together they fill the node's share for texts. The small budget only makes that come sooner.
func TestTheContractIsNeverShutOutOfMemory(t *testing.T) {
	c := labtest.Start(t, lab.Config{Memory: 512_000_000, PoolLimit: 1e15})
	contract, others := createBusy(t, c, "contract", 3_000_000), createOthers(t, c, 40)
	everywhere := []int{0, 1, 2}

	// This only saves time: the same edits at 2,000 a second have the same effect.
	sendLoad(t.Context(), c, everywhere, 9000, 120_000, func() *busyDoc { return contract })
	sendLoad(t.Context(), c, everywhere, 9000, 150_000, func() *busyDoc { return others[rand.IntN(len(others))] })

	ctx, stop := context.WithCancel(t.Context())
	var loading sync.WaitGroup
	defer loading.Wait()
	defer stop()
	loading.Go(func() { sendLoad(ctx, c, everywhere, 1000, math.MaxInt64, func() *busyDoc { return contract }) })
	loading.Go(func() {
		sendLoad(ctx, c, everywhere, 1000, math.MaxInt64, func() *busyDoc { return others[rand.IntN(len(others))] })
	})

	const longEnough = 45 * time.Second
	began, acked, ackedAt, longest := time.Now(), contract.acked.Load(), time.Now(), time.Duration(0)
	for second := 0; time.Since(began) < 6*time.Minute && longest < longEnough; second++ {
		time.Sleep(time.Second)
		if now := contract.acked.Load(); now > acked {
			acked, ackedAt = now, time.Now()
		}
		longest = max(longest, time.Since(ackedAt))
		if second%10 == 0 {
			used, limit := textsShare(c.Nodes[0])
			t.Logf("%3.0f s: texts take %.0f of %.0f MB; the contract has had %d edits, and another document %d",
				time.Since(began).Seconds(), used, limit, acked, others[0].acked.Load())
		}
	}
	if longest > 3*time.Second {
		t.Errorf("with all sites up, no site acknowledged an edit of the contract for %.0f s", longest.Seconds())
		for i, n := range c.Nodes {
			read, edit := readText(n, "contract?to=10"), sendBatch(c, i, []*busyDoc{contract})[0]
			t.Logf("%s: a read gets %d %s, and an edit %d %s (%s)", n.Site, read.status, read.Code, edit.Status, edit.Code, edit.Detail)
		}
	}
}

func TestPeakDoesNotFillTheContractAt400MB(t *testing.T) { keepsUpWithPeak(t, 400_000_000) }

func TestPeakDoesNotFillTheContractOnTheLeastBudget(t *testing.T) { keepsUpWithPeak(t, 256_000_000) }

// keepsUpWithPeak checks promise 6 under the load Peak, on nodes with a small budget.
// A version expires only when it is 250,000 edits or 7 days behind. So once edits are refused, waiting frees no memory.
func keepsUpWithPeak(t *testing.T, budget memory.Size) {
	c := labtest.Start(t, lab.Config{Memory: budget, PoolLimit: 1e15})
	peak := func(when, duration string) {
		bench := exec.Command(labtest.Checker(t), "bench", "peak", "--plain", "--doc", "contract", "--duration", duration, "--watchers", "3")
		for _, n := range c.Nodes {
			bench.Args = append(bench.Args, "--site", n.Site+"="+n.URL)
		}
		report, _ := bench.CombinedOutput()
		for line := range strings.Lines(string(report)) {
			if strings.HasPrefix(line, "FAILED") {
				t.Errorf("%s: %.80s", when, line)
			} else if strings.HasPrefix(line, "RESULT") {
				t.Logf("%s: %.60s", when, line)
			}
		}
	}
	peak("in the first two minutes of Peak", "120s")
	if t.Failed() {
		time.Sleep(200 * time.Second) // The two minutes for which every version stays usable, and time to purge.
		peak("after 200 s without any edit", "20s")
	}
}
