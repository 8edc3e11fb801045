package review

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A comment's characters have its Cover as a key of their looks, so whatever brings them back brings the comment too.
// It reaches from the first that has the key to the last. While none has, it lies at its pin.

// MaxCovers bounds the ranges that a comment may find on one character. Each look among its words gets a copy of its key,
// so without a bound a few small requests could fill the memory.
const MaxCovers = 32

// Tie ties a new comment to its characters, in a plan on some version. It counts the covers that those have in the newest text, which an old base would hide.
//
// If one has MaxCovers, the comment borrows: its characters are those between its two pins that have any of the covers in Among.
// No character gets a cover by being typed among them, so that is just as exact. Only those that have none get a new one.
func (c *Comment) Tie(f *text.Frozen, at mesh.Vector, p *sheet.Plan) {
	newest, isCrowded, borrowed := sheet.At(f, f.Version()), false, map[sheet.ID]bool{}
	var bare []Range
	for words, look := range newestLooks(f, at, c.Range) {
		var cover sheet.ID
		ranges := 0
		for id := range vocab.RangesIn(look) {
			if ranges++; borrowed[id] || cover == "" && vocab.KindOf(newest, id) == vocab.Comment {
				cover = id
			}
		}
		if isCrowded = isCrowded || ranges >= MaxCovers; cover != "" {
			borrowed[cover] = true
		} else {
			bare = append(bare, words)
		}
	}
	if len(borrowed)+len(bare) == 0 { // None of its characters is left.
		c.Among = []sheet.ID{p.NewID()}
		return
	}
	own := vocab.NewCover(p, c.ID)
	if !isCrowded {
		c.Cover, bare = own, []Range{c.Range}
	} else {
		c.Among = append(slices.Sorted(maps.Keys(borrowed)), own)
	}
	for _, words := range bare {
		vocab.Cover(p, words.From, words.To, own)
	}
}

// newestLooks yields those that the newest text gives to what it has left of a range of some version.
func newestLooks(f *text.Frozen, at mesh.Vector, r Range) iter.Seq2[Range, text.Look] {
	return func(yield func(Range, text.Look) bool) {
		from, shift := r.From, 0
		for _, patch := range append(f.Diff(at, f.Version()), text.Patch{At: r.To}) {
			if to := min(patch.At, r.To); from < to {
				for run := range f.Runs(f.Version(), from+shift, to+shift) {
					if from += run.Length; !yield(Range{from - run.Length, from}, run.Look) {
						return
					}
				}
			}
			from, shift = max(from, patch.At+patch.Delete), shift+utf8.RuneCountInString(patch.Insert)-patch.Delete
		}
	}
}

// A startOfComment is its first pin. If it has a Cover, covered is its whole range.
type startOfComment struct {
	text.PlacedPin
	covered Range
	end     int // only for a page with Reaching
}

// commentStarts lists the comments in a page's range that have not been deleted, in the order of the text.
func (t Text) commentStarts(page *Page, amended amendmentsByRemark) (starts []startOfComment) {
	byCover := map[sheet.ID]int{}
	for pin := range t.pinsFrom(0, commentStart) {
		if marksAcceptedWords(pin) || amended.ofComment(commentOf(pin)).isDeleted() {
			continue
		}
		if cover := decodeComment(pin.Data).Cover; cover != "" {
			byCover[cover] = len(starts)
		}
		starts = append(starts, startOfComment{PlacedPin: pin, covered: Range{pin.At, pin.At}})
	}
	if len(byCover) > 0 {
		t.findCovered(starts, byCover)
	}
	if page.Reaching {
		t.findEnds(starts)
	}
	starts = slices.DeleteFunc(starts, func(s startOfComment) bool {
		return s.covered.From < page.Within.From && s.end <= page.Within.From || s.covered.From > page.Within.To
	})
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
