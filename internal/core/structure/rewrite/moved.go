package rewrite

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A Word file has a move as some words that go and others that come, and its writer may have reworded them on the way.

const (
	// fewestAlike is the words that two passages need before anything but equality pairs them.
	fewestAlike = 5
	// leastLikeness is the share of their words that they must then have in common.
	leastLikeness = 0.6
	// mostWordsCompared bounds that search, to some tens of milliseconds.
	mostWordsCompared = 5_000_000
)

// PairMoved gives, for each passage that goes, the index of the one that it comes back as, or -1.
func PairMoved(going, coming []string) []int {
	partners, isTaken, equals := make([]int, len(going)), make([]bool, len(coming)), map[string][]int{}
	for j, words := range coming {
		equals[words] = append(equals[words], j)
	}
	for i, words := range going {
		if partners[i] = -1; len(equals[words]) > 0 {
			partners[i], equals[words] = equals[words][0], equals[words][1:]
			isTaken[partners[i]] = true
		}
	}
	bags, left := make([][]string, len(coming)), mostWordsCompared
	for j, words := range coming {
		if !isTaken[j] {
			bags[j] = sortedWords(words)
		}
	}
	for i, words := range going {
		if partners[i] >= 0 || left <= 0 {
			continue
		}
		bag, best := sortedWords(words), leastLikeness
		for j, other := range bags {
			if left--; isTaken[j] || min(len(bag), len(other)) < fewestAlike {
				continue
			}
			left -= len(bag) + len(other)
			if like := likeness(bag, other); like > best {
				partners[i], best = j, like
			}
		}
		if partners[i] >= 0 {
			isTaken[partners[i]] = true
		}
	}
	return partners
}

// AreUnlike reports whether two passages are long enough to be paired, and have too little in common for that.
func AreUnlike(a, b string) bool {
	first, second := sortedWords(a), sortedWords(b)
	return min(len(first), len(second)) >= fewestAlike && likeness(first, second) <= leastLikeness
}

func likeness(a, b []string) float64 { return 2 * float64(countShared(a, b)) / float64(len(a)+len(b)) }

func sortedWords(passage string) []string {
	return slices.Sorted(strings.FieldsFuncSeq(passage, unicode.IsSpace))
}

func countShared(a, b []string) (n int) {
	for len(a) > 0 && len(b) > 0 {
		switch order := strings.Compare(a[0], b[0]); {
		case order < 0:
			a = a[1:]
		case order > 0:
			b = b[1:]
		default:
			a, b, n = a[1:], b[1:], n+1
		}
	}
	return n
}

// A Move is the words of one line, or some of them, as they lie in a plan's base and in the plan.
type Move struct{ Was, Is sheet.Span }

// MovesIn finds those that a plan deletes and writes again.
func MovesIn(p *sheet.Plan) (moves []Move) {
	type passages struct {
		words []string
		spans []sheet.Span
	}
	add := func(all *passages, at int, words string) {
		for line := range strings.SplitSeq(words, "\n") {
			end := at + utf8.RuneCountInString(line)
			if strings.TrimSpace(line) != "" {
				all.words, all.spans = append(all.words, line), append(all.spans, sheet.Span{From: at, To: end})
			}
			at = end + 1
		}
	}
	var going, coming passages
	shift := 0
	for _, patch := range p.Patches() {
		add(&going, patch.At, p.Base().Text(patch.At, patch.At+patch.Delete))
		add(&coming, patch.At+shift, patch.Insert)
		shift += utf8.RuneCountInString(patch.Insert) - patch.Delete
	}
	for i, j := range PairMoved(going.words, coming.words) {
		if j >= 0 {
			moves = append(moves, Move{going.spans[i], coming.spans[j]})
		}
	}
	return moves
}

// CarryCommentsOfLines is CarryComments for each paragraph whose end a plan deletes, and writes again.
func CarryCommentsOfLines(p *sheet.Plan) {
	going, shift := map[sheet.ID]sheet.Span{}, 0
	var coming []sheet.Paragraph
	ends := func(s *sheet.Sheet, from int, words string) []sheet.Paragraph {
		if !strings.Contains(words, "\n") {
			return nil
		}
		return slices.Collect(s.Paragraphs(from, from+utf8.RuneCountInString(words[:strings.LastIndexByte(words, '\n')])))
	}
	for _, patch := range p.Patches() {
		for _, line := range ends(p.Base(), patch.At, p.Base().Text(patch.At, patch.At+patch.Delete)) {
			if line.ID() != "" && patch.At <= line.From {
				going[line.ID()] = sheet.Span{From: line.From, To: line.To}
			}
		}
		coming = append(coming, ends(p.Sheet, patch.At+shift, patch.Insert)...)
		shift += utf8.RuneCountInString(patch.Insert) - patch.Delete
	}
	for _, line := range coming {
		if was, found := going[line.ID()]; found {
			CarryComments(p, Move{was, sheet.Span{From: line.From, To: line.To}})
		}
	}
}

// KeepCommentsOfRetyped is for a plan's only patch. One that only adds to an end of some guarded words retypes the word there, so that it has rivals.
func KeepCommentsOfRetyped(p *sheet.Plan, patch text.Patch) {
	was := sheet.Span{From: patch.At, To: patch.At + patch.Delete}
	if old := p.Base().Text(was.From, was.To); strings.HasPrefix(patch.Insert, old) {
		CarryComments(p, Move{was, was})
	} else if added, isKept := strings.CutSuffix(patch.Insert, old); isKept {
		shift := utf8.RuneCountInString(added)
		CarryComments(p, Move{was, sheet.Span{From: was.From + shift, To: was.To + shift}})
	}
}

// CarryComments puts the words that a move keeps in the comments that they were in.
func CarryComments(p *sheet.Plan, m Move) {
	base, was := p.Base(), m.Was
	var patches []text.Patch
	for span := range base.Spans(was.From, was.To) {
		for id := range vocab.RangesIn(span.Look) {
			if vocab.KindOf(base, id) != vocab.Comment {
				continue
			}
			if patches == nil {
				if old, now := base.Text(was.From, was.To), p.Text(m.Is.From, m.Is.To); old != now {
					patches = Differences(old, now)
				}
				patches = append(patches, text.Patch{At: was.To - was.From})
			}
			kept, shift := was.From, m.Is.From-was.From
			for _, patch := range patches {
				if from, to := max(kept, span.From), min(was.From+patch.At, span.To); from < to {
					vocab.Cover(p, from+shift, to+shift, id)
				}
				kept, shift = was.From+patch.At+patch.Delete, shift+utf8.RuneCountInString(patch.Insert)-patch.Delete
			}
		}
	}
}
