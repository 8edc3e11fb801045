package sim

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// converge waits for all sites to show one text of each document, with nothing left to commit.
func (w *World) converge(limit time.Duration) {
	settled := func() bool {
		for i, first := range w.sites[0].process.hosted {
			for _, s := range w.sites {
				h := s.process.hosted[i]
				if !h.status.Active || h.status.Held != first.status.Held || h.Condition().Applied != h.status.Held {
					return false
				}
			}
		}
		return true
	}
	if !w.runUntil(limit, func() bool { return w.allSound() && settled() }) {
		w.failf("stuck: the sites did not converge within %v:%s", limit, w.describe())
	}
}

// charge names a row of the ledger.
type charge struct{ doc, id string }

// audit checks the converged text and the ledgers against everything that clients were told.
func (w *World) audit(bothMayBeKept bool) {
	if w.setup.Calls {
		w.auditAllSpend()
	}
	owed := map[charge]int64{}
	for _, doc := range w.setup.Docs {
		w.auditHistory(doc)
		applied := w.auditText(doc)
		if w.setup.History && w.failure == nil {
			w.auditAccountable(doc, applied)
		}
		for _, e := range applied {
			key := charge{doc, e.request.ID}
			tokens, rival := owed[key]
			if owed[key] = max(tokens, e.request.Tokens); rival && !bothMayBeKept {
				w.failf("two contents of %s were applied, with no override", e.request.ID)
			}
		}
		if w.setup.Reviews && w.failure == nil {
			w.auditReviews(doc, owed)
		}
	}
	maps.DeleteFunc(owed, func(_ charge, tokens int64) bool { return tokens == 0 })

	for _, s := range w.sites {
		charged, expiredBefore := map[charge]int64{}, w.expired.Ledgers
		for _, day := range w.dates() {
			for _, row := range w.auditDay(s.process, day) {
				// auditSpend has checked the model calls. One also pays for a cheaper rival that was kept under the same ID.
				// A dearer rival has the ID's only row, and the call's row then has no ID.
				if row.Debt != "" {
					row.Tokens = min(row.Tokens, owed[charge{row.Doc, row.ID}])
				}
				if row.Debt != "" && row.Tokens == 0 {
					continue
				}
				if charged[charge{row.Doc, row.ID}] != 0 {
					w.failf("%s charged %s twice", siteName(s.id), row.ID)
				}
				charged[charge{row.Doc, row.ID}] = row.Tokens
			}
		}
		if s.id == 0 {
			w.owedByMatters(owed, charged)
		}
		owed := maps.Clone(owed)
		if w.expired.Ledgers > expiredBefore { // auditDay has found the other days whole.
			maps.DeleteFunc(owed, func(key charge, _ int64) bool { return charged[key] == 0 })
		}
		if !maps.Equal(charged, owed) {
			w.failf("%s's ledger has %d charges, which are not the %d of the applied edits", siteName(s.id), len(charged), len(owed))
		}
	}
}

// auditHistory checks that each site's disk has every edit of a document up to its last checkpoint, with its patches, and that the sites agree on each.
func (w *World) auditHistory(doc string) {
	type place struct {
		site   mesh.Site
		number uint64
	}
	agreed, shard := map[place]string{}, mesh.ShardOf(doc)
	for _, s := range w.sites {
		tables := replica.Documents(s.process.hostOf(shard).disk, shard)
		record, err := tables.Record(doc)
		version, found := pb.Vector(record.GetVersion()), map[place]bool{}
		segments, _, listErr := tables.History(doc, mesh.Vector{}, version, nil, math.MaxInt)
		err = errors.Join(err, listErr)
		for _, segment := range segments {
			for site := range mesh.Everyone.All() {
				for number := uint64(1); segment.Origin && w.expires() && number <= min(segment.To[site], version[site]); number++ {
					found[place{site, number}] = true
				}
			}
			err = errors.Join(err, tables.EachEdit(doc, segment, func(number uint64, e *document.Edit) {
				at, content := place{e.Site, number}, fmt.Sprint(e.ID, e.Author, e.Tokens, e.Base, e.Patches)
				if agreed[at] != "" && agreed[at] != content {
					w.failf("history: edit %v of %s is both %s and %s", at, doc, agreed[at], content)
				}
				if agreed[at] = content; number <= version[e.Site] {
					found[at] = true
				}
			}))
		}
		if err != nil || uint64(len(found)) != version.Sum() {
			w.failf("history: %s has %d of the %d edits of %s: %v", siteName(s.id), len(found), version.Sum(), doc, err)
		}
	}
}

// auditText returns the edits that were applied.
func (w *World) auditText(doc string) (applied []*edit) {
	d, version := w.docs[doc], ""
	for _, s := range w.sites {
		answer := w.call(s.process, doc, &pendingRequest{request: &replica.Read{Doc: doc, Fresh: true}})
		if answer.Err != nil || version != "" && answer.Version != version {
			w.failf("diverged: %s reads %s as %q, not %q: %v", siteName(s.id), doc, answer.Version, version, answer.Err)
			return nil
		}
		version = answer.Version
		shard := mesh.ShardOf(doc)
		if watcher := s.process.hostOf(shard).host(shard).watchers[doc]; watcher.version != version {
			w.failf("stale: the watcher of %s at %s was left at %v", doc, siteName(s.id), watcher.at)
		}
	}
	want := map[rune]bool{}
	for _, e := range d.edits {
		if e.acked != 0 && !e.shown {
			w.failf("lost: acknowledged edit %s is in no text", e.request.ID)
		}
		if e.shown && e.refusals == e.attempts {
			w.failf("edit %s was refused every time, and applied", e.request.ID)
		}
		if !e.shown {
			continue
		}
		applied = append(applied, e)
		for _, c := range e.inserts {
			want[c] = true
		}
		for _, c := range e.deletes {
			delete(want, c)
		}
	}
	if got := slices.Sorted(slices.Values(d.texts[version].text)); !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
		w.failf("lost: %s ends with %d characters, but the edits that were shown leave %d", doc, len(got), len(want))
	}
	return applied
}

// auditDay returns a day's ledger at one process, having checked it against the totals and the limit.
func (w *World) auditDay(p *process, day pool.Day) (rows []replica.Charge) {
	var sum int64
	for _, shard := range w.shards {
		ledger := w.call(p, docIn[shard], &pendingRequest{request: &replica.Ledger{Day: day}})
		if ledger.Err != nil && ledger.Err.Code == problem.LedgerExpired && w.ledgerMayExpire(day) {
			w.expired.Ledgers++
			return nil
		} else if ledger.Err != nil {
			w.failf("%s has no ledger: %v", p.name(), ledger.Err)
			return nil
		}
		unmatched := map[replica.Charge][2]int64{} // tokens and charges, of the rows less those of the sums
		count := func(c replica.Charge, tokens, charges int64) {
			alike := c.Alike()
			if unmatched[alike] = [2]int64{unmatched[alike][0] + tokens, unmatched[alike][1] + charges}; unmatched[alike] == [2]int64{} {
				delete(unmatched, alike)
			}
		}
		if err := ledger.Charges.Each(func(row replica.Charge) error {
			rows, sum = append(rows, row), sum+row.Tokens
			count(row, row.Tokens, 1)
			return nil
		}); err != nil {
			w.failf("ledger: %v", err)
		}
		err := ledger.Charges.Sums(dedup.Documents{}, func(s dedup.Sum) error { count(s.Charge, -s.Tokens, -s.Count); return nil })
		if err != dedup.ErrOvertaken && (err != nil || len(unmatched) > 0) {
			w.failf("ledger: at %s the sums of day %d differ from the rows by %v (%v)", p.name(), day, unmatched, err)
		}
	}
	if t := w.totals(p, day); t.Spent != sum || t.Spent+t.Held > t.Limit {
		w.failf("overspent: at %s day %d has %d spent, %d held and a ledger of %d, of %d", p.name(), day, t.Spent, t.Held, sum, t.Limit)
	}
	return rows
}
