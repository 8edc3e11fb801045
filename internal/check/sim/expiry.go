package sim

import (
	"io"
	"slices"
	"strings"
	"time"

	index "quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// expirySeeds is the first of the seeds from which the runs with expiry draw their setups.
const expirySeeds = 95_000_000_000

// ExpiryCoverage counts what those runs have seen expire.
type ExpiryCoverage struct{ IDs, Contents, Ledgers int }

// RunWithExpiry is Run with a day of one second, and clients that go on retrying their oldest edits. In odd seeds ledgers expire too.
func RunWithExpiry(seed uint64, trace io.Writer) (ExpiryCoverage, error) {
	setup := drawSetup(expirySeeds + seed)
	setup.Expires, setup.AllShards, setup.Limit, setup.Period = true, false, 1e6*mesh.Shards, 3*time.Second
	tuning := &setup.Tuning
	tuning.Day, tuning.LedgerDays, tuning.ArchiveRecords = time.Second, 2, min(tuning.ArchiveRecords, 32)
	if seed%2 == 1 {
		tuning.History.Keep = index.KeepFor(5 * time.Second)
	}
	w := NewWorld(seed, setup, trace)
	for at := time.Second; at < 12*time.Second; at += w.upTo(100 * time.Millisecond) {
		w.after(at, func() {
			if edits := w.docs[pick(w, setup.Docs...)].edits; len(edits) > 0 {
				w.sendEdit(pick(w, edits...))
			}
		})
	}
	for at := 6 * time.Second; at < 12*time.Second; at += time.Second / 2 {
		w.after(at, func() { w.reuseOldestID(pick(w, setup.Docs...)) })
	}
	_, err := w.runSeed(seed)
	return w.expired, err
}

// reuseOldestID sends another content under the first counted ID that was applied.
func (w *World) reuseOldestID(doc string) {
	edits := w.docs[doc].edits
	if i := slices.IndexFunc(edits, func(e *edit) bool { return e.shown && isCounted(e.request.ID) }); i >= 0 {
		w.sendEdit(w.compose(doc, edits[i].request.ID, 0))
	}
}

// mayBeForgotten reports whether the retry of an acknowledged edit may be refused so.
func (w *World) mayBeForgotten(e *edit, why *problem.Error) bool {
	return why.Code == problem.VersionTooOld && !isCounted(e.request.ID) && w.now-e.composed >= w.setup.Tuning.Day
}

func isCounted(id string) bool { return strings.Contains(id, ":") }

// rivalMayBeForgotten reports whether another edit has had this one's ID, so long ago that its content need not be known.
func (w *World) rivalMayBeForgotten(e *edit) bool {
	return w.setup.Expires && slices.ContainsFunc(w.docs[e.request.Doc].edits, func(rival *edit) bool {
		if !rival.shown || rival.request.ID != e.request.ID {
			return false
		}
		_, _, unusable := w.ageOf(rival.request.Doc, rival.base.at)
		return unusable && w.now-rival.composed >= w.setup.Tuning.Day
	})
}

// ledgerMayExpire goes by the true time.
func (w *World) ledgerMayExpire(day pool.Day) bool {
	kept := time.Duration(w.setup.Tuning.LedgerDays) * max(w.setup.Period, w.setup.Tuning.Day)
	return wallStart.Add(w.now).Sub((day + 1).Start(w.setup.Period)) >= kept
}
