package docx

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// hasTypedWords reports whether a span has words in a field for a date or a page that no editor is known to compute for one.
func (v *view) hasTypedWords(s collate.Span) bool {
	var inFields strings.Builder
	for a, part := range v.within(s) {
		if a.field == recomputedField {
			inFields.WriteString(part.Of(v.Words))
		}
	}
	words := strings.FieldsFunc(strings.ToLower(lostBookmark.Replace(inFields.String())), func(r rune) bool { return !unicode.IsLetter(r) })
	return slices.ContainsFunc(words, func(word string) bool { return !pageInLetters.MatchString(word) && !isCalendarWord(word) })
}

var (
	lostBookmark  = strings.NewReplacer("Error! Bookmark not defined", "", "Error: Reference source not found", "")
	pageInLetters = regexp.MustCompile(`^(\pL|m*(c[md]|d?c{0,3})(x[cl]|l?x{0,3})(i[xv]|v?i{0,3}))$`)
	calendarWords = strings.Fields(`am pm st nd rd th er de
		january february march april may june july august september october november december monday tuesday wednesday thursday friday saturday sunday
		januar februar märz mai juni juli oktober dezember montag dienstag mittwoch donnerstag freitag samstag sonntag
		janvier février mars avril juin juillet août septembre octobre novembre décembre lundi mardi mercredi jeudi vendredi samedi dimanche
		enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre lunes martes miércoles jueves viernes sábado domingo`)
)

// isCalendarWord is also true of the short form of a month or a day, which is its first three letters or more.
func isCalendarWord(word string) bool {
	return slices.ContainsFunc(calendarWords, func(name string) bool { return name == word || len(word) >= 3 && strings.HasPrefix(name, word) })
}
