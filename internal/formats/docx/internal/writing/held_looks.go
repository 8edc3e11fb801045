package writing

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// withHeldLook gives the properties of a run in a note or a header what is KeptInNotes of a look.
// Only words that came in a reply have such a look, and that always has a script.
func withHeldLook(properties string, look text.Look) string {
	if look.Get("script") == "" {
		return properties
	}
	was, theirs := markup.ReadRunProperties(ooxml.Parse(properties)).With(property.Props{markup.KeyXML: properties}), property.Props{}
	for _, name := range KeptInNotes {
		if theirs[name] = look.Get(name); theirs[name] == "none" {
			theirs[name] = ""
		}
	}
	return markup.RunElements(was, was.With(theirs)).String()
}

// looksIn has one for each character of a slice that counts.
func looksIn(slice sheet.Slice, counts func(text.Look) bool) (looks []text.Look) {
	drafts.EachRun(slice, func(words string, look text.Look) {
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

// KeptInNotes is the formatting that says something. A colour or a size could make unreadable what a reviewer was shown as plain words.
var KeptInNotes = strings.Fields("bold italic underline strike caps small_caps script")
