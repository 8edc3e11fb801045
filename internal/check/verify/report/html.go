package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/judge"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("").Funcs(template.FuncMap{
	"seconds":  func(d time.Duration) string { return fmt.Sprintf("%.1f s", d.Seconds()) },
	"severity": severity,
}).Parse(pageSource))

// The plots' size, in the units of page.html's view boxes.
const width, height = 1000.0, 100.0

type ruleRow struct {
	*judge.Rule
	Broken int
}

type round struct {
	*judge.Verdict
	Lanes  int
	Bars   []bar
	Marks  []mark // Findings.
	Ticks  []mark
	Charts []chart
}

type bar struct {
	X, Width, Recovery float64
	Y                  int
	Label, Title       string
}

type mark struct {
	X     float64
	Label string
}

type chart struct {
	Title, Top, Bottom string
	Lines              []line
}

type line struct{ Name, Class, Path string }

// Write writes the page, which needs no other file.
func Write(path string, verdicts []*judge.Verdict) error {
	var rules []ruleRow
	for _, rule := range judge.Rules {
		row := ruleRow{Rule: rule}
		for _, v := range verdicts {
			if i := slices.IndexFunc(v.Findings, func(f *judge.Finding) bool { return f.Rule == rule }); i >= 0 {
				row.Broken += v.Findings[i].Count
			}
		}
		rules = append(rules, row)
	}
	var rounds []round
	for _, v := range verdicts {
		rounds = append(rounds, plot(v))
	}
	var out bytes.Buffer
	err := page.Execute(&out, map[string]any{
		"Header": verdicts[0].Header, "Outcome": Outcome(verdicts), "Rules": rules, "Counts": totals(verdicts), "Rounds": rounds,
	})
	if err != nil {
		return err
	}
	return os.WriteFile(path, out.Bytes(), 0o644)
}

func plot(v *judge.Verdict) round {
	r := round{Verdict: v}
	var ends []time.Duration // Of the last fault in each lane.
	for _, f := range v.Faults {
		lane := slices.IndexFunc(ends, func(end time.Duration) bool { return end < f.From })
		if lane < 0 {
			lane, ends = len(ends), append(ends, 0)
		}
		ends[lane] = f.Over
		b := bar{X: r.x(f.From), Width: max(r.x(f.To)-r.x(f.From), 1), Recovery: r.x(f.Over) - r.x(f.From), Y: 14 * lane,
			Title: fmt.Sprintf("%s: %.1f to %.1f s, over at %.1f s", f.What, f.From.Seconds(), f.To.Seconds(), f.Over.Seconds())}
		if b.Width > 5.5*float64(len(f.Kind)) {
			b.Label = f.Kind
		}
		r.Bars = append(r.Bars, b)
	}
	r.Lanes = 14 * max(len(ends), 1)
	for _, f := range v.Findings {
		for _, e := range f.Examples {
			r.Marks = append(r.Marks, mark{r.x(e.At), f.Name})
		}
	}
	for at := time.Duration(0); at < v.Header.Duration; at += max(v.Header.Duration/10, time.Second).Truncate(time.Second) {
		r.Ticks = append(r.Ticks, mark{r.x(at), at.String()})
	}
	r.Charts = []chart{
		r.waits(),
		r.counts("Edits acknowledged, each second", func(s judge.Second) int { return s.Acked }),
		r.counts("Attempts that got a 5xx or no answer, each second", func(s judge.Second) int { return s.Failed }),
		r.spend(),
	}
	return r
}

func (r round) x(at time.Duration) float64 {
	return math.Round(min(float64(at)/float64(r.Header.Duration), 1)*width*10) / 10
}

// bySite draws a line for each site. share gives a second's height from 0 to 1, or false to leave a gap.
func (r round) bySite(share func(judge.Second) (float64, bool)) (lines []line) {
	for i, site := range slices.Sorted(maps.Keys(r.Sites)) {
		var path strings.Builder
		pen := "M"
		for at, second := range r.Sites[site] {
			y, ok := share(second)
			if !ok || time.Duration(at)*time.Second >= r.Header.Duration {
				pen = "M"
				continue
			}
			fmt.Fprintf(&path, "%s%.1f %.1f", pen, r.x(time.Duration(at)*time.Second+time.Second/2), height*(1-min(max(y, 0), 1)))
			pen = "L"
		}
		lines = append(lines, line{site, fmt.Sprint("line", i), path.String()})
	}
	return lines
}

func (r round) waits() chart {
	return chart{"Wait for the acknowledgement, with retries: p99 of each second, on a log scale", "50 s", "50 ms",
		r.bySite(func(s judge.Second) (float64, bool) { return math.Log10(s.P99.Seconds()/0.05) / 3, s.Acked > 0 })}
}

func (r round) counts(title string, count func(judge.Second) int) chart {
	top := 1
	for _, seconds := range r.Sites {
		for _, s := range seconds {
			top = max(top, count(s))
		}
	}
	return chart{title, fmt.Sprint(top), "0", r.bySite(func(s judge.Second) (float64, bool) { return float64(count(s)) / float64(top), true })}
}

func (r round) spend() chart {
	top, pen := max(r.Header.Limit, 1), "M"
	var spent, limit strings.Builder
	for _, s := range r.Spend {
		fmt.Fprintf(&spent, "%s%.1f %.1f", pen, r.x(s.At), height*(1-float64(s.Spent)/float64(top)))
		fmt.Fprintf(&limit, "%s%.1f %.1f", pen, r.x(s.At), height*(1-float64(s.Limit)/float64(top)))
		pen = "L"
	}
	return chart{"Tokens of the day, as nodes reported them", fmt.Sprint(top), "0", []line{{"spent", "spent", spent.String()}, {"limit", "limit", limit.String()}}}
}
