// Package vocab says what the keys and the values of a sheet mean. All that it names is part of the stored format.
//
//	a look           has the properties of property.OfText, DefKey, and a key for each range that holds the character (range.go)
//	a paragraph      has those of property.OfParagraph, DefKey, PathKey and DoubtKey
//	a content        says what an object or a range is: KindKey, and the keys below it
//	the document     has definitions, styles, lists, sections and the files that it came from (registers.go)
//
// A look's and a paragraph's properties are complete. A definition only adds what an export must write again.
//
// A file has markers where a sheet has ranges. A Builder turns the first into the second, and Items turns them back.
package vocab

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	// DefKey names the definition that a look or a paragraph began as.
	DefKey = "def"
	// PathKey has the tables, rows, cells and wrappers that hold a paragraph.
	PathKey = "in"
	// DoubtKey has the ID of a plain edit that had to choose which line this paragraph became. References to it are listed,
	// and so is the paragraph itself if it may belong outside its table.
	DoubtKey = "doubt"
)

// NewLines comes before the ID in a DoubtKey if that edit wrote the paragraph, and had to choose whether it is a heading.
// The paragraph itself is then listed. No ID has this character.
const NewLines = "¶"

// InRow comes there instead if the edit may have left the paragraph's row under the wrong headings.
// It begins with NewLines, so that a node of an earlier build lists the paragraph too.
const InRow = NewLines + NewLines

// EndsSectionKey is "true" in the definition of a paragraph that ended one of a file's sections. So its later parts can be told from the next section.
const EndsSectionKey = "ends_section"

// The keys of a content. An importer may add its own, such as the XML to write.
const (
	KindKey   = "type"
	TextKey   = "text"    // the words of a picture or the like; the first of those that a range had; a piece of a field's code
	TargetKey = "target"  // a bookmark's name, a link's address, a field's code, a control's title, a header's part, or a comment's ID
	SliceKey  = "slice"   // what a note, a header or hidden words hold: see SliceOf
	FileKey   = "file"    // the File whose relationships and notes its XML names. A definition may have this too
	CopyKey   = "copy_of" // the ID of the object or range that this is a copy of, so that its XML has that one's IDs

	HiddenHereKey = "hidden_here" // set on hidden words that did not come in one of this document's files

	LabelKey  = "label"  // a note's own mark, if it is not numbered
	FormatKey = "format" // of a note's number, as in numbering.Level

	// ParagraphKey is the ID of the paragraph at whose start a bookmark lay. While that lives, the bookmark names it.
	ParagraphKey = "paragraph"
	// OpensKey is "true" for markup that belongs with the words after it.
	OpensKey = "opens"

	// PlaceholderKey is "true" for a control that shows a prompt. Words that replace the prompt have its OwnLookKey, a text.Look.
	PlaceholderKey = "placeholder"
	OwnLookKey     = "own_look"

	// TargetLabelKey is the label that a reference's target had at the import, or NoTarget. For a table of contents it is the
	// Fingerprint of its headings. ShortestKey is the shortest form of that label which would do, if the reference read as one.
	TargetLabelKey = "target_label"
	ShortestKey    = "shortest"

	// RepeatsKey is on a reference that was imported with just the words of its bookmark. It has the ID of the object that ends those.
	RepeatsKey = "repeats"
	// AdjoiningKey has the letters and figures that then ran on from either end of those words.
	AdjoiningKey = "adjoining"
	// LockedKey is "true" on a reference in a note, a header or a text box that no editor may bring up to date.
	LockedKey = "locked"

	// EmptiedKey is on a field whose words were all deleted in an older format, which left its markers.
	EmptiedKey = "emptied"

	opensKey, closesKey = "opening", "closing" // a range's markers: see Parts
)

// NoteName is the sheet.NameKey of the notes that are labelled alike.
func NoteName(kind string, hasOwnLabel bool) string { return kind + strconv.FormatBool(hasOwnLabel) }

// BookmarkName is that of the bookmarks which have a TargetKey.
func BookmarkName(target string) string { return "#" + target }

// BoxName is that of the text boxes, and the like, that have references. Only those have a SliceKey.
const BoxName = "box"

// NoTarget is the TargetLabelKey of a reference that its file had already broken.
const NoTarget = "-"

// The kinds of content. Any other is like Markup.
const (
	Footnote  = "footnote"
	Endnote   = "endnote"
	Hidden    = "hidden" // words that Word would not show
	PageBreak = "page_break"
	Picture   = "picture"
	TextBox   = "text_box"
	Equation  = "equation"
	Symbol    = "symbol"
	Embedded  = "object"

	Bookmark = "bookmark" // its start. Its end is Markup
	Markup   = "markup"   // anything else of no width

	// These are ranges. One that an import found with no words is an object, until it has some.
	Link        = "link"
	Control     = "control"
	Field       = "field"
	SimpleField = "simple_field"
	Wrapper     = "wrapper"
	Comment     = "comment"
	Suggestion  = "suggestion" // see PinPrefix

	// These have no place in the text.
	Header = "header"
	Footer = "footer"
)

var shownKinds = []string{Footnote, Endnote, Hidden, PageBreak, Picture, TextBox, Equation, Symbol, Embedded}

// IsShown reports whether a person sees objects of this kind. They are listed while they are Unsure or Loose.
//
// Of the other kinds, a bookmark is listed only when it names no place, and those of IsListedRange when they have no words and
// no place. Markup is never listed. But Loose is also the state of a range that has words: see Hold.
func IsShown(kind string) bool { return slices.Contains(shownKinds, kind) }

// IsListedRange reports whether a person sees ranges of this kind as fields.
func IsListedRange(kind string) bool {
	return kind == Link || kind == Control || kind == Field || kind == SimpleField
}

// IsNote reports whether objects of this kind are numbered.
func IsNote(kind string) bool { return kind == Footnote || kind == Endnote }

// KindOf is that of an object or a range, or "" if the document has never had it.
func KindOf(s *sheet.Sheet, id sheet.ID) string {
	if strings.HasPrefix(string(id), pinIDPrefix) {
		return Suggestion
	}
	return s.Content(id).Get(KindKey)
}

// SliceOf returns what a content holds. The contents of its objects and ranges are the document's, and have no place there.
func SliceOf(content sheet.Props) sheet.Slice {
	slice, _ := sheet.DecodeSlice(content.Get(SliceKey)) // Only Encode writes it, so this fails only if there is none.
	return slice
}

// WithSlice returns a content that holds another slice.
func WithSlice(content sheet.Props, slice sheet.Slice) sheet.Props {
	return content.With(SliceKey, slice.Encode())
}

// Store gives properties the form that a sheet has.
func Store(props property.Props) (stored sheet.Props) {
	for key, value := range props {
		stored = stored.With(key, value)
	}
	return stored
}

// Load undoes Store.
func Load(stored sheet.Props) property.Props {
	if stored == "" {
		return nil
	}
	return maps.Collect(stored.All())
}

// DefOf is the definition that a look or a paragraph's properties began as.
func DefOf(stored text.Look) property.Def {
	def, _ := strconv.ParseInt(stored.Get(DefKey), 36, 64)
	return property.Def(def)
}

// WithDef undoes DefOf.
func WithDef(stored text.Look, def property.Def) text.Look {
	return stored.With(DefKey, encodeDef(def))
}

func encodeDef(def property.Def) string {
	if def == 0 {
		return ""
	}
	return strconv.FormatInt(int64(def), 36)
}

// PathOf gives the containers that hold a paragraph, outermost first.
func PathOf(props sheet.Props) (path []grid.Container) {
	for r := wire.NewReader([]byte(props.Get(PathKey))); len(r.Rest()) > 0 && r.Err() == nil; {
		path = append(path, grid.Container{Kind: grid.ContainerKind(r.Byte()), ID: r.Uint(), Def: property.Def(r.Uint()), Line: r.Uint()})
	}
	return path
}

// EncodePath gives the value of PathKey.
func EncodePath(path []grid.Container) string {
	var w wire.Writer
	for _, c := range path {
		w.Byte(byte(c.Kind))
		w.Uint(c.ID)
		w.Uint(uint64(c.Def))
		w.Uint(c.Line)
	}
	return string(w)
}

// File names one of the files that a document has taken things from. The first is "", and a later one has an ID from Plan.NewID.
type File string

// ParagraphID is that of a file's paragraph, counted from 1. A copy has another, so only one paragraph is ever the file's own.
func (f File) ParagraphID(number int) sheet.ID {
	return sheet.ID(string(f) + "P" + strconv.Itoa(number))
}

// ItemID is that of a file's object or range, by its Order.
func (f File) ItemID(order int) sheet.ID {
	if f == "" {
		return sheet.ID(strconv.Itoa(order))
	}
	return sheet.ID(string(f) + "I" + strconv.Itoa(order))
}

// OrderOf undoes ItemID. It is 0 for an ID that no file gave.
func OrderOf(id sheet.ID) int {
	_, order := splitItemID(id)
	return order
}

func splitItemID(id sheet.ID) (File, int) {
	file, digits, isLater := strings.Cut(string(id), "I")
	if !isLater {
		file, digits = "", file
	}
	order, _ := strconv.Atoi(strings.TrimSuffix(digits, apartSuffix))
	return File(file), order
}

// Around returns the objects of the bookmarks and the wordless ranges that a file had around one object and nothing else, as far as they are still beside it.
func Around(s *sheet.Sheet, id sheet.ID, isBeside func(sheet.ID) bool) (around []sheet.ID) {
	file, order := splitItemID(id)
	for k := 1; k < order && isBeside(file.ItemID(order-k)); k++ {
		start, end := file.ItemID(order-k), file.ItemID(order+k)
		if _, closing := Parts(s.Content(start)); len(closing) > 0 && closing[0].Order == order+k {
			around = append(around, start)
		} else if KindOf(s, start) == Bookmark && KindOf(s, end) == Markup && isBeside(end) {
			around = append(around, start, end)
		} else {
			break
		}
	}
	return around
}

// Source is a paragraph's number in this file, or 0 if it is not one of that file's.
func (f File) Source(mark sheet.Mark) int {
	for id := range mark.IDs() {
		if digits, isOwn := strings.CutPrefix(string(id), string(f)+"P"); isOwn {
			number, _ := strconv.Atoi(digits)
			return number
		}
	}
	return 0
}
