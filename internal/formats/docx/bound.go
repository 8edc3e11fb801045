package docx

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// propertyStores are the IDs by which a binding names the file's own properties, by the type of their relationship.
var propertyStores = map[string]string{
	"core-properties": "{6C3C8BC8-F283-45AE-878A-BAB7291924A1}", "extended-properties": "{6668398D-A668-4E3E-A5EB-62B293D839F1}",
}

// storedValue is what Word puts into a bound control of plain text when it opens the file, or "" if that is not known.
func (im *importer) storedValue(sdtPr *ooxml.Node) string {
	if sdtPr.Child("dataBinding") == nil || sdtPr.Child("text") == nil {
		return ""
	}
	if im.stores == nil {
		im.readStores()
	}
	b := bindingOf(sdtPr.Child("dataBinding"))
	if im.stores[b.store] == nil {
		return ""
	}
	return elementAt(im.stores[b.store], b.path).Text()
}

// treeBytes is the most that a tree of nodes takes for a byte of its XML.
const treeBytes = 16

// readStores passes over those that cannot be read.
func (im *importer) readStores() {
	im.stores = map[string]*ooxml.Node{}
	top, _ := im.Relationships("")
	for _, r := range slices.Concat(top, im.related) {
		id := propertyStores[r.Type]
		if r.Type == "customXml" {
			id = im.idOfStore(r.Target)
		}
		if id == "" || !im.afford(0) {
			continue
		}
		if root, err := im.Whole(r.Target); err == nil && im.afford(treeBytes*len(root.Raw)) {
			im.stores[id] = root
		}
	}
}

// compareStored lists a control, whose tokens begin at an index, if Word would show other words in it than the body has.
func (b *bodyReader) compareStored(value string, first int) {
	if value == "" {
		return
	}
	var words strings.Builder
	for _, t := range b.tokens[first:] {
		if t.deleted == nil {
			words.WriteString(t.characters())
		}
	}
	b.kept["control with another stored value"] += oneIf(!slices.Equal(strings.Fields(words.String()), strings.Fields(value)))
}
