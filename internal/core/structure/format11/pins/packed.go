package pins

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A text keeps equal data once, but pays some hundreds of bytes for each pin whose data is unlike any other's.
// Every mark and every item of an import is such a pin. So their data is moved into packs, which are a few
// large pins, and is found again by the pin's ID: one edit's pins have consecutive IDs.
//
// A pack is made of little-endian 32-bit numbers, and then the data:
//
//	how far its first pin's ID lies beyond its own | its count of pins | where each pin's data starts, and where the last ends
const packed = "\xff" // the data of a pin whose own is in a pack; no varint ends so

type pinPack struct {
	first text.PinID
	data  string
}

func (s pinPack) number(i int) int {
	return int(s.data[4*i]) | int(s.data[4*i+1])<<8 | int(s.data[4*i+2])<<16 | int(s.data[4*i+3])<<24
}

// unpacked is a text whose pins have their data back.
type unpacked struct {
	source
	packs pinPacks
}

// pinPacks are in the order of their IDs.
type pinPacks []pinPack

// source lets a Text be embedded, though it has a method of that name.
type source = Text

func unpack(t Text) Text { return unpacked{t, packsOf(t.Pins(0, 0, text.KindsOf(kindPack)))} }

func packsOf(pins iter.Seq[text.PlacedPin]) (packs pinPacks) {
	for pin := range pins {
		s := pinPack{data: pin.Data}
		s.first = pin.ID + text.PinID(s.number(0))
		packs = append(packs, s)
	}
	slices.SortFunc(packs, func(a, b pinPack) int { return cmp.Compare(a.first, b.first) })
	return packs
}

func (u unpacked) Pins(from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin] {
	return func(yield func(text.PlacedPin) bool) {
		for pin := range u.source.Pins(from, to, kinds) {
			if pin.Data == packed {
				pin.Data = u.packs.dataOf(pin.ID)
			}
			if !yield(pin) {
				return
			}
		}
	}
}

func (packs pinPacks) dataOf(id text.PinID) string {
	i := sort.Search(len(packs), func(i int) bool { return packs[i].first > id }) - 1
	if i < 0 || id-packs[i].first >= text.PinID(packs[i].number(1)) {
		return ""
	}
	s := packs[i]
	k, data := int(id-s.first), s.data[4*(3+s.number(1)):]
	return data[s.number(2+k):s.number(3+k)]
}
