package judge

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

const (
	// grace is the contract's time to converge, for which a fault still excuses its sites.
	grace = 3 * time.Second
	// answerLimit is the contract's 5 s, and a little for the way to the node and back.
	answerLimit = 5*time.Second + 250*time.Millisecond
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

// mayKeepRivals says that two sites may have lost their processes in the span, and with them the memory of their votes.
// A drain loses none: its node runs on until the fault is undone.
func (t *trial) mayKeepRivals(from, to record.Time) bool {
	troubled := map[string]bool{}
	for _, f := range t.during(from, to) {
		for _, site := range f.Sites {
			if !draining(f, to) {
				troubled[site] = true
			}
		}
	}
	return !t.headers[0].Local || len(troubled) >= 2
}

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
	t.checkProgress()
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
	if f.Ready > grace && len(t.during(f.To, f.To+grace)) == 1 {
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

func (e *edit) onlyAt(site string) bool {
	return !slices.ContainsFunc(e.Attempts, func(a record.Attempt) bool { return e.node(a.Node).Site != site })
}

func (t *trial) checkAnswerTimes() {
	for _, c := range t.calls {
		if c.Done-c.Sent <= answerLimit {
			continue
		}
		node := t.headers[c.recorder].Nodes[c.Node].Name
		if !slices.ContainsFunc(t.during(c.Sent, c.Done), func(f *record.Fault) bool { return slices.Contains(f.Silent, node) }) {
			t.report(slowAnswer, c.Sent, "%s at %s: status %d %s after %v", c.what, node, c.Status, c.Code, c.Done-c.Sent)
		}
	}
}

// checkProgress looks, for each site and document, for a window in which the site was healthy and
// was sent edits, yet acknowledged none; and for reads that a healthy site marked stale.
func (t *trial) checkProgress() {
	type window struct {
		doc, site string
		start     record.Time
	}
	type count struct{ asked, acked int }
	counts := map[window]count{}
	for _, e := range t.edits {
		for _, a := range e.Attempts {
			asked := window{e.Doc, e.node(a.Node).Site, a.Sent.Truncate(stallWindow)}
			if c := counts[asked]; !a.Refused() && a.Sent < asked.start+stallWindow/3 {
				counts[asked] = count{c.asked + 1, c.acked}
			}
			if answered := (window{e.Doc, asked.site, a.Done.Truncate(stallWindow)}); a.OK() {
				counts[answered] = count{counts[answered].asked, counts[answered].acked + 1}
			}
		}
	}
	for w, c := range counts {
		if c.asked >= 3 && c.acked == 0 && t.healthy(w.site, w.start, w.start+stallWindow) {
			t.report(stalled, w.start, "%s acknowledged no edit of %s for %v", w.site, w.doc, stallWindow)
		}
	}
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
