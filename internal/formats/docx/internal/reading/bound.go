package reading

import (
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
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
	if value, isExact := im.stored(sdtPr.Child("dataBinding")); isExact {
		return value
	}
	return ""
}

// stored gives the value that a binding names. If its path is too complex to follow, it gives a hash of all the values that it may name.
func (im *importer) stored(dataBinding *ooxml.Node) (value string, isExact bool) {
	if im.stores == nil {
		im.readStores()
	}
	b := BindingOf(dataBinding)
	var all []string
	for _, id := range slices.Sorted(maps.Keys(im.stores)) {
		if b.Store != "" && b.Store != id {
			continue
		}
		if n := ElementAt(im.stores[id], b.Path); n != nil {
			return n.Text(), true
		}
		all = append(all, "(store "+vocab.Fingerprint(valuesWithin(im.stores[id]))+")")
	}
	return strings.Join(all, " "), false
}

func valuesWithin(root *ooxml.Node) string {
	var all strings.Builder
	root.Walk(func(n *ooxml.Node) bool {
		for name, value := range n.Attrs() {
			if !strings.HasPrefix(name, "xmlns") {
				all.WriteString(value + "\n")
			}
		}
		if n.Name != "" {
			all.WriteString(n.Local() + strings.TrimSpace(n.Text()) + "\n")
		}
		return true
	})
	return all.String()
}

// treeBytes is the most that a tree of nodes takes for a byte of its XML.
const treeBytes = 16

// readStores passes over those that cannot be read.
func (im *importer) readStores() {
	im.stores = map[string]*ooxml.Node{}
	top, _ := im.Relationships("")
	for _, r := range slices.Concat(top, im.Related) {
		id := propertyStores[r.Type]
		if r.Type == "customXml" {
			id = im.IDOfStore(r.Target)
		}
		if id == "" || !im.afford(0) {
			continue
		}
		if root, err := im.Whole(r.Target); err == nil && im.afford(treeBytes*len(root.Raw)) {
			im.stores[id] = root
		}
	}
}

// compareStored lists a control, whose tokens begin at an index, if Word would show other words in it than the
// body has, both with its tracked changes and without them.
func (b *bodyReader) compareStored(value string, first int) {
	if strings.TrimSpace(value) == "" {
		return
	}
	var agreed, proposed strings.Builder
	for _, t := range b.tokens[first:] {
		if drafts.IsAgreed(t.Tracking) {
			agreed.WriteString(t.characters())
		}
		if drafts.IsProposed(t.Tracking) {
			proposed.WriteString(t.characters())
		}
	}
	// A hyphen that does not break looks like any other.
	wordsOf := func(s string) []string { return strings.Fields(strings.ReplaceAll(s, "\u2011", "-")) }
	isStored := func(s string) bool { return slices.Equal(wordsOf(s), wordsOf(value)) }
	b.kept[otherStoredValue] += markup.OneIf(!isStored(agreed.String()) && !isStored(proposed.String()))
}
