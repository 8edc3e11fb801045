package docx

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
)

// Edition says who a Word file is for.
type Edition uint8

const (
	// Outgoing may go to the other side. It has the pending suggestions and the external comments, and no internal matter.
	Outgoing Edition = iota
	// Internal is the firm's own copy, with everything.
	Internal
	// Clean has the agreed text only: no tracked changes and no comments, in any of its parts.
	Clean
)

// narrowedTo keeps only what an edition may have, so that no writer has to ask. The imported file holds more: see pruner.
func (doc Document) narrowedTo(edition Edition, f file) (Document, error) {
	switch edition {
	case Internal:
		return doc, nil
	case Clean:
		return Document{Structure: doc.Structure}, nil
	}
	doc.Suggestions, doc.Comments = review.OutgoingSuggestions(doc.Suggestions), review.OutgoingComments(doc.Comments)
	doc.withheld = map[string]bool{}
	err := f.Each(f.part("comments"), func(n *ooxml.Node) {
		if n.Name == "comment" {
			doc.withheld[strings.Clone(n.Attr("id"))] = true
		}
	})
	for _, r := range listRemarks(doc.Comments, nil) {
		if !r.isNew() {
			delete(doc.withheld, r.id)
		}
	}
	return doc, err
}

// dropEmptyLinks keeps the address of a link from outliving its words. A link is a wrapper, or a field.
func dropEmptyLinks(line []piece) {
	type opened struct {
		parts []int
		code  string
	}
	var wrappers, fields []opened
	lastShown := -1
	end := func(all []opened, last int) (rest []opened) {
		rest, o := all[:len(all)-1], all[len(all)-1]
		if o.parts[0] > lastShown && structure.VerbOf(o.code) == "HYPERLINK" {
			for _, i := range append(o.parts, last) {
				line[i] = piece{}
			}
		}
		return rest
	}
	for i, p := range line {
		switch kind, top := p.item[structure.ItemType], len(fields)-1; {
		case kind == structure.Link:
			wrappers = append(wrappers, opened{[]int{i}, "HYPERLINK"})
		case kind == structure.SimpleField:
			wrappers = append(wrappers, opened{[]int{i}, p.item[structure.ItemTarget]})
		case structure.OpensWrapper(kind):
			wrappers = append(wrappers, opened{parts: []int{i}})
		case kind == structure.WrapperEnd && len(wrappers) > 0:
			wrappers = end(wrappers, i)
		case kind == structure.FieldStart:
			fields = append(fields, opened{parts: []int{i}})
		case top >= 0 && (kind == structure.FieldCode || kind == structure.FieldResult):
			fields[top] = opened{append(fields[top].parts, i), structure.JoinCode(fields[top].code, p.item[structure.ItemText])}
		case top >= 0 && kind == structure.FieldEnd:
			fields = end(fields, i)
		case p.text != "" || structure.IsObject(kind):
			lastShown = i
		}
	}
}

// An internal remark in the firm's own copy has two marks, and either is enough. A person sees the one that begins its words.
// LibreOffice can lose a comment's first paragraph, but keeps its initials.
const internalMark, internalInitials = "[Internal: do not send]", "INTERNAL"

// cutInternalMark finds the mark even if someone has typed ahead of it.
func cutInternalMark(words, initials string) (rest string, isExternal bool) {
	before, after, isMarked := strings.Cut(words, internalMark)
	return before + strings.TrimPrefix(after, " "), !isMarked && initials != internalInitials
}

func hasBothMarks(comment *ooxml.Node) bool {
	return comment.Attr("initials") == internalInitials && strings.Contains(wordsOf(comment, everybody), internalMark)
}
