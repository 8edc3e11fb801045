package memory

import "testing"

func TestSizesAreReadInTheUsualUnits(t *testing.T) {
	for spelt, want := range map[string]Size{"512MB": 512e6, "1GiB": 1 << 30, "2G": 2e9, "1.5 gb": 15e8, "300000000": 3e8} {
		var got Size
		if err := got.Set(spelt); err != nil || got != want {
			t.Errorf("%s: got %d, %v; want %d", spelt, got, err, want)
		}
	}
	for _, spelt := range []string{"", "lots", "-1GB", "512", "100MB", "9EB"} {
		if err := new(Size).Set(spelt); err == nil {
			t.Errorf("%q was accepted", spelt)
		}
	}
}

func TestTheDefaultFitsTheMachineAndTheControlGroup(t *testing.T) {
	for _, c := range []struct {
		machine, group uint64
		want           Size
	}{{4e9, 0, 2e9}, {4e9, 1e9, 9e8}, {128e9, 0, 8 << 30}, {0, 0, 8 << 30}, {3e8, 0, Least}} {
		if got := defaultFor(c.machine, c.group); got != c.want {
			t.Errorf("machine %d, group %d: got %d, want %d", c.machine, c.group, got, c.want)
		}
	}
}

func TestTheStoreCountsAgainstTheBudgetAndTakesNothingFromTheShares(t *testing.T) {
	for budget := Least; budget <= 64<<30; budget += budget / 3 {
		if sum := budget.Heap() + budget.Store() + outsideHeap; sum > int(budget-budget/16) {
			t.Errorf("the heap and the store may take %d bytes of %v", sum, budget)
		}
	}
	if Least.Store() != 0 || mostByDefault.Store() != 240<<20 {
		t.Errorf("the store gets %d more bytes at the least budget, and %d at the default", Least.Store(), mostByDefault.Store())
	}
	if got := mostByDefault.Shares().Documents; got != 2_395_786_444 {
		t.Errorf("texts have %d bytes, which is not what release 0.3 gave them", got)
	}
}
