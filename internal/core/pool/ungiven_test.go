package pool

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A restore has wound shard 5 back to before it gave 900 tokens, which shard 1 has taken, and mostly spent.
func TestTokensWhoseGiveWasLostAreReturned(t *testing.T) { loseAGive(t, false) }

// After an override the node still runs, and its board has heard of the give from a site that is now lost.
func TestTokensWhoseGiveWasOverriddenAreReturned(t *testing.T) { loseAGive(t, true) }

func loseAGive(t *testing.T, overridden bool) {
	const limit, day = 1000 * accounts, Day(20_000)
	board := NewBoard(0, limit)
	var all [accounts]*Account
	for i := range all {
		all[i] = NewAccount(addressAt(i).Shard, addressAt(i).Site, limit)
	}
	apply := func(at Address, op Op) {
		for site := range mesh.Everyone.All() {
			all[Address{at.Shard, site}.index()].Apply(at.Site, op)
		}
	}
	taker := Address{1, 0}
	apply(taker, Op{kind: opTake, Day: day, peer: Address{5, 0}, Tokens: 900})
	apply(taker, Op{kind: opCharge, Day: day, Tokens: 1800})

	v := Inputs{Today: day, Wall: day.Start(24 * time.Hour), Present: mesh.Everyone, Board: board}
	lost := NewAccount(5, 1, limit)
	lost.Apply(1, Op{kind: opGive, Day: day, peer: taker, Tokens: 900})
	lostReport, _ := lost.Report()
	for round := range 20 {
		if overridden {
			board.Merge(lostReport) // Neighbours go on passing it round.
		}
		if overridden && round == 3 {
			for site := range mesh.Everyone.All() {
				all[Address{5, site}.index()].Begin(1, mesh.Everyone)
			}
		}
		v.Now = v.Now.Add(20 * time.Millisecond)
		for _, a := range all {
			ops, asks := a.Steer(v, nil)
			for _, op := range ops {
				a.Logged(op)
				apply(a.self, op)
			}
			for _, ask := range asks {
				all[ask.To.index()].Asked(v.Now, ask)
			}
			report, _ := a.Report()
			board.Merge(report)
		}
	}

	var spendable int64
	for _, a := range all {
		quota := a.applied.quota(a.self.Site, today, day)
		if quota < 0 {
			t.Errorf("%v has a quota of %d", a.self, quota)
		}
		spendable += quota
	}
	if spendable != limit-1800 {
		t.Errorf("the accounts may spend %d, and %d are left", spendable, limit-1800)
	}
}

// The lost sites had reported view 9. The survivor's replica was in view 3, and carries on from there.
func TestTheBoardFollowsAnOverrideToAnEarlierView(t *testing.T) {
	b := NewBoard(0, 1)
	b.ExpectOnly([]mesh.Shard{5})
	post := func(site mesh.Site, f figures) {
		f.From, f.members = Address{5, site}, mesh.SiteSetOf(0, 1)
		b.Merge(Report{figures: f, seq: 1 + f.checked%2})
	}
	post(0, figures{view: 3, timeline: 1})
	post(1, figures{view: 9, timeline: 1})
	post(0, figures{view: 4, timeline: 2, doubted: true})
	for site := range mesh.SiteSetOf(0, 1).All() {
		if b.allChecked(5, 2, 0) {
			t.Errorf("the doubt is over before site %d has checked its takes", site)
		}
		post(site, figures{view: 4, timeline: 2, doubted: true, checked: b.timelinesDigest(0)})
	}
	if !b.allChecked(5, 2, 0) {
		t.Error("the doubt does not end")
	}
}

// The board still has a give from one of a shard's accounts to another, which the shard has lost.
func TestARestoredShardDoesNotTakeItsOwnLostGive(t *testing.T) {
	v := Inputs{Today: 5, Board: NewBoard(0, roundLimit)}
	lost, restored := NewAccount(1, 1, roundLimit), NewAccount(1, 0, roundLimit)
	lost.Apply(1, Op{kind: opGive, Day: 5, Tokens: 900, peer: restored.self})
	report, _ := lost.Report()
	v.Board.Merge(report)
	restored.Begin(1, mesh.Everyone)
	restored.SetTimeline(7)
	restored.Doubt()
	if ops, _ := restored.Steer(v, nil); len(ops) != 0 {
		t.Errorf("got %+v", ops)
	}
}
