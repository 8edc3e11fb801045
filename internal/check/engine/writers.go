package main

import (
	"slices"
	"sort"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

const (
	clauses        = 3000
	sentenceLength = 120
	longestWait    = 60 * cyclesPerSecond // of an agent, for its model
)

// delays are the cycles from a site's logging an edit until the measured site applies it.
var delays = [mesh.Sites]int{40, 20, 60}

type load struct {
	rate, authors, guestEvery int
	inOneSentence             bool
}

// writers play the benchmark's mix: seven rewrites to three keystrokes, in clauses that are chosen by Zipf's law.
type writers struct {
	load
	prose.Writer
	zipf    []float64
	starts  []int // of the clauses in the newest text, and then its length
	typists []typist
	due     [longestWait + cyclesPerSecond][]*text.Edit // a ring of cycles
	now     int
	made    int
}

type typist struct{ clause, offset int }

func newWriters(l load, doc *text.Doc) *writers {
	w := &writers{load: l, Writer: prose.New(1), starts: []int{0}, typists: make([]typist, max(150, l.rate/36))}
	doc.Apply(&text.Edit{Key: w.Uint64(), Patches: []text.Patch{{Insert: w.words(clauses * prose.ClauseLength)}}})
	sum := 0.0
	for rank := 1; rank <= clauses; rank++ {
		sum += 1 / float64(rank)
		w.zipf, w.starts = append(w.zipf, sum), append(w.starts, rank*prose.ClauseLength)
	}
	return w
}

// words are ASCII, so that their bytes are their code points.
func (w *writers) words(length int) string {
	words := w.AppendWords(nil, length)
	for i := range words {
		words[i] = min(words[i], '~')
	}
	return string(words)
}

// cycle has some writers read the newest text, and returns the edits that arrive now.
func (w *writers) cycle(before func(cycles int) mesh.Vector) []*text.Edit {
	for w.now++; w.made < w.now*w.rate/cyclesPerSecond; w.made++ {
		e := &text.Edit{Site: mesh.Site(w.IntN(mesh.Sites)), Base: before(0), Key: w.Uint64()}
		if e.Author.Name = "writer-" + strconv.Itoa(w.IntN(w.authors)); w.guestEvery > 0 && w.made%w.guestEvery == 0 {
			e.Author.Name = "guest"
		}
		patch, wait := w.draft()
		e.ID, e.Patches = e.Author.Name+":"+strconv.Itoa(w.made/w.authors), []text.Patch{patch}
		if w.send(e, wait); wait > cyclesPerSecond && w.IntN(700) == 0 {
			retry := *e
			retry.Site = (e.Site + 1) % mesh.Sites
			w.send(&retry, wait)
		}
	}
	edits := w.due[w.now%len(w.due)]
	w.due[w.now%len(w.due)] = nil
	for _, e := range edits {
		e.Seen = before(delays[e.Site])
	}
	return edits
}

func (w *writers) send(e *text.Edit, wait int) {
	cycle := (w.now + wait + delays[e.Site]) % len(w.due)
	w.due[cycle] = append(w.due[cycle], e)
}

func (w *writers) draft() (p text.Patch, wait int) {
	switch {
	case w.inOneSentence:
		return text.Patch{At: w.starts[clauses/2] + 1 + w.IntN(sentenceLength), Delete: 5, Insert: w.words(5)}, 0
	case w.IntN(10) < 7:
		return w.rewrite(w.clause()), w.IntN(longestWait)
	}
	return w.keystroke(&w.typists[w.IntN(len(w.typists))]), w.IntN(5)
}

func (w *writers) clause() int {
	const stride = 1009 // so that busy clauses are not neighbours
	return (1 + sort.SearchFloat64s(w.zipf, w.Float64()*w.zipf[clauses-1])) * stride % clauses
}

// body leaves out a clause's first character, so that none vanishes.
func (w *writers) body(clause int) (from, length int) {
	return w.starts[clause] + 1, w.starts[clause+1] - w.starts[clause] - 1
}

// rewrite shortens a clause that has grown, and does so the more as the whole text has.
func (w *writers) rewrite(clause int) text.Patch {
	const least, most = 5, 60
	from, length := w.body(clause)
	a, b := least+w.IntN(most-least+1), least+w.IntN(most-least+1)
	deleted, inserted := min(a, b, length), max(a, b)
	if length >= prose.ClauseLength {
		swelling := min(max(0, 100*w.starts[clauses]/(clauses*prose.ClauseLength)-105), 10)
		deleted, inserted = inserted+(most-inserted)*swelling/10, deleted-(deleted-least)*swelling/10
	}
	return text.Patch{At: from + w.IntN(length-deleted+1), Delete: deleted, Insert: w.words(inserted)}
}

func (w *writers) keystroke(t *typist) text.Patch {
	if t.offset == 0 || w.IntN(50) == 0 {
		t.clause = w.clause()
		t.offset = w.IntN(w.starts[t.clause+1] - w.starts[t.clause])
	}
	from, length := w.body(t.clause)
	if t.offset = min(t.offset, length); t.offset > 0 && w.IntN(100) < 15 {
		t.offset--
		return text.Patch{At: from + t.offset, Delete: 1}
	}
	t.offset++
	return text.Patch{At: from + t.offset - 1, Insert: w.words(5)[:1]}
}

// follow moves the clauses by a cycle's changes.
func (w *writers) follow(changes []text.Change) {
	for _, change := range changes {
		for _, p := range slices.Backward(change.Patches) {
			later := w.starts[sort.SearchInts(w.starts, p.At):]
			for i := range later {
				later[i] += len(p.Insert) - p.Delete
			}
		}
	}
}
