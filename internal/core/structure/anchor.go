package structure

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// An anchor is the place of a boundary or an item.
//
// A hard anchor is one pin, which stays with the character before it: whatever is inserted there comes after it.
// A soft anchor lets inserted words come before it, unless they replace the character that follows.
// One pin cannot tell those two cases apart, so it has two: its data stays with the character after it, and a
// fallback with the character before. Once the character after has been deleted, the anchor is at its fallback.
type anchor struct {
	group stamp // a layer; 0 for the base layer and for items
	index int   // orders the anchors of a group
	at    int
	data  fields
	pins  []text.Unpin
}

func appendAnchor(pins []text.Pin, kind text.PinKind, a anchor, soft bool) []text.Pin {
	var name wire.Writer
	name.Uint(uint64(a.group))
	name.Count(a.index)
	whole := text.Pin{At: a.at, Side: text.Left, Kind: kind, Data: string(name) + string(a.data)}
	if !soft {
		return append(pins, whole)
	}
	whole.Side = text.Right
	return append(pins, text.Pin{At: a.at, Side: text.Left, Kind: kind, Data: string(name)}, whole)
}

// anchors returns those in some whole paragraphs, by group and index. Within a group their offsets never go back.
func (d *Document) anchors(from, to int, kinds text.PinKinds) []anchor {
	type half struct {
		anchor
		fallsBack bool
	}
	var halves []half
	for pin := range d.text.Pins(from, to, kinds) {
		data := fields(pin.Data)
		a := anchor{group: stamp(data.uint()), index: data.int(), at: pin.At, pins: []text.Unpin{{ID: pin.ID, At: pin.At}}}
		a.data = data
		halves = append(halves, half{a, pin.Dead && pin.Side == text.Right})
	}
	slices.SortFunc(halves, func(a, b half) int {
		return cmp.Or(cmp.Compare(a.group, b.group), a.index-b.index, len(a.data)-len(b.data))
	})
	anchors := make([]anchor, 0, len(halves)/2+1)
	for i, h := range halves {
		if h.data == "" {
			continue
		}
		fallback := 0
		if i > 0 && halves[i-1].group == h.group && halves[i-1].index == h.index {
			fallback = halves[i-1].at
			h.pins = append(h.pins, halves[i-1].pins...)
		}
		if h.fallsBack {
			// Paragraphs that were inserted between the two pins do not take the anchor with them.
			h.at = max(fallback, d.paragraphAt(h.at).From)
		}
		if k := len(anchors) - 1; k >= 0 && anchors[k].group == h.group {
			h.at = max(h.at, anchors[k].at)
		}
		anchors = append(anchors, h.anchor)
	}
	return anchors
}
