package sheet

import (
	"math"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Replaced is what an edit changed in its base, besides the words. It is logged with the edit, so that a Trail can take that back.
// Its offsets are in the base.
type Replaced struct {
	deleted   []Span // the stored looks of the deleted characters that had any
	repainted []repainting
	writes    []rewrite
	moves     []move
}

// A repainting has the stored looks of some characters that were kept.
type repainting struct {
	from, to int
	was, is  text.Look
}

type rewrite struct{ key, was, is string }

// A move has an object's earlier place, and the tokens by which that and the new one can be told from any other.
type move struct {
	id       ID
	was      Place
	wasToken uint64
	is       State
	isToken  uint64
}

// Replaced goes with what Emit returns.
func (p *Plan) Replaced() Replaced { return p.ReplacedIn(p.Base()) }

// ReplacedIn takes the looks of the deleted characters from the plan's base with an Overlay.
func (p *Plan) ReplacedIn(overlaid *Sheet) (r Replaced) {
	base, next := p.Base(), 0
	noteDeleted := func(to int) {
		for run := range overlaid.source.Runs(next, to) {
			if next += run.Length; run.Look != "" {
				r.deleted = append(r.deleted, Span{next - run.Length, next, run.Look})
			}
		}
	}
	for _, x := range p.draft.pieces.within(0, p.Len()) {
		if x.base == isNew {
			continue
		}
		noteDeleted(x.base)
		if next = x.base; x.paints != "" {
			for run := range base.source.Runs(x.base, x.base+x.length) {
				if next += run.Length; x.painted(run.Look) != run.Look {
					r.repainted = append(r.repainted, repainting{next - run.Length, next, run.Look, x.painted(run.Look)})
				}
			}
		}
		next = x.base + x.length
	}
	noteDeleted(base.Len())

	moved := p.movedObjects()
	p.draft.writes.Ascend(func(w text.Write) bool {
		heads := base.source.Heads(w.Key)
		switch id, isPlace := strings.CutPrefix(w.Key, placePrefix); {
		case isPlace:
			if _, hasMoved := moved[ID(id)]; hasMoved {
				was, token := base.choosePlace(ID(id), heads)
				is := decodePlacement(w.Value)
				r.moves = append(r.moves, move{ID(id), was, token, is.state, is.token})
			}
		case w.Key == endKey:
			r.writes = append(r.writes, rewrite{w.Key, isSet + string(base.storedEnd()), w.Value})
		case heads == nil && !strings.HasPrefix(w.Key, propertyPrefix):
			// A first content or definition is never taken back, since a concurrent edit may have come to use it.
		case valueOf(heads) != w.Value:
			r.writes = append(r.writes, rewrite{w.Key, valueOf(heads), w.Value})
		}
		return true
	})
	return r
}

// DeletedEnds gives the paragraphs whose ends it deleted or gave to another, in order, with only To and their marks. The changes are as for Trail.Take.
func (r Replaced) DeletedEnds(since []Change) (ends []Paragraph) {
	survivors := survivorsOf(since)
	for _, span := range r.deleted {
		if mark, _ := splitMark(span.Look); mark.ID() != "" {
			for from := range survivors.of(span.From, span.To) {
				ends = append(ends, Paragraph{To: from, Mark: mark})
			}
		}
	}
	for _, x := range r.repainted {
		if was, _ := splitMark(x.was); was.ID() != "" && !Mark(x.is).Has(was.ID()) {
			for from := range survivors.of(x.from, x.to) {
				ends = append(ends, Paragraph{To: from, Mark: was})
			}
		}
	}
	slices.SortStableFunc(ends, func(a, b Paragraph) int { return a.To - b.To })
	return ends
}

// Deleted is for an edit of which no more is known than some keys of the looks that it deleted.
func Deleted(looks []Span) Replaced { return Replaced{deleted: looks} }

// Encode gives nothing for an edit that changed only plain words.
func (r Replaced) Encode() string {
	if len(r.deleted)+len(r.repainted)+len(r.writes)+len(r.moves) == 0 {
		return ""
	}
	var w wire.Writer
	numbers := map[text.Look]int{}
	look := func(l text.Look) {
		n, known := numbers[l]
		if w.Count(n); !known {
			numbers[l] = len(numbers) + 1
			w.Text(string(l))
		}
	}
	w.Count(len(r.deleted))
	for _, span := range r.deleted {
		w.Count(span.From)
		w.Count(span.To - span.From)
		look(span.Look)
	}
	w.Count(len(r.repainted))
	for _, x := range r.repainted {
		w.Count(x.from)
		w.Count(x.to - x.from)
		look(x.was)
		look(x.is)
	}
	w.Count(len(r.writes))
	for _, x := range r.writes {
		w.Text(x.key)
		w.Text(x.was)
		w.Text(x.is)
	}
	w.Count(len(r.moves))
	for _, m := range r.moves {
		Object{m.id, m.was}.write(&w)
		w.Uint(m.wasToken)
		w.Byte(byte(m.is))
		w.Uint(m.isToken)
	}
	return string(w)
}

// DecodeReplaced undoes Encode.
func DecodeReplaced(encoded string) (r Replaced, err error) {
	if encoded == "" {
		return r, nil
	}
	in := wire.NewReader([]byte(encoded))
	var looks []text.Look
	look := func() text.Look {
		if n := in.Below(uint64(len(looks)) + 1); n > 0 {
			return looks[n-1]
		}
		looks = append(looks, text.Look(in.Text()))
		return looks[len(looks)-1]
	}
	span := func() (from, to int) {
		from = int(in.Below(math.MaxInt32))
		return from, from + int(in.Below(math.MaxInt32))
	}
	for range in.Count() {
		from, to := span()
		r.deleted = append(r.deleted, Span{from, to, look()})
	}
	for range in.Count() {
		from, to := span()
		r.repainted = append(r.repainted, repainting{from, to, look(), look()})
	}
	for range in.Count() {
		r.writes = append(r.writes, rewrite{in.Text(), in.Text(), in.Text()})
	}
	for range in.Count() {
		was := readObject(in)
		r.moves = append(r.moves, move{was.ID, was.Place, in.Uint(), State(in.Below(uint64(Firm) + 1)), in.Uint()})
	}
	return r, in.End()
}
