package redline

import (
	"slices"
	"sort"
	"strings"
)

const (
	// maxPairs bounds the old lines times the new that are searched for rewordings at one place.
	maxPairs = 10_000
	// phrase is as many words as are seldom common to two lines by chance.
	phrase = 4
)

// ForEdit mends a comparison's changes, so that as an edit they leave each clause and cell its own end.
// The steps bound a second comparison.
func ForEdit(old, new string, changes []Change, steps int, read Paragraphs) ([]Change, error) {
	if len(changes) == 0 || !strings.Contains(old, "\n") && !strings.Contains(new, "\n") {
		return changes, nil
	}
	byClause := compareClauses(old, new, steps)
	if slices.Equal(byClause, changes) {
		return withinCells(old, new, changes, read)
	}
	from, to := len(old), 0
	for _, c := range slices.Concat(changes, byClause) {
		if c.movesLines() {
			from, to = min(from, c.At), max(to, c.end())
		}
	}
	if from > to {
		return changes, nil
	}
	// Cells are alike, and go by their places.
	if runs, err := runsOfCells(from, to, read); err != nil || len(runs) == 0 {
		return byClause, err
	}
	return withinCells(old, new, changes, read)
}

// compareClauses is CompareInSteps, but compares a line that was reworded only with its rewording. A line's last characters carry
// its notes and its level, so they must not be matched with a neighbour's, which ends in a full stop too.
func compareClauses(old, new string, steps int) []Change {
	e := &effort{steps: steps}
	if strings.HasSuffix(old, "\n") || strings.HasSuffix(new, "\n") {
		return changesOf(old, new, spansOf(old, new, clauseByClause, e), 0)
	}
	// A last line is the same line with or without its end.
	spans := spansOf(old+"\n", new+"\n", clauseByClause, e)
	if n := len(spans) - 1; n >= 0 && spans[n].oldEnd > len(old) {
		last := &spans[n]
		last.oldEnd, last.newEnd = len(old), len(new)
		if last.oldStart > len(old) || last.newStart > len(new) { // Whole lines come or go, so the end before them does.
			last.oldStart, last.newStart = last.oldStart-1, last.newStart-1
		}
	}
	return changesOf(old, new, spans, 0)
}

// clauseByClause is a narrowing. It leaves lines to wordByWord where that finds words which have gone to another line, as in a split or a join.
func clauseByClause(old, new string, lines span, most int, e *effort) []span {
	byWords := wordByWord(old, new, lines, most, e)
	if !slices.ContainsFunc(byWords, func(s span) bool { return s.hasLineEnd(old, new) }) {
		return byWords
	}
	olds, news := linesOf(old, lines.oldStart, lines.oldEnd), linesOf(new, lines.newStart, lines.newEnd)
	pairs := rewordings(olds, news, e)
	if len(pairs) == 0 {
		return byWords
	}
	var byClauses []span
	narrow := func(s span) {
		if s.isEmpty() {
			return
		}
		followsKept := len(byClauses) > 0 && byClauses[len(byClauses)-1].oldEnd < s.oldStart-1
		if followsKept && s.oldStart == s.oldEnd && old[s.oldStart-1] == '\n' && new[s.newEnd-1] == '\n' {
			s = span{s.oldStart - 1, s.oldEnd - 1, s.newStart - 1, s.newEnd - 1} // Lines that are added look like the one before them.
		}
		byClauses = append(byClauses, wordByWord(old, new, s, most-len(byClauses), e)...)
	}
	rest := lines
	for _, p := range pairs {
		narrow(span{rest.oldStart, p.oldStart, rest.newStart, p.newStart})
		narrow(p)
		rest.oldStart, rest.newStart = p.oldEnd, p.newEnd
	}
	narrow(rest)
	if e.isSpent() || len(byClauses) >= most {
		return byWords
	}
	retyped := wordsDeleted(old, byClauses) - wordsDeleted(old, byWords)
	isMostOf := func(l line) bool { return len(l.words) > 0 && 2*retyped > len(l.words) }
	retypesEnd := func(l line) bool {
		return retyped > 0 && deletes(byClauses, l.lastLetter) && !deletes(byWords, l.lastLetter)
	}
	if retyped >= phrase || slices.ContainsFunc(slices.Concat(olds, news), isMostOf) || slices.ContainsFunc(olds, retypesEnd) {
		return byWords
	}
	return byClauses
}

func (s span) isEmpty() bool { return s.oldStart == s.oldEnd && s.newStart == s.newEnd }

func (s span) hasLineEnd(old, new string) bool {
	return strings.Contains(old[s.oldStart:s.oldEnd], "\n") || strings.Contains(new[s.newStart:s.newEnd], "\n")
}

func deletes(spans []span, at int) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].oldEnd > at })
	return i < len(spans) && spans[i].oldStart <= at
}

func wordsDeleted(old string, spans []span) (count int) {
	for _, s := range spans {
		for range strings.FieldsFuncSeq(old[s.oldStart:s.oldEnd], endsWord) {
			count++
		}
	}
	return count
}

type line struct {
	start, end int
	lastLetter int      // or start, if it has none
	words      []string // sorted
}

// linesOf gives none if there are too many to search.
func linesOf(text string, start, end int) (lines []line) {
	if end-start > maxDistinct {
		return nil
	}
	for l := range strings.Lines(text[start:end]) {
		lastLetter := start + max(0, len(strings.TrimRightFunc(l, endsWord))-1)
		lines = append(lines, line{start, start + len(l), lastLetter, slices.Sorted(strings.FieldsFuncSeq(l, endsWord))})
		start += len(l)
	}
	return lines
}

// likeness counts the words that two lines share, if that is at least two, and a third of the longer.
func likeness(a, b []string) (shared int) {
	longer := max(len(a), len(b))
	for len(a) > 0 && len(b) > 0 {
		switch strings.Compare(a[0], b[0]) {
		case -1:
			a = a[1:]
		case 1:
			b = b[1:]
		default:
			a, b, shared = a[1:], b[1:], shared+1
		}
	}
	if shared < 2 || 3*shared < longer {
		return 0
	}
	return shared
}

// rewordings pairs old lines with new ones, in order, so that the pairs share the most words.
func rewordings(olds, news []line, e *effort) (pairs []span) {
	if len(olds)*len(news) > maxPairs || e.isSpent() {
		return nil
	}
	best := make([][]int, len(olds)+1) // best[i][j] is for the lines from i and j on
	best[len(olds)] = make([]int, len(news)+1)
	for i, was := range slices.Backward(olds) {
		best[i] = make([]int, len(news)+1)
		for j, now := range slices.Backward(news) {
			e.steps -= len(was.words) + len(now.words)
			best[i][j] = max(best[i+1][j], best[i][j+1], best[i+1][j+1]+likeness(was.words, now.words))
		}
		if e.isSpent() {
			return nil
		}
	}
	for i, j := 0, 0; best[i][j] > 0; {
		switch shared := likeness(olds[i].words, news[j].words); {
		case shared > 0 && best[i][j] == best[i+1][j+1]+shared:
			pairs = append(pairs, span{olds[i].start, olds[i].end, news[j].start, news[j].end})
			i, j = i+1, j+1
		case best[i][j] == best[i+1][j]:
			i++
		default:
			j++
		}
	}
	return pairs
}
