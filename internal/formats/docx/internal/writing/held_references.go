package writing

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// renumberedBox gives the XML of an object that MayHaveFields.
func (w *Weave) renumberedBox(it vocab.Item) string {
	box := reading.ParseHolder(it.Props.Get(markup.KeyXML))
	if it.Props.Get(sheet.NameKey) == vocab.BoxName {
		return reading.WithValues(box, wordfile.StylesOf(w.Agreed.Catalog), reading.ValuesIn(w.Agreed, w.original(it.ID)))
	} else if w.objects[it.ID].Inserted == nil {
		return reading.WithValues(box, wordfile.StylesOf(w.Agreed.Catalog), reading.UnrecordedValues(w.Agreed, box, w.AgreedOffset(it.At)))
	}
	return box.Raw
}

// updatedHeader is for one that the document holds. An earlier build may have left out its references.
func (e *Exporter) updatedHeader(root *ooxml.Node, id sheet.ID) string {
	xml := e.updated(root, noteMark{content: e.Doc.Sheet.Content(id), values: reading.ValuesIn(e.Doc, id)})
	if len(e.Doc.FieldsIn(sheet.Object{ID: id})) > 0 {
		return xml
	}
	return e.withUnrecordedValues(ooxml.Scan(xml, root.Prefix()).Next())
}

func (e *Exporter) withUnrecordedValues(n *ooxml.Node) string {
	if !reading.MayHaveFields(n.Raw) {
		return n.Raw
	}
	return reading.WithValues(n, wordfile.StylesOf(e.Doc.Catalog), reading.UnrecordedValues(e.Doc, n, 0))
}

// renumberUnrecordedHeaders is for those of which the document holds nothing.
func (e *Exporter) renumberUnrecordedHeaders() error {
	isDone := map[string]bool{}
	for _, id := range vocab.Headers(e.Doc.Sheet) {
		isDone[e.Doc.Sheet.Content(id).Get(vocab.TargetKey)] = true
	}
	for _, r := range e.File.Related {
		if r.Type != vocab.Header && r.Type != vocab.Footer || isDone[r.Target] {
			continue
		}
		isDone[r.Target] = true
		err := e.File.Amend(r.Target, e.withUnrecordedValues)
		if err != nil {
			return err
		}
	}
	return nil
}

// withFields makes a field of each reference and page number in a view of a holder that its XML, read alike, has as plain words.
func (e *Exporter) withFields(xml string, content sheet.Props, shows func(wordfile.Tracking) bool, counts story.Reading) string {
	held := drafts.DraftOfHolder(e.Doc.Sheet, content, e.pending).View(shows)
	if !slices.ContainsFunc(held.Atoms, func(a drafts.Atom) bool { return a.Code != "" }) {
		return xml
	}
	s := e.StoryOf(xml)
	written := drafts.DraftOfStory(s.Pieces, s.Fields).View(shows)
	renumbering := collate.Compare(held.Text, written.Text)
	var fields []story.NewField
	for a, reference := range held.Within(collate.Span{To: len(held.Words)}) {
		at, words := collate.Follow(renumbering, reference.From), reference.Of(held.Words)
		if a.Code != "" && strings.HasPrefix(written.Words[at:], words) && written.AtomAt(at).Code == "" {
			fields = append(fields, story.NewField{At: written.RunesBefore(at), Length: utf8.RuneCountInString(words), Code: a.Code})
		}
	}
	if len(fields) == 0 {
		return xml
	}
	return s.WithFields(counts, fields)
}
