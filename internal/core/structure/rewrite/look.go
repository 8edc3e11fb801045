package rewrite

import (
	"iter"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// lookOfInsert is step 1 of the rule. It also counts the looks that the patch deletes, up to two. Each read searches a leaf, so it reads the looks once.
func lookOfInsert(s *sheet.Sheet, patch text.Patch) (look text.Look, deleted int) {
	if patch.Delete == 0 {
		var before, behind text.Look
		for span := range s.Spans(patch.At-1, patch.At+1) {
			if span.From < patch.At {
				before = span.Look
			}
			if span.To > patch.At {
				behind = span.Look
			}
		}
		return lookBetween(before, behind, patch.At == 0 || s.Text(patch.At-1, patch.At) == "\n"), 0
	}
	for span := range s.Spans(patch.At, patch.At+patch.Delete) {
		if deleted = min(deleted+1, 2); patch.Insert == "" && deleted > 1 {
			break
		} else if patch.Insert != "" && deleted == 1 {
			look = span.Look
		}
		look = withinOnly(look, span.Look)
	}
	return look, deleted
}

// lookInPlaceOf is that of the first character that is replaced. New words are in a link or a field only if all that they replace was.
func lookInPlaceOf(replaced iter.Seq[sheet.Span]) (look text.Look) {
	isFirst := true
	for span := range replaced {
		if isFirst {
			look, isFirst = span.Look, false
		}
		look = withinOnly(look, span.Look)
	}
	return look
}

// lookBetween is that of the character before, or at a line's start of the next. New words are in a link or a field only if both are.
func lookBetween(before, behind text.Look, atStart bool) text.Look {
	if atStart {
		return withinOnly(behind, before)
	}
	return withinOnly(before, behind)
}

// withinOnly takes a look out of the links, fields and other ranges that none of some others is in.
func withinOnly(look text.Look, others ...text.Look) text.Look {
	for id := range vocab.RangesIn(look) {
		key := vocab.RangeKey(id)
		if !slices.ContainsFunc(others, func(other text.Look) bool { return other.Get(key) != "" }) {
			look = look.With(key, "")
		}
	}
	return look
}

// oldSpans yields the looks of a range of the old lines.
func (c *change) oldSpans(from, to int) iter.Seq[sheet.Span] {
	return func(yield func(sheet.Span) bool) {
		for _, span := range c.spans[sort.Search(len(c.spans), func(i int) bool { return c.spans[i].To > from }):] {
			if span.From >= to || !yield(sheet.Span{From: max(span.From, from), To: min(span.To, to), Look: span.Look}) {
				return
			}
		}
	}
}

func (c *change) oldLookAt(at int) text.Look { return lookInPlaceOf(c.oldSpans(at, at+1)) }

// keptLook is that of a new token's first character, if no patch has touched it.
func (c *change) keptLook(j int) text.Look {
	if t := &c.new.tokens[j]; t.isKept {
		return c.oldLookAt(c.old.tokens[t.twin].at)
	}
	return ""
}

// keepLooks gives each twin the look that it had, and the words between twins the look that step 1 gives them there.
func (c *change) keepLooks(p *sheet.Plan) {
	var looks []sheet.Span
	set := func(from, to int, look text.Look) {
		if last := len(looks) - 1; last >= 0 && looks[last].To == from && looks[last].Look == look {
			looks[last].To = to
		} else {
			looks = append(looks, sheet.Span{From: from, To: to, Look: look})
		}
	}
	handedOn := map[bounds]bool{} // the old tokens whose place some new ones have taken
	kept := 0                     // the next new token that is
	for j := 0; j < len(c.new.tokens); j++ {
		switch t := &c.new.tokens[j]; {
		case t.isKept:
		case t.twin != none:
			was := &c.old.tokens[t.twin]
			for span := range c.oldSpans(was.at, was.at+was.length) {
				set(span.From+t.at-was.at, span.To+t.at-was.at, span.Look)
			}
		default:
			first := j
			for c.new.tokens[j].kind != lineEnd && c.new.tokens[j+1].twin == none {
				j++
			}
			look, replaced, found := c.lookOfGap(bounds{first, j + 1})
			if !found {
				look = p.LookAt(t.at)
			}
			// A link or a field that stops short of its line's end goes to the words of only one new line, unless it goes on behind the patch.
			for kept = max(kept, j); kept < len(c.new.tokens)-1 && !c.new.tokens[kept].isKept; {
				kept++
			}
			outside := withinOnly(look, c.oldLookAt(c.old.end(c.new.lines[t.line].model).at), c.keptLook(kept))
			if !found || handedOn[replaced] {
				look = outside
			}
			last := &c.new.tokens[j]
			end := last.at + last.length
			if last.kind == lineEnd {
				end = last.at
			}
			if t.at < end {
				set(t.at, end, look)
				handedOn[replaced] = replaced.count() > 0
			}
			if last.kind == lineEnd {
				set(end, end+1, outside)
			}
		}
	}
	for _, span := range slices.Backward(looks) {
		p.SetLook(span.From, min(span.To, p.Len()), span.Look)
	}
}

// lookOfGap is for some new tokens of one line that have no twins. It also gives the old ones that they replace. It finds nothing for a line that is wholly new.
func (c *change) lookOfGap(gap bounds) (_ text.Look, replaced bounds, found bool) {
	i := c.new.tokens[gap.from].line
	l := c.new.lines[i]
	atStart, atEnd := gap.from == l.tokens.from, gap.to == l.tokens.to
	switch {
	case !atStart:
		replaced.from = c.new.tokens[gap.from-1].twin + 1
		replaced.to = c.old.gapEnd(replaced.from)
	case !atEnd && c.new.tokens[gap.to].kind != lineEnd:
		replaced.to = c.new.tokens[gap.to].twin
		replaced.from = c.old.gapStart(replaced.to)
	case l.parent != none && c.old.lines[l.parent].heir == i:
		replaced.from = c.old.lines[l.parent].tokens.from
		replaced.to = c.old.gapEnd(replaced.from)
	default:
		return "", replaced, false
	}
	from, to := c.old.tokens[replaced.from].at, c.old.tokens[replaced.to].at
	if from < to {
		look := lookInPlaceOf(c.oldSpans(from, to))
		for span := range c.oldSpans(from, to) {
			look = meaningOnly(look, span.Look)
		}
		return look, replaced, true
	}
	before, behind := c.oldLookAt(from-1), c.oldLookAt(from)
	return meaningOnly(lookBetween(before, behind, atStart), behind), replaced, true
}

// meaningOnly takes from a look what changes the meaning of words, unless another look has that too. A writer who sees only the text does not
// know that a neighbour is struck out or raised.
func meaningOnly(look, other text.Look) text.Look {
	for _, key := range [...]string{vocab.StrikeKey, vocab.ScriptKey} {
		if look.Get(key) != other.Get(key) {
			look = look.With(key, "")
		}
	}
	return look
}

// gapEnd returns the first token from one on that has a twin, or ends the line.
func (s *side) gapEnd(i int) int {
	for s.tokens[i].twin == none && s.tokens[i].kind != lineEnd {
		i++
	}
	return i
}

// gapStart returns the first of the tokens before one, in its line, that have no twins.
func (s *side) gapStart(i int) int {
	for i > s.lines[s.tokens[i].line].tokens.from && s.tokens[i-1].twin == none {
		i--
	}
	return i
}
