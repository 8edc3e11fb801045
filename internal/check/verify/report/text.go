// Package report shows the verdicts of a check: as lines for a terminal, and as one HTML page with timelines.
package report

import (
	"fmt"
	"io"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/judge"
)

// Round prints one round's verdict.
func Round(w io.Writer, v *judge.Verdict) {
	fmt.Fprintf(w, "round %d: %d faults, %d edits acknowledged of %d, %d reads, converged in %v: %s\n", v.Header.Round,
		len(v.Faults), v.Count("edits acknowledged"), v.Count("edits sent"), v.Count("reads"),
		v.Converged.Round(time.Millisecond), Outcome([]*judge.Verdict{v}))
	for _, f := range v.Findings {
		fmt.Fprintf(w, "  %s %s (%s), %d times. %s\n", severity(f.Rule), f.Name, f.Promise, f.Count, f.Says)
		for i, e := range f.Examples {
			fmt.Fprintf(w, "    %.3fs  %s\n", e.At.Seconds(), e.Detail)
			if faults := near(v, e.At); i+1 == len(f.Examples) || faults != near(v, f.Examples[i+1].At) {
				fmt.Fprint(w, faults)
			}
		}
	}
}

// near lists the faults that may have had a hand in what happened at the given time.
func near(v *judge.Verdict, at time.Duration) (lines string) {
	for _, f := range v.Faults {
		if f.From <= at && at <= f.Over+3*time.Second {
			lines += fmt.Sprintf("        near: %s, %.1f-%.1fs, over at %.1fs\n", f.What, f.From.Seconds(), f.To.Seconds(), f.Over.Seconds())
		}
	}
	for _, h := range v.Hiccups {
		if h.From <= at+time.Second && at <= h.To+2*time.Second {
			what := "the machine"
			if h.Links {
				what = "the check's own links"
			}
			lines += fmt.Sprintf("        near: a hiccup of %s, %.2f-%.2fs\n", what, h.From.Seconds(), h.To.Seconds())
		}
	}
	return lines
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
	for _, v := range verdicts {
		for i, c := range append([]judge.Count{{What: "faults", N: int64(len(v.Faults))}}, v.Counts...) {
			if i == len(sums) {
				sums = append(sums, judge.Count{What: c.What})
			}
			sums[i].N += c.N
		}
	}
	return sums
}
