package text

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// modelPin names its character, which the model never purges.
type modelPin struct {
	Pin
	id       PinID
	char     *item // nil at the ends of the document
	ins, del []stamp
	data     []string // of each of ins
}

func (m *model) applyPins(e *Edit, me stamp, base []*item) {
	for _, u := range e.Unpins {
		p := m.pins[u.ID]
		if p != nil && anyIn(p.ins, e.Seen) && m.offsetOf(p, e.Base) == u.At {
			p.del = append(p.del, me)
		}
	}
	chars := slices.Clone(base)
	for _, p := range slices.Backward(e.Patches) {
		chars = slices.Delete(chars, p.At, p.At+p.Delete)
	}
	chars = append(chars, m.inserts[e.Key]...)
	slices.SortFunc(chars, func(x, y *item) int { return x.index - y.index })
	for i, pin := range e.Pins {
		id := PinIDOf(e.Key, i)
		if m.pins[id] == nil {
			m.pins[id] = &modelPin{Pin: pin, id: id}
		}
		p := m.pins[id]
		if k := pin.At - bit(pin.Side == Left); 0 <= k && k < len(chars) {
			p.char = chars[k]
		}
		p.ins, p.data = append(p.ins, me), append(p.data, pin.Data)
	}
}

// rank orders the sides of all characters.
func (m *model) rank(p *modelPin) int {
	if p.Side == Left {
		return 2*indexOr(p.char, -1) + 1
	}
	return 2 * indexOr(p.char, len(m.items))
}

// offsetOfRank counts the characters of a version that lie before a side.
func offsetOfRank(visible []*item, rank int) int {
	n, _ := slices.BinarySearchFunc(visible, rank, func(x *item, rank int) int { return 2*x.index - rank })
	return n
}

func (m *model) offsetOf(p *modelPin, v mesh.Vector) int {
	return offsetOfRank(m.visible(v), m.rank(p))
}

func (m *model) pinsAt(v mesh.Vector, from, to int, kinds PinKinds) (placed []PlacedPin) {
	visible := m.visible(v)
	inOrder := func(p, q *modelPin) int { return cmp.Or(m.rank(p)-m.rank(q), cmp.Compare(p.id, q.id)) }
	for _, p := range slices.SortedFunc(maps.Values(m.pins), inOrder) {
		var data []string
		for i := range p.ins {
			if anyIn(p.ins[i:i+1], v) {
				data = append(data, p.data[i])
			}
		}
		at := offsetOfRank(visible, m.rank(p))
		if len(data) > 0 && !anyIn(p.del, v) && kinds.Has(p.Kind) && from <= at && at <= to {
			placed = append(placed, PlacedPin{Pin{at, p.Side, p.Kind, slices.Min(data)}, p.id, p.char != nil && anyIn(p.char.del, v)})
		}
	}
	return placed
}

func (m *model) unchanged(base mesh.Vector, from, to int) bool {
	chars, now := m.visible(base), m.visible(m.version)
	chars = chars[from:min(to, len(chars))]
	if len(chars) == 0 {
		return true
	}
	start := slices.Index(now, chars[0])
	return start >= 0 && slices.Equal(chars, now[start:min(len(now), start+len(chars))])
}

// addPins gives some edits pins, and unpins: of pins that the base lacks too, and now and then at a wrong offset.
func (w *world) addPins(s mesh.Site, e *Edit) {
	m := w.sites[s].model
	if w.IntN(3) > 0 {
		return
	}
	if w.IntN(3) == 0 {
		e.Patches = nil
	}
	after, _ := patched(m.text(e.Base), e.Patches)
	length := len([]rune(after))
	for range w.pick(0, 1, 2, 9) {
		at := w.pick(0, length, w.IntN(length+1), w.IntN(length+1), w.IntN(min(length, 5)+1))
		e.Pins = append(e.Pins, Pin{at, Side(w.IntN(2)), PinKind(w.pick(4, 5, 31)), fmt.Sprint(w.IntN(3))})
	}
	for _, id := range slices.Sorted(maps.Keys(m.pins)) {
		if w.IntN(10) == 0 {
			e.Unpins = append(e.Unpins, Unpin{id, m.offsetOf(m.pins[id], e.Base) * w.pick(1, 1, 1, 0)})
		}
	}
}

// withOtherData returns a copy of an edit whose pins' data may differ.
func (w *world) withOtherData(e Edit) Edit {
	e.Pins = slices.Clone(e.Pins)
	for i := range e.Pins {
		e.Pins[i].Data = fmt.Sprint(w.IntN(3))
	}
	return e
}

func (w *world) checkNewestPins(s mesh.Site, e *Edit, change Change) {
	d, m := w.sites[s].doc, w.sites[s].model
	got, want := slices.Collect(d.Pins(m.version, 0, 1<<30, AllPinKinds)), m.pinsAt(m.version, 0, 1<<30, AllPinKinds)
	if !slices.Equal(got, want) {
		w.Fatalf("after %+v the pins are\n%v, want\n%v", e, got, want)
	}
	before := m.version
	before[e.Site]--
	changed := map[PinID]PinKind{}
	for _, p := range append(m.pinsAt(before, 0, 1<<30, AllPinKinds), want...) {
		if _, ok := changed[p.ID]; ok {
			delete(changed, p.ID)
		} else {
			changed[p.ID] = p.Kind
		}
	}
	if kinds := KindsOf(slices.Collect(maps.Values(changed))...); kinds&^change.PinKinds != 0 {
		w.Fatalf("%+v changed the kinds %b, and reported %b", e, kinds, change.PinKinds)
	}
}

// readPins checks a Doc's reads of a range, and returns the same check for a Frozen.
func (w *world) readPins(s mesh.Site, v mesh.Vector, from, to int) func(*Frozen) error {
	d, m := w.sites[s].doc, w.sites[s].model
	kinds := []PinKinds{AllPinKinds, KindsOf(4), KindsOf(5, 31)}[w.IntN(3)]
	want := m.pinsAt(v, from, to, kinds)
	if got := slices.Collect(d.Pins(v, from, to, kinds)); !slices.Equal(got, want) {
		w.Fatalf("Pins(%v, %d, %d) = %v, want %v", v, from, to, got, want)
	}
	for _, to := range []int{to, from + 2} {
		if got := d.Unchanged(v, from, to); got != m.unchanged(v, from, to) {
			w.Fatalf("Unchanged(%v, %d, %d) = %v", v, from, to, got)
		}
	}
	return func(f *Frozen) error {
		if got := slices.Collect(f.Pins(v, from, to, kinds)); !slices.Equal(got, want) {
			return fmt.Errorf("frozen Pins(%v, %d, %d) = %v, want %v", v, from, to, got, want)
		}
		return nil
	}
}
