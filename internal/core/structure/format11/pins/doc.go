// Package pins reads structure as formats 8 to 11 stored it: as pins in the text, from which much had to be inferred.
// It is frozen. It must go on showing just what those releases showed, so that package format11 converts that.
// Its comments say how their edits wrote the pins.
//
// These terms are used throughout:
//
//	definition a set of properties that an import stored once, and that pins name by its number
//	mark       the pin at a paragraph's \n, which holds the paragraph's properties
//	layer      formatting that was applied at once, as a series of boundaries. The import's is the base layer
//	item       something of no width within a paragraph: a footnote's reference, a bookmark, a part of a field
//	stamp      orders changes to one property: causally, with ties broken by the edit's ID
package pins

import (
	"bytes"
	"iter"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	kindMark text.PinKind = 16 + iota
	kindBase
	kindLayer
	kindItem
	kindLandmark // an item that matters far from where it is: a note, or a bookmark's start
	kindRemoval  // names items that are gone, whatever pins they have
	kindDefinitions
	kindPackage
	kindUpdated // says that the references have been updated since the import. It may have the fingerprints of their new words
	kindPack
	kindStruck   // names imported paragraphs that were deleted, and not rewritten. With no data, it says that its edit leaves none so
	kindJoined   // names one whose items belong to the next, since an accepted suggestion deleted only its end
	kindStandIn  // takes the place of anchors whose words have been replaced, or ends that
	kindInserted // is at either end of the words of an accepted insertion
	kindCut      // names items that went with the words around them. With no data, it says that its edit takes none so
	kindFormer   // has the marks of cells, or the places of hidden words or of items, that were deleted where it is.
)

// Kinds are the kinds of pin by which an edit changes the structure. A stand-in only keeps it as it is.
const Kinds text.PinKinds = 0xffff << 16 &^ (1 << kindStandIn)

// Text is one version of a text, with its pins.
type Text interface {
	Len() int
	Text(from, to int) string
	// Pins yields those with from <= At <= to, in the text's order.
	Pins(from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin]
	// Pieces yields the text up to an offset. Each piece is valid until the next.
	Pieces(to int) iter.Seq[[]byte]
}

// Document is the structure of one version of a text. It reads what it needs when it is asked, and is for one goroutine.
type Document struct {
	text Text
	defs *definitions

	paragraphs []Paragraph // nil until they are needed
	labels     []numbering.Label
	landmarks  []Item
	notes      map[int]string
	standIns   map[text.PinID]int
	fates      *fates
	pauses     map[text.PinID]stretches
	lines      int // 0 until they have been counted
}

// Open reads nothing yet.
func Open(t Text) *Document {
	t = oneImport(t)
	return &Document{text: unpack(t), defs: newDefinitions(t)}
}

// OpenUpTo opens only as much of a text's start as decides the labels and the headings up to an offset.
// A paragraph without a mark takes the next one's, so that is as far as the next live mark.
func OpenUpTo(t Text, offset int) *Document {
	d := Open(t)
	for pin := range d.text.Pins(offset, t.Len(), text.KindsOf(kindMark)) {
		if pin.Dead {
			continue
		}
		if t.Text(pin.At, pin.At+1) == "\n" {
			d.text = shortened{d.text, pin.At + 1}
		}
		break
	}
	return d
}

// shortened is the start of a text.
type shortened struct {
	source
	length int
}

func (s shortened) Len() int { return s.length }

// OpenFragment reads a piece that is not in the text yet, but uses its definitions.
func (d *Document) OpenFragment(f Fragment) *Document {
	return &Document{text: f.flat(), defs: d.defs}
}

// Text is the text that the document was opened on.
func (d *Document) Text() Text { return d.text }

// At returns a version of a frozen document.
func At(f *text.Frozen, version mesh.Vector) Text { return frozen{f.Reader(version), f, version} }

type frozen struct {
	*text.Reader
	doc     *text.Frozen
	version mesh.Vector
}

func (f frozen) Pins(from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin] {
	return f.doc.Pins(f.version, from, to, kinds)
}

func (f frozen) Pieces(to int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for piece := range f.Reader.Pieces(0, to) {
			if !yield(piece.Text) {
				return
			}
		}
	}
}

// lineEnds yields the offset of each \n, and then the text's length.
func lineEnds(t Text) iter.Seq[int] {
	return func(yield func(int) bool) {
		offset := 0
		for piece := range t.Pieces(t.Len()) {
			for line := range bytes.Lines(piece) {
				offset += text.CountRunes(line)
				if line[len(line)-1] == '\n' && !yield(offset-1) {
					return
				}
			}
		}
		yield(offset)
	}
}

// Fragment is a text with pins that no document holds yet. The pins are in the order of their offsets.
type Fragment struct {
	Text string
	Pins []text.Pin
}

func (f Fragment) flat() Text { return flat{[]rune(f.Text), f} }

type flat struct {
	runes    []rune
	fragment Fragment
}

func (f flat) Len() int { return len(f.runes) }

func (f flat) Text(from, to int) string {
	return string(f.runes[min(from, len(f.runes)):min(to, len(f.runes))])
}

func (f flat) Pieces(to int) iter.Seq[[]byte] { return onePiece(f, to) }

func onePiece(t Text, to int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) { yield([]byte(t.Text(0, to))) }
}

func (f flat) Pins(from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin] {
	return func(yield func(text.PlacedPin) bool) {
		pins := f.fragment.Pins
		first := sort.Search(len(pins), func(i int) bool { return pins[i].At >= from })
		for i := first; i < len(pins) && pins[i].At <= to; i++ {
			if kinds.Has(pins[i].Kind) && !yield(text.PlacedPin{Pin: pins[i], ID: text.PinID(i)}) {
				return
			}
		}
	}
}

// Live returns a version of a document that is not frozen, and that nobody edits meanwhile.
func Live(d *text.Doc, version mesh.Vector) Text { return live{d, version} }

type live struct {
	doc     *text.Doc
	version mesh.Vector
}

func (l live) Len() int                 { return l.doc.Len(l.version) }
func (l live) Text(from, to int) string { return l.doc.Slice(l.version, from, to) }

func (l live) Pins(from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin] {
	return l.doc.Pins(l.version, from, to, kinds)
}

func (l live) Pieces(to int) iter.Seq[[]byte] { return onePiece(l, to) }

func hasPins(t Text, from, to int, kind text.PinKind) bool {
	for range t.Pins(from, to, text.KindsOf(kind)) {
		return true
	}
	return false
}
