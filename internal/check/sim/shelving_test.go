package sim

import (
	"io"
	"testing"
)

func TestSeedsWithOldVersionsOnTheDisk(t *testing.T) {
	t.Parallel()
	type coverage struct{ ColdReads int }
	eachSeedWithCoverage(t, *seeds/10, 10, func(n uint64, trace io.Writer) (coverage, error) {
		seed := n%2*payloadSeeds + shelvingSeeds + n
		w := NewWorld(seed, drawSetup(seed), trace)
		_, err := w.runSeed(seed)
		return coverage{w.coldReads}, err
	})
}

func TestOtherKindsOfSeedsWithOldVersionsOnTheDisk(t *testing.T) {
	t.Parallel()
	kinds := []func(uint64, io.Writer) error{
		withoutCoverage(RunWithAuthors), withoutCoverage(RunWithReviews), withoutCoverage(RunWithHistory), withoutCoverage(RunWithErasures),
		withoutCoverage(RunWithExpiry), withoutCoverage(RunWithOldDisks), withoutCoverage(RunWithUpgrade),
	}
	eachSeed(t, *seeds/14, func(n uint64, trace io.Writer) error { return kinds[n%uint64(len(kinds))](shelvingSeeds+n, trace) })
}

func withoutCoverage[Counts any](run func(uint64, io.Writer) (Counts, error)) func(uint64, io.Writer) error {
	return func(seed uint64, trace io.Writer) error {
		_, err := run(seed, trace)
		return err
	}
}
