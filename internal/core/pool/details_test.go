package pool

import "testing"

func TestDetailsAddUpAsADebtGoesOn(t *testing.T) {
	held, counts := Details{UnixMS: 1_800_000_000_000, Matter: "acme", For: "dana"}, Counts{1, 2, 3, 4}
	got := DetailsIn(held.Extension() + laterField + Details{Counts: counts}.Extension())
	if held.Counts = counts; got != held {
		t.Errorf("%+v came back as %+v", held, got)
	}
	plain := Details{UnixMS: held.UnixMS}.Extension()
	if allocations := testing.AllocsPerRun(10, func() { DetailsIn(plain) }); allocations > 0 {
		t.Errorf("reading a plain edit's details makes %v allocations", allocations)
	}
	if size := len(plain); size > 7 {
		t.Errorf("a plain edit's details take %d bytes", size)
	}
}

func TestAChargeAndItsOverrunShareTheCounts(t *testing.T) {
	all := Counts{5, 0, 3, 4}
	for charged := range all.Total() + 1 {
		within, beyond := all.Between(0, charged), all.Between(charged, all.Total())
		if within.Total() != charged || within.Plus(beyond) != all || within.Output > 0 && beyond.Total() != beyond.Output {
			t.Errorf("%d of %v are %v, and leave %v", charged, all, within, beyond)
		}
	}
}
