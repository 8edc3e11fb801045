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
	slot  slot
	index uint32 // in its edit's Pins
	*pinValue
}

// pinValue is all that is the same in many of one edit's pins. It never changes.
type pinValue struct {
	firstID PinID
	data    unique.Handle[string]
	added   firsts
	removed firsts
	share   int32 // of its weight, for each pin that has it
	kind    PinKind
	side    Side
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

func (p storedPin) id() PinID { return p.firstID + PinID(p.index) }

func (p storedPin) existsAt(v mesh.Vector) bool { return p.added.anyIn(v) && !p.removed.anyIn(v) }

// comparePins orders the pins of characters that have not been purged. The rest keep the order that they had.
func comparePins(p, q storedPin) int {
	if p.slot != q.slot {
		return cmp.Compare(p.slot, q.slot)
	}
	if p.id() != q.id() {
		return cmp.Or(cmp.Compare(p.firstID, q.firstID), cmp.Compare(p.index, q.index))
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
		l.shares += int(p.share)
		l.kinds |= 1 << p.kind
		if p.removed == (firsts{}) {
			l.standing |= 1 << p.kind
		} else {
			l.hasRemoved = true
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
				p.pinValue = p.removedBy(near.removed)
			}
		}
		l.pins, old = append(append(l.pins, old[:n]...), p), old[n:]
	}
	l.pins = append(l.pins, old...)
	l.summarize()
}

func (v pinValue) removedBy(edits firsts) *pinValue {
	v.removed = edits
	v.share += bytesPerPinValue
	return &v
}

// dropRemoved forgets the pins that no usable version has any more.
func (l *pinList) dropRemoved(watermark mesh.Vector) {
	l.pins = shrinkToFit(slices.DeleteFunc(l.pins, func(p storedPin) bool { return p.removed.anyIn(watermark) }))
	l.summarize()
}
