package wordfile

import (
	"fmt"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// The file of a turn has a mark, by which a reply is known. It is a custom property, since Word and LibreOffice both keep those.
// Each document has a property of its own, so that the other side may use this product too.
const MarkPrefix = "Quillmesh-"

// Mark names a document and one of its turns, in letters and digits that say nothing to others.
type Mark struct{ Document, Turn string }

func (m Mark) HasDocumentOf(other Mark) bool { return m.Document == other.Document }

const (
	CustomProperties  = "custom-properties"
	DeclareProperties = ` xmlns="http://schemas.openxmlformats.org/officeDocument/2006/custom-properties"`
	declareVariants   = ` xmlns:vt="http://schemas.openxmlformats.org/officeDocument/2006/docPropsVTypes"`
)

func (f File) PropertiesPart() string {
	related, _ := f.Relationships("") // Opening the file has read them.
	return File{Related: related}.Part(CustomProperties)
}

// Marks gives none if the properties cannot be read.
func (f File) Marks() (marks []Mark) {
	_ = f.Each(f.PropertiesPart(), func(n *ooxml.Node) {
		for value := range n.Children() {
			if document, isMark := strings.CutPrefix(n.Attr("name"), MarkPrefix); isMark && value.Name != "" && len(marks) < mostMarks {
				marks = append(marks, Mark{strings.Clone(Shorten(document)), strings.Clone(Shorten(value.Text()))})
			}
		}
	})
	return marks
}

const mostMarks = 1000

// SetMark replaces the document's earlier one and that of the firm's copy, or else all the properties. An empty one is not written.
func (f File) SetMark(m Mark, keepsOthers bool) error {
	empty := markup.XMLHeader + "<Properties" + DeclareProperties + "/>"
	if f.PropertiesPart() == "" {
		part := AddedPart{"rIdAddedProperties", markup.OfficeRelationship + CustomProperties, "docProps/custom.xml", "application/vnd.openxmlformats-officedocument.custom-properties+xml", empty}
		if err := f.Add("", part); err != nil {
			return err
		}
	}
	name, last := f.PropertiesPart(), 1
	if f.Each(name, func(*ooxml.Node) {}) != nil || !keepsOthers {
		if err := f.Put(name, empty); err != nil {
			return err
		}
	}
	return f.Change(name, empty, ooxml.Change{
		Child: func(n *ooxml.Node) string {
			if name := n.Attr("name"); name == MarkPrefix+m.Document || name == MarkPrefix+ownCopy {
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
				DeclareProperties, last+1, MarkPrefix+m.Document, declareVariants, m.Turn)
		},
	})
}
