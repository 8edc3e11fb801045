package review

import "quillmesh.dev/quillmesh/internal/core/text"

// A page with Reaching also has what begins before its range, and has words in it. Neither list is decoded to find those.

// reachingSuggestions names their heads.
func (t Text) reachingSuggestions(within Range) map[text.PinID]bool {
	bounds, reaching := map[text.PinID]int{}, map[text.PinID]bool{}
	for pin := range t.pinsFrom(0, openBound) {
		bounds[pin.ID] = pin.At
	}
	for head := range t.pinsFrom(0, openHead) {
		for id := head.ID + 1; ; id += 2 {
			start, isBound := bounds[id]
			if !isBound {
				break
			}
			if start <= within.To && (start >= within.From || bounds[id+1] > within.From) {
				reaching[head.ID] = true
			}
		}
	}
	return reaching
}

// findEnds takes the end of a comment from its cover, or else from its second pin.
func (t Text) findEnds(starts []startOfComment) {
	ends := map[text.PinID]int{}
	for end := range t.pinsFrom(0, commentEnd) {
		if end.Data != sentinelData {
			ends[end.ID] = end.At
		}
	}
	for i, start := range starts {
		if decodeComment(start.Data).Cover == "" {
			starts[i].end = ends[start.ID+1]
		} else {
			starts[i].end = start.covered.To
		}
	}
}
