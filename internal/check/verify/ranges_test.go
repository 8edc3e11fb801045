package verify

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/drive"
	"quillmesh.dev/quillmesh/internal/check/verify/judge"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// The record of the real nodes is then doctored, to show that the judge would have seen a wrong range.
func TestBatchesAndRangesUnderFaults(t *testing.T) {
	t.Parallel()
	const rate, period = 300, 4 * time.Second
	binary := labtest.Binary(t, "faults")
	check := Check{Nodes: 2, Secure: true, Binary: binary, Carrier: []string{labtest.Checker(t), "verify", "links"}, Dir: t.TempDir(), Rounds: 1, Longest: 2 * time.Second}
	check.Load = drive.Config{
		Seed: 2, Docs: 4, Size: 80_000, Rate: rate, Clashes: 0.5, Duration: 16 * time.Second, Watchers: 1, RangeWatchers: 8, Batches: true, Mixed: true,
		Limit: NearLimit(rate, period), Period: period, Patience: 2 * time.Minute,
	}
	check.Judged = func(v *judge.Verdict) {
		mustBeRight(t, v)
		if v.Count("edits acknowledged in batches") == 0 || v.Count("watched ranges matched to a read") == 0 {
			t.Errorf("nothing was shown:\n%s", printed(v))
		}
		mustFindDoctoredRanges(t, check.Dir) // now, because a sound round's record is then removed
	}
	if _, err := check.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func mustFindDoctoredRanges(t *testing.T, dir string) {
	for name, alter := range map[string]func(*record.Event){
		"from is off": func(e *record.Event) {
			if e.Watch != nil && e.Watch.Kind == "status" {
				e.Watch.Data.From += record.Width
			}
		},
		"a change is left out": func(e *record.Event) {
			if e.Watch != nil && e.Watch.Kind == "change" {
				e.Watch.Data.Edits = nil
			}
		},
		"a new range passes for the old one": func(e *record.Event) {
			if e.Watch != nil && e.Watch.Kind == "open" {
				e.Watch.Data.Version = "resumed"
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			doctored := doctor(t, dir, func(_ int, e *record.Event) []record.Event { alter(e); return nil })
			mustFind(t, mustJudge(t, doctored), "watched-range")
		})
	}
}
