package clause

import (
	"sort"
	"strings"
)

// Heading opens a section. Its level counts the sections that hold it, itself included.
type Heading struct {
	Level int    `json:"level"`
	Title string `json:"title"`
	From  int    `json:"from"`
	To    int    `json:"to"`
}

const maxTitle = 80

// Outline returns up to limit headings that start in [from, to) and are no deeper than
// depth. If there are more, next is where the first of them starts; else it is 0.
func (t *Text) Outline(from, to, depth, limit int) (headings []Heading, next int) {
	all := t.headings()
	for _, h := range all[sort.Search(len(all), func(i int) bool { return all[i].From >= from }):] {
		switch {
		case h.From >= to:
			return headings, 0
		case h.Level > depth:
		case len(headings) == limit:
			return headings, h.From
		default:
			headings = append(headings, h)
		}
	}
	return headings, 0
}

// titleAt names the innermost section that holds an offset.
func (t *Text) titleAt(offset int) string {
	all := t.headings()
	if i := sort.Search(len(all), func(i int) bool { return all[i].From > offset }); i > 0 {
		return all[i-1].Title
	}
	return ""
}

func (t *Text) findHeadings() (headings []Heading) {
	type section struct{ heading, rank int }
	var open []section // not yet ended, outermost first
	end := func(rank, at int) {
		for len(open) > 0 && open[len(open)-1].rank >= rank {
			headings[open[len(open)-1].heading].To = at
			open = open[:len(open)-1]
		}
	}
	index, marked := 0, 0
	for line := range strings.Lines(t.text) {
		start := index
		index += len(line)
		rank, title := markedHeading(line)
		if rank > 0 {
			marked = rank
		} else if rank, title = numberedHeading(line); rank > 0 {
			rank += marked
		} else {
			continue
		}
		from := t.offsetOf(start)
		end(rank, from)
		open = append(open, section{len(headings), rank})
		headings = append(headings, Heading{Level: len(open), Title: strings.Clone(strings.TrimSpace(Head(title, maxTitle))), From: from})
	}
	end(0, t.offsetOf(len(t.text)))
	return headings
}

// markedHeading recognises "## Title".
func markedHeading(line string) (rank int, title string) {
	rest := strings.TrimLeft(line, "#")
	if rank = len(line) - len(rest); rank > 6 || !strings.HasPrefix(rest, " ") {
		return 0, ""
	}
	return rank, rest[1:]
}

// numberedHeading recognises "7. Title", "11.5 Title" and "11.5. Title", but not "2004 was a year".
func numberedHeading(line string) (rank int, title string) {
	title = strings.TrimLeft(line, " \t")
	if title == "" || title[0] < '0' || title[0] > '9' {
		return 0, ""
	}
	rest := strings.TrimLeft(title, "0123456789.")
	number := title[:len(title)-len(rest)]
	if !strings.HasPrefix(rest, " ") || !strings.Contains(number, ".") || strings.Contains(number, "..") {
		return 0, ""
	}
	return strings.Count(strings.TrimSuffix(number, "."), ".") + 1, title
}
