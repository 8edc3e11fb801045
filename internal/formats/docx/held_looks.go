package docx

import (
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// withHeldLook gives the properties of a run in a note or a header what is keptInNotes of a look.
// Only words that came in a reply have such a look, and that always has a script.
func withHeldLook(properties string, look text.Look) string {
	if look.Get("script") == "" {
		return properties
	}
	was, theirs := readRunProperties(ooxml.Parse(properties)).With(property.Props{keyXML: properties}), property.Props{}
	for _, name := range keptInNotes {
		if theirs[name] = look.Get(name); theirs[name] == "none" {
			theirs[name] = ""
		}
	}
	return runElements(was, was.With(theirs)).String()
}

// looksIn has one for each character of a slice that counts.
func looksIn(slice sheet.Slice, counts func(text.Look) bool) (looks []text.Look) {
	eachRun(slice, func(words string, look text.Look) {
		if counts(look) {
			looks = append(looks, slices.Repeat([]text.Look{look}, utf8.RuneCountInString(words))...)
		}
	})
	return looks
}

// restyleBy is the Restyle of a story.Patch whose new words have some looks.
func restyleBy(looks []text.Look) func(int, string) string {
	known := map[text.Look]string{}
	return func(i int, properties string) string {
		if _, found := known[looks[i]]; !found {
			known[looks[i]] = withHeldLook(properties, looks[i])
		}
		return known[looks[i]]
	}
}
