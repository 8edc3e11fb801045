package sheet

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A stretch is some neighbouring characters that a Trail treats alike. The stretches form a treap, by position.
type stretch struct {
	left, right *stretch
	priority    uint64
	total       int // the present characters of its subtree

	kind    stretchKind
	length  int    // of its words, which are in the present text unless they are gone
	words   string // if they are gone
	look    text.Look
	partOf  *replacement // nil for foreign words, and for gone ones that nothing took the place of
	when    int64        // if they are gone or buried: that of the change which deleted them
	isPlain bool         // that of the change which deleted them, or wrote them
	isLater bool         // somebody else has written them beside words that were own or gone by then
	isFlank bool         // they stood near words that an own edit only deleted: see spareRetyped
	by      *Deed        // that of the change which deleted them, or else which wrote them
	writer  string       // of words that were written in the place of absent ones
	change  uint64       // It is the same for the words that a change wrote and all the absent ones in their place.

	// was has the keys that were painted, before the first time. Each value begins with isSet.
	// Own paints may be concurrent, so seen has a set of all their values for each key, and is of those that none of them replaced.
	was, seen, is   text.Look
	wasMark, isMark Mark
	// marks has wasMark, and all that own edits have made of it. If some raced, each key may have the value of any.
	marks      []Mark
	marksRaced bool
	anchors    []anchor
}

type stretchKind uint8

const (
	foreign stretchKind = iota // written by anyone else, or before the trail began
	own
	gone   // foreign words that an own edit deleted
	buried // words that somebody else deleted, and that a revert may put back
)

// An anchor is the character on which an object was before an own edit moved it.
type anchor struct {
	offset int // in the stretch
	object *trailedObject
}

func (s *stretch) width() int {
	if s.isAbsent() {
		return 0
	}
	return s.length
}

func (s *stretch) isAbsent() bool { return s.kind == gone || s.kind == buried }

func (s *stretch) isBare() bool {
	return s.kind == foreign && !s.isFlank && s.was == "" && s.wasMark == s.isMark && s.anchors == nil
}

// isFollowed is false of nothing, and of foreign words that have nothing to do with an own change.
func (s *stretch) isFollowed() bool { return s != nil && (s.kind != foreign || s.isLater) }

func widthOf(tree *stretch) int {
	if tree == nil {
		return 0
	}
	return tree.total
}

func (s *stretch) recount() *stretch {
	s.total = widthOf(s.left) + s.width() + widthOf(s.right)
	return s
}

// newStretch makes a tree of one.
func (t *Trail) newStretch(s stretch) *stretch {
	t.made, t.count = t.made+1, t.count+1
	s.left, s.right, s.priority = nil, nil, uint64(text.PinIDOf(t.made, 0))
	return s.recount()
}

func concat(a, b *stretch) *stretch {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	case a.priority > b.priority:
		a.right = concat(a.right, b)
		return a.recount()
	}
	b.left = concat(a, b.left)
	return b.recount()
}

// cut parts a tree at an offset. Words that are gone from just there go to the side given.
func (t *Trail) cut(tree *stretch, at int, goneTo text.Side) (left, right *stretch) {
	if tree == nil {
		return nil, nil
	}
	start := widthOf(tree.left)
	end := start + tree.width()
	switch {
	case at < start || at == start && (start < end || goneTo == text.Right):
		left, tree.left = t.cut(tree.left, at, goneTo)
		return left, tree.recount()
	case at >= end:
		tree.right, right = t.cut(tree.right, at-end, goneTo)
		return tree.recount(), right
	}
	rest, n := *tree, at-start
	rest.length, rest.anchors, tree.length = tree.length-n, nil, n
	anchors := tree.anchors
	tree.anchors = nil
	for _, a := range anchors {
		if a.offset < n {
			tree.anchors = append(tree.anchors, a)
		} else {
			rest.anchors = append(rest.anchors, anchor{a.offset - n, a.object})
		}
	}
	right, tree.right = concat(t.newStretch(rest), tree.right), nil
	return tree.recount(), right
}

// resize changes the length of the bare stretch that has a range strictly inside it, if there is one. Most foreign edits are such.
func (s *stretch) resize(from, to, growth int) (found bool) {
	if s == nil {
		return false
	}
	start := widthOf(s.left)
	switch end := start + s.width(); {
	case to < start:
		found = s.left.resize(from, to, growth)
	case from > end:
		found = s.right.resize(from-end, to-end, growth)
	case start < from && to < end && s.isBare():
		s.length, found = s.length+growth, true
	}
	if found {
		s.total += growth
	}
	return found
}

func (s *stretch) all() iter.Seq[*stretch] {
	return func(yield func(*stretch) bool) { s.visit(yield) }
}

func (s *stretch) visit(yield func(*stretch) bool) bool {
	return s == nil || s.left.visit(yield) && yield(s) && s.right.visit(yield)
}
