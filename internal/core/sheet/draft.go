package sheet

import (
	"iter"
	"strings"

	"github.com/google/btree"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// draft is the Source of a plan: its base, as seen through the changes so far.
type draft struct {
	base    *Sheet
	pieces  pieces
	endPins []text.Pin // those that the plan has given to the text's end
	writes  *btree.BTreeG[text.Write]
}

func newDraft(base *Sheet) *draft {
	const degree = 16
	d := &draft{base: base, writes: btree.NewG(degree, func(a, b text.Write) bool { return a.Key < b.Key })}
	push(&d.pieces.left, piece{length: base.Len()})
	return d
}

func (d *draft) Len() int { return d.pieces.length() }

func (d *draft) Text(from, to int) string {
	var out strings.Builder
	length := max(0, min(to, d.Len())-max(from, 0))
	out.Grow(length + length/32) // Most texts have a few characters of several bytes.
	for start, x := range d.pieces.within(from, to) {
		first, end := max(from-start, 0), min(to-start, x.length)
		if x.base != isNew {
			out.WriteString(d.base.Text(x.base+first, x.base+end))
			continue
		}
		_, words := CutRunes(x.words, first)
		if end < x.length {
			words, _ = CutRunes(words, end-first)
		}
		out.WriteString(words)
	}
	return out.String()
}

func (d *draft) Runs(from, to int) iter.Seq[text.Run] {
	return func(yield func(text.Run) bool) {
		for start, x := range d.pieces.within(from, to) {
			first, end := max(from-start, 0), min(to-start, x.length)
			if x.base == isNew {
				if !yield(text.Run{Length: end - first, Look: x.look}) {
					return
				}
				continue
			}
			for run := range d.base.source.Runs(x.base+first, x.base+end) {
				if !yield(text.Run{Length: run.Length, Look: x.painted(run.Look)}) {
					return
				}
			}
		}
	}
}

// Pins leaves out those whose characters have been deleted.
func (d *draft) Pins(from, to int) iter.Seq[text.PlacedPin] {
	return func(yield func(text.PlacedPin) bool) {
		var pins []text.PlacedPin
		for start, x := range d.pieces.within(from-1, to+1) {
			if x.base != isNew {
				pins = d.appendBasePins(pins, x.base+max(from-1-start, 0), x.base+min(to+1-start, x.length), start-x.base)
			}
			pins = appendOwnPins(pins, x.pins, start)
		}
		if length, baseLength := d.Len(), d.base.Len(); to >= length {
			pins = appendOwnPins(d.appendBasePins(pins, baseLength, baseLength+1, length-baseLength), d.endPins, length)
		}
		for _, pin := range pins {
			if from <= pin.At && pin.At <= to && !yield(pin) {
				return
			}
		}
	}
}

// appendBasePins adds those on the base's characters [from, to), and moves them by shift.
func (d *draft) appendBasePins(pins []text.PlacedPin, from, to, shift int) []text.PlacedPin {
	for _, pin := range d.base.readPins(from, to) {
		if !pin.Dead && from <= charOf(pin.Pin) && charOf(pin.Pin) < to {
			pin.At += shift
			pins = Append(pins, pin)
		}
	}
	return pins
}

func appendOwnPins(pins []text.PlacedPin, own []text.Pin, start int) []text.PlacedPin {
	for _, pin := range own {
		pin.At += start
		pins = Append(pins, text.PlacedPin{Pin: pin})
	}
	return pins
}

func (d *draft) Heads(key string) []text.Head {
	if w, found := d.writes.Get(text.Write{Key: key}); found {
		return headsOf(w)
	}
	return d.base.source.Heads(key)
}

func headsOf(w text.Write) []text.Head {
	if w.Value == "" {
		return nil
	}
	return []text.Head{{Value: w.Value}}
}

func (d *draft) Registers(prefix string) iter.Seq2[string, []text.Head] {
	return func(yield func(string, []text.Head) bool) {
		var own []text.Write
		d.writes.AscendGreaterOrEqual(text.Write{Key: prefix}, func(w text.Write) bool {
			if strings.HasPrefix(w.Key, prefix) {
				own = append(own, w)
			}
			return strings.HasPrefix(w.Key, prefix)
		})
		yieldOwn := func() bool {
			w := own[0]
			own = own[1:]
			return w.Value == "" || yield(w.Key, headsOf(w))
		}
		for key, heads := range d.base.source.Registers(prefix) {
			isReplaced := false
			for len(own) > 0 && own[0].Key <= key {
				if isReplaced = own[0].Key == key; !yieldOwn() {
					return
				}
			}
			if !isReplaced && !yield(key, heads) {
				return
			}
		}
		for len(own) > 0 && yieldOwn() {
		}
	}
}

func (d *draft) write(key, value string) {
	d.writes.ReplaceOrInsert(text.Write{Key: key, Value: value})
}

// paint sets a key of any kind.
func (d *draft) paint(from, to int, key, value string) {
	d.pieces.update(from, to, func(x *piece) {
		if x.base == isNew {
			x.look = x.look.With(key, value)
		} else {
			x.paints = x.paints.With(key, isSet+value)
		}
	})
}

func (d *draft) addPin(pin text.Pin) {
	char := charOf(pin)
	if pin.At -= char; char == d.Len() {
		d.endPins = append(d.endPins, pin)
		return
	}
	d.pieces.update(char, char+1, func(x *piece) { x.pins = append(x.pins, pin) })
}
