package sim

import "time"

// shelvingSeeds is the first of a million seeds, of any kind, in which texts leave nearly all their versions on the disk.
// Most edits that come from another site, and most reads of an old version, then have to bring those back.
const shelvingSeeds = 40_000_000

func shelves(seed uint64) bool { return seed%100_000_000/1_000_000 == shelvingSeeds/1_000_000 }

func (w *World) drawShelving(setup *Setup) {
	t := &setup.Tuning
	t.RecentTime, t.ShelveEdits = pick(w, time.Millisecond, 20*time.Millisecond), 1
	t.WindowEdits = pick[uint64](w, 20, 20, 1000)
}
