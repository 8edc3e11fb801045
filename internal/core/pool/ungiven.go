package pool

import "quillmesh.dev/quillmesh/internal/mesh"

// returnUngiven puts back the tokens that this shard has taken and that their giver does not remember giving.
//
// That happens when shards go back to different moments: after a restore from copies of several nodes' disks, or an override.
// The giver then has those tokens again, so they exist twice. If they are already spent here, they are gathered
// from other accounts, as for a waiting request. To put back too much is safe, since it is taken again once the board shows it.
func (a *Account) returnUngiven(t *turn) {
	losses := t.Board.losses.Load()
	if a.takesChecked && a.lossesSeen == losses {
		return
	}
	given, ok := t.Board.counters(a.self.Shard, t.day)
	if !ok {
		return
	}
	a.takesChecked, a.lossesSeen = true, losses
	for s := range spans {
		for i, total := range given[s] {
			from := addressAt(i)
			ungiven := a.ahead.taken(from, s, t.day) - total
			if ungiven <= 0 || from.Shard == a.self.Shard || !a.keeps(from.Site) {
				continue
			}
			a.takesChecked = false
			if t.Board.hasHeard(from.Shard) {
				a.putBack(t, s, from, ungiven)
			}
		}
	}
}

func (a *Account) putBack(t *turn, s span, from Address, tokens int64) {
	now := min(tokens, max(t.quota[s], 0))
	if now > 0 {
		t.ops = append(t.ops, a.moveOp(t, opTake, s, from, -now))
		t.quota[s] -= now
	}
	t.needs[s] = addCapped(t.needs[s], tokens-now)
}

// hasHeard reports whether two of a shard's accounts have reported since they began to write, so that the board knows its gives.
func (b *Board) hasHeard(shard mesh.Shard) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	writing := 0
	for site := range mesh.Everyone.All() {
		if b.reports[Address{shard, site}.index()].active {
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
