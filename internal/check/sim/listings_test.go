package sim

import (
	"io"
	"testing"
)

func listed[Counts any](run func(uint64, io.Writer) (Counts, error)) func(uint64, io.Writer) error {
	return func(seed uint64, trace io.Writer) error {
		_, err := run(listingSeeds+seed, trace)
		return err
	}
}

func TestListingsUnderFaults(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/4, listed(Run))
}

func TestListingsAndDecisions(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/40, listed(RunWithReviews))
}

func TestListingsAndErasures(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/20, listed(RunWithErasures))
}

func TestListingsAndSettings(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/20, listed(RunWithSettings))
}

func TestListingsAndHistory(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/40, listed(RunWithHistory))
}

func TestListingsAndOldDisks(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/40, listed(RunWithOldDisks))
}
