package clause

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// OutlineQuery asks for up to Limit headings that are no deeper than Depth.
type OutlineQuery struct{ Depth, Limit int }

// Outline is a page of headings.
type Outline struct {
	Headings []Heading `json:"headings"`
	Next     int       `json:"next,omitzero" jsonschema:"the from of the next page; absent on the last"`
}

// Heading opens a section. Its level counts the sections that hold it, itself included.
type Heading struct {
	Level int    `json:"level"`
	Label string `json:"label,omitzero" jsonschema:"its computed clause number, which is not in the text"`
	Title string `json:"title"`
	From  int    `json:"from"`
	To    int    `json:"to"`
}

const (
	maxTitle = 80
	// lineStart is how many bytes of a line decide whether it is a heading, and what its title is.
	lineStart = 1024
)

// outline lists the headings that start in [from, to).
// It keeps only the page that was asked for, since a text can have a heading in every three bytes.
func (t *scan) outline(q OutlineQuery, from, to int) (page Outline) {
	t.useStructure(t.Len())
	var unended []int // of the headings on the page, outermost first
	for h := range t.headings() {
		for len(unended) > 0 && page.Headings[unended[len(unended)-1]].Level >= h.level {
			page.Headings[unended[len(unended)-1]].To = h.from
			unended = unended[:len(unended)-1]
		}
		pageEnded := page.Next != 0 || h.from >= to
		switch {
		case pageEnded && len(unended) == 0:
			return page
		case pageEnded || h.from < from || h.level > q.Depth:
		case len(page.Headings) == q.Limit:
			page.Next = h.from
		default:
			unended = append(unended, len(page.Headings))
			page.Headings = append(page.Headings, h.listed(t.Len()))
		}
	}
	return page
}

// nested is a heading with its place among the others.
type nested struct {
	heading
	from, level int
}

func (h nested) listed(to int) Heading {
	return Heading{Level: h.level, Label: h.label, Title: shortTitle(h.title), From: h.from, To: to}
}

// headings yields them all. A title is valid until the next.
func (t *scan) headings() iter.Seq[nested] {
	return func(yield func(nested) bool) {
		type section struct {
			rank  int
			place numbering.Label
		}
		var open []section // not yet ended, outermost first
		marked := 0        // the rank of the last heading with marks, under which numbered ones nest
		for offset, line := range t.lines(0, t.Len()) {
			h := t.headingOf(offset, line)
			rank := h.rank
			if rank == 0 {
				continue
			}
			if h.numbered {
				rank += marked
			}
			// Word makes a list of its own for items such as (a). They lie within the clause before them, beside any like them.
			if h.numbered && h.place.IsItem() && len(open) > 0 {
				rank = open[len(open)-1].rank + 1
				if like := slices.IndexFunc(open, func(s section) bool { return isItemLike(s.place, h.place) }); like >= 0 {
					rank = open[like].rank
				}
			}
			// Clauses of one list nest as their numbers do, whatever styles they were given.
			for _, outer := range open {
				if levels, isInList := h.levelsBelow(outer.place); isInList {
					rank = outer.rank + levels
				}
			}
			if !h.numbered {
				marked = rank
			}
			for len(open) > 0 && open[len(open)-1].rank >= rank {
				open = open[:len(open)-1]
			}
			if open = append(open, section{rank, h.place}); !yield(nested{h, offset, len(open)}) {
				return
			}
		}
	}
}

// nameSections gives each match the title of the innermost section that holds it. The matches are in order.
// It looks back from each, in ever longer stretches, to a heading or to the match before.
func (t *scan) nameSections(matches []Match) {
	title, seen := "", 0 // title is that of the last heading that starts before seen
	for i := range matches {
		end := matches[i].From + 1
		for to, stretch := end, 2048; to > seen && t.spend(matchWork); stretch *= 4 {
			from := max(seen, to-stretch)
			last, found := t.lastTitle(from, to)
			if found {
				title = last
				break
			}
			to = from
		}
		matches[i].Heading, seen = title, end
	}
}

// lastTitle is that of the last heading that starts in [from, to).
func (t *scan) lastTitle(from, to int) (title string, found bool) {
	var last []byte
	for offset, line := range t.lines(from, to) {
		if h := t.headingOf(offset, line); h.rank > 0 {
			last, found = last[:0], true
			if h.label != "" {
				last = append(last, h.label+" "...)
			}
			last = append(last, h.title...)
		}
	}
	return shortTitle(last), found
}

// lines yields the offset and the first bytes of each line that starts in [from, to). The bytes are valid until the next.
func (t *scan) lines(from, to int) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		offset := max(0, from-1) // of what is left of the piece; the character before from may end a line
		start := from - 1        // of the current line; before from if it is not wanted, or has been yielded
		if from == 0 {
			start = 0
		}
		var begun []byte // the bytes of the current line that were in earlier pieces
		for piece := range t.Pieces(offset, t.Len()) {
			for part := range bytes.Lines(piece.Text) {
				ended := part[len(part)-1] == '\n'
				if start >= from {
					line := part[:min(len(part), lineStart-len(begun))]
					complete := ended || len(begun)+len(line) == lineStart
					if len(begun) > 0 || !complete {
						begun = append(begun, line...)
						line = begun
					}
					if complete {
						if !yield(start, line) {
							return
						}
						start, begun = -1, begun[:0]
					}
				}
				offset += text.CountRunes(part)
				if ended {
					start = offset
				}
				if start >= to || start < from && offset >= to {
					return
				}
			}
		}
		if len(begun) > 0 {
			yield(start, begun)
		}
	}
}

// shortTitle drops what is left of a character that the end of a line's first bytes has cut.
func shortTitle(title []byte) string {
	whole := strings.ToValidUTF8(string(title[:min(len(title), maxTitle*utf8.UTFMax)]), "")
	return strings.TrimSpace(Head(whole, maxTitle))
}

// markedHeading recognises "## Title".
func markedHeading(line []byte) (rank int, title []byte) {
	rest := bytes.TrimLeft(line, "#")
	rank = len(line) - len(rest)
	if rank == 0 || rank > 6 || leadingSpace(rest) == 0 {
		return 0, nil
	}
	return rank, rest[leadingSpace(rest):]
}

// leadingSpace is the length of the space with which some words begin, such as a no-break space, or else 0.
func leadingSpace(words []byte) int {
	if r, size := utf8.DecodeRune(words); unicode.Is(unicode.Zs, r) {
		return size
	}
	return 0
}

// numberedHeading recognises "7. Title", "11.5 Title" and "11.5. Title", but not "2004 was a year".
func numberedHeading(line []byte) (rank int, title []byte) {
	title = bytes.TrimLeft(line, " \t")
	if len(title) == 0 || title[0] < '0' || title[0] > '9' {
		return 0, nil
	}
	rest := bytes.TrimLeft(title, "0123456789.")
	number, dot := title[:len(title)-len(rest)], []byte(".")
	if leadingSpace(rest) == 0 || !bytes.Contains(number, dot) || bytes.Contains(number, []byte("..")) {
		return 0, nil
	}
	if endsInPageNumber(title) {
		return 0, nil
	}
	return bytes.Count(bytes.TrimSuffix(number, dot), dot) + 1, title
}

// endsInPageNumber recognises a line of a table of contents, by the tab and the number at its end.
func endsInPageNumber(line []byte) bool {
	line = bytes.TrimRight(line, "\r\n")
	rest := bytes.TrimRight(line, "0123456789")
	return len(rest) < len(line) && bytes.HasSuffix(rest, []byte("\t"))
}
