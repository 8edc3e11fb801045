package clause

import "strings"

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
//
// It keeps only the page that was asked for, since a text can have a heading in every three bytes.
func (t *Text) Outline(from, to, depth, limit int) (headings []Heading, next int) {
	const notOnPage = -1
	type section struct{ rank, heading int }
	var open []section // not yet ended, outermost first
	unended := 0       // of the headings on the page
	end := func(rank, index int) {
		for len(open) > 0 && open[len(open)-1].rank >= rank {
			if i := open[len(open)-1].heading; i != notOnPage {
				headings[i].To = t.offsetOf(index)
				unended--
			}
			open = open[:len(open)-1]
		}
	}
	start, stop := t.indexOf(from), t.indexOf(to)
	for line := range t.headingLines {
		end(line.rank, line.index)
		pageEnded := next != 0 || line.index >= stop
		if pageEnded && unended == 0 {
			return headings, next
		}
		opened, level := section{line.rank, notOnPage}, len(open)+1
		switch {
		case pageEnded || line.index < start || level > depth:
		case len(headings) == limit:
			next = t.offsetOf(line.index)
		default:
			opened.heading = len(headings)
			headings = append(headings, Heading{Level: level, Title: line.shortTitle(), From: t.offsetOf(line.index)})
			unended++
		}
		open = append(open, opened)
	}
	end(0, len(t.text))
	return headings, next
}

// nameSections gives each match the title of the innermost section that holds it. The matches are in order.
func (t *Text) nameSections(matches []Match) {
	if len(matches) == 0 {
		return
	}
	var current headingLine
	index := t.indexOf(matches[0].From)
	for line := range t.headingLines {
		for index < line.index {
			matches[0].Heading = current.shortTitle()
			matches = matches[1:]
			if len(matches) == 0 {
				return
			}
			index = t.indexOf(matches[0].From)
		}
		current = line
	}
	for i := range matches {
		matches[i].Heading = current.shortTitle()
	}
}

// headingLine is a line that opens a section. It ends every open section of its own rank or a higher one.
type headingLine struct {
	index, rank int
	title       string
}

// shortTitle is a copy, or an answer that nobody reads would keep the whole text.
func (l headingLine) shortTitle() string {
	return strings.Clone(strings.TrimSpace(Head(l.title, maxTitle)))
}

func (t *Text) headingLines(yield func(headingLine) bool) {
	index, marked := 0, 0
	for line := range strings.Lines(t.text) {
		rank, title := markedHeading(line)
		if rank > 0 {
			marked = rank
		} else if rank, title = numberedHeading(line); rank > 0 {
			rank += marked
		}
		if rank > 0 && !yield(headingLine{index, rank, title}) {
			return
		}
		index += len(line)
	}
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
