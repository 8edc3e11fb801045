package numbering

import (
	"regexp"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// fieldLists are those that a LISTNUM field can name in any file, by the first label of each level. Word's "i" is a Roman numeral.
var fieldLists = map[string]string{
	"numberdefault":  "1) a) i) (1) (a) (i) 1. a. i.",
	"outlinedefault": "I. A. 1. a) (1) (a) (i) (a) (i)",
	"legaldefault":   "1. 1. 1. 1. 1. 1. 1. 1. 1.",
}

var (
	formatsByFirst = map[string]string{"1": "decimal", "a": "lowerLetter", "A": "upperLetter", "i": "lowerRoman", "I": "upperRoman"}
	levelSwitch    = regexp.MustCompile(`(?i)\\l\s*"?([1-9])|$`)
	startSwitch    = regexp.MustCompile(`(?i)\\s\s*"?(\d{1,6})|$`)
)

// fieldListOf is "" unless a code is that of a LISTNUM with one of those. Any other counts with the paragraphs' lists.
func fieldListOf(code string) string {
	words := append(strings.Fields(strings.ToLower(code)), "", "")
	if name := strings.Trim(words[1], `"`); words[0] == "listnum" && fieldLists[name] != "" {
		return name
	}
	return ""
}

// listNumbers counts the fields of one such list.
type listNumbers [property.MaxLevels]int

// next is told how many of them its paragraph has had already. Each of those puts a field one level lower, unless it names its own.
func (numbers *listNumbers) next(code string, before int) (label string) {
	name, level := fieldListOf(code), min(before, property.MaxLevels-1)
	if own, err := strconv.Atoi(levelSwitch.FindStringSubmatch(code)[1]); err == nil {
		level = own - 1
	}
	numbers[level]++
	if start, err := strconv.Atoi(startSwitch.FindStringSubmatch(code)[1]); err == nil {
		numbers[level] = start
	}
	clear(numbers[level+1:])
	for i, first := range strings.Fields(fieldLists[name])[:level+1] {
		if i < level {
			numbers[i] = max(numbers[i], 1)
		}
		if numeral := strings.Trim(first, "()."); i == level || name == "legaldefault" {
			label += strings.Replace(first, numeral, Numeral(numbers[i], formatsByFirst[numeral]), 1)
		}
	}
	return label
}
