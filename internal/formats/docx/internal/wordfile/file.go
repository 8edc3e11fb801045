package wordfile

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// File is a Word file, with the relationships of its main part.
type File struct {
	*ooxml.Archive
	MainPart string
	Related  []ooxml.Relationship
}

func OpenFile(bytes []byte, afford ooxml.Afford) (f File, err error) {
	f.Archive, err = ooxml.OpenArchive(bytes, afford)
	if err != nil {
		return f, err
	}
	f.MainPart, f.Related, err = f.Main()
	return f, err
}

// Part names the main part's styles, numbering or the like, or is "" if it has none.
func (f File) Part(kind string) string {
	for _, r := range f.Related {
		if r.Type == kind {
			return r.Target
		}
	}
	return ""
}

// AddsFillers is true of a file that says LibreOffice has saved it. In any other, an empty cell that we lack is one that we have deleted.
func (f File) AddsFillers() (adds bool) {
	_ = f.Each("docProps/app.xml", func(n *ooxml.Node) { // Properties that cannot be read name no editor.
		adds = adds || n.Local() == "Application" && strings.Contains(n.Text(), "LibreOffice")
	})
	return adds
}

// IDOfStore is "" if that cannot be read, and then no binding names the store either.
func (f File) IDOfStore(part string) string {
	related, _ := f.Relationships(part)
	for _, r := range related {
		if properties, err := f.Stream(r.Target); err == nil && r.Type == "customXmlProps" {
			_, root := properties.Root()
			return strings.ToUpper(root.Attr("itemID"))
		}
	}
	return ""
}
