package pins

import (
	"encoding/json"
	"slices"
	"sort"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// contents is the definition that names the others which no pin does: the styles, the lists and the import's report.
const contents Def = 1

// definitions decodes each definition when it is first asked for. They lie in pins at the document's start, many to a pin.
type definitions struct {
	text    Text
	loaded  bool
	pages   []page
	decoded map[Def]Props
	catalog *catalog.Catalog
}

func newDefinitions(t Text) *definitions {
	ds := &definitions{text: t}
	ds.catalog = catalog.Open(ds)
	return ds
}

type page struct {
	first   Def
	data    fields
	entries []string
}

func (ds *definitions) load() {
	ds.loaded = true
	ds.decoded = map[Def]Props{}
	for pin := range ds.text.Pins(0, 0, text.KindsOf(kindDefinitions)) {
		data := fields(pin.Data)
		first := Def(data.int())
		ds.pages = append(ds.pages, page{first: first, data: data})
	}
	slices.SortFunc(ds.pages, func(a, b page) int { return int(a.first - b.first) })
}

// entry is a definition, still encoded.
func (ds *definitions) entry(def Def) fields {
	if !ds.loaded {
		ds.load()
	}
	i := sort.Search(len(ds.pages), func(i int) bool { return ds.pages[i].first > def }) - 1
	if i < 0 {
		return ""
	}
	p := &ds.pages[i]
	for p.data != "" {
		p.entries = append(p.entries, p.data.text())
	}
	if int(def-p.first) >= len(p.entries) {
		return ""
	}
	return fields(p.entries[def-p.first])
}

func (ds *definitions) get(def Def) Props {
	props, known := ds.decoded[def]
	if !known {
		entry := ds.entry(def)
		props = entry.props()
		ds.decoded[def] = props
	}
	return props
}

// value reads one property without decoding the others.
func (ds *definitions) value(def Def, key string) string {
	entry := ds.entry(def)
	for range entry.count() {
		if k, value := entry.text(), entry.text(); k == key {
			return value
		}
	}
	return ""
}

// Definition returns properties that the caller must not change.
func (d *Document) Definition(def Def) Props { return d.defs.get(def) }

// IsImported reports whether the document came from a file.
func (d *Document) IsImported() bool { return d.defs.get(contents) != nil }

const packageBytesKey = "package"

// PackageBytes is that of its Catalog, or 0.
func (d *Document) PackageBytes() int { return d.defs.get(contents).Number(packageBytesKey) }

// Package returns the bytes that the import kept, if any.
func (d *Document) Package() []byte {
	pieces, size := map[int]fields{}, 0
	for pin := range d.text.Pins(0, 0, text.KindsOf(kindPackage)) {
		data := fields(pin.Data)
		index := data.int()
		pieces[index] = data
		size += len(data)
	}
	kept := make([]byte, 0, size)
	for i := range len(pieces) {
		kept = append(kept, pieces[i]...)
	}
	return kept
}

const (
	stylePrefix = catalog.StylePrefix
	listPrefix  = catalog.ListPrefix
	breakPrefix = "break:"
	jsonKey     = "json"
)

// named decodes the record that the contents give a name to, and reports whether there is one.
func (ds *definitions) named(name string, into any) bool {
	def := Def(ds.get(contents).Number(name))
	return def != 0 && json.Unmarshal([]byte(ds.get(def)[jsonKey]), into) == nil
}

// Default and the next two make the definitions a catalog.Store.
func (ds *definitions) Default() (style string, isImported bool) {
	return ds.get(contents)["default"], ds.get(contents) != nil
}

func (ds *definitions) Record(name string) string {
	return ds.get(Def(ds.get(contents).Number(name)))[jsonKey]
}

func (ds *definitions) Names(prefix string) (names []string) {
	for key := range ds.get(contents) {
		if name, ok := strings.CutPrefix(key, prefix); ok {
			names = append(names, name)
		}
	}
	return names
}

func (d *Document) style(id string) *Style    { return d.defs.catalog.Style(id) }
func (d *Document) styleFor(id string) string { return d.defs.catalog.StyleFor(id) }
func (d *Document) list(id string) *List      { return d.defs.catalog.List(id) }
