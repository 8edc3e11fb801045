package review

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func (s *paper) sheet() *sheet.Sheet { return sheet.Live(s.Doc, s.Version()) }

func (s *paper) plan(change func(*sheet.Plan)) {
	p, e := sheet.NewPlan(s.sheet(), "edit", s.keys+1), text.Edit{}
	change(p)
	p.Emit(text.Editing).Into(&e)
	s.edit(e)
}

func (s *paper) comment(id string, r Range) { s.commentAt(s.Version(), id, r) }

func (s *paper) commentAt(base mesh.Vector, id string, r Range) {
	f := s.Freeze()
	defer f.Release()
	p, c := sheet.NewPlan(sheet.At(f, base), id, s.keys+1), Comment{Remark: Remark{ID: id}, Range: r}
	c.Tie(f, base, p)
	s.keys++
	s.Apply(&text.Edit{Base: base, Seen: s.Version(), Key: s.keys, Pins: c.Pins(), Values: p.Emit(text.Editing).Values})
}

func (s *paper) write(patch text.Patch) {
	s.plan(func(p *sheet.Plan) { rewrite.Apply(p, []text.Patch{patch}) })
}

// commented gives each comment's ID and words, in the order of the list.
func (s *paper) commented() (all string) {
	for _, c := range s.newest().Comments(Whole()) {
		all += c.ID + "[" + s.newest().Quote(c.Range) + "]"
	}
	return all
}

func TestACommentOfAnyLengthKnowsItsOwnCharacters(t *testing.T) {
	for _, words := range []string{invoiced, strings.Repeat(invoiced, 400)} {
		s := newPaper(words)
		s.comment("c", Range{0, len(words)})
		s.write(text.Patch{At: 7, Insert: "after all "})
		s.write(text.Patch{At: 18, Delete: len(words) - 8})
		if got := s.commented(); got != "c[thirty after all d]" {
			t.Errorf("with some of its words left, it is %s", got)
		}
		s.write(text.Patch{At: 17, Delete: 1, Insert: "days\n"})
		s.write(text.Patch{Delete: 7, Insert: "thirty "})
		if got := s.commented(); got != "c[]" {
			t.Errorf("all its words are gone, and it is %s", got)
		}
	}
}

func TestCommentsAreListedWhereTheirWordsHaveBeenPasted(t *testing.T) {
	s := newPaper("one two three ")
	s.comment("a", Range{0, 3})
	s.comment("b", Range{4, 7})
	cut := s.sheet().Slice(0, 4)
	s.write(text.Patch{Delete: 4})
	if got := s.commented(); got != "a[]b[two]" {
		t.Errorf("after the cut they are %s", got)
	}
	s.plan(func(p *sheet.Plan) { p.Append(cut) })
	if got := s.commented(); got != "b[two]a[one]" {
		t.Errorf("after the paste they are %s", got)
	}
	page := &Page{Within: Range{5, 20}, Limit: 5, MaxBytes: 1000}
	if list := s.newest().Comments(page); len(list) != 1 || list[0].Range != (Range{10, 13}) {
		t.Errorf("those that begin from 5 on are %+v", list)
	}
}

func TestAGuardedReplacementLeavesACommentOnTheWordsThatItKeeps(t *testing.T) {
	s := newPaper("pay in 30 days\nEnd")
	s.comment("c", Range{4, 14})
	suggestion := Suggestion{Mode: Suggest, Guards: s.newest().Guards([]text.Patch{{Delete: 15}})}
	suggestion.Guards[0].Patches = []text.Patch{{At: 4, Delete: 2, Insert: "within"}, {At: 15, Insert: "Or else.\n"}}
	var e text.Edit
	suggestion.Plan(s.sheet(), 99).Emit(text.Editing).Into(&e)
	if s.edit(e); s.commented() != "c[ 30 days]" {
		t.Errorf("the comment is %s", s.commented())
	}
}

// All the letters are alike, so nothing can be told from the words. The model has where each was at first.
func TestAnyNumberOfCommentsOnTheSameWordsKnowTheirOwnCharacters(t *testing.T) {
	const length, comments = 60, 5 * MaxCovers
	for seed := range uint64(20) {
		r, s := rand.New(rand.NewPCG(seed, 0)), newPaper(strings.Repeat("a", length))
		base, ranges, origins := s.Version(), map[string]Range{}, make([]int, length)
		for i := range origins {
			origins[i] = i
		}
		change := func(deleted int) {
			at := r.IntN(len(origins) - deleted)
			s.write(text.Patch{At: at, Delete: deleted, Insert: "aa"})
			origins = slices.Replace(origins, at, at+deleted, -1, -1)
		}
		for i := range comments {
			from := r.IntN(length)
			ranges[fmt.Sprint(i)] = Range{from, from + 1 + r.IntN(length-from)}
			if s.commentAt(base, fmt.Sprint(i), ranges[fmt.Sprint(i)]); i%10 == 0 {
				change(0)
			}
		}
		for span := range s.sheet().Spans(0, len(origins)) {
			if covers := len(maps.Collect(vocab.RangesIn(span.Look))); covers > MaxCovers {
				t.Fatalf("seed %d: a character has %d covers", seed, covers)
			}
		}
		for range 40 {
			change(3)
			for _, c := range s.newest().Comments(Whole()) {
				isOwn := func(origin int) bool { return ranges[c.ID].From <= origin && origin < ranges[c.ID].To }
				if slices.ContainsFunc(origins, isOwn) != (c.From < c.To) || slices.ContainsFunc(slices.Concat(origins[:c.From], origins[c.To:]), isOwn) {
					t.Fatalf("seed %d: the comment on %v is on %v of %v", seed, ranges[c.ID], c.Range, origins)
				}
			}
		}
	}
}
