package footprints

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// fact is all about one request, with characters that are never purged.
type fact struct {
	*request
	copies      firsts
	left, right []int // places; nil for the start and for the end
	deleted     [][]int
	closes      []int // the requests that it settles
}

// oracle has every request that any site has logged.
type oracle struct {
	length int // of the first text
	facts  []fact
}

func (o oracle) textAt(v mesh.Vector) (text [][]int) {
	for i := range o.length {
		text = append(text, []int{i})
	}
	for _, f := range o.facts {
		if f.inserts && f.copies.in(v) {
			text = append(text, placeOf(f.request, f.left))
		}
	}
	for _, f := range o.facts {
		if f.copies.in(v) {
			text = slices.DeleteFunc(text, f.deletesPlace)
		}
	}
	slices.SortFunc(text, slices.Compare)
	return text
}

func (f fact) deletesPlace(place []int) bool {
	return slices.ContainsFunc(f.deleted, func(d []int) bool { return slices.Equal(d, place) })
}

// with returns a new oracle, which knows of an entry too.
func (o oracle) with(e entry) oracle {
	o.facts = slices.Clone(o.facts)
	if e.id == len(o.facts) {
		text := slices.Concat([][]int{nil}, o.textAt(e.base), [][]int{nil})[e.at:]
		f := fact{request: e.request, left: text[0], deleted: text[1 : 1+e.deletes], right: text[1+e.deletes]}
		for _, c := range o.conflictsAt(e.base) {
			if e.settles && c.From == e.at {
				f.closes = c.Rivals
			}
		}
		o.facts = append(o.facts, f)
	}
	o.facts[e.id].copies = o.facts[e.id].copies.with(e.dot)
	return o
}

func (f fact) opensBeforeTheEndOf(g fact) bool {
	return g.right == nil || slices.Compare(f.left, g.right) < 0
}

// areRivals is promise 8, with the rule for one author.
func areRivals(f, g fact) bool {
	switch {
	case f.id == g.id || f.copies.in(g.base) || g.copies.in(f.base):
		return false
	case f.author == g.author && !f.settles && !g.settles:
		return f.replaces() && g.replaces() && slices.ContainsFunc(f.deleted, g.deletesPlace)
	}
	return f.opensBeforeTheEndOf(g) && g.opensBeforeTheEndOf(f)
}

func (o oracle) conflictsAt(v mesh.Vector) []Conflict {
	text := o.textAt(v)
	var each []Conflict
	for _, f := range o.facts {
		hasRival := slices.ContainsFunc(o.facts, func(g fact) bool { return g.copies.in(v) && areRivals(f, g) })
		isSettled := slices.ContainsFunc(o.facts, func(g fact) bool { return g.copies.in(v) && slices.Contains(g.closes, f.id) })
		if !f.copies.in(v) || !hasRival || isSettled {
			continue
		}
		from, hasLeft := slices.BinarySearchFunc(text, f.left, slices.Compare)
		if hasLeft {
			from++
		}
		to := len(text)
		if f.right != nil {
			to, _ = slices.BinarySearchFunc(text, f.right, slices.Compare)
		}
		each = append(each, Conflict{from, to, []int{f.id}})
	}
	return joined(each)
}
