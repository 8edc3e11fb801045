package sim

import (
	"errors"
	"io"
	"testing"
)

var errNoOverlap = errors.New("no cycle began beside another")

func TestSeedsWithOverlappingCycles(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/20, func(seed uint64, trace io.Writer) error {
		overlapped, err := RunWithOverlaps(seed, trace)
		if err == nil && overlapped == 0 {
			return errNoOverlap
		}
		return err
	})
}

func TestSeedsWithRounds(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/40, func(seed uint64, trace io.Writer) error {
		inRounds, err := RunWithRounds(seed, trace)
		if err == nil && inRounds == 0 {
			return errors.New("the loops had no rounds")
		}
		return err
	})
}

func TestNodeGroupsWithOverlappingCycles(t *testing.T) {
	t.Parallel()
	eachSeed(t, (*groupSeeds+3)/4, func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		g.setup.Overlaps = true
		err := g.play(seed, g.settle, g.chaos, g.settle, g.loseNode, g.settle, g.auditGroups)
		if err == nil && g.overlapped == 0 {
			return errNoOverlap
		}
		return err
	})
}
