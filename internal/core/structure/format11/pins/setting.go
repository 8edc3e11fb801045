package pins

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
)

// A rewording can keep a reference's number and make something else of it: "in clause 2" becomes "$2,000", or "for 2 years".
// So the words beside a reference also decide whether it may be overwritten. In doubt it is not, and goes out as it was agreed.

// A setting is some words, with what their paragraph has near them.
type setting struct{ before, words, after string }

func settingOf(t Text, s stretch, reach int) setting {
	before := t.Text(max(0, s.from-reach), s.from)
	after, _, _ := strings.Cut(t.Text(s.to, min(s.to+reach, t.Len())), "\n")
	return setting{before[strings.LastIndexByte(before, '\n')+1:], t.Text(s.from, s.to), after}
}

func (d *Document) settingOf(f *Field) setting {
	s := settingOf(d.text, stretch{f.From, f.To}, 80)
	s.words = strings.Trim(s.words, "\u200e\u200f")
	return s
}

var (
	namingWord = regexp.MustCompile(`(?i)(§|\b(sub)?(clause|section|paragraph|para|article|art|cl|sec|schedule|annex|annexe|appendix|exhibit|part|chapter|item|recital|rule|` +
		`condition|note|footnote|endnote|ziffer|ziff|abschnitt|absatz|artikel|paragraphe|artículo|cláusula)s?\.?)[\s\x{a0}]*$`)
	// listItem is what may stand between a naming word and a number, as in "clauses 1(a), 3 and 7".
	listItem     = regexp.MustCompile(`(?i)^([^\pL]*|.*\d.*|(\(\pL+\))+,?|and|or|nor|and/or|to|through|nos?\.)$`)
	caption      = regexp.MustCompile(`\s\([^()]*\)`)
	positionWord = regexp.MustCompile(`(?i)^[\s\x{a0}]+(above|below|hereof)\b`)
	// simpleNumber could be a quantity or a word. One such as 4.2 or (a) is hardly kept by chance.
	simpleNumber = regexp.MustCompile(`^(\d+|\pL)$`)

	endsInFigure     = regexp.MustCompile(`(\d|\p{Sc}[ \x{a0}]?)$`)
	beginsWithFigure = regexp.MustCompile(`^(\d|,\d{3})`)
	beginsWithUnit   = regexp.MustCompile(`(?i)^([.,]\d+)?\)?[ \x{a0}-]?(%|\p{Sc}|((business|working|calendar) )?` +
		`(minute|hour|day|week|month|year|time|per ?cent|thousand|million|billion|dollar|euro|pound)s?\b)`)
)

// isQuantity reports whether the words have become part of a longer number, or have a currency or a unit.
func (s setting) isQuantity() bool {
	first, _ := utf8.DecodeRuneInString(s.words)
	last, _ := utf8.DecodeLastRuneInString(s.words)
	if unicode.IsDigit(last) && beginsWithFigure.MatchString(s.after) {
		return true
	}
	return unicode.IsDigit(first) && (endsInFigure.MatchString(s.before) ||
		unicode.IsDigit(last) && beginsWithUnit.MatchString(s.after) && !namingWord.MatchString(s.before))
}

// lead is the word that introduces the reference, or the list that it is in.
func (s setting) lead() string {
	for _, word := range slices.Backward(strings.Fields(caption.ReplaceAllString(s.before, ""))) {
		if strings.Contains(word, "§") || !listItem.MatchString(word) {
			return strings.ToLower(strings.TrimLeft(word, `(["“`))
		}
	}
	return ""
}

var (
	abbreviation = regexp.MustCompile(`\b[A-Z]{3,}[ \x{a0}]$`)
	attachment   = regexp.MustCompile(`^(schedule|annex|appendix|exhibit)`)
)

// namesSomethingElse is for a reference with a new lead, such as "EUR 2.1", or "Schedule 2" where it was "clause 2".
func (s setting) namesSomethingElse(recorded string) bool {
	wasLead := func(word string) bool { return Fingerprint(word) == recorded || Fingerprint(word+"s") == recorded }
	return abbreviation.MatchString(s.before) && !namingWord.MatchString(s.lead()) ||
		attachment.MatchString(s.lead()) && slices.ContainsFunc([]string{"clause", "section", "paragraph", "article"}, wasLead)
}

// anySetting is recorded of a reference whose setting says nothing: it looked like a quantity from the start, or is set close to a word.
const anySetting = "*"

func settingKey(f *Field) string { return "setting " + strconv.Itoa(f.End) }

func isNumberReference(f *Field) bool {
	return f.From < f.To && f.To-f.From <= numbering.LongestReference && (RefersToNumber(f.code) || VerbOf(f.code) == "NOTEREF")
}

// hasLostSetting is for a resolved field. One that came in a tracked change, or before format 11, has no record. That may always have
// looked like a quantity, so it is judged only when it would be overwritten.
func (r resolver) hasLostSetting(f *Field) bool {
	if !isNumberReference(f) {
		return false
	}
	switch recorded := r.labelsAtImport()[settingKey(f)]; recorded {
	case anySetting:
		return false
	case "":
		return f.Value != "" && RefersToNumber(f.code) && r.settingOf(f).isQuantity()
	default:
		s := r.settingOf(f)
		lead := s.lead()
		if Fingerprint(lead) != recorded && s.namesSomethingElse(recorded) {
			return true
		}
		return s.isQuantity() || Fingerprint(lead) != recorded && simpleNumber.MatchString(s.words) && !namingWord.MatchString(lead) && !positionWord.MatchString(s.after)
	}
}
