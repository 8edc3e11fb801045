package access

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/identity/latest"
)

var spellingsOfBot = []string{"agent:bot", "agent:Bot", "agent:BOT"}

type cappedTable struct {
	Table
	caps pool.Caps
}

func newCappedTable() *cappedTable {
	t := new(cappedTable)
	t.BindCaps(&t.caps)
	return t
}

func (t *cappedTable) setCap(random *rand.Rand, id string, limit int64) SettingChange {
	c := SettingChange{Setting: Setting{Key: Key{OfCap, id}, Cap: limit}, Change: latest.Change{ID: random.Uint64(), Tag: random.Uint64()}}
	c.Replaces, c.Depth = t.Standing(c.Key).Next()
	t.ApplySetting(c)
	return c
}

// bindsAs leaves out the count of changes, which is a node's own.
func (t *cappedTable) bindsAs(id string) pool.Cap {
	c, capped := t.caps.On(pool.CapKeyOf(id))
	if !capped {
		return pool.Cap{Limit: pool.NoLimit, Version: c.Version}
	}
	return pool.Cap{ID: c.ID, Limit: c.Limit, Version: c.Version}
}

// Some caps are set in each case apart, and more once case is ignored. Other nodes get them in any order, or after a restore has given up their own.
func TestAllSpellingsOfACapAreOneOnceCaseIsIgnored(t *testing.T) {
	for seed := range uint64(500) {
		random, origin := rand.New(rand.NewPCG(seed, 0)), newCappedTable()
		var changes []SettingChange
		limits := map[string]int64{}
		set := func() {
			id, limit := spellingsOfBot[random.IntN(3)], random.Int64N(4)+pool.NoLimit
			changes, limits[id] = append(changes, origin.setCap(random, id, limit)), limit
		}
		for range random.IntN(5) {
			set()
		}
		for id, limit := range limits {
			if got := origin.bindsAs(id).Limit; got != limit {
				t.Fatalf("seed %d: before case is ignored, %s binds as %d, and not %d", seed, id, got, limit)
			}
		}
		origin.IgnoreAgentsCase()
		for range random.IntN(3) {
			clear(limits)
			set()
		}
		lowest := int64(pool.NoLimit)
		for _, limit := range limits {
			if limit != pool.NoLimit && (lowest == pool.NoLimit || limit < lowest) {
				lowest = limit
			}
		}
		if listed := origin.Caps("", 9, func(string) bool { return true }); origin.bindsAs("agent:bot").Limit != lowest || len(listed) != int(min(lowest+1, 1)) {
			t.Fatalf("seed %d: %v is listed and %v binds, where the limit is %d", seed, listed, origin.bindsAs("agent:bot"), lowest)
		}

		shuffled, restored := newCappedTable(), newCappedTable()
		for step, i := range random.Perm(len(changes)) {
			if step == len(changes)/2 {
				shuffled.IgnoreAgentsCase()
			}
			shuffled.ApplySetting(changes[i])
		}
		restored.IgnoreAgentsCase()
		restored.setCap(random, spellingsOfBot[random.IntN(3)], 7)
		_ = restored.ReplaceSettings(func(yield func(SettingChange, error) bool) {
			_ = slices.ContainsFunc(changes, func(c SettingChange) bool { return !yield(c, nil) })
		})
		for _, id := range spellingsOfBot {
			if want := origin.bindsAs(id); shuffled.bindsAs(id) != want || restored.bindsAs(id) != want || origin.Cap(id).Limit != lowest {
				t.Fatalf("seed %d: %s binds as %v, %v and %v", seed, id, want, shuffled.bindsAs(id), restored.bindsAs(id))
			}
		}
	}
}

func TestAnUpgradedClusterDrawsUnderOneNameOnlyFromItsDate(t *testing.T) {
	table := newCappedTable()
	want := func(on9, on10 bool) {
		t.Helper()
		if table.caps.IgnoresCaseOn(9) != on9 || table.caps.IgnoresCaseOn(10) != on10 {
			t.Errorf("case should be ignored on date 9: %v, and on date 10: %v", on9, on10)
		}
	}
	upgrade := func(from pool.Date) {
		table.ApplySetting(SettingChange{Setting: Setting{Key: Key{Kind: OfUpgrade}, From: from}})
	}
	upgrade(10)
	want(false, false)
	table.IgnoreAgentsCase()
	want(false, true)
	upgrade(9) // An earlier attempt failed, and is heard of late.
	want(false, true)

	table = newCappedTable()
	table.IgnoreAgentsCase()
	want(true, true)
}
