package receiving

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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

	suggestions []string // see tieTheRest
	words       string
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
// and the tracked and untracked pieces of one word, or of one struck or new paragraph.
// A joined hunk is untracked if any piece is.
func (r *receiver) pairMoves(hunks []collate.Hunk) (joined []collate.Hunk) {
	hunks, piecesOf := r.wholeRewritten(hunks)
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
	wasSent := map[[3]int]bool{}  // Their pending changes keep their extents, if they come back as they went.
	answersOurs := map[int]bool{} // by where a change of ours ends. Their rejection of that stays apart from what they track.
	for _, c := range r.sentChanges() {
		answersOurs[c.Old.To] = r.isOurs(c.Revision.Author)
		wasSent[[3]int{c.Old.From, c.Old.To, c.New.Len()}] = !r.isOurs(c.Revision.Author)
	}
	isNew := func(h collate.Hunk) bool { return !wasSent[[3]int{h.Old.From, h.Old.To, h.New.Len()}] }
	r.moves, r.sharingWords = map[collate.Span]*move{}, map[collate.Span]bool{}
	for i, run := range runs {
		if moves[i] == nil {
			all := whole(run)
			run = joinBy(piecesOf(run), func(a, b collate.Hunk) bool {
				return a.Old.To == b.Old.From && (isNew(a) || isNew(b)) && r.areOneParagraph(a, b, all) || isNew(a) && isNew(b) && !answersOurs[b.Old.To] && r.shareAWord(a, b)
			})
		} else if slices.ContainsFunc(run, isNew) {
			run = []collate.Hunk{whole(run)}
		}
		for k := 1; k < len(run); k++ {
			if r.shareAWord(run[k-1], run[k]) {
				r.sharingWords[run[k].New] = true
			}
		}
		for _, h := range run {
			joined, r.moves[h.New] = append(joined, h), moves[i].whole()
		}
	}
	return joined
}

// wholeRewritten makes one hunk of each paragraph that has become quite another. A comparison finds a few common words even in
// two that have only changed places, and so cuts up an end of a move. The function undoes that for a run.
func (r *receiver) wholeRewritten(hunks []collate.Hunk) (widened []collate.Hunk, piecesOf func(run []collate.Hunk) []collate.Hunk) {
	pieces := map[collate.Hunk][]collate.Hunk{}
	for len(hunks) > 0 {
		first, n := hunks[0], 1
		both := collate.Hunk{Old: r.sent.ParagraphAround(first.Old.From), New: r.wording.ParagraphAround(first.New.From)}
		for n < len(hunks) && hunks[n].Old.From <= both.Old.To {
			n++
		}
		all := whole(hunks[:n])
		isWithin := first.Old.From-both.Old.From == first.New.From-both.New.From && all.Old.To <= both.Old.To && both.Old.To-all.Old.To == both.New.To-all.New.To &&
			(len(widened) == 0 || widened[len(widened)-1].Old.To <= both.Old.From && widened[len(widened)-1].New.To <= both.New.From)
		if isWithin && all.By == 0 && rewrite.AreUnlike(both.Old.Of(r.sent.Words), both.New.Of(r.wording.Words)) {
			widened, pieces[both] = append(widened, both), hunks[:n]
		} else {
			widened = append(widened, hunks[:n]...)
		}
		hunks = hunks[n:]
	}
	return widened, func(run []collate.Hunk) (all []collate.Hunk) {
		for _, h := range run {
			if pieces[h] == nil {
				all = append(all, h)
			}
			all = append(all, pieces[h]...)
		}
		return all
	}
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

// shareAWord reports whether two hunks that touch, of which only one is tracked, would run two words together if they were decided differently.
func (r *receiver) shareAWord(a, b collate.Hunk) bool {
	joins := func(before, after string) bool {
		last, _ := utf8.DecodeLastRuneInString(before)
		first, _ := utf8.DecodeRuneInString(after)
		return unicode.In(last, unicode.Letter, unicode.Digit) && unicode.In(first, unicode.Letter, unicode.Digit)
	}
	sent, wording := r.sent.Words, r.wording.Words
	return a.Old.To == b.Old.From && (a.By == 0) != (b.By == 0) && (joins(a.Old.Of(sent), b.New.Of(wording)) || joins(a.New.Of(wording), b.Old.Of(sent)))
}

// tieTheRest ties the suggestions that are still apart, though they make one move or one word. They are listed while only some are accepted.
func (r *receiver) tieTheRest(clusters []*cluster) {
	var all []*move
	for _, c := range clusters {
		word := &move{}
		for _, h := range c.wanted {
			m := r.moves[h.New]
			if m == nil && r.sharingWords[h.New] {
				m = word
			} else if m == nil {
				continue
			}
			if m.suggestions == nil {
				all = append(all, m)
			}
			m.words, m.suggestions = cmp.Or(m.words, h.Old.Of(r.agreed.Words)), append(m.suggestions, c.suggestions()...)
		}
	}
	for _, m := range all {
		if ids := slices.Compact(slices.Sorted(slices.Values(m.suggestions))); len(ids) > 1 {
			clash.Tie(r.plan, ids, m.words)
		}
	}
}

// suggestions names those that make a cluster's changes, once it has been recorded or left as it was.
func (c *cluster) suggestions() (ids []string) {
	for _, made := range c.made {
		ids = append(ids, made.Suggestion.ID)
	}
	for _, s := range c.earlier {
		if c.isAsItWas && s.On == "" {
			ids = append(ids, s.ID)
		}
	}
	return ids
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
