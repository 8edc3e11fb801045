package read

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A LISTNUM field that counts with the paragraphs' list changes the labels behind it. An import names those that it finds,
// and only they are counted. Any other is listed, and so is one whose number is a guess.

const listFieldName = "listfield"

// placedFields gives those with a name in the paragraphs that are read, in the text's order.
func (d *Document) placedFields(name string) (fields []sheet.Object) {
	for _, id := range d.Sheet.Named(name) {
		if place := d.Sheet.Place(id); place.State.IsPlaced() && place.At <= d.ParagraphAt(d.upTo).To {
			fields = append(fields, sheet.Object{ID: id, Place: place})
		}
	}
	slices.SortFunc(fields, func(a, b sheet.Object) int { return cmp.Or(a.At-b.At, a.Order-b.Order) })
	return fields
}

// listFields gives those of the paragraph with an index.
func (d *Document) listFields(index int) []sheet.Object {
	if d.inLists == nil {
		d.inLists, d.guessed = map[int][]sheet.Object{}, map[sheet.ID]bool{}
		for _, f := range d.placedFields(listFieldName) {
			d.inLists[d.IndexAt(f.At)] = append(d.inLists[d.IndexAt(f.At)], f)
		}
	}
	return d.inLists[index]
}

// countParagraph gives the label of the one with an index, which may have no list.
func (d *Document) countParagraph(counters *numbering.Counters, index int, list *numbering.List, level int) numbering.Label {
	var fields []numbering.ListField
	for _, f := range d.listFields(index) {
		fields = append(fields, numbering.ListField{Code: vocab.CodeOf(d.Sheet.Content(f.ID)), IsAtStart: f.At == d.paragraphs[index].From})
	}
	label, guessed := counters.NextWithFields(list, level, fields, d.Catalog.ListNamed)
	for _, i := range guessed {
		d.guessed[d.listFields(index)[i].ID] = true
	}
	return label
}

// listFieldsToCheck has the first field with each code, since a document may have hundreds that are alike.
func (d *Document) listFieldsToCheck(upTo int) (items []Item) {
	isSeen := map[string]bool{}
	for _, o := range d.ObjectsUpTo(upTo) {
		content := d.Content(o.ID)
		code := vocab.CodeOf(content)
		if !numbering.CountsWithList(code) || isSeen[code] {
			continue
		}
		if d.allLabels(); content.Get(sheet.NameKey) != listFieldName || d.guessed[o.ID] {
			isSeen[code] = true
			items = append(items, Item{ID: string(o.ID), Kind: vocab.Field, At: &o.At, Text: code, Reason: Uncounted})
		}
	}
	return items
}
