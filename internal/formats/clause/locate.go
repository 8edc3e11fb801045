package clause

import (
	"bytes"
	"cmp"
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
			found.From, found.Number = h.from, numbers.of(h).labelled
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
	numbers := citations{withCited: true}
	var asLabelled, asCited []Heading
	wanted := bare(number)
	for h := range s.scan.headings() {
		if h.from >= to || len(asLabelled) == mostNamed {
			break
		}
		switch own := numbers.of(h); {
		case h.from < from || wanted == "":
		case own.labelled == wanted:
			asLabelled = append(asLabelled, h.listed(0))
		case own.cited == wanted && len(asCited) < mostNamed:
			asCited = append(asCited, h.listed(0))
		}
	}
	if asLabelled == nil {
		asLabelled = asCited
	}
	var places []string
	for _, h := range asLabelled {
		offset, places = h.From, append(places, fmt.Sprintf("%q at %d", h.Title, h.From))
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
type citations struct {
	open      []citation
	withCited bool // Only a search by number needs those.
}

// A citation is a number as its label spells it, such as "a", and as people cite it, such as "2.2(a)".
type citation struct{ labelled, cited string }

// of is given each heading in turn. A number in brackets is cited with that of its section, as in 4.2(a).
func (c *citations) of(h nested) citation {
	number := citation{labelled: bare(h.label)}
	if c.withCited {
		number.cited = h.place.Cited()
	}
	if number.labelled == "" {
		number.labelled = typedNumber(h.title)
	}
	if number.cited = cmp.Or(number.cited, number.labelled); h.level > 1 {
		outer := c.open[h.level-2]
		if strings.HasPrefix(number.labelled, "(") {
			number.labelled = outer.labelled + number.labelled
		}
		if c.withCited && h.place.IsItem() {
			number.cited = outer.cited + "(" + strings.Trim(number.cited[strings.LastIndex(number.cited, "(")+1:], ")") + ")"
		}
	}
	c.open = append(c.open[:h.level-1], number)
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
