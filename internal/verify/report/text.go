// Package report shows the verdicts of a check: as lines for a terminal, and as one HTML page with timelines.
package report

import (
	"fmt"
	"io"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/verify/judge"
)

// Round prints one round's verdict.
func Round(w io.Writer, v *judge.Verdict) {
	fmt.Fprintf(w, "round %d: %d faults, %d edits acknowledged of %d, %d reads, converged in %v: %s\n", v.Header.Round,
		v.Count("faults"), v.Count("edits acknowledged"), v.Count("edits sent"), v.Count("reads"),
		v.Converged.Round(time.Millisecond), Outcome([]*judge.Verdict{v}))
	for _, f := range v.Findings {
		fmt.Fprintf(w, "  %s %s (%s), %d times. %s\n", severity(f.Rule), f.Name, f.Promise, f.Count, f.Says)
		for _, e := range f.Examples {
			fmt.Fprintf(w, "    %.3fs  %s\n", e.At.Seconds(), e.Detail)
			for _, fault := range v.Faults {
				if fault.From <= e.At && e.At <= fault.Over+3*time.Second {
					fmt.Fprintf(w, "        near: %s, %.1f-%.1fs, over at %.1fs\n", fault.What, fault.From.Seconds(), fault.To.Seconds(), fault.Over.Seconds())
				}
			}
		}
	}
}

// Summary prints the totals of all rounds.
func Summary(w io.Writer, verdicts []*judge.Verdict) {
	for _, c := range totals(verdicts) {
		fmt.Fprintf(w, "%12d  %s\n", c.N, c.What)
	}
	fmt.Fprintln(w, Outcome(verdicts))
}

// Outcome says in a few words how a check went.
func Outcome(verdicts []*judge.Verdict) string {
	var wrong, late int
	for _, v := range verdicts {
		for _, f := range v.Findings {
			if f.Timed {
				late += f.Count
			} else {
				wrong += f.Count
			}
		}
	}
	if wrong+late == 0 {
		return "every promise held"
	}
	return fmt.Sprintf("%d wrong, %d late", wrong, late)
}

func severity(r *judge.Rule) string {
	if r.Timed {
		return "LATE"
	}
	return "WRONG"
}

func totals(verdicts []*judge.Verdict) (sums []judge.Count) {
	for i, v := range verdicts {
		if i == 0 {
			sums = slices.Clone(v.Counts)
			continue
		}
		for j, c := range v.Counts {
			sums[j].N += c.N
		}
	}
	return sums
}
