package structure

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Builder makes the text and the pins of a whole document, from its start to its end.
type Builder struct {
	*Writer
	numbers map[string]Def
	defs    []string // from contents on
	order   int
}

// NewBuilder returns one with an empty text.
func NewBuilder() *Builder {
	b := &Builder{numbers: map[string]Def{}, defs: []string{""}}
	b.Writer = &Writer{builder: b, kind: kindBase, atStart: true}
	return b
}

// Define stores some properties, unless it has already.
func (b *Builder) Define(p Props) Def {
	maps.DeleteFunc(p, func(_, value string) bool { return value == "" })
	if len(p) == 0 {
		return 0
	}
	var w wire.Writer
	writeProps(&w, p)
	def, known := b.numbers[string(w)]
	if !known {
		def = contents + Def(len(b.defs))
		b.defs = append(b.defs, string(w))
		b.numbers[b.defs[len(b.defs)-1]] = def
	}
	return def
}

// Writer adds to the document's text, or to a fragment.
type Writer struct {
	builder *Builder
	kind    text.PinKind
	layer   stamp

	text       strings.Builder
	length     int
	pins       []text.Pin
	boundaries int
	format     Def
	atStart    bool // of a paragraph
	soft       bool // the items that are added here come after whatever is inserted here
}

// Insertion starts a fragment that may later be inserted where the text now ends. It returns its Order among the items.
func (b *Builder) Insertion(atStart bool) (w *Writer, order int) {
	b.order++
	b.soft = true
	return &Writer{builder: b, kind: kindLayer, layer: stamp(b.order), format: -1, atStart: atStart}, b.order
}

// Len is the code points written so far.
func (w *Writer) Len() int { return w.length }

// AtStart reports whether nothing has been written since the last paragraph ended.
func (w *Writer) AtStart() bool { return w.atStart }

// Text adds some characters, none of which is \n.
func (w *Writer) Text(s string, format Def) {
	if s == "" {
		return
	}
	if format != w.format {
		w.boundary(paint{covers: true, Format: Format{Def: format}})
		w.format = format
	}
	w.text.WriteString(s)
	w.length += utf8.RuneCountInString(s)
	w.atStart, w.soft = false, false
}

func (w *Writer) boundary(p paint) {
	if w.kind == kindLayer {
		w.boundaries++
	}
	w.pins = appendAnchor(w.pins, w.kind, anchor{group: w.layer, index: w.boundaries, at: w.length, data: p.encode()}, !w.atStart)
}

// Item adds one to the paragraph with some source, and returns its Order.
// One that opens something stays with the words after it, and any other with those before.
func (w *Writer) Item(def Def, itemType string, opens bool, source int) int {
	w.builder.order++
	var data wire.Writer
	data.Count(int(def))
	data.Count(source)
	w.soft = w.soft || opens || w.atStart
	w.pins = appendAnchor(w.pins, kindOfItem(itemType), anchor{index: w.builder.order, at: w.length, data: fields(data)}, w.soft)
	return w.builder.order
}

// Remove makes a fragment delete one of the document's items.
func (w *Writer) Remove(order int) {
	w.pins = append(w.pins, removalPin(w.length, span{order, order}))
}

// RemoveNoOthers keeps the items that Remove has not named, whatever words a fragment replaces.
func (w *Writer) RemoveNoOthers() { w.pins = append(w.pins, text.Pin{At: w.length, Kind: kindCut}) }

// Join makes a fragment hand the items of a paragraph, whose end it deletes, to the next.
func (w *Writer) Join(source int) {
	var data wire.Writer
	data.Count(source)
	w.pins = append(w.pins, text.Pin{At: w.length, Kind: kindJoined, Data: string(data)})
}

// EndParagraph adds a \n. If the paragraph is empty, words typed into it will have the format given.
func (w *Writer) EndParagraph(def Def, source int, path []Container, format Def) {
	m := mark{def: def, source: source}
	if len(path) > 0 {
		m.changes = []change{{key: pathKey, value: encodePath(path)}}
	}
	if !w.atStart && w.format >= 0 {
		format = w.format
	}
	w.Text("\n", format)
	w.pins = append(w.pins, text.Pin{At: w.length - 1, Side: text.Right, Kind: kindMark, Data: m.encode()})
	w.atStart = true
}

// Fragment ends an insertion.
func (w *Writer) Fragment() Fragment {
	if w.length == 0 {
		return Fragment{Pins: w.pins}
	}
	w.boundary(paint{})
	start, end := insertionPins(w.length, int(w.layer), w.builder.order)
	return Fragment{w.text.String(), slices.Concat([]text.Pin{start}, w.pins, []text.Pin{end})}
}

// pieceSize is about the most that a pin holds of the definitions or the package.
const pieceSize = 32 << 10

// Finish ends the document. Its references are taken to be right as they are.
func (b *Builder) Finish(c Catalog) Fragment {
	index := Props{"default": c.DefaultStyle, packageBytesKey: strconv.Itoa(c.PackageBytes)}
	name := func(key string, record any) {
		encoded, _ := json.Marshal(record) // Our own plain types.
		index[key] = strconv.Itoa(int(b.Define(Props{jsonKey: string(encoded)})))
	}
	for _, id := range slices.Sorted(maps.Keys(c.Styles)) {
		name(stylePrefix+id, c.Styles[id])
	}
	for _, id := range slices.Sorted(maps.Keys(c.Lists)) {
		name(listPrefix+id, c.Lists[id])
	}
	name("kept", c.Kept)
	if len(c.Sections) > 0 {
		name(sectionsKey, c.Sections)
	}
	for _, source := range c.Breaks {
		index[breakPrefix+strconv.Itoa(source)] = "true"
	}

	d := b.assemble(index).Open()
	labels := d.referenceLabels()
	d.recordSettings(labels)
	index[importedLabels] = strconv.Itoa(int(b.Define(labels)))
	return b.assemble(index)
}

func (b *Builder) assemble(index Props) Fragment {
	var encoded, page wire.Writer
	writeProps(&encoded, index)
	b.defs[0] = string(encoded)
	var pins []text.Pin
	for i, def := range b.defs {
		if len(page) == 0 {
			page.Count(int(contents) + i)
		}
		page.Text(def)
		if len(page) >= pieceSize || i == len(b.defs)-1 {
			pins, page = append(pins, text.Pin{Kind: kindDefinitions, Data: string(page)}), page[:0]
		}
	}
	return Fragment{b.text.String(), append(pins, pack(b.pins)...)}
}

// WithPackage adds some bytes for Document.Package to return.
func (f Fragment) WithPackage(kept []byte) Fragment {
	var pins []text.Pin
	for piece := range slices.Chunk(kept, pieceSize) {
		var data wire.Writer
		data.Count(len(pins))
		pins = append(pins, text.Pin{Kind: kindPackage, Data: string(data) + string(piece)})
	}
	return Fragment{f.Text, append(pins, f.Pins...)}
}
