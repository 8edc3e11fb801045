package verify

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/drive"
	"quillmesh.dev/quillmesh/internal/check/verify/judge"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// TestRealNodesUnderFaults is a short check of the real thing. It fails on wrong answers and on a cluster that
// never recovers, not on time limits, which a slow machine would break; "make soak" holds it to those too.
func TestRealNodesUnderFaults(t *testing.T) {
	t.Parallel()
	const rate, period = 200, 4 * time.Second
	binary := labtest.Binary(t, "faults")
	for name, check := range map[string]Check{
		"one node a site":    {Nodes: 1},
		"secure node groups": {Nodes: 2, Secure: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check.Binary, check.DiskFaults, check.Dir, check.Rounds, check.Longest = binary, true, t.TempDir(), 1, 2*time.Second
			check.Carrier = []string{labtest.Checker(t), "verify", "links"}
			check.Load = drive.Config{
				Seed: 1, Docs: 4, Size: 80_000, Rate: rate, Clashes: 0.5, Duration: 16 * time.Second, Watchers: 5,
				Limit: NearLimit(rate, period), Period: period, LimitChanges: true, Patience: 2 * time.Minute,
			}
			check.Judged = func(v *judge.Verdict) {
				t.Log(printed(v))
				mustBeRight(t, v)
			}
			if _, err := check.Run(t.Context()); err != nil {
				t.Fatal(err)
			}
		})
	}
}
