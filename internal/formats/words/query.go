package words

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/problem"
)

// MostQueryBytes has room for a pasted clause.
const MostQueryBytes = 2000

var (
	errNoWords = problem.New(problem.BadRequest, `q must have a word to look for. Put quotation marks around a phrase, as in: indemnity "gross negligence"`)
	errLong    = problem.New(problem.BadRequest, "q must be UTF-8 of at most %d bytes: look for a part of it", MostQueryBytes)
)

// Query is some phrases that a text must all have. A word by itself is a phrase of one.
type Query struct {
	// Words are folded, and all differ.
	Words []string

	numbers map[string]int // of the Words
	phrases [][]int        // the one that says most comes first
}

// Parse takes straight and curly quotation marks alike. One that is not closed quotes the rest.
func Parse(q string) (*Query, error) {
	if len(q) > MostQueryBytes || !utf8.ValidString(q) {
		return nil, errLong
	}
	query := &Query{numbers: map[string]int{}}
	for i, part := range strings.Split(straightQuotes.Replace(q), `"`) {
		typed := []string{part}
		if isQuoted := i%2 == 1; !isQuoted { // What has no space in it, such as 7,000,000, must stand together too.
			typed = strings.Fields(part)
		}
		for _, together := range typed {
			var phrase []int
			for w := range In(Whole(together)) {
				phrase = append(phrase, query.numberOf(string(w.Folded)))
			}
			if len(phrase) > 0 {
				query.phrases = append(query.phrases, phrase)
			}
		}
	}
	if len(query.phrases) == 0 {
		return nil, errNoWords
	}
	slices.SortStableFunc(query.phrases, func(a, b []int) int { return query.lengthOf(b) - query.lengthOf(a) })
	return query, nil
}

var straightQuotes = strings.NewReplacer("“", `"`, "”", `"`, "„", `"`)

func (q *Query) numberOf(word string) int {
	if _, known := q.numbers[word]; !known {
		q.numbers[word], q.Words = len(q.Words), append(q.Words, word)
	}
	return q.numbers[word]
}

// lengthOf puts any phrase before any single word.
func (q *Query) lengthOf(phrase []int) int {
	return len(phrase)*longestWord + len(q.Words[phrase[0]])
}

// Find reports whether a text has every phrase, and gives the first place of the one that says most.
func (q *Query) Find(text Text) (from, to int, found bool) {
	endingIn := make([][]int, len(q.Words)) // the phrases that are still wanted, by their last words
	for i, phrase := range q.phrases {
		last := phrase[len(phrase)-1]
		endingIn[last] = append(endingIn[last], i)
	}
	longest, wanted := len(q.phrases[0]), len(q.phrases)
	var run, starts []int // the latest words, since the last that is not the query's
	for w := range In(text) {
		number, isOurs := q.numbers[string(w.Folded)]
		if !isOurs {
			run, starts = run[:0], starts[:0]
			continue
		}
		if len(run) == 2*longest {
			run, starts = slices.Delete(run, 0, longest), slices.Delete(starts, 0, longest)
		}
		run, starts = append(run, number), append(starts, w.From)
		endingIn[number] = slices.DeleteFunc(endingIn[number], func(i int) bool {
			first := len(run) - len(q.phrases[i])
			if first < 0 || !slices.Equal(run[first:], q.phrases[i]) {
				return false
			}
			if wanted--; i == 0 {
				from, to = starts[first], w.To
			}
			return true
		})
		if wanted == 0 {
			return from, to, true
		}
	}
	return 0, 0, false
}
