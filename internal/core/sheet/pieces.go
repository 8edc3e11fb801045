package sheet

import (
	"iter"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A piece is some neighbouring characters of a plan: a range of its base, or new words with one look.
type piece struct {
	length int
	base   int // where it begins in the base, or isNew

	words string    // if it is new
	look  text.Look // likewise

	// paints are the keys that have been set on a range of the base. Each value begins with isSet.
	paints text.Look
	// pins were added by the plan. Their offsets count from the piece's start.
	pins []text.Pin
}

const isNew = -1

// longestNewPiece bounds the search for a code point within a piece's words.
const longestNewPiece = 4096

// painted gives the look that one of the piece's characters has, from that which it has in the base.
func (x *piece) painted(look text.Look) text.Look {
	for key, value := range x.paints.All() {
		look = look.With(key, value[len(isSet):])
	}
	return look
}

func charOf(pin text.Pin) int { return Place{At: pin.At, Side: pin.Side}.Char() }

func (x piece) split(n int) (left, right piece) {
	left, right = x, x
	left.length, right.length = n, x.length-n
	if x.base == isNew {
		left.words, right.words = CutRunes(x.words, n)
	} else {
		right.base += n
	}
	left.pins, right.pins = nil, nil
	for _, pin := range x.pins {
		if charOf(pin) < n {
			left.pins = append(left.pins, pin)
		} else {
			pin.At -= n
			right.pins = append(right.pins, pin)
		}
	}
	return left, right
}

// pieces is a plan's text, as a gap buffer. A change costs as many steps as there are pieces between it and the last,
// so changes in the text's order, or against it, are cheap. A read costs a bisection.
type pieces struct {
	left  []counted // those before the gap, from the text's start
	right []counted // those behind it, from the text's end
}

// counted has the length of a piece and of all those that are further from the gap.
type counted struct {
	piece
	total int
}

func totalOf(side []counted) int {
	if len(side) == 0 {
		return 0
	}
	return side[len(side)-1].total
}

func push(side *[]counted, x piece) {
	if x.length > 0 {
		*side = Append(*side, counted{x, totalOf(*side) + x.length})
	}
}

func pop(side *[]counted) piece {
	x := (*side)[len(*side)-1].piece
	*side = slices.Delete(*side, len(*side)-1, len(*side))
	return x
}

func (ps *pieces) length() int { return totalOf(ps.left) + totalOf(ps.right) }

func (ps *pieces) moveGap(at int) {
	for totalOf(ps.left) > at {
		push(&ps.right, pop(&ps.left))
	}
	for totalOf(ps.left) < at {
		push(&ps.left, ps.take(at-totalOf(ps.left)))
	}
}

// take removes the piece behind the gap, or the first n characters of it.
func (ps *pieces) take(n int) piece {
	x := pop(&ps.right)
	if x.length > n {
		var rest piece
		x, rest = x.split(n)
		push(&ps.right, rest)
	}
	return x
}

// update changes the pieces that make up a range.
func (ps *pieces) update(from, to int, change func(*piece)) {
	for ps.moveGap(from); totalOf(ps.left) < to; {
		x := ps.take(to - totalOf(ps.left))
		change(&x)
		push(&ps.left, x)
	}
}

// remove leaves the gap in the range's place.
func (ps *pieces) remove(from, to int) {
	ps.moveGap(from)
	for left := to - from; left > 0; {
		left -= ps.take(left).length
	}
}

// insert adds words before the gap.
func (ps *pieces) insert(words string, length int, look text.Look) {
	for ; length > longestNewPiece; length -= longestNewPiece {
		var first string
		first, words = CutRunes(words, longestNewPiece)
		push(&ps.left, piece{length: longestNewPiece, base: isNew, words: first, look: look})
	}
	push(&ps.left, piece{length: length, base: isNew, words: words, look: look})
}

// within yields the pieces that have characters in [from, to), each with its start.
func (ps *pieces) within(from, to int) iter.Seq2[int, *piece] {
	return func(yield func(int, *piece) bool) {
		if from >= to {
			return
		}
		for i := sort.Search(len(ps.left), func(i int) bool { return ps.left[i].total > from }); i < len(ps.left); i++ {
			x := &ps.left[i]
			if start := x.total - x.length; start >= to || !yield(start, &x.piece) {
				return
			}
		}
		length := ps.length()
		behind := sort.Search(len(ps.right), func(i int) bool { return length-ps.right[i].total+ps.right[i].length <= from })
		for i := behind - 1; i >= 0; i-- {
			x := &ps.right[i]
			if start := length - x.total; start >= to || !yield(start, &x.piece) {
				return
			}
		}
	}
}
