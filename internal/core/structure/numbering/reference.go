package numbering

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// LongestReference is the most characters of a reference whose number is kept up to date.
const LongestReference = 48

const directionMarks = "\u200e\u200f"

var (
	token  = regexp.MustCompile(`[\pL\pN]+`)
	digits = regexp.MustCompile(`\d+`)
	number = regexp.MustCompile(`^(\d+|[ivxlc]+|[IVXLC]+|[a-z]{1,2}|[A-Z]{1,2})$`)
	// twoNumbers is such as "2b".
	twoNumbers = regexp.MustCompile(`^\d+[a-zA-Z]{1,2}$`)
	// spellingSwitch asks for a number in other words than its label's.
	spellingSwitch = regexp.MustCompile(`(?i)\\\*\s*(cardtext|ordtext|ordinal|dollartext)`)
	// numberInWords matches what inWords writes.
	numberInWords = regexp.MustCompile(`(?i)\b(((` + strings.Join(tens[2:], "|") + `)y-)?(` + strings.Join(slices.Concat(cardinals, ordinals), "|") + `)|(` +
		strings.Join(tens[2:], "|") + `)(y|ieth))\b`)
	// leadingWords is what a label has before its number, and a reference may leave out: "Section ", "Art. " or "§ ".
	leadingWords  = regexp.MustCompile(`^((\pL{3,}\.?|§+)[ \x{a0}]+)+`)
	trailingWords = regexp.MustCompile(`([ \x{a0}]\pL[\pL-]+)+$`)
)

// shapeOf puts # for each number in a label.
func shapeOf(s string) string {
	return token.ReplaceAllStringFunc(numberInWords.ReplaceAllString(s, "#"), func(t string) string {
		if number.MatchString(t) {
			return "#"
		}
		if twoNumbers.MatchString(t) {
			return "##"
		}
		return digits.ReplaceAllString(t, "#")
	})
}

// BareNumber is a reference or a label without the words before its number, and the full stop after.
func BareNumber(s string) string {
	s = strings.TrimLeft(s, directionMarks)
	return strings.TrimRight(s[len(leadingWords.FindString(s)):], ".")
}

// rewritten returns what a reference should read, or "" if it is right. It fails for words that are no label's.
// Of the forms of its target's label, it takes the one that looks like the present text, or else the fullest.
// If the target has changed its level or its list, the present text may look like one of the former labels instead.
func rewritten(present string, forms []string, former func() []string) (value string, ok bool) {
	body := strings.TrimRight(strings.TrimLeft(present, directionMarks), ".")
	with := func(old, now string) string {
		if now == old {
			return ""
		}
		at := strings.LastIndex(present, old)
		return present[:at] + now + present[at+len(old):]
	}
	if slices.Contains(forms, body) {
		return "", true
	}
	shape := shapeOf(body)
	looksTheSame := func(label string) bool { return shapeOf(strings.TrimRight(label, ".")) == shape }
	if i := slices.IndexFunc(forms, looksTheSame); i >= 0 {
		return with(body, forms[i]), true
	}
	if token.MatchString(shape) && slices.ContainsFunc(former(), looksTheSame) {
		return with(body, forms[len(forms)-1]), true
	}

	bare := BareNumber(body)
	bareShape := shapeOf(bare)
	if !strings.Contains(bareShape, "#") || token.MatchString(bareShape) || strings.ContainsAny(bareShape, " \n") {
		return "", false
	}
	best := ""
	for _, form := range forms {
		if best = BareNumber(form); shapeOf(best) == bareShape {
			break
		}
	}
	return with(bare, best), true
}

// areLegible is false of a label's forms if they join its levels as "Part A2", "22" or "Article I Section 2" do.
func areLegible(forms []string) bool {
	for i, lower := range forms[:len(forms)-1] {
		last, _ := utf8.DecodeLastRuneInString(strings.TrimSuffix(forms[i+1], lower))
		first, _ := utf8.DecodeRuneInString(lower)
		if unicode.IsDigit(last) && unicode.IsDigit(first) || unicode.IsLetter(last) && (unicode.IsLetter(first) || unicode.IsDigit(first)) {
			return false
		}
	}
	return !strings.Contains(BareNumber(forms[len(forms)-1]), " ")
}

// CutPosition takes off the "above" or "below", in whatever language, that a code's \p puts after the number.
func CutPosition(reference string, code []string) (number, position string) {
	if !hasSwitch(code, `\p`) {
		return reference, ""
	}
	position = trailingWords.FindString(reference)
	for position != "" && !strings.Contains(shapeOf(strings.TrimSuffix(reference, position)), "#") { // as in "Article II below"
		_, space := utf8.DecodeRuneInString(position)
		position = trailingWords.FindString(position[space:])
	}
	return reference[:len(reference)-len(position)], position
}

// mostUnnumbered is how many paragraphs without a number may follow a clause, and still count as part of it.
const mostUnnumbered = 100

// FormsFor is the target's context as a code asks for it: \r from where the field stands, \w in full, and \n with none.
func FormsFor(target Label, upToField []Label, code []string) (forms []string, tooShort int) {
	switch {
	case hasSwitch(code, `\w`):
		return target.Context(Label{})
	case hasSwitch(code, `\r`):
		for _, here := range slices.Backward(upToField[max(0, len(upToField)-mostUnnumbered):]) {
			if here.List != nil && here.List.Levels[here.Level].Format != "bullet" {
				return target.Context(here)
			}
		}
		return target.Context(Label{})
	}
	return target.Context(target)
}

func hasSwitch(code []string, name string) bool {
	return slices.ContainsFunc(code, func(word string) bool { return strings.EqualFold(word, name) })
}

// IsSpelledOut reports whether a field's code asks for a number in other words than its label's.
func IsSpelledOut(code string) bool { return spellingSwitch.MatchString(code) }

// VerbOf is the first word of a field's code, in upper case.
func VerbOf(code string) string {
	code = strings.TrimSpace(code)
	if end := strings.IndexAny(code, " \t\\\""); end >= 0 {
		code = code[:end]
	}
	return strings.ToUpper(code)
}

// RefersToNumber reports whether a field's code asks for the number of a clause.
func RefersToNumber(code string) bool {
	isNumbered := func(word string) bool { return slices.Contains([]string{`\r`, `\n`, `\w`}, strings.ToLower(word)) }
	return VerbOf(code) == "REF" && slices.ContainsFunc(strings.Fields(code), isNumbered)
}
