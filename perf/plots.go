package main

import (
	"fmt"
	"html"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// A mark is one line of a plot: a dot at the median of the runs, on a bar from the least to the most.
type mark struct {
	label, colour string
	sample
}

const grey, blue, orange = "#8c959f", "#0969da", "#bc4c00"

func (all results) plots() map[string]string {
	both := func(label, file, figure string) []mark {
		return []mark{{label + ", first build", grey, all.sample(file, baseline, figure)}, {label + ", now", blue, all.sample(file, final, figure)}}
	}
	other := func(label, file, subject, figure string) []mark {
		return []mark{{label, orange, all.sample(file, subject, figure)}}
	}
	return map[string]string{
		"img/perf-latency.svg": plot("Acknowledgement p99 above the floor at 2,000 edits/s, worst site (ms)",
			both("Peak", "peak", "ack_p99_ms"), other("etcd, at Northmoor", "etcd", "northmoor", "ack_p99_ms"),
			both("a site killed", "kill", "ack_p99_ms"),
			other("etcd's leader killed", "etcd-kill", "varnholm", "ack_p99_ms")),
	}
}

// The layout, in pixels.
const width, left, right, top, lineHeight, groupGap = 720, 220, 660, 36, 18, 8

// plot draws groups of marks on a logarithmic axis. A wait that never ended is at its right edge.
func plot(title string, groups ...[]mark) string {
	low, high := decades(groups)
	x := func(value float64) float64 {
		return left + (right-left)*min(1, max(0, (math.Log10(max(value, 0))-low)/(high-low)))
	}
	var marks, grid strings.Builder
	y := top
	for _, group := range groups {
		for _, m := range group {
			y += lineHeight
			fmt.Fprintf(&marks, `<text x="%d" y="%d" text-anchor="end">%s</text>`+"\n", left-12, y+4, html.EscapeString(m.label))
			if len(m.values) > 0 {
				fmt.Fprintf(&marks, `<g fill="%s"><path d="M%.0f %dH%.0f" stroke="%[1]s" stroke-width="3"/><circle cx="%.0[5]f" cy="%[3]d" r="4.5"/><text x="%.0[6]f" y="%d">%s</text></g>`+"\n",
					m.colour, x(m.least()), y, x(m.most()), x(m.median()), x(m.most())+9, y+4, number(m.median()))
			}
		}
		y += groupGap
	}
	for power := low; power <= high; power++ {
		at := math.Pow(10, power)
		fmt.Fprintf(&grid, `<path d="M%.0f %dV%d" stroke="#d8dee4"/><text x="%.0[1]f" y="%[4]d" text-anchor="middle">%s</text>`+"\n",
			x(at), top, y+4, y+20, humanize.Commaf(at))
	}
	return fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12" fill="#1f2328">
<rect width="100%%" height="100%%" fill="#fff"/><text x="12" y="22" font-size="14" font-weight="bold">%s</text>
%s%s</svg>
`, width, y+32, html.EscapeString(title), &grid, &marks)
}

// decades returns the powers of ten between which all the finite values lie.
func decades(groups [][]mark) (low, high float64) {
	low, high = math.Inf(1), 0
	for _, group := range groups {
		for _, m := range group {
			for _, value := range m.values {
				if power := math.Log10(max(1, value)); !math.IsInf(power, 0) {
					low, high = min(low, math.Floor(power)), max(high, math.Floor(power)+1)
				}
			}
		}
	}
	return min(low, high-1), high
}
