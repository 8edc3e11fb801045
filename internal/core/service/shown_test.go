package service

import (
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func randomReach(random *rand.Rand) *Reach {
	vector := func() mesh.Vector { return mesh.Vector{random.Uint64N(3), random.Uint64N(3)} }
	reach := &Reach{Timeline: document.Timeline(random.IntN(8) / 7), Entries: vector(), Doc: []string{"lease", "deed"}[random.IntN(2)]}
	if random.IntN(5) > 0 {
		reach.Version = new(vector())
	}
	return reach
}

func TestAReplicaThatCoversASumOfAnswersHasWhatEachShowed(t *testing.T) {
	random, withoutNews := rand.New(rand.NewPCG(1, 1)), 0
	for range 100_000 {
		var answers []*Reach
		var sum Shown
		for i := range 1 + random.IntN(3) {
			reach := randomReach(random)
			if random.IntN(6) == 0 {
				reach = nil
			}
			answers, sum = append(answers, reach), sum.And(ShownAt(mesh.Instant(i+1), reach))
		}
		own, sureOf, onlyText := randomReach(random), random.IntN(len(answers)), random.IntN(2) == 0
		own.Doc = sum.Doc
		if !sum.isCoveredBy(*own, func(at mesh.Instant) bool { return int(at) <= sureOf }, onlyText) {
			continue
		}
		withoutNews++
		for _, a := range answers[sureOf:] {
			if a == nil || a.Timeline != own.Timeline {
				t.Fatalf("%+v is said to cover %+v", own, a)
			}
			hasText := onlyText && a.Doc == own.Doc && a.Version != nil && own.Version != nil && own.Version.Includes(*a.Version)
			if !hasText && !own.Entries.Includes(a.Entries) {
				t.Fatalf("%+v is said to cover %+v", own, a)
			}
		}
	}
	if withoutNews < 10_000 {
		t.Errorf("only %d were covered without news", withoutNews)
	}
}
