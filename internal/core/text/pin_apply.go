package text

import (
	"cmp"
	"slices"
	"unicode/utf8"
	"unique"
)

// pinsFit reports whether an edit's pins lie within its texts. Its patches must fit the given length.
func pinsFit(e *Edit, length int) bool {
	return !slices.ContainsFunc(e.Unpins, strayUnpin(length)) && (len(e.Pins) == 0 || !slices.ContainsFunc(e.Pins, e.strayPin(length)))
}

// DropStrayPins removes the pins and unpins that lie outside an edit's texts, given the length of its base.
// One of those would keep the whole edit from applying.
func (e *Edit) DropStrayPins(length int) {
	e.Pins, e.Unpins = slices.DeleteFunc(e.Pins, e.strayPin(length)), slices.DeleteFunc(e.Unpins, strayUnpin(length))
}

func strayUnpin(length int) func(Unpin) bool {
	return func(u Unpin) bool { return u.At < 0 || u.At > length }
}

func (e *Edit) strayPin(length int) func(Pin) bool {
	for _, p := range e.Patches {
		length += utf8.RuneCountInString(p.Insert) - p.Delete
	}
	return func(p Pin) bool { return p.At < 0 || p.At > length || p.Side > Right || !AllPinKinds.Has(p.Kind) }
}

// removePins removes the pins that lie where the edit says, and that its site had seen.
// Any other verdict could differ between sites.
func (m *merge) removePins() {
	unpins := slices.SortedFunc(slices.Values(m.edit.Unpins), func(a, b Unpin) int { return cmp.Compare(a.At, b.At) })
	wanted := &unpinSet{all: make(map[Unpin]bool, len(unpins))}
	for _, u := range unpins {
		wanted.all[u], *wanted.mayHave(lowBitsOf(u.ID)) = true, true
	}
	var next address // the leaves before it have been searched
	for _, u := range slices.CompactFunc(unpins, func(a, b Unpin) bool { return a.At == b.At }) {
		for a, start := range m.addressesAround(&m.base, u.At, u.At) {
			if !a.before(next) {
				m.removePinsOfLeaf(a, start, wanted)
				next = m.following(a)
			}
		}
	}
}

// unpinSet is an edit's Unpins.
type unpinSet struct {
	all    map[Unpin]bool
	filter [1 << 10]bool // by the lowest bits of their IDs
}

func (s *unpinSet) mayHave(t pinTag) *bool { return &s.filter[t%pinTag(len(s.filter))] }

func (m *merge) removePinsOfLeaf(a address, start int, wanted *unpinSet) {
	if len(m.leafAt(a).pins.pins) == 0 {
		return
	}
	l, site := m.ownLeaf(a), m.edit.Site
	slots, pins := m.readSlots(l, &m.base, start), l.pins.pins
	for first, end := 0, 0; first < len(pins); first = end {
		p, seen := pins[first], false
		if !*wanted.mayHave(p.tag) {
			end = first + 1
			continue
		}
		for end = first; end < len(pins) && pins[end].id() == p.id(); end++ { // its copies
			seen = seen || pins[end].added.anyIn(m.seen.vector)
		}
		at, _ := slots.read(p.slot)
		if seen && wanted.all[Unpin{p.id(), at}] && !p.removed.anyIn(m.seen.vector) {
			for i := first; i < end; i++ {
				l.pins.remove(i, site, m.version[site])
			}
			m.change.PinKinds |= 1 << p.kind
		}
	}
	l.pins.recountStanding()
}

// addPins ties each of the edit's pins to a character. The patches must have been merged.
func (m *merge) addPins() {
	pins := m.newPins()
	finder := m.newCharFinder()
	var leaf address
	first := 0 // of the pins that go in that leaf
	for i := range pins {
		a, char := finder.find(pins[i].slot.char())
		if a != leaf && i > first {
			m.ownLeaf(leaf).pins.add(pins[first:i])
			first = i
		}
		leaf, pins[i].slot = a, slotOf(char, pins[i].slot.part())
	}
	m.ownLeaf(leaf).pins.add(pins[first:])
	m.pinKinds |= m.change.PinKinds
}

// newPins returns the edit's pins in order, with slots that count the characters of the author's text.
func (m *merge) newPins() []storedPin {
	e := m.edit
	pins := make([]storedPin, len(e.Pins))
	values := map[Pin]*pinValue{}
	for i, p := range e.Pins {
		at := slotOf(p.At, leftSide)
		if p.Side == Left {
			at = slotOf(p.At-1, rightSide)
		}
		p.At = 0
		value := values[p]
		if value == nil {
			value = &pinValue{firstID: PinIDOf(e.Key, 0), data: unique.Make(p.Data), kind: p.Kind, side: p.Side, sightings: newSightings(e, p)}
			value.added[e.Site] = m.version[e.Site]
			values[p] = value
			m.change.PinKinds |= 1 << p.Kind
		}
		value.share++ // For now it counts the pins.
		pins[i] = newStoredPin(at, uint32(i), value)
	}
	for p, value := range values {
		value.share = 1 + int32(bytesPerPinValue+len(p.Data)+value.sightings.weight())/value.share
	}
	slices.SortFunc(pins, comparePins)
	return pins
}
