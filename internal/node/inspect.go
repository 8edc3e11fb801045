package node

import (
	"context"
	"encoding/json"
	"runtime"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/turns"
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
func (n *Node) Inspect(ctx context.Context, q Inspection) (Inspected, error) {
	asked, shard := time.Now(), mesh.ShardOf(q.Doc)
	result, _, err := methodInspect.byAnyWay(ctx, n, shard, q)
	took := time.Since(asked)
	if err == nil && q.At == "" && agedOnTheWay(time.Since(result.Of.asOf), took) {
		ctx, cancel := context.WithTimeout(ctx, min(StaleAfter, readWithin-took))
		defer cancel()
		q.After, q.Fresh = result.Of.Version, false
		again, err := methodInspect.on(ctx, n, shard, q)
		if err == nil && again.Of.asOf.After(result.Of.asOf) {
			result = again
		}
	}
	result.Of.Staleness = time.Since(result.Of.asOf)
	return result, err
}

var errInspectionsQueued = problem.New(problem.Overloaded, "you have too many large searches or outlines under way: search for rarer words, give a range, or try again shortly")

func (n *Node) inspectHere(ctx context.Context, q Inspection) (Inspected, error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	read := &replica.Read{Doc: q.Doc, After: q.After, At: q.At, Fresh: q.Fresh, Brief: true, ForEdit: q.Question.Quotation != ""}
	a, err := n.ask(ctx, mesh.ShardOf(q.Doc), read)
	if err != nil {
		return Inspected{}, inTime(err)
	}
	defer a.Reading.Text.Release()
	reader := a.Reading.Text.Reader(a.Reading.At)
	result := Inspected{Of: Text{Length: reader.Len(), Version: a.Version, asOf: n.clock.timeOf(a.FreshAt)}}
	endTurn := func() {}
	defer func() { endTurn() }()
	result.Answer, err = clause.Ask(reader, structure.At(a.Reading.Text, a.Reading.At), q.Question, func() (err error) {
		endTurn, err = n.takeTurn(ctx, q.Caller)
		return err
	})
	if err == nil {
		err = n.keepIfRoom(ctx, result.pieces())
	}
	return result, err
}

func (i *Inspected) pieces() []memory.Piece {
	if headings := i.Answer.Outline.Headings; len(headings) > 0 {
		return []memory.Piece{memory.Slice(headings, i.Answer.Bytes())}
	}
	return []memory.Piece{memory.Slice(i.Answer.Found.Matches, i.Answer.Bytes())}
}

// newHeavyWork keeps each caller's heavy work to a quarter of the cores.
func newHeavyWork() *turns.PerCaller { return turns.NewPerCaller(max(1, runtime.GOMAXPROCS(0)/4)) }

// takeTurn waits until a caller may do more heavy work. After an error, end does nothing.
func (n *Node) takeTurn(ctx context.Context, caller string) (end func(), err error) {
	end, err = n.heavyWork.Take(ctx, caller)
	if err != nil {
		return end, errInspectionsQueued
	}
	return end, nil
}

// A quotation may be megabytes long, so it travels outside the JSON.
func (q *Inspection) write(w *wire.Writer, _ time.Time) {
	rest := *q
	rest.Question.Quotation = ""
	w.Text(q.Question.Quotation)
	writeJSON(w, rest)
}

func (q *Inspection) read(r *wire.Reader, _ time.Time) {
	quotation := r.Text()
	readJSON(r, q)
	q.Question.Quotation = quotation
}

func (i *Inspected) write(w *wire.Writer, origin time.Time) {
	i.Of.write(w, origin)
	writeJSON(w, i.Answer)
}

func (i *Inspected) read(r *wire.Reader, origin time.Time) {
	i.Of.read(r, origin)
	readJSON(r, &i.Answer)
}

func writeJSON(w *wire.Writer, v any) {
	b, _ := json.Marshal(v) // Our own plain types.
	w.Bytes(b)
}

func readJSON(r *wire.Reader, into any) {
	if json.Unmarshal(r.Bytes(), into) != nil {
		r.Fail()
	}
}
