package read

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
)

// KeptLabels answers as a Document does, from a keptCount that gives each ID its numbers. It reads only the paragraphs that it is asked about.
type KeptLabels struct {
	doc      *Document
	count    keptCount
	mayCount func() bool
	left     int // the paragraphs that it may yet read, before a count would have been cheaper. Negative once it counts
}

const labelsPurpose = "labels"

// charsPerLookup take about as long to count as one paragraph takes to read by itself.
const charsPerLookup = 4 << 10

// OpenKeptLabels is for offsets up to one. It gives nil if no version with the same lines has kept its labels, and then says whether this one could.
// If it has to count after all, it first calls mayCount, once. After a refusal its answers mean nothing.
func OpenKeptLabels(s *sheet.Sheet, upTo int, mayCount func() bool) (_ *KeptLabels, canKeep bool) {
	memo := memoOf(s, labelsPurpose)
	count, isKept := memo.Value()
	if !isKept || keptCount(count) == unkept {
		return nil, !isKept && memo.CanKeep()
	}
	return &KeptLabels{OpenUpTo(s, upTo), keptCount(count), mayCount, 8 + upTo/charsPerLookup}, false
}

// KeepLabels is for a Document of a whole sheet.
func (d *Document) KeepLabels() {
	if len(d.Sheet.Named(autoNumberName)) > 0 {
		KeepNoLabels(d.Sheet)
		return
	}
	d.keepCount(memoOf(d.Sheet, labelsPurpose), func(i int) (ids []string, numbers string) {
		return []string{string(d.paragraphs[i].ID())}, d.labels[i].Numbers()
	})
}

// KeepNoLabels spares the versions with the same lines another try.
func KeepNoLabels(s *sheet.Sheet) {
	memoOf(s, labelsPurpose).Keep(string(unkept), Open(s).roomForCounts())
}

// paragraphAt counts if the paragraph is in a list, and has no ID of its own to be known by.
func (k *KeptLabels) paragraphAt(offset int) (p sheet.Paragraph, label numbering.Label) {
	d := k.doc
	if k.left > 0 {
		k.left--
		p = d.Sheet.ParagraphAt(offset)
		list := d.Catalog.List(d.Effective(p.Props(), "list"))
		if list == nil {
			return p, label
		}
		if numbers := k.count.valuesOf(string(p.ID())); numbers != "" && !strings.Contains(numbers, " ") {
			level, _ := strconv.Atoi(d.Effective(p.Props(), "level"))
			return p, list.LabelWith(level, numbers)
		}
		k.left = 0
	}
	if k.left == 0 {
		if k.left = -1; !k.mayCount() {
			k.doc = Open(sheet.Empty())
		}
	}
	return k.doc.ParagraphAt(offset), k.doc.PlaceInList(offset)
}

// Label is as for a Document.
func (k *KeptLabels) Label(offset int) string { return k.PlaceInList(offset).String() }

// PlaceInList is as for a Document.
func (k *KeptLabels) PlaceInList(offset int) numbering.Label {
	_, label := k.paragraphAt(offset)
	return label
}

// Heading is as for a Document.
func (k *KeptLabels) Heading(offset int) (h numbering.Heading, isHeading bool) {
	p, label := k.paragraphAt(offset)
	return k.doc.headingOf(p, label)
}
