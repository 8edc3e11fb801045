package collate

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// A pair has the indexes of a block and of the one that it has become.
type pair struct{ old, new int }

// A search for a partner passes up to near blocks on both sides, or up to far on one.
const near, far = 16, 1000

// pair finds the blocks that have at least half their words in common. With inTurn, it pairs those that are left over in turn.
func (c *comparer) pair(old, new []Block, inTurn bool) (pairs []pair) {
	if len(old) == 1 && len(new) == 1 {
		return []pair{{}}
	}
	oldBags, newBags := make([]bag, len(old)), make([]bag, len(new))
	likeness := func(p pair) float64 {
		if p.old >= len(old) || p.new >= len(new) || c.steps <= 0 {
			return 0
		}
		a, b := oldBags[p.old].fill(old[p.old].Of(c.old)), newBags[p.new].fill(new[p.new].Of(c.new))
		c.steps -= 1 + len(a) + len(b)
		return 2 * float64(a.shared(b)) / float64(max(1, len(a)+len(b)))
	}
	var next pair // after the last that was found
	fillUpTo := func(end pair) {
		for p := next; inTurn && p.old < end.old && p.new < end.new; p = (pair{p.old + 1, p.new + 1}) {
			pairs = append(pairs, p)
		}
	}
	for at := next; at.old < len(old) && at.new < len(new) && c.steps > 0; at = (pair{at.old + 1, at.new + 1}) {
		if p, found := partners(at, pair{len(old) - at.old, len(new) - at.new}, likeness); found {
			fillUpTo(p)
			clear(oldBags[next.old : p.old+1])
			clear(newBags[next.new : p.new+1])
			pairs, at, next = append(pairs, p), p, pair{p.old + 1, p.new + 1}
		}
	}
	fillUpTo(pair{len(old), len(new)})
	return pairs
}

// partners finds the next two that are alike. Where one side has more blocks left, any of its next may be the partner, so it takes the likeliest.
func partners(at, left pair, likeness func(pair) float64) (best pair, found bool) {
	most := 0.0
	try := func(old, new int) {
		if p := (pair{at.old + old, at.new + new}); old < left.old && new < left.new {
			if like := likeness(p); like >= 0.5 && like > most {
				best, most, found = p, like, true
			}
		}
	}
	for distance := 0; distance < min(far, left.old+left.new) && !found; distance++ {
		try(distance, 0)
		for new := 1; new < distance && distance <= near; new++ {
			try(distance-new, new)
		}
		if distance > 0 {
			try(0, distance)
		}
	}
	first := pair{best.old - at.old, best.new - at.new}
	spare := left.old - first.old - (left.new - first.new)
	for k := 1; found && k <= min(near, spare); k++ {
		try(first.old+k, first.new)
	}
	for k := 1; found && k <= min(near, -spare); k++ {
		try(first.old, first.new+k)
	}
	return best, found
}

// A bag has the hashes of some words, and of each two that follow each other, sorted.
type bag []uint64

func (b *bag) fill(words string) bag {
	if *b != nil {
		return *b
	}
	*b = make(bag, 0, len(words)/2)
	var before uint64
	for word := range strings.FieldsFuncSeq(words, isSign) {
		hash := xxhash.Sum64String(word)
		*b, before = append(*b, hash, hash+31*before+1), hash
	}
	slices.Sort(*b)
	return *b
}

func (b bag) shared(other bag) (n int) {
	for i, j := 0, 0; i < len(b) && j < len(other); {
		switch {
		case b[i] < other[j]:
			i++
		case b[i] > other[j]:
			j++
		default:
			i, j, n = i+1, j+1, n+1
		}
	}
	return n
}

// isSign is true of spaces and punctuation.
func isSign(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }

func isBetweenWords(words string, at int) bool {
	before, _ := utf8.DecodeLastRuneInString(words[:at])
	after, _ := utf8.DecodeRuneInString(words[at:])
	return at == 0 || at == len(words) || isSign(before) || isSign(after)
}
