package docs

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/wire"
)

// CatchUp asks what has changed since a version, for a client that has sent an edit meanwhile.
type CatchUp struct {
	Doc   string
	Since string
	After string // a version that the answer must include, if any
	At    string // the version that it must lead to, if not the newest
	Own   []Edit // the client's requests, exactly as they were sent
}

// CaughtUp leads from CatchUp.Since to Version.
type CaughtUp struct {
	Version string
	text.SplitDiff
	Staleness time.Duration // as of the moment CatchUp returns

	asOf time.Time
}

// CatchUp returns the difference from a version to the newest, with the client's own inserts set apart.
func (o *Ops) CatchUp(ctx context.Context, q CatchUp) (CaughtUp, error) {
	ctx, cancel := context.WithTimeout(ctx, node.ReadWithin)
	defer cancel()
	answer, err := methodCatchUp.Read(ctx, o.node, q.Doc, q)
	answer.Staleness = time.Since(answer.asOf)
	return answer, node.InTime(err)
}

func (o *Ops) catchUpHere(ctx context.Context, q CatchUp) (CaughtUp, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, Since: q.Since, After: q.After, At: q.At})
	if err != nil {
		return CaughtUp{}, err
	}
	view := a.Reading
	defer view.Text.Release()
	var keys []uint64
	for i := range q.Own {
		own, err := view.KeysOf((*replica.Edit)(&q.Own[i]))
		if err != nil {
			return CaughtUp{}, err
		}
		keys = append(keys, own...)
	}
	answer := CaughtUp{Version: a.Version, asOf: o.node.TimeOf(a.FreshAt)}
	err = o.work.Rendering(ctx, view.Text.Len(view.At), differenceBytes(view), func() []memory.Piece {
		answer.SplitDiff = view.Text.DiffAround(view.Since, view.At, keys)
		return answer.Pieces()
	})
	if err == nil {
		err = o.work.CheckEscaped(heavy.EscapedInserts(answer.Others) + heavy.EscapedInserts(answer.Own))
	}
	return answer, err
}

// differenceBytes is a guess, since most differences are tiny. One that turns out larger is still counted in full.
func differenceBytes(view *replica.Reading) int { return view.Text.Len(view.At) }

func (c *CaughtUp) Pieces() []memory.Piece {
	return []memory.Piece{heavy.PatchesPiece(c.Others), heavy.PatchesPiece(c.Own), heavy.PatchesPiece(c.OwnDeleted)}
}

func (q *CatchUp) Pack(w *wire.Writer, origin time.Time) {
	w.Text(q.Doc)
	w.Text(q.Since)
	w.Text(q.After)
	w.Text(q.At)
	w.Count(len(q.Own))
	for i := range q.Own {
		q.Own[i].Pack(w, origin)
	}
}

func (q *CatchUp) Unpack(r *wire.Reader, origin time.Time) {
	*q = CatchUp{Doc: r.Text(), Since: r.Text(), After: r.Text(), At: r.Text(), Own: make([]Edit, r.Count())}
	for i := range q.Own {
		q.Own[i].Unpack(r, origin)
	}
}

func (c *CaughtUp) Pack(w *wire.Writer, origin time.Time) {
	w.Text(c.Version)
	w.Int(int64(c.asOf.Sub(origin)))
	WritePatches(w, c.Others)
	WritePatches(w, c.Own)
	WritePatches(w, c.OwnDeleted)
}

func (c *CaughtUp) Unpack(r *wire.Reader, origin time.Time) {
	*c = CaughtUp{Version: r.Text(), asOf: origin.Add(time.Duration(r.Int()))}
	c.SplitDiff = text.SplitDiff{Others: ReadPatches(r), Own: ReadPatches(r), OwnDeleted: ReadPatches(r)}
}
