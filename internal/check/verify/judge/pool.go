package judge

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// day is one pool day as the first site's ledger has it.
type day struct {
	start   time.Time
	ledger  *record.Ledger
	charges []charge
}

type charge struct {
	tokens int64
	edit   *edit // The content that was acknowledged, if one was.
}

// days are keyed by their start in Unix nanoseconds, since RFC 3339 has several spellings.
type days map[int64]*day

func dayKey(text string) int64 {
	start, _ := time.Parse(time.RFC3339, text)
	return start.UnixNano()
}

// checkLedgers checks the ledgers against each other and against the edits.
func (t *trial) checkLedgers() days {
	all, header, at := days{}, t.headers[0], t.closing.Agreed
	for _, l := range t.ledgers {
		node := header.Nodes[l.Node].Name
		if l.Totals.Spent != l.All.Tokens {
			t.report(ledgersAgree, at, "day %s at %s: spent is %d, but the ledger sums to %d", l.Day, node, l.Totals.Spent, l.All.Tokens)
		}
		if l.All.Tokens > header.Limit {
			t.report(overLimit, at, "day %s at %s: %d tokens charged, against a limit of %d", l.Day, node, l.All.Tokens, header.Limit)
		}
		if before, known := header.Ledgers[l.Day]; (known || header.Local) && l.Others != before {
			t.report(ledgersAgree, at, "day %s at %s: the rows from before this round were %+v, and are now %+v", l.Day, node, before, l.Others)
		}
		if l.Totals.Held != 0 {
			t.report(brokenHold, at, "day %s at %s: %d tokens are held long after every hold expired", l.Day, node, l.Totals.Held)
		}
		d := all[dayKey(l.Day)]
		if d == nil {
			d = &day{start: time.Unix(0, dayKey(l.Day)), ledger: l}
			all[dayKey(l.Day)] = d
			for _, row := range l.Rows {
				t.checkCharge(d, row)
			}
		} else if d.ledger.All != l.All {
			t.report(ledgersAgree, at, "day %s: %+v at %s, but %+v at %s", l.Day, d.ledger.All, header.Nodes[d.ledger.Node].Name, l.All, node)
		}
	}
	for _, e := range t.edits {
		// An edit that only deletes leaves no word to know it by, so the ledger decides whether it can explain a missing one.
		if e.inserts == 0 && e.Request.Tokens > 0 && !e.charged && !e.applied() && !t.mayShareCharge(e) {
			e.neverApplied = true
		}
	}
	return all
}

// mayShareCharge says that a dearer rival was charged, and two sites may have been lost during their race, so that both were kept.
func (t *trial) mayShareCharge(e *edit) bool {
	dearer := func(rival *edit) bool { return rival.charged && rival.Request.Tokens > e.Request.Tokens }
	return e.Rival && slices.ContainsFunc(e.doc.ids[e.Request.ID], dearer) && t.mayKeepRivals()
}

func (t *trial) checkCharge(d *day, row record.Charge) {
	var contents []*edit
	if doc := t.docs[row.Doc]; doc != nil {
		contents = doc.ids[row.ID]
	}
	if len(contents) == 0 {
		t.report(wrongCharge, t.closing.Agreed, "day %s charges %+v, which nobody sent", d.ledger.Day, row)
		return
	}
	if i := slices.IndexFunc(contents, func(e *edit) bool { return e.charged }); i >= 0 {
		t.report(chargedTwice, contents[i].sent.at, "a second row, on day %s, for %v", d.ledger.Day, contents[i])
		return
	}
	// Contents under one ID differ in cost. The row must be at the cost of one that was not refused, and the dearest that was applied.
	var paid *edit
	for _, e := range contents {
		switch {
		case e.Request.Tokens == row.Tokens:
			paid, e.charged = e, true
		case e.applied() && e.Request.Tokens < row.Tokens:
			e.charged = true
		}
	}
	switch {
	case paid == nil:
		t.report(wrongCharge, contents[0].sent.at, "charged %d for %v", row.Tokens, contents)
		return
	case paid.neverApplied:
		t.report(refusedTrace, paid.sent.at, "charged %v", paid)
	case len(contents) == 1 && len(paid.Attempts) == 1 && paid.ack != nil && dayKey(paid.ack.Day) != d.start.UnixNano():
		t.report(wrongCharge, paid.sent.at, "%v was told day %s, and charged on %s", paid, paid.ack.Day, d.ledger.Day)
	}
	d.charges = append(d.charges, charge{row.Tokens, paid})
}

// checkPool checks what was said about the pool while the round ran.
func (t *trial) checkPool(all days) {
	header := t.headers[0]
	for _, p := range t.pools {
		if p.OK() && (p.Spent+p.Held > p.Totals.Limit || p.Totals.Limit > header.Limit) {
			t.report(overLimit, p.Done, "the pool read %+v, and the limit was never over %d", p.Totals, header.Limit)
		}
		if p.OK() && !p.Stale && header.Local && t.early(p.Day, p.Sent, p.Done) {
			t.report(earlyDay, p.Done, "at %s the pool's day was %s, which had not begun", header.Nodes[p.Node].Name, p.Day)
		}
	}
	for i := range t.limits {
		t.checkLowering(i, all)
	}
	out := t.findOutings()
	for _, e := range t.edits {
		for _, a := range e.Attempts {
			switch {
			case a.OK() && a.Day != "" && header.Local && t.early(a.Day, e.sent.at, a.Done):
				t.report(earlyDay, a.Done, "%v was charged to %s, which had not begun", e, a.Day)
			case a.Status == http.StatusTooManyRequests && header.Local:
				t.checkNoHeadroom(e, a, all, out)
			}
		}
	}
}

// early says that no two clocks can have shown the day at any time in the span.
func (t *trial) early(day string, from, to record.Time) bool {
	var ahead record.Time
	for _, f := range t.during(from, to) {
		ahead = max(ahead, f.Ahead)
	}
	return dayKey(day) > t.headers[0].Began.Add(to+ahead+time.Second).UnixNano()
}

// outOfTurn says that two fast clocks had opened or ended the day before a change of the limit, so that its place among
// the days says nothing of what was open then. The day that the change was made on, once the clocks were right again, is not such a day.
func (t *trial) outOfTurn(d *day, change *record.Limit) bool {
	header := t.headers[0]
	start := d.start.Sub(header.Began)
	touches := func(from, to record.Time) bool { return start <= to && from < start+header.Period }
	if t.clocksRight(change.Sent, change.Done) && start+time.Second < change.Sent && change.Done < start+header.Period {
		return false
	}
	return slices.ContainsFunc(t.faults, func(f *record.Fault) bool {
		openedEarly := touches(f.From+f.Ahead, f.Over+f.Ahead)
		endedEarly := touches(f.From, f.Over) && change.Sent <= f.Over+grace
		return f.Ahead > 0 && f.From < change.Done && (openedEarly || endedEarly)
	})
}

// cameBack says that an edit was charged to a day that the clocks had truly come to, and that did not end before the change.
func (t *trial) cameBack(d *day, e *edit, change *record.Limit) bool {
	header := t.headers[0]
	return t.clocksRight(e.sent.at, e.ack.Done) && change.Done+time.Second < d.start.Sub(header.Began)+header.Period
}

// checkLowering holds the charges to a lower limit, from its acknowledgement until the next change was sent.
func (t *trial) checkLowering(i int, all days) {
	change := t.limits[i]
	if !change.OK() || t.doubtful(change.Sent) {
		return
	}
	from, until := moment{0, change.Done}, moment{0, never}
	if i+1 < len(t.limits) {
		until.at = t.limits[i+1].Sent
	}
	t.tally.limitChanges.Add(1)
	keys := slices.Sorted(maps.Keys(all))
	// Earlier days may have closed under a higher limit. Start from the latest that can have been open at the change.
	for j := len(keys) - 1; j >= 0; j-- {
		d := all[keys[j]]
		outOfTurn := t.outOfTurn(d, change)
		spent, inForce, openBefore := d.ledger.Others.Tokens, false, false
		for _, c := range d.charges {
			openBefore = openBefore || !t.clocks.before(from, c.edit.sent) && len(c.edit.Attempts) == 1 && c.edit.ack != nil
			if c.edit.ack != nil && t.clocks.before(c.edit.acked(), until) {
				spent += c.edit.Request.Tokens
				inForce = inForce || t.clocks.before(from, c.edit.sent) && (!outOfTurn || t.cameBack(d, c.edit, change))
			}
		}
		if inForce && spent > change.Limit {
			t.report(overLimit, from.at, "day %s: %d tokens acknowledged while the limit was %d, as set at %.3fs", d.ledger.Day, spent, change.Limit, from.at.Seconds())
		}
		if openBefore && !outOfTurn {
			return
		}
	}
}

// doubtful says that a change of the limit which got no clear answer could still take effect at the given time.
func (t *trial) doubtful(at record.Time) bool {
	for _, l := range t.limits {
		if !l.OK() && !l.Refused() && l.Sent < at && (!t.headers[0].Local || at < t.recovered(l.Done)+10*time.Second) {
			return true
		}
	}
	return false
}

// checkNoHeadroom looks for a 429 that had no reason. It needs the nodes' clock and the list of faults.
func (t *trial) checkNoHeadroom(e *edit, a record.Attempt, all days, out outings) {
	header := t.headers[0]
	sent := header.Began.Add(a.Sent).UnixNano()
	key := sent - sent%int64(header.Period)
	start := time.Unix(0, key).Sub(header.Began)
	d, end := all[key], start+header.Period
	if d == nil || a.Sent < start+time.Second || a.Done > end {
		return
	}
	// No fault excuses this but a wrong clock, by which the hold may have expired. A rival may have used it up.
	if h := t.holds[e.Reservation]; e.Reservation != "" && h != nil && !e.Rival && t.clocksRight(h.Sent, a.Done) &&
		h.Tokens >= e.Request.Tokens && a.Done < h.Sent+h.TTL && dayKey(h.Day) == key {
		t.report(brokenHold, a.Done, "%v was refused, though it held %d tokens", e, h.Tokens)
	}
	if !t.calm(a.Sent-2*time.Second, a.Done) {
		return
	}
	left := t.lowestLimit(a.Done) - d.ledger.All.Tokens
	if left > header.Limit/10 || e.Request.Tokens <= left && e.Request.Tokens <= left-out.during(a) {
		t.report(stranded, a.Done, "%v was refused, and the day ended at %d with %d left", e, d.ledger.All.Tokens, left)
	}
}

// lowestLimit is the least that the limit can have been, up to some time.
func (t *trial) lowestLimit(until record.Time) int64 {
	lowest := t.headers[0].Limit
	for _, l := range t.limits {
		if l.Sent < until && !l.Refused() {
			lowest = min(lowest, l.Limit)
		}
	}
	return lowest
}

// An outing is tokens that may have been out of the pool for a while, and that are in no ledger.
type outing struct {
	from, to record.Time
	tokens   int64
}

// returnsWithin is how long tokens take to be of use at every site, once they are freed.
const returnsWithin = time.Second

// findOutings lists the holds, and the second copies of edits.
func (t *trial) findOutings() (all outings) {
	settledAt := map[string]record.Time{}
	for _, e := range t.edits {
		if e.Reservation != "" && e.ack != nil && !e.Rival {
			settledAt[e.Reservation] = e.ack.Done
		}
		copies := slices.DeleteFunc(slices.Clone(e.Attempts), func(a record.Attempt) bool { return a.Refused() || a.Duplicate })
		if !e.Rival && len(copies) > 0 {
			copies = copies[1:]
		}
		for range copies {
			all = append(all, outing{e.sent.at, e.lastAnswer() + returnsWithin, e.Request.Tokens})
		}
	}
	for _, h := range t.reservations {
		end := h.Done + h.TTL + time.Second // An expired hold is not discarded at once.
		if at, settled := settledAt[h.Reservation]; settled {
			end = min(end, at)
		}
		if !h.Refused() {
			all = append(all, outing{h.Sent, end + returnsWithin, h.Tokens})
		}
	}
	return all
}

type outings []outing

func (all outings) during(a record.Attempt) (tokens int64) {
	for _, o := range all {
		if o.from < a.Done && a.Sent < o.to {
			tokens += o.tokens
		}
	}
	return tokens
}

func (t *trial) clocksRight(from, to record.Time) bool {
	return !slices.ContainsFunc(t.during(from, to), func(f *record.Fault) bool { return f.Kind == "clock" || f.Ahead > 0 })
}
