package redline

import (
	"regexp"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"
)

// Paragraph is a line of the old text. Its \n is at To. It may reach beyond that text, if that is a quotation.
type Paragraph struct {
	From, To  int
	Row, Cell string // name those that hold it, if any
}

// Paragraphs reads some of those that touch a range, from its start. next is where the rest begin, or 0.
type Paragraphs func(from, to int) (page []Paragraph, next int, err error)

// cellSteps bounds the comparison of all the cells of one text.
const cellSteps = 10_000_000

// mayBeNumber matches what could be a row's number, such as "3", "(iv)" or "Phase B", and an empty cell.
var mayBeNumber = regexp.MustCompile(`\pN|^\PL*\pL{0,3}\PL*$|\PL(\pL|[IVXivx]+)\PL*$`)

// withinCells is for changes that become an edit. A \n that ends a table's cell cannot move, so where they leave as many lines
// as there were cells, and no row may have moved, it compares each cell with the line in its place.
// It reads nothing unless they both delete and insert a \n.
func withinCells(old, new string, changes []Change, read Paragraphs) ([]Change, error) {
	from, to, deletes, inserts := len(old), 0, false, false
	for _, c := range changes {
		if c.movesLines() {
			from, to = min(from, c.At), c.end()
			deletes, inserts = deletes || strings.Contains(c.Deleted, "\n"), inserts || strings.Contains(c.Inserted, "\n")
		}
	}
	if !deletes || !inserts {
		return changes, nil
	}
	runs, err := runsOfCells(from, to, read)
	if err != nil || len(runs) == 0 {
		return changes, err
	}
	olds, news, e := []rune(old), []rune(new), &effort{steps: cellSteps}
	repeats := map[string]int{}
	for line := range strings.SplitSeq(old, "\n") {
		repeats[line]++
	}
	var kept []Change
	for _, run := range runs {
		from, to := max(run[0].From, 0), min(run[len(run)-1].To+1, len(olds))
		first, end, found := balancedWithin(changes, from, to)
		if !found {
			continue
		}
		last := changes[end-1]
		newFrom, newTo := from+changes[first].NewAt-changes[first].At, last.NewAt+utf8.RuneCountInString(last.Inserted)+to-last.end()
		was, now := string(olds[from:to]), string(news[newFrom:newTo])
		labels, width, stay := labelsOf(run, was, now)
		if !stay || movesWithinRow(run, was, now, repeats) {
			continue
		}
		byPlace := lineByLine(was, now, from, newFrom, e)
		// Rows that begin alike, or with their numbers, can move and leave the labels as they were.
		isVague := slices.ContainsFunc(labels, func(label string) bool { return mayBeNumber.MatchString(label) || repeats[label] > 1 })
		shiftsRow, isLarger := furthestShift(changes[first:end]) >= width, sizeOf(byPlace) > sizeOf(changes[first:end])
		if shiftsRow && isLarger || isVague && (shiftsRow || isLarger) {
			continue
		}
		kept, changes = append(append(kept, changes[:first]...), byPlace...), changes[end:]
	}
	return append(kept, changes...), nil
}

func (c Change) end() int { return c.At + utf8.RuneCountInString(c.Deleted) }

func (c Change) movesLines() bool {
	return strings.Contains(c.Deleted, "\n") || strings.Contains(c.Inserted, "\n")
}

type cell struct {
	Paragraph
	beginsRow bool // false if that is not known
}

// labelsOf gives the first cell of each row, and the most cells in a row. stay reports whether the new lines have those labels in the same places.
func labelsOf(run []cell, old, new string) (labels []string, width int, stay bool) {
	column := 0
	for _, c := range run {
		var was, now string
		was, old, _ = strings.Cut(old, "\n")
		now, new, _ = strings.Cut(new, "\n")
		if c.beginsRow {
			if was != now {
				return nil, 0, false
			}
			labels, column = append(labels, was), 0
		}
		column++
		width = max(width, column)
	}
	return labels, width, true
}

// movesWithinRow reports whether a value that occurs once has gone to another cell of its row. Its column may have moved,
// and notes and others' edits must then follow it.
func movesWithinRow(run []cell, old, new string, repeats map[string]int) bool {
	left, came := map[[2]string]bool{}, map[[2]string]bool{} // by row and value
	for _, c := range run {
		var was, now string
		was, old, _ = strings.Cut(old, "\n")
		now, new, _ = strings.Cut(new, "\n")
		if was == now || c.Row == "" {
			continue
		}
		left[[2]string{c.Row, was}], came[[2]string{c.Row, now}] = was != "" && repeats[was] == 1, true
	}
	for value := range came {
		if left[value] {
			return true
		}
	}
	return false
}

// furthestShift is the most lines by which changes move the words between them.
func furthestShift(changes []Change) (most int) {
	shift := 0
	for _, c := range changes {
		shift += strings.Count(c.Inserted, "\n") - strings.Count(c.Deleted, "\n")
		most = max(most, shift, -shift)
	}
	return most
}

func sizeOf(changes []Change) (bytes int) {
	for _, c := range changes {
		bytes += len(c.Deleted) + len(c.Inserted)
	}
	return bytes
}

// runsOfCells joins the paragraphs that follow each other, and are each all of a cell.
func runsOfCells(from, to int, read Paragraphs) (runs [][]cell, err error) {
	var before cell
	isAlone, isFirst := false, true
	pass := func(p Paragraph) {
		if last := len(runs) - 1; isAlone && p.Cell != before.Cell {
			if last >= 0 && runs[last][len(runs[last])-1].To+1 == before.From {
				runs[last] = append(runs[last], before)
			} else {
				runs = append(runs, []cell{before})
			}
		}
		before, isAlone, isFirst = cell{p, !isFirst && p.Row != before.Row}, p.Cell != "" && p.Cell != before.Cell, false
	}
	for {
		page, next, err := read(from, to)
		if err != nil {
			return nil, err
		}
		for _, p := range page {
			pass(p)
		}
		if from = next; next == 0 {
			pass(Paragraph{})
			return runs, nil
		}
	}
}

// balancedWithin finds the changes of a range, if they move some of its \n and leave as many. It takes in what is inserted at either edge only if it must.
func balancedWithin(changes []Change, from, to int) (first, end int, found bool) {
	first = sort.Search(len(changes), func(i int) bool { return changes[i].end() > from })
	end = sort.Search(len(changes), func(i int) bool { return changes[i].At >= to })
	if first >= end || changes[first].At < from || changes[end-1].end() > to || !slices.ContainsFunc(changes[first:end], Change.movesLines) {
		return 0, 0, false
	}
	before, after := first, end
	if first > 0 && changes[first-1].At == from {
		before--
	}
	if end < len(changes) && changes[end].end() == to {
		after++
	}
	for _, try := range [][2]int{{first, end}, {first, after}, {before, end}, {before, after}} {
		added := 0
		for _, c := range changes[try[0]:try[1]] {
			added += strings.Count(c.Inserted, "\n") - strings.Count(c.Deleted, "\n")
		}
		if added == 0 {
			return try[0], try[1], true
		}
	}
	return 0, 0, false
}

// lineByLine is for two texts with as many lines, which lie at the offsets given.
func lineByLine(old, new string, at, newAt int, e *effort) (changes []Change) {
	for was := range strings.SplitSeq(old, "\n") {
		var now string
		now, new, _ = strings.Cut(new, "\n")
		for _, c := range compare(was, now, 0, e) {
			c.At, c.NewAt = c.At+at, c.NewAt+newAt
			changes = append(changes, c)
		}
		at, newAt = at+utf8.RuneCountInString(was)+1, newAt+utf8.RuneCountInString(now)+1
	}
	return changes
}
