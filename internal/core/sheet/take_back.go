package sheet

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// TakeBack undoes a trail's own edits in a plan whose text is the last that the trail followed.
// Each part is taken back only if it is still as they left it. Emit the plan as Undoing.
//
// It leaves the words of the plain changes to the caller, and returns the patches that take those back in the text as it then is.
func (p *Plan) TakeBack(t *Trail) (plain []text.Patch) {
	free := map[ID]bool{}
	for id, o := range t.objects {
		place, token := p.choosePlace(id, p.draft.Heads(placePrefix+string(id)))
		free[id] = o.isFree(place.State, token)
	}
	anchored, at := map[*trailedObject]int{}, 0
	var strayed []*stretch
	for s := range t.tree.all() {
		if s.isOverruled() {
			continue
		}
		if s.isPlain {
			plain, at = append(plain, text.Patch{At: at, Delete: s.width(), Insert: s.words}), at+s.width()
			continue
		}
		if s.kind == own {
			p.Replace(at, at+s.length, Slice{})
			continue
		}
		for _, a := range s.anchors {
			anchored[a.object] = at + a.offset
		}
		switch {
		case s.kind == gone:
			p.Replace(at, at, Words(s.words, s.look))
		case s.was != "" || s.wasMark != s.isMark:
			if !p.unpaint(at, s) {
				strayed = append(strayed, s)
			}
		}
		at += s.length
	}
	for _, key := range slices.Sorted(maps.Keys(t.writes)) {
		if w := t.writes[key]; slices.Contains(w.heads, valueOf(p.draft.Heads(key))) {
			p.draft.write(key, w.was)
		} else if key == endKey {
			strayed = append(strayed, &stretch{wasMark: Mark(w.was[len(isSet):]), isMark: Mark(w.heads[len(w.heads)-1][len(isSet):])})
		}
	}
	p.renameStrayed(strayed)
	for _, id := range slices.Sorted(maps.Keys(t.objects)) {
		o := t.objects[id]
		char, hasChar := anchored[o]
		// One that others have placed on the words that just went is free too. One whose old character is gone stays as it is.
		if (free[id] || p.State(id) == Loose) && (hasChar || !o.was.State.IsPlaced()) {
			place := o.was
			place.At += char - o.was.Char()
			p.SetPlace(id, place)
		}
	}
	return plain
}

// A ContentWrite is some own edits of one content, with nobody else's between them.
type ContentWrite struct {
	Was  Props
	Left []Props // several, if the last were concurrent
}

// ContentWrites yields those of each content, the latest first.
func (t *Trail) ContentWrites() iter.Seq2[ID, []ContentWrite] {
	return func(yield func(ID, []ContentWrite) bool) {
		for _, key := range slices.Sorted(maps.Keys(t.writes)) {
			id, isContent := strings.CutPrefix(key, contentPrefix)
			var writes []ContentWrite
			for r := t.writes[key]; isContent && r != nil; r = r.earlier {
				w := ContentWrite{Was: Props(r.was)}
				for _, head := range r.heads {
					w.Left = append(w.Left, Props(head))
				}
				writes = append(writes, w)
			}
			if isContent && !yield(ID(id), writes) {
				return
			}
		}
	}
}

// PaintPlain follows TakeBack and its plain patches. It gives the words that those put back what is known of their looks.
func (p *Plan) PaintPlain(t *Trail) {
	at := 0
	for s := range t.tree.all() {
		if s.isOverruled() || s.kind == own {
			continue
		}
		if s.isPlain {
			for key, value := range s.look.All() {
				p.Paint(at, at+s.length, key, value)
			}
		}
		at += s.length
	}
}

// unpaint reports whether the stretch's mark, if it had one, was still as own edits left it.
func (p *Plan) unpaint(at int, s *stretch) (hadMark bool) {
	hadMark = true
	for _, run := range slices.Collect(p.draft.Runs(at, at+s.length)) {
		mark, _ := splitMark(run.Look)
		hadMark = hadMark && (s.wasMark == s.isMark || s.isAsLeft(mark))
		p.countUses(at, at+run.Length, -1)
		p.repaint(Span{at, at + run.Length, run.Look}, s.unpainted(run.Look))
		p.countUses(at, at+run.Length, 1)
		at += run.Length
	}
	return hadMark
}

// renameStrayed is for an ID that an own edit gave to a \n, and that somebody has since handed on to another, as by pressing Enter.
// That line gets the earlier ID, or references to it would name nothing.
func (p *Plan) renameStrayed(strayed []*stretch) {
	earlier := map[ID]Mark{}
	for _, s := range strayed {
		if id := s.wasMark.ID(); id != "" && p.Uses(id) == 0 {
			earlier[s.isMark.ID()] = s.wasMark
		}
	}
	if delete(earlier, ""); len(earlier) == 0 {
		return
	}
	for _, line := range slices.Collect(p.Paragraphs(0, p.Len())) {
		if mark, found := earlier[line.ID()]; found {
			delete(earlier, line.ID())
			p.setMark(line, Mark(text.Look(line.Mark).With(idKeyPrefix+string(mark.ID()), "1")))
		}
	}
}
