package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/wire"
)

// CatchUp asks what has changed since a version, for a client that has sent an edit meanwhile.
type CatchUp struct {
	Doc   string
	Since string
	After string // a version that the answer must include, if any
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
func (n *Node) CatchUp(ctx context.Context, q CatchUp) (CaughtUp, error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	answer, err := methodCatchUp.on(ctx, n, mesh.ShardOf(q.Doc), q)
	answer.Staleness = time.Since(answer.asOf)
	return answer, inTime(err)
}

func (n *Node) catchUpHere(ctx context.Context, q CatchUp) (CaughtUp, error) {
	a, err := n.ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, Since: q.Since, After: q.After})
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
	answer := CaughtUp{Version: a.Version, asOf: n.clock.timeOf(a.FreshAt)}
	err = n.rendering(ctx, view.Text.Len(view.At), differenceBytes(view), func() []memory.Piece {
		answer.SplitDiff = view.Text.DiffAround(view.Since, view.At, keys)
		return answer.pieces()
	})
	if err == nil {
		err = n.checkEscaped(escapedInserts(answer.Others) + escapedInserts(answer.Own))
	}
	return answer, err
}

// differenceBytes is a guess, since most differences are tiny. One that turns out larger is still counted in full.
func differenceBytes(view *replica.Reading) int { return view.Text.Len(view.At) }

func (c *CaughtUp) pieces() []memory.Piece {
	return []memory.Piece{patchesPiece(c.Others), patchesPiece(c.Own), patchesPiece(c.OwnDeleted)}
}

func (q *CatchUp) write(w *wire.Writer, origin time.Time) {
	w.Text(q.Doc)
	w.Text(q.Since)
	w.Text(q.After)
	w.Count(len(q.Own))
	for i := range q.Own {
		q.Own[i].write(w, origin)
	}
}

func (q *CatchUp) read(r *wire.Reader, origin time.Time) {
	*q = CatchUp{Doc: r.Text(), Since: r.Text(), After: r.Text(), Own: make([]Edit, r.Count())}
	for i := range q.Own {
		q.Own[i].read(r, origin)
	}
}

func (c *CaughtUp) write(w *wire.Writer, origin time.Time) {
	w.Text(c.Version)
	w.Int(int64(c.asOf.Sub(origin)))
	writePatches(w, c.Others)
	writePatches(w, c.Own)
	writePatches(w, c.OwnDeleted)
}

func (c *CaughtUp) read(r *wire.Reader, origin time.Time) {
	*c = CaughtUp{Version: r.Text(), asOf: origin.Add(time.Duration(r.Int()))}
	c.SplitDiff = text.SplitDiff{Others: readPatches(r), Own: readPatches(r), OwnDeleted: readPatches(r)}
}
