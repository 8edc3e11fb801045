package text

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// MayHavePins is false if no usable version has a pin of any of some kinds.
func (d *Doc) MayHavePins(kinds PinKinds) bool {
	if d.coldHistory != nil && d.coldHistory.pinKinds&kinds != 0 {
		return true
	}
	return d.pinKinds&kinds != 0
}

// Pins yields the pins of some kinds that a version has at offsets from to to, both included.
// They come in the order of their characters, then Right before Left, and then those of one edit in the order
// that it gave. That order is the same at every site. The document must not be edited or tidied meanwhile.
func (d *Doc) Pins(at mesh.Vector, from, to int, kinds PinKinds) iter.Seq[PlacedPin] {
	return func(yield func(PlacedPin) bool) {
		if !d.MayHavePins(kinds) {
			return
		}
		d.use(at)
		q := pinQuery{&d.metadata, versionSetOf(at), from, to, kinds, at == d.version, at}
		if q.newest && from <= 0 && to >= d.measureLen(at) {
			d.searchEverywhere(&q, yield)
			return
		}
		for a, start := range d.addressesAround(&q.version, from, to) {
			if !q.search(d.leafAt(a), start, yield) {
				return
			}
		}
	}
}

// PinsAddedBy yields those of the newest text's pins that an older version had already. That version need not be usable.
func (d *Doc) PinsAddedBy(old mesh.Vector, kinds PinKinds) iter.Seq[PlacedPin] {
	return func(yield func(PlacedPin) bool) {
		d.use(d.version)
		d.searchEverywhere(&pinQuery{&d.metadata, versionSetOf(d.version), 0, d.measureLen(d.version), kinds, true, old}, yield)
	}
}

// searchEverywhere is for the newest text. It works out the offsets of only those leaves that have something to find.
func (d *Doc) searchEverywhere(q *pinQuery, yield func(PlacedPin) bool) {
	for i, b := range d.blocks {
		for j, l := range b.leaves {
			if q.mayFind(l) && !q.search(l, d.startOf(address{i, j}).newest, yield) {
				return
			}
		}
	}
}

// MayHavePins is as for a Doc.
func (f *Frozen) MayHavePins(kinds PinKinds) bool {
	return f.pinKinds&kinds != 0 || f.coldHistory != nil && f.coldHistory.pinKinds&kinds != 0
}

// Pins is as for a Doc.
func (f *Frozen) Pins(at mesh.Vector, from, to int, kinds PinKinds) iter.Seq[PlacedPin] {
	return func(yield func(PlacedPin) bool) {
		f := f.holding(at)
		if f.pinKinds&kinds == 0 {
			return
		}
		q := pinQuery{&f.metadata, versionSetOf(at), from, to, kinds, at == f.version, at}
		for l, start := range f.around(&q.version, from, to) {
			if !q.search(l, start, yield) {
				return
			}
		}
	}
}

type pinQuery struct {
	*metadata
	version  versionSet
	from, to int
	kinds    PinKinds
	newest   bool        // the version has every edit
	addedBy  mesh.Vector // only the pins of these edits are wanted
}

// mayFind matters for pins that come and go. Their removed ones stay for minutes, in nearly every leaf of a busy text.
func (q *pinQuery) mayFind(l *leaf) bool {
	if q.newest {
		return l.pins.standing&q.kinds != 0
	}
	return l.pins.kinds&q.kinds != 0
}

// search yields what the query finds in a leaf that starts at an offset. It reports whether to go on.
func (q *pinQuery) search(l *leaf, start int, yield func(PlacedPin) bool) bool {
	if !q.mayFind(l) {
		return true
	}
	slots := q.readSlots(l, &q.version, start)
	var last storedPin
	for _, p := range l.pins.pins {
		if !q.kinds.Has(p.tag.kind()) || q.newest && p.tag.removed() || !p.existsAt(q.version.vector) || !p.added.anyIn(q.addedBy) {
			continue
		}
		if last.pinValue != nil && last.id() == p.id() {
			continue // It is a copy, and its Data is no less.
		}
		last = p
		at, dead := slots.read(p.slot)
		if at > q.to {
			return false
		}
		if at >= q.from && !yield(PlacedPin{Pin{at, p.side, p.kind, p.data.Value()}, p.id(), dead}) {
			return false
		}
	}
	return true
}

// addressesAround yields the leaves that can have an anchor at offsets from to to of the text at v, each with its own offset.
func (d *Doc) addressesAround(v *versionSet, from, to int) iter.Seq2[address, int] {
	return func(yield func(address, int) bool) {
		var a address
		start, length := 0, d.whole.take(&d.history, v).length
		if from > length {
			return
		}
		if from > 0 {
			a, start = d.leafOf(v, from-1)
		}
		for ; a.block < len(d.blocks) && start <= to && yield(a, start); a = d.following(a) {
			start += d.part.take(&d.blocks[a.block].history, v).lengthOf(a.leaf)
		}
	}
}

// around is addressesAround for a Frozen.
func (f *Frozen) around(v *versionSet, from, to int) iter.Seq2[*leaf, int] {
	return func(yield func(*leaf, int) bool) {
		for l := range f.leavesFrom(v, from) {
			if l.start > to || !yield(l.leaf, l.start) {
				return
			}
		}
	}
}

// Locate returns where a character of the text at base lies in the newest text, or lay if it has been deleted.
func (d *Doc) Locate(base mesh.Vector, char int) int {
	d.use(base)
	v := versionSetOf(base)
	c, rest := d.locate(&v, char)
	return c.newest + min(rest, d.leafAt(c.address).segments[c.segment].newest())
}

// Unchanged reports whether the newest text still has all of the range [from, to) of the text at base,
// with nothing new strictly inside it. Text that was inserted there and has been deleted again does not count.
// The range is clamped to the text, and an empty one is unchanged.
func (d *Doc) Unchanged(base mesh.Vector, from, to int) bool {
	from, to = max(from, 0), min(to, d.measureLen(base))
	if from >= to {
		return true
	}
	v := versionSetOf(base)
	c, skip := d.locate(&v, from)
	for left := to - from + skip; ; d.nextLeaf(&c) {
		for l := d.leafAt(c.address); c.segment < len(l.segments); c.step(l) {
			s := &l.segments[c.segment]
			was := d.lengthAt(&v, l.dots, s, l.data[c.offset:])
			if was != s.newest() {
				return false
			}
			left -= was
			if left <= 0 {
				return true
			}
		}
	}
}
