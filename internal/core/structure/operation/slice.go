package operation

import (
	"encoding/base64"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Slice is a sheet.Slice as a client has it. It loses nothing, so a client that sends one back gets just what it was.
type Slice struct {
	Document string `json:"document" jsonschema:"the one that it was taken from"`
	Text     string `json:"text"`
	Runs     []Run  `json:"runs,omitempty" jsonschema:"they cover the text from its start, and the rest has no look"`
	// Paragraphs has one for each \n. A client that makes a slice itself may leave them all out.
	Paragraphs []Paragraph `json:"paragraphs,omitempty" jsonschema:"one for each line end in the text"`
	// Last is the paragraph in which the slice ended. It is not inserted, but set_paragraph takes it.
	Last    *Paragraph        `json:"last,omitzero" jsonschema:"the paragraph in which the slice ended"`
	Objects []Object          `json:"objects,omitempty"`
	Kinds   map[string]string `json:"kinds,omitempty" jsonschema:"of its objects and ranges, by ID"`
}

// Values are a look, or a paragraph's properties. A property's value is a string, such as "true" or "10.5".
// A client passes on the other keys as they are: "def", "in", "doubt", and "@" with the ID of a range.
type Values map[string]string

// Run is some characters with one look.
type Run struct {
	Length int    `json:"length"`
	Look   Values `json:"look,omitempty"`
}

// Paragraph is a sheet.Mark.
type Paragraph struct {
	IDs   []sheet.ID `json:"ids,omitempty" jsonschema:"usually one"`
	Props Values     `json:"props,omitempty"`
	Like  sheet.ID   `json:"like,omitzero" jsonschema:"in an exact request, the paragraph that this one was modelled on"`
}

// Object is one that stays with a character of the slice.
type Object struct {
	ID       sheet.ID   `json:"id"`
	At       int        `json:"at"`
	Side     string     `json:"side" jsonschema:"left or right: which neighbouring character it stays with"`
	Order    int64      `json:"order,omitzero"`
	UnsureBy string     `json:"unsure_by,omitzero" jsonschema:"the edit that left it unsure of its place, if one did"`
	Holds    *HeldSlice `json:"holds,omitzero" jsonschema:"the words of a hidden object"`
}

// HeldSlice is a Slice within another. It has a name of its own, so that their schema has no cycle.
type HeldSlice Slice

var sideNames = [...]string{text.Left: "left", text.Right: "right"}

// SliceOf returns the characters [from, to) of a document with some name.
func SliceOf(s *sheet.Sheet, document string, from, to int) Slice {
	slice := describe(s, document, s.Slice(from, to))
	slice.Last = new(ParagraphOf(s.ParagraphAt(to).Mark))
	for i, o := range slice.Objects {
		if slice.Kinds[string(o.ID)] == vocab.Hidden {
			slice.Objects[i].Holds = new(HeldSlice(describe(s, document, vocab.SliceOf(s.Content(o.ID)))))
		}
	}
	return slice
}

func describe(s *sheet.Sheet, document string, stored sheet.Slice) Slice {
	slice := Slice{Document: document, Text: stored.Text, Kinds: map[string]string{}}
	var previous text.Look
	for words, look := range runsOf(stored) {
		mark, look := look.Split(sheet.FirstKey)
		for range strings.Count(words, "\n") {
			slice.Paragraphs = append(slice.Paragraphs, ParagraphOf(sheet.Mark(mark)))
		}
		if len(slice.Runs) == 0 || look != previous {
			slice.Runs, previous = append(slice.Runs, Run{Look: Values(vocab.Load(look))}), look
		}
		slice.Runs[len(slice.Runs)-1].Length += utf8.RuneCountInString(words)
		for id := range vocab.RangesIn(look) {
			slice.Kinds[string(id)] = vocab.KindOf(s, id)
		}
	}
	for _, o := range stored.Objects {
		slice.Objects = append(slice.Objects, Object{ID: o.ID, At: o.At, Side: sideNames[o.Side], Order: int64(o.Order), UnsureBy: o.By})
		slice.Kinds[string(o.ID)] = vocab.KindOf(s, o.ID)
	}
	return slice
}

// ParagraphOf gives a mark as a client has it.
func ParagraphOf(mark sheet.Mark) Paragraph {
	props := mark.Props()
	props = props.With(vocab.PathKey, base64.RawURLEncoding.EncodeToString([]byte(props.Get(vocab.PathKey))))
	return Paragraph{IDs: slices.Collect(mark.IDs()), Props: Values(vocab.Load(props))}
}

// runsOf yields all of a slice's words, with their looks.
func runsOf(s sheet.Slice) iter.Seq2[string, text.Look] {
	return func(yield func(string, text.Look) bool) {
		rest := s.Text
		for _, run := range s.Runs {
			var words string
			if words, rest = sheet.CutRunes(rest, run.Length); !yield(words, run.Look) {
				return
			}
		}
		if rest != "" {
			yield(rest, "")
		}
	}
}

// restyled returns a slice whose looks a function has changed. That is given each \n by itself.
func restyled(s sheet.Slice, change func(look text.Look, isEnd bool) text.Look) sheet.Slice {
	var runs []text.Run
	add := func(length int, look text.Look) {
		if last := len(runs) - 1; last >= 0 && runs[last].Look == look {
			runs[last].Length += length
		} else {
			runs = append(runs, text.Run{Length: length, Look: look})
		}
	}
	for words, look := range runsOf(s) {
		for line := range strings.Lines(words) {
			line, isEnded := strings.CutSuffix(line, "\n")
			if line != "" {
				add(utf8.RuneCountInString(line), change(look, false))
			}
			if isEnded {
				add(1, change(look, true))
			}
		}
	}
	s.Runs = runs
	return s
}
