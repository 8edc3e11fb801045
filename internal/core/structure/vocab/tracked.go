package vocab

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Tracked is what accepting a file's tracked change does, besides deleting its words. It may have no words at all, as when it adds a note.
type Tracked struct {
	Inserted sheet.Slice
	// Removed are the objects and the ranges that it deletes.
	Removed []sheet.ID
	// Order ranks the insertion among the objects at its place, so that changes may be accepted in any order.
	Order int
	// Part is set if it lies in a note or a header. It then does nothing else.
	Part *PartChange
	// DropsLastEnd is for a change at the text's end, which writes all its own ends. The last paragraph, which has no \n, then goes.
	DropsLastEnd bool
}

const (
	hasPart = 1 << iota
	dropsLastEnd
)

// Encode returns the form in which it is stored.
func (t Tracked) Encode() string {
	var w wire.Writer
	w.Text(t.Inserted.Encode())
	w.Int(int64(t.Order))
	var flags byte
	if t.Part != nil {
		flags |= hasPart
	}
	if t.DropsLastEnd {
		flags |= dropsLastEnd
	}
	if w.Byte(flags); t.Part != nil {
		for _, name := range []string{string(t.Part.Holder), t.Part.Suggestion, t.Part.On, t.Part.WithMark} {
			w.Text(name)
		}
	}
	for _, id := range t.Removed {
		w.Text(string(id))
	}
	return string(w)
}

// DecodeTracked undoes Encode.
func DecodeTracked(encoded string) (t Tracked, err error) {
	r := wire.NewReader([]byte(encoded))
	t.Inserted, err = sheet.DecodeSlice(r.Text())
	t.Order = int(r.Int())
	flags := r.Byte()
	if t.DropsLastEnd = flags&dropsLastEnd != 0; flags&hasPart != 0 {
		t.Part = &PartChange{sheet.ID(r.Text()), r.Text(), r.Text(), r.Text()}
	}
	for len(r.Rest()) > 0 && r.Err() == nil {
		t.Removed = append(t.Removed, sheet.ID(r.Text()))
	}
	return t, cmp.Or(err, r.Err())
}

// Accept makes the change, whose own words are now the characters [from, to). The objects among those stay, unless it removes them.
// But a bookmark goes with its paragraph, as it does in Word.
func (t Tracked) Accept(p *sheet.Plan, from, to int) {
	if t.Part != nil {
		t.Part.SetAccepted(p, true)
		return
	}
	lastEnd := from + utf8.RuneCountInString(textUpToLastEnd(p.Text(from, to)))
	gone := map[sheet.ID]bool{}
	for _, id := range t.Removed {
		gone[id] = true
	}
	objects := slices.DeleteFunc(p.Objects(from, to), func(o sheet.Object) bool {
		if content := p.Content(o.ID); content.Get(KindKey) == Bookmark && from <= o.Char() && o.Char() < lastEnd {
			// One at the very start may be that of a paragraph whose insertion is still pending.
			gone[o.ID] = gone[o.ID] || o.At > from || p.ParagraphAt(from).Has(sheet.ID(content.Get(ParagraphKey)))
		}
		return gone[o.ID]
	})
	for i, o := range objects {
		if from < o.At && o.At < to && IsShown(KindOf(p.Sheet, o.ID)) && p.Content(o.ID).Get(MadeKey) != "" {
			objects[i].State, objects[i].By = sheet.Unsure, "" // We have put it on words that they delete, so it may be about nothing now.
		}
	}
	keepAhead(objects, to, t.Order)
	reworded := rewordedReferences(p.Sheet, p.Sheet, from, to)
	p.Replace(from, to, sheet.Slice{})
	insertAmong(p, from, objects, t)
	keepsLastLine := func(o sheet.Object) bool { // One that has been put there since keeps its paragraph, as words would.
		kind := KindOf(p.Sheet, o.ID)
		return !gone[o.ID] && IsShown(kind) && kind != Hidden
	}
	if end := p.Len(); t.DropsLastEnd && p.ParagraphAt(end).From == end && from+t.Inserted.Len() == end && !slices.ContainsFunc(p.Objects(end, end), keepsLastLine) {
		p.SetMark(p.Len(), "")
	}
	Hold(p, t.Inserted)
	for id, isGone := range gone {
		if isGone {
			p.SetPlace(id, sheet.Place{State: sheet.Gone})
		}
	}
	RereadCode(p, from)
	RereadCode(p, from+t.Inserted.Len())

	// The file had its references in both wordings, so those that followed their clauses go on doing so.
	for _, r := range rewordedReferences(p.Sheet, p.Sheet, from, from+t.Inserted.Len()) {
		if !slices.ContainsFunc(reworded, func(was Range) bool { return was.ID == r.ID }) {
			p.Paint(r.From, r.To, RangeKey(r.ID), r.Tag.Encode())
		}
	}
}

// keepAhead ranks the objects that lie before an offset below an Order, and below all that follow them. A file shows them before the new words.
func keepAhead(objects []sheet.Object, at, order int) {
	for i, o := range slices.Backward(objects) {
		if o.At < at {
			objects[i].Order = min(o.Order, order-1)
		}
		order = min(order, objects[i].Order)
	}
}

// rewordedReferences returns those, in the paragraphs of a range, whose other words are not as recorded. Their tags have the present Setting.
// The document has the contents, as for Items.
func rewordedReferences(s, document *sheet.Sheet, from, to int) (reworded []Range) {
	for line := range s.Paragraphs(from, to) {
		references := slices.DeleteFunc(Ranges(s, line.From, line.To), func(r Range) bool { return !GivesNumber(CodeOf(document.Content(r.ID))) })
		if len(references) == 0 {
			continue
		}
		setting := Fingerprint(OtherWords(s.Text(line.From, line.To), line.From, references))
		for _, r := range references {
			if r.Setting != setting {
				r.Setting = setting
				reworded = append(reworded, r)
			}
		}
	}
	return reworded
}

func textUpToLastEnd(words string) string { return words[:strings.LastIndexByte(words, '\n')+1] }

// InsertAll only adds what some changes insert at one offset, as a file shows them while they are pending.
func InsertAll(p *sheet.Plan, at int, changes ...Tracked) {
	insertAmong(p, at, p.Objects(at, at), changes...)
}

// insertAmong gives some objects, which are in the text's order, their places between the new words. It places each once, however many changes there are.
func insertAmong(p *sheet.Plan, at int, objects []sheet.Object, changes ...Tracked) {
	for i := len(objects) - 2; i >= 0; i-- { // So far their sides may have ranked them.
		objects[i].Order = min(objects[i].Order, objects[i+1].Order-1)
	}
	var gap []sheet.Object // those that lie at the offset
	for _, t := range changes {
		for ; len(objects) > 0 && objects[0].Order < t.Order; objects = objects[1:] {
			gap = append(gap, objects[0])
		}
		length, inner := t.Inserted.Len(), sheet.Slice{Text: t.Inserted.Text, Runs: t.Inserted.Runs}
		var behind []sheet.Object
		for _, o := range t.Inserted.Objects {
			switch o.At {
			case 0:
				gap = append(gap, o)
			case length:
				behind = append(behind, o)
			default:
				inner.Objects = append(inner.Objects, o)
			}
		}
		if length > 0 {
			p.Replace(at, at, inner)
			arrange(p, at, gap)
			at, gap = at+length, behind
		}
	}
	arrange(p, at, append(gap, objects...))
}

func inOrder(a, b sheet.Object) int { return cmp.Compare(a.Order, b.Order) }

// arrange puts objects at one offset, on the sides that an import would give them: see Story.place.
func arrange(p *sheet.Plan, at int, objects []sheet.Object) {
	if len(objects) == 0 {
		return
	}
	slices.SortStableFunc(objects, inOrder)
	onLeft, candidates := 0, objects
	if at == 0 || p.Text(at-1, at) == "\n" {
		candidates = nil
	}
	for id, tag := range RangesIn(p.LookAt(at)) {
		if p.LookAt(at-1).Get(RangeKey(id)) == "" {
			candidates = slices.DeleteFunc(slices.Clone(candidates), func(o sheet.Object) bool { return o.Order > DecodeTag(tag).Order })
		}
	}
	for i, o := range candidates {
		if p.Content(o.ID).Get(OpensKey) == "" {
			onLeft = i + 1
		}
	}
	for i, o := range objects {
		if o.At, o.Side = at, text.Right; i < onLeft {
			o.Side = text.Left
		}
		p.SetPlace(o.ID, o.Place)
	}
}
