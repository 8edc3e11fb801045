package text

import (
	"unique"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The columns of the part that holds a document's pins. A value, or its data, is written
// where it is first used, after a 0. Later uses give its number, which counts from 1.
const (
	colPinCounts  = iota // of each leaf's pins
	colPinSlots          // the distance from the one before
	colPinIndexes        // the same, which may be negative
	colPinValues
	colPinFields
	colPinData
	pinColumns
)

func (f *Frozen) encodePins(out *columnWriter) []byte {
	c := &out.columns
	values, data := map[*pinValue]int{}, map[unique.Handle[string]]int{}
	var index uint32
	for l := range f.leaves() {
		c[colPinCounts].Count(len(l.pins.pins))
		at := startSlot
		for _, p := range l.pins.pins {
			c[colPinSlots].Count(int(p.slot - at))
			c[colPinIndexes].Uint(zigzag(int32(p.index() - index)))
			at, index = p.slot, p.index()
			if !writeUse(&c[colPinValues], values, p.pinValue) {
				continue
			}
			w := &c[colPinFields]
			w.Fixed64(uint64(p.firstID))
			w.Vector(mesh.Vector(p.added))
			w.Vector(mesh.Vector(p.removed))
			w.Count(int(p.share))
			w.Byte(byte(bit(p.sightings != nil))<<6 | byte(p.kind)<<1 | byte(p.side))
			if p.sightings != nil {
				p.sightings.write(w)
			}
			if writeUse(w, data, p.data) {
				c[colPinData].Text(p.data.Value())
			}
		}
	}
	return out.pack(0, pinColumns)
}

func writeUse[T comparable](w *wire.Writer, numbers map[T]int, item T) (isFirst bool) {
	n := numbers[item]
	w.Count(n)
	if n == 0 {
		numbers[item] = len(numbers) + 1
	}
	return n == 0
}

func readUse[T any](r *wire.Reader, items *[]T, read func() T) T {
	n := r.Below(uint64(len(*items) + 1))
	if n > 0 {
		return (*items)[n-1]
	}
	item := read()
	*items = append(*items, item)
	return item
}

func zigzag(n int32) uint64   { return uint64(uint32(n<<1 ^ n>>31)) }
func unzigzag(n uint64) int32 { return int32(n>>1) ^ -int32(n&1) }

// readSlot reads the distance from one slot of a leaf to a later one, which is at most last.
func readSlot(r *wire.Reader, from, last slot) slot { return from + slot(r.Below(uint64(last-from)+1)) }

func (l *leaf) lastSlot() slot { return slotOf(l.stored, leftSide) }

func decodePins(p part, leaves []*leaf) error {
	var values []*pinValue
	var data []unique.Handle[string]
	readValue := func() *pinValue {
		r := p[colPinFields]
		v := &pinValue{firstID: PinID(r.Fixed64()), added: firsts(r.Vector()), removed: firsts(r.Vector()), share: int32(r.Below(1 << 31))}
		kindAndSide := r.Below(128)
		v.kind, v.side = PinKind(kindAndSide>>1&31), Side(kindAndSide&1)
		if kindAndSide>>6 != 0 {
			v.sightings = readSightings(r)
		}
		v.data = readUse(r, &data, func() unique.Handle[string] { return unique.Make(p[colPinData].Text()) })
		return v
	}
	var index uint32
	for _, l := range leaves {
		l.pins.pins = make([]storedPin, p[colPinCounts].Below(uint64(len(p[colPinSlots].Rest())+1)))
		at, last := startSlot, l.lastSlot()
		for i := range l.pins.pins {
			at = readSlot(p[colPinSlots], at, last)
			index += uint32(unzigzag(p[colPinIndexes].Below(1 << 32)))
			l.pins.pins[i] = newStoredPin(at, index, readUse(p[colPinValues], &values, readValue))
		}
		l.pins.summarize()
	}
	return p.end()
}
