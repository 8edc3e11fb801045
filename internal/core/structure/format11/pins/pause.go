package pins

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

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
