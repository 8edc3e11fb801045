package sheet

import (
	"iter"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Loaded is the same sheet, for work that reads nearly all of it, and some of that many times. It reads all the words, registers and looks at once.
func (s *Sheet) Loaded() *Sheet {
	l := &loaded{Source: s.source, words: s.Text(0, s.Len()), starts: []int{0}}
	for rest := l.words; rest != ""; {
		_, rest = CutRunes(rest, loadedStride)
		l.starts = append(l.starts, len(l.words)-len(rest))
	}
	type register struct {
		key   string
		heads []text.Head
	}
	var all []register
	for key, heads := range s.source.Registers("") {
		all = Append(all, register{key, heads})
	}
	l.heads = make(map[string][]text.Head, len(all)) // Growing it would take as long as all the rest.
	for _, r := range all {
		l.heads[r.key] = r.heads
	}
	for run := range s.source.Runs(0, s.Len()) {
		l.runs, l.length = Append(l.runs, Span{l.length, l.length + run.Length, run.Look}), l.length+run.Length
	}
	return Open(l)
}

const loadedStride = 256

type loaded struct {
	Source
	length int
	words  string
	starts []int // the bytes before every loadedStride'th character
	heads  map[string][]text.Head
	runs   []Span
}

func (l *loaded) Len() int                     { return l.length }
func (l *loaded) Heads(key string) []text.Head { return l.heads[key] }

func (l *loaded) Text(from, to int) string {
	return l.words[l.bytesBefore(from):l.bytesBefore(max(from, to))]
}

func (l *loaded) bytesBefore(at int) int {
	at = min(max(at, 0), l.length)
	start := l.starts[at/loadedStride]
	passed, _ := CutRunes(l.words[start:], at%loadedStride)
	return start + len(passed)
}

func (l *loaded) Runs(from, to int) iter.Seq[text.Run] {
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
