package read

import (
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// landmarks are the objects that matter far from where they are: notes, which are counted, and bookmarks.
type landmarks struct {
	notes     []note                // those that are placed, in the text's order
	hasRules  bool                  // for numbering the notes
	bookmarks map[string][]sheet.ID // by name. Only those that are asked for are looked up
}

func (d *Document) allLandmarks() *landmarks {
	if d.landmarks != nil {
		return d.landmarks
	}
	l := &landmarks{bookmarks: map[string][]sheet.ID{}}
	for _, kind := range []string{vocab.Footnote, vocab.Endnote} {
		for _, id := range d.Sheet.Named(vocab.NoteName(kind, true)) {
			l.notes = append(l.notes, d.noteWith(id, d.Sheet.Content(id)))
		}
		var first sheet.Props // has the format of them all
		for _, id := range d.Sheet.Named(vocab.NoteName(kind, false)) {
			if first == "" {
				first = d.Sheet.Content(id)
			}
			l.notes = sheet.Append(l.notes, d.noteWith(id, first))
		}
	}
	l.notes = slices.DeleteFunc(l.notes, func(n note) bool { return !n.State.IsPlaced() })
	slices.SortFunc(l.notes, func(a, b note) int { return sheet.InTextOrder(a.Object, b.Object) })
	counter := vocab.NoteCounter{Sections: d.Sections()}
	for i, n := range l.notes {
		l.notes[i].label = counter.Next(n.At, n.content.Get(vocab.KindKey), n.content.Get(vocab.LabelKey), n.content.Get(vocab.FormatKey))
	}
	l.hasRules, d.landmarks = len(counter.Sections) > 0, l
	return l
}

func (d *Document) noteWith(id sheet.ID, content sheet.Props) note {
	return note{Object: sheet.Object{ID: id, Place: d.Sheet.Place(id)}, content: content}
}

type note struct {
	sheet.Object
	content sheet.Props
	label   string
}

// Target is where a bookmark is.
type Target struct {
	Bookmark sheet.Object // as it is stored
	At       int
	// IsUnsure means that a plain edit, By, had to choose its place or its paragraph's line.
	IsUnsure bool
	By       string
}

// Target finds a bookmark by its name. Of several, it takes the last in the text.
func (d *Document) Target(name string) (t Target, found bool) {
	if name == "" {
		return t, false
	}
	ids, isKnown := d.allLandmarks().bookmarks[name]
	if !isKnown {
		ids = d.Sheet.Named(vocab.BookmarkName(name))
		d.landmarks.bookmarks[name] = ids
	}
	for _, id := range ids {
		bookmark := sheet.Object{ID: id, Place: d.Sheet.Place(id)}
		if other, isThere := d.Locate(bookmark); isThere && (!found || sheet.InTextOrder(t.Bookmark, bookmark) < 0) {
			t, found = other, true
		}
	}
	if len(ids) > 1 && found {
		d.landmarks.bookmarks[name] = []sheet.ID{t.Bookmark.ID}
	} else if len(ids) > 1 {
		d.landmarks.bookmarks[name] = nil
	}
	return t, found
}

// Locate says where a bookmark is to be shown and exported. A clause's is at the start of its paragraph, unless it has a place within that,
// or is firmly at the start of a line that an edit has made: a join and a split can leave the ID with the wrong part, but not the bookmark on the wrong letter.
func (d *Document) Locate(bookmark sheet.Object) (t Target, found bool) {
	if bookmark.State == sheet.Gone {
		return t, false
	}
	t = Target{Bookmark: bookmark, At: bookmark.At}
	line, id := d.ParagraphAt(bookmark.At), sheet.ID(d.Content(bookmark.ID).Get(vocab.ParagraphKey))
	isPlaced := bookmark.State.IsPlaced()
	namesLine := isPlaced && line.Has(id) || bookmark.State == sheet.Firm && bookmark.At == line.From && vocab.File("").Source(line.Mark) == 0
	if !namesLine && id != "" {
		if own, isLiving := d.Find(id); isLiving {
			t.At, line, namesLine = own.From, own, true
		}
	}
	if bookmark.State == sheet.Unsure && (!namesLine || d.beginsWithAnotherClause(line, id)) {
		t.IsUnsure, t.By = true, bookmark.By
	} else if doubt := doubtOfLine(line); doubt != "" {
		t.IsUnsure, t.By = true, doubt
	}
	return t, namesLine || isPlaced
}

// beginsWithAnotherClause is true of a line that a join has made of two, while the bookmark of the first is still at its start.
func (d *Document) beginsWithAnotherClause(line sheet.Paragraph, own sheet.ID) bool {
	return slices.ContainsFunc(d.Sheet.Objects(line.From, line.From), func(o sheet.Object) bool {
		named := sheet.ID(d.Sheet.Content(o.ID).Get(vocab.ParagraphKey))
		return named != "" && named != own && o.State == sheet.Firm
	})
}

// noteOf gives the label of a note, or of the note that a bookmark holds, or "".
func (d *Document) noteOf(o sheet.Object) string {
	notes := d.allLandmarks().notes
	i := sort.Search(len(notes), func(i int) bool { return sheet.InTextOrder(notes[i].Object, o) >= 0 })
	if !o.State.IsPlaced() || i == len(notes) || notes[i].At != o.At {
		return ""
	}
	return notes[i].label
}
