package operation

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// patched is what the operations on objects and fields need of the text with the patches applied. It is read once for them all,
// since none of them moves a character.
type patched struct {
	*read.Document
	fields    map[sheet.ID][]read.Field
	objects   map[sheet.ID]sheet.Place // they keep this up to date
	hidden    map[string]sheet.Span
	citations []read.Item // nil until they are needed
	lines     map[string]read.Item
}

func (p *planner) current() *patched {
	if p.patched != nil {
		return p.patched
	}
	d := &patched{Document: read.Open(p.Sheet), fields: map[sheet.ID][]read.Field{}, objects: map[sheet.ID]sheet.Place{}, hidden: map[string]sheet.Span{}}
	for _, f := range d.AllFields() {
		d.fields[f.ID] = append(d.fields[f.ID], f)
	}
	for _, o := range p.AllObjects() {
		d.objects[o.ID] = o.Place
	}
	for _, words := range d.HiddenWords() {
		d.hidden[read.HiddenID(words)] = words
	}
	d.lines = map[string]read.Item{}
	for _, it := range d.LinesToCheck() {
		d.lines[it.ID] = it
	}
	p.patched = d
	return d
}

func (p *planner) setPlace(id sheet.ID, place sheet.Place) {
	p.current().objects[id] = place
	p.SetPlace(id, place)
}

func errNoSuch(id string) error {
	return problem.New(problem.OutOfRange, "the text at base has no object %.40q: read its structure, or the list to check, again", id)
}

// remove passes over an object that this request's patches have taken.
func (p *planner) remove(name string) error {
	d, id := p.current(), sheet.ID(name)
	if words, found := d.hidden[name]; found {
		p.splices = append(p.splices, splice{from: words.From, to: words.To})
		return nil
	}
	if _, found := d.lines[name]; found {
		return problem.New(problem.OutOfRange, "%.40q is some paragraphs: confirm them, or delete their words", name)
	}
	kind := vocab.KindOf(p.Sheet, id)
	isThere := d.fields[id] != nil || d.objects[id].State != sheet.Gone || p.Base().Place(id).State != sheet.Gone || p.request.Undo
	if !isThere || !vocab.IsShown(kind) && !vocab.IsListedRange(kind) && kind != vocab.Bookmark {
		return errNoSuch(name)
	}
	p.unlink(id)
	return nil
}

// unlink leaves the words of a link or a field as plain text.
func (p *planner) unlink(id sheet.ID) {
	for _, f := range p.current().fields[id] {
		p.tag(f, "")
	}
	delete(p.patched.fields, id)
	p.setPlace(id, sheet.Place{State: sheet.Gone})
}

func (p *planner) tag(f read.Field, value string) {
	p.work += f.To - f.From + len(p.Content(f.Note))
	f.Retag(p.Plan, value)
}

// confirm takes an item off the list, as it is. It does nothing to one that is not on it.
func (p *planner) confirm(name string) error {
	d, id := p.current(), sheet.ID(name)
	if words, found := d.hidden[name]; found {
		return p.hide(words.From, words.To)
	}
	if it, found := d.lines[name]; found {
		return p.confirmLines(it)
	}
	p.SetValue(vocab.RemovedPrefix+name, "")
	if d.fields[id] != nil {
		p.confirmField(id)
		return nil
	}
	place := d.objects[id]
	switch {
	case place.State == sheet.Gone:
		return errNoSuch(name)
	case place.State == sheet.Loose:
		return problem.New(problem.OutOfRange, "%.40q has no place to confirm: place it, or remove it", name)
	case place.State == sheet.Unsure:
		place.State = sheet.Firm
		p.setPlace(id, place)
	}
	if content := p.Content(id); !vocab.IsNote(content.Get(vocab.KindKey)) && content.Get(vocab.KindKey) != vocab.Bookmark {
		read.ConfirmUnrecorded(p.Plan, name) // It may have been listed as a doubt.
	}
	p.SetContent(id, vocab.Settled(p.Sheet, p.Content(id))) // This settles any rivals.
	return nil
}

// confirmField has a reference follow its target again. But words that a person typed are never overwritten, so
// they become plain text unless they give the target's number.
func (p *planner) confirmField(id sheet.ID) {
	d := p.current()
	for _, f := range d.fields[id] {
		if f.Reason == read.Retyped && !f.ReadsRight() {
			p.unlink(id)
			return
		}
		if f.IsContents() {
			p.work += p.Len() + workPerThing*len(d.Paragraphs())
		}
		if f.Reason != "" || f.IsContents() || f.IsNew() {
			p.tag(f, d.CheckedTag(f, "").Encode())
		}
		if target, isUnsure := f.Doubt(); isUnsure {
			p.SetProperty(p.lineAt(target.At).From, vocab.DoubtKey, "")
			if place := d.objects[target.Bookmark.ID]; place.State == sheet.Unsure {
				place.State = sheet.Firm
				p.setPlace(target.Bookmark.ID, place)
			}
		}
	}
}

func (p *planner) place(op Operation) error {
	d, id := p.current(), sheet.ID(op.ID)
	if it, found := d.lines[op.ID]; found {
		return p.placeLines(it, op)
	}
	content := p.Content(id)
	kind := content.Get(vocab.KindKey)
	switch fields := d.fields[id]; {
	case op.Side != "" && !slices.Contains(sideNames[:], op.Side):
		return problem.New(problem.BadRequest, "an object's side must be left or right")
	case fields != nil && fields[0].Reason == read.Broken:
		return p.placeTarget(fields[0], op.At)
	case fields != nil:
		return problem.New(problem.OutOfRange, "%.40q has its words, and moves with those", op.ID)
	case vocab.IsListedRange(kind) && op.From < op.To:
		p.placeRange(id, op.From, op.To)
	case vocab.IsListedRange(kind) && content.Get(vocab.TextKey) != "" && !d.objects[id].State.IsPlaced():
		return problem.New(problem.BadRequest, "a link or a field is placed on words: give from and to")
	case kind == vocab.Bookmark && op.Side == "":
		p.placeBookmark(id, op.At)
	case content == "" || !canBeObject(content):
		return errNoSuch(op.ID)
	default:
		p.placeObject(id, op)
	}
	return nil
}

// placeObject takes along the bookmarks and the links that hold nothing else, since a reference finds a note by its bookmark.
func (p *planner) placeObject(id sheet.ID, op Operation) {
	was := p.current().objects[id]
	place := sheet.Place{State: sheet.Firm, At: op.At, Side: text.Left, Order: vocab.OrderOf(id)}
	if op.Side == sideNames[text.Right] || op.Side == "" && p.isLineStart(op.At) {
		place.Side = text.Right
	}
	if op.Order != nil {
		place.Order = int(*op.Order)
	} else if was.State.IsPlaced() {
		place.Order = was.Order
	}
	isBeside := func(other sheet.ID) bool {
		is := p.patched.objects[other]
		return is.State != sheet.Gone && is.State.IsPlaced() == was.State.IsPlaced() && is.At == was.At
	}
	for _, companion := range vocab.Around(p.Sheet, id, isBeside) {
		beside := place
		beside.Order += vocab.OrderOf(companion) - vocab.OrderOf(id)
		p.setPlace(companion, beside)
	}
	p.setPlace(id, place)
}

func (p *planner) placeBookmark(id sheet.ID, at int) {
	p.nameParagraph(id, at)
	p.setPlace(id, sheet.Place{State: sheet.Firm, At: at, Side: text.Right, Order: vocab.OrderOf(id)})
}

// nameParagraph has a bookmark that is to be at a paragraph's start name that paragraph.
func (p *planner) nameParagraph(id sheet.ID, at int) {
	var names sheet.ID
	if p.lineAt(at).From == at {
		names = vocab.NameParagraph(p.Plan, at)
	}
	p.SetContent(id, p.Content(id).With(vocab.ParagraphKey, string(names)))
}

// placeTarget mends a broken reference, and all the others with its bookmark. They then name the clause that has an offset, or the note there.
func (p *planner) placeTarget(f read.Field, at int) error {
	id, found := p.bookmarkNamed(f.Bookmark())
	if !found {
		return problem.New(problem.OutOfRange, "this document has never had the bookmark that %.40q names: confirm the reference, or remove it", f.ID)
	}
	if numbering.VerbOf(vocab.CodeOf(p.Content(f.ID))) != "NOTEREF" {
		p.placeBookmark(id, p.lineAt(at).From)
		return nil
	}
	for _, o := range p.Objects(at, at) {
		if vocab.IsNote(vocab.KindOf(p.Sheet, o.ID)) {
			p.setPlace(id, sheet.Place{State: sheet.Firm, At: at, Side: o.Side, Order: o.Order - 1})
			return nil
		}
	}
	return problem.New(problem.OutOfRange, "%.40q refers to a note, and there is none at %d", f.ID, at)
}

func (p *planner) bookmarkNamed(name string) (id sheet.ID, found bool) {
	for _, other := range p.Named(vocab.BookmarkName(name)) {
		p.work += workPerThing
		if !p.patched.objects[id].State.IsPlaced() {
			id, found = other, true
		}
	}
	return id, found
}

// placeRange gives a link or a field new words. A reference is then as if retyped, unless they are those that it had.
func (p *planner) placeRange(id sheet.ID, from, to int) {
	tag := vocab.Tag{Order: vocab.OrderOf(id)}
	if content := p.Content(id); content.Get(vocab.KindKey) != vocab.Link {
		tag.Words = vocab.Fingerprint(content.Get(vocab.TextKey))
	}
	p.Paint(from, to, vocab.RangeKey(id), tag.Encode())
	p.setPlace(id, sheet.Place{State: sheet.Loose, By: vocab.NoEdit})
	p.patched.fields[id] = []read.Field{{ID: id, From: from, To: to}}
}

// updateReferences writes what each should read into the text. One in a note keeps the words of its file, by which an export finds it.
// It is only marked as checked, so that it is shown corrected even if the file had it wrong.
func (p *planner) updateReferences() {
	end := p.Len() // where the last that was written begins
	for _, f := range slices.Backward(p.base.AllFields()) {
		switch value := f.Update(); {
		case value == "" || strings.Contains(value, "\n"):
		case f.Note != "":
			f.Retag(p.Plan, p.base.CheckedTag(f, "").Encode())
		case f.To <= end:
			end = f.From
			p.reword(f, value)
		}
	}
}

func (p *planner) reword(f read.Field, value string) {
	objects := p.ObjectsOn(f.From, f.To)
	p.Replace(f.From, f.To, sheet.Words(value, p.LookAt(f.From).With(vocab.RangeKey(f.ID), p.base.CheckedTag(f, value).Encode())))
	for _, o := range objects {
		if o.At > f.From {
			o.At, o.Side = f.From+utf8.RuneCountInString(value), text.Left
		}
		p.SetPlace(o.ID, o.Place)
	}
}
