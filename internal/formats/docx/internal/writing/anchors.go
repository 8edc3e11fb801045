package writing

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// placeComments anchors the remarks that are new, or whose own anchors went with a deleted paragraph or a rejected insertion,
// or no longer hold just their range. An end comes before all else at its offset in the agreed text, and a start after.
func (w *Weave) placeComments(events []event, remarks []*remark) []event {
	anchors := map[string]map[string]int{reading.CommentStart: {}, reading.CommentEnd: {}, reading.CommentReference: {}} // their offsets, by type and ID
	for _, e := range events {
		if byID := anchors[e.Kind]; byID != nil {
			byID[e.Item[markup.KeyComment]] = w.AgreedOffset(e.at)
		}
	}
	agreed := w.Agreed.Sheet
	covers := sync.OnceValue(w.coversOfInsertions)
	for _, r := range remarks {
		from, to := r.thread.From, r.thread.To
		if to > 0 && (to > from || to == agreed.Len()) && agreed.Text(to-1, to) == "\n" {
			from, to = min(from, to-1), to-1
		}
		r.reanchored = r.anchorsToPlace(anchors, from, to)
		for _, kind := range r.reanchored {
			e := event{at: w.behind(to - 1), rank: rankCommentEnd, Piece: PieceOf(r.anchorItem(kind))}
			switch end := w.endOfNewWords(e.at, from == to); {
			case r.thread.Extra == reading.InReply && from == to && end == e.at && covers()[r.thread.Cover].To > 0: // We have moved the insertion that it is on.
				if e.at = covers()[r.thread.Cover].To; kind == reading.CommentStart {
					e.at, e.rank = covers()[r.thread.Cover].From, rankCommentStart
				}
			case r.thread.Extra == reading.InReply && end > e.at && kind != reading.CommentStart:
				e.at = end
			case r.thread.Extra == reading.InReply && end > e.at && from == to:
				e.rank = rankCommentStart
			case kind == reading.CommentStart && from == to && len(r.reanchored) == 1: // It must come before the file's own end.
			case kind == reading.CommentStart || from == to:
				e.at, e.rank = w.behind(from)-1, rankCommentStart
			}
			events = append(events, e)
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Or(a.at-b.at, a.rank-b.rank) })
	return events
}

// coversOfInsertions gives the pending words that each range has, but for a last \n.
func (w *Weave) coversOfInsertions() map[sheet.ID]review.Range {
	covers := map[sheet.ID]review.Range{}
	for span := range w.Spans(0, w.Len()) {
		if w.trackingOf(span.Look).Inserted == nil {
			continue
		}
		for id := range vocab.RangesIn(span.Look) {
			words, isBegun := covers[id]
			if !isBegun {
				words.From = span.From
			}
			if words.To = span.To - markup.OneIf(w.Text(span.To-1, span.To) == "\n"); words.From < words.To {
				covers[id] = words
			}
		}
	}
	return covers
}

// endOfNewWords passes the pending insertion at an offset, but for its last \n, if that replaces the words before it or is all that a comment is on.
// A comment that came in a reply was written on those words, though its range here can have only agreed ones.
func (w *Weave) endOfNewWords(at int, hasNoOthers bool) int {
	end := at
	if hasNoOthers || at > 0 && w.trackingOf(w.LookAt(at-1)).Deleted != nil {
		for span := range w.Spans(at, w.behind(w.AgreedOffset(at))-1) {
			if w.trackingOf(span.Look).Inserted != nil {
				end = span.To
			}
		}
	}
	return end - markup.OneIf(end > at && w.Text(end-1, end) == "\n")
}

// anchorsToPlace gives the types of those that the file's own cannot serve for. Of a range that has only grown, an end that is
// still right stays, since it may hold a tracked insertion.
func (r *remark) anchorsToPlace(own map[string]map[string]int, from, to int) []string {
	all := []string{reading.CommentStart, reading.CommentEnd, reading.CommentReference}
	ownFrom, hasStart := own[reading.CommentStart][r.id]
	ownTo, hasEnd := own[reading.CommentEnd][r.id]
	reference, hasReference := own[reading.CommentReference][r.id]
	switch {
	case r.isNew() || r.lostAnchor:
		return all
	case strings.HasPrefix(r.Extra, reading.Elsewhere):
		return nil
	case !hasReference, hasStart && hasEnd && from < to && (ownFrom > from || ownTo < to):
		return all
	}
	ownTo = min(ownTo, reference) // An import ends the range at the first of them.
	switch {
	case !hasStart || !hasEnd || ownFrom >= ownTo, ownFrom >= from && ownTo <= r.thread.To:
		return nil
	case ownFrom == from:
		return all[1:]
	case ownTo == to:
		return all[:1]
	}
	return all
}

// dropComments removes the file's own anchors of the comments that have been given others, or of all if there are to be none.
func dropComments(lines []wordfile.Line, remarks []*remark) {
	stale := map[string][]string{}
	for _, r := range remarks {
		stale[r.id] = r.reanchored
	}
	for i := range lines {
		lines[i].Pieces = slices.DeleteFunc(lines[i].Pieces, func(p wordfile.Piece) bool {
			id := p.Item[markup.KeyComment]
			return id != "" && (slices.Contains(stale[id], p.Kind) || len(remarks) == 0)
		})
	}
}
