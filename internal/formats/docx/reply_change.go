package docx

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

func (c *change) withWords(inserted string) *change {
	c.tracked.Inserted.Text = inserted
	return c
}

// changeFor says what accepting a hunk does to the sheet, as if an imported file had tracked it. It also gives the kinds of the objects that it cannot bring.
func (r *receiver) changeFor(h collate.Hunk) (_ *change, lost []string) {
	agreed := r.doc.Sheet
	c := &change{Range: r.rangeOf(h.Old), reason: strings.TrimSpace(r.redirection(h) + "\n" + r.objectsAdded(h.New))}
	c.words = agreed.Text(c.From, c.To)
	into := &line{}
	if a := cmp.Or(r.agreed.atomAt(h.Old.To), r.agreed.atomAt(h.Old.To-1)); a != nil {
		into = r.agreed.lineOf(a)
	}
	field, ranges := r.rangesFor(h, c)
	p := r.translator.passage(r.theirFile, r.wording, h.New, into, field)
	c.tracked.Inserted = r.translator.judged(r.sliceOf(p, ranges))
	r.replaceBookmarks(c, h.New)

	goes := map[sheet.ID]bool{}
	for a := range r.agreed.within(h.Old) {
		if piece := r.agreed.pieceOf(a); piece != nil && piece.id != "" && (len(p.lost) == 0 || c.words != "") {
			goes[piece.id] = true
			c.reason = strings.TrimSpace(c.reason + "\n" + r.objectRemoved(piece, len(c.reason)))
		}
	}
	objects := agreed.Objects(c.From, c.To)
	for _, o := range objects {
		isWithin := c.From < o.At && o.At < c.To
		if kind := vocab.KindOf(agreed, o.ID); goes[o.ID] || isWithin && (kind == vocab.Hidden || vocab.IsListedRange(kind)) {
			c.tracked.Removed = append(c.tracked.Removed, o.ID)
		}
	}
	for _, within := range vocab.Ranges(agreed, max(0, c.From-1), c.To+1) {
		isEmptied := c.From <= within.From && within.To <= c.To && (h.New.Len() == 0 || ranges.Get(vocab.RangeKey(within.ID)) == "")
		if isEmptied && vocab.IsListedRange(vocab.KindOf(agreed, within.ID)) {
			c.tracked.Removed = append(c.tracked.Removed, within.ID)
		}
	}
	c.tracked.DropsLastEnd = h.Old.To == len(r.agreed.Words) && r.impliesLastEnd() && r.eitherEndsInCell()
	if c.tracked.DropsLastEnd && c.words+c.tracked.Inserted.Text+c.reason == "" {
		c.reason = "Removes the empty cell or paragraph at the end."
	}
	if h.New.Len() > 0 && collate.Meets(r.widened, h.New) {
		c.reason = strings.TrimSpace(c.reason + "\n" + coarse)
	}
	c.objectsBefore = r.objectsBefore(h, c)
	return c, p.lost
}

// redirection gives both addresses, if a hunk's old words lead to one and its new words to another.
// It passes over a reference that they have rewritten, whose bookmarks mean nothing to a reader.
func (r *receiver) redirection(h collate.Hunk) string {
	if h.Old.Len() == 0 || h.New.Len() == 0 {
		return ""
	}
	was, is := r.agreed.atomAt(h.Old.From).field, r.wording.atomAt(h.New.From).field
	isReworded := h.Old.Of(r.agreed.Words) != h.New.Of(r.wording.Words)
	if leadsTo(was) == "" || leadsTo(is) == "" || leadsTo(was) == leadsTo(is) || isReworded && addressOf(is) == "" {
		return ""
	}
	return story.Codes{Agreed: was, Proposed: is}.Describe()
}

// trackerOfCode is for a hunk that only sends some words elsewhere. It is nil unless a tracked change of their field accounts for that.
func (r *receiver) trackerOfCode(h collate.Hunk) *revision {
	if h.New.Len() == 0 || h.Old.Of(r.agreed.Words) != h.New.Of(r.wording.Words) {
		return nil
	}
	tracked, ours := r.wording.atomAt(h.New.From).recoding, r.agreed.atomAt(h.Old.From).field
	if tracked == nil || leadsTo(tracked.was) != "" && leadsTo(tracked.was) != leadsTo(ours) {
		return nil
	}
	return tracked.by
}

func (r *receiver) objectRemoved(p *piece, said int) string {
	words := p.item[vocab.TextKey]
	if p.note != "" {
		words = r.proposedWords(p.note)
	} else if p.kind == "equation" {
		words = r.agreed.wordsOf(*p)
	}
	if said >= longestReason {
		return ""
	}
	return "Removes this " + spoken(p.kind) + ": " + cmp.Or(excerpt(words), "(no words)")
}

// rangesFor gives the field of ours in which a hunk's new words lie, and the keys of all the ranges that are to hold them.
func (r *receiver) rangesFor(h collate.Hunk, c *change) (field string, keys text.Look) {
	agreed, first, last := r.doc.Sheet, r.wording.atomAt(h.New.From), r.wording.atomAt(h.New.To-1)
	if h.New.Len() == 0 {
		return "", ""
	}
	add := func(at, alsoAt int, isWanted func(kind string) bool) {
		for id, tag := range vocab.RangesIn(agreed.LookAt(at)) {
			if agreed.LookAt(alsoAt).Get(vocab.RangeKey(id)) != "" && isWanted(vocab.KindOf(agreed, id)) {
				theirs := vocab.DecodeTag(tag)
				theirs.Words = "" // They are not ours to check: see translator.judged and hasLostItsSource.
				keys = keys.With(vocab.RangeKey(id), theirs.Encode())
			}
		}
	}
	if c.From > 0 {
		add(c.From-1, c.To, func(string) bool { return true })
	}
	if c.From < c.To {
		add(c.From, c.To-1, func(kind string) bool { return kind == vocab.Comment })
	}
	for i, at := range []int{h.Old.From, h.Old.From - 1} {
		a := r.agreed.atomAt(at)
		if a != nil && a.field != "" && first.field != "" && first.field == last.field && leadsTo(a.field) == leadsTo(first.field) {
			add(c.From-i, c.From-i, func(kind string) bool { return kind != vocab.Comment })
			return first.field, keys
		}
	}
	return "", keys
}

// sliceOf gives the plan the contents of a passage's objects and fields.
func (r *receiver) sliceOf(p passage, ranges text.Look) sheet.Slice {
	within := func(look text.Look) text.Look {
		for key, tag := range ranges.All() {
			look = look.With(key, tag)
		}
		return look
	}
	s := r.translator.builder.NewStory()
	for i, l := range p.lines {
		var look text.Look
		for _, piece := range l.pieces {
			switch {
			case piece.isUnseen:
				s.Hidden().Text(piece.text, piece.format.look)
			case piece.text != "":
				look = piece.format.look
				s.Text(piece.text, within(look))
			default:
				s.Item(vocab.Store(piece.item))
			}
		}
		if i < len(p.lines)-1 {
			var mark sheet.Mark
			if l.props != "" {
				mark = sheet.NewMark(r.plan.NewID(), l.props)
			}
			s.EndParagraph(mark, within(look))
		}
	}
	return s.Finish()
}
