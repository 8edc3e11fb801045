package history

import (
	"encoding/binary"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Most blocks have nothing to do with a given range, and only move it. Their places say so without a look at each edit.

// A placer's memory serves one block after another.
type placer struct {
	steps
	places []effect
}

// placesOf joins the effects of a trace into ones that do not touch each other, in the order of the text after the block.
// Each is encoded as its distance from the last, its length, and by how much it has grown.
func (s *placer) placesOf(trace []byte) []byte {
	s.decode(trace)
	places := s.places[:0]
	for _, edit := range s.list {
		for _, f := range s.effectsOf(edit) {
			places = join(places, f)
		}
		for _, f := range s.effectsOf(edit) {
			if f.covers > 0 { // It counts characters that the edit's later effects have left.
				places = join(places, effect{at: f.at, inserted: f.covers, deleted: f.covers})
			}
		}
	}
	s.places = places
	w := make(wire.Writer, 0, 4*len(places))
	end := 0
	for _, p := range places {
		w.Count(p.at - end)
		w.Count(p.inserted)
		w.Int(int64(p.inserted - p.deleted))
		end = p.at + p.inserted
	}
	return w
}

// join adds a later effect.
func join(places []effect, f effect) []effect {
	first := sort.Search(len(places), func(i int) bool { return places[i].at+places[i].inserted >= f.at })
	last, from, to, grown := first, f.at, f.at+f.deleted, 0
	for ; last < len(places) && places[last].at <= f.at+f.deleted; last++ {
		p := places[last]
		from, to, grown = min(from, p.at), max(to, p.at+p.inserted), grown+p.inserted-p.deleted
	}
	growth := f.inserted - f.deleted
	for i := last; growth != 0 && i < len(places); i++ {
		places[i].at += growth
	}
	return slices.Replace(places, first, last, effect{at: from, inserted: to - from + growth, deleted: to - from - grown})
}

// passBy says where a range lay before a block, unless any of the block's places touches it.
func passBy(places []byte, r review.Range) (earlier review.Range, touches bool) {
	end, growth := 0, 0
	for len(places) > 0 {
		gap, a := binary.Uvarint(places)
		length, b := binary.Uvarint(places[max(a, 0):])
		grown, c := binary.Varint(places[max(a, 0)+max(b, 0):])
		at := end + int(gap)
		if at > r.To {
			break
		}
		end = at + int(length)
		if end >= r.From || min(a, b, c) <= 0 {
			return r, true
		}
		places, growth = places[a+b+c:], growth+int(grown)
	}
	return review.Range{From: r.From - growth, To: r.To - growth}, false
}
