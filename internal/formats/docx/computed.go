package docx

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// Nothing in a file says whether an editor has worked out the words of a field, or a person has typed them. But an editor can only have
// given a date the day of saving, in the form that it had, and a page one of the file's own. We know the names of months only in English, so in a date that was sent in another language any word passes for one.

var (
	figuresInField = regexp.MustCompile(`\p{Nd}+`)
	wordsInField   = regexp.MustCompile(`[\pL\pM]+`)
	timeOfDay      = regexp.MustCompile(`\b[012]?\d(:[0-5]\d){1,2}\b(\pZ*[AaPp]\.?\pZ?[Mm]\b)?`)
)

// haveOneForm reports whether two dates have as many numbers, and as many words. Languages differ in their order.
func haveOneForm(a, b string) bool {
	count := func(date string) [2]int {
		return [2]int{len(figuresInField.FindAllString(date, -1)), len(wordsInField.FindAllString(date, -1))}
	}
	return count(a) == count(b)
}

// fieldAround gives all the words of the field in which a span begins.
func (v *view) fieldAround(s collate.Span) string {
	field := v.atomAt(s.From).field
	for isIn := func(at int) bool { return v.atomAt(at) != nil && v.atomAt(at).field == field }; isIn(s.From-1) || isIn(s.To); {
		s = collate.Span{From: s.From - oneIf(isIn(s.From-1)), To: s.To + oneIf(isIn(s.To))}
	}
	return v.wordsIn(s)
}

// isOfADayOfSaving reports whether the date that was sent has become that of a day between the turn and the reply, in any time zone.
func (r *receiver) isOfADayOfSaving(sent, date string) bool {
	first, last := time.UnixMilli(r.SentMS).UTC().AddDate(0, 0, -2), time.UnixMilli(r.UnixMS).UTC().AddDate(0, 0, 1)
	date = timeOfDay.ReplaceAllString(date, "")
	words := wordsInField.FindAllString(timeOfDay.ReplaceAllString(sent, ""), -1)
	isForeign := func(word string) bool {
		return !isEnglishName(word) && len(word) > len("th") && !strings.Contains(date, word)
	} // German has April too.
	isEnglish := slices.ContainsFunc(words, isEnglishName) && !slices.ContainsFunc(words, isForeign)
	date = wordsInField.ReplaceAllStringFunc(date, func(word string) string {
		if !isEnglishName(word) && slices.Contains(wordsInField.FindAllString(sent, -1), word) { // It belongs to the form, as "day of" does.
			return " "
		}
		return word
	})
	for day := last; day.After(first) && day.After(last.AddDate(-1, 0, 0)); day = day.AddDate(0, 0, -1) {
		if isDateOf(day, date, isEnglish) {
			return true
		}
	}
	return false
}

// isNameOf is true of a short form too.
func isNameOf(word string, monthOrDay fmt.Stringer) bool {
	name := strings.ToLower(monthOrDay.String())
	return (len(word) == len(name) || len(word) == len("Jan") || len(word) == len("Sept")) && strings.HasPrefix(name, strings.ToLower(word))
}

func isEnglishName(word string) bool {
	for i := range 12 {
		if isNameOf(word, time.Month(i+1)) || isNameOf(word, time.Weekday(i%7)) {
			return true
		}
	}
	return false
}

// isDateOf lets each of a day, its month and its year account for only one number or name.
func isDateOf(day time.Time, date string, isEnglish bool) bool {
	unused := []int{day.Day(), day.Year() % 100, int(day.Month())}
	for _, word := range wordsInField.FindAllString(date, -1) {
		if isNameOf(word, day.Month()) {
			unused = unused[:2]
		} else if isEnglish && !isNameOf(word, day.Weekday()) && !strings.HasSuffix(numbering.Numeral(day.Day(), "ordinal"), word) {
			return false
		}
	}
	for _, figures := range figuresInField.FindAllString(date, 4) {
		number, _ := strconv.Atoi(figures)
		if number == day.Year() {
			number %= 100
		}
		i := slices.Index(unused, number)
		if i < 0 {
			return false
		}
		unused = slices.Delete(unused, i, i+1)
	}
	return true
}

// lastPage is at least the number of a file's last. An editor that counts the pages states that count. Otherwise each has a character.
func (r *receiver) lastPage() int {
	f, pages := r.theirFile, len(r.wording.Words)
	top, _ := f.Relationships("")                                                    // Opening the file has read them.
	_ = f.Each(file{related: top}.part("extended-properties"), func(n *ooxml.Node) { // Properties that cannot be read say nothing.
		if stated, err := strconv.Atoi(n.Text()); n.Local() == "Pages" && err == nil && stated > 0 {
			pages = min(pages, stated)
		}
	})
	start := 0
	for _, l := range append(slices.Clip(f.lines), line{section: f.lastSection}) {
		if l.section != "" {
			first, _ := ooxml.Parse(l.section).Child("sectPr").Child("pgNumType").Int("start")
			start = max(start, first)
		}
	}
	return start + pages
}

// noticeComputed lists the new words of such fields that are no change to the text, but that saving may not account for.
// A header's page is left out: it has another on each page, so no reader sees the one in the file.
func (r *receiver) noticeComputed(c comparison, where string, at int) {
	changes, lastPage := "", sync.OnceValue(r.lastPage)
	for _, h := range c.theirs {
		if h.Old.Len() == 0 || h.New.Len() == 0 || !c.isNobodys(h) || len(changes) > longestReason {
			continue
		}
		field, words := c.wording.atomAt(h.New.From).field, c.wording.fieldAround(h.New)
		page, _ := strconv.Atoi(strings.TrimSpace(words))
		if field == dateField && r.isOfADayOfSaving(c.sent.fieldAround(h.Old), words) || field == pageField && (where == vocab.Header || where == vocab.Footer || page <= lastPage()) {
			continue
		}
		if change := fromTo(c.sent.fieldAround(h.Old), words); !strings.Contains(changes, change) {
			changes += change
		}
	}
	if changes != "" {
		r.suggestOutdated(nil, at, "", "", cannotTake("a field for a date, a page or the file's name in the "+where+changes))
	}
}
