package transfer

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/spare"
)

// A copy's cost is spread over links, jobs and the store's compactions, so it is counted at these prices and not timed.
// Each is about what it takes one core of the node that receives it.
const (
	pricePerDocument = 200 * time.Microsecond
	pricePerChunk    = 20 * time.Microsecond
	pricePerByte     = 35 * time.Nanosecond
)

func priceOf(id chunk.ID) time.Duration { return pricePerChunk + time.Duration(id.Size)*pricePerByte }

// work reports whether a fetch can wait, and as what.
func (f *Fetch) work() (work spare.Work, canWait bool) {
	if work = spare.Texts; f.history {
		work = spare.History
	}
	return work, !f.isUrgent() && !f.holdsUpLog && f.rank != firstRank
}

// mayStart reports whether the budget has room for one more document, and counts it if so.
func (r *Refiller) mayStart(work spare.Work) bool {
	if r.early { // A vote waits for these.
		return true
	}
	may := r.config.Budget.Allows(work)
	if may {
		r.config.Budget.Spend(work, pricePerDocument)
	}
	return may
}
