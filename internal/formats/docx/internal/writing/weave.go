package writing

import (
	"cmp"
	"slices"
	"sort"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// A Weave is the sheet that a file has: the agreed one, with all that is pending or hidden written into it.
// Keys of its own in the looks say which characters those are.
type Weave struct {
	*sheet.Plan
	Agreed *read.Document
	Fields []read.Field // of the agreed text

	revisions    []*wordfile.Revision           // that the keys name, by their index
	objects      map[sheet.ID]wordfile.Tracking // of those that are tracked
	restyles     map[int]*wordfile.Restyle      // by the ends of their paragraphs in the agreed text
	held         map[sheet.ID]bool              // the objects that lie among hidden words
	FindsUnseen  bool                           // its pieces say whether Word would hide them
	added        []addition                     // in order
	dropsLastEnd *wordfile.Revision             // see vocab.Tracked
}

const (
	insertedKey = "%i"
	deletedKey  = "%d"
	paintedKey  = "%p" // who would give it other properties,
	paintPrefix = "%=" // and each of those, behind a "="
	replacedKey = "%r" // it is the old text of a reference
	hiddenKey   = "%h"
	addedKey    = "%a" // it is not in the agreed text
)

// UnloggedKey is for the plans that an export only looks at. It differs from the key of an import, which is 0.
const UnloggedKey = 1

// An addition is some characters of a weave that the agreed text lacks.
type addition struct{ from, to, agreedAt int }

// NewWeave has the hidden words of those objects whose content withHidden accepts.
func NewWeave(agreed *read.Document, fields []read.Field, alterations []*Alteration, withHidden func(sheet.Props) bool) *Weave {
	w := &Weave{Plan: sheet.NewPlan(agreed.Sheet, "", UnloggedKey), Agreed: agreed, Fields: fields, objects: map[sheet.ID]wordfile.Tracking{}, restyles: map[int]*wordfile.Restyle{}, held: map[sheet.ID]bool{}}
	w.locateBookmarks()
	for _, a := range alterations {
		if w.markAgreed(a); a.DropsLastEnd && a.To == agreed.Sheet.Len() {
			w.dropsLastEnd = a.by
		}
	}
	for growth := 0; len(alterations) > 0; {
		n := sort.Search(len(alterations), func(i int) bool { return alterations[i].at() > alterations[0].at() })
		growth += w.insert(alterations[:n], alterations[0].at()+growth)
		alterations = alterations[n:]
	}
	w.insertHidden(withHidden)
	if w.Len() > agreed.Sheet.Len() {
		added := 0
		for span := range w.Spans(0, w.Len()) {
			if span.Look.Get(addedKey) != "" {
				w.added = append(w.added, addition{span.From, span.To, span.From - added})
				added += span.To - span.From
			}
		}
	}
	return w
}

// original is the object of the document that one of the weave is, or else that a suggestion would copy.
func (w *Weave) original(id sheet.ID) sheet.ID {
	if w.Agreed.Sheet.Content(id) != "" {
		return id
	}
	return cmp.Or(sheet.ID(w.Content(id).Get(vocab.CopyKey)), id)
}

// locateBookmarks takes those that name a paragraph to where that now is.
func (w *Weave) locateBookmarks() {
	for _, o := range w.Agreed.Sheet.AllObjects() {
		if w.Content(o.ID).Get(vocab.ParagraphKey) == "" {
			continue
		}
		if target, found := w.Agreed.Locate(o); found && (!o.State.IsPlaced() || target.At != o.At) {
			w.SetPlace(o.ID, sheet.Place{State: sheet.Firm, At: target.At, Side: text.Right, Order: o.Order})
		}
	}
}

func (w *Weave) name(by *wordfile.Revision) string {
	w.revisions = append(w.revisions, by)
	return strconv.Itoa(len(w.revisions) - 1)
}

func (w *Weave) named(look text.Look, key string) *wordfile.Revision {
	if i, err := strconv.Atoi(cmp.Or(look.Get(key), "-1")); err == nil && i >= 0 {
		return w.revisions[i]
	}
	return nil
}

func (w *Weave) trackingOf(look text.Look) wordfile.Tracking {
	return wordfile.Tracking{Inserted: w.named(look, insertedKey), Deleted: w.named(look, deletedKey)}
}

func (w *Weave) markAgreed(a *Alteration) {
	if a.by == nil {
		w.markReplaced(a)
		return
	}
	w.delete(Withdrawal{a.From, a.To, a.Removed, a.by}, 0)
	if a.source != nil {
		vocab.Carry(w.Plan, a.source, a.Inserted)
	}
	for _, id := range a.twins {
		w.SetPlace(id, sheet.Place{State: sheet.Gone})
	}
	if a.restyle != nil {
		w.restyles[a.restyle.End] = a.restyle
	}
	for _, paint := range a.paints {
		w.Paint(paint.From, paint.To, paintedKey, w.name(a.by))
		w.Paint(paint.From, paint.To, paintPrefix+paint.Key, "="+paint.Value)
	}
}

// markReplaced leaves out the old words of a reference, but for those that a suggestion to change it would keep. That inserts them.
func (w *Weave) markReplaced(a *Alteration) {
	a.Inserted = sheet.Words(a.Inserted.Text, w.LookAt(a.From)) // With any formatting that is suggested.
	if len(a.changes) == 0 {
		w.Paint(a.From, a.To, replacedKey, "true")
		return
	}
	w.Paint(a.From, a.To, insertedKey, w.name(a.changes[0].by))
	for _, c := range a.changes {
		w.Paint(max(a.From, c.From), min(a.To, c.To), replacedKey, "true")
	}
}

func (w *Weave) delete(d Withdrawal, shift int) {
	if d.From < d.To && shift+d.To <= w.Len() {
		w.Paint(shift+d.From, shift+d.To, deletedKey, w.name(d.by))
	}
	for _, id := range d.Removed {
		w.objects[id] = wordfile.Tracking{Inserted: w.objects[id].Inserted, Deleted: d.by}
	}
}

// insert is for all the alterations that end at one offset. It returns how many characters it has added.
func (w *Weave) insert(alterations []*Alteration, at int) (added int) {
	var changes []vocab.Tracked
	for _, a := range alterations {
		if a.Inserted.Text != "" || len(a.Inserted.Objects) > 0 {
			changes = append(changes, a.Tracked)
		}
	}
	if len(changes) == 0 {
		return 0
	}
	vocab.InsertAll(w.Plan, at, changes...)
	for _, a := range alterations {
		w.markAdded(at+added, a.Inserted, wordfile.Tracking{Inserted: a.by})
		for _, d := range a.Withdrawn {
			w.delete(d, at+added)
		}
		added += a.Inserted.Len()
	}
	return added
}

func (w *Weave) markAdded(at int, added sheet.Slice, t wordfile.Tracking) {
	end := at + added.Len()
	w.Paint(at, end, addedKey, "true")
	if t.Inserted != nil {
		w.Paint(at, end, insertedKey, w.name(t.Inserted))
	}
	if t.Deleted != nil {
		w.Paint(at, end, deletedKey, w.name(t.Deleted))
	}
	for _, o := range added.Objects {
		w.objects[o.ID] = t
	}
}

// insertHidden puts in the place of each such object the words that it holds.
func (w *Weave) insertHidden(isWanted func(sheet.Props) bool) {
	objects := slices.DeleteFunc(w.Objects(0, w.Len()), func(o sheet.Object) bool {
		return vocab.KindOf(w.Sheet, o.ID) != vocab.Hidden || !isWanted(w.Content(o.ID))
	})
	for growth := 0; len(objects) > 0; {
		n := sort.Search(len(objects), func(i int) bool { return objects[i].At > objects[0].At })
		held := make([]vocab.Tracked, n)
		for i, o := range objects[:n] {
			held[i] = vocab.Tracked{Inserted: vocab.SliceOf(w.Content(o.ID)), Order: o.Order}
			w.SetPlace(o.ID, sheet.Place{State: sheet.Gone})
		}
		vocab.InsertAll(w.Plan, objects[0].At+growth, held...)
		for i, o := range objects[:n] {
			w.markAdded(o.At+growth, held[i].Inserted, w.objects[o.ID])
			w.Paint(o.At+growth, o.At+growth+held[i].Inserted.Len(), hiddenKey, "true")
			growth += held[i].Inserted.Len()
			for _, object := range held[i].Inserted.Objects {
				w.held[object.ID] = true
			}
		}
		objects = objects[n:]
	}
}

// AgreedOffset is where one of the weave's lies in the agreed text.
func (w *Weave) AgreedOffset(at int) int {
	i := sort.Search(len(w.added), func(i int) bool { return w.added[i].from > at })
	if i == 0 {
		return at
	}
	return w.added[i-1].agreedAt + max(0, at-w.added[i-1].to)
}

// behind is the offset in the weave that follows a character of the agreed text.
func (w *Weave) behind(char int) int {
	i := sort.Search(len(w.added), func(i int) bool { return w.added[i].agreedAt > char })
	if i == 0 {
		return char + 1
	}
	return w.added[i-1].to + char - w.added[i-1].agreedAt + 1
}
