package reading

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A note, a header and a text box keep their own XML. Their slices have a range for each reference, and an export writes those into the XML.

// MayHaveFields is false of XML that need not be read for its references.
func MayHaveFields(xml string) bool { return strings.Contains(xml, "instr") }

// ParseHolder is for XML that has fields. Those show which prefix its file gave Word's elements, and its root may not.
func ParseHolder(xml string) *ooxml.Node {
	prefix := "w:"
	if match := fieldElement.FindStringSubmatch(xml); match != nil {
		prefix = match[1]
	}
	return ooxml.Scan(xml, prefix).Next()
}

var fieldElement = regexp.MustCompile(`<(\w+:|)fld(?:Char|Simple)\b`)

// readBoxes gives a slice to each text box, or the like, that has references.
func (c *changes) readBoxes() {
	for _, id := range c.boxes {
		content := c.plan.Content(id)
		if box, _ := c.readPart(ParseHolder(content.Get(markup.KeyXML))); len(box.References) > 0 {
			c.plan.SetContent(id, content.With(sheet.NameKey, vocab.BoxName))
			c.fill(holder{Part: box, id: id, isHidden: true}) // Its tracked changes are no suggestions either.
		}
	}
}

// PlacedWords are some of a holder's, and where they begin, as a story.Result counts.
type PlacedWords struct {
	at    int
	words string
}

// ValuesIn gives what those of a holder's references should read that are out of date.
func ValuesIn(doc *read.Document, id sheet.ID) map[PlacedWords]string {
	holder, content := sheet.Object{ID: id, Place: doc.Sheet.Place(id)}, doc.Sheet.Content(id)
	stale := slices.DeleteFunc(doc.FieldsIn(holder), func(f read.Field) bool { return f.Value == "" })
	if len(stale) == 0 || !holder.State.IsPlaced() && vocab.IsShown(content.Get(vocab.KindKey)) {
		return nil
	}
	rest, passed := vocab.Agreed(doc.Sheet, content).Text, 0
	values, length := map[PlacedWords]string{}, len(strings.TrimLeftFunc(rest, unicode.IsSpace))
	for _, f := range stale {
		_, rest = sheet.CutRunes(rest, f.From-passed)
		values[PlacedWords{length - len(rest), f.Words()}], passed = f.Value, f.From
	}
	return values
}

// UnrecordedValues is ValuesIn for a header or a text box that an earlier build imported, and so has no ranges.
func UnrecordedValues(doc *read.Document, holder *ooxml.Node, at int) map[PlacedWords]string {
	values := map[PlacedWords]string{}
	for i, r := range story.Read(holder, wordfile.StylesOf(doc.Catalog)).Results() {
		if i < vocab.MostNoteReferences && vocab.GivesNumber(r.Code) {
			if value := doc.Renumbered(read.Unrecorded{Code: r.Code, Words: r.Words, At: at}); value != "" {
				values[PlacedWords{r.At, r.Words}] = value
			}
		}
	}
	return values
}

// WithValues writes them into a holder, and into the copies of its text boxes that are for older programs.
func WithValues(holder *ooxml.Node, styles story.Styles, values map[PlacedWords]string) string {
	if len(values) == 0 {
		return holder.Raw
	}
	written := map[[2]string]string{}
	xml := story.Read(holder, styles).Reworded(func(r story.Result) string {
		value := values[PlacedWords{r.At, r.Words}]
		written[[2]string{r.Code, r.Words}] = value
		return value
	})
	return markup.Replacing(ParseHolder(xml), func(n *ooxml.Node) (string, bool) {
		if n.Local() != "Fallback" {
			return "", false
		}
		copied := n.Open()
		for form := range n.Children() {
			copied += story.Read(form, styles).Reworded(func(r story.Result) string { return written[[2]string{r.Code, r.Words}] })
		}
		return copied + n.Close(), true
	})
}
