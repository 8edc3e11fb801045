package receiving

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/translating"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

func changeWithWords(c *reading.Change, inserted string) *reading.Change {
	c.Tracked.Inserted.Text = inserted
	return c
}

// changeFor says what accepting a hunk does to the sheet, as if an imported file had tracked it. It also gives the kinds of the objects that it cannot bring.
func (r *receiver) changeFor(h collate.Hunk) (_ *reading.Change, lost []string) {
	agreed := r.doc.Sheet
	c := &reading.Change{Range: r.rangeOf(h.Old), Reason: strings.TrimSpace(r.redirection(h) + "\n" + r.objectsAdded(h.New))}
	c.Words = agreed.Text(c.From, c.To)
	into := &wordfile.Line{}
	if a := cmp.Or(r.agreed.AtomAt(h.Old.To), r.agreed.AtomAt(h.Old.To-1)); a != nil {
		into = r.agreed.LineOf(a)
	}
	field, ranges := r.rangesFor(h, c)
	p := r.translator.Passage(r.theirFile, r.wording, h.New, into, field)
	c.Tracked.Inserted = r.translator.Judged(r.sliceOf(p, ranges))
	r.replaceBookmarks(c, h.New)

	goes := map[sheet.ID]bool{}
	for a := range r.agreed.Within(h.Old) {
		if piece := r.agreed.PieceOf(a); piece != nil && piece.ID != "" && (len(p.Lost) == 0 || c.Words != "") {
			goes[piece.ID] = true
			c.Reason = strings.TrimSpace(c.Reason + "\n" + r.objectRemoved(piece, len(c.Reason)))
		}
	}
	objects := agreed.Objects(c.From, c.To)
	for _, o := range objects {
		isWithin := c.From < o.At && o.At < c.To
		if kind := vocab.KindOf(agreed, o.ID); goes[o.ID] || isWithin && (kind == vocab.Hidden || vocab.IsListedRange(kind)) {
			c.Tracked.Removed = append(c.Tracked.Removed, o.ID)
		}
	}
	for _, within := range vocab.Ranges(agreed, max(0, c.From-1), c.To+1) {
		isEmptied := c.From <= within.From && within.To <= c.To && (h.New.Len() == 0 || ranges.Get(vocab.RangeKey(within.ID)) == "")
		if isEmptied && vocab.IsListedRange(vocab.KindOf(agreed, within.ID)) {
			c.Tracked.Removed = append(c.Tracked.Removed, within.ID)
		}
	}
	c.Tracked.DropsLastEnd = h.Old.To == len(r.agreed.Words) && r.impliesLastEnd() && r.eitherEndsInCell()
	if c.Tracked.DropsLastEnd && c.Words+c.Tracked.Inserted.Text+c.Reason == "" {
		c.Reason = "Removes the empty cell or paragraph at the end."
	}
	if h.New.Len() > 0 && collate.Meets(r.widened, h.New) {
		c.Reason = strings.TrimSpace(c.Reason + "\n" + Coarse)
	}
	c.ObjectsBefore = r.objectsBefore(h, c)
	return c, p.Lost
}

// redirection gives both addresses, if a hunk's old words lead to one and its new words to another.
// It passes over a reference that they have rewritten, whose bookmarks mean nothing to a reader.
func (r *receiver) redirection(h collate.Hunk) string {
	if h.Old.Len() == 0 || h.New.Len() == 0 {
		return ""
	}
	was, is := r.agreed.AtomAt(h.Old.From).Field, r.wording.AtomAt(h.New.From).Field
	isReworded := h.Old.Of(r.agreed.Words) != h.New.Of(r.wording.Words)
	if drafts.LeadsTo(was) == "" || drafts.LeadsTo(is) == "" || drafts.LeadsTo(was) == drafts.LeadsTo(is) || isReworded && addressOf(is) == "" {
		return ""
	}
	return story.Codes{Agreed: was, Proposed: is}.Describe()
}

// trackerOfCode is for a hunk that only sends some words elsewhere. It is nil unless a tracked change of their field accounts for that.
func (r *receiver) trackerOfCode(h collate.Hunk) *wordfile.Revision {
	if h.New.Len() == 0 || h.Old.Of(r.agreed.Words) != h.New.Of(r.wording.Words) {
		return nil
	}
	tracked, ours := r.wording.AtomAt(h.New.From).Recoding, r.agreed.AtomAt(h.Old.From).Field
	if tracked == nil || drafts.LeadsTo(tracked.Was) != "" && drafts.LeadsTo(tracked.Was) != drafts.LeadsTo(ours) {
		return nil
	}
	return tracked.By
}

func (r *receiver) objectRemoved(p *wordfile.Piece, said int) string {
	words := p.Item[vocab.TextKey]
	if p.Note != "" {
		words = r.proposedWords(p.Note)
	} else if p.Kind == "equation" {
		words = r.agreed.WordsOf(*p)
	}
	if said >= reading.LongestReason {
		return ""
	}
	return "Removes this " + reading.Spoken(p.Kind) + ": " + cmp.Or(reading.Excerpt(words), "(no words)")
}

// rangesFor gives the field of ours in which a hunk's new words lie, and the keys of all the ranges that are to hold them.
func (r *receiver) rangesFor(h collate.Hunk, c *reading.Change) (field string, keys text.Look) {
	agreed, first, last := r.doc.Sheet, r.wording.AtomAt(h.New.From), r.wording.AtomAt(h.New.To-1)
	if h.New.Len() == 0 {
		return "", ""
	}
	add := func(at, alsoAt int, isWanted func(kind string) bool) {
		for id, tag := range vocab.RangesIn(agreed.LookAt(at)) {
			if agreed.LookAt(alsoAt).Get(vocab.RangeKey(id)) != "" && isWanted(vocab.KindOf(agreed, id)) {
				theirs := vocab.DecodeTag(tag)
				theirs.Words = "" // They are not ours to check: see Translator.Judged and hasLostItsSource.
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
		a := r.agreed.AtomAt(at)
		if a != nil && a.Field != "" && first.Field != "" && first.Field == last.Field && drafts.LeadsTo(a.Field) == drafts.LeadsTo(first.Field) {
			add(c.From-i, c.From-i, func(kind string) bool { return kind != vocab.Comment })
			return first.Field, keys
		}
	}
	return "", keys
}

// sliceOf gives the plan the contents of a passage's objects and fields.
func (r *receiver) sliceOf(p translating.Passage, ranges text.Look) sheet.Slice {
	within := func(look text.Look) text.Look {
		for key, tag := range ranges.All() {
			look = look.With(key, tag)
		}
		return look
	}
	s := r.translator.Builder.NewStory()
	for i, l := range p.Lines {
		var look text.Look
		for _, piece := range l.Pieces {
			switch {
			case piece.IsUnseen:
				s.Hidden().Text(piece.Text, piece.Format.Look)
			case piece.Text != "":
				look = piece.Format.Look
				s.Text(piece.Text, within(look))
			default:
				s.Item(vocab.Store(piece.Item))
			}
		}
		if i < len(p.Lines)-1 {
			var mark sheet.Mark
			if l.Props != "" {
				mark = sheet.NewMark(r.plan.NewID(), l.Props)
			}
			s.EndParagraph(mark, within(look))
		}
	}
	return s.Finish()
}
