package text

import (
	"bytes"
	"slices"
)

// brushSearch goes through some leaves in order, and gathers the changes between two versions into runs.
type brushSearch struct {
	*RecentEdits
	painting        Edits
	before, after   versionSet
	followsPainting bool // the leaves that are read are the painting's, and not the writing's
	findsAll        bool

	runs     int
	run      changeRun
	reshaped []Brush // the runs that have changed the ends of the line that is being read
	found    []Brush
}

// changeRun is some changes with no kept character between them.
type changeRun struct {
	isOpen      bool
	first, last spot
	paints      []*assignment // of the deleted characters
	deleted     []paintedWords
	inserted    []*stack // those of the inserted words
	inserters   []dot    // also of words that have gone again
	deleters    []dot
	deletesMark bool // that has been painted
	hasLineFeed bool
	isParted    bool // the last deleted words are not next to the next
}

// paintedWords were next to each other, and one edit deleted them.
type paintedWords struct {
	by    dot
	words []byte
}

// withStarts adds the earlier leaves of each run of changes, and of each line whose mark has been painted.
func (s *brushSearch) withStarts(ranks []int) (all []int) {
	isMark := func(x layer) bool { return s.painting.have(x.by) && s.kinds.IsMark(x.key, x.value) }
	hasMark := func(run storedRun[*stack]) bool { return slices.ContainsFunc(run.value.all(), isMark) }
	unread := 0
	for _, rank := range ranks {
		first := rank
		if rank > unread && slices.ContainsFunc(s.leaves[rank].looks.lists().stacks, hasMark) {
			first = s.lineEndBefore(spot{leaf: rank}, unread, &s.before).leaf
		} else if s.firstKept(rank) != 0 {
			for first > unread && (first == rank || s.firstKept(first) < 0) {
				first--
			}
		}
		for unread = first; unread <= rank; unread++ {
			all = append(all, unread)
		}
	}
	return all
}

// firstKept is the rank of a leaf's first segment that the writing has left as it was, or -1.
func (s *brushSearch) firstKept(rank int) (at int) {
	l := s.leaves[rank]
	for x, body := range l.all() {
		if s.frozen.lengthAt(&s.before, l.dots, x, body) > 0 && s.frozen.lengthAt(&s.after, l.dots, x, body) > 0 {
			return at
		}
		at++
	}
	return -1
}

// needsNextLeaf is true until the end of a run that has deleted paint. If the leaves that are read are the writing's,
// it is also true until the end of a reshaped line, whose mark may have been painted.
func (s *brushSearch) needsNextLeaf() bool {
	return len(s.run.paints) > 0 || !s.followsPainting && (s.run.isOpen || len(s.reshaped) > 0)
}

func (s *brushSearch) readLeaf(rank int) {
	s.read++
	l, at, char := s.leaves[rank], spot{leaf: rank}, 0
	stacks := l.looks.lists().stacks
	for x, body := range l.all() {
		was, is := s.frozen.lengthAt(&s.before, l.dots, x, body), s.frozen.lengthAt(&s.after, l.dots, x, body)
		switch {
		case was > 0 && is > 0:
			s.endRun(x.text(body))
			s.readLineEnd(at, x.text(body), stacks, char)
		case was > 0:
			s.extendRun(at, x, body)
			s.noteDeleted(l.dots[x.del], x.text(body), stacks, char)
		case is > 0:
			s.extendRun(at, x, body)
			s.noteInserted(l.dots[x.ins], x, body, stacks, char)
		case !s.before.has(l.dots[x.ins]):
			s.run.inserters, s.run.isParted = append(s.run.inserters, l.dots[x.ins]), true
		}
		at.segment, char = at.segment+1, char+x.length()
	}
}

func (s *brushSearch) extendRun(at spot, x *segment, body []byte) {
	if !s.run.isOpen {
		s.run.isOpen, s.run.first = true, at
	}
	s.run.last, s.run.hasLineFeed = at, s.run.hasLineFeed || hasLineFeed(x, body)
}

func (s *brushSearch) noteDeleted(by dot, words []byte, stacks runList[*stack], char int) {
	run, left := &s.run, countRunes(words)
	run.deleters = append(run.deleters, by)
	for end, paints := range stacks.between(char, char+left) {
		size, isPainted := byteOffset(words, left, end-char), false
		for _, paint := range paints.all() {
			if paint.spared || !s.painting.have(paint.by) {
				continue
			}
			if s.kinds.IsMark(paint.key, paint.value) {
				run.deletesMark = true
			} else if s.kinds.IsLook(paint.key, paint.value) {
				if isPainted = true; !slices.Contains(run.paints, paint.assignment) {
					run.paints = append(run.paints, paint.assignment)
				}
			}
		}
		if last := len(run.deleted) - 1; isPainted && last >= 0 && run.deleted[last].by == by && !run.isParted {
			run.deleted[last].words = append(run.deleted[last].words, words[:size]...)
		} else if isPainted {
			run.deleted = append(run.deleted, paintedWords{by, slices.Clone(words[:size])})
		}
		words, left, char, run.isParted = words[size:], left-(end-char), end, !isPainted
	}
}

func (s *brushSearch) noteInserted(by dot, x *segment, body []byte, stacks runList[*stack], char int) {
	if s.run.isParted = true; len(bytes.TrimSpace(x.text(body))) == 0 {
		return
	}
	s.run.inserters = append(s.run.inserters, by)
	for _, paints := range stacks.between(char, char+x.length()) {
		if n := len(s.run.inserted); n == 0 || s.run.inserted[n-1] != paints {
			s.run.inserted = append(s.run.inserted, paints)
		}
	}
}

// endRun is given the kept words that follow the run, if any do.
func (s *brushSearch) endRun(next []byte) {
	run := &s.run
	if !run.isOpen {
		run.inserters = run.inserters[:0]
		return
	}
	b := run.brush()
	s.runs++
	if b.isHarmless = len(b.Cuts) == 0 && b.HasOnlyCuts; !b.isHarmless || s.findsAll || b.replaced != nil {
		s.found = append(s.found, b)
	}
	if run.hasLineFeed || len(run.deleters) > 0 && bytes.HasPrefix(next, []byte("\n")) {
		s.reshaped = append(s.reshaped, Brush{IsTypedOver: b.IsTypedOver, first: b.first, last: b.last, cutters: noLatest})
	}
	*run = changeRun{paints: run.paints[:0], deleted: run.deleted[:0], inserted: run.inserted[:0], inserters: run.inserters[:0], deleters: run.deleters[:0]}
}

func (run *changeRun) brush() Brush {
	hasOnlyDeleted := func(by dot) bool { return len(run.inserted) == 0 || !slices.Contains(run.inserters, by) }
	b := Brush{HasOnlyCuts: !run.deletesMark && run.keepsPaints(), first: run.first, last: run.last, cutters: noLatest}
	for _, x := range run.deleted {
		if words := bytes.TrimSpace(x.words); len(words) > 0 && hasOnlyDeleted(x.by) {
			b.Cuts = append(b.Cuts, string(words))
			b.cutters.note(x.by)
		} else if len(words) > 0 {
			b.replaced = append(b.replaced, paintedWords{x.by, words})
		}
	}
	b.IsTypedOver = len(run.inserted) > 0 && slices.ContainsFunc(run.deleters, hasOnlyDeleted)
	return b
}

// keepsPaints is true if all the inserted words have every paint of the deleted.
func (run *changeRun) keepsPaints() bool {
	for _, paints := range run.inserted {
		for _, lost := range run.paints {
			isLost := func(x layer) bool { return !x.spared && x.key == lost.key && *x.by == *lost.by }
			if !slices.ContainsFunc(paints.all(), isLost) {
				return false
			}
		}
	}
	return true
}

// readLineEnd takes kept words. If they end a reshaped line, and its mark has been painted, that line has a brush.
func (s *brushSearch) readLineEnd(at spot, words []byte, stacks runList[*stack], char int) {
	if len(s.reshaped) == 0 {
		return
	}
	line, _, found := bytes.Cut(words, []byte("\n"))
	if !found {
		return
	}
	isMark := func(x layer) bool { return s.painting.have(x.by) && s.kinds.IsMark(x.key, x.value) }
	if slices.ContainsFunc(stacks.at(char+countRunes(line)).all(), isMark) {
		s.found = append(s.found, s.reshaped...)
	}
	s.reshaped = s.reshaped[:0]
}

// noteMoves finds the replacements whose old words their own edit may have written again elsewhere, as a swap does.
func (s *brushSearch) noteMoves() {
	if !s.followsPainting { // All the lines of the one writing edit are compared together.
		for i, b := range s.found {
			s.found[i].isHarmless = b.isHarmless && (s.runs == 1 || b.replaced == nil)
		}
		return
	}
	if !slices.ContainsFunc(s.found, func(b Brush) bool { return b.replaced != nil }) {
		return
	}
	const hashes = 1 << 16
	hasReplaced := make([]bool, hashes) // by the low bits of an edit's dot
	for _, b := range s.found {
		for _, x := range b.replaced {
			hasReplaced[x.by%hashes] = true
		}
	}
	inserts := s.unpaintedInserts(s.painting, Edits{s.before.vector, s.after.vector}, func(d dot) bool { return hasReplaced[d%hashes] })
	isWrittenAgain := func(x paintedWords) bool {
		words := bytes.Fields(x.words)
		return bytes.Contains(inserts[x.by], words[0]) || bytes.Contains(inserts[x.by], words[len(words)-1])
	}
	for i := range s.found {
		if b := &s.found[i]; slices.ContainsFunc(b.replaced, isWrittenAgain) {
			b.IsTypedOver, b.HasOnlyCuts, b.isHarmless = true, false, false
		}
	}
}

// inOrder gives what has been found. A line's brush is found only at its end.
func (s *brushSearch) inOrder() []Brush {
	slices.SortStableFunc(s.found, func(a, b Brush) int { return bit(b.first.before(a.first)) - bit(a.first.before(b.first)) })
	return s.found
}
