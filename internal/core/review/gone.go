package review

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Once a comment's first and last characters have been deleted, what lies between may be the rest of its words, or only what others put among them.
// The text forgets when each character came. Covers tell: see Tie. A comment from before format 12 has sentinels instead: pins on each of up to 2,000
// characters, or on 32 of more, or in format 8 on none. For the rest, a document's conversion gives one cover to all that then lies in such comments.

// sentinelData tells a sentinel from a comment's end, whose kind it has.
const sentinelData = "w"

// CoverOldComments is for the plan of a conversion. It returns the pins that the conversion must add.
func (t Text) CoverOldComments(p *sheet.Plan) (pins []text.Pin) {
	for _, c := range t.Comments(Whole()) {
		if c.Cover == "" && c.Among == nil && c.From < c.To && !t.hasAllSentinels(c) {
			p.SetContent(oldCover, sheet.Props("").With(vocab.KindKey, vocab.Comment))
			vocab.Cover(p, c.From, c.To, oldCover)
			pins = []text.Pin{ResolvedPin(coverID)}
		}
	}
	return pins
}

const oldCover sheet.ID = "commented"

func (t Text) hasOldCover() bool {
	for pin := range t.pins(t.at, 0, 0, text.KindsOf(commentUpdate)) {
		if commentOf(pin) == coverID {
			return true
		}
	}
	return false
}

func (t Text) hasAllSentinels(c *Comment) bool {
	last := c.Pin + text.PinID(max(utf8.RuneCountInString(c.Quote), 2)) - 1
	for pin := range t.pins(t.at, c.From, c.To, text.KindsOf(commentEnd)) {
		if pin.ID == last {
			return true
		}
	}
	return false
}

// hasCovered reports whether any character of a range has one of some covers.
func (t Text) hasCovered(r Range, covers ...sheet.ID) bool {
	covers = slices.Sorted(slices.Values(covers))
	for run := range t.runs(t.at, r.From, r.To) {
		for id := range vocab.RangesIn(run.Look) {
			if _, found := slices.BinarySearch(covers, id); found {
				return true
			}
		}
	}
	return false
}

// closeIfGone empties the ranges of some comments whose first and last characters have been deleted, unless any of their words are left.
// They are in the order of the text, and the sentinels of those that overlap are read once.
func (t Text) closeIfGone(frayed []*Comment) {
	type tally struct {
		*Comment
		dead int
	}
	awaited := map[text.PinID]tally{} // by the ID of each one's next sentinel
	for len(frayed) > 0 {
		within := frayed[0].Range
		for ; len(frayed) > 0 && frayed[0].From <= within.To; frayed = frayed[1:] {
			awaited[frayed[0].Pin+2], within.To = tally{Comment: frayed[0]}, max(within.To, frayed[0].To)
		}
		for pin := range t.pins(t.at, within.From, within.To, text.KindsOf(commentEnd)) {
			if c, found := awaited[pin.ID]; found && pin.Data == sentinelData {
				if delete(awaited, pin.ID); pin.Dead {
					awaited[pin.ID+1] = tally{c.Comment, c.dead + 1}
				}
			}
		}
	}
	hasOldCover := len(awaited) > 0 && t.hasOldCover()
	for _, c := range awaited {
		var hasWords bool
		if c.Among != nil {
			hasWords = t.hasCovered(c.Range, c.Among...)
		} else if lacksSentinels := c.dead+2 < utf8.RuneCountInString(c.Quote); lacksSentinels {
			c.IsUnsure = !hasOldCover || t.hasCovered(c.Range, oldCover)
			hasWords = c.IsUnsure && t.mayHaveOthers(c.Comment)
		}
		if !hasWords {
			c.To = c.From
		}
	}
}

// mayHaveOthers guesses, for a comment that had more characters than are known to be gone. It searches its range for
// words of its quote. That is all that a comment of format 8 has to go by.
func (t Text) mayHaveOthers(c *Comment) bool {
	isCut := utf8.RuneCountInString(c.Quote) == MaxQuote
	return isCut || c.To-c.From > MaxQuote || sharesWords(c.Quote, t.Quote(c.Range))
}

// sharesWords reports whether a text may have a word of a quote, or what is left of the one at either end.
func sharesWords(quote, now string) bool {
	quoted, present := wordsOf(quote), wordsOf(now)
	if len(quoted) == 0 || len(present) == 0 {
		return strings.ContainsAny(quote, now)
	}
	isLeft := func(word string) bool { return mayHave(now, word) }
	return slices.ContainsFunc(quoted, isLeft) || strings.Contains(quote, present[0]) || strings.Contains(quote, present[len(present)-1])
}

// mayHave allows for what others have typed right up to a word, or into it. The letters of a very short one are in almost any text.
func mayHave(s, word string) (found bool) {
	if utf8.RuneCountInString(word) <= 3 {
		return strings.Contains(s, word)
	}
	for _, letter := range word {
		if _, s, found = strings.Cut(s, string(letter)); !found {
			break
		}
	}
	return found
}

// wordsOf takes each sign for a word, and each letter in the scripts that have no capitals, since many of those have no spaces either.
func wordsOf(s string) (words []string) {
	hasCase := func(r rune) bool { return unicode.IsLower(r) || unicode.IsUpper(r) || unicode.IsDigit(r) }
	for _, r := range s {
		if !hasCase(r) && !unicode.IsSpace(r) {
			words = append(words, string(r))
		}
	}
	return append(words, strings.FieldsFunc(s, func(r rune) bool { return !hasCase(r) })...)
}
