package text

// PinID names a pin. Copies of an edit make pins with the same IDs.
type PinID uint64

// PinIDOf names the pin at an index of an edit's Pins. The IDs of one edit's pins are consecutive.
func PinIDOf(key uint64, index int) PinID {
	// Keys that are close together must not give IDs that are. This is the finalizer of SplitMix64.
	key = (key ^ key>>30) * 0xbf58476d1ce4e5b9
	key = (key ^ key>>27) * 0x94d049bb133111eb
	return PinID(key^key>>31) + PinID(index)
}

// IsOfEdit reports whether a pin is among those of an edit, given the ID of its first.
func (id PinID) IsOfEdit(first PinID) bool { return id-first <= tagIDMask }

// PinKind says what a pin is for. It is below 32: kind 1 belongs to package sheet,
// 2 and 4 to 15 to review, and 16 to 31 to package structure. No edit may add the others.
type PinKind uint8

// PinKinds is a set of kinds.
type PinKinds uint32

// AllPinKinds has every kind that an edit may add.
const AllPinKinds = ^PinKinds(0)&^(1<<4-1) | 1<<1 | 1<<2

// KindsOf returns the set of some kinds.
func KindsOf(kinds ...PinKind) (set PinKinds) {
	for _, k := range kinds {
		set |= 1 << k
	}
	return set
}

// Has reports whether a kind is in the set.
func (s PinKinds) Has(k PinKind) bool { return s>>k&1 != 0 }

// Side says which of its two neighbours a pin stays with.
type Side uint8

const (
	// Left stays with the character before the pin, or the document's start. Later inserts at its offset go after it.
	Left Side = iota
	// Right stays with the character after the pin, or the document's end. Later inserts at its offset go before it.
	Right
)

// Pin is an element of the text that has no width and never changes. Deleting text does not remove it.
type Pin struct {
	// At is an offset in the text that the author has after the edit: Base with Patches applied.
	At   int
	Side Side
	Kind PinKind
	// Data means nothing to this package. If copies of an edit differ in it, the least is kept.
	Data string
}

// Unpin removes a pin. The pin is in the edit's Seen, but need not be in its Base.
// Removing a pin that is gone does nothing.
type Unpin struct {
	ID PinID
	At int // where the pin lies in the text at Base
}

// PlacedPin is a pin as some version has it. At is an offset in that version's text.
type PlacedPin struct {
	Pin
	ID   PinID
	Dead bool // the character that it stays with has been deleted
}
