package text

import "slices"

// limits bounds the parts of a document, and with them the work of any one step.
// Tests shrink it, so that short texts split and merge at every level.
type limits struct {
	segmentBytes int
	leafSegments int
	leafBytes    int
	leafDots     int
	blockLeaves  int
	tidySegments int // purged by one call of Tidy
	// An edit is dense if it has densePatches, and denseShare for each leaf.
	densePatches, denseShare int

	shortBlocks   int // in a document that is too short for prefetching to pay
	parallelEdits int // in a batch that is worth waking other cores for

	longOldDeletion  int // in code points: see footprint_format11.go
	pileFrom         int // footprints in a list
	excerptPageBytes int
	scene            sceneLimits

	cachedWindow uint64 // of edits, beyond which lengths are worth remembering

	coldHistory coldLimits

	ignoresConflicts bool
}

var defaultLimits = limits{
	segmentBytes: 1000, leafSegments: 192, leafBytes: 16 << 10, leafDots: maxDots - 8, blockLeaves: 96, tidySegments: 12_000,
	densePatches: 2000, denseShare: 6, shortBlocks: 8, parallelEdits: 32, cachedWindow: 1 << 19,
	longOldDeletion: 1000, pileFrom: 256, excerptPageBytes: 64 << 10,
	scene:       sceneLimits{writers: 8, edits: 1000, bytes: maxListedDeletions},
	coldHistory: coldLimits{minWindow: 4096, charsPerEdit: 4, maxWeight: 128 << 20, maxLogWeight: 8 << 20},
}

// fill is how full a leaf of this size is, in percent.
func (s *limits) fill(segments, bytes, dots int) int {
	return max(100*segments/s.leafSegments, 100*bytes/s.leafBytes, 100*dots/s.leafDots)
}

func (s *limits) overfull(l *leaf) bool {
	return len(l.segments) > s.leafSegments || len(l.data) > s.leafBytes || len(l.dots) > s.leafDots
}

// block is a run of leaves with their history. The tree has only these two levels,
// so the largest thing that ever splits is one block.
type block struct {
	leaves     []*leaf
	owner      generation // of the slice
	history    history
	minDots    minDots
	footprints footprintList // of the leaves
	openings   openings
}

func (d *Doc) newBlock(leaves []*leaf, t *changeSet) *block {
	b := &block{leaves: slices.Clone(leaves), owner: d.generations.now, history: t.history()}
	b.summarize()
	return b
}

func (b *block) summarize() {
	b.minDots = noMinDots
	for _, l := range b.leaves {
		b.minDots.absorb(&l.minDots)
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
	if !d.generations.owns(b.owner) {
		b.leaves, b.owner = slices.Clone(b.leaves), d.generations.now
	}
	return b
}

// ownLeaf returns a leaf that may be changed.
func (d *Doc) ownLeaf(a address) *leaf {
	l := d.leafAt(a)
	if !d.generations.owns(l.owner) {
		if l.owner == borrowed {
			d.weight.estimated += len(l.data)
		}
		l = l.clone(d.generations.now)
		d.ownBlock(a.block).leaves[a.leaf] = l
	}
	l.summaries.drop()
	return l
}

// splitLeaf divides a leaf that is overfull or takes a paste, and then its block if need be.
func (d *Doc) splitLeaf(a address, p paste) {
	b := d.ownBlock(a.block)
	l := b.leaves[a.leaf]
	pieces := slices.Concat(d.divide(l, place{}, p.at), p.leaves, d.divide(l, p.at, place{len(l.segments), len(l.data)}))
	d.shareAnchors(&l.anchors, pieces)
	b.leaves = slices.Replace(b.leaves, a.leaf, a.leaf+1, pieces...)
	b.footprints.makeRoom(slotOf(a.leaf, rightSide), slotOf(len(pieces)-1, 0))
	if a.block == d.sweep.next.block && a.leaf < d.sweep.next.leaf {
		d.sweep.next.leaf += len(pieces) - 1
	}
	if len(pieces) > d.limits.blockLeaves && !d.inParallel {
		d.splitBlock(a.block, func(from, to int) *changeSet { return d.changesOfLeaves(b.leaves[from:to]...) })
		return
	}
	for i := len(pieces) - 1; i > 0; i-- {
		t := d.changesOfLeaves(pieces[i])
		b.history.split(a.leaf, t, false)
		changeSets.Put(t)
	}
	d.splitIfFull(a.block)
}

func (d *Doc) splitIfFull(rank int) {
	if b := d.blocks[rank]; len(b.leaves) > d.limits.blockLeaves && !d.inParallel {
		d.splitBlock(rank, func(from, to int) *changeSet { return d.changesOfChildren(&b.history, from, to) })
	}
}

// divide copies a part of l to leaves that are three quarters full at most.
func (d *Doc) divide(l *leaf, from, to place) []*leaf {
	if from == to {
		return nil
	}
	piece := &leaf{content: content{segments: l.segments[from.segment:to.segment], data: l.data[from.offset:to.offset], dots: l.dots}}
	if len(piece.segments) == 1 || d.limits.fill(len(piece.segments), len(piece.data), 0) <= 75 {
		piece = piece.clone(d.generations.now)
		if piece.compact(); len(piece.segments) == 1 || d.limits.fill(0, 0, len(piece.dots)) <= 75 {
			piece.summarize()
			return []*leaf{piece}
		}
	}
	middle := from
	for middle.segment < (from.segment+to.segment)/2 {
		middle = place{middle.segment + 1, middle.offset + int(l.segments[middle.segment].size)}
	}
	return append(d.divide(l, from, middle), d.divide(l, middle, to)...)
}

// splitBlock divides a block into blocks that are half full, and gives each a new history.
func (d *Doc) splitBlock(rank int, changesOf func(from, to int) *changeSet) {
	old := d.blocks[rank]
	leaves := old.leaves
	count := 2 * len(leaves) / d.limits.blockLeaves
	blocks := make([]*block, count)
	for i := count - 1; i >= 0; i-- {
		from, to := i*len(leaves)/count, (i+1)*len(leaves)/count
		t := changesOf(from, to)
		blocks[i] = d.newBlock(leaves[from:to], t)
		blocks[i].footprints, blocks[i].openings = old.footprints.share(slotOf(from, 0), slotOf(to, 0)), old.openings
		d.pileUp(&blocks[i].footprints)
		if i > 0 {
			d.history.split(rank, t, len(d.blocks) > 3*d.limits.blockLeaves)
		}
		changeSets.Put(t)
	}
	d.blocks = slices.Replace(d.blocks, rank, rank+1, blocks...)
	d.footprints.makeRoom(slotOf(rank, rightSide), slotOf(count-1, 0))
	d.part.of = nil // It may point into the old block, and would keep its leaves alive.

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
	if d.limits.fill(len(l.segments)+len(r.segments), len(l.data)+len(r.data), len(l.dots)+len(r.dots)-fixedRefs) > 70 {
		return false
	}
	if l.scene.hasWordsAt(slotOf(l.stored, purgedBefore)) || r.scene.hasWordsAt(slotOf(0, purgedBefore)) || !l.footprints.canJoin(&r.footprints) {
		return false
	}
	b := d.ownBlock(a.block)
	b.history.join(a.leaf, d.version)
	b.footprints.makeRoom(slotOf(a.leaf, 0), -slotsPerChar)

	out := packer{cloneWithRoom(l.segments, len(r.segments)), cloneWithRoom(l.data, len(r.data)), slices.Clone(l.dots), d.limits.segmentBytes}
	out.addAll(r.share(&out.dots))
	joined := newLeaf(out.segments, out.data, out.dots, d.generations.now)
	joined.anchors = joinedAnchors(l, r)
	b.leaves = slices.Replace(b.leaves, before.leaf, a.leaf+1, joined)
	return true
}

// joinBlocks merges a block into the one before it, if both are small.
func (d *Doc) joinBlocks(rank int) bool {
	if rank == 0 || 2*(len(d.blocks[rank-1].leaves)+len(d.blocks[rank].leaves)) > d.limits.blockLeaves {
		return false
	}
	left, right := d.blocks[rank-1], d.blocks[rank]
	if !left.footprints.canJoin(&right.footprints) {
		return false
	}
	d.history.join(rank, d.version)
	d.footprints.makeRoom(slotOf(rank, 0), -slotsPerChar)
	leaves := slices.Concat(left.leaves, right.leaves)
	t := d.changesOfLeaves(leaves...)
	joined := d.newBlock(leaves, t)
	joined.footprints, joined.openings = left.footprints.joined(&right.footprints, slotOf(len(left.leaves), 0)), unknownOpenings(d.patches.end())
	d.blocks = slices.Replace(d.blocks, rank-1, rank+1, joined)
	changeSets.Put(t)
	return true
}
