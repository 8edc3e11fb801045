package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/spare"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// apply takes committed entries in causal order, a batch at a time so that requests are not kept waiting.
func (r *Replica) apply() {
	if r.installing() {
		return
	}
	if r.state.Docs.Listing() {
		r.lister.TakeAnswers()
	}
	budget, first := r.config.Tuning.ApplyBatch, mesh.Site(0)
	if r.backlog() > budget {
		first = r.config.Site // Acknowledgements wait only for this site's entries.
	}
	for before := -1; before != budget; {
		before = budget
		for i := range mesh.Site(mesh.Sites) {
			site := (first + i) % mesh.Sites
			for budget > 0 && r.out.Err == nil && r.applyNext(site) {
				budget--
			}
		}
	}
	r.out.Applied += r.config.Tuning.ApplyBatch - budget
	if budget == 0 {
		r.out.Wake = 0
	}
	r.state.Docs.MergeInline()
}

func (r *Replica) applyNext(site mesh.Site) bool {
	seq := r.state.Applied()[site] + 1
	// The other two may commit an entry first, but its acknowledgement promises this site's disk too.
	if seq > r.logs.Committed()[site] || site == r.config.Site && seq > r.logs.Durable()[site] {
		return false
	}
	e := r.logs.At(site, seq).Entry
	if !r.state.Applied().Includes(e.Seen) {
		// What its site had applied is committed, even if no vote for that is remembered after a restart.
		if r.logs.Learn(e.Seen) {
			r.out.Wake = 0
		}
		return false
	}
	if r.state.Docs.Listing() && !r.hasRecordFor(e, site, seq) {
		return false
	}
	size := entry.Size(r.logs.Take(site, seq).Data)
	if err := r.state.Apply(site, e); err != nil {
		r.fail(err)
		return false
	}
	if empty := e.Kind == entry.Begin || e.Kind == entry.Note && e.Op == (pool.Op{}); !empty && site != r.config.Site {
		r.unseen += 1 + size/256
	}
	r.service.Applied(e)
	return true
}

// backlog counts the entries that are committed and not yet applied.
func (r *Replica) backlog() int { return int(r.logs.Committed().Sum() - r.state.Applied().Sum()) }

// pricePerLedgerRow is about what it takes one core to decode, index and write a row that is copied.
const pricePerLedgerRow = 2 * time.Microsecond

// housekeep is the work of a tick that lets old text, entries and dedup records be forgotten.
func (r *Replica) housekeep() {
	if r.installing() {
		return
	}
	if r.writable() {
		for _, promise := range r.state.Docs.DuePromises(r.state) {
			e := &entry.Entry{Kind: entry.OldestBase, Doc: promise.Doc.Name()}
			e.Edit.Base = promise.Version
			r.append(e)
		}
		// A site that logs nothing would keep the others' entries from becoming stable.
		if r.unseen > r.config.Tuning.ArchiveRecords/4 {
			r.append(&entry.Entry{Kind: entry.Note})
		}
	}
	r.state.Archive.Advance(r.state.Stable(), r.archivedElsewhere())
	// The ledger is in no hurry, and should not take bandwidth from the texts, of this shard or of any other.
	if r.fetcher.CaughtUp() && r.state.Docs.HasAllTexts() && !r.config.Shared.transfers.Urgent() && r.budgetForCopies().Allows(spare.Ledgers) {
		if r.state.Archive.Backfill() {
			rows := min(r.state.Archive.Missing(), r.config.Tuning.FetchBytes/ledgerRowBytes)
			r.budgetForCopies().Spend(spare.Ledgers, time.Duration(rows)*pricePerLedgerRow)
		}
	}
	r.giveUpRecords()
	r.state.Archive.Expire(r.retention())
	r.state.Docs.Evict()
}

// retention keeps the ledger for at least as long as the history, so a firm that must keep its records for longer has one setting for both.
func (r *Replica) retention() dedup.Retention {
	const longestDay = 200 * 24 * time.Hour // 400 of them still fit in a Duration.
	tuning := &r.config.Tuning
	keep := dedup.Retention{Earliest: r.clock.EarliestWall, Latest: r.clock.LatestWall, IDs: tuning.Day, Period: r.clock.Period}
	if history := tuning.History.Period(); history != 0 {
		day := min(max(tuning.Day, keep.Period), longestDay)
		keep.Ledger = max(history, time.Duration(tuning.LedgerDays)*day)
	}
	if tuning.Unmeasured != nil && !keep.Earliest.IsZero() {
		keep.Earliest = keep.Earliest.Add(-tuning.Unmeasured(max(keep.IDs, keep.Ledger)))
	}
	return keep
}

func (r *Replica) archivedElsewhere() (entries mesh.Vector) {
	for s := range r.health.Heard().All() {
		if p := r.peers.Of(s); p.Installed && p.View == r.view.Current().Ballot {
			entries = entries.Join(p.Archived)
		}
	}
	return entries
}

// startJobs begins the slow work that the cycle's entries and requests have made necessary.
func (r *Replica) startJobs() {
	if r.state.Docs.StartJobs() {
		r.out.Wake = min(r.out.Wake, r.config.Tuning.Tick/10)
	}
	for _, id := range r.state.Docs.TakeUnused() {
		r.transfer.Payloads.Doubt(id)
	}
	r.state.Archive.StartLookups()
	r.transfer.MayGiveUp(r.mayGiveUpTexts())
	r.transfer.Advance()
	if r.service.Woken() || r.state.Docs.HasNewWork() {
		r.out.Wake = 0
	}
}
