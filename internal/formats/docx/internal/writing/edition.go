package writing

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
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

// NarrowedTo keeps only what an edition may have, so that no writer has to ask. The imported file holds more: see pruner.
func (doc Document) NarrowedTo(edition Edition, f wordfile.File) (Document, error) {
	if edition == Clean {
		return Document{Sheet: doc.Sheet}, nil
	}
	marked, err := f.Secrets(doc.Sheet)
	doc.imported = marked | (wordfile.OurDraft | wordfile.OurHidden).When(doc.ImportIsOurs && vocab.OpenCatalog(doc.Sheet).IsImported())
	if edition == Outgoing && doc.imported.Has(wordfile.OurDraft) {
		doc = doc.withoutImportedReview()
	}
	if doc.disownRivals(); edition == Internal || err != nil {
		return doc, err
	}
	doc.Suggestions, doc.Comments = review.OutgoingSuggestions(doc.Suggestions), review.OutgoingComments(doc.Comments)
	doc.withheld = map[string]bool{}
	err = f.Each(f.Part("comments"), func(n *ooxml.Node) {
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

// withoutImportedReview leaves out the comments and the changes that came in the imported file. They are internal once a turn has called that file ours.
func (doc Document) withoutImportedReview() Document {
	doc.Suggestions = slices.DeleteFunc(slices.Clone(doc.Suggestions), func(s *review.Suggestion) bool { return s.Extra != "" && !s.IsFromReply() })
	doc.Comments = slices.DeleteFunc(slices.Clone(doc.Comments), func(c *review.Comment) bool { return reading.IsImported(&c.Remark) })
	return doc
}

// dropEmptyLinks keeps the address of a link from outliving its words. A link is a wrapper, or a field.
func dropEmptyLinks(line []wordfile.Piece) {
	type opened struct {
		parts []int
		code  string
	}
	var wrappers, fields []opened
	lastShown := -1
	end := func(all []opened, last int) (rest []opened) {
		rest, o := all[:len(all)-1], all[len(all)-1]
		if o.parts[0] > lastShown && numbering.VerbOf(o.code) == "HYPERLINK" {
			for _, i := range append(o.parts, last) {
				line[i] = wordfile.Piece{}
			}
		}
		return rest
	}
	for i, p := range line {
		switch kind, top := p.Kind, len(fields)-1; {
		case kind == vocab.Link:
			wrappers = append(wrappers, opened{[]int{i}, "HYPERLINK"})
		case kind == vocab.SimpleField:
			wrappers = append(wrappers, opened{[]int{i}, p.Item[vocab.TargetKey]})
		case vocab.OpensWrapper(kind):
			wrappers = append(wrappers, opened{parts: []int{i}})
		case kind == vocab.WrapperEnd && len(wrappers) > 0:
			wrappers = end(wrappers, i)
		case kind == vocab.FieldStart:
			fields = append(fields, opened{parts: []int{i}})
		case top >= 0 && (kind == vocab.FieldCode || kind == vocab.FieldResult):
			fields[top] = opened{append(fields[top].parts, i), vocab.JoinCode(fields[top].code, p.Item[vocab.TextKey])}
		case top >= 0 && kind == vocab.FieldEnd:
			fields = end(fields, i)
		case p.IsShown():
			lastShown = i
		}
	}
}

func hasBothMarks(comment *ooxml.Node) bool {
	return comment.Attr("initials") == wordfile.InternalInitials && strings.Contains(wordfile.WordsOfComment(comment), wordfile.InternalMark)
}
