package rewrite

// align finds equal symbols of a and b, in order. It calls match with their indexes.
// Its work is in proportion to their lengths. Where that is not enough it finds fewer, and the rule then lists more.
func align(a, b []int, match func(i, j int)) { alignWithin(a, b, 0, 0, anchorDepth, match) }

const (
	cellsPerSymbol = 128 // so a clause of 256 words is compared in full
	anchorDepth    = 3
)

func alignWithin(a, b []int, i0, j0, depth int, match func(i, j int)) {
	for ; len(a) > 0 && len(b) > 0 && a[0] == b[0]; a, b, i0, j0 = a[1:], b[1:], i0+1, j0+1 {
		match(i0, j0)
	}
	for ; len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1]; a, b = a[:len(a)-1], b[:len(b)-1] {
		match(i0+len(a)-1, j0+len(b)-1)
	}
	switch {
	case len(a) == 0 || len(b) == 0:
	case len(a)*len(b) <= cellsPerSymbol*(len(a)+len(b)):
		alignFully(a, b, func(i, j int) { match(i0+i, j0+j) })
	case depth > 0:
		i, j := 0, 0
		for _, anchor := range risingAnchors(a, b) {
			alignWithin(a[i:anchor.i], b[j:anchor.j], i0+i, j0+j, depth-1, match)
			match(i0+anchor.i, j0+anchor.j)
			i, j = anchor.i+1, anchor.j+1
		}
		alignWithin(a[i:], b[j:], i0+i, j0+j, depth-1, match)
	}
}

type pair struct{ i, j int }

// anchors are the symbols that each side has once, in the order of a.
func anchors(a, b []int) (found []pair) {
	type use struct{ inA, inB, j int }
	uses := make(map[int]use, len(a))
	for _, symbol := range a {
		uses[symbol] = use{inA: uses[symbol].inA + 1}
	}
	for j, symbol := range b {
		if u := uses[symbol]; u.inA == 1 {
			uses[symbol] = use{1, u.inB + 1, j}
		}
	}
	for i, symbol := range a {
		if u := uses[symbol]; u.inA == 1 && u.inB == 1 {
			found = append(found, pair{i, u.j})
		}
	}
	return found
}

func risingAnchors(a, b []int) (rising []pair) {
	all := anchors(a, b)
	inB := make([]int, len(all))
	for n, anchor := range all {
		inB[n] = anchor.j
	}
	for _, n := range longestRising(inB) {
		rising = append(rising, all[n])
	}
	return rising
}

// An alignment gains by each equal pair, and again if the pair before was equal too. It loses by each place where
// words were added or dropped, however many. So a common word is not paired across a distance by chance.
const (
	equalGain = 4
	runGain   = 2
	gapLoss   = 3
)

// move is the last step of an alignment.
type move uint8

const (
	equal move = iota
	replaced
	dropped
	added
	moves
)

// alignFully finds the best alignment, by Gotoh's method.
func alignFully(a, b []int, match func(i, j int)) {
	const impossible = -1 << 30
	type scores [moves]int32
	never := scores{impossible, impossible, impossible, impossible}
	best := func(s *scores, gains scores) (score int32, from move) {
		score = impossible
		for m := range moves {
			if s[m]+gains[m] > score {
				score, from = s[m]+gains[m], m
			}
		}
		return score, from
	}
	width := len(b) + 1
	cameFrom := make([][moves]move, (len(a)+1)*width)
	above, row := make([]scores, width), make([]scores, width)
	for i := range len(a) + 1 {
		for j := range width {
			s, from := &row[j], &cameFrom[i*width+j]
			*s = never
			switch {
			case i == 0 && j == 0:
				s[equal] = 0
			case i == 0 || j == 0:
			case a[i-1] == b[j-1]:
				s[equal], from[equal] = best(&above[j-1], scores{equalGain + runGain, equalGain, equalGain, equalGain})
			default:
				s[replaced], from[replaced] = best(&above[j-1], scores{})
			}
			if i > 0 {
				s[dropped], from[dropped] = best(&above[j], scores{-gapLoss, -gapLoss, 0, -gapLoss})
			}
			if j > 0 {
				s[added], from[added] = best(&row[j-1], scores{-gapLoss, -gapLoss, -gapLoss, 0})
			}
		}
		above, row = row, above
	}
	_, last := best(&above[len(b)], scores{})
	for i, j := len(a), len(b); i > 0 && j > 0; {
		step := last
		if last = cameFrom[i*width+j][step]; step == equal {
			match(i-1, j-1)
		}
		if step != added {
			i--
		}
		if step != dropped {
			j--
		}
	}
}
