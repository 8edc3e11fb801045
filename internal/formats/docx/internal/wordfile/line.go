package wordfile

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A Line is a paragraph as Word shows it, with the tracked changes in it.
type Line struct {
	Source   int // its number in the file, or 0
	Props    sheet.Props
	Path     []grid.Container
	Pieces   []Piece
	Mark     Tracking // of its end
	Restyle  *Restyle
	End      int      // its offset in the weave
	IsUnseen bool     // its end lies in hidden words
	Section  string   // the properties of the section that it ends, if any
	Adopted  []string // what lay beside the paragraphs whose place it took, within a table or a control

	IsEndKept  bool // a file tracked its end, but Word would keep that whatever is decided
	IsRehoused bool // see KeepRowsWhole
}

// A Piece is some characters of one format, or an item.
type Piece struct {
	Tracking
	Text     string
	Format   Format
	Item     property.Props
	Kind     string   // of the item
	Note     sheet.ID // if the item is one
	IsUnseen bool     // Word would hide it
	At       int      // its offset in the weave
	ID       sheet.ID // of the item
	Edited   bool     // the item begins a field or a control whose words someone may have changed
}

// NoteName is the kind and the ID by which a file knows the note of a mark.
func (p Piece) NoteName() [2]string {
	return [2]string{p.Kind, ooxml.Scan(p.Item[markup.KeyXML], "w:").Next().Attr("id")}
}

func (p Piece) IsShown() bool {
	return p.Text != "" || vocab.IsShown(p.Kind) && !p.IsHidden()
}

// IsHidden is true of the object that hidden words leave in a clean export. Nothing is written for it.
func (p Piece) IsHidden() bool { return p.Kind == vocab.Hidden }

// A Format is a look's formatting, and any that a suggestion would put in its place.
type Format struct {
	Look, Proposed text.Look
	By             *Revision
}

// A Restyle is a tracked change of a paragraph's properties.
type Restyle struct {
	End   int // the offset of the paragraph's end in the agreed text
	Props sheet.Props
	By    *Revision
}

// ProposedProps are those that a line has if a tracked change of them is accepted.
func (l *Line) ProposedProps() sheet.Props {
	if l.Restyle != nil {
		return l.Restyle.Props
	}
	return l.Props
}

// RangeNameOf is the same for the two ends of a range. It is "" for any other item.
func RangeNameOf(item property.Props) string {
	if kind := item[vocab.KindKey]; kind != vocab.Bookmark && kind != vocab.Markup || item[markup.KeyXML] == "" {
		return ""
	}
	n := ooxml.Scan(item[markup.KeyXML], "w:").Next()
	return strings.TrimSuffix(strings.TrimSuffix(n.Local(), "Start"), "End") + " " + n.Attr("id")
}
