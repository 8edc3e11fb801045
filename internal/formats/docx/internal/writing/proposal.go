package writing

import (
	"slices"
	"sort"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// A proposal is the difference between the agreed sheet and the one that accepting a suggestion would leave. It is written as tracked changes
// whose acceptance in Word gives the same.
type proposal struct {
	agreed   *read.Document
	after    *sheet.Plan
	by       *wordfile.Revision
	hunks    []hunk // in order, and none touches another
	restyles []*wordfile.Restyle
	paints   []text.Paint
	leaving  map[sheet.ID]bool // see objectsThatMove
}

// A hunk puts the characters [newFrom, newTo) of the later sheet in the place of [from, to) of the agreed one.
type hunk struct {
	from, to, newFrom, newTo int

	row     uint64            // the one that it deletes or inserts, if any
	isAbove bool              // it inserts whole paragraphs of another cell than the one there, or of none
	restyle *wordfile.Restyle // of the paragraph in which it ends
}

func proposalOf(agreed *read.Document, s *review.Suggestion) *proposal {
	d := &proposal{agreed: agreed, after: s.Plan(agreed.Sheet, UnloggedKey), by: revisionOf(s)}
	edit, growth := d.after.Emit(text.Editing), 0
	for _, p := range edit.Patches {
		length := utf8.RuneCountInString(p.Insert)
		d.hunks = append(d.hunks, hunk{from: p.At, to: p.At + p.Delete, newFrom: p.At + growth, newTo: p.At + growth + length})
		growth += length - p.Delete
	}
	if edit.Values == nil || len(edit.Values.Paints)+len(edit.Values.Writes) == 0 {
		return d
	}
	for _, paint := range edit.Values.Paints {
		if property.OfText.Has(paint.Key) || paint.Key == vocab.DefKey {
			d.paints = append(d.paints, paint)
		}
	}
	next := 0
	for _, g := range s.Guards {
		for last := agreed.IndexAt(g.To); next <= last; next++ {
			next = max(next, agreed.IndexAt(g.From))
			d.compareEnd(agreed.Paragraphs()[next])
		}
	}
	return d
}

// compareEnd is for a paragraph whose \n may stay, but end one with other properties. Where words change too, that \n is replaced with them.
func (d *proposal) compareEnd(p sheet.Paragraph) {
	i := sort.Search(len(d.hunks), func(i int) bool { return d.hunks[i].from > p.To })
	at := p.To
	if i > 0 {
		if d.hunks[i-1].to > p.To {
			return
		}
		at += d.hunks[i-1].newTo - d.hunks[i-1].to
	}
	was, now := p.Props(), d.after.ParagraphAt(at).Props()
	switch {
	case samePath(was, now) && looksAlike(was, now):
		return
	case samePath(was, now) && len(d.hunks) == 0, p.To == d.agreed.Sheet.Len():
		d.restyles = append(d.restyles, &wordfile.Restyle{End: p.To, Props: now, By: d.by})
		return
	case i > 0 && d.hunks[i-1].to == p.To:
		i--
		d.hunks[i].to, d.hunks[i].newTo = p.To+1, at+1
	default:
		d.hunks = slices.Insert(d.hunks, i, hunk{from: p.To, to: p.To + 1, newFrom: at, newTo: at + 1})
	}
	if i+1 < len(d.hunks) && d.hunks[i+1].from == p.To+1 {
		d.hunks[i].to, d.hunks[i].newTo = d.hunks[i+1].to, d.hunks[i+1].newTo
		d.hunks = slices.Delete(d.hunks, i+1, i+2)
	}
}

func samePath(a, b sheet.Props) bool { return a.Get(vocab.PathKey) == b.Get(vocab.PathKey) }

func looksAlike(a, b sheet.Props) bool {
	for name := range sheet.Changes(a, b) {
		if property.OfParagraph.Has(name) {
			return false
		}
	}
	return true
}

// alterations is as OwnAlterations.
func (d *proposal) alterations() (reach, parts []*Alteration, fits bool) {
	var pieces []hunk
	for i, h := range d.hunks {
		split, fits := d.fitToCells(&h)
		if !fits || i > 0 && h.from < d.hunks[i-1].to {
			return nil, nil, false
		}
		reach, pieces = append(reach, &Alteration{From: h.from, To: h.to}), append(pieces, split...)
	}
	landings := map[sheet.ID]sheet.Object{}
	if len(d.hunks) > 0 {
		for _, o := range d.after.Objects(d.hunks[0].newFrom-1, d.hunks[len(d.hunks)-1].newTo) {
			landings[o.ID] = o
		}
	}
	d.leaving = d.objectsThatMove(pieces, landings)
	for _, h := range pieces {
		if h.restyle != nil {
			d.restyles = append(d.restyles, h.restyle)
		}
		parts = append(parts, d.amongObjects(h, landings)...)
	}
	for _, r := range d.restyles {
		parts = append(parts, &Alteration{From: r.End, To: r.End, by: d.by, restyle: r})
	}
	if len(d.paints) > 0 {
		parts = append(parts, &Alteration{by: d.by, paints: d.paints})
	}
	return reach, parts, true
}

// objectsThatMove are those that go from the old words of one hunk to the new words of another. A file deletes them, and inserts copies.
func (d *proposal) objectsThatMove(hunks []hunk, landings map[sheet.ID]sheet.Object) map[sheet.ID]bool {
	moving := map[sheet.ID]bool{}
	for i, h := range hunks {
		for _, o := range d.agreed.Sheet.ObjectsOn(h.from, h.to) {
			landing, stays := landings[o.ID]
			other, kind := sort.Search(len(hunks), func(k int) bool { return hunks[k].newTo > landing.Char() }), vocab.KindOf(d.agreed.Sheet, o.ID)
			moving[o.ID] = stays && vocab.IsShown(kind) && kind != vocab.Hidden && other != i && other < len(hunks) && hunks[other].newFrom <= landing.Char()
		}
	}
	return moving
}

// amongObjects cuts a hunk at the objects that stay within it, so that each has the same words before it whether Word accepts the change or we do.
// One that would go, or move with other words, is marked as deleted.
func (d *proposal) amongObjects(h hunk, landings map[sheet.ID]sheet.Object) (parts []*Alteration) {
	from, written, order := h.from, h.newFrom, 0
	var removed []sheet.ID
	add := func(to, upTo int) {
		if to > from || upTo > written || len(removed) > 0 {
			inserted := vocab.Tracked{Inserted: d.inserted(written, upTo), Removed: removed, Order: order}
			parts = append(parts, &Alteration{From: from, To: to, Tracked: inserted, by: d.by, row: h.row, source: d.after.Sheet})
		}
		from, written, removed = to, upTo, nil
	}
	at := -1
	for _, o := range d.agreed.Sheet.Objects(h.from, h.to) {
		if o.At > at {
			at, order = o.At, 0
		}
		landing, stays := landings[o.ID]
		switch isShown := vocab.IsShown(vocab.KindOf(d.agreed.Sheet, o.ID)); {
		case !stays && isShown && !d.after.State(o.ID).IsPlaced(), d.leaving[o.ID]:
			removed = append(removed, o.ID)
		case !stays || landing.At > h.newTo || landing.At <= written:
		case o.At == h.to && landing.At == h.newTo:
			add(o.At, landing.At)
		case isShown:
			add(o.At, landing.At)
		}
		order = o.Order + 1
	}
	if at < h.to {
		order = 0
	}
	if h.isAbove {
		order = -1 // Whatever else lies there belongs below them.
	}
	add(h.to, h.newTo)
	return parts
}

// inserted gives some new characters. Their paragraphs are none of the file's, and they have only the objects that come with them.
func (d *proposal) inserted(from, to int) sheet.Slice {
	slice := d.after.Slice(from, to)
	for i, run := range slice.Runs {
		if mark, _ := run.Look.Split(sheet.FirstKey); mark != "" {
			slice.Runs[i].Look = sheet.Mark("").WithProps(sheet.Mark(mark).Props()).On(run.Look)
		}
	}
	for i, o := range slice.Objects {
		if d.leaving[o.ID] {
			slice.Objects[i].ID = o.ID + "M"
			d.after.SetContent(slice.Objects[i].ID, d.after.Content(o.ID).With(vocab.CopyKey, string(o.ID)))
		}
	}
	slice.Objects = slices.DeleteFunc(slice.Objects, func(o sheet.Object) bool { return d.agreed.Sheet.Place(o.ID).State.IsPlaced() })
	return slice
}
