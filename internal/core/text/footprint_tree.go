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

// placeSpanFootprints is for the newest patch.
func (d *Doc) placeSpanFootprints(from, to position, by marker, author authorCode) {
	d.blocks[from.leaf.block].openings.note(by, author)
	if from.leaf == to.leaf {
		d.placeLeafFootprint(from.leaf, footprint{from.slot, to.slot, by})
		return
	}
	d.placeLeafFootprint(from.leaf, footprint{from.slot, endSlot, by})
	d.placeLeafFootprint(to.leaf, footprint{beforeAll, to.slot, by})
	d.placeFootprintsBetween(from.leaf, to.leaf, by)
}

func (d *Doc) placeLeafFootprint(a address, m footprint) {
	own := d.ownAnchors(a)
	d.addFootprint(&own.footprints, m)
	own.opened += int32(m.depth())
}

// placeFootprintsBetween is for all that lies between two leaves.
func (d *Doc) placeFootprintsBetween(first, last address, by marker) {
	add := func(l *footprintList, from, to slot) { d.addFootprint(l, footprint{from, to, by}) }
	from, to := slotOf(first.leaf, rightSide), slotOf(last.leaf, leftSide)
	if first.block != last.block {
		add(&d.blocks[first.block].footprints, from, endSlot)
		add(&d.blocks[last.block].footprints, beforeAll, to)
	} else if first.leaf+1 < last.leaf {
		add(&d.blocks[first.block].footprints, from, to)
	}
	if l := d.partition; l != nil && first.block+1 < last.block {
		l.wide.spread = append(l.wide.spread, footprint{slotOf(first.block, rightSide), slotOf(last.block, leftSide), by})
	} else if first.block+1 < last.block {
		add(&d.footprints, slotOf(first.block, rightSide), slotOf(last.block, leftSide))
	}
}

// placeBlockFootprints gives new blocks, and the document, the footprints that follow from those of the leaves. Only merges need them.
func (d *Doc) placeBlockFootprints() {
	type reach struct {
		first, last int32 // leaves, counted from 1
		by          marker
	}
	t, addresses := &d.patches, []address{{}}
	reaches := make([]reach, t.records.count)
	leavesItsLeaf := func(m footprint) bool { return (m.from == beforeAll) != (m.to == endSlot) }
	for a := (address{}); a.block < len(d.blocks); a = d.following(a) {
		d.blocks[a.block].openings = unknownOpenings(t.end())
		for m := range d.leafAt(a).footprints.of(t.first(), t.end(), leavesItsLeaf) {
			r := &reaches[m.patch().compare(t.first())]
			if r.by = m.marker; m.to == endSlot {
				r.first = int32(len(addresses))
			} else {
				r.last = int32(len(addresses))
			}
		}
		addresses = append(addresses, a)
	}
	d.footprints = footprintList{}
	for _, r := range slices.DeleteFunc(reaches, func(r reach) bool { return r.first == 0 || r.last < r.first }) {
		d.placeFootprintsBetween(addresses[r.first], addresses[r.last], r.by)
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
