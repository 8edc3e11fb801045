package reading

import (
	"cmp"
	"encoding/json"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

func (im *importer) readCatalog() error {
	c := wordfile.NewCatalogReader()
	im.catalog = c
	read := func(n *ooxml.Node) {
		if im.afford(wordfile.CatalogEntryBytes + 2*len(n.Raw)) {
			c.ReadCopy(n)
		}
	}
	err := cmp.Or(im.Each(im.Part("styles"), read), im.Each(im.Part("numbering"), read))
	c.Catalog.Styles, c.Catalog.Lists = map[string]*catalog.Style{}, map[string]*numbering.List{}
	for id, s := range c.Styles {
		if s.IsShown && im.refusal == nil {
			c.Catalog.Styles[id] = c.ResolveStyle(id)
			im.affordEntry(c.Catalog.Styles[id])
		}
	}
	for id, list := range c.Lists {
		if im.refusal == nil {
			c.Catalog.Lists[id] = c.ResolveList(list)
			im.affordEntry(c.Catalog.Lists[id])
		}
	}
	return err
}

// affordEntry counts a style or a list as it will be stored, with all that it inherits.
func (im *importer) affordEntry(entry any) {
	stored, _ := json.Marshal(entry) // Our own plain types.
	im.afford(max(wordfile.CatalogEntryBytes, DefinitionCopies*len(stored)))
}
