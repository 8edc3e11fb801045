// Package sheettest helps to test what reads or plans sheets.
package sheettest

import (
	"fmt"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Describe writes out all of a sheet that a reader can see or a later edit can meet, a paragraph to a line.
// Two sheets of one document are the same if their descriptions are. It leaves out the document's own registers.
func Describe(s *sheet.Sheet) string {
	var out strings.Builder
	for line := range s.Paragraphs(0, s.Len()) {
		for span := range s.Spans(line.From, line.To+1) {
			fmt.Fprintf(&out, "%q%s ", s.Text(span.From, span.To), Look(span.Look))
		}
		for id := range line.IDs() {
			fmt.Fprintf(&out, "#%s", id)
		}
		out.WriteString(Look(line.Props()))
		for _, o := range s.Objects(line.From, line.To) {
			fmt.Fprintf(&out, " [%s %s at %d on %d order %d %s%s]", o.ID, o.State, o.At-line.From, o.Char()-line.From, o.Order, o.By, Look(s.Content(o.ID)))
		}
		out.WriteByte('\n')
	}
	for _, o := range s.AllObjects() {
		if o.State == sheet.Loose {
			fmt.Fprintf(&out, "[%s loose %s%s]\n", o.ID, o.By, Look(s.Content(o.ID)))
		}
	}
	return out.String()
}

// Look writes out a look or some properties, and nothing for those that are empty.
func Look(look text.Look) string {
	var pairs []string
	for key, value := range look.All() {
		pairs = append(pairs, fmt.Sprintf("%s=%q", key, value))
	}
	if pairs == nil {
		return ""
	}
	return "{" + strings.Join(pairs, " ") + "}"
}
