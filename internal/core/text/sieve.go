package text

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A sieve has the filters of a block's newest leaves side by side: a row for each gram, and a column for each leaf. So a few rows
// tell a search which leaves to look at, where each leaf's own summary would cost it several waits for memory.
//
// Readers fill it, as they do summaries. A column only ever gains grams, so a leaf that has changed a little adds its new ones to that which it had.
// Any other gets a new column, and a full sieve is replaced.
type sieve struct {
	serial uint64

	mu   sync.Mutex
	used int
	ends [sieveColumns]columnEnd
	rows *[sieveColumns / 64][sieveRows]uint64
	fill [sieveColumns]columnFill
}

const (
	sieveColumns, sieveRows = 128, 4096
	sieveWeight             = int(unsafe.Sizeof(sieve{}) + sieveRows*unsafe.Sizeof(columnSet{}))

	// A sieve is asked for the grams that begin at these bytes of some words. It leaves out the first few, so that its answer
	// also holds for a leaf at whose start so many have been matched. That is so of any leaf that follows the words' first letter.
	firstSifted, lastSifted = gramSize - 1, 24
	// leastSifted bytes have enough grams to tell most leaves apart.
	leastSifted = firstSifted + 2*gramSize
)

var sieveSerials atomic.Uint64

type columnSet [sieveColumns / 64]uint64

func (s *columnSet) add(column int)      { s[column/64] |= 1 << (column % 64) }
func (s *columnSet) has(column int) bool { return s[column/64]&(1<<(column%64)) != 0 }

// columnEnd is from a leaf's summary.
type columnEnd struct {
	isEmpty bool
	last    gram // zero if the column says nothing
}

// columnFill is what a column was last given.
type columnFill struct {
	grams filter
	room  int // the bits that it may yet gain, before it would let too many searches through
}

// formerPlace marks that of a leaf which has changed since it was given it.
const formerPlace = 1 << 63

// sifting is a sieve's answer about some words, for each of a block's leaves.
type sifting [sieveColumns]uint8

const (
	siftedIn = iota // its summary must be asked
	siftedEmpty
	// siftedOut means that if firstSifted bytes at most have been matched at its start, no match ends in it, and no more have been at its end.
	siftedOut
)

// sift reports false if a block is not worth a sieve. The reader must be of the newest version.
func (r *Reader) sift(b *frozenBlock, words []byte, answer *sifting) bool {
	if len(words) < leastSifted || len(b.leaves) > sieveColumns || 4*len(b.leaves) < r.frozen.limits.blockLeaves {
		return false
	}
	for _, l := range b.leaves {
		prefetchAt(&l.summaries)
	}
	for _, l := range b.leaves {
		if l.summaries.newest.Load() == nil {
			r.summaryOf(l) // It may wait for a turn, so no lock is held.
		}
	}
	old := b.sieve.Load()
	if old != nil && old.sift(b.leaves, words, answer) {
		return true
	}
	fresh := &sieve{serial: sieveSerials.Add(1), rows: new([sieveColumns / 64][sieveRows]uint64)}
	fresh.sift(b.leaves, words, answer)
	if b.sieve.CompareAndSwap(old, fresh) && old == nil {
		r.frozen.summarized.Add(int64(sieveWeight))
	}
	return true
}

// sift takes leaves that have their newest summaries. It reports false if it has no room for them.
func (s *sieve) sift(leaves []*leaf, words []byte, answer *sifting) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var columns [sieveColumns]uint8
	var possible columnSet
	for i, l := range leaves {
		place := l.summaries.place.Load()
		if place/sieveColumns != s.serial {
			sum := l.summaries.newest.Load()
			if place &^= formerPlace; place/sieveColumns != s.serial || !s.extend(int(place%sieveColumns), sum) {
				if s.used == sieveColumns {
					return false
				}
				place = s.serial*sieveColumns + uint64(s.add(sum))
			}
			l.summaries.place.Store(place)
		}
		columns[i] = uint8(place % sieveColumns)
		possible.add(int(columns[i]))
	}
	at := firstSifted
	for ; at <= min(lastSifted, len(words)-gramSize) && possible != (columnSet{}); at++ {
		for k := range possible {
			possible[k] &= s.rows[k][gramAt(words[at:]).hash()*sieveRows>>32]
		}
	}
	// In the other leaves a match ends before it has the last gram that was asked for. Only one that ends in an earlier gram carries much into the next.
	var room [16]uint64
	earlier := filter(room[:])
	earlier.addText(words[:at+gramSize-2])
	for i, column := range columns[:len(leaves)] {
		switch end := s.ends[column]; {
		case end.isEmpty:
			answer[i] = siftedEmpty
		case end.last == 0 || possible.has(int(column)) || earlier.has(end.last):
			answer[i] = siftedIn
		default:
			answer[i] = siftedOut
		}
	}
	return true
}

func (s *sieve) add(sum *summary) (column int) {
	column, s.used = s.used, s.used+1
	if s.ends[column].isEmpty = sum.mostBytes == 0; sum.grams == nil || sum.last == 0 {
		return column
	}
	s.ends[column].last = sum.last
	s.fill[column] = columnFill{sum.grams, leastRoom + s.setRows(column, sum.grams, nil)/4}
	return column
}

// leastRoom is for a few edits, however short the leaf is.
const leastRoom = 128

// extend has a column serve one more summary, if it can. It still serves the earlier ones, whose readers may not have finished.
func (s *sieve) extend(column int, sum *summary) bool {
	fill := &s.fill[column]
	if fill.room <= 0 || len(fill.grams) != len(sum.grams) || s.ends[column].last != sum.last {
		return false
	}
	fill.grams, fill.room = sum.grams, fill.room-s.setRows(column, sum.grams, fill.grams)
	return true
}

// setRows sets each that a bit of a filter stands for: both divide the same hashes evenly. It skips the bits of another, and counts the rest.
func (s *sieve) setRows(column int, grams, had filter) (count int) {
	rows, mask := &s.rows[column/64], uint64(1)<<(column%64)
	width := sieveRows << 32 / uint64(64*len(grams)) // of a bit, in rows, with 32 binary places and rounded down
	for i, word := range grams {
		if had != nil {
			word &^= had[i]
		}
		for count += bits.OnesCount64(word); word != 0; word &= word - 1 {
			place := uint64(64*i + bits.TrailingZeros64(word))
			row, last := place*width>>32, min((place+1)*(width+1)>>32, sieveRows-1)
			rows[row] |= mask
			rows[last] |= mask
			for row++; row < last; row++ {
				rows[row] |= mask
			}
		}
	}
	return count
}
