package read

import (
	"sort"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// landmarks are the objects that matter far from where they are: notes, which are counted, and bookmarks.
type landmarks struct {
	notes     []sheet.Object // in the text's order
	labels    map[sheet.ID]string
	bookmarks map[string]sheet.Object // by name. Of several, the last in the text
	loose     map[string]sheet.Object // likewise; nil until one is missed
	hasRules  bool                    // for numbering its notes
}

func (d *Document) allLandmarks() *landmarks {
	if d.landmarks != nil {
		return d.landmarks
	}
	l := &landmarks{labels: map[sheet.ID]string{}, bookmarks: map[string]sheet.Object{}}
	counter := vocab.NoteCounter{Sections: d.Sections()}
	l.hasRules = len(counter.Sections) > 0
	for _, o := range d.Sheet.Objects(0, d.Sheet.Len()) {
		content := d.Sheet.Content(o.ID)
		if kind := content.Get(vocab.KindKey); kind == vocab.Bookmark {
			l.bookmarks[content.Get(vocab.TargetKey)] = o
		} else if vocab.IsNote(kind) {
			l.notes = append(l.notes, o)
			l.labels[o.ID] = counter.Next(o.At, kind, content.Get(vocab.LabelKey), content.Get(vocab.FormatKey))
		}
	}
	d.landmarks = l
	return l
}

func (d *Document) noteLabel(id sheet.ID, kind string) string {
	if !vocab.IsNote(kind) {
		return ""
	}
	return d.allLandmarks().labels[id]
}

// Target is where a bookmark is.
type Target struct {
	Bookmark sheet.Object // as it is stored
	At       int
	// IsUnsure means that a plain edit, By, had to choose its place or its paragraph's line.
	IsUnsure bool
	By       string
}

// Target finds a bookmark by its name.
func (d *Document) Target(name string) (t Target, found bool) {
	l := d.allLandmarks()
	o, found := l.bookmarks[name]
	if !found && l.loose == nil {
		l.loose = map[string]sheet.Object{}
		for _, o := range d.Sheet.AllObjects() {
			if content := d.Sheet.Content(o.ID); o.State == sheet.Loose && content.Get(vocab.KindKey) == vocab.Bookmark {
				l.loose[content.Get(vocab.TargetKey)] = o
			}
		}
	}
	if !found {
		o, found = l.loose[name]
	}
	if !found || name == "" {
		return Target{}, false
	}
	return d.Locate(o)
}

// Locate says where a bookmark is to be shown and exported. A clause's is at the start of its paragraph, unless it has a place within that.
func (d *Document) Locate(bookmark sheet.Object) (t Target, found bool) {
	t = Target{Bookmark: bookmark, At: bookmark.At}
	line, id := d.ParagraphAt(bookmark.At), sheet.ID(d.Sheet.Content(bookmark.ID).Get(vocab.ParagraphKey))
	isPlaced := bookmark.State.IsPlaced()
	namesLine := isPlaced && line.Has(id)
	if !namesLine && id != "" {
		if own, isLiving := d.Find(id); isLiving {
			t.At, line, namesLine = own.From, own, true
		}
	}
	if !namesLine && bookmark.State == sheet.Unsure {
		t.IsUnsure, t.By = true, bookmark.By
	} else if doubt := line.Props().Get(vocab.DoubtKey); doubt != "" {
		t.IsUnsure, t.By = true, doubt
	}
	return t, namesLine || isPlaced
}

// noteOf gives the label of the note that a bookmark holds, or "".
func (d *Document) noteOf(bookmark sheet.Object) string {
	notes := d.allLandmarks().notes
	i := sort.Search(len(notes), func(i int) bool { return sheet.InTextOrder(notes[i], bookmark) > 0 })
	if !bookmark.State.IsPlaced() || i == len(notes) || notes[i].At != bookmark.At {
		return ""
	}
	return d.landmarks.labels[notes[i].ID]
}
