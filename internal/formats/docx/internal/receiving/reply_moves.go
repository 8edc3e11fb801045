package receiving

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

// A move comes as two changes or more, any of which alone would double the words, or lose them. So they are paired in their file,
// before that is compared with our text, and become one suggestion. If one is outdated, all are.

// A move is shared by the hunks that make it.
type move struct {
	joined   *move // another, with which it has turned out to share a hunk
	isBroken bool  // some hunk of it cannot be suggested
	changes  []*reading.Change
}

func (m *move) whole() *move {
	for m != nil && m.joined != nil {
		m = m.joined
	}
	return m
}

// fewestInCell is the words that a cell's paragraph needs to count as moved by itself. Two rows may well have one short cell in common.
const fewestInCell = 4

// movable gives the paragraphs and the sentences that lie wholly within a span. A few words may be in two changes by chance.
// Short cells count together.
func movable(v *drafts.View, s collate.Span) (all []string) {
	endsOne := func(words string) bool { return strings.ContainsAny(words[max(0, len(words)-1):], "\n.;") }
	at, cells := s.From, ""
	for line := range strings.SplitSeq(s.Of(v.Words), "\n") {
		before, start, end := strings.TrimRight(v.Words[:at], " "), at, at+len(line)
		line, at = strings.TrimSpace(line), end+1
		switch isWhole := (before == "" || endsOne(before)) && (end == len(v.Words) || v.Words[end] == '\n' || endsOne(line)); {
		case line == "" || !isWhole:
		case len(v.CellAt(start)) > 0 && len(strings.Fields(line)) < fewestInCell:
			cells += line + "\n"
		default:
			all = append(all, line)
		}
	}
	if strings.Count(cells, "\n") > 1 {
		all = append(all, cells)
	}
	return all
}

// pairMoves finds their moves, and returns their hunks with those joined that must be decided together: all that touch an end of a move,
// and the tracked and untracked pieces of one struck or new paragraph. A joined hunk is untracked if any piece is.
func (r *receiver) pairMoves(hunks []collate.Hunk) (joined []collate.Hunk) {
	var runs [][]collate.Hunk // of those that touch
	for i, h := range hunks {
		if i == 0 || hunks[i-1].Old.To < h.Old.From {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], h)
	}
	var going, coming []string
	var from, to []int // the run of each
	for i, run := range runs {
		struck, added := notInBoth(movable(r.sent, whole(run).Old), movable(r.wording, whole(run).New), len(run) > 1)
		going, from = append(going, struck...), append(from, slices.Repeat([]int{i}, len(struck))...)
		coming, to = append(coming, added...), append(to, slices.Repeat([]int{i}, len(added))...)
	}
	moves := make([]*move, len(runs))
	for i, j := range rewrite.PairMoved(going, coming) {
		if j < 0 {
			continue
		}
		both := &move{}
		for _, run := range []int{from[i], to[j]} {
			if earlier := moves[run].whole(); earlier != nil && earlier != both {
				earlier.joined = both
			}
			moves[run] = both
		}
	}
	wasSent := map[collate.Span]bool{} // Their pending changes keep their extents.
	for _, c := range r.sentChanges() {
		wasSent[c.Old] = wasSent[c.Old] || !r.isOurs(c.Revision.Author)
	}
	r.moves = map[collate.Span]*move{}
	for i, run := range runs {
		if moves[i] == nil {
			run = joinBy(run, func(a, b collate.Hunk) bool {
				return r.areOneParagraph(a, b, whole(run)) && !wasSent[a.Old] && !wasSent[b.Old]
			})
		} else if !slices.ContainsFunc(run, func(h collate.Hunk) bool { return wasSent[h.Old] }) {
			run = []collate.Hunk{whole(run)}
		}
		for _, h := range run {
			joined, r.moves[h.New] = append(joined, h), moves[i].whole()
		}
	}
	return joined
}

// notInBoth leaves out the passages that one hunk only rewrites in their place. Among several hunks they may be a move.
func notInBoth(struck, added []string, areSeveral bool) (_, _ []string) {
	if areSeveral || len(struck) == 0 || len(added) == 0 {
		return struck, added
	}
	added = slices.Clone(added)
	var left []string
	for i, j := range rewrite.PairMoved(struck, added) {
		if j < 0 {
			left = append(left, struck[i])
		} else {
			added[j] = ""
		}
	}
	return left, slices.DeleteFunc(added, func(words string) bool { return words == "" })
}

// whole is one hunk for several.
func whole(run []collate.Hunk) collate.Hunk {
	h, last := run[0], run[len(run)-1]
	h.Old.To, h.New.To = last.Old.To, last.New.To
	if slices.ContainsFunc(run, func(piece collate.Hunk) bool { return piece.By == 0 }) {
		h.By = 0
	}
	return h
}

// joinBy makes a whole of each chain of hunks that belong together.
func joinBy(hunks []collate.Hunk, belong func(a, b collate.Hunk) bool) (joined []collate.Hunk) {
	for first, i := 0, 1; i <= len(hunks); i++ {
		if i == len(hunks) || !belong(hunks[i-1], hunks[i]) {
			joined, first = append(joined, whole(hunks[first:i])), i
		}
	}
	return joined
}

// areOneParagraph reports whether two hunks of a run meet within a paragraph that the run strikes or adds whole, and only one is tracked.
func (r *receiver) areOneParagraph(a, b, run collate.Hunk) bool {
	isWithin := func(v *drafts.View, at int, run collate.Span) bool {
		p := v.ParagraphAround(at)
		return run.From <= p.From && p.From < at && p.To < run.To
	}
	return (a.By == 0) != (b.By == 0) && (isWithin(r.sent, b.Old.From, run.Old) || isWithin(r.wording, b.New.From, run.New))
}

// losesOurLooks is true of a hunk that moves words which we have since formatted, linked or given another level. Their copy lacks that.
func (r *receiver) losesOurLooks(h collate.Hunk, from int) bool {
	loses := r.moves[h.New] != nil && h.Old.Len() > 0 && lookOf(r.sent, h.Old) != lookOf(r.agreed, collate.Span{From: from, To: from + h.Old.Len()})
	r.hasOurLooks = r.hasOurLooks || loses
	return loses
}

const partOfMove = "Part of a move of words that we have changed since."

// withoutBrokenMoves outdates what is left of those, unless it is pending already.
func (r *receiver) withoutBrokenMoves(wanted []collate.Hunk, isPending func(collate.Hunk) bool) []collate.Hunk {
	return slices.DeleteFunc(wanted, func(h collate.Hunk) bool {
		if m := r.moves[h.New]; m == nil || !m.isBroken || isPending(h) {
			return false
		}
		reason := strings.TrimSpace(partOfMove + "\n" + r.objectsAdded(h.New))
		s := r.suggestOutdated(r.trackerOf(h), r.offsetOf(h.Old.From), r.agreed.WordsIn(h.Old), r.wording.WordsIn(h.New), reason)
		r.looks[s] = lookOf(r.wording, h.New)
		return true
	})
}

// joinMove makes a new change, which touches no other, a part of the suggestion that has the earlier ones of its move.
func (r *receiver) joinMove(m *move, made *reading.Change) {
	if made.From < made.To {
		clash.Expect(r.plan, made.From, made.To)
	}
	if m.changes = append(m.changes, made); len(m.changes) == 1 {
		return
	}
	s, part := m.changes[0].Suggestion, made.Suggestion
	if part.IsUntracked() {
		s.Author, s.UnixMS, s.Extra = part.Author, part.UnixMS, part.Extra
	}
	r.looks[s] += r.looks[part]
	r.Made = slices.DeleteFunc(r.Made, func(other *review.Suggestion) bool { return other == part })
	reading.Extend(s, made, r.doc.Sheet)
}
