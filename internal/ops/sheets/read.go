package sheets

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Query asks about a range of a version. An answer that is a list has up to Limit items, after the first Skip.
type Query struct {
	docs.Choice
	From, To    int
	Skip, Limit int
}

func docOf(q Query) string { return q.Doc }

// Answer is what was found in a version.
type Answer[T any] struct {
	Of    docs.Text // without the text itself
	Found T
	Bytes int // about the length of its JSON
}

func (a *Answer[T]) Arrived(time.Time) { a.Of.Staleness = time.Since(a.Of.AsOf) }
func (a *Answer[T]) WordBytes() int    { return a.Bytes }

func (a *Answer[T]) Pack(w *wire.Writer, origin time.Time) {
	a.Of.Pack(w, origin)
	w.Count(a.Bytes)
	node.WriteJSON(w, a.Found)
}

func (a *Answer[T]) Unpack(r *wire.Reader, origin time.Time) {
	a.Of.Unpack(r, origin)
	a.Bytes = docs.ReadOffset(r)
	node.ReadJSON(r, &a.Found)
}

// itemBytes is about what a paragraph, a style or the like takes in an answer, beyond its text.
const itemBytes = 512

// answer lets find go through the whole sheet. That also returns the Bytes of what it has found.
func answer[T any](ctx context.Context, o *Ops, q Query, find func(*stored.Version) (T, int)) (Answer[T], error) {
	return answerFrom(ctx, o, q, func(_ *replica.Reading, v *stored.Version) (T, int) { return find(v) })
}

// answerFrom is answer for work that needs the plain text too.
func answerFrom[T any](ctx context.Context, o *Ops, q Query, find func(*replica.Reading, *stored.Version) (T, int)) (a Answer[T], err error) {
	a.Of, err = o.past.WithReading(ctx, q.Choice, func(ctx context.Context, r *replica.Reading) error {
		v := r.Open()
		return o.work.WithStructure(ctx, heavy.SheetBytes(r, v), func() []memory.Piece {
			a.Found, a.Bytes = find(r, v)
			return nil
		})
	})
	return a, cmp.Or(err, o.work.CheckEscaped(a.Bytes))
}

func (o *Ops) viewHere(ctx context.Context, q Query) (Answer[read.View], error) {
	return answer(ctx, o, q, func(v *stored.Version) (view read.View, bytes int) {
		view = read.Open(v.Sheet()).View(q.From, q.To, q.Limit)
		for _, p := range view.Paragraphs {
			bytes += itemBytes + feed.EscapedLength(p.Text)
		}
		return view, bytes
	})
}

func (o *Ops) stylesHere(ctx context.Context, q Query) (Answer[catalog.Styles], error) {
	return answer(ctx, o, q, func(v *stored.Version) (catalog.Styles, int) {
		styles := read.Open(v.Sheet()).Catalog.Styles()
		return styles, itemBytes * (len(styles.Styles) + len(styles.Lists))
	})
}

var errLongSlice = problem.New(problem.TooLarge, "a slice may have up to %d characters: take it in parts", operation.MaxCopied)

func (o *Ops) sliceHere(ctx context.Context, q Query) (Answer[operation.Slice], error) {
	const perRun = 128
	var refusal error
	a, err := answer(ctx, o, q, func(v *stored.Version) (slice operation.Slice, bytes int) {
		s := v.ForSlices()
		to := min(q.To, s.Len())
		from := min(q.From, to)
		if to-from > operation.MaxCopied {
			refusal = errLongSlice
			return slice, 0
		}
		slice = operation.SliceOf(s, q.Doc, from, to)
		return slice, feed.EscapedLength(slice.Text) + perRun*(len(slice.Runs)+len(slice.Paragraphs)+len(slice.Objects))
	})
	return a, cmp.Or(err, refusal)
}

// ToCheck is a page of that list. A loose item lies in any range.
type ToCheck struct {
	Items []read.Item
	More  bool
}

// A long list fills a page within a short stretch, so a page is first sought in one part of so many. That is not worth it in a short text.
const partsOfText, leastPart = 8, 16 << 10

func (o *Ops) toCheckHere(ctx context.Context, q Query) (a Answer[ToCheck], err error) {
	var items []read.Item
	q.Checked = true
	isOutside := func(it read.Item) bool { return it.At != nil && (*it.At < q.From || *it.At > q.To) }
	a.Of, err = o.past.WithReading(ctx, q.Choice, func(ctx context.Context, r *replica.Reading) (err error) {
		length := r.Text.Len(r.At)
		upTo := min(q.From, length) + max(length/partsOfText, leastPart)
		items, err = o.word.FirstToCheck(ctx, q.Doc, q.Caller, r, upTo, func(first []read.Item) bool {
			return len(slices.DeleteFunc(first, isOutside))-q.Skip > q.Limit
		})
		return err
	})
	items = slices.DeleteFunc(items, isOutside)
	items = items[min(q.Skip, len(items)):]
	a.Found = ToCheck{append([]read.Item{}, items[:min(q.Limit, len(items))]...), len(items) > q.Limit}
	for _, it := range a.Found.Items {
		a.Bytes += itemBytes + feed.EscapedLength(it.Text)
	}
	return a, cmp.Or(err, o.work.CheckEscaped(a.Bytes))
}
