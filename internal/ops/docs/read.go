package docs

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The text's own words, for callers that need nothing else from it.
type (
	Patch   = text.Patch
	Author  = text.Author
	Passage = text.Passage
)

// Read asks for a document's text. The zero value of each field asks for nothing special.
type Read struct {
	Doc      string
	Range    *Range // nil for the whole text
	After    string // a version that the text must include
	At       string // the exact version wanted
	Fresh    bool   // include every edit acknowledged anywhere before now
	Passages bool   // also say who wrote what

	MarkNames bool // in those passages: see review.FromFile
}

// Range is the code points in [From, To), clamped to the text.
type Range struct{ From, To int }

// Text answers Read.
type Text struct {
	Text      string
	Length    int // of the whole document, in code points
	Version   string
	Staleness time.Duration // as of the moment Read returns
	Passages  []Passage

	AsOf time.Time
}

// Read returns a document's text, or part of it.
func (o *Ops) Read(ctx context.Context, read Read) (Text, error) {
	t, err := o.readWithKept(ctx, read)
	t.Staleness = time.Since(t.AsOf)
	return t, err
}

func (o *Ops) readByAnyWay(ctx context.Context, read Read) (Text, error) {
	asked := time.Now()
	t, err := o.fetch(ctx, read)
	if took := time.Since(asked); err == nil && read.At == "" && agedOnTheWay(time.Since(t.AsOf), took) {
		t = o.renew(ctx, t, read, min(node.StaleAfter, node.ReadWithin-took))
	}
	return t, err
}

func (o *Ops) ReadHere(ctx context.Context, read Read) (Text, error) {
	if t, ok := o.keeper.give(ctx, read, true); ok { // The read may be a neighbour's.
		return t, nil
	}
	ctx, cancel := context.WithTimeout(ctx, node.ReadWithin)
	defer cancel()
	// A read that waits holds a client's connection, and makes it dial another; some other site can answer now.
	a, err := o.node.Ask(ctx, mesh.ShardOf(read.Doc), &replica.Read{Doc: read.Doc, After: read.After, At: read.At, Fresh: read.Fresh, Brief: true, Plain: read.At == ""})
	if err != nil {
		return Text{}, node.InTime(err)
	}
	defer a.Reading.Text.Release()
	length := a.Reading.Text.Len(a.Reading.At)
	from, to := 0, length
	if read.Range != nil {
		to = max(0, min(read.Range.To, length))
		from = max(0, min(read.Range.From, to))
	}
	if to-from == length && length > heavy.SmallText && read.At == "" && !read.Passages {
		t, err := o.texts.whole(ctx, o, read.Doc, a)
		return t, node.InTime(err)
	}
	t, err := o.render(ctx, a, from, to, read)
	return t, node.InTime(err)
}

// render turns a view into text, on the caller's goroutine.
func (o *Ops) render(ctx context.Context, a loop.Answer, from, to int, read Read) (Text, error) {
	view := a.Reading
	t := Text{Length: view.Text.Len(view.At), Version: a.Version, AsOf: o.node.TimeOf(a.FreshAt)}
	if from == to {
		return t, nil
	}
	mostBytes := heavy.TextBytes(view.Text, to-from)
	if read.Passages {
		mostBytes += view.Text.Weight() / 2 // A passage is about as large as a segment.
	}
	err := o.work.Rendering(ctx, to-from, mostBytes, func() []memory.Piece {
		t.Text = view.Text.Text(view.At, from, to)
		if read.Passages {
			t.Passages = view.Text.Passages(view.At, from, to)
		}
		return t.Pieces()
	})
	if err == nil && read.Passages && read.MarkNames {
		t.Passages, err = o.markAccepted(ctx, read.Doc, view, t.Passages)
	}
	return t, err
}

func (t *Text) Pieces() []memory.Piece {
	return []memory.Piece{memory.String(t.Text), memory.Slice(t.Passages, 0)}
}

func (t *Text) Pack(w *wire.Writer, origin time.Time) {
	w.Count(t.Length)
	w.Text(t.Version)
	w.Int(int64(t.AsOf.Sub(origin)))
	w.Count(len(t.Passages))
	for _, p := range t.Passages {
		w.Count(p.From)
		w.Count(p.To)
		WriteAuthor(w, p.Author)
		w.Bool(p.Overlap)
	}
	w.Text(t.Text)
}

func (t *Text) Unpack(r *wire.Reader, origin time.Time) {
	*t = Text{Length: ReadOffset(r), Version: r.Text(), AsOf: origin.Add(time.Duration(r.Int()))}
	for range r.Count() {
		t.Passages = append(t.Passages, Passage{From: ReadOffset(r), To: ReadOffset(r), Author: ReadAuthor(r), Overlap: r.Bool()})
	}
	t.Text = r.Text()
}

// StalenessQuery is about one document, or about all if Doc is empty. With Fresh, the answer waits for all that has been acknowledged.
type StalenessQuery struct {
	Doc   string
	Fresh bool
}

func (o *Ops) staleness(ctx context.Context, q StalenessQuery) (time.Duration, error) {
	return o.node.Staleness(ctx, q.Doc, q.Fresh)
}
