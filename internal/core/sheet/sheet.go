// Package sheet reads a version of a document as a sheet, and plans edits as the sheet that they are to leave.
// It knows how structure is stored, and not what it means: styles, numbers and tables belong to the packages above.
//
// A sheet has three parts, and none of them depends on a deleted character:
//
//	look       each character's values, by key. Formatting, links, fields and comments are keys
//	paragraph  a line, whose \n has its mark: its ID and its properties (paragraph.go)
//	object     a thing of no width, such as a footnote. It has an ID, and one place or none (object.go)
//
// A Slice is a range of a sheet. A Plan starts from a sheet and is changed step by step, and Emit then gives the
// difference as an edit. So the log holds values, and no replay has to guess them.
package sheet

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Source is one version of a text, with its values. Ranges are clamped to the text.
type Source interface {
	Len() int
	Text(from, to int) string
	// Runs covers a range exactly.
	Runs(from, to int) iter.Seq[text.Run]
	// Pins yields those of PinKind with from <= At <= to.
	Pins(from, to int) iter.Seq[text.PlacedPin]
	Heads(key string) []text.Head
	// Registers yields those whose keys have a prefix, in the keys' order.
	Registers(prefix string) iter.Seq2[string, []text.Head]
}

// Sheet reads what it needs when it is asked, and is for one goroutine.
type Sheet struct {
	source Source
	pins   pinIndex
	shown  func(text.Look) text.Look // see Plan.Showing

	foreseen []FirstMark // see Foreseeing
}

// Open reads nothing yet.
func Open(source Source) *Sheet { return &Sheet{source: source} }

// Empty is the sheet of a new document. A plan on it builds a document in memory.
func Empty() *Sheet { return Open(nothing{}) }

// Len is the number of code points in the text.
func (s *Sheet) Len() int { return s.source.Len() }

// Text returns a range of the flat text.
func (s *Sheet) Text(from, to int) string { return s.source.Text(from, to) }

// Span is a range of characters with one look.
type Span struct {
	From, To int
	Look     text.Look
}

// Spans yields the looks of a range, without the paragraphs' marks. Neighbours differ.
func (s *Sheet) Spans(from, to int) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		span := Span{From: max(from, 0), To: max(from, 0)}
		for run := range s.source.Runs(from, to) {
			look := s.lookOf(run.Look)
			if look != span.Look && span.From < span.To {
				if !yield(span) {
					return
				}
				span.From = span.To
			}
			span.To, span.Look = span.To+run.Length, look
		}
		if span.From < span.To {
			yield(span)
		}
	}
}

// LookAt is that of one character, without a paragraph's mark. There is none beyond the text.
func (s *Sheet) LookAt(at int) text.Look {
	return s.lookOf(s.storedLook(at))
}

func (s *Sheet) lookOf(stored text.Look) text.Look {
	_, look := splitMark(stored)
	if s.shown != nil && look != "" {
		return s.shown(look)
	}
	return look
}

func (s *Sheet) storedLook(at int) text.Look {
	for run := range s.source.Runs(at, at+1) {
		return run.Look
	}
	return ""
}

// Value is that of one of the document's own registers, such as a definition of a style.
func (s *Sheet) Value(key string) string { return valueOf(s.source.Heads(valuePrefix + key)) }

// Values yields the document's own registers whose keys have a prefix, in the keys' order.
func (s *Sheet) Values(prefix string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for key, heads := range s.source.Registers(valuePrefix + prefix) {
			if value := valueOf(heads); value != "" && !yield(key[len(valuePrefix):], value) {
				return
			}
		}
	}
}

// RivalValues gives all that concurrent edits have left in one of the document's own registers, but for the empty.
func (s *Sheet) RivalValues(key string) []string { return valuesOf(s.source.Heads(valuePrefix + key)) }

// AllRivalValues is Values with those.
func (s *Sheet) AllRivalValues(prefix string) iter.Seq2[string, []string] {
	return func(yield func(string, []string) bool) {
		for key, heads := range s.source.Registers(valuePrefix + prefix) {
			if !yield(key[len(valuePrefix):], valuesOf(heads)) {
				return
			}
		}
	}
}

func valuesOf(heads []text.Head) (values []string) {
	for _, head := range heads {
		if head.Value != "" {
			values = append(values, head.Value)
		}
	}
	return values
}

// The keys of the text's registers. They are part of the stored format.
const (
	endKey         = "end" // the mark of the last paragraph, which has no \n
	placePrefix    = "l/"  // and an object's ID
	namePrefix     = "n/"  // and the hash of a content's NameKey, "/", and its ID
	contentPrefix  = "o/"  // and an object's ID
	propertyPrefix = "p/"  // and a paragraph's ID, "/", and the name of a property that has been set since it was made
	valuePrefix    = "v/"  // and any key
)

func valueOf(heads []text.Head) string {
	if len(heads) == 0 {
		return ""
	}
	return heads[0].Value
}

type nothing struct{}

func (nothing) Len() int                               { return 0 }
func (nothing) Text(int, int) string                   { return "" }
func (nothing) Runs(int, int) iter.Seq[text.Run]       { return func(func(text.Run) bool) {} }
func (nothing) Pins(int, int) iter.Seq[text.PlacedPin] { return func(func(text.PlacedPin) bool) {} }
func (nothing) Heads(string) []text.Head               { return nil }
func (nothing) Registers(string) iter.Seq2[string, []text.Head] {
	return func(func(string, []text.Head) bool) {}
}
