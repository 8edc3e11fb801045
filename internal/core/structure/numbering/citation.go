package numbering

import (
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Citation is a clause's number that somebody has typed, as in "Section 5.5 (Effect of Termination)".
type Citation struct {
	From    int // of the number, in characters
	Number  string
	Caption string
	// Implied is the length of the start of Number that only the citation before has, as in "1.1(a) and (b)".
	Implied int
	// IsOfSchedule means that it names a part of the document too, and so not every clause with its number.
	IsOfSchedule bool
}

// To is where the typed number ends.
func (c Citation) To() int { return c.From + len(c.Number) - c.Implied }

// IsRelative is true of such as "paragraph (b) above", which names an item nearby.
func (c Citation) IsRelative() bool { return strings.HasPrefix(c.Number, "(") }

// citingWords lack their first letters, which may be capitals.
var citingWords = []string{"ection", "lause", "rticle", "aragraph", "§", "ECTION", "LAUSE", "RTICLE", "ARAGRAPH"}

const (
	space       = `[ \x{a0}]`
	item        = `\([a-zA-Z0-9]{1,4}\)`
	fullNumber  = `(?:\d+(?:\.\d+)*|[IVXLC]+)\b(?:` + item + `)*`
	citedNumber = `(` + fullNumber + `|\((?:[a-zA-Z]|[ivx]{2,4}|\d{1,2})\)(?:` + item + `)*)(?:` + space + `\((\p{Lu}[^()\n]{0,100})\))?`
)

var (
	firstCited = regexp.MustCompile(`^[sS]?` + space + `?` + citedNumber)
	nextCited  = regexp.MustCompile(`^(?:,?` + space + `(?i:and/or|and|or|to|through)` + space + `|,` + space + `|[-–])` + citedNumber)
	ofAnother  = regexp.MustCompile(`^ of (?:the )?([\p{Lu}\d][\pL\d]*)`)
	ofThis     = regexp.MustCompile(`^ of the (?:Agreement|Contract|Standard Terms)\b`)
	ofSchedule = regexp.MustCompile(`^ of (?:the )?(?:Schedule|Annex|Appendix|Exhibit|Attachment|Part)\b(?:` + space + `[A-Z\d]+\b)?`)
	isCitable  = regexp.MustCompile(`^` + fullNumber + `$`)
)

// IsCitable reports whether a citation could have just this number.
func IsCitable(number string) bool { return isCitable.MatchString(number) }

// Citations finds those of a text in English, in order. It leaves out those of another document, as in "Article 28 of the GDPR".
// The title, which it seldom asks for, says that "the Lease" is no other.
func Citations(text string, title func() string) (all []Citation) {
	for _, word := range citingWords {
		for _, rest, found := strings.Cut(text, word); found; _, rest, found = strings.Cut(rest, word) {
			if strings.HasPrefix(rest, "(") { // as in "section(s)"
				continue
			}
			first := len(all)
			for m := firstCited.FindStringSubmatchIndex(rest); m != nil; m = nextCited.FindStringSubmatchIndex(rest) {
				c := Citation{From: len(text) - len(rest) + m[2], Number: rest[m[2]:m[3]], Caption: rest[max(0, m[4]):max(0, m[5])]}
				if c.IsRelative() && len(all) > first {
					before := all[len(all)-1].Number
					if c.Implied = strings.LastIndex(before, "("); c.Implied < 0 { // It begins an item of the sentence.
						break
					}
					c.Number = before[:c.Implied] + c.Number
				}
				all, rest = append(all, c), rest[m[1]:]
			}
			if len(all) == first {
				continue
			}
			schedule := ofSchedule.FindString(rest)
			for i := first; i < len(all); i++ {
				all[i].IsOfSchedule = schedule != ""
			}
			if namesAnother(rest[len(schedule):], title) {
				all = all[:first]
			}
		}
	}
	slices.SortFunc(all, func(a, b Citation) int { return a.From - b.From })
	bytes, chars := 0, 0
	for i, c := range all {
		bytes, chars = c.From, chars+utf8.RuneCountInString(text[bytes:c.From])
		all[i].From = chars
	}
	return all
}

// namesAnother is given the words behind some citations.
func namesAnother(rest string, title func() string) bool {
	name := ofAnother.FindStringSubmatch(rest)
	if name == nil || ofThis.MatchString(rest) {
		return false
	}
	return !slices.ContainsFunc(strings.Fields(title()), func(word string) bool { return strings.EqualFold(word, name[1]) })
}

// MayBeAmong gives a test that is true of each label which one of some citations' numbers names, and of few others. It is much quicker than AsTyped.
func MayBeAmong(numbers iter.Seq[string]) func(Label) bool {
	type ending struct {
		list          *List
		level, number int
	}
	all, mayBe := strings.Join(slices.Collect(numbers), " "), map[ending]bool{}
	return func(l Label) bool {
		if l.List == nil {
			return false
		}
		own := ending{l.List, l.Level, int(l.numbers[l.Level])}
		may, isKnown := mayBe[own]
		if !isKnown {
			l.latin = true
			may = strings.Contains(all, l.numeral(l.Level)) || !strings.Contains(l.List.Levels[l.Level].Text, "%"+string(rune('1'+l.Level)))
			mayBe[own] = may
		}
		return may
	}
}

// CaptionOf is the words with which a clause begins, up to a full stop or a colon, in a form that can be compared.
func CaptionOf(clause string) string {
	return strings.ToLower(strings.TrimSpace(clause[:strings.IndexAny(clause+".", ".:")]))
}
