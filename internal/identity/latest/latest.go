// Package latest says which changes of a setting stand, when sites make them without agreeing on an order.
//
// A change names those that it saw standing, and replaces them. So what stands follows from the set of changes,
// in whatever order they came. If changes race, several stand until the next, and the setting's owner applies the strictest.
package latest

import (
	"cmp"
	"slices"
	"strconv"
)

// Change is one record of a setting.
type Change struct {
	ID uint64 // of the record
	// Tag is the same in each copy of a request, so that whatever replaces one replaces a late one too.
	Tag uint64
	// Depth is more than that of all it replaces. Copies of two requests might otherwise replace each other, and leave nothing.
	Depth uint32
	// Void says that its maker's right had ended, or that a restore gave it up. It replaces nothing, and must only narrow.
	Void bool
}

// Value is what a change sets.
type Value[V any] struct {
	Change
	Is V
}

// Values are those of one setting that stand, in an order that every node shares. The void ones come last.
type Values[V any] []Value[V]

// Replaced has the tags that have been replaced, in any setting, each with the depth of the deepest change to do so.
type Replaced map[uint64]uint32

// With takes each change once, in any order.
func (vs Values[V]) With(v Value[V], replaces []uint64, replaced Replaced) Values[V] {
	if !v.Void {
		for _, tag := range replaces {
			replaced[tag] = max(replaced[tag], v.Depth)
		}
	}
	isReplaced := func(v Value[V]) bool { return v.Depth < replaced[v.Tag] }
	if vs = slices.DeleteFunc(vs, isReplaced); !isReplaced(v) {
		vs = append(vs, v)
	}
	slices.SortFunc(vs, func(a, b Value[V]) int {
		return cmp.Or(cmp.Compare(rank(a.Void), rank(b.Void)), cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.ID, b.ID))
	})
	return vs
}

func rank(void bool) int {
	if void {
		return 1
	}
	return 0
}

// OnlyNarrow reports whether all are void, so that the setting's default stands beside them.
func (vs Values[V]) OnlyNarrow() bool { return len(vs) == 0 || vs[0].Void }

// Changes leaves out what they set.
func (vs Values[V]) Changes() (changes Changes) {
	for _, v := range vs {
		changes = append(changes, v.Change)
	}
	return changes
}

// Changes are those of one setting that stand.
type Changes []Change

// Next gives what a change that follows them replaces, and its depth.
func (cs Changes) Next() (replaces []uint64, depth uint32) {
	for _, c := range cs {
		replaces, depth = append(replaces, c.Tag), max(depth, c.Depth)
	}
	slices.Sort(replaces)
	return slices.Compact(replaces), depth + 1
}

// Version is the same at all nodes that have the same changes. It is "0" before the first.
func (cs Changes) Version() string { return strconv.FormatUint(cs.Digest(), 36) }

// Digest is the Version, as a number.
func (cs Changes) Digest() (digest uint64) {
	tags, _ := cs.Next()
	for _, tag := range tags {
		digest ^= tag
	}
	return digest
}
