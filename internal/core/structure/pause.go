package structure

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A rewrite of several paragraphs brings their anchors forward, among its own lines. The words of a rival come after all of those,
// where they would look like the last. So the rewrite leaves an end after its words: a pin that names those anchors.
// From there each is paused, until its next stand-in or its own pin.
//
// Without a rival, its own pin lies right at the end, and nothing is paused. That must stay so,
// and whoever writes there and has seen the end takes it along.

// endPrefix begins the data of an end, which is otherwise a stand-in's.
var endPrefix = string(binary.AppendUvarint(nil, math.MaxUint64))

func isEnd(pin text.PlacedPin) bool {
	data := fields(pin.Data)
	return pin.Kind == kindStandIn && data.uint() == math.MaxUint64
}

func endPin(at int, side text.Side, anchors []text.PinID) text.Pin {
	pin := standInPin(at, side, anchors)
	pin.Data = endPrefix + pin.Data
	return pin
}

// addEnd is given the anchors that a rewrite has brought forward.
func (k *keeper) addEnd(r *rewrite, anchors []text.PinID) {
	if len(anchors) == 0 {
		return
	}
	at := r.new[len(r.new)-1].to
	k.pins = append(k.pins, endPin(at, text.Left, anchors))
	for _, id := range anchors {
		k.settled[id] = false
	}
	if !r.isTouched {
		return
	}
	// The words of the edit's next patch come after a rival's, but may come before the own pins that lie just there.
	beside := r.idsAt(r.to)
	resumed := slices.DeleteFunc(anchors, func(id text.PinID) bool { return !beside[id] })
	for _, id := range resumed {
		k.settled[id] = true
	}
	if len(resumed) > 0 {
		k.pins = append(k.pins, standInPin(at, text.Right, resumed))
	}
}

func (r *rewrite) pinsAt(at int) []text.PlacedPin {
	from := sort.Search(len(r.near), func(i int) bool { return r.near[i].At >= at })
	to := sort.Search(len(r.near), func(i int) bool { return r.near[i].At > at })
	return r.near[from:to]
}

func (r *rewrite) idsAt(at int) map[text.PinID]bool {
	ids := map[text.PinID]bool{}
	for _, pin := range r.pinsAt(at) {
		ids[pin.ID] = true
	}
	return ids
}

// pausedBy returns the anchors of an end whose own pins, and next stand-ins, lie further on.
func (r *rewrite) pausedBy(end text.PlacedPin) []text.PinID { return r.anchorsOf(end, false) }

// anchorsOf returns those of an end's anchors that hold again right there, or else the others.
func (r *rewrite) anchorsOf(end text.PlacedPin, resumed bool) []text.PinID {
	beside, isPast := r.idsAt(end.At), false
	for _, pin := range r.pinsAt(end.At) {
		if isPast && pin.Kind == kindStandIn && !isEnd(pin) {
			for _, id := range idsOf(pin) {
				beside[id] = true
			}
		}
		isPast = isPast || pin.ID == end.ID
	}
	return slices.DeleteFunc(idsOf(end), func(id text.PinID) bool { return beside[id] != resumed })
}

// dropIdleEnds removes those that pause nothing. A rival may yet come behind one at the patch's start, so it returns the anchors of that.
func (k *keeper) dropIdleEnds(r *rewrite) (awaiting []text.PinID) {
	for _, pin := range r.near {
		if !isEnd(pin) || len(r.pausedBy(pin)) > 0 {
			continue
		}
		k.idle[pin.ID], k.unpins = true, append(k.unpins, text.Unpin{ID: pin.ID, At: pin.At})
		if ids := idsOf(pin); pin.At == r.from && pin.Side == text.Left && !pin.Dead && !r.touches && len(ids) <= mostStoodFor {
			beside := r.idsAt(r.from)
			awaiting = append(awaiting, slices.DeleteFunc(ids, func(id text.PinID) bool { return !beside[id] })...)
		}
	}
	r.near = slices.DeleteFunc(r.near, func(pin text.PlacedPin) bool { return k.idle[pin.ID] })
	return awaiting
}

// carryEnds is for words that are to look like the character before them.
func (k *keeper) carryEnds(r *rewrite) {
	for _, pin := range r.near {
		if isEnd(pin) && pin.Side == text.Left && !pin.Dead {
			k.unpins = append(k.unpins, text.Unpin{ID: pin.ID, At: pin.At})
			k.pins = append(k.pins, endPin(r.new[0].to, text.Left, r.pausedBy(pin)))
		}
	}
}

// A stretch is the characters in [from, to).
type stretch struct{ from, to int }

const endless = math.MaxInt

// stretches are in order, and do not overlap.
type stretches []stretch

func (all stretches) isOpen() bool { return len(all) > 0 && all[len(all)-1].to == endless }

func (all stretches) openedAt(at int) stretches {
	if all.isOpen() {
		return all
	}
	return append(all, stretch{at, endless})
}

func (all stretches) closeAt(at int) {
	if all.isOpen() {
		all[len(all)-1].to = at
	}
}

func (all stretches) within(from, to int) (cut stretches) {
	for _, s := range all {
		if s = (stretch{max(s.from, from), min(s.to, to)}); s.from < s.to {
			cut = append(cut, s)
		}
	}
	return cut
}

func (all stretches) with(others stretches) (joined stretches) {
	both := slices.Concat(all, others)
	slices.SortFunc(both, func(a, b stretch) int { return a.from - b.from })
	for _, s := range both {
		if last := len(joined) - 1; last >= 0 && s.from <= joined[last].to {
			joined[last].to = max(joined[last].to, s.to)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// holdsUpTo yields the stretches in which an anchor holds, and the next of its group does not. Some may be empty.
func (a anchor) holdsUpTo(next anchor) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		for _, s := range append(stretches{{a.at, next.at}}, next.paused...) {
			for _, pause := range a.paused.within(s.from, s.to) {
				if !yield(stretch{s.from, pause.from}) {
					return
				}
				s.from = pause.to
			}
			if !yield(s) {
				return
			}
		}
	}
}
