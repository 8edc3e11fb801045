// Package latest says which changes of a setting stand, when sites make them without agreeing on an order.
//
// A change names those that it saw standing, and replaces them. So what stands follows from the set of changes,
// in whatever order they came. If changes race, several stand until the next, and the setting's owner applies the strictest.
//
// A request that was given up may have left a record at one site, of which a later change knows nothing. That would look like a race.
// So a request makes two records. The first is tentative, and gives way to any change that has got further. The second is made only once
// every later change is sure to know of the first, and so to replace both. The request is answered after the second.
// No read shows a record that has given way, so no change replaces that record. If its second comes after all, the two have raced.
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
	// Tentative says that its request had yet to be confirmed, and may never have been answered.
	Tentative bool
}

// progress puts a request's second record after every first one of its depth, and before any that was made in view of either.
func (c Change) progress() uint64 { return 2*uint64(c.Depth) + uint64(rank(!c.Tentative)) }

// overtakes reports whether a tentative change gives way to this one.
func (c Change) overtakes(other Change) bool {
	return other.Tentative && !c.Void && c.progress() > other.progress()
}

// Value is what a change sets.
type Value[V any] struct {
	Change
	Is V
}

// Values are those of one setting that stand, in an order that every node shares. Those that bind come first, and among those the void ones last.
type Values[V any] []Value[V]

// Replaced has the tags that have been replaced, in any setting, each with the depth of the deepest change to do so.
type Replaced map[uint64]uint32

// With takes each change once, in any order.
func (vs Values[V]) With(v Value[V], replaces []uint64, replaced Replaced) Values[V] {
	if v.Void && v.Tentative { // It was never answered, and now never will be, so nobody counts on its narrowing anything.
		return vs
	}
	if !v.Void {
		for _, tag := range replaces {
			replaced[tag] = max(replaced[tag], v.Depth)
		}
	}
	isReplaced := func(v Value[V]) bool { return v.Depth < replaced[v.Tag] }
	supersedes := func(a, b Change) bool { return a.Tag == b.Tag && a.overtakes(b) }
	vs = slices.DeleteFunc(vs, func(old Value[V]) bool { return isReplaced(old) || supersedes(v.Change, old.Change) })
	if !isReplaced(v) && !slices.ContainsFunc(vs, func(old Value[V]) bool { return supersedes(old.Change, v.Change) }) {
		vs = append(vs, v)
	}
	if len(vs) > 1 {
		all := vs.Changes()
		slices.SortFunc(vs, func(a, b Value[V]) int {
			return cmp.Or(cmp.Compare(rank(!all.Binds(a.Change)), rank(!all.Binds(b.Change))), cmp.Compare(rank(a.Void), rank(b.Void)),
				cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.ID, b.ID))
		})
	}
	return vs
}

// Binding leaves out those that have given way. They stand only so that a late copy of their request is recognised.
func (vs Values[V]) Binding() Values[V] {
	for i, v := range vs {
		if v.Tentative && slices.ContainsFunc(vs, func(rival Value[V]) bool { return rival.overtakes(v.Change) }) {
			return vs[:i]
		}
	}
	return vs
}

func rank(isLater bool) int {
	if isLater {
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

// Binds is false of one that has given way.
func (cs Changes) Binds(c Change) bool {
	return !slices.ContainsFunc(cs, func(rival Change) bool { return rival.overtakes(c) })
}

// Binding leaves out those that have given way.
func (cs Changes) Binding() Changes {
	return slices.DeleteFunc(slices.Clone(cs), func(c Change) bool { return !cs.Binds(c) })
}

// Next gives what a change that follows them replaces, and its depth.
func (cs Changes) Next() (replaces []uint64, depth uint32) {
	for _, c := range cs {
		depth = max(depth, c.Depth)
	}
	return cs.Binding().tags(), depth + 1
}

// Version is the same at all nodes at which the same requests bind. It is "0" before the first.
func (cs Changes) Version() string { return strconv.FormatUint(cs.Binding().Digest(), 36) }

// Digest names the requests that stand, whether they bind or not. Unlike a Version, an earlier digest never comes back.
func (cs Changes) Digest() (digest uint64) {
	for _, tag := range cs.tags() {
		digest ^= tag
	}
	return digest
}

func (cs Changes) tags() (tags []uint64) {
	for _, c := range cs {
		tags = append(tags, c.Tag)
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}
