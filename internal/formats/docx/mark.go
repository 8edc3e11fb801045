package docx

import (
	"context"
	"fmt"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// The file of a turn has a mark, by which a reply is known. It is a custom property, since Word and LibreOffice both keep those.
// Each document has a property of its own, so that the other side may use this product too.
const markPrefix = "Quillmesh-"

// Mark names a document and one of its turns, in letters and digits that say nothing to others.
type Mark struct{ Document, Turn string }

func (m Mark) hasDocumentOf(other Mark) bool { return m.Document == other.Document }

const (
	customProperties  = "custom-properties"
	declareProperties = ` xmlns="http://schemas.openxmlformats.org/officeDocument/2006/custom-properties"`
	declareVariants   = ` xmlns:vt="http://schemas.openxmlformats.org/officeDocument/2006/docPropsVTypes"`
)

func (f file) propertiesPart() string {
	related, _ := f.Relationships("") // Opening the file has read them.
	return file{related: related}.part(customProperties)
}

// Marks gives none if the properties cannot be read.
func (f file) Marks() (marks []Mark) {
	_ = f.Each(f.propertiesPart(), func(n *ooxml.Node) {
		for value := range n.Children() {
			if document, isMark := strings.CutPrefix(n.Attr("name"), markPrefix); isMark && value.Name != "" && len(marks) < mostMarks {
				marks = append(marks, Mark{strings.Clone(shorten(document)), strings.Clone(shorten(value.Text()))})
			}
		}
	})
	return marks
}

const mostMarks = 1000

// MarksOf gives those that a file still has, and reads no more of it. It has the errors of Import.
func MarksOf(ctx context.Context, bytes []byte, reserve Reserve) ([]Mark, error) {
	im := newImporter(ctx, Options{}, reserve)
	f, err := openFile(bytes, im.afford)
	if err != nil {
		return nil, im.explain(err)
	}
	return f.Marks(), im.refusal
}

// setMark replaces the document's earlier one and that of the firm's copy, or else all the properties. An empty one is not written.
func (f file) setMark(m Mark, keepsOthers bool) error {
	empty := xmlHeader + "<Properties" + declareProperties + "/>"
	if f.propertiesPart() == "" {
		part := addedPart{"rIdAddedProperties", officeRelationship + customProperties, "docProps/custom.xml", "application/vnd.openxmlformats-officedocument.custom-properties+xml", empty}
		if err := f.add("", part); err != nil {
			return err
		}
	}
	name, last := f.propertiesPart(), 1
	if f.Each(name, func(*ooxml.Node) {}) != nil || !keepsOthers {
		if err := f.Put(name, empty); err != nil {
			return err
		}
	}
	return f.Change(name, empty, ooxml.Change{
		Child: func(n *ooxml.Node) string {
			if name := n.Attr("name"); name == markPrefix+m.Document || name == markPrefix+ownCopy {
				return ""
			}
			number, _ := n.Int("pid")
			last = max(last, number)
			return n.Raw
		},
		End: func() string {
			if m == (Mark{}) {
				return ""
			}
			return fmt.Sprintf(`<property%s fmtid="{D5CDD505-2E9C-101B-9397-08002B2CF9AE}" pid="%d" name="%s"><vt:lpwstr%s>%s</vt:lpwstr></property>`,
				declareProperties, last+1, markPrefix+m.Document, declareVariants, m.Turn)
		},
	})
}
