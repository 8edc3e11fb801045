package docx

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// An undecided insertion can come back with the same words, and with another note, link, look or level.
// It is then a new suggestion, since whoever accepts the old one has not seen that.

// revisionIn reports whether a hunk of their wording is such a one. It gives who has tracked the difference, if anyone.
func (r *receiver) revisionIn(h collate.Hunk, c *cluster, proposed *view) (by *revision, isRevised bool) {
	for _, p := range c.pending {
		if p.Old != h.Old || p.New.Of(proposed.Words) != h.New.Of(r.wording.Words) {
			continue
		}
		if by, isRevised = r.revisionOfWords(proposed, p.New, h.New); !isRevised { // Insertions that touch may read alike.
			break
		}
	}
	return by, isRevised
}

func (r *receiver) revisionOfWords(proposed *view, pending, wanted collate.Span) (by *revision, isRevised bool) {
	shift := wanted.From - pending.From
	for was, s := range proposed.within(pending) {
		for is := range r.wording.within(collate.Span{From: s.From + shift, To: s.To + shift}) {
			tracker, differs := r.revisionOfAtom(proposed, was, is)
			if differs && tracker == nil {
				return nil, true
			} else if differs {
				by = tracker
			}
		}
	}
	return by, by != nil
}

func (r *receiver) revisionOfAtom(proposed *view, was, is *atom) (by *revision, differs bool) {
	ourLine, theirLine := proposed.lineOf(was), r.wording.lineOf(is)
	switch ours, theirs := proposed.pieceOf(was), r.wording.pieceOf(is); {
	case ours == nil || theirs == nil:
		shape := proposed.shapeOf(ourLine.props)
		wanted := r.translator.shapeFor(theirLine.props, shape)
		if proposed.labelOf(ourLine) == r.wording.labelOf(theirLine) { // Which list it is depends on the paragraphs around it.
			wanted.list = shape.list
		}
		return r.wording.formatter(theirLine.props), wanted != shape
	case addressOf(was.field) != addressOf(is.field):
		return nil, true
	case ours.note != "":
		note, sent := r.theirFile.noteOf(theirs), r.proposedWords(ours.note)
		words := note.draft()
		for _, change := range words.changes(isAgreed, isProposed) {
			before := words.view(func(t tracking) bool {
				return !sameRevision(t.inserted, change.by) && (t.deleted == nil || sameRevision(t.deleted, change.by))
			})
			if before.trimmed().Of(before.Words) == sent {
				by = change.by
			}
		}
		return by, words.proposedWords() != sent
	case ours.text != "" && theirs.text != "":
		shown, wanted := proposed.shownLook(ours.format.look, ourLine.props), r.wording.shownLook(theirs.format.look, theirLine.props)
		for name := range comparedText { // What only their paragraph's style gives them is a change to that.
			differs = differs || shown.Get(name) != wanted.Get(name) && ours.format.look.Get(name)+ours.format.look.Get("style") != theirs.format.look.Get(name)+theirs.format.look.Get("style") &&
				!proposed.mayShow(was, name, wanted.Get(name))
		}
		return r.wording.formatter(theirs.format.look), differs
	}
	return nil, false
}

// labelOf says how a line's number is written.
func (d *draft) labelOf(l *line) string {
	s := d.shapeOf(l.props)
	list := d.doc.Catalog.List(s.list)
	level, _ := strconv.Atoi(s.level)
	if list == nil || level < 0 || level >= len(list.Levels) {
		return ""
	}
	return list.Levels[level].Format + list.Levels[level].Text
}

// addressOf is "" unless a field is a link out of the document.
func addressOf(field string) string {
	if strings.HasPrefix(field, `HYPERLINK "`) {
		return leadsTo(field)
	}
	return ""
}
