package sheet

import (
	"slices"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Difference is what turns a plan's base into the plan.
type Difference struct {
	// Patches do not touch. A caller that began with patches of its own may keep those, since the rest fits them too.
	Patches []text.Patch
	Pins    []text.Pin
	Unpins  []text.Unpin
	Values  *text.Values // nil if there are none
}

// Into fills in an edit's patches and values, and adds to its pins.
func (d Difference) Into(e *text.Edit) {
	e.Patches, e.Values = d.Patches, d.Values
	e.Pins, e.Unpins = append(e.Pins, d.Pins...), append(e.Unpins, d.Unpins...)
}

// Emit is the only code that makes an edit of structure. It leaves out whatever the plan has changed and changed back.
func (p *Plan) Emit(strength text.Strength) Difference {
	var d Difference
	values := text.Values{Strength: strength, Paints: p.paints(strength)}
	d.Patches, values.Looks = p.patches()
	moved := p.movedObjects()
	p.draft.writes.Ascend(func(w text.Write) bool {
		if id, isPlace := strings.CutPrefix(w.Key, placePrefix); isPlace {
			if object, hasMoved := moved[ID(id)]; hasMoved {
				is := decodePlacement(w.Value)
				is.isChosen = p.choosesPlaces && strength == text.Editing && is.state == Firm && !object.isOnNew
				values.Writes = append(values.Writes, text.Write{Key: w.Key, Value: is.encode()})
				p.repin(&d, object.Object, is)
			}
		} else if !p.baseHas(w) {
			values.Writes = append(values.Writes, w)
		}
		return true
	})
	for _, id := range p.held {
		key := placePrefix + string(id)
		place, token := p.Base().choosePlace(id, p.Base().source.Heads(key))
		if _, hasMoved := moved[id]; !hasMoved && place.State != Gone {
			values.Writes = append(values.Writes, text.Write{Key: key, Value: placement{place.State, place.Order, token, place.By, false}.encode()})
		}
	}
	if len(values.Looks)+len(values.Paints)+len(values.Writes) > 0 {
		d.Values = &values
	}
	return d
}

// Patches are those that Emit would give.
func (p *Plan) Patches() []text.Patch {
	patches, _ := p.patches()
	return patches
}

func (p *Plan) patches() (patches []text.Patch, looks []text.Run) {
	var insert strings.Builder
	next := 0 // the first character of the base that has been neither kept nor deleted
	keepFrom := func(base int) {
		if base > next || insert.Len() > 0 {
			patches = append(patches, text.Patch{At: next, Delete: base - next, Insert: insert.String()})
			insert.Reset()
		}
	}
	for _, x := range p.draft.pieces.within(0, p.Len()) {
		if x.base == isNew {
			insert.WriteString(x.words)
			looks = appendRun(looks, text.Run{Length: x.length, Look: x.look})
		} else {
			keepFrom(x.base)
			next = x.base + x.length
		}
	}
	keepFrom(p.Base().Len())
	if last := len(looks) - 1; last >= 0 && looks[last].Look == "" {
		looks = looks[:last]
	}
	return patches, looks
}

func (p *Plan) paints(strength text.Strength) (paints []text.Paint) {
	latest := map[string]int{} // by key, the index of its last paint
	for _, x := range p.draft.pieces.within(0, p.Len()) {
		for key, value := range x.paints.All() {
			value = value[len(isSet):]
			if i, found := latest[key]; found && paints[i].To == x.base && paints[i].Value == value {
				paints[i].To += x.length
				continue
			}
			latest[key] = len(paints)
			reaches := strength == text.Editing && (unicode.IsLetter(rune(key[0])) || key == spreadKey)
			paints = append(paints, text.Paint{From: x.base, To: x.base + x.length, Key: key, Value: value, Reaches: reaches})
		}
	}
	return slices.DeleteFunc(paints, func(paint text.Paint) bool {
		for run := range p.Base().source.Runs(paint.From, paint.To) {
			if run.Look.Get(paint.Key) != paint.Value {
				return false
			}
		}
		return true
	})
}

// baseHas is false of a register with rivals, since the write settles those.
func (p *Plan) baseHas(w text.Write) bool {
	heads := p.Base().source.Heads(w.Key)
	return len(heads) <= 1 && valueOf(heads) == w.Value
}

type movedObject struct {
	Object
	isOnNew bool // its character is one that the plan inserts
}

// movedObjects returns the objects whose places differ from those in the base.
func (p *Plan) movedObjects() map[ID]movedObject {
	type pinned struct {
		text.Pin
		baseChar int
	}
	pins := map[pinName]pinned{}
	note := func(own []text.Pin, start, base int) {
		for _, pin := range own {
			baseChar := isNew
			if base != isNew {
				baseChar = base + charOf(pin)
			}
			pin.At += start
			pins[decodePinName(pin.Data)] = pinned{pin, baseChar}
		}
	}
	for start, x := range p.draft.pieces.within(0, p.Len()) {
		note(x.pins, start, x.base)
	}
	note(p.draft.endPins, p.Len(), p.Base().Len())

	moved := map[ID]movedObject{}
	p.draft.writes.AscendGreaterOrEqual(text.Write{Key: placePrefix}, func(w text.Write) bool {
		name, isPlace := strings.CutPrefix(w.Key, placePrefix)
		if !isPlace {
			return false
		}
		id, is := ID(name), decodePlacement(w.Value)
		was, pin := p.Base().Place(id), pins[pinName{id, is.token}]
		sameSpot := !is.state.IsPlaced() || was.Char() == pin.baseChar && was.Side == pin.Side && was.Order == is.order
		if was.State != is.state || !sameSpot || is.state != Firm && was.By != is.by {
			moved[id] = movedObject{Object{id, Place{State: is.state, At: pin.At, Side: pin.Side}}, pin.baseChar == isNew}
		}
		return true
	})
	return moved
}

// repin removes the pins of all the places that an object has in the base, and adds that of its new one.
func (p *Plan) repin(d *Difference, object Object, is placement) {
	for _, head := range p.Base().source.Heads(placePrefix + string(object.ID)) {
		if was := decodePlacement(head.Value); was.state.IsPlaced() {
			if pin, found := p.Base().findPin(pinName{object.ID, was.token}); found {
				d.Unpins = append(d.Unpins, text.Unpin{ID: pin.ID, At: pin.At})
			}
		}
	}
	if is.state.IsPlaced() {
		d.Pins = append(d.Pins, text.Pin{At: object.At, Side: object.Side, Kind: PinKind, Data: pinName{object.ID, is.token}.encode()})
	}
}
