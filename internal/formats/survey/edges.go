package survey

import (
	"cmp"
	"math"
	"strconv"
	"strings"
)

// One editor gives borders to a table, and another to each of its cells. So each cell gets facts for the lines that it has, wherever they are stated.

const edge = "edge" // and a side, and perhaps one of the edgeAttributes

var edgeAttributes = []string{"", " sz", " color"}

// A grid has the facts of a table's rows, and of their cells.
type grid []gridRow

type gridRow struct {
	*facts
	cells []*facts
}

func (g grid) addEdges(table *facts) {
	hasBanding := false
	for key := range table.values {
		hasBanding = hasBanding || strings.HasPrefix(key, "tblStylePr") && strings.Contains(key, "Borders")
	}
	for i, row := range g {
		for j, cell := range row.cells {
			add := func(side, inside string, isOuter bool) {
				if isOuter {
					inside = side
				}
				from, key := table.values, "tblBorders "+inside
				if _, isOwn := cell.values["tcBorders "+side]; isOwn {
					from, key = cell.values, "tcBorders "+side
				} else if _, isOwn := row.values[key]; isOwn {
					from = row.values
				} else if hasBanding {
					cell.values[edge+" "+side] = banded
					return
				}
				for _, attribute := range edgeAttributes {
					if value := from[key+attribute]; value != "" {
						cell.values[edge+" "+side+attribute] = value
					}
				}
			}
			add("top", "insideH", i == 0)
			add("bottom", "insideH", i == len(g)-1)
			add("left", "insideV", j == 0)
			add("right", "insideV", j == len(row.cells)-1)
			if line := cell.values["tcBorders tl2br"] + cell.values["tcBorders tr2bl"]; line != "" {
				cell.values[edge+" across"] = line
			}
		}
	}
}

// banded stands for a line that the table's style may give to only some rows or columns.
const banded = "banded"

// isSameEdge is for such a fact that differs, in the files of two editors.
func isSameEdge(key string, old, new *facts) bool {
	const rounding = 1 // in eighths of a point
	side := edge + " " + strings.Fields(key)[1]
	was, errWas := strconv.ParseFloat(cmp.Or(old.values[key], "0"), 64)
	is, errIs := strconv.ParseFloat(cmp.Or(new.values[key], "0"), 64)
	return old.values[side] == banded || old.values[side] == "" && new.values[side] == banded || strings.HasSuffix(key, " sz") && errWas == nil && errIs == nil && math.Abs(was-is) <= rounding
}
