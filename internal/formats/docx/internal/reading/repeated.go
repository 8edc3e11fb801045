package reading

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// recordRepeats is for the references of an import that repeat the words of a bookmark, such as a price. Only the XML says where that ends.
func recordRepeats(p *sheet.Plan, fields []read.Field) {
	doc := read.Open(p.Sheet)
	var ends map[string]sheet.Object
	for _, f := range fields {
		if f.Kind != read.Reference || f.TargetAt == nil || f.Words() == "" || vocab.GivesNumber(vocab.CodeOf(p.Content(f.ID))) {
			continue
		}
		if ends == nil {
			ends = map[string]sheet.Object{}
			for _, o := range p.Objects(0, p.Len()) {
				if content := p.Content(o.ID); content.Get(vocab.KindKey) == vocab.Markup {
					ends[wordfile.RangeNameOf(vocab.Load(content))] = o
				}
			}
			delete(ends, "")
		}
		target, _ := doc.Target(f.Bookmark())
		if end, found := ends[wordfile.RangeNameOf(vocab.Load(p.Content(target.Bookmark.ID)))]; found && doc.WordsBetween(target.At, end.At) == f.Words() {
			_, adjoining := doc.Adjoining(target.At, end.At)
			p.SetContent(f.ID, p.Content(f.ID).With(vocab.RepeatsKey, string(end.ID)).With(vocab.AdjoiningKey, adjoining))
		}
	}
}
