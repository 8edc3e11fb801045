package service

import (
	"fmt"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
)

// movedRig has come to a node with documents that are on its disk, and not in memory.
func movedRig(t *testing.T, docs int) (r *rig, names []string) {
	r = newRig(t, 1<<30)
	for i := range docs {
		name := fmt.Sprint("deed-", i)
		r.ask(&Edit{Doc: name, ID: "w:1", Base: r.ask(&Create{Doc: name}).Version, Patches: []text.Patch{{Insert: "30 days"}}})
		names = append(names, name)
	}
	var batch kv.Batch
	if err := r.state.Docs.BeginSave(true).AddTo(&batch); err != nil {
		t.Fatal(err)
	}
	r.state.Docs.Tables().Disk.Commit(batch)
	r.config.HasMoved = true
	r.open(r.state.Docs.Tables().Disk, r.config.Resources)
	return r, names
}

// turnedAway asks for some documents at once, as requests that could go to another site.
func (r *rig) turnedAway(names []string) []string {
	for _, name := range names {
		r.Submit(&Barrier{Docs: []string{name}, Promptly: true}, name)
	}
	r.cycle(true)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return r.answers[name].Err != ErrUnready })
}

func TestAReplicaThatHasMovedTurnsAwayWhatWouldQueueForALoad(t *testing.T) {
	r, names := movedRig(t, 4)
	for warmed := 1; warmed <= len(names); warmed++ {
		if away := r.turnedAway(names); len(away) > len(names)-warmed+1 || warmed == 1 && len(away) != len(names)-1 || r.state.Docs.InMemory() != warmed {
			t.Fatalf("in round %d, %v are turned away, and %d texts are loaded or loading", warmed, away, r.state.Docs.InMemory())
		}
	}
	r.clock = r.clock.Add(firstRush)
	if away := r.turnedAway(names); len(away) > 0 || r.IsSettlingIn() {
		t.Errorf("in the end %v are turned away, and it is settling in: %v", away, r.IsSettlingIn())
	}
}

func TestAReplicaThatHasSettledInTurnsNothingAwayForALoad(t *testing.T) {
	r, names := movedRig(t, 4)
	r.clock = r.clock.Add(firstRush)
	if away := r.turnedAway(names); len(away) > 0 {
		t.Errorf("%v are turned away", away)
	}
}
