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
}

// citingWords lack their first letters, which may be capitals.
var citingWords = []string{"ection", "lause", "rticle", "aragraph", "§", "ECTION", "LAUSE", "RTICLE"}

const (
	space       = `[ \x{a0}]`
	citedNumber = `((?:\d+(?:\.\d+)*|[IVXLC]+)\b(?:\([a-zA-Z0-9]{1,4}\))*)(?:` + space + `\((\p{Lu}[^()\n]{0,100})\))?`
)

var (
	firstCited = regexp.MustCompile(`^[sS]?` + space + `?` + citedNumber)
	nextCited  = regexp.MustCompile(`^(?:,? (?:and|or|to|through) |, |[-–])` + citedNumber)
	ofAnother  = regexp.MustCompile(`^ of (?:the )?[\p{Lu}\d]`)
	ofThis     = regexp.MustCompile(`^ of the (?:Agreement|Contract|Standard Terms)\b`)
)

// Citations finds those of a text in English, in order. It leaves out those of another document, as in "Article 28 of the GDPR".
func Citations(text string) (all []Citation) {
	for _, word := range citingWords {
		for _, rest, found := strings.Cut(text, word); found; _, rest, found = strings.Cut(rest, word) {
			first := len(all)
			for m := firstCited.FindStringSubmatchIndex(rest); m != nil; m = nextCited.FindStringSubmatchIndex(rest) {
				all = append(all, Citation{len(text) - len(rest) + m[2], rest[m[2]:m[3]], rest[max(0, m[4]):max(0, m[5])]})
				rest = rest[m[1]:]
			}
			if len(all) > first && ofAnother.MatchString(rest) && !ofThis.MatchString(rest) {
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

// MayBeAmong gives a test that is true of each label which one of some citations' numbers names, and of few others. It is much quicker than AsTyped.
func MayBeAmong(numbers iter.Seq[string]) func(Label) bool {
	all, has := strings.Join(slices.Collect(numbers), " "), map[string]bool{}
	return func(l Label) bool {
		if l.List == nil {
			return false
		}
		l.latin = true
		numeral := l.numeral(l.Level)
		if _, isKnown := has[numeral]; !isKnown {
			has[numeral] = strings.Contains(all, numeral)
		}
		return has[numeral] || !strings.Contains(l.List.Levels[l.Level].Text, "%"+string(rune('1'+l.Level)))
	}
}

// CaptionOf is the words with which a clause begins, up to a full stop or a colon, in a form that can be compared.
func CaptionOf(clause string) string {
	return strings.ToLower(strings.TrimSpace(clause[:strings.IndexAny(clause+".", ".:")]))
}
