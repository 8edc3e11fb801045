package text

import (
	"cmp"
	"slices"
	"strings"
)

// A bystander is an edit in a rival's span that is no open rival, though neither had seen the other. A sweep may forget it
// before the conflict has a scene, so a script shows its work as if that were old. The rival's quote tells the two apart.
//
// It is by the rival's own author, or else was closed by a settlement that does not recall it. It belongs to no side.

// mended gives a script that agrees with the quotes of all its rivals, as if there had been no bystanders, and lists the rivals that had some.
func (lines script) mended(rivals []rival) (whole script, disturbed []*actor, ok bool) {
	slices.SortFunc(rivals, func(a, b rival) int { return cmp.Compare(a.id, b.id) })
	if slices.ContainsFunc(rivals, func(r rival) bool { return lines.hidesClosedRivals(r, rivals) }) {
		return nil, nil, false
	}
	whole, disturbed = lines.withoutStrays()
	withOutlived := slices.DeleteFunc(slices.Clone(lines), line.isStray) // It keeps the strays that are gone.
	for _, r := range rivals {
		d, quote := whole.deletedBy(r.id), r.excerpt().deleted
		if d.by == nil {
			return nil, nil, false // Only a forged image lacks a span.
		} else if whole.textOf(d) == quote {
			continue
		} else if whole.textOf(d) != withOutlived.textOf(withOutlived.deletedBy(r.id)) {
			return nil, nil, false // Its quote may have a stray.
		}
		if whole, ok = whole.restored(r.id, quote); !ok {
			return nil, nil, false
		}
		disturbed = append(disturbed, d.by)
	}
	return whole, disturbed, len(disturbed) == 0 || whole.agreesWith(rivals)
}

// agreesWith reports whether a script shows no sign of a bystander.
func (lines script) agreesWith(rivals []rival) bool {
	return !slices.ContainsFunc(lines, line.isStray) && !slices.ContainsFunc(rivals, func(r rival) bool { return lines.isInDoubt(r, rivals) })
}

// isInDoubt reports whether words that look old in a rival's span may not be.
func (lines script) isInDoubt(r rival, all []rival) bool {
	return lines.hidesClosedRivals(r, all) || lines.textOf(lines.deletedBy(r.id)) != r.excerpt().deleted
}

// hidesClosedRivals is true of a settlement's patch, if the script lacks the rivals that it closed.
func (lines script) hidesClosedRivals(r rival, all []rival) bool {
	if !r.isSettling {
		return r.index > 0 && slices.ContainsFunc(all, func(first rival) bool { return first.isSettling && first.id == r.edit() })
	}
	first, last := lines.ends(r.id)
	if last == 0 || lines[first].span.by.closed.isEmpty() {
		return true
	}
	missing := map[ConflictID]bool{}
	lines[first].span.by.closed.addTo(missing)
	for _, l := range lines {
		delete(missing, l.span.id)
	}
	return len(missing) > 0
}

// withoutDoubtfulWords is for a script that cannot be mended. No wording of what is left has words that its side never had.
func (lines script) withoutDoubtfulWords(rivals []rival) script {
	sure, _ := lines.withoutStrays()
	for _, r := range slices.DeleteFunc(slices.Clone(rivals), func(r rival) bool { return !sure.isInDoubt(r, rivals) }) {
		for i, last := sure.ends(r.id); i < last; i++ {
			if sure[i].inserter == nil {
				sure[i].text = ""
			}
		}
	}
	return sure
}

func (s side) mayHaveSeenBystanderOf(a *actor) bool {
	return len(s) > 0 && !s.has(a.edit) && !a.base.Includes(s[0].base)
}

// isIn reports whether an edit's base had a line's words.
func (l line) isIn(a *actor) bool {
	wasSeen := func(b *actor) bool { return b == nil || b.isIn(a.base) }
	return l.text != "" && wasSeen(l.inserter) && !slices.ContainsFunc(l.deleters, wasSeen)
}

// isStray is true of words that a bystander inserted. A rival would have deleted old ones.
func (l line) isStray() bool { return l.text != "" && l.inserter == nil && len(l.deleters) == 0 }

// withoutStrays also lists the rivals whose spans had them. Words are strays too if an edit deleted them that had seen such a rival.
func (lines script) withoutStrays() (rest script, disturbed []*actor) {
	var open spans
	for _, l := range lines {
		hadAsStray := func(x span) bool {
			return l.isStray() || slices.ContainsFunc(l.deleters, func(d *actor) bool { return x.by.isIn(d.base) })
		}
		if open.follow(l); l.depth == 0 && l.inserter == nil && slices.ContainsFunc(open, hadAsStray) {
			unaware := slices.DeleteFunc(slices.Clone(open), func(x span) bool { return !hadAsStray(x) })
			disturbed = append(disturbed, slices.MaxFunc(unaware, func(a, b span) int { return compareActors(a.by, b.by) }).by)
			continue
		}
		rest = append(rest, l)
	}
	return rest, disturbed
}

// ends finds the lines that open and close a span.
func (lines script) ends(id ConflictID) (first, last int) {
	for i := 0; i < len(lines) && last == 0; i++ {
		if l := &lines[i]; l.span.id == id && l.depth > 0 {
			first = i
		} else if l.span.id == id && l.depth < 0 {
			last = i
		}
	}
	return first, last
}

// deletedBy lists the lines that a rival's base had in its span.
func (lines script) deletedBy(id ConflictID) deletion {
	first, last := lines.ends(id)
	if last == 0 {
		return deletion{}
	}
	d := deletion{by: lines[first].span.by, age: lines[first].span.by.base.Sum()}
	for i := first; i < last; i++ {
		if lines[i].isIn(d.by) {
			d.lines = append(d.lines, i)
		}
	}
	return d
}

// deletion is what one rival deleted, or several side by side.
type deletion struct {
	lines []int
	by    *actor // of the last line
	age   uint64 // the size of the oldest base
}

func (lines script) textOf(d deletion) string {
	var text strings.Builder
	for _, i := range d.lines {
		text.WriteString(lines[i].text)
	}
	return text.String()
}

// restored puts back, from a rival's quote, the words that bystanders deleted in its span. It fails if their places are in doubt,
// as they are if its author has another rival that may have quoted them too.
func (lines script) restored(id ConflictID, quote string) (whole script, ok bool) {
	first, last := lines.ends(id)
	by, left := lines[first].span.by, lines.textOf(lines.deletedBy(id))
	opensUnaware := func(l line) bool { return l.depth > 0 && l.span.id != id && !by.isIn(l.span.by.base) }
	opensOwn := func(l line) bool { return opensUnaware(l) && LoginOf(l.span.by.author) == LoginOf(by.author) }
	if left == "" || mayBeCut(quote) || slices.ContainsFunc(lines, opensOwn) {
		return lines, false
	}
	var unaware spans
	var stretch struct{ line, left, quote int } // where the one in hand begins. Others' ends and words part them.
	passed := 0
	for i, l := range lines {
		isEnd := opensUnaware(l) || l.depth < 0 && unaware.index(l.span.id) >= 0 || i == last
		isByAnother := l.text != "" && l.inserter != nil && !l.inserter.goesOnFrom(by)
		if i <= first || i > last {
			stretch.line = len(whole) + 1
		} else if l.isIn(by) {
			passed += len(l.text)
		} else if isEnd || isByAnother {
			least, at, fits := placeIn(quote, left[:passed], left[passed:])
			if isSure := least == at || i == last; !fits || !isSure || at < stretch.quote {
				return lines, false
			}
			if piece := quote[stretch.quote:at]; piece != left[stretch.left:passed] {
				isAnother := func(a *actor) bool { return a.edit != by.edit }
				isShared := func(l line) bool { return l.isIn(by) && slices.ContainsFunc(l.deleters, isAnother) }
				if len(unaware) > 0 || slices.ContainsFunc(whole[stretch.line:], isShared) {
					return lines, false
				}
				kept := slices.DeleteFunc(whole[stretch.line:], func(l line) bool { return l.isIn(by) })
				whole = append(whole[:stretch.line+len(kept)], line{words: words{text: piece, deleters: []*actor{by}}, isRestored: true})
			}
			stretch.line, stretch.left, stretch.quote = len(whole)+1, passed, at
		}
		if whole = append(whole, l); opensUnaware(l) {
			unaware = append(unaware, l.span)
		} else if l.depth < 0 {
			unaware.close(l.span.id)
		}
	}
	return whole, true
}

// goesOnFrom is true of an edit itself, and of those that its author made on top of it.
func (a *actor) goesOnFrom(first *actor) bool {
	return a.edit == first.edit || a.author == first.author && first.isIn(a.base)
}

// placeIn bounds a place in a quote, given what is left of it on each side. Even its neighbours may be gone, since an edit that had seen a rival is none of that one's.
func placeIn(quote, before, after string) (least, most int, fits bool) {
	most = len(quote)
	for _, char := range before {
		i := strings.Index(quote[least:], string(char))
		if i < 0 {
			return 0, 0, false
		}
		least += i + len(string(char))
	}
	for _, char := range slices.Backward([]rune(after)) {
		if most = strings.LastIndex(quote[:most], string(char)); most < 0 {
			return 0, 0, false
		}
	}
	return least, most, least <= most
}
