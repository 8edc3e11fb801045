package read

import (
	"cmp"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A label that a field gives by a count of its own is only shown. No reference follows it, since Word's would not.

const autoNumberName = "autonumber"

// NameAutoNumbers is for an import, so that no read has to go through every object for them.
func NameAutoNumbers(p *sheet.Plan) {
	for _, o := range p.Objects(0, p.Len()) {
		if content := p.Content(o.ID); numbering.IsAutoNumber(vocab.CodeOf(content)) {
			p.SetContent(o.ID, content.With(sheet.NameKey, autoNumberName))
		} else if numbering.CountsWithList(vocab.CodeOf(content)) {
			p.SetContent(o.ID, content.With(sheet.NameKey, listFieldName))
		}
	}
}

// autoNumber is that of the first such field in the paragraph with an index, or "".
func (d *Document) autoNumber(index int) string {
	if d.autoNumbers != nil {
		return d.autoNumbers[index]
	}
	var counts numbering.AutoNumbers
	d.autoNumbers = map[int]string{}
	inParagraph := map[int]int{}
	for _, f := range d.placedFields(autoNumberName) {
		i := d.IndexAt(f.At)
		outline, _ := strconv.Atoi(d.Effective(d.paragraphs[i].Props(), "outline"))
		code := vocab.CodeOf(d.Sheet.Content(f.ID))
		label := counts.Next(code, outline, inParagraph[i])
		if inParagraph[i]++; f.At == d.paragraphs[i].From || numbering.VerbOf(code) != "LISTNUM" { // That also numbers the items within a sentence.
			d.autoNumbers[i] = cmp.Or(d.autoNumbers[i], label)
		}
	}
	return d.autoNumbers[index]
}
