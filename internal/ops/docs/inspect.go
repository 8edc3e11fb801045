package docs

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Inspection asks for an outline, a search or the places of a quotation. It chooses a version as a Read does.
type Inspection struct {
	Doc       string
	After, At string
	Fresh     bool
	Caller    string // whose other heavy inspections this one may have to wait for
	Question  clause.Question
}

// Inspected answers an Inspection.
type Inspected struct {
	Of     Text // without the text itself
	Answer clause.Answer
}

// Inspect answers at the node that hosts the document, from the text where it lies.
func (o *Ops) Inspect(ctx context.Context, q Inspection) (Inspected, error) {
	asked := time.Now()
	result, err := methodInspect.Read(ctx, o.node, q.Doc, q)
	took := time.Since(asked)
	if err == nil && q.At == "" && agedOnTheWay(time.Since(result.Of.AsOf), took) {
		ctx, cancel := context.WithTimeout(ctx, min(node.StaleAfter, node.ReadWithin-took))
		defer cancel()
		q.After, q.Fresh = result.Of.Version, false
		again, err := methodInspect.Versioned().Read(ctx, o.node, q.Doc, q)
		if err == nil && again.Of.AsOf.After(result.Of.AsOf) {
			result = again
		}
	}
	result.Of.Staleness = time.Since(result.Of.AsOf)
	return result, err
}

func (o *Ops) inspectHere(ctx context.Context, q Inspection) (Inspected, error) {
	ctx, cancel := context.WithTimeout(ctx, node.ReadWithin)
	defer cancel()
	if err := o.awaitCores(ctx, q); err != nil {
		return Inspected{}, err
	}
	read := &replica.Read{Doc: q.Doc, After: q.After, At: q.At, Fresh: q.Fresh, Brief: true, ForEdit: q.Question.Quotation != ""}
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), read)
	if err != nil {
		return Inspected{}, node.InTime(err)
	}
	defer a.Reading.Text.Release()
	reader := a.Reading.Text.Reader(a.Reading.At)
	result := Inspected{Of: Text{Length: reader.Len(), Version: a.Version, AsOf: o.node.TimeOf(a.FreshAt)}}
	freeSlot := func() {}
	defer func() { freeSlot() }()
	source := clause.Source{Doc: q.Doc, Version: a.Version}
	result.Answer, err = clause.Ask(reader, a.Reading.Open(), o.searches.Narrow(source, q.Question), func() (err error) {
		freeSlot, err = o.work.TakeSlot(ctx, q.Caller)
		return err
	})
	if err == nil {
		o.searches.Note(source, reader.Len(), q.Question, result.Answer)
		err = o.node.KeepIfRoom(ctx, result.Pieces())
	}
	return result, err
}

// coresWithin leaves a search the time to be answered in.
const coresWithin = 2 * time.Second

var errShortOfCores = problem.New(problem.Overloaded, "this node is short of cores, and uses them for edits first: wait, and ask again")

// awaitCores puts searches and outlines behind all other work. They begin agents' tasks, so a node that is short of cores
// lets only as many begin as it can finish. A quotation is part of an edit, and does not wait.
func (o *Ops) awaitCores(ctx context.Context, q Inspection) error {
	if q.Question.Quotation != "" {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, coresWithin, errShortOfCores)
	defer cancel()
	if o.searchers.Pass(ctx, q.Caller) != nil {
		return node.InTime(context.Cause(ctx))
	}
	return nil
}

func (i *Inspected) Pieces() []memory.Piece {
	if headings := i.Answer.Outline.Headings; len(headings) > 0 {
		return []memory.Piece{memory.Slice(headings, i.Answer.Bytes())}
	}
	return []memory.Piece{memory.Slice(i.Answer.Found.Matches, i.Answer.Bytes())}
}

// A quotation may be megabytes long, so it travels outside the JSON.
func (q *Inspection) Pack(w *wire.Writer, _ time.Time) {
	rest := *q
	rest.Question.Quotation = ""
	w.Text(q.Question.Quotation)
	node.WriteJSON(w, rest)
}

func (q *Inspection) Unpack(r *wire.Reader, _ time.Time) {
	quotation := r.Text()
	node.ReadJSON(r, q)
	q.Question.Quotation = quotation
}

func (i *Inspected) Pack(w *wire.Writer, origin time.Time) {
	i.Of.Pack(w, origin)
	node.WriteJSON(w, i.Answer)
}

func (i *Inspected) Unpack(r *wire.Reader, origin time.Time) {
	i.Of.Unpack(r, origin)
	node.ReadJSON(r, &i.Answer)
}

func (i *Inspected) WordBytes() int { return i.Answer.Bytes() }
