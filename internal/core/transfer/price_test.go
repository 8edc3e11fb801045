package transfer

import (
	"strconv"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/spare"
)

func TestOnlyATextThatIsAskedForIsCopiedWithoutABudget(t *testing.T) {
	r := newHistoryRig(t)
	r.giveHistory(1, 1)
	r.snapshot("contract", 3)
	r.snapshot("cold", 3)
	r.budget.Steer(spare.Reading{HasEdits: true})
	r.budget.Spend(spare.Texts, time.Hour)
	r.wanted = []string{"contract"}
	r.runUntil(r.hasContract)
	for range 100 {
		r.step()
	}
	if len(r.asked) != 3 {
		t.Errorf("chunks of %v were asked for", r.asked)
	}
	r.budget.Steer(spare.Reading{})
	r.finishWithHistory(edits)
}

func TestANodeThatStaysStarvedCopiesSlowlyAndToTheEnd(t *testing.T) {
	const texts, chunks = 200, 8
	r := newHistoryRig(t)
	r.giveHistory(1, 1)
	for i := range texts {
		r.snapshot(strconv.Itoa(i), chunks)
	}
	const cores, leastForTexts = 4, 4.0 / 32
	var earned time.Duration
	r.runUntil(func() bool {
		const elapsed = time.Millisecond // of each step, so that the budget is narrower than the rig's line
		r.budget.Steer(spare.Reading{Elapsed: elapsed, Cores: cores, Delay: time.Second, HasEdits: true})
		earned += time.Duration(leastForTexts * float64(elapsed))
		return len(r.gaps) == 0
	})
	if price := texts * (pricePerDocument + chunks*pricePerChunk); earned < price || earned > 3*price {
		t.Errorf("texts that cost %v were copied while %v was earned", price, earned)
	}
	r.finishWithHistory(edits)
}
