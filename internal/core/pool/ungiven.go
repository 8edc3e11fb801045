package pool

import "quillmesh.dev/quillmesh/internal/mesh"

// returnUngiven puts back the tokens that this shard has taken and that their giver does not remember giving.
//
// That happens when shards go back to different moments: after a restore from copies of several nodes' disks, or an override.
// The giver then has those tokens again, so they exist twice. If they are already spent here, they are gathered
// from other accounts, as for a waiting request. To put back too much is safe, since it is taken again once the board shows it.
func (a *Account) returnUngiven(t *cycle) {
	losses := t.Board.losses.Load()
	if a.takesChecked && a.lossesSeen == losses && !t.inDoubt {
		return
	}
	digest := t.Board.timelinesDigest(t.day) // The counters are then of these timelines, or of later ones.
	if a.takesChecked && a.lossesSeen == losses && a.checked == digest {
		return
	}
	given, ok := t.Board.counters(a.self.Shard, t.day)
	if !ok {
		return
	}
	ungiven := [spans][]counter{a.ungiven(t, today, &given[today]), a.ungiven(t, later, &given[later])}
	a.takesChecked, a.lossesSeen = len(ungiven[today])+len(ungiven[later]) == 0, losses
	if a.takesChecked && t.inDoubt && a.returnUngivenBefore(t) && a.fitPastDebts(t) {
		a.checked = digest
	}
	if a.returnUngivenAdvance(t, ungiven[later]) {
		ungiven[later] = nil
	}
	for s := range spans {
		for _, c := range ungiven[s] {
			a.putBack(t, a.moveOp(t, opTake, s, c.peer, 0), c.total)
		}
	}
}

// ungiven lists the counters in this site's charge of which more is taken than was given, and how much is still to be put back.
// That is nothing while the last of it is logged and not yet applied.
func (a *Account) ungiven(t *cycle, s span, given *[accounts]int64) (list []counter) {
	for i, total := range given {
		from := addressAt(i)
		taken := a.ahead.taken(from, s, t.day)
		if max(taken, a.applied.taken(from, s, t.day)) > total && from.Shard != a.self.Shard && a.keeps(from.Site) {
			list = append(list, counter{from, max(taken-total, 0)})
		}
	}
	return list
}

// returnUngivenAdvance puts back what some counters for later dates brought to today's, and reports whether there was any.
// That must come first: what is put back for later dates leaves today's alone, and leaves no sign of the loss.
func (a *Account) returnUngivenAdvance(t *cycle, counters []counter) (found bool) {
	if len(counters) == 0 {
		return false
	}
	own, _ := a.ahead.calendar.advanceOn(t.day.Date())
	given := t.Board.advanceTo(a.self, t.day.Date())
	for _, c := range counters {
		if tokens := own.taken[c.peer.index()] - given[c.peer.index()]; tokens > 0 {
			a.putBack(t, Op{kind: opClaim, Day: t.day, peer: c.peer}, tokens)
			found = true
		}
	}
	return found
}

// returnUngivenBefore puts back what came to today's date without a give before this day began: in advance,
// or when the date was open before. It reports whether nothing is left of that.
// A give that is forgotten counts as lost. A take that is forgotten cannot be put back, so its date stays in doubt.
func (a *Account) returnUngivenBefore(t *cycle) (done bool) {
	if !a.ahead.remembersTakes(t.day.Date()) {
		return false
	}
	done = true
	check := func(op Op, applied, ahead, given int64) {
		if max(applied, ahead) <= given || op.peer.Shard == a.self.Shard || !a.keeps(op.peer.Site) {
			return
		}
		if done = false; t.Board.hasReportedOn(op.peer.Shard, t.day) {
			a.putBack(t, op, max(ahead-given, 0))
		}
	}
	date := t.day.Date()
	applied, _ := a.applied.calendar.advanceOn(date)
	ahead, _ := a.ahead.calendar.advanceOn(date)
	for i, given := range t.Board.advanceTo(a.self, date) {
		check(Op{kind: opClaim, Day: t.day, peer: addressAt(i)}, applied.taken[i], ahead.taken[i], given)
	}
	for day, moved := range a.ahead.openingsBefore(t.day) {
		for i, given := range t.Board.endedTotals(a.self.Shard, day) {
			applied, _ := a.applied.takenOn(day, addressAt(i))
			check(Op{kind: opTake, Day: day, peer: addressAt(i)}, applied, moved.taken[i], given)
		}
	}
	return done
}

// hasReportedOn reports whether a shard has told of a day, and so of the earlier gives for its date.
func (b *Board) hasReportedOn(shard mesh.Shard, day Day) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for site := range mesh.Everyone.All() {
		if r := &b.reports[Address{shard, site}.index()]; b.isCurrent(r) && r.Day == day {
			return true
		}
	}
	return false
}

// putBack logs a take or a claim in reverse, for as many of the tokens as are at hand, and gathers the rest.
func (a *Account) putBack(t *cycle, op Op, tokens int64) {
	if !t.Board.hasHeard(op.peer.Shard) {
		return
	}
	now := min(tokens, max(t.quota[op.span], 0))
	if now > 0 {
		op.Tokens = -now
		t.ops = append(t.ops, op)
		t.quota[op.span] -= now
	}
	t.needs[op.span] = addCapped(t.needs[op.span], tokens-now)
}

// hasHeard reports whether two of a shard's accounts have reported since they began to write on its timeline, so that the board knows its gives.
func (b *Board) hasHeard(shard mesh.Shard) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	writing := 0
	for site := range mesh.Everyone.All() {
		if r := &b.reports[Address{shard, site}.index()]; r.active && r.timeline == b.timelines[shard] {
			writing++
		}
	}
	return writing >= 2
}

// forgetLostGives lowers a shard's counters to those in the first report of a new view. It needs the lock.
// A view starts with every give that was ever committed, so this changes nothing unless an override has given some up.
func (b *Board) forgetLostGives(r Report) {
	for s := range spans {
		var remembered [accounts]int64
		if s == later || r.Day == b.Day() {
			for _, c := range r.given[s] {
				remembered[c.peer.index()] = c.total
			}
		}
		for i, total := range remembered {
			to := addressAt(i)
			counter := &b.inbox[s][to.Shard][Address{r.From.Shard, to.Site}.index()]
			if *counter > total {
				*counter = total
				b.losses.Add(1)
			}
		}
	}
}
