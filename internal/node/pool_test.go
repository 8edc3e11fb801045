package node

import "testing"

func TestAStaleSumHoldsNoMoreThanIsLeft(t *testing.T) {
	var sum totals
	sum.Limit, sum.Spent, sum.Held = 1008000, 1006052, 1987
	if got := sum.held(); got != 1987 {
		t.Errorf("a fresh sum holds %d: an excess there would be real, and must show", got)
	}
	if sum.Stale = true; sum.held() != 1948 {
		t.Errorf("a stale sum holds %d, with 1948 left", sum.held())
	}
}
