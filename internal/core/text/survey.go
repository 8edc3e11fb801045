package text

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// survey finds the patches whose spans share a gap with those of some lookouts. It passes all the leaves in order, and can then say what each lookout has met.
//
// A purge brings slots together, and their order is then lost. But every two spans have been compared by then, so that a lookout remembers those that it had touched.
type survey struct {
	*metadata
	wants   func(lookout PinID) bool
	details *excerptReader
	swept   mesh.Vector // by the last sweep that has ended
	passed  []*leaf

	watches []*watch
	whole   map[ConflictID]bool // the patches of which it has passed both ends; nil if nobody asks
	// These go on beyond the point that it has reached.
	openWatches map[PinID]*watch
	openPatches map[ConflictID]*sighted
	near        *[]*sighted // of those watches
	ends        []spanEnd
}

// point orders the slots of all the leaves.
type point int64

func pointOf(leaf int, s slot) point { return point(leaf)<<32 | point(s-startSlot) }

func (p point) leaf() int  { return int(p >> 32) }
func (p point) slot() slot { return slot(p) + startSlot }

type interval struct{ from, to point }

// watch is a lookout where it lies.
type watch struct {
	interval
	Lookout
	sightings
	id, firstOfEdit PinID
	near            *[]*sighted        // has all that touch it, newest first. Lookouts that overlap share it.
	deleted         map[dot][]interval // see deletionsOf; nil until it is needed
}

// sighted is a patch where it lies. In mid-sweep, its first end may be a relic's and its last a footprint's.
type sighted struct {
	interval
	id           ConflictID
	patch        patchID
	hasFootprint bool
	relic        string
	details      *rival // once they have been read
}

// spanEnd is a pin of a lookout or a relic, or else an end of a patch's footprint.
type spanEnd struct {
	storedPin
	patch  patchID
	closes bool
}

func (r *metadata) newSurvey(swept mesh.Vector, wants func(PinID) bool) *survey {
	return &survey{metadata: r, swept: swept, wants: wants, details: r.newExcerptReader(readerBytes), openWatches: map[PinID]*watch{}, openPatches: map[ConflictID]*sighted{}}
}

// pass takes the next leaf, and returns the work done.
func (s *survey) pass(l *leaf) (work int) {
	s.gatherEnds(l)
	slices.SortFunc(s.ends, func(a, b spanEnd) int { return cmp.Or(cmp.Compare(a.slot, b.slot), bit(a.closes)-bit(b.closes)) })
	for _, e := range s.ends {
		if at := pointOf(len(s.passed), e.slot); e.tag.kind() == LookoutKind {
			s.passLookout(e, at)
		} else {
			s.passPatch(e, at)
		}
	}
	s.passed = append(s.passed, l)
	return 1 + len(l.footprints.spread)/16 + workPerBracket*len(s.ends)
}

// gatherEnds leaves out the footprints that lie wholly in a leaf which no lookout reaches.
func (s *survey) gatherEnds(l *leaf) {
	s.ends = s.ends[:0]
	isWatched := len(s.openWatches) > 0
	if l.pins.standing&KindsOf(LookoutKind, relicKind) != 0 {
		for _, p := range l.pins.pins {
			if isWanted := p.isLookout() && s.wants(p.id()); isWanted || p.tag.kind() == relicKind {
				s.ends, isWatched = append(s.ends, spanEnd{storedPin: p, closes: p.side == Right}), isWatched || isWanted
			}
		}
	}
	for c := range l.footprints.ends {
		if c.opens() && (isWatched || !c.closes()) {
			s.ends = append(s.ends, spanEnd{storedPin{slot: c.from}, c.patch(), false})
		}
		if c.closes() && (isWatched || !c.opens()) {
			s.ends = append(s.ends, spanEnd{storedPin{slot: c.to}, c.patch(), true})
		}
	}
}

func (s *survey) passLookout(e spanEnd, at point) {
	id := e.id() - PinID(bit(e.closes))
	switch w := s.openWatches[id]; {
	case w == nil && !e.closes:
		if len(s.openWatches) == 0 {
			s.near = new([]*sighted)
			for _, p := range s.openPatches {
				*s.near = append(*s.near, p)
			}
		}
		w = &watch{interval{at, at}, decodeLookout(e.data.Value()), *e.sightings, id, e.firstID, s.near, nil}
		s.watches, s.openWatches[id] = append(s.watches, w), w
	case w != nil && e.closes:
		w.to = at
		if delete(s.openWatches, id); len(s.openWatches) == 0 {
			slices.SortFunc(*s.near, s.newestFirst)
		}
	case w != nil && len(w.met) == 0 && w.strangers.at == mesh.Vector{}: // A copy of the pin may have come since the last survey.
		w.met, w.strangers = e.sightings.met, e.sightings.strangers
	}
}

func (s *survey) passPatch(e spanEnd, at point) {
	isFootprint := e.pinValue == nil
	var id ConflictID
	if isFootprint {
		id = s.idOf(e.patch)
	} else {
		id = e.relicOf()
	}
	p := s.openPatches[id]
	if !e.closes {
		p = &sighted{interval: interval{at, at}, id: id}
		if s.openPatches[id] = p; !isFootprint {
			p.relic = e.data.Value()
		}
		if len(s.openWatches) > 0 {
			*s.near = append(*s.near, p)
		}
	} else if p != nil { // A sweep may have dropped its first end.
		if p.to = at; s.whole != nil {
			s.whole[id] = true
		}
		delete(s.openPatches, id)
	}
	if p != nil && isFootprint {
		p.patch, p.hasFootprint = e.patch, true
	}
}

func (s *survey) newestFirst(a, b *sighted) int {
	switch {
	case a.hasFootprint && b.hasFootprint:
		return b.patch.compare(a.patch)
	case a.hasFootprint || b.hasFootprint:
		return bit(b.hasFootprint) - bit(a.hasFootprint)
	}
	return compareRivals(s.rivalOf(b), s.rivalOf(a))
}

func (s *survey) rivalOf(p *sighted) rival {
	if p.details == nil && p.relic == "" {
		p.details = new(s.details.get(p.patch))
	} else if p.details == nil {
		var set rivalSet
		set.addPacked(p.relic)
		p.details = &set.latest[0]
	}
	return *p.details
}

// met gives as many of a lookout's rivals as a conflict lists, and the two that reach furthest. It also gives all that they and the lookout reach over.
func (s *survey) met(w *watch) (met []*sighted, reach interval) {
	var first, last *sighted
	reach = w.interval
	for _, p := range *w.near {
		addsNothing := len(met) == MaxRivals && reach.from <= p.from && p.to <= reach.to
		if p.to < w.from || w.to < p.from || addsNothing || !s.isRival(p, w) {
			continue
		}
		if len(met) < MaxRivals {
			met = append(met, p)
		}
		if p.from < reach.from {
			first, reach.from = p, p.from
		}
		if p.to > reach.to {
			last, reach.to = p, p.to
		}
	}
	for _, p := range []*sighted{first, last} {
		if p != nil && !slices.Contains(met, p) {
			met = append(met, p)
		}
	}
	return met, reach
}

// lacksEnds is for a survey of only some leaves, and is given the patches that may reach beyond those.
func (s *survey) lacksEnds(w *watch, untold []ConflictID, leaving []*sighted) bool {
	return slices.ContainsFunc(slices.Concat(w.met, untold), func(id ConflictID) bool { return !s.whole[id] }) ||
		slices.ContainsFunc(leaving, func(p *sighted) bool { return !s.whole[p.id] && s.isRival(p, w) })
}

// isRival is for a patch that has a slot in common with a lookout.
func (s *survey) isRival(p *sighted, w *watch) bool {
	if slices.Contains(w.met, p.id) {
		return true
	} else if !p.hasFootprint || p.to == w.from || w.to == p.from {
		return false
	}
	base, isOfOwnEdit := versionSetOf(w.base), PinID(p.id).IsOfEdit(w.firstOfEdit)
	if isOfOwnEdit || base.hasAny(s.patches.copiesOf(p.patch)) {
		return false
	}
	if !w.MeetsOwn && s.patches.record(p.patch).author().isSame(w.author) && !s.replacesSame(p, w) {
		return false
	}
	return w.KinPrefix == "" || !w.isKin(s.rivalOf(p))
}
