package numbering

import (
	"cmp"
	"strconv"
	"strings"
)

// CountsWithList is true of the code of a LISTNUM field that takes its number from a list of the document,
// as a paragraph does. The paragraphs behind it go on from that number.
func CountsWithList(code string) bool { return VerbOf(code) == "LISTNUM" && fieldListOf(code) == "" }

// listNameIn gives the name of the list in such a code, in lower case, or "" if it has none.
func listNameIn(code string) string {
	rest, _, _ := strings.Cut(strings.TrimSpace(code)[len("LISTNUM"):], `\`)
	return strings.ToLower(strings.Trim(rest, `" `))
}

// ListField is such a field of a paragraph.
type ListField struct {
	Code      string
	IsAtStart bool
}

// NextWithFields counts a paragraph, which may have no list, and its fields. One at its start then gives it its label.
// It also gives the indexes of the fields whose numbers are a guess.
func (cs *Counters) NextWithFields(list *List, level int, fields []ListField, named func(string) *List) (label Label, guessed []int) {
	if list != nil {
		label = cs.Next(list, level)
	}
	first := label
	for i, f := range fields {
		own, isGuess := cs.nextField(f.Code, first, named)
		if isGuess {
			guessed = append(guessed, i)
		}
		if first.List == nil {
			first = own
		}
		if label.List == nil && f.IsAtStart {
			label = own
		}
	}
	return label, guessed
}

// nextField counts such a field. It is given the first number of its paragraph, and finds a list by its name.
//
// The field counts with the list that it names, or else with the last that was counted. Its level is the one that it gives,
// or else the one below its paragraph's. Where those rules do not say what Word does, it and all later labels of that list are unsure.
func (cs *Counters) nextField(code string, paragraph Label, named func(string) *List) (_ Label, isGuess bool) {
	list := cmp.Or(paragraph.List, cs.last)
	if name := listNameIn(code); name != "" {
		list = named(name)
	}
	if list == nil {
		return Label{}, true
	}
	level, err := strconv.Atoi(levelSwitch.FindStringSubmatch(code)[1])
	switch {
	case err == nil:
		level--
	case paragraph.List != nil && paragraph.List.Counter == list.Counter:
		level = paragraph.Level + 1
	default:
		isGuess = true
	}
	label := cs.Next(list, level)
	c := cs.byName[list.Counter]
	if start, err := strconv.Atoi(startSwitch.FindStringSubmatch(code)[1]); err == nil {
		c.numbers[label.Level] = int32(start)
	}
	isGuess = isGuess || label.Level != level || list.Levels[label.Level].Format == "bullet"
	c.isUnsure = c.isUnsure || isGuess
	label.numbers, label.IsUnsure, label.IsOfField = c.numbers, c.isUnsure, true
	return label, isGuess
}
