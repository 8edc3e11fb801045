package pins

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// An anchor is the place of a boundary or an item.
//
// A hard anchor is one pin, which stays with the character before it: whatever is inserted there comes after it.
// A soft anchor lets inserted words come before it, unless they replace the character that follows.
// One pin cannot tell those two cases apart, so it has two: its data stays with the character after it, and a
// fallback with the character before. Once the character after has been deleted, the anchor is at its fallback.
// Either sort is at its stand-in, if it has one: see standin.go.
type anchor struct {
	group stamp // a layer; 0 for the base layer, and for items that are not copies
	// index orders the anchors of a group. The base layer's all have 0, and keep the text's own order:
	// a text stores equal data once, so its many boundaries then take little memory.
	index int
	at    int
	// paused is where it does not hold, although that is after at: see pause.go.
	paused stretches
	isSoft bool
	data   fields
	pins   anchorPins
}

// anchorPins has an anchor's own pin, and its fallback if it has one.
type anchorPins struct {
	own, fallback text.Unpin
	isSoft        bool
}

// anchors returns those in some whole paragraphs, by group and index. Within a group their offsets never go back.
func (d *Document) anchors(from, to int, kinds text.PinKinds) []anchor {
	anchors := d.readAnchors(from, to, kinds)
	for i := 1; i < len(anchors); i++ {
		if anchors[i-1].group == anchors[i].group {
			anchors[i].at = max(anchors[i].at, anchors[i-1].at)
			anchors[i].paused = anchors[i].paused.with(anchors[i-1].paused).within(anchors[i].at, endless)
		}
	}
	return anchors
}

// readAnchors gives each the offset that its own pins and its stand-in say.
func (d *Document) readAnchors(from, to int, kinds text.PinKinds) (anchors []anchor) {
	fallbacks := map[text.PinID]int{} // whose anchors have yet to come
	for pin := range d.text.Pins(from, to, kinds) {
		if pin.Data == "" {
			fallbacks[pin.ID] = pin.At
			continue
		}
		data := fields(pin.Data)
		a := anchor{group: stamp(data.uint()), index: data.int(), at: pin.At, isSoft: pin.Side == text.Right}
		a.data, a.pins.own = data, text.Unpin{ID: pin.ID, At: pin.At}
		if pin.Side == text.Right {
			a.pins.fallback.ID = pin.ID - 1
			a.pins.fallback.At, a.pins.isSoft = fallbacks[pin.ID-1]
			delete(fallbacks, pin.ID-1)
		}
		resumes := a.at
		if pin.Side == text.Right && pin.Dead {
			resumes = a.pins.fallback.At
			// Paragraphs that were inserted between the two pins do not take the anchor with them.
			a.at = max(a.pins.fallback.At, d.paragraphAt(a.at).From)
		}
		if at, found := d.allStandIns()[nameOf(pin)]; found {
			a.at, a.paused = at, d.pauses[pin.ID].within(at, resumes)
		}
		anchors = append(anchors, a)
	}
	byName := func(a, b anchor) int { return cmp.Or(cmp.Compare(a.group, b.group), a.index-b.index) }
	if !slices.IsSortedFunc(anchors, byName) {
		slices.SortStableFunc(anchors, byName)
	}
	return anchors
}
