package numbering

import (
	"cmp"
	"regexp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// IsAutoNumber is true of the code of a field that numbers its paragraph by the headings, or by a list of its own. A file does not hold its result.
func IsAutoNumber(code string) bool {
	verb := VerbOf(code)
	return verb == "AUTONUM" || verb == "AUTONUMLGL" || verb == "AUTONUMOUT" || fieldListOf(code) != ""
}

// AutoNumbers counts such fields, which it must be given in order. The zero value is ready.
type AutoNumbers struct {
	numbers [property.MaxLevels + 1]int
	heading int // the outline level of the last that had one
	lists   map[string]*listNumbers
}

var (
	formatSwitch    = regexp.MustCompile(`\\\*\s*(roman|ROMAN|Roman|alphabetic|ALPHABETIC)|$`)
	separatorSwitch = regexp.MustCompile(`\\s\s*"?(.)|$`)
	switchedFormats = map[string]string{"roman": "lowerRoman", "ROMAN": "upperRoman", "Roman": "upperRoman", "alphabetic": "lowerLetter", "ALPHABETIC": "upperLetter"}
	outlineFormats  = map[int]string{1: "upperRoman", 2: "upperLetter", 4: "lowerLetter"}
)

// Next is given the outline level of the field's paragraph, or 0. Each level starts again below a heading, and other text counts one level below the last.
// It is also told how many such fields that paragraph has had.
func (a *AutoNumbers) Next(code string, outline, before int) string {
	if name := fieldListOf(code); name != "" {
		if a.lists == nil {
			a.lists = map[string]*listNumbers{}
		}
		a.lists[name] = cmp.Or(a.lists[name], new(listNumbers))
		return a.lists[name].next(code, before)
	}
	level := a.heading
	if outline > 0 {
		a.heading = min(outline, property.MaxLevels)
		level = a.heading - 1
	}
	a.numbers[level]++
	clear(a.numbers[level+1:])
	label, format := "", switchedFormats[formatSwitch.FindStringSubmatch(code)[1]]
	switch VerbOf(code) {
	case "AUTONUMOUT":
		format = outlineFormats[outline]
	case "AUTONUMLGL":
		for _, above := range a.numbers[:level] {
			label += Numeral(above, format) + "."
		}
	}
	if label += Numeral(a.numbers[level], format); strings.Contains(code, `\e`) {
		return label
	}
	return label + cmp.Or(separatorSwitch.FindStringSubmatch(code)[1], ".")
}
