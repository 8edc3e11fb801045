package review

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A comment's characters have its Cover as a key of their looks, so whatever brings them back brings the comment too.
// It reaches from the first that has the key to the last. While none has, it lies at its pin.

// MaxCovers bounds the ranges that a comment may find on one character. Each look among its words gets a copy of its key,
// so without a bound a few small requests could fill the memory. A comment that would pass it goes by pins: see gone.go.
const MaxCovers = 32

// HasRoomForCover reports whether a comment on a range of some version may be a key of its characters' looks.
// It counts those that they have in the newest text, which an old base would hide.
func HasRoomForCover(f *text.Frozen, at mesh.Vector, r Range) bool {
	if r.From == r.To {
		return false
	}
	from, to := f.Follow(at, f.Version(), r.From, r.To)
	for run := range f.Runs(f.Version(), from, to) {
		covers := 0
		for range vocab.RangesIn(run.Look) {
			covers++
		}
		if covers >= MaxCovers {
			return false
		}
	}
	return from < to
}

// A startOfComment is its first pin. If it has a Cover, covered is its whole range.
type startOfComment struct {
	text.PlacedPin
	covered Range
}

// commentStarts lists the comments that begin within a range and have not been deleted, in the order of the text.
func (t Text) commentStarts(within Range, amended amendmentsByRemark) (starts []startOfComment) {
	byCover := map[sheet.ID]int{}
	for pin := range t.pinsFrom(0, commentStart) {
		if marksAcceptedWords(pin) || amended.ofComment(commentOf(pin)).isDeleted() {
			continue
		}
		if _, _, cover := decodeRemark(pin.Data); cover != "" {
			byCover[cover] = len(starts)
		}
		starts = append(starts, startOfComment{pin, Range{pin.At, pin.At}})
	}
	if len(byCover) > 0 {
		t.findCovered(starts, byCover)
	}
	starts = slices.DeleteFunc(starts, func(s startOfComment) bool { return s.covered.From < within.From || s.covered.From > within.To })
	slices.SortStableFunc(starts, func(a, b startOfComment) int { return cmp.Compare(a.covered.From, b.covered.From) })
	return starts
}

// findCovered goes through all the looks of the text, since a comment's words may have been moved anywhere.
func (t Text) findCovered(starts []startOfComment, byCover map[sheet.ID]int) {
	at := 0
	for run := range t.runs(t.at, 0, t.length(t.at)) {
		for id := range vocab.RangesIn(run.Look) {
			if i, found := byCover[id]; found {
				covered := &starts[i].covered
				if covered.From == covered.To {
					covered.From = at
				}
				covered.To = at + run.Length
			}
		}
		at += run.Length
	}
}
