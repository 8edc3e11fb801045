// Package numbering counts paragraphs and notes as Word does, and writes their numbers as labels and as references.
package numbering

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// List is a scheme of numbering.
type List struct {
	// Counter is the same for lists that continue each other's numbers.
	Counter string
	Levels  [property.MaxLevels]Level
}

// Level is one level of a list.
type Level struct {
	Format string `json:",omitempty"` // Word's name for it: decimal, lowerLetter, bullet and so on
	Text   string `json:",omitempty"` // %1 to %9 stand for the levels' numbers
	Start  int    `json:",omitempty"`
	// StartsAgain means that a paragraph at this level does not continue the Counter, if it is the first of its list to be at such a level.
	StartsAgain bool `json:",omitempty"`
	// Ignores is how many of the levels just above this one do not restart it.
	Ignores   int            `json:",omitempty"`
	AllArabic bool           `json:",omitempty"` // shows the levels above as decimal numbers
	Paragraph property.Props `json:",omitempty"`
}

// builtInLists gives each level's format and text, where # is the level's own number. Deeper levels repeat the last three.
var builtInLists = map[string][][2]string{
	"legal":   {{"decimal", "#."}, {"decimal", "%1.#"}, {"lowerLetter", "(#)"}, {"lowerRoman", "(#)"}, {"upperLetter", "(#)"}},
	"decimal": {{"decimal", "#."}, {"lowerLetter", "#."}, {"lowerRoman", "#."}},
	"bullet":  {{"bullet", "•"}, {"bullet", "◦"}, {"bullet", "▪"}},
}

// BuiltInList returns a list that every document has, such as "legal" or "decimal:k3", or else nil.
func BuiltInList(id string) *List {
	name, _, _ := strings.Cut(id, ":")
	levels := builtInLists[name]
	if levels == nil {
		return nil
	}
	list := &List{Counter: id}
	for i := range list.Levels {
		k, steps := i, i+1
		for k >= len(levels) {
			k -= 3
		}
		if name == "legal" {
			steps = max(1, i)
		}
		list.Levels[i] = Level{
			Format: levels[k][0], Text: strings.ReplaceAll(levels[k][1], "#", "%"+strconv.Itoa(i+1)), Start: 1,
			Paragraph: property.Props{"indent": strconv.Itoa(36 * steps), "first_line": "-36"},
		}
	}
	return list
}

// BuiltInNames are those that BuiltInList takes.
func BuiltInNames() []string { return slices.Sorted(maps.Keys(builtInLists)) }
