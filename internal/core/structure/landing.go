package structure

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Gone is the landing of an object that goes with the words around it.
const Gone = -1

// Landings says where a patch would leave some items that lie in or at what it deletes: after how many of its new characters.
func (d *Document) Landings(p text.Patch, items []Item) (landings []int) {
	handedOn, cut := d.handoverBy(p)
	length, leftBehind := utf8.RuneCountInString(p.Insert), d.paragraphLeftBy(p)
	for _, it := range items {
		at, found := handedOn[text.PinID(it.name)]
		if !found && (it.At > p.At || d.isBehindNewWords(it)) {
			at = length
		}
		if leftBehind != nil && at == length {
			if deleted, struck := d.allFates().of(it.source, leftBehind); struck || deleted && length == 0 {
				at = Gone
			} else if deleted {
				at--
			}
		}
		if cut.has(it.name) && canBeCut(it.Type()) {
			at = Gone
		}
		landings = append(landings, at)
	}
	// A comment's anchor is not copied with the items around it. It must not take their words away from them.
	next := length
	for i, at := range slices.Backward(landings) {
		if at != Gone && !IsObject(items[i].Type()) {
			landings[i] = min(at, next)
		} else if at != Gone {
			next = at
		}
	}
	return landings
}

// allFates reads them once, since an export asks for the landings of many patches.
func (d *Document) allFates() *fates {
	if d.fates == nil {
		read := d.readFates()
		d.fates = &read
	}
	return d.fates
}

// isBehindNewWords reports whether the words that replace those after an item come before it. They do if the character that it stayed with is gone.
func (d *Document) isBehindNewWords(it Item) bool {
	_, hasStandIn := d.allStandIns()[text.PinID(it.name)]
	for pin := range d.text.Pins(it.At, it.At, itemKinds|text.KindsOf(kindStandIn)) {
		isOwn := pin.ID == it.pins.own.ID || it.pins.isSoft && pin.ID == it.pins.fallback.ID
		if hasStandIn {
			isOwn = standsForItems(pin) && slices.Contains(idsOf(pin), text.PinID(it.name))
		}
		if isOwn && pin.Side == text.Left {
			return pin.Dead
		}
	}
	return false
}

// paragraphLeftBy gives the one that would begin where a patch's words end, if any. It knows only what would lie deleted at its start.
func (d *Document) paragraphLeftBy(p text.Patch) *Paragraph {
	if !strings.HasSuffix(p.Insert, "\n") && (p.Insert != "" || d.paragraphAt(p.At).From < p.At) {
		return nil
	}
	var left Paragraph
	for pin := range d.text.Pins(p.At, p.At+p.Delete, text.KindsOf(kindMark)) {
		if pin.Dead || pin.At < p.At+p.Delete {
			left.deleted = append(left.deleted, decodeMark(fields(pin.Data)).source)
		}
	}
	slices.Sort(left.deleted)
	return &left
}

// handoverBy reads the pins that Complete would add to a patch: the stand-ins' and the copies' offsets in its words, and the items that it would cut.
func (d *Document) handoverBy(p text.Patch) (handedOn map[text.PinID]int, cut spans) {
	k := keeper{text: d.text, doc: d}
	k.handOnItems(p, 0, false)
	if s := (striker{source: d.text, doc: d}); strikes(p) {
		k.pins = appendCut(k.pins, 0, s.itemsCutWith(p.At, p.At+p.Delete, s.sourcesEndedIn(p.At, p.At+p.Delete)))
	}
	handedOn = map[text.PinID]int{}
	for _, pin := range k.pins {
		for data := fields(pin.Data); data != ""; {
			if pin.Kind == kindCut {
				cut = append(cut, span{data.int(), data.int()})
			} else {
				handedOn[text.PinID(data.uint())] = pin.At
			}
		}
	}
	for _, pin := range d.carriedBy(p) {
		if placed := (text.PlacedPin{Pin: pin}); isMemento(placed) {
			print, items := readMemento(placed)
			for it := range items {
				if print != "" {
					cut = cut.with(it.name)
				}
			}
		} else if pin.Data != "" {
			handedOn[nameOf(placed)-copyStep] = pin.At
		}
	}
	return handedOn, cut.merged()
}

// carriedBy gives the mementos and the copies that a patch would add, but none for a move, which a tracked change cannot show.
func (d *Document) carriedBy(p text.Patch) []text.Pin {
	c := newCarrier(&keeper{text: d.text, doc: d})
	if s := c.read(p, 0); s != nil {
		clear(c.new)
		for i := range s.old {
			c.carryFrom(s, i)
		}
	}
	return c.pins
}
