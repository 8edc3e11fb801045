package structure

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A note's words are not in the text, and nobody can edit them. So its references keep the words of the import,
// and what they should now read is worked out for each view and each export, as if they stood at the note's mark.

// NoteReference is a field within a note that gives the number of a clause or of another note.
type NoteReference struct {
	At    int // where its words begin in the note's ItemText, in bytes
	Words string
	Code  string
}

// CanFollow reports whether the field is one that may be brought up to date.
func (n NoteReference) CanFollow() bool {
	if len(n.Words) > utf8.UTFMax*numbering.LongestReference || strings.Contains(n.Words, "\n") {
		return false
	}
	f := n.field(Item{}, 0)
	return isNumberReference(&f)
}

func (n NoteReference) field(note Item, index int) Field {
	return Field{
		From: note.At, To: note.At + utf8.RuneCountInString(n.Words), End: note.Order, Kind: "field",
		code: n.Code, imported: Fingerprint(n.Words), inNote: &n, indexInNote: index,
	}
}

// EncodeReferences gives a note's ItemReferences. They must be in order, and not overlap.
func EncodeReferences(all []NoteReference) string {
	var w wire.Writer
	for _, n := range all {
		w.Count(n.At)
		w.Text(n.Words)
		w.Text(n.Code)
	}
	return string(w)
}

// name is that under which an import records what it knows of a field.
func (f *Field) name() string {
	if f.inNote != nil {
		return strconv.Itoa(f.End) + "." + strconv.Itoa(f.indexInNote)
	}
	return strconv.Itoa(f.End)
}

func (d *Document) wordsOf(f *Field) string {
	if f.inNote != nil {
		return f.inNote.Words
	}
	return d.text.Text(f.From, f.To)
}

// fieldsInNotes resolves the references of the notes among some items.
func (d *Document) fieldsInNotes(items []Item) (found []Field) {
	for _, it := range items {
		for i, data := 0, fields(it.Props[ItemReferences]); data != ""; i++ {
			found = append(found, NoteReference{data.int(), data.text(), data.text()}.field(it, i))
		}
	}
	if len(found) > 0 {
		r := d.newResolver()
		for i := range found {
			r.resolve(&found[i])
		}
	}
	return found
}

// Renumbering is a reference within a note that is out of date, with what it should read.
type Renumbering struct {
	NoteReference
	Value string
}

// Renumberings gives those of the notes among some items, by the note's Order.
func (d *Document) Renumberings(items []Item) map[int][]Renumbering {
	byNote := map[int][]Renumbering{}
	for _, f := range d.fieldsInNotes(items) {
		if f.Value != "" {
			byNote[f.End] = append(byNote[f.End], Renumbering{*f.inNote, f.Value})
		}
	}
	return byNote
}

// renumbered gives a note's words as they should now read.
func renumbered(words string, changes []Renumbering) string {
	if len(changes) == 0 {
		return words
	}
	var b strings.Builder
	done := 0
	for _, c := range changes {
		if done <= c.At && c.At <= len(words) && strings.HasPrefix(words[c.At:], c.Words) {
			b.WriteString(words[done:c.At] + c.Value)
			done = c.At + len(c.Words)
		}
	}
	return b.String() + words[done:]
}
