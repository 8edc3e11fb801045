package judge

import (
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// A Verdict is what one round's record showed. It is small, whatever the size of the record.
type Verdict struct {
	Header   *record.Header
	Findings []*Finding
	Counts   []Count
	Faults   []*record.Fault
	Hiccups  []*record.Hiccup
	// Sites has each site's answers to edits, second by second.
	Sites map[string][]Second
	Spend []Spend
	Days  []Day
	// Converged is the time from the last heal and the last edit until all nodes agreed.
	Converged record.Time
}

// A Count says how much evidence of one kind was judged.
type Count struct {
	What string
	N    int64
}

// Second is one second of a site's answers. Waits run from an edit's first sending to its acknowledgement, with retries.
type Second struct {
	Acked, NoHeadroom, Failed int
	Median, P99               record.Time
	waits                     []record.Time
}

// Spend is the pool as one node reported it.
type Spend struct {
	At           record.Time
	Spent, Limit int64
}

// Day is a pool day's final total.
type Day struct {
	Day   string
	Spent int64
}

// tally counts the checks that are made in parallel.
type tally struct {
	reads, wholeReads, rangesMatched, ackVersions    atomic.Int64
	watchedEdits, watchedVersions, statuses          atomic.Int64
	watchedRanges                                    atomic.Int64
	searches, bothKept, limitChanges, internalErrors atomic.Int64
}

// Wrong returns the findings that no slow machine could explain.
func (v *Verdict) Wrong() []*Finding {
	return slices.DeleteFunc(slices.Clone(v.Findings), func(f *Finding) bool { return f.Timed })
}

// Wrecked says that the round left no sound state for another to start from.
func (v *Verdict) Wrecked() bool {
	return slices.ContainsFunc(v.Findings, func(f *Finding) bool { return f.Rule == noRecovery || f.Rule == diverged || f.Rule == tornText })
}

// Count returns one of the counts, by name.
func (v *Verdict) Count(what string) int64 {
	for _, c := range v.Counts {
		if c.What == what {
			return c.N
		}
	}
	return 0
}

func (t *trial) verdict(all days) *Verdict {
	v := &Verdict{Header: t.headers[0], Faults: slices.Concat(t.faults, t.scripts), Hiccups: t.hiccups, Sites: t.seconds(), Converged: t.closing.Agreed - t.closing.Quiet}
	v.Header.Ledgers = nil
	for _, r := range Rules {
		if f := t.byRule[r]; f != nil {
			v.Findings = append(v.Findings, f)
		}
	}
	slices.SortFunc(v.Faults, func(a, b *record.Fault) int { return int(a.From - b.From) })
	for _, p := range t.pools {
		if p.OK() && !p.Stale {
			v.Spend = append(v.Spend, Spend{p.Done, p.Spent, p.Totals.Limit})
		}
	}
	var rows, full int64
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if d := all[key]; len(d.charges) > 0 {
			v.Days = append(v.Days, Day{d.ledger.Day, d.ledger.All.Tokens})
			rows += int64(len(d.charges))
			if d.ledger.All.Tokens >= v.Header.Limit/100*99 {
				full++
			}
		}
	}
	v.Counts = append(t.counts(), Count{"ledger rows", rows}, Count{"pool days", int64(len(v.Days))}, Count{"days 99% spent", full})
	return v
}

func (t *trial) counts() []Count {
	edits := func(test func(*edit) bool) (n int64) {
		for _, e := range t.edits {
			if test(e) {
				n++
			}
		}
		return n
	}
	var attacks, looks int64
	for _, r := range t.revocations {
		if r.UnderAttack {
			attacks++
		}
	}
	for _, h := range t.followed {
		looks += int64(len(h.Looks))
	}
	return []Count{
		{"hiccups of the machine or its links", int64(len(t.hiccups))},
		{"edits sent", int64(len(t.edits))},
		{"edits acknowledged", edits(func(e *edit) bool { return e.ack != nil })},
		{"edits refused", edits(func(e *edit) bool { return e.neverApplied })},
		{"edits acknowledged on a base over a minute old", edits(func(e *edit) bool { return e.ack != nil && e.sent.at-e.BaseNewest > time.Minute })},
		{"edits refused for too old a base", edits(func(e *edit) bool { return e.Attempts[0].Status == http.StatusGone })},
		{"edits applied without an answer", edits(func(e *edit) bool { return e.ack == nil && e.applied() })},
		{"edits sent to several sites", edits(func(e *edit) bool { return !e.onlyAt(e.node(e.Attempts[0].Node).Site) })},
		{"edits with a rival under their ID", edits(func(e *edit) bool { return e.Rival })},
		{"very large edits sent", edits(func(e *edit) bool { return e.Bulk > 0 })},
		{"very large edits acknowledged", edits(func(e *edit) bool { return e.Bulk > 0 && e.ack != nil })},
		{"edits of over 10 MB acknowledged", edits(func(e *edit) bool { return e.ack != nil && e.Bulk*record.Width > 10e6 })},
		{"rivals both kept", t.tally.bothKept.Load()},
		{"edits by quotation acknowledged", edits(func(e *edit) bool { return e.ack != nil && e.Quote != nil })},
		{"edits that settled a hold", edits(func(e *edit) bool { return e.ack != nil && e.Reservation != "" })},
		{"holds followed", int64(len(t.followed))},
		{"looks at the list of holds", looks},
		{"revocations", int64(len(t.revocations))},
		{"revocations under attack", attacks},
		{"edits skipped for want of a read", t.skipped},
		{"retries after convergence", int64(len(t.echoes))},
		{"documents created under load", int64(len(t.names.created))},
		{"reads of a named version", int64(len(t.names.reads))},
		{"searches", t.tally.searches.Load()},
		{"reads", t.tally.reads.Load()},
		{"reads of a whole text", t.tally.wholeReads.Load()},
		{"ranges matched to a whole text", t.tally.rangesMatched.Load()},
		{"acknowledgements matched to a whole text", t.tally.ackVersions.Load()},
		{"watched edits", t.tally.watchedEdits.Load()},
		{"watched ranges matched to a read", t.tally.watchedRanges.Load()},
		{"edits acknowledged in batches", t.acknowledgedInBatches()},
		{"watched versions", t.tally.watchedVersions.Load()},
		{"watchers' statuses", t.tally.statuses.Load()},
		{"limit changes held to", t.tally.limitChanges.Load()},
		{"500s during faults", t.tally.internalErrors.Load()},
	}
}

func (t *trial) seconds() map[string][]Second {
	sites, n := map[string][]Second{}, int(t.closing.Quiet/time.Second)+1
	for _, e := range t.edits {
		for i := range e.Attempts {
			a := &e.Attempts[i]
			site := e.node(a.Node).Site
			if sites[site] == nil {
				sites[site] = make([]Second, n)
			}
			s := &sites[site][min(max(int(t.clocks.shown(moment{e.recorder, a.Done})/time.Second), 0), n-1)]
			switch {
			case a == e.ack:
				s.Acked, s.waits = s.Acked+1, append(s.waits, a.Done-e.sent.at)
			case a.Status == http.StatusTooManyRequests:
				s.NoHeadroom++
			case !a.OK() && !a.Refused():
				s.Failed++
			}
		}
	}
	for _, seconds := range sites {
		for i := range seconds {
			if s := &seconds[i]; s.Acked > 0 {
				slices.Sort(s.waits)
				s.Median, s.P99, s.waits = s.waits[s.Acked/2], s.waits[s.Acked*99/100], nil
			}
		}
	}
	return sites
}

func (t *trial) acknowledgedInBatches() (count int64) {
	for _, e := range t.edits {
		if e.ack != nil && e.ack.Batched {
			count++
		}
	}
	return count
}
