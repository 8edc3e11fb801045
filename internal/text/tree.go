package text

import "slices"

// shape bounds the parts of a document, and with them the work of any one step.
// Tests shrink it, so that short texts split and merge at every level.
type shape struct {
	segmentBytes int
	leafSegments int
	leafBytes    int
	blockLeaves  int
	tidySegments int // purged by one call of Tidy
}

var usualShape = shape{segmentBytes: 1000, leafSegments: 192, leafBytes: 16 << 10, blockLeaves: 96, tidySegments: 12_000}

// fill is how full a leaf of this size is, in percent.
func (s *shape) fill(segments, bytes int) int {
	return max(100*segments/s.leafSegments, 100*bytes/s.leafBytes)
}

func (s *shape) overfull(l *leaf) bool {
	return len(l.segments) > s.leafSegments || len(l.data) > s.leafBytes
}

// block is a run of leaves with their history. The tree has only these two levels,
// so the largest thing that ever splits is one block.
type block struct {
	leaves  []*leaf
	owner   generation // of the slice
	history history
	floors  floors
}

// newBlock also returns the block's tally, for the history above it.
func (d *Doc) newBlock(leaves []*leaf) (*block, *tally) {
	t := d.tally(leaves...)
	b := &block{leaves: slices.Clone(leaves), owner: d.generation, history: t.history()}
	b.summarize()
	return b, t
}

func (b *block) summarize() {
	b.floors = noFloors
	for _, l := range b.leaves {
		b.floors.absorb(&l.floors)
	}
}

// address names a leaf by its block's rank and its own.
type address struct{ block, leaf int }

func (a address) before(b address) bool {
	return a.block < b.block || a.block == b.block && a.leaf < b.leaf
}

func (d *Doc) leafAt(a address) *leaf { return d.blocks[a.block].leaves[a.leaf] }

// ownBlock returns a block whose list of leaves may be changed.
func (d *Doc) ownBlock(rank int) *block {
	b := d.blocks[rank]
	if b.owner != d.generation {
		b.leaves, b.owner = slices.Clone(b.leaves), d.generation
	}
	return b
}

// ownLeaf returns a leaf that may be changed.
func (d *Doc) ownLeaf(a address) *leaf {
	l := d.leafAt(a)
	if l.owner != d.generation {
		l = l.clone(d.generation)
		d.ownBlock(a.block).leaves[a.leaf] = l
	}
	return l
}

// splitLeaf divides an overfull leaf, and then its block if need be.
func (d *Doc) splitLeaf(a address) {
	b := d.ownBlock(a.block)
	pieces := d.divide(b.leaves[a.leaf])
	b.leaves = slices.Replace(b.leaves, a.leaf, a.leaf+1, pieces...)
	if a.block == d.sweep.next.block && a.leaf < d.sweep.next.leaf {
		d.sweep.next.leaf += len(pieces) - 1
	}
	if len(b.leaves) > d.shape.blockLeaves {
		d.splitBlock(a.block)
		return
	}
	for i := 1; i < len(pieces); i++ {
		t := d.tally(pieces[i])
		b.history.move(t, b.history.order[a.leaf], b.history.adopt(a.leaf+i))
		tallies.Put(t)
	}
}

// divide cuts a leaf into pieces that are about half full.
func (d *Doc) divide(l *leaf) (pieces []*leaf) {
	const shared generation = 0 // no Doc's, so a piece is copied before it is changed
	for segments, data := l.segments, l.data; len(segments) > 0; {
		n, size := len(segments), len(data)
		if d.shape.fill(n, size) > 75 {
			for n, size = 0, 0; n < len(segments) && 2*n < d.shape.leafSegments && 2*size < d.shape.leafBytes; n++ {
				size += int(segments[n].size)
			}
		}
		pieces = append(pieces, newLeaf(segments[:n:n], data[:size:size], shared))
		segments, data = segments[n:], data[size:]
	}
	// The pieces of a large paste share its memory until they are edited or settle.
	if len(pieces) <= 3 {
		for i := range pieces {
			pieces[i] = pieces[i].clone(d.generation)
		}
	}
	return pieces
}

// splitBlock divides a block into blocks that are half full, and gives each a new history.
func (d *Doc) splitBlock(rank int) {
	leaves := d.blocks[rank].leaves
	count := 2 * len(leaves) / d.shape.blockLeaves
	blocks := make([]*block, count)
	for i := range blocks {
		var t *tally
		blocks[i], t = d.newBlock(leaves[i*len(leaves)/count : (i+1)*len(leaves)/count])
		if i > 0 {
			d.history.move(t, d.history.order[rank], d.history.adopt(rank+i))
		}
		tallies.Put(t)
	}
	d.blocks = slices.Replace(d.blocks, rank, rank+1, blocks...)

	if next := &d.sweep.next; next.block > rank {
		next.block += count - 1
	} else {
		*next = d.carry(*next)
	}
}

// carry corrects an address that counts past the end of its block, as after a split.
func (d *Doc) carry(a address) address {
	for a.leaf >= len(d.blocks[a.block].leaves) {
		a = address{a.block + 1, a.leaf - len(d.blocks[a.block].leaves)}
	}
	return a
}

// joinLeaves merges a leaf into the one before it in its block, if both are small.
func (d *Doc) joinLeaves(a address) bool {
	if a.leaf == 0 {
		return false
	}
	before := address{a.block, a.leaf - 1}
	l, r := d.leafAt(before), d.leafAt(a)
	if d.shape.fill(len(l.segments)+len(r.segments), len(l.data)+len(r.data)) > 70 {
		return false
	}
	b := d.ownBlock(a.block)
	t := d.tally(r)
	b.history.move(t, b.history.order[a.leaf], b.history.order[before.leaf])
	b.history.disown(a.leaf)
	tallies.Put(t)

	segments := l.segments
	if last := len(segments) - 1; segments[last].length() == 0 && !segments[last].ins.real() && !r.segments[0].ins.real() {
		segments = segments[:last] // a fence is of no use before settled text
	}
	joined := newLeaf(slices.Concat(segments, r.segments), slices.Concat(l.data, r.data), d.generation)
	b.leaves = slices.Replace(b.leaves, before.leaf, a.leaf+1, joined)
	return true
}

// joinBlocks merges a block into the one before it, if both are small.
func (d *Doc) joinBlocks(rank int) bool {
	if rank == 0 || 2*(len(d.blocks[rank-1].leaves)+len(d.blocks[rank].leaves)) > d.shape.blockLeaves {
		return false
	}
	t := d.tally(d.blocks[rank].leaves...)
	d.history.move(t, d.history.order[rank], d.history.order[rank-1])
	d.history.disown(rank)
	tallies.Put(t)

	joined, t := d.newBlock(slices.Concat(d.blocks[rank-1].leaves, d.blocks[rank].leaves))
	tallies.Put(t)
	d.blocks = slices.Replace(d.blocks, rank-1, rank+1, joined)
	return true
}
