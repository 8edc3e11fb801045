// Package prose makes up legal text that reads like a contract and does not repeat itself,
// so that demonstrations look right and compressed sizes mean something.
package prose

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"unicode/utf8"
)

// ClauseLength is the length of every generated clause in characters, with its newline.
const ClauseLength = 1000

const clausesPerArticle = 25

// Writer makes text from a stream of random numbers.
type Writer struct{ *rand.Rand }

// New returns a writer whose text depends only on the seed.
func New(seed uint64) Writer { return Writer{rand.New(rand.NewPCG(seed, 0))} }

// Contract returns about size characters: "## 7. Title" headings, each over lines that are numbered clauses.
func (w Writer) Contract(size int) string {
	var text strings.Builder
	fmt.Fprintf(&text, "# Master Agreement between %s and %s\n", w.firm(), w.firm())
	for i := range max(1, size/ClauseLength) {
		article, clause := i/clausesPerArticle+1, i%clausesPerArticle+1
		if clause == 1 {
			fmt.Fprintf(&text, "## %d. %s\n", article, w.title())
		}
		text.WriteString(w.clause(fmt.Sprintf("%d.%d %s.", article, clause, w.title())))
	}
	return text.String()
}

func (w Writer) clause(heading string) string {
	text := append(make([]byte, 0, 2*ClauseLength), heading...)
	length := utf8.RuneCount(text)
	for length < ClauseLength {
		sentence := w.Sentence()
		text, length = append(append(text, ' '), sentence...), length+1+utf8.RuneCountInString(sentence)
	}
	for ; length > ClauseLength-2; length-- {
		_, size := utf8.DecodeLastRune(text)
		text = text[:len(text)-size]
	}
	return string(append(text, ".\n"...))
}

// Sentence returns one obligation, with its full stop.
func (w Writer) Sentence() string {
	words := append(make([]string, 0, 10), "The", w.pick(parties), w.pick(modals), w.pick(verbs))
	if w.IntN(2) == 0 {
		words = append(words, w.pick([]string{"and", "or"}), w.pick(verbs))
	}
	words = append(words, w.things())
	for range 1 + w.IntN(3) {
		words = append(words, w.qualifier())
	}
	return strings.Join(words, " ") + "."
}

func (w Writer) qualifier() string {
	switch w.IntN(10) {
	case 0:
		return fmt.Sprintf("within %d %s", 2+w.IntN(119), w.pick(periods))
	case 1:
		return fmt.Sprintf("under § %d.%d(%c)", 1+w.IntN(120), 1+w.IntN(clausesPerArticle), 'a'+w.IntN(12))
	case 2:
		return fmt.Sprintf("up to %s %d,%03d", w.pick(currencies), 1+w.IntN(999), w.IntN(1000))
	case 3:
		return fmt.Sprintf("by %d %s %d", 1+w.IntN(28), w.pick(months), 2027+w.IntN(20))
	case 4, 5:
		return w.pick(links) + " " + w.firm()
	case 6:
		return w.pick(conjunctions) + " " + w.things() + " are " + w.pick(states)
	}
	return w.pick(links) + " " + w.things()
}

func (w Writer) things() string {
	return w.pick(determiners) + " " + w.pick(adjectives) + " " + w.pick(nouns)
}

func (w Writer) title() string { return capital(w.pick(adjectives)) + " " + w.pick(nouns) }

func (w Writer) firm() string {
	return capital(w.pick(syllables)+w.pick(syllables)+w.pick(syllables)) + " " + w.pick(firms)
}

func capital(word string) string {
	_, first := utf8.DecodeRuneInString(word)
	return strings.ToUpper(word[:first]) + word[first:]
}

func (w Writer) pick(words []string) string { return words[w.IntN(len(words))] }

var wordKinds = [][]string{verbs, adjectives, adjectives, nouns, nouns, determiners, links, parties}

// Word returns a word or two, in ASCII that JSON need not escape.
func (w Writer) Word() string { return w.pick(wordKinds[w.IntN(len(wordKinds))]) }

// AppendWords appends exactly n characters of such words, and allocates nothing if there is room.
func (w Writer) AppendWords(to []byte, n int) []byte {
	end := len(to) + n
	for len(to) < end {
		to = append(append(to, w.Word()...), ' ')
	}
	return to[:end]
}

// Alternative returns another word that could stand where this one does, or "" if it knows of none.
func (w Writer) Alternative(word string) string {
	for _, kind := range [][]string{parties, verbs, adjectives, nouns, months} {
		if slices.Contains(kind, word) {
			return w.pick(kind)
		}
	}
	return ""
}
