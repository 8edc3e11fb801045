package structure

import (
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Once the words on both sides of an anchor have been replaced, its pins lie behind all the new ones. So a replacement that
// begins at some anchors leaves a stand-in for them: one pin at the start of its words, whose data is their IDs.
// It stays with the character after it, or at a paragraph's start with the \n before. The next such replacement removes it.

// The items of a rewritten paragraph have one too, at the end of its new words, and its bookmarks at their start: see heir.go. That has their Orders, and no IDs.

// nameOf is what a stand-in knows an anchor by, given its own pin. An ID is as small as an Order by a chance of one in 2^33.
func nameOf(pin text.PlacedPin) text.PinID {
	if !itemKinds.Has(pin.Kind) {
		return pin.ID
	}
	data := fields(pin.Data)
	_, order := data.uint(), data.int()
	return text.PinID(order)
}

func standsForItems(pin text.PlacedPin) bool {
	data := fields(pin.Data)
	return pin.Kind == kindStandIn && data.uint() <= math.MaxInt32
}

func standInPin(at int, side text.Side, names []text.PinID) text.Pin {
	var data wire.Writer
	for _, name := range names {
		data.Uint(uint64(name))
	}
	return text.Pin{At: at, Side: side, Kind: kindStandIn, Data: string(data)}
}

// mostStoodFor bounds a stand-in. More anchors lie in one place only where a great deal has been deleted.
const mostStoodFor = 1000

// lookBack is how far from an anchor's own pins an edit looks for its stand-in, so as not to add another.
const lookBack = 4096

func idsOf(standIn text.PlacedPin) (ids []text.PinID) {
	for data := fields(strings.TrimPrefix(standIn.Data, endPrefix)); data != ""; {
		ids = append(ids, text.PinID(data.uint()))
	}
	return ids
}

// allStandIns gives their offsets, by the ID of each anchor. Of an anchor's several, the first counts. It also finds the pauses.
func (d *Document) allStandIns() map[text.PinID]int {
	if d.standIns != nil {
		return d.standIns
	}
	d.standIns, d.pauses = map[text.PinID]int{}, map[text.PinID]stretches{}
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindStandIn)) {
		for _, id := range idsOf(pin) {
			switch _, found := d.standIns[id]; {
			case found && isEnd(pin):
				d.pauses[id] = d.pauses[id].openedAt(pin.At)
			case found:
				d.pauses[id].closeAt(pin.At)
			case !isEnd(pin):
				d.standIns[id] = pin.At
			}
		}
	}
	return d.standIns
}

// reachOfStandIns is how far the pins lie of some kinds of anchor that are at or before an offset.
func (d *Document) reachOfStandIns(to int, kinds text.PinKinds) int {
	standIns, reach := d.allStandIns(), to
	if len(standIns) == 0 {
		return to
	}
	for pin := range d.text.Pins(to, d.text.Len(), kinds) {
		if at, found := standIns[nameOf(pin)]; found && at <= to {
			reach = pin.At
		}
	}
	return reach
}

// standInsOf returns those that stand for nothing but some pins.
func (d *Document) standInsOf(pins []text.Unpin) (standIns []text.Unpin) {
	among := map[text.PinID]bool{}
	for _, pin := range pins {
		among[pin.ID] = true
	}
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindStandIn)) {
		if !slices.ContainsFunc(idsOf(pin), func(id text.PinID) bool { return !among[id] }) {
			standIns = append(standIns, text.Unpin{ID: pin.ID, At: pin.At})
		}
	}
	return standIns
}

// A seat is for the anchors up to some offset of the base, which belong at another of the new text.
type seat struct {
	upTo, at int
	atStart  bool
	ended    map[text.PinID]bool // its anchors, and for each whether the last of its pins here is an end
	former   []text.Unpin        // the stand-ins and ends that they had
}

func (s *seat) add(ids []text.PinID, ended bool) {
	if s.ended == nil {
		s.ended = map[text.PinID]bool{}
	}
	for _, id := range ids {
		s.ended[id] = ended
	}
}

// seats has one for the start of each new line that is the first with its model.
func (r *rewrite) seats() []seat {
	seats := []seat{{upTo: r.from, at: r.new[0].from, atStart: r.atStart && !r.touches}} // A rival's words may come between two patches.
	for i, l := range r.new {
		isLast := i == len(r.new)-1 && l.words == ""
		switch {
		case i == 0 && l.model > 0:
			seats[0].upTo, seats[0].atStart = r.old[l.model].from, false // A rival's words may come first.
		case i > 0 && l.model > r.new[i-1].model && !isLast:
			seats = append(seats, seat{upTo: r.old[l.model].from, at: l.from, atStart: true})
		}
	}
	return seats
}

// holdAnchors keeps those that belong before a patch's words, or among its lines, from falling behind them.
func (k *keeper) holdAnchors(r *rewrite) {
	awaiting := k.dropIdleEnds(r)
	if r.from == r.to && !r.atStart {
		k.carryEnds(r)
	} else {
		awaiting = append(awaiting, k.addStandIns(r, len(awaiting) > 0)...)
	}
	slices.Sort(awaiting)
	k.addEnd(r, slices.Compact(awaiting))
}

// addStandIns returns the anchors that it has brought forward from within what the patch deletes.
// If the patch lies behind an end, a rival's words may come before those at its start too.
func (k *keeper) addStandIns(r *rewrite, isBehindEnd bool) (brought []text.PinID) {
	seats, inside := r.seatAnchors()
	if len(seats) == 0 {
		return nil
	}
	k.settleBefore(r.from)
	amongEnds := slices.ContainsFunc(r.near, isEnd)
	for _, s := range seats {
		for _, id := range k.addStandIn(s, amongEnds) {
			if isInside, isNear := inside[id]; isInside || isNear && isBehindEnd {
				brought = append(brought, id)
			}
		}
	}
	return brought
}

// seatAnchors gives the seats that have any, and says which anchors lie wholly within what the patch deletes.
func (r *rewrite) seatAnchors() (seats []seat, inside map[text.PinID]bool) {
	if len(r.near) == 0 {
		return nil, nil
	}
	seats, inside = r.seats(), map[text.PinID]bool{}
	fallbacks, atStart := map[text.PinID]int{}, map[text.PinID]bool{}
	for _, pin := range r.near {
		at, hasFallback := fallbacks[pin.ID-1]
		if !hasFallback || !pin.Dead || pin.Kind == kindStandIn {
			at = pin.At
		}
		if pin.Data == "" {
			fallbacks[pin.ID] = pin.At
			continue
		}
		ids := []text.PinID{pin.ID}
		if isEnd(pin) {
			ids = r.pausedBy(pin)
		} else if pin.Kind == kindStandIn {
			ids = idsOf(pin)
		}
		for _, id := range ids {
			if at == r.from {
				atStart[id] = !isEnd(pin)
			}
		}
		inside[pin.ID] = !atStart[pin.ID]
		i := sort.Search(len(seats), func(i int) bool { return seats[i].upTo >= at })
		switch {
		case i == len(seats):
		case pin.At == r.from && pin.Side == text.Left && !pin.Dead: // It lies where it should.
			if isEnd(pin) {
				seats[i].add(r.anchorsOf(pin, true), false) // The patch's words part these from it.
			}
		case pin.Kind == kindStandIn:
			seats[i].add(ids, isEnd(pin))
			seats[i].former = append(seats[i].former, text.Unpin{ID: pin.ID, At: pin.At})
		case pin.Side == text.Left || !pin.Dead || hasFallback: // Any other is at a fallback before the patch.
			seats[i].add(ids, false)
		}
	}
	return slices.DeleteFunc(seats, func(s seat) bool { return len(s.ended) == 0 }), inside
}

// settleBefore finds the stand-ins that lie shortly before whatever is inserted at an offset.
func (k *keeper) settleBefore(at int) {
	for pin := range k.text.Pins(max(k.settledTo, at-lookBack), at, text.KindsOf(kindStandIn)) {
		if pin.At == at && (pin.Side == text.Right || pin.Dead) || k.idle[pin.ID] {
			continue
		}
		for _, id := range idsOf(pin) {
			k.settled[id] = !isEnd(pin)
		}
	}
	k.settledTo = at
}

// addStandIn returns the anchors that it stands for. Among ends the order of the pins matters, and that is sure only on the edit's own characters.
func (k *keeper) addStandIn(s seat, amongEnds bool) (ids []text.PinID) {
	var ended []text.PinID
	for _, id := range slices.Sorted(maps.Keys(s.ended)) {
		if s.ended[id] {
			ended = append(ended, id)
		} else if !k.settled[id] {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 && !amongEnds || len(ids) > mostStoodFor {
		return nil
	}
	for id, ended := range s.ended {
		k.settled[id] = !ended
	}
	side := text.Right
	if s.atStart && !amongEnds {
		side = text.Left
	}
	if len(ids) > 0 {
		k.pins = append(k.pins, standInPin(s.at, side, ids))
	}
	if len(ended) > 0 {
		k.pins = append(k.pins, endPin(s.at, side, ended))
	}
	k.unpins = append(k.unpins, s.former...)
	return ids
}
