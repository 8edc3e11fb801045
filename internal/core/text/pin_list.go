package text

import (
	"cmp"
	"slices"
	"strings"
	"unique"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// storedPin is one copy of a pin: each copy of an edit adds its own.
type storedPin struct {
	slot slot
	tag  pinTag
	*pinValue
}

// pinTag has a pin's kind, whether any edit has removed it, and the low bits of its ID.
// Thousands of pins can pile up in a clause that is often rewritten, and a search passes over them by their tags, without loading their values.
type pinTag uint32

const (
	tagIDBits  = 26 // more than an edit's pins can count to
	tagIDMask  = 1<<tagIDBits - 1
	tagRemoved = 1 << 31
)

func newStoredPin(at slot, index uint32, value *pinValue) storedPin {
	tag := pinTag(value.kind)<<tagIDBits | lowBitsOf(value.firstID+PinID(index))
	if value.removed != (firsts{}) {
		tag |= tagRemoved
	}
	return storedPin{at, tag, value}
}

func lowBitsOf(id PinID) pinTag { return pinTag(id) & tagIDMask }

func (t pinTag) removed() bool { return t&tagRemoved != 0 }
func (t pinTag) kind() PinKind { return PinKind(t &^ tagRemoved >> tagIDBits) }

// index is the pin's place in its edit's Pins.
func (p storedPin) index() uint32 { return uint32((p.tag - lowBitsOf(p.firstID)) & tagIDMask) }

// pinValue is all that is the same in many of one edit's pins. It never changes.
type pinValue struct {
	firstID PinID
	data    unique.Handle[string]
	added   firsts
	removed firsts
	share   int32 // of its weight, for each pin that has it
	kind    PinKind
	side    Side

	sightings *sightings // nil but for a lookout's first pin
}

// firsts holds, for each site, the number of its first edit that did something, or 0.
// Unlike dots, these can be kept for ever.
type firsts mesh.Vector

func (f firsts) anyIn(v mesh.Vector) bool {
	return f[0]-1 < v[0] || f[1]-1 < v[1] || f[2]-1 < v[2]
}

func (f firsts) with(site mesh.Site, n uint64) firsts {
	if f[site] == 0 {
		f[site] = n
	}
	return f
}

func (p storedPin) id() PinID { return p.firstID + PinID(p.index()) }

func (p storedPin) existsAt(v mesh.Vector) bool { return p.added.anyIn(v) && !p.removed.anyIn(v) }

// comparePins orders the pins of characters that have not been purged. The rest keep the order that they had.
func comparePins(p, q storedPin) int {
	if p.slot != q.slot {
		return cmp.Compare(p.slot, q.slot)
	}
	if p.id() != q.id() {
		return cmp.Or(cmp.Compare(p.firstID, q.firstID), cmp.Compare(p.index(), q.index()))
	}
	return strings.Compare(p.data.Value(), q.data.Value())
}

// pinList is a leaf's pins, in order.
type pinList struct {
	pins       []storedPin
	shares     int
	kinds      PinKinds
	standing   PinKinds // of the pins that no edit has removed
	hasRemoved bool
}

func (l *pinList) weight() int { return capacity(l.pins) + l.shares }

func (l *pinList) summarize() {
	l.shares, l.kinds, l.standing, l.hasRemoved = 0, 0, 0, false
	for _, p := range l.pins {
		l.count(p)
	}
}

func (l *pinList) count(p storedPin) {
	l.shares += int(p.share)
	l.kinds |= 1 << p.kind
	if p.tag.removed() {
		l.hasRemoved = true
	} else {
		l.standing |= 1 << p.kind
	}
}

// recountStanding must follow remove.
func (l *pinList) recountStanding() {
	l.standing = 0
	for _, p := range l.pins {
		if !p.tag.removed() {
			l.standing |= 1 << p.tag.kind()
		}
	}
}

// from returns the index of the first pin at or after a slot.
func (l *pinList) from(s slot) int {
	i, _ := slices.BinarySearchFunc(l.pins, s, func(p storedPin, s slot) int { return cmp.Compare(p.slot, s) })
	return i
}

func (l *pinList) makeRoom(at, distance slot) {
	for i := l.from(at); i < len(l.pins); i++ {
		l.pins[i].slot += distance
	}
}

func (l *pinList) take(other *pinList, from, to, distance slot) {
	taken := other.pins[other.from(from):other.from(to)]
	if len(taken) == 0 {
		return
	}
	l.pins = cloneWithRoom(l.pins, len(taken))
	for _, p := range taken {
		p.slot += distance
		l.pins = append(l.pins, p)
	}
	l.summarize()
}

// add merges in pins that are in order. A copy of a pin that has been removed is removed too.
func (l *pinList) add(added []storedPin) {
	old := l.pins
	l.pins = slices.Grow([]storedPin(nil), len(old)+len(added))
	for _, p := range added {
		n, _ := slices.BinarySearchFunc(old, p, comparePins)
		for _, near := range old[max(0, n-1):min(n+1, len(old))] {
			if near.id() == p.id() && near.removed != p.removed {
				p = p.removedBy(near.removed)
			}
		}
		l.pins, old = append(append(l.pins, old[:n]...), p), old[n:]
		l.count(p)
	}
	l.pins = append(l.pins, old...)
}

// remove notes that an edit has removed the pin at an index.
func (l *pinList) remove(i int, site mesh.Site, edit uint64) {
	p := &l.pins[i]
	l.shares -= int(p.share)
	*p = p.removedBy(p.removed.with(site, edit))
	l.count(*p)
}

func (p storedPin) removedBy(edits firsts) storedPin {
	v := *p.pinValue
	v.removed = edits
	v.share += bytesPerPinValue
	return newStoredPin(p.slot, p.index(), &v)
}

// dropRemoved forgets the pins that no usable version has any more.
func (l *pinList) dropRemoved(watermark mesh.Vector) {
	l.pins = shrinkToFit(slices.DeleteFunc(l.pins, func(p storedPin) bool { return p.tag.removed() && p.removed.anyIn(watermark) }))
	l.summarize()
}
