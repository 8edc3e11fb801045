package main

import (
	"errors"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/formats/clause"
)

// step is one edit of those that build a text from nothing, with each passage under its author's name.
type step struct {
	author      client.Author
	patches     []client.Patch
	lengthAfter int
}

// piece is a passage, or as much of one as fits an edit.
type piece struct {
	text         string
	length, step int
}

// stepsByAuthor takes one edit for each author, or more if their words do not fit one.
func stepsByAuthor(text string, passages []client.Passage) (steps []step, err error) {
	const overhead = 10 // as in fitPatches
	var pieces []piece
	var room []int // by step
	latest := map[client.Author]int{}
	for _, p := range passages {
		for left := p.To - p.From; left > 0; {
			i, known := latest[p.Author]
			if !known || room[i] <= 0 {
				i = len(steps)
				steps, room, latest[p.Author] = append(steps, step{author: p.Author}), append(room, editRoom), i
			}
			length := min(left, room[i])
			words := clause.Head(text, length)
			if utf8.RuneCountInString(words) != length {
				return nil, errAuthorsDiffer
			}
			pieces = append(pieces, piece{words, length, i})
			text, left, room[i] = text[len(words):], left-length, room[i]-length-overhead
		}
	}
	if text != "" && len(passages) > 0 {
		return nil, errAuthorsDiffer
	}
	for i := range steps {
		steps[i].take(pieces, i)
	}
	return steps, nil
}

var errAuthorsDiffer = errors.New("the zip's list of authors does not fit its text")

// take makes the patches that insert step n's pieces among those of the steps before it.
func (s *step) take(pieces []piece, n int) {
	offset := 0
	for _, p := range pieces {
		last := len(s.patches) - 1
		switch {
		case p.step > n:
			continue
		case p.step < n:
			offset += p.length
		case last >= 0 && s.patches[last].At == offset:
			s.patches[last].Insert += p.text
		default:
			s.patches = append(s.patches, client.Patch{At: offset, Insert: p.text})
		}
		s.lengthAfter += p.length
	}
}

// stepsDone is how many of the steps give the present text, or 0 if no number of them does.
func stepsDone(steps []step, present string) int {
	length := utf8.RuneCountInString(present)
	done := 1 + slices.IndexFunc(steps, func(s step) bool { return s.lengthAfter == length })
	text := ""
	for _, s := range steps[:done] {
		text, _ = client.Apply(text, s.patches)
	}
	if text != present {
		return 0
	}
	return done
}
