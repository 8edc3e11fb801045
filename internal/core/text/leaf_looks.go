package text

import (
	"slices"
	"unsafe"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// leafLooks are the looks of a leaf's characters. It is nil if they have none at any usable version.
type leafLooks struct {
	folded runList[Look]   // as they were inserted, with the paints that have been folded
	stacks runList[*stack] // the other paints
}

func newLeafLooks(folded runList[Look], stacks runList[*stack]) *leafLooks {
	if len(folded)+len(stacks) == 0 {
		return nil
	}
	return &leafLooks{folded, stacks}
}

// lists is for reading.
func (l *leafLooks) lists() leafLooks {
	if l == nil {
		return leafLooks{}
	}
	return *l
}

func (l *leafLooks) clone() *leafLooks {
	if l == nil {
		return nil
	}
	return &leafLooks{cloneWithRoom(l.folded, 2), slices.Clone(l.stacks)}
}

func (l *leafLooks) makeRoom(at, count int) {
	if l != nil {
		l.folded.makeRoom(at, count)
		l.stacks.makeRoom(at, count)
	}
}

func (l *leafLooks) cut(from, to int) *leafLooks {
	return newLeafLooks(l.lists().folded.cut(from, to), l.lists().stacks.cut(from, to))
}

func (l *leafLooks) joined(at int, next *leafLooks) *leafLooks {
	a, b := l.lists(), next.lists()
	if l == nil && next == nil {
		return nil
	}
	return newLeafLooks(a.folded.joined(at, b.folded), a.stacks.joined(at, b.stacks))
}

func (l *leafLooks) closedUp(purged purgedRuns) *leafLooks {
	if l == nil {
		return nil
	}
	l.folded.closeUp(purged)
	l.stacks.closeUp(purged)
	return newLeafLooks(l.folded, l.stacks)
}

// weight leaves out the looks and stacks themselves, which leaves share.
func (l *leafLooks) weight() int {
	if l == nil {
		return 0
	}
	return int(unsafe.Sizeof(*l)) + capacity(l.folded) + capacity(l.stacks)
}

// unsharedBytes is about what the looks and stacks would weigh, if no two runs shared one.
func (l *leafLooks) unsharedBytes() (n int) {
	for _, r := range l.lists().folded {
		n += len(r.value)
	}
	for _, r := range l.lists().stacks {
		for _, x := range r.value.all() {
			n += x.weight()
		}
	}
	return n
}

// A coat is what a stack does to the looks beneath it, at one version.
type coat []assignment

// coatAt has the value of each key that a version has written, up to the first that is unwanted, if any is.
func (ls layers) coatAt(v mesh.Vector, firstUnwanted string) (c coat) {
	for writes := range ls.byKey() {
		if firstUnwanted != "" && writes[0].key >= firstUnwanted {
			break
		}
		if heads := writes.headsAt(v); heads != nil {
			c = append(c, assignment{key: writes[0].key, value: heads[0].Value})
		}
	}
	return c
}

// coats has those that one read has lately needed. A wide paint leaves a few stacks that take turns all through a text.
type coats struct {
	painted       mesh.Vector
	firstUnwanted string // the keys from this one on are left out, unless it is empty
	stacks        [8]*stack
	coats         [8]coat
	made          int
}

func (cs *coats) of(s *stack) coat {
	if s == nil {
		return nil
	}
	i := slices.Index(cs.stacks[:], s)
	if i < 0 {
		i, cs.made = cs.made%len(cs.stacks), cs.made+1
		cs.stacks[i], cs.coats[i] = s, s.layers.coatAt(cs.painted, cs.firstUnwanted)
	}
	return cs.coats[i]
}

func (c coat) over(look Look) Look {
	for _, a := range c {
		if a.key == "" {
			look = Look(a.value)
		} else {
			look = look.With(a.key, a.value)
		}
	}
	return look
}

// fold parts a run's stack into the keys whose paints have all settled, and the rest. No paint that is yet to come is concurrent with those.
func (s *stack) fold(settled mesh.Vector) (coat, *stack) {
	var folded, rest layers
	for writes := range s.all().byKey() {
		// While it is open which copy's look the characters have, there is nothing to fold a paint into.
		isLookOpen := len(rest) > 0 && rest[0].key == ""
		if writes.allIn(settled) && !isLookOpen {
			folded = append(folded, writes...)
		} else {
			rest = append(rest, writes.stillNeeded(settled)...)
		}
	}
	if len(rest) == len(s.all()) {
		return nil, s
	}
	return folded.coatAt(settled, ""), stackOf(rest)
}

// foldPaints folds a leaf's settled paints into its looks, and returns the work done.
func (p *purge) foldPaints(a address) (work int) {
	old := p.leafAt(a).looks
	hasSettled := func(r storedRun[*stack]) bool { return r.value.all().anyIn(p.sweep.target) }
	if old == nil || !slices.ContainsFunc(old.stacks, hasSettled) {
		return len(old.lists().stacks)
	}
	var now leafLooks
	for end, s := range old.stacks.between(0, max(old.stacks.end(), old.folded.end())) {
		coat, rest := s.fold(p.sweep.target)
		for end, look := range old.folded.between(now.stacks.end(), end) {
			if len(coat) > 0 {
				look = p.share(coat.over(look))
			}
			now.folded = now.folded.extended(end, look)
			work += 1 + 8*len(coat)
		}
		now.stacks = now.stacks.extended(end, rest)
		work += 8 * len(s.all())
	}
	p.Doc.weight.looksChanged += old.unsharedBytes() + now.unsharedBytes()
	p.ownAnchors(a).looks = newLeafLooks(now.folded.packed(), now.stacks.packed())
	return work
}

// share makes the equal looks that one sweep paints into one string.
func (p *purge) share(look Look) Look {
	if shared, found := p.painted[look]; found {
		return shared
	}
	if p.painted == nil {
		p.painted = map[Look]Look{}
	}
	p.painted[look] = look
	return look
}
