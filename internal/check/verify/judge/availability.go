package judge

import (
	"cmp"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

const (
	// grace is the contract's time to converge, for which a fault still excuses its sites.
	grace = 3 * time.Second
	// answerLimit is the contract's 5 s, and a little for the way to the node and back.
	answerLimit = 5*time.Second + 250*time.Millisecond
	// statusLimit is the contract's second between a stream's statuses, and as much for the way.
	statusLimit = time.Second + 250*time.Millisecond
	// stallWindow is how long a healthy site may go without acknowledging.
	stallWindow = 3 * time.Second
)

// during returns the faults that were in effect, or barely over, at any time in the span.
func (t *trial) during(from, to record.Time) []*record.Fault { return inEffect(t.faults, from, to) }

func inEffect(all []*record.Fault, from, to record.Time) (faults []*record.Fault) {
	for _, f := range all {
		if f.From <= to && from <= f.Over+grace {
			faults = append(faults, f)
		}
	}
	return faults
}

// calm says that the span certainly had no fault. Faults made from outside are unknown, so then nothing is calm.
func (t *trial) calm(from, to record.Time) bool {
	return t.headers[0].Local && len(t.during(from, to)) == 0
}

// mustAnswer says that a node was certainly neither paused nor down in the span.
func (t *trial) mustAnswer(node string, from, to record.Time) bool {
	return t.headers[0].Local && !slices.ContainsFunc(t.during(from, to), func(f *record.Fault) bool { return slices.Contains(f.Silent, node) })
}

// mayKeepRivals says that the faults were made from outside, and so may have had an override among them.
func (t *trial) mayKeepRivals() bool { return !t.headers[0].Local }

// draining says that the fault is a drain whose node has not yet been restarted.
func draining(f *record.Fault, at record.Time) bool { return f.Kind == "drain" && at < f.To }

// recovered returns when the faults in effect at the given time were over.
func (t *trial) recovered(at record.Time) record.Time {
	end := at
	for _, f := range t.during(at, at) {
		end = max(end, f.Over)
	}
	return end
}

// healthy says that promise 6 binds a site throughout the span: at most one other site is in trouble, or else one link.
// A drain is no trouble until its node is restarted, and nor are splits inside sites when nothing else is wrong.
func (t *trial) healthy(site string, from, to record.Time) bool {
	faults := slices.DeleteFunc(append(t.during(from, to), inEffect(t.retirements, from, to)...), func(f *record.Fault) bool { return draining(f, to) })
	if !slices.ContainsFunc(faults, func(f *record.Fault) bool { return f.Kind != "split-site" }) {
		return true
	}
	excused, links := map[string]bool{}, 0
	for _, f := range faults {
		for _, s := range f.Sites {
			excused[s] = true
		}
		if f.Link {
			links++
		}
	}
	return !excused[site] && len(excused)+links <= 1
}

func (t *trial) checkAvailability() {
	for _, failure := range t.closing.Failures {
		t.report(noRecovery, t.closing.Agreed, "%s", failure)
	}
	if !t.headers[0].Local {
		return
	}
	if took := t.closing.Agreed - t.closing.Quiet; took > grace {
		t.report(slowConverge, t.closing.Agreed, "the nodes agreed %v after the last heal and the last edit", took)
	}
	for _, f := range t.faults {
		t.checkFault(f)
	}
	t.checkAnswerTimes()
	t.retirements = retirements(t.faults)
	t.checkStalls()
	t.checkFreshness()
	for _, r := range t.revocations {
		t.checkRevocation(r)
	}
	for _, h := range t.followed {
		t.checkFollowedHold(h)
	}
}

func (t *trial) checkFault(f *record.Fault) {
	if f.Failure != "" {
		t.report(noRecovery, f.To, "%s (from %.1fs): %s", f.What, f.From.Seconds(), f.Failure)
	}
	if f.Ready > grace && !slices.ContainsFunc(t.during(f.To, f.To+grace), func(other *record.Fault) bool { return other != f && troubles(other) }) {
		t.report(slowStart, f.To, "%s: ready %v after the start", f.What, f.Ready)
	}
	if f.ReadyWithin > 0 && f.Ready > f.ReadyWithin {
		t.report(stuckStart, f.To, "%s: ready %v after the start, with %v allowed", f.What, f.Ready, f.ReadyWithin)
	}
	if len(f.Isolated) == 0 {
		return
	}
	for _, r := range t.denied {
		// A document made in this round may not have reached the site, which then cannot know that it exists.
		if node := t.headers[0].Nodes[r.Node]; t.docs[r.Doc] != nil && r.Sent > f.Held && r.Done < f.To &&
			slices.Contains(f.Isolated, node.Site) && len(t.during(f.From, r.Done)) == 1 {
			t.report(unread, r.Done, "during %q, a plain read of %s at %s got %d %s", f.What, r.Doc, node.Name, r.Status, r.Code)
		}
	}
	for _, e := range t.edits {
		if e.ack != nil && e.sent.at > f.Held && e.ack.Done < f.To && slices.Contains(f.Isolated, e.node(e.ack.Node).Site) && e.onlyAt(e.node(e.ack.Node).Site) {
			t.report(ackAlone, e.ack.Done, "during %q, %.3f-%.3fs: %v", f.What, f.Held.Seconds(), f.To.Seconds(), e)
		}
	}
}

// troubles is false for a fault that leaves every site and link as it was, such as a wrong clock.
func troubles(f *record.Fault) bool { return len(f.Sites) > 0 || f.Link }

func (e *edit) onlyAt(site string) bool {
	return !slices.ContainsFunc(e.Attempts, func(a record.Attempt) bool { return e.node(a.Node).Site != site })
}

func (t *trial) checkAnswerTimes() {
	for _, c := range t.calls {
		if c.Done-c.Sent <= answerLimit {
			continue
		}
		if node := t.headers[c.recorder].Nodes[c.Node].Name; t.mustAnswer(node, c.Sent, c.Done) {
			t.report(slowAnswer, c.Sent, "%s at %s: status %d %s after %v", c.what, node, c.Status, c.Code, c.Done-c.Sent)
		}
	}
}

// checkStalls looks, for each site and document, for a window in which the site was healthy and was sent edits, yet acknowledged none.
func (t *trial) checkStalls() {
	type place struct{ doc, site string }
	asked, acked := map[place][]record.Call{}, map[place][]record.Time{}
	for _, e := range t.edits {
		for _, a := range e.Attempts {
			p := place{e.Doc, e.node(a.Node).Site}
			if !a.Refused() {
				asked[p] = append(asked[p], a.Call)
			}
			if a.OK() {
				acked[p] = append(acked[p], a.Done)
			}
		}
	}
	for p, calls := range asked {
		reported := -stallWindow
		for _, from := range stalls(calls, acked[p]) {
			if from >= reported+stallWindow && t.healthy(p.site, from, from+stallWindow) {
				reported = from
				t.report(stalled, from, "%s acknowledged no edit of %s for %v", p.site, p.doc, stallWindow)
			}
		}
	}
}

// stalls returns the start of each window without an acknowledgement, through which one attempt waited, or in whose first third three were sent.
func stalls(asked []record.Call, acked []record.Time) (starts []record.Time) {
	slices.SortFunc(asked, func(a, b record.Call) int { return cmp.Compare(a.Sent, b.Sent) })
	slices.Sort(acked)
	for i, a := range asked {
		end := a.Sent + stallWindow
		if next, _ := slices.BinarySearch(acked, a.Sent); next < len(acked) && acked[next] < end {
			continue
		}
		if a.Done >= end || i+2 < len(asked) && asked[i+2].Sent < a.Sent+stallWindow/3 {
			starts = append(starts, a.Sent)
		}
	}
	return starts
}

// checkFreshness looks for answers that a healthy site marked stale.
func (t *trial) checkFreshness() {
	for _, r := range t.reads {
		// A new fault takes up to a second to show as staleness, and must not: so only the read's own span is excused.
		if r.Answer.Stale && r.At == "" && t.healthy(r.node.Site, r.Sent, r.Done) {
			t.report(stalled, r.Done, "a healthy site was stale: %v", r)
		}
	}
	// A node gives these answers in place of a sum that is over the limit, so they could hide one.
	for _, p := range t.pools {
		if node := t.headers[0].Nodes[p.Node]; (p.Stale || p.Code == "behind") && t.healthy(node.Site, p.Sent, p.Done) {
			t.report(stalePool, p.Done, "at %s, %.3f-%.3fs, %d %s %+v", node.Name, p.Sent.Seconds(), p.Done.Seconds(), p.Status, p.Code, p.Totals)
		}
	}
}
