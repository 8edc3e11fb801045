package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
)

func TestAFormatIsTurnedOnUnderFaults(t *testing.T) {
	t.Parallel()
	eachSeedWithCoverage(t, *seeds/10, 20, RunWithUpgrade)
}

const calmSeed = 8

func TestAnEntryWhoseFormatIsOffReachesNoDiskAndNoOtherSite(t *testing.T) {
	t.Parallel()
	w := newUpgradingWorld(calmSeed, nil)
	w.writesEarly = true
	var stopped []error
	w.onStop = func(_ *process, why error) { stopped = append(stopped, why) }
	w.tamper = func(data []byte) []byte {
		if strings.Contains(string(data), laterField) {
			t.Error("the entry was sent")
		}
		return data
	}
	w.converge(2 * time.Second)
	first := w.sites[0].process
	first.hosted[0].Submit(&replica.Create{Doc: w.setup.Docs[0]}, &pendingRequest{})
	first.step(first.hosted[0])
	w.run(100 * time.Millisecond)
	first.turnOn(13) // It searches the disk.
	if len(stopped) == 0 || !errors.Is(stopped[0], replica.ErrFormatOff) || w.failure != nil {
		t.Errorf("replicas stopped with %v, and the run with %v", stopped, w.failure)
	}
}

func TestAReplicaVotesForNoEntryWhoseFormatIsOffAtItsNode(t *testing.T) {
	t.Parallel()
	w := newUpgradingWorld(calmSeed, nil)
	w.ignoresLabels = true
	w.found()
	w.runUntil(time.Minute, func() bool { return w.asked != nil })
	for _, s := range w.sites {
		s.process.hosted[0].Submit(&replica.Create{Doc: w.nameInShard(siteName(s.id))}, &pendingRequest{})
		s.process.step(s.process.hosted[0])
	}
	w.run(time.Second)
	refused := 0
	for _, s := range w.sites {
		if s.process.hosted[0].Condition().Unreadable != 0 {
			refused++
			s.process.turnOn(13) // It searches the disk.
		}
	}
	if refused != 2 || w.failure != nil {
		t.Errorf("%d sites refused the entry, and the run ended with %v", refused, w.failure)
	}
}
