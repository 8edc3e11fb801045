package receiving

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// An undecided insertion can come back with the same words, and with another note, link, look or level.
// It is then a new suggestion, since whoever accepts the old one has not seen that.

// revisionIn reports whether a hunk of their wording is such a one. It gives who has tracked the difference, if anyone.
func (r *receiver) revisionIn(h collate.Hunk, c *cluster, proposed *drafts.View) (by *wordfile.Revision, isRevised bool) {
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

func (r *receiver) revisionOfWords(proposed *drafts.View, pending, wanted collate.Span) (by *wordfile.Revision, isRevised bool) {
	shift := wanted.From - pending.From
	for was, s := range proposed.Within(pending) {
		for is := range r.wording.Within(collate.Span{From: s.From + shift, To: s.To + shift}) {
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

func (r *receiver) revisionOfAtom(proposed *drafts.View, was, is *drafts.Atom) (by *wordfile.Revision, differs bool) {
	ourLine, theirLine := proposed.LineOf(was), r.wording.LineOf(is)
	switch ours, theirs := proposed.PieceOf(was), r.wording.PieceOf(is); {
	case ours == nil || theirs == nil:
		shape := proposed.ShapeOf(ourLine.Props)
		wanted := r.translator.ShapeFor(theirLine.Props, shape)
		if labelOf(proposed.Draft, ourLine) == labelOf(r.wording.Draft, theirLine) { // Which list it is depends on the paragraphs around it.
			wanted.List = shape.List
		}
		return r.wording.Formatter(theirLine.Props), wanted != shape
	case addressOf(was.Field) != addressOf(is.Field):
		return nil, true
	case ours.Note != "":
		note, sent := r.theirFile.NoteOf(theirs), r.proposedWords(ours.Note)
		words := drafts.DraftOfPart(note)
		for _, change := range words.Changes(drafts.IsAgreed, drafts.IsProposed) {
			before := words.View(func(t wordfile.Tracking) bool {
				return !wordfile.SameRevision(t.Inserted, change.Revision) && (t.Deleted == nil || wordfile.SameRevision(t.Deleted, change.Revision))
			})
			if before.Trimmed().Of(before.Words) == sent {
				by = change.Revision
			}
		}
		return by, words.ProposedWords() != sent
	case ours.Text != "" && theirs.Text != "":
		shown, wanted := proposed.ShownLook(ours.Format.Look, ourLine.Props), r.wording.ShownLook(theirs.Format.Look, theirLine.Props)
		for name := range drafts.ComparedText { // What only their paragraph's style gives them is a change to that.
			differs = differs || shown.Get(name) != wanted.Get(name) && ours.Format.Look.Get(name)+ours.Format.Look.Get("style") != theirs.Format.Look.Get(name)+theirs.Format.Look.Get("style") &&
				!proposed.MayShow(was, name, wanted.Get(name))
		}
		return r.wording.Formatter(theirs.Format.Look), differs
	}
	return nil, false
}

// labelOf says how a line's number is written.
func labelOf(d *drafts.Draft, l *wordfile.Line) string {
	s := d.ShapeOf(l.Props)
	list := d.Doc.Catalog.List(s.List)
	level, _ := strconv.Atoi(s.Level)
	if list == nil || level < 0 || level >= len(list.Levels) {
		return ""
	}
	return list.Levels[level].Format + list.Levels[level].Text
}

// addressOf is "" unless a field is a link out of the document.
func addressOf(field string) string {
	if strings.HasPrefix(field, `HYPERLINK "`) {
		return drafts.LeadsTo(field)
	}
	return ""
}
