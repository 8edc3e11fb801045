package reading

import (
	"cmp"
	"context"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// AllRecordedKey is a register that an import sets, since it has recorded the references of every part. One of release 0.3 did not.
const AllRecordedKey = "references"

// ToCheck gives that list, with the doubts and the references that only the imported file's XML has.
// If isEnough is true of the items up to an offset, it gives only those, and reads far less.
func ToCheck(ctx context.Context, s *sheet.Sheet, upTo int, isEnough func([]read.Item) bool) (_ []read.Item, err error) {
	doc := read.Open(s)
	var unrecorded []read.Unrecorded
	if doc.Catalog.IsImported() && s.Value(AllRecordedKey) == "" {
		unrecorded, err = unrecordedIn(ctx, doc)
		err = cmp.Or(ctx.Err(), err)
	}
	if upTo < s.Len() {
		if items := doc.ToCheckWith(upTo, doubtsIn(doc, upTo), unrecorded); isEnough(items) {
			return items, err
		}
	}
	return doc.ToCheckWith(s.Len(), doubtsIn(doc, s.Len()), unrecorded), err
}

func unrecordedIn(ctx context.Context, doc *read.Document) (all []read.Unrecorded, err error) {
	look := func(xml string, at int, isHeld bool) {
		if !MayHaveFields(xml) || isHeld && !strings.Contains(xml, "fldLock") {
			return
		}
		s := story.Read(ParseHolder(xml), wordfile.StylesOf(doc.Catalog))
		for i, results := range [][]story.Result{s.LockedResults(), s.Results()}[:2-markup.OneIf(isHeld)] {
			for _, r := range results {
				if vocab.GivesNumber(r.Code) && len(r.Words) <= vocab.LongestFingerprinted && len(all) < vocab.MostNoteReferences {
					all = append(all, read.Unrecorded{Code: strings.Clone(r.Code), Words: r.Words, IsLocked: i == 0, At: at})
				}
			}
		}
	}
	marks, isHeld := map[[2]string]int{}, map[string]bool{}
	for _, o := range doc.Sheet.Objects(0, doc.Sheet.Len()) {
		content := doc.Sheet.Content(o.ID)
		if kind, xml := content.Get(vocab.KindKey), content.Get(markup.KeyXML); vocab.IsNote(kind) {
			marks[[2]string{kind, ooxml.Scan(xml, "w:").Next().Attr("id")}] = o.At
		} else if vocab.IsShown(kind) {
			look(xml, o.At, content.Get(sheet.NameKey) == vocab.BoxName)
		}
	}
	for _, id := range vocab.Headers(doc.Sheet) {
		isHeld[doc.Sheet.Content(id).Get(vocab.TargetKey)] = len(doc.FieldsIn(sheet.Object{ID: id})) > 0
	}
	f, err := wordfile.OpenFile(wordfile.FileIn(vocab.Package(doc.Sheet, "")), func(int) bool { return ctx.Err() == nil })
	isDone := map[string]bool{}
	for _, r := range f.Related {
		switch {
		case isDone[r.Target]:
		case r.Type == vocab.Header || r.Type == vocab.Footer:
			err = cmp.Or(err, f.Each(r.Target, func(n *ooxml.Node) { look(n.Raw, 0, isHeld[r.Target]) }))
		case r.Type == "footnotes" || r.Type == "endnotes":
			err = cmp.Or(err, f.Each(r.Target, func(n *ooxml.Node) {
				if at, isPlaced := marks[[2]string{n.Name, n.Attr("id")}]; isPlaced {
					look(n.Raw, at, true)
				}
			}))
		}
		isDone[r.Target] = true
	}
	return all, err
}
