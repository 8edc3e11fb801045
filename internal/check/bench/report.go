package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// Report is what a run found.
type Report struct {
	Scenario string         `json:"scenario"`
	OK       bool           `json:"ok"` // every check passed; it says nothing about speed
	Failures []string       `json:"failures"`
	Windows  []Window       `json:"windows"` // the first is the scenario's main one
	Figures  []Figure       `json:"figures"`
	Retries  map[string]int `json:"retries,omitempty"` // by cause, over the whole run
}

// Window is one stretch of a run.
type Window struct {
	Name    string        `json:"name"`
	Seconds Number        `json:"seconds"`
	Sites   []SiteFigures `json:"sites"`
	Nodes   []NodeCost    `json:"nodes,omitempty"`
}

// SiteFigures describes the edits of one site's clients, wherever they ended up being sent.
type SiteFigures struct {
	Site         string `json:"site"`
	FloorMS      Number `json:"floor_ms"`
	Edits        int    `json:"edits"`
	Acknowledged int    `json:"acknowledged"`
	Refused      int    `json:"refused"`
	Shed         int    `json:"shed"`
	Retried      int    `json:"retried"`
	IfUnchanged  int    `json:"if_unchanged,omitzero"`
	Outdated     int    `json:"outdated,omitzero"` // of those, which count as acknowledged too
	Rate         Number `json:"rate"`              // acknowledged a second
	Ack          Spread `json:"ack_ms"`            // of edits that merge, from the intended send, above the floor
	Visible      Spread `json:"visible_ms"`        // at the other sites' watchers, above the one-way delay
	Late         Spread `json:"late_ms"`           // how late we sent: our share of the two above
	LongestGapMS Number `json:"longest_gap_ms"`    // between acknowledgements

	Steps map[step]StepFigures `json:"steps_ms,omitempty"` // all but rewrites and keystrokes; a reservation and an edit are above the floor
}

// StepFigures describes the requests of one step.
type StepFigures struct {
	Spread
	Requests int `json:"requests"`
	Refusals int `json:"refusals"` // the attempts that were refused, or got no answer
}

// Spread is in milliseconds.
type Spread struct {
	P50  Number `json:"p50"`
	P90  Number `json:"p90"`
	P99  Number `json:"p99"`
	P999 Number `json:"p999"`
	Max  Number `json:"max"`
}

// NodeCost is a process's use of CPU over a window, and of memory at its end.
type NodeCost struct {
	Node       string `json:"node"`
	Cores      Number `json:"cores"`
	ResidentMB Number `json:"resident_mb"`
	HeapMB     Number `json:"heap_mb,omitempty"` // live at the last collection
}

// Figure is a scenario's own result.
type Figure struct {
	Name  string `json:"name"`
	Value Number `json:"value"`
}

// Number is infinite for a wait that never ended. That prints as "never", and is null in JSON.
type Number float64

func (n Number) String() string {
	if math.IsInf(float64(n), 0) || math.IsNaN(float64(n)) {
		return "never"
	}
	return strconv.FormatFloat(float64(n), 'f', -1, 64)
}

func (n Number) MarshalJSON() ([]byte, error) {
	return []byte(strings.Replace(n.String(), "never", "null", 1)), nil
}

func round(x float64) Number       { return Number(math.Round(x*100) / 100) }
func megabytes(bytes int64) Number { return round(float64(bytes) / 1e6) }

func millis(d time.Duration) Number {
	if d == never {
		return Number(math.Inf(1))
	}
	return round(d.Seconds() * 1000)
}

// worst returns the highest of the sites' values.
func (w Window) worst(value func(SiteFigures) Number) Number {
	worst := Number(math.Inf(-1))
	for _, s := range w.Sites {
		worst = max(worst, value(s))
	}
	return worst
}

// total adds up the sites' counts.
func (w Window) total(count func(SiteFigures) int) (total Number) {
	for _, s := range w.Sites {
		total += Number(count(s))
	}
	return total
}

func (w Window) refusals(kind step) Number {
	return w.total(func(s SiteFigures) int { return s.Steps[kind].Refusals })
}

func (w Window) ackP99() Number { return w.worst(func(s SiteFigures) Number { return s.Ack.P99 }) }

func (w Window) rate() (rate Number) {
	for _, s := range w.Sites {
		rate += s.Rate
	}
	return rate
}

// headline is the worst site's figures, and the busiest node's.
func (w Window) headline() []Figure {
	var cores, load Number
	for _, n := range w.Nodes {
		if n.Node == loadProcess {
			load = n.Cores
		} else {
			cores = max(cores, n.Cores)
		}
	}
	figures := []Figure{
		{"rate", w.rate()},
		{"ack_p50_ms", w.worst(func(s SiteFigures) Number { return s.Ack.P50 })},
		{"ack_p99_ms", w.ackP99()},
		{"ack_p999_ms", w.worst(func(s SiteFigures) Number { return s.Ack.P999 })},
		{"ack_max_ms", w.worst(func(s SiteFigures) Number { return s.Ack.Max })},
		{"retried", w.total(func(s SiteFigures) int { return s.Retried })},
		{"shed", w.total(func(s SiteFigures) int { return s.Shed })},
		{"visible_p99_ms", w.worst(func(s SiteFigures) Number { return s.Visible.P99 })},
		{"longest_gap_ms", w.worst(func(s SiteFigures) Number { return s.LongestGapMS })},
		{"late_p99_ms", w.worst(func(s SiteFigures) Number { return s.Late.P99 })},
		{"node_cores", cores},
		{"load_cores", load},
	}
	for _, kind := range w.steps() {
		figures = append(figures, Figure{string(kind) + "_p99_ms", w.worst(func(s SiteFigures) Number { return s.Steps[kind].P99 })},
			Figure{string(kind) + "_refusals", w.refusals(kind)})
	}
	var guarded, outdated int
	for _, s := range w.Sites {
		guarded, outdated = guarded+s.IfUnchanged, outdated+s.Outdated
	}
	if guarded > 0 {
		figures = append(figures, Figure{"outdated_percent", round(100 * float64(outdated) / float64(guarded))})
	}
	return figures
}

// steps lists the kinds of request, other than rewrites and keystrokes, that were timed in the window.
func (w Window) steps() (timed []step) {
	for _, kind := range steps {
		if slices.ContainsFunc(w.Sites, func(s SiteFigures) bool { _, has := s.Steps[kind]; return has }) {
			timed = append(timed, kind)
		}
	}
	return timed
}

// Summary is one line: RESULT, and then name=value pairs.
func (r *Report) Summary() string {
	line := fmt.Sprintf("RESULT scenario=%s ok=%v", r.Scenario, r.OK)
	figures := r.Figures
	if len(r.Windows) > 0 {
		figures = append(r.Windows[0].headline(), figures...)
	}
	for _, f := range figures {
		line += fmt.Sprintf(" %s=%v", f.Name, f.Value)
	}
	return line
}

// Print writes the report for a person.
func (r *Report) Print(out io.Writer) {
	for _, w := range r.Windows {
		w.print(out)
	}
	fmt.Fprintln(out, "\nTimes are in ms from the intended send, above the floor. Late is this program's own share.")
	if len(r.Retries) > 0 {
		fmt.Fprintln(out, "Causes of retries:", strings.TrimPrefix(fmt.Sprint(r.Retries), "map"))
	}
	for _, failure := range r.Failures {
		fmt.Fprintln(out, "FAILED:", failure)
	}
	if r.OK {
		fmt.Fprintln(out, "Checked: every answer, one text at all sites and watchers, no edit lost or doubled, the ledger.")
	}
	fmt.Fprintln(out, r.Summary())
}

func (w Window) print(out io.Writer) {
	fmt.Fprintf(out, "\n%s, %v s\n", w.Name, w.Seconds)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tfloor\tedits/s\tack p50\tp99\tp99.9\tmax\tseen p50\tp99\tp99.9\tlate p99\tretried\trefused\tshed\t")
	for _, s := range w.Sites {
		fmt.Fprintf(table, "%s\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%d\t%d\t%d\t\n", s.Site, s.FloorMS, s.Rate,
			s.Ack.P50, s.Ack.P99, s.Ack.P999, s.Ack.Max, s.Visible.P50, s.Visible.P99, s.Visible.P999, s.Late.P99, s.Retried, s.Refused, s.Shed)
	}
	table.Flush()
	for _, kind := range w.steps() {
		fmt.Fprintf(out, "  %s p50, p99:", kind)
		for _, s := range w.Sites {
			if waits, timed := s.Steps[kind]; timed {
				fmt.Fprintf(out, "  %s %v, %v", s.Site, waits.P50, waits.P99)
			}
		}
		fmt.Fprintf(out, "  (%v requests, %v refusals)\n", w.total(func(s SiteFigures) int { return s.Steps[kind].Requests }), w.refusals(kind))
	}
	for i, n := range w.Nodes {
		fmt.Fprintf(out, "  %s: %v cores, %.0f MB", n.Node, n.Cores, n.ResidentMB)
		if n.HeapMB > 0 {
			fmt.Fprintf(out, " (%.0f live)", n.HeapMB)
		}
		if i%4 == 3 || i == len(w.Nodes)-1 {
			fmt.Fprintln(out)
		}
	}
}
