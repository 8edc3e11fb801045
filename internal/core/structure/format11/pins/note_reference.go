package pins

import (
	"strconv"
	"unicode/utf8"
)

// A note's words are not in the text, and nobody can edit them. So its references keep the words of the import,
// and what they should now read is worked out for each view and each export, as if they stood at the note's mark.

// NoteReference is a field within a note that gives the number of a clause or of another note.
type NoteReference struct {
	At    int // where its words begin in the note's ItemText, in bytes
	Words string
	Code  string
}

func (n NoteReference) field(note Item, index int) Field {
	return Field{
		From: note.At, To: note.At + utf8.RuneCountInString(n.Words), End: note.Order, Kind: "field",
		code: n.Code, imported: Fingerprint(n.Words), inNote: &n, indexInNote: index,
	}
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
