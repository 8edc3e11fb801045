package bench

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

func TestANodeIsNotChargedItsWholeLifeForAWindowWhoseStartWasMissed(t *testing.T) {
	start := time.Now()
	before := []reading{{at: start, missed: true}, {at: start, cpu: 170 * time.Second, resident: 1}}
	after := []reading{
		{name: "missed", at: start.Add(10 * time.Second), cpu: 180 * time.Second, resident: 1},
		{name: "read", at: start.Add(10 * time.Second), cpu: 190 * time.Second, resident: 1},
	}
	if got := costs(before, after); len(got) != 1 || got[0] != (NodeCost{"read", 2, 0, 0}) {
		t.Errorf("the costs are %+v", got)
	}
}

func TestEditsAndTheirRetriesFitTheDescriptors(t *testing.T) {
	for _, from := range []string{"", "a", "c"} {
		r := &run{Options: Options{Delays: lab.Standard, From: from}}
		if err := r.connect([]Site{{"a", []string{"http://127.0.0.1:1"}}, {"b", []string{"http://127.0.0.1:2"}}, {"c", []string{"http://127.0.0.1:3"}}}); err != nil {
			t.Fatal(err)
		}
		r.allowConnections(12_000)
		var all, own int64
		for _, s := range r.sites {
			all += s.allowance.Load()
		}
		for _, s := range r.homes {
			own += s.allowance.Load()
		}
		if all > 12_000 || own < 8000 {
			t.Errorf("sending from %q, edits may open %d connections of 12,000, and %d of them at their own sites", from, all, own)
		}
	}
}
