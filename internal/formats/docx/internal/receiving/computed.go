package receiving

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// isOfADayOfSaving reports whether the date that was sent has become that of a day between the turn and the reply, in any time zone.
func (r *receiver) isOfADayOfSaving(sent, date string) bool {
	first, last := time.UnixMilli(r.SentMS).UTC().AddDate(0, 0, -2), time.UnixMilli(r.UnixMS).UTC().AddDate(0, 0, 1)
	date = drafts.TimeOfDay.ReplaceAllString(date, "")
	words := drafts.WordsInField.FindAllString(drafts.TimeOfDay.ReplaceAllString(sent, ""), -1)
	isForeign := func(word string) bool {
		return !isEnglishName(word) && len(word) > len("th") && !strings.Contains(date, word)
	} // German has April too.
	isEnglish := slices.ContainsFunc(words, isEnglishName) && !slices.ContainsFunc(words, isForeign)
	date = drafts.WordsInField.ReplaceAllStringFunc(date, func(word string) string {
		if !isEnglishName(word) && slices.Contains(drafts.WordsInField.FindAllString(sent, -1), word) { // It belongs to the form, as "day of" does.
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
	for _, word := range drafts.WordsInField.FindAllString(date, -1) {
		if isNameOf(word, day.Month()) {
			unused = unused[:2]
		} else if isEnglish && !isNameOf(word, day.Weekday()) && !strings.HasSuffix(numbering.Numeral(day.Day(), "ordinal"), word) {
			return false
		}
	}
	for _, figures := range drafts.FiguresInField.FindAllString(date, 4) {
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
	top, _ := f.Relationships("")                                                             // Opening the file has read them.
	_ = f.Each(wordfile.File{Related: top}.Part("extended-properties"), func(n *ooxml.Node) { // Properties that cannot be read say nothing.
		if stated, err := strconv.Atoi(n.Text()); n.Local() == "Pages" && err == nil && stated > 0 {
			pages = min(pages, stated)
		}
	})
	start := 0
	for _, l := range append(slices.Clip(f.Lines), wordfile.Line{Section: f.LastSection}) {
		if l.Section != "" {
			first, _ := ooxml.Parse(l.Section).Child("sectPr").Child("pgNumType").Int("start")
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
		if h.Old.Len() == 0 || h.New.Len() == 0 || !c.isNobodys(h) || len(changes) > reading.LongestReason {
			continue
		}
		field, words := c.wording.AtomAt(h.New.From).Field, c.wording.FieldAround(h.New)
		page, _ := strconv.Atoi(strings.TrimSpace(words))
		if field == drafts.DateField && r.isOfADayOfSaving(c.sent.FieldAround(h.Old), words) || field == drafts.PageField && (where == vocab.Header || where == vocab.Footer || page <= lastPage()) {
			continue
		}
		if change := fromTo(c.sent.FieldAround(h.Old), words); !strings.Contains(changes, change) {
			changes += change
		}
	}
	if changes != "" {
		r.suggestOutdated(nil, at, "", "", CannotTake("a field for a date, a page or the file's name in the "+where+changes))
	}
}
