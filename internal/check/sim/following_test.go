package sim

import "testing"

func TestAFollowerMissesNoChange(t *testing.T) {
	t.Parallel()
	eachSeedWithCoverage(t, *seeds/20, 40, RunWithFollowers)
}

func TestListingsAndFollowers(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/40, listed(RunWithFollowers))
}
