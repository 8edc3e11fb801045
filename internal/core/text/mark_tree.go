package text

import "slices"

// position is a slot of some leaf.
type position struct {
	leaf address
	slot slot
}

// openings lets a search pass over a block. Each bound is beyond all the patches of some kind whose spans open in the block.
type openings struct {
	all, unborn patchID
	author      authorCode
	byOthers    patchID // than that author
}

func unknownOpenings(end patchID) openings { return openings{all: end, unborn: end, byOthers: end} }

func (o *openings) note(m marker, author authorCode) {
	if author != o.author {
		o.author, o.byOthers = author, o.all
	}
	if o.all = m.patch().plus(1); !m.is(born) {
		o.unborn = o.all
	}
}

// markSpan is for the newest patch.
func (d *Doc) markSpan(from, to position, by marker, author authorCode) {
	d.blocks[from.leaf.block].openings.note(by, author)
	if from.leaf == to.leaf {
		d.markLeaf(from.leaf, mark{from.slot, to.slot, by})
		return
	}
	d.markLeaf(from.leaf, mark{from.slot, endSlot, by})
	d.markLeaf(to.leaf, mark{beforeAll, to.slot, by})
	d.markBetween(from.leaf, to.leaf, by)
}

func (d *Doc) markLeaf(a address, m mark) {
	own := d.ownAnchors(a)
	d.addMark(&own.marks, m)
	own.opened += int32(m.depth())
}

// markBetween marks all that lies between two leaves.
func (d *Doc) markBetween(first, last address, by marker) {
	add := func(l *markList, from, to slot) { d.addMark(l, mark{from, to, by}) }
	from, to := slotOf(first.leaf, rightSide), slotOf(last.leaf, leftSide)
	if first.block != last.block {
		add(&d.blocks[first.block].marks, from, endSlot)
		add(&d.blocks[last.block].marks, beforeAll, to)
	} else if first.leaf+1 < last.leaf {
		add(&d.blocks[first.block].marks, from, to)
	}
	if first.block+1 < last.block {
		add(&d.marks, slotOf(first.block, rightSide), slotOf(last.block, leftSide))
	}
}

// markBlocks gives new blocks, and the document, the marks that follow from those of the leaves. Only merges need them.
func (d *Doc) markBlocks() {
	type reach struct {
		first, last int32 // leaves, counted from 1
		by          marker
	}
	t, addresses := &d.patches, []address{{}}
	reaches := make([]reach, t.records.count)
	leavesItsLeaf := func(m mark) bool { return (m.from == beforeAll) != (m.to == endSlot) }
	for a := (address{}); a.block < len(d.blocks); a = d.following(a) {
		d.blocks[a.block].openings = unknownOpenings(t.end())
		for m := range d.leafAt(a).marks.of(t.first(), t.end(), leavesItsLeaf) {
			r := &reaches[m.patch().compare(t.first())]
			if r.by = m.marker; m.to == endSlot {
				r.first = int32(len(addresses))
			} else {
				r.last = int32(len(addresses))
			}
		}
		addresses = append(addresses, a)
	}
	d.marks = markList{}
	for _, r := range slices.DeleteFunc(reaches, func(r reach) bool { return r.first == 0 || r.last < r.first }) {
		d.markBetween(addresses[r.first], addresses[r.last], r.by)
	}
}

// ownAnchors is ownLeaf for a change to the anchors alone, which leaves a paste's text where it is.
func (d *Doc) ownAnchors(a address) *anchors {
	l := d.leafAt(a)
	if l.owner == borrowed {
		l = &leaf{content: l.content}
		l.anchors = l.anchors.clone()
		d.ownBlock(a.block).leaves[a.leaf] = l
	} else if !d.generations.owns(l.owner) {
		l = d.ownLeaf(a)
	}
	return &l.anchors
}
