package history

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Meetings lists the conflicts that a suggestion from before format 12 would have on its base, which the text need no longer have. It was read from the text at the Reader's version.
func (r *Reader) Meetings(t review.Text, s *review.Suggestion) (meetings []text.Meeting, _ error) {
	common, err := r.commonBase(s)
	hasHole := errors.Is(err, document.ErrNotHeld)
	if err != nil && !hasHole {
		return nil, err
	}
	places, raced := t.Places(s), suspects{}
	all, areWhole := make([]text.Meeting, len(places)), make([]bool, len(places))
	for i, place := range places {
		var more suspects
		if all[i], areWhole[i], more, err = r.meeting(place, s, common); err != nil {
			return nil, err
		}
		maps.Copy(raced, more)
	}
	if !hasHole && !slices.Contains(areWhole, false) {
		r.clearInnocent(all, t, s, raced)
	}
	for i, met := range all {
		switch {
		case len(met.Rivals) > 0:
			met.To = min(met.To, t.Len()) // An unsure span may be too long.
			meetings = append(meetings, met)
		case hasHole || !areWhole[i]:
			meetings = append(meetings, places[i].Unexplained())
		}
	}
	return meetings, nil
}

// meeting lists the other authors' edits since a suggestion's base that touched one of its patches, or may have in a race (meeting_races.go).
// It adds the author's own that replaced a same character (meeting_self.go).
// The list is whole unless some history since that base is missing, or the words have been carried here from another place.
//
// It goes back to where the patch lay at its base, and then follows its span forwards, since only then is it known which were its neighbours.
// It looks only at the edits within some range, and begins again with a wider one if the span outgrows that, or a rival could lie beyond.
func (r *Reader) meeting(patch review.Place, s *review.Suggestion, common mesh.Vector) (met text.Meeting, isWhole bool, _ suspects, err error) {
	for within := (review.Range{From: patch.From - 1, To: patch.To + 1}); ; {
		if err := r.stopped(); err != nil {
			return met, false, nil, err
		}
		way := wayBack{Reader: r, base: s.Base, common: common, reached: r.Version(), within: within, patch: patch}
		if err := r.rows.backwards(placesRows, r.head.first, way.reached.Sum(), way.pass); err != nil {
			return met, false, nil, err
		}
		needed := within
		if way.isWalledIn(patch.Range, within) {
			if met, err = way.follow(patch, s); err != nil || within.From <= met.From && met.To <= within.To {
				return met, way.hasArrived() && !way.lacksBases && !way.endsAtPaste(s) && s.Base.Join(way.reached).Includes(r.head.expired), way.suspects, err
			}
			needed = review.Range{From: met.From, To: met.To}
		}
		slack := needed.To - needed.From
		within = review.Range{From: min(within.From, needed.From) - slack, To: max(within.To, needed.To) + slack}
	}
}

// wayBack takes a patch, and a range around it, back through the edits.
type wayBack struct {
	*Reader
	base, reached mesh.Vector
	common        mesh.Vector // see commonBase
	suspects      suspects
	lacksBases    bool // The log has lost an edit that it has passed.
	within        review.Range
	patch         review.Place
	passed        []passedEdit // that touch the range, newest first
	foundOrigin   bool         // It has passed the edit that wrote all the words which the patch stays with, and that the base lacks.
	hasSeenOrigin bool         // It has passed an edit of the base that wrote some of them.
}

type passedEdit struct {
	site          mesh.Site
	follows       mesh.Vector // the edits before it
	effects       []effect
	before, after review.Range // where the patch lay
	entry         *Entry       // nil unless the base lacks it
	addsNothing   bool         // to a span, since the suggestion's author saw its words
}

// isLater reports whether a suggestion's author had not seen the edit.
func (p passedEdit) isLater(s *review.Suggestion) bool {
	return p.entry != nil && !s.CameWith(p.entry.ID)
}

func (p passedEdit) isIn(version mesh.Vector) bool { return p.follows[p.site] < version[p.site] }

func (w *wayBack) hasArrived() bool { return w.foundOrigin || w.common.Includes(w.reached) }

// pass goes back through one block.
func (w *wayBack) pass(b span, places []byte) (more bool, err error) {
	if w.hasArrived() || b.to != w.reached { // Nothing can be followed across a hole.
		return false, nil
	}
	if earlier, touches := passBy(places, w.within); !touches {
		w.patch.Range, w.within, w.reached = shifted(w.patch.Range, earlier.From-w.within.From), earlier, b.from
		return true, nil
	}
	whole, err := w.rows.whole(b.position())
	if err != nil {
		return false, err
	}
	w.steps.decode(whole.trace)
	for _, edit := range slices.Backward(w.steps.list) {
		if w.hasArrived() {
			break
		}
		w.passEdit(whole, edit)
		w.reached[edit.site]--
	}
	return true, nil
}

func (w *wayBack) passEdit(words *block, edit step) {
	number := w.reached[edit.site]
	effects, after, touches := w.steps.effectsOf(edit), w.patch.Range, false
	for _, f := range effects {
		touches = touches || w.within.Touches(review.Range{From: f.at, To: f.end()})
	}
	for _, f := range slices.Backward(effects) {
		first, last := w.patch.Chars()
		if number <= w.base[edit.site] {
			w.hasSeenOrigin = w.hasSeenOrigin || f.inserts(first) || f.inserts(last)
			if w.hasSeenOrigin { // Earlier, only a neighbour bounds what a race has deleted of the words.
				w.patch.Sides = [2]text.Side{text.Left, text.Right}
			}
		} else if !w.patch.IsAsWritten && !w.hasSeenOrigin && f.at <= first && last < f.at+f.inserted {
			w.foundOrigin = true
		}
		back := f.undone()
		w.within = back.widen(w.within)
		w.patch.From, w.patch.To = back.move(w.patch.From, w.patch.Sides[0]), back.move(w.patch.To, w.patch.Sides[1])
		w.patch.From = min(w.patch.From, w.patch.To)
	}
	if !touches {
		return
	}
	passed := passedEdit{effects: slices.Clone(effects), before: w.patch.Range, after: after, addsNothing: w.foundOrigin || number <= w.base[edit.site]}
	passed.site, passed.follows = edit.site, w.reached
	passed.follows[edit.site]--
	if edit.entry != noEntry && number > max(w.base[edit.site], w.head.expired[edit.site]) {
		passed.entry = words.entry(edit.entry)
	}
	w.passed = append(w.passed, passed)
}

// endsAtPaste reports whether one edit put back the words and their neighbours. Nothing says where they were before.
func (w *wayBack) endsAtPaste(s *review.Suggestion) bool {
	return w.foundOrigin && w.passed[len(w.passed)-1].isLater(s)
}

// follow goes forwards again, to where the patch lies now.
func (w *wayBack) follow(now review.Place, s *review.Suggestion) (met text.Meeting, err error) {
	logged, isRaced, err := w.readLog(s)
	if w.lacksBases = errors.Is(err, document.ErrNotHeld); err != nil && !w.lacksBases {
		return met, err
	}
	w.suspects = suspects{}
	patch, hasLostWords := w.patch.Range, false
	own, all := reach{Range: patch}, reach{Range: patch} // its span, and that together with those of its rivals
	for index, edit := range slices.Backward(w.passed) {
		moved := edit.before.From - patch.From
		own.Range, all.Range, patch = shifted(own.Range, moved), shifted(all.Range, moved), edit.after
		e := edit.entry
		isRival := edit.isLater(s) && e.State < Rejected && len(e.Patches) > 0
		if isRival {
			deletes, replaces := w.takesOwnWords(index)
			hasLostWords = hasLostWords || deletes
			if text.LoginOf(e.Author.Name) == text.LoginOf(s.Author.Name) {
				isRival = !w.lacksBases && logged[index].meetsOwn(deletes, replaces, isRaced && hasLostWords)
			}
		}
		var touching []int
		ownBefore, allBefore := own, all
		for i, f := range edit.effects {
			touches := own.Touches(review.Range{From: f.at, To: f.at + f.deleted + f.covers}) && !f.onlyBounds
			own.follow(f)
			all.follow(f)
			if touches && isRival {
				touching = append(touching, i)
				all.lostNeighbour, all.From = all.lostNeighbour && all.From < f.at, min(all.From, f.at)
			}
		}
		if edit.addsNothing || e != nil && s.CameWith(e.ID) {
			own, all = ownBefore.movedWith(edit), allBefore.movedWith(edit)
		}
		if isRival && len(touching) == 0 && isRaced && !edit.addsNothing {
			if err := w.stopped(); err != nil {
				return met, err
			}
			touching = w.reaching(index, logged[index])
			for _, i := range touching {
				all.takeIn(edit.effects[i])
			}
		}
		if len(touching) > 0 && !slices.ContainsFunc(met.Rivals, func(r text.Rival) bool { return r.ID == e.ID }) {
			met.Rivals = append(met.Rivals, edit.asRival(touching))
			if isRaced {
				w.suspects[e.ID] = edit
			}
		}
	}
	all.Range = shifted(all.Range, now.From-patch.From)
	met.From, met.To = max(0, min(all.From, now.From)), max(all.To, now.To)
	return met, nil
}

// reach is all that lies between two characters, which may have been deleted.
type reach struct {
	review.Range
	lostNeighbour bool // The first has. Words that take its place go before it, and so outside.
}

func (r *reach) follow(f effect) {
	r.lostNeighbour = r.lostNeighbour || f.at < r.From && r.From <= f.at+f.deleted
	from := f.move(r.From, text.Right)
	if r.Range = f.widen(r.Range); r.lostNeighbour {
		r.From = from
	}
}

func (r *reach) takeIn(f effect) {
	r.lostNeighbour, r.From, r.To = r.lostNeighbour && r.From < f.at, min(r.From, f.at), max(r.To, f.end())
}

// movedWith keeps its ends as far from those of the patch as they were.
func (r reach) movedWith(edit passedEdit) reach {
	r.From, r.To = r.From+edit.after.From-edit.before.From, r.To+edit.after.To-edit.before.To
	return r
}

// asRival quotes the patches of some effects, or all if they cannot be told apart.
func (p passedEdit) asRival(effects []int) text.Rival {
	var inserted, deleted []string
	for i, patch := range p.entry.Patches {
		if len(p.effects) != len(p.entry.Patches) || slices.Contains(effects, i) {
			inserted, deleted = append(inserted, patch.Inserted), append(deleted, patch.Deleted)
		}
	}
	return text.Rival{ID: strings.Clone(p.entry.ID), Author: strings.Clone(p.entry.Author.Name), Text: text.JoinScattered(inserted), Deleted: text.JoinScattered(deleted)}
}

func shifted(r review.Range, by int) review.Range {
	return review.Range{From: r.From + by, To: r.To + by}
}

func (f effect) undone() effect { return effect{at: f.at, inserted: f.deleted, deleted: f.inserted} }

func (f effect) inserts(char int) bool { return f.at <= char && char < f.at+f.inserted }

// move says where an offset lies after an effect. One that the effect touches goes to the given side of what it inserts.
func (f effect) move(offset int, side text.Side) int {
	switch {
	case offset < f.at:
		return offset
	case offset > f.at+f.deleted:
		return offset + f.inserted - f.deleted
	case side == text.Left:
		return f.at
	}
	return f.at + f.inserted
}

// widen moves a range, which takes in what the effect inserts if they touch.
func (f effect) widen(r review.Range) review.Range {
	return review.Range{From: f.move(r.From, text.Left), To: f.move(r.To, text.Right)}
}
