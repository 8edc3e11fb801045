package sim

import (
	"io"
	"testing"
)

func returning[Counts any](run func(uint64, io.Writer) (Counts, error)) func(uint64, io.Writer) error {
	return func(seed uint64, trace io.Writer) error {
		_, err := run(returnSeeds+seed, trace)
		return err
	}
}

func TestReturnsUnderFaults(t *testing.T) {
	t.Parallel()
	eachSeedWithCoverage(t, *seeds/10, 20, RunWithReturns)
}

func TestReturnsAndErasures(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/40, returning(RunWithErasures))
}

func TestReturnsAndFollowers(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/80, returning(RunWithFollowers))
}

func TestReturnsAndOldDisks(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/80, returning(RunWithOldDisks))
}
