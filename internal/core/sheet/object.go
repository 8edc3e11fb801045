package sheet

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// State says whether an object has a place, and whether anyone should check that. Of concurrent places, the greatest wins.
type State uint8

const (
	Gone   State = iota // removed by a person who could see it, or never there
	Loose               // in no place, and listed
	Unsure              // in a place, and listed
	Firm
)

func (s State) String() string { return [...]string{"gone", "loose", "unsure", "firm"}[s] }

// IsPlaced reports whether an object in this state is in the text.
func (s State) IsPlaced() bool { return s >= Unsure }

// Place is where an object is. Without one, only State and By count.
type Place struct {
	State State
	At    int
	// Side names the character that it stays with. Nothing is to the Left of offset 0, but the text's end is a character.
	Side text.Side
	// Order ranks those on one side of one character.
	Order int
	// By is the ID of the edit that left it Unsure or Loose.
	By string
}

// Char is the offset of the character that it stays with.
func (p Place) Char() int {
	if p.Side == text.Left {
		return p.At - 1
	}
	return p.At
}

// Object is a thing of no width.
type Object struct {
	ID ID
	Place
}

func (o Object) write(w *wire.Writer) {
	w.Text(string(o.ID))
	w.Byte(byte(o.State))
	w.Count(o.At)
	w.Byte(byte(o.Side))
	w.Int(int64(o.Order))
	w.Text(o.By)
}

func readObject(r *wire.Reader) Object {
	return Object{ID(r.Text()), Place{State(r.Below(uint64(Firm) + 1)), int(r.Below(math.MaxInt32)), text.Side(r.Below(2)), int(r.Int()), r.Text()}}
}

// InTextOrder compares two objects that are placed.
func InTextOrder(a, b Object) int {
	return cmp.Or(a.At-b.At, int(a.Side)-int(b.Side), cmp.Compare(a.Order, b.Order), cmp.Compare(a.ID, b.ID))
}

// PinKind is that of the pins which keep objects beside their characters.
const PinKind text.PinKind = 1

// placement is the value of an object's register. One that IsPlaced has a pin, which holds the object's ID and the same token.
type placement struct {
	state State
	order int
	token uint64
	by    string
	// isChosen beats a rival of the same state. Only format 13 has it: see Plan.ChoosePlaces.
	isChosen bool
}

func (p placement) encode() string {
	var w wire.Writer
	w.Byte(byte(p.state))
	w.Int(int64(p.order))
	w.Uint(p.token)
	w.Text(p.by)
	if p.isChosen {
		w.Bool(true)
	}
	return string(w)
}

func decodePlacement(value string) placement {
	r := wire.NewReader([]byte(value))
	return placement{State(r.Below(uint64(Firm) + 1)), int(r.Int()), r.Uint(), r.Text(), len(r.Rest()) > 0}
}

// pinName tells one placement of an object from its rivals.
type pinName struct {
	id    ID
	token uint64
}

func (n pinName) encode() string {
	var w wire.Writer
	w.Text(string(n.id))
	w.Uint(n.token)
	return string(w)
}

// decodePinName copies nothing, since a view decodes all of a document's. An ID's length takes one byte.
func decodePinName(data string) pinName {
	if data == "" || int(data[0]) >= len(data) {
		return pinName{}
	}
	end := 1 + int(data[0])
	token, _ := binary.Uvarint([]byte(data[end:]))
	return pinName{ID(data[1:end]), token}
}

// pinIndex has the pins that have been read so far, so that work on a short range need not read the rest.
type pinIndex struct {
	pins    []text.PlacedPin
	byName  map[uint64]int // by its hash, which is several times quicker for a whole document's
	isWhole bool

	last     int // the offset at which pins were last read or added
	searches int // around such an offset
}

// An object that a plan has just placed, or the rival place of one in the range that is being read, is nearly always close by.
// So the first few pins that are not known are sought within so many characters, before all the pins are read.
const nearbyChars, mostNearbySearches = 8 << 10, 8

func (n pinName) hash() uint64 { return n.token ^ xxhash.Sum64String(string(n.id)) }

// readPins returns a range's pins, and remembers where they are.
func (s *Sheet) readPins(from, to int) []text.PlacedPin {
	if from <= 0 && to >= s.Len() {
		s.readAllPins()
		return s.pins.pins
	}
	s.pins.last = (from + to) / 2
	pins := slices.Collect(s.source.Pins(from, to))
	for _, pin := range pins {
		if s.pins.byName == nil {
			s.pins.byName = map[uint64]int{}
		}
		hash := decodePinName(pin.Data).hash()
		if _, isKnown := s.pins.byName[hash]; !isKnown {
			s.pins.byName[hash], s.pins.pins = len(s.pins.pins), append(s.pins.pins, pin)
		}
	}
	return pins
}

func (s *Sheet) readAllPins() {
	if s.pins.isWhole {
		return
	}
	all := Collect(s.source.Pins(0, s.Len()))
	s.pins = pinIndex{pins: all, byName: make(map[uint64]int, len(all)), isWhole: true}
	for i, pin := range all {
		s.pins.byName[decodePinName(pin.Data).hash()] = i
	}
}

func (s *Sheet) findPin(name pinName) (pin text.PlacedPin, found bool) {
	i, found := s.pins.byName[name.hash()]
	if last := s.pins.last; !found && !s.pins.isWhole && s.pins.searches < mostNearbySearches {
		s.pins.searches++
		s.readPins(max(0, last-nearbyChars), min(s.Len(), last+nearbyChars))
		i, found = s.pins.byName[name.hash()]
	}
	if !found {
		s.readAllPins()
		i, found = s.pins.byName[name.hash()]
	}
	if found {
		pin = s.pins.pins[i]
	}
	return pin, found
}

// Place returns an object's. That may go through all the document's objects, unless Objects has returned this one.
func (s *Sheet) Place(id ID) Place {
	place, _ := s.choosePlace(id, s.source.Heads(placePrefix+string(id)))
	return place
}

// choosePlace decides among concurrent placements, and returns the winner's token too.
// One whose character has been deleted, by an edit that did not know of it, is Loose.
func (s *Sheet) choosePlace(id ID, heads []text.Head) (best Place, token uint64) {
	isChosen := false
	for i, head := range heads {
		if head.Strength == text.Converting && heads[0].Strength != text.Converting {
			break // It says only where the object was before any other.
		}
		p := decodePlacement(head.Value)
		beats := func(state State) bool {
			return i == 0 || state > best.State || state == best.State && p.isChosen && !isChosen
		}
		if !beats(p.state) {
			continue // Its pin may be anywhere, and need not be sought.
		}
		place := Place{State: p.state, By: p.by}
		if p.state.IsPlaced() {
			if pin, found := s.findPin(pinName{id, p.token}); found && !pin.Dead {
				place.At, place.Side, place.Order = pin.At, pin.Side, p.order
			} else {
				place.State = Loose
			}
		}
		if place.State == Firm || place.State == Gone {
			place.By = ""
		}
		if beats(place.State) {
			best, token, isChosen = place, p.token, p.isChosen
		}
	}
	return best, token
}

// Objects returns those that are placed at the offsets from to to, both included, in the text's order.
func (s *Sheet) Objects(from, to int) (objects []Object) {
	pins := s.readPins(from, to)
	objects = slices.Grow(objects, len(pins))
	for _, pin := range pins {
		name := decodePinName(pin.Data)
		heads := s.source.Heads(placePrefix + string(name.id))
		if pin.Dead || len(heads) == 1 && decodePlacement(heads[0].Value).token != name.token {
			continue // It marks a former place. The present one may be anywhere.
		}
		if place, token := s.choosePlace(name.id, heads); place.State.IsPlaced() && token == name.token {
			objects = append(objects, Object{name.id, place})
		}
	}
	slices.SortFunc(objects, InTextOrder)
	return objects
}

// ObjectsOn returns those that stay with the characters [from, to).
func (s *Sheet) ObjectsOn(from, to int) []Object {
	if from >= to {
		return nil
	}
	return slices.DeleteFunc(s.Objects(from, to), func(o Object) bool { return o.Char() < from || o.Char() >= to })
}

// AllObjects returns every object that is not Gone, in the order of their IDs.
func (s *Sheet) AllObjects() (objects []Object) {
	for key, heads := range s.source.Registers(placePrefix) {
		id := ID(key[len(placePrefix):])
		if place, _ := s.choosePlace(id, heads); place.State != Gone {
			objects = append(objects, Object{id, place})
		}
	}
	return objects
}

// Content is what an object is: its kind, and for a note or hidden words the slice that it holds. It outlasts the object's place.
func (s *Sheet) Content(id ID) Props {
	return Props(valueOf(s.source.Heads(contentPrefix + string(id))))
}

// RivalContents are those that concurrent edits gave an object, and that Content does not show. They stay until it is set again.
func (s *Sheet) RivalContents(id ID) (rivals []Props) {
	heads := s.source.Heads(contentPrefix + string(id))
	for _, head := range heads {
		if content := Props(head.Value); head.Strength != text.Converting && head.Value != valueOf(heads) && !slices.Contains(rivals, content) {
			rivals = append(rivals, content)
		}
	}
	return rivals
}
