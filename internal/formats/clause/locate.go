package clause

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Sections finds clauses by their numbers, or by what they hold. Its caller must have a turn at heavy work.
type Sections struct{ scan *scan }

// SectionsOf takes no labels for plain text.
func SectionsOf(r *text.Reader, labels stored.Labels) Sections {
	return Sections{&scan{Reader: r, structure: labels}}
}

// Section is one of the outline's, or all that comes before the first.
type Section struct {
	From, To int
	Number   string    // by which it is cited
	Headings []Heading // its own, after those of the sections that hold it
}

// Around finds the innermost section that holds an offset.
func (s Sections) Around(offset int) Section {
	found := Section{To: s.scan.Len()}
	var numbers citations
	for h := range s.scan.headings() {
		if h.from <= offset {
			found.From, found.Number = h.from, numbers.of(h)
			found.Headings = append(found.Headings[:h.level-1], h.listed(found.To))
			continue
		}
		for i := h.level - 1; i < len(found.Headings); i++ {
			found.Headings[i].To = min(found.Headings[i].To, h.from)
		}
		if h.level <= max(len(found.Headings), 1) {
			found.To = min(found.To, h.from)
		}
		if h.level == 1 {
			break
		}
	}
	return found
}

// Numbered gives the start of the one section with a number that starts in [from, to).
func (s Sections) Numbered(number string, from, to int) (offset int, err error) {
	const mostNamed = 10
	var numbers citations
	var places []string
	wanted := bare(number)
	for h := range s.scan.headings() {
		if h.from >= to || len(places) == mostNamed {
			break
		}
		if own := numbers.of(h); h.from >= from && own != "" && own == wanted {
			offset, places = h.from, append(places, fmt.Sprintf("%q at %d", shortTitle(h.title), h.from))
		}
	}
	switch len(places) {
	case 0:
		return 0, problem.New(problem.NoMatch, "no clause there has the number %q: look in the outline, or search for its words", number)
	case 1:
		return offset, nil
	}
	return 0, problem.New(problem.Ambiguous, "several clauses have the number %q, so give one's offset as around instead: %s", number, strings.Join(places, ", "))
}

// citations has the numbers of the sections that are open, outermost first.
type citations []string

// of is given each heading in turn. A number in brackets is cited with that of its section, as in 4.2(a).
func (c *citations) of(h nested) string {
	number := bare(h.label)
	if number == "" {
		number = typedNumber(h.title)
	}
	if strings.HasPrefix(number, "(") && h.level > 1 {
		number = (*c)[h.level-2] + number
	}
	*c = append((*c)[:h.level-1], number)
	return number
}

// typedNumber is that of a title such as "11.5 Law" or "Article IV. Law".
func typedNumber(title []byte) string {
	rank, _ := numberedHeading(title)
	isNumber := rank > 0
	for word := range bytes.FieldsSeq(title) {
		if isNumber {
			return strings.TrimSuffix(string(word), ".")
		}
		if isNumber = isCitingWord(string(word)); !isNumber {
			break
		}
	}
	return ""
}

func isCitingWord(word string) bool {
	return slices.Contains([]string{"article", "section", "clause", "paragraph", "§"}, strings.ToLower(word))
}

// bare drops what differs between a label and its citation: a word before it such as Section, spaces, and a last full stop.
func bare(number string) string {
	words := strings.Fields(number)
	if len(words) > 1 && isCitingWord(words[0]) {
		words = words[1:]
	}
	return strings.TrimSuffix(strings.Join(words, ""), ".")
}
