package sheet

import (
	"iter"
	"maps"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Loaded is the same sheet, for work that reads nearly all of it, and some of that many times. It reads all the registers and looks at once.
func (s *Sheet) Loaded() *Sheet {
	l := loaded{Source: s.source, heads: map[string][]text.Head{}}
	maps.Insert(l.heads, s.source.Registers(""))
	at := 0
	for run := range s.source.Runs(0, s.Len()) {
		l.runs, at = Append(l.runs, Span{at, at + run.Length, run.Look}), at+run.Length
	}
	return Open(l)
}

type loaded struct {
	Source
	heads map[string][]text.Head
	runs  []Span
}

func (l loaded) Heads(key string) []text.Head { return l.heads[key] }

func (l loaded) Runs(from, to int) iter.Seq[text.Run] {
	return func(yield func(text.Run) bool) {
		for _, run := range l.runs[sort.Search(len(l.runs), func(i int) bool { return l.runs[i].To > from }):] {
			length := min(run.To, to) - max(run.From, from)
			if length <= 0 || !yield(text.Run{Length: length, Look: run.Look}) {
				return
			}
		}
	}
}

// Append doubles a list that is full. The built-in append adds only a quarter to a long one, and so copies a whole document's five times over.
func Append[T any](list []T, item T) []T {
	if len(list) == cap(list) {
		list = slices.Grow(list, len(list)+1)
	}
	return append(list, item)
}

// Collect is slices.Collect with Append.
func Collect[T any](items iter.Seq[T]) (list []T) {
	for item := range items {
		list = Append(list, item)
	}
	return list
}
