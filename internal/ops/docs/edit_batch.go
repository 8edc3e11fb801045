package docs

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/rpc"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Outcome is what Edit would have returned for one edit of a batch.
type Outcome struct {
	Ack Ack
	Err error
}

// Edits makes many edits at once, and returns their outcomes in the same order. Each stands or falls alone.
// The edits of one shard travel together, to the node that hosts it and into that node's loop.
func (o *Ops) Edits(ctx context.Context, edits []Edit) ([]Outcome, error) {
	outcomes := make([]Outcome, len(edits))
	byShard := map[mesh.Shard][]int{}
	for i := range edits {
		outcomes[i].Err = edits[i].ResolveHold()
		if outcomes[i].Err == nil {
			outcomes[i].Err = o.Shed(&edits[i])
		}
		if outcomes[i].Err == nil {
			shard := mesh.ShardOf(edits[i].Doc)
			byShard[shard] = append(byShard[shard], i)
		}
	}
	var others sync.WaitGroup
	left := len(byShard)
	for shard, indexes := range byShard {
		left--
		if left == 0 {
			o.editShard(ctx, shard, indexes, edits, outcomes)
		} else {
			others.Go(func() { o.editShard(ctx, shard, indexes, edits, outcomes) })
		}
	}
	others.Wait()
	return outcomes, nil
}

// editShard makes the edits with the given indexes, and fills in their outcomes. Those that meet a handoff follow their shard.
func (o *Ops) editShard(ctx context.Context, shard mesh.Shard, indexes []int, edits []Edit, outcomes []Outcome) {
	var pursuit node.Pursuit
	var interrupted []int
	for again := true; again; {
		o.sendToShard(ctx, shard, indexes, edits, outcomes)
		var moved []int
		for _, i := range indexes {
			if err := outcomes[i].Err; node.Interrupted(err) {
				moved, interrupted = append(moved, i), append(interrupted, i)
			} else if node.Left(err) {
				moved = append(moved, i)
			}
		}
		indexes, again = moved, moved != nil && pursuit.Again(ctx, o.node, placement.Set(0).With(shard))
	}
	for _, i := range interrupted {
		outcomes[i].Err = o.node.AfterInterruption(&outcomes[i].Ack, outcomes[i].Err)
	}
}

func (o *Ops) sendToShard(ctx context.Context, shard mesh.Shard, indexes []int, edits []Edit, outcomes []Outcome) {
	question := shardEdits{shard: shard, edits: make([]*Edit, len(indexes))}
	docs := make([]string, len(indexes))
	for k, i := range indexes {
		question.edits[k], docs[k] = &edits[i], edits[i].Doc
	}
	answer, twice, err := methodEdits.AllByAnyWay(context.WithoutCancel(ctx), o.node, slices.Compact(docs), question)
	if err == nil && len(answer) != len(indexes) {
		err = node.ErrGarbled
	}
	for k, i := range indexes {
		outcome := Outcome{Err: err}
		if err == nil {
			outcome = answer[k]
		}
		if twice {
			outcome.Ack, outcome.Err = OfSecondCopy(outcome.Ack, outcome.Err)
		}
		outcomes[i] = outcome
	}
}

// The question and the answer between the node that took a batch and one that hosts a shard.
type (
	shardEdits struct {
		shard mesh.Shard
		edits []*Edit
	}
	shardOutcomes []Outcome
)

// IsFirst is for node.Spoilable.
func (o *shardOutcomes) IsFirst() bool {
	return !slices.ContainsFunc(*o, func(o Outcome) bool { return o.Err != nil || o.Ack.Duplicate })
}

func (o *Ops) editsHere(ctx context.Context, q shardEdits) (shardOutcomes, error) {
	h, err := o.node.AwaitHost(q.shard)
	if err != nil {
		return nil, err
	}
	requests := make([]replica.Request, len(q.edits))
	for i, edit := range q.edits {
		requests[i] = o.node.Guarded(ctx, edit.Doc, (*replica.Edit)(edit))
	}
	answers := h.CallAll(requests)
	outcomes := make(shardOutcomes, len(answers))
	for i := range answers {
		if a := &answers[i]; a.Err != nil {
			outcomes[i].Err = a.Err
		} else {
			outcomes[i].Ack = o.ackOf(a)
		}
	}
	o.seekAllInHistory(ctx, q.edits, outcomes)
	return outcomes, nil
}

// seekAllWithin bounds the looking for all the edits of a batch. Those that it does not reach get 503.
const seekAllWithin = time.Second

func (o *Ops) seekAllInHistory(ctx context.Context, edits []*Edit, outcomes []Outcome) {
	var due time.Time
	for i, edit := range edits {
		if outcome := &outcomes[i]; o.mayBeRetry(edit, outcome.Err) {
			if due.IsZero() {
				due = time.Now().Add(seekAllWithin)
			}
			ctx, cancel := context.WithDeadline(ctx, due)
			outcome.Ack, outcome.Err = o.seekInHistory(ctx, *edit, outcome.Err)
			outcome.Err = node.InTime(outcome.Err)
			cancel()
		}
	}
}

func (q *shardEdits) Pack(w *wire.Writer, origin time.Time) {
	w.Count(int(q.shard))
	w.Count(len(q.edits))
	for _, edit := range q.edits {
		edit.Pack(w, origin)
	}
}

func (q *shardEdits) Unpack(r *wire.Reader, origin time.Time) {
	q.shard = mesh.Shard(r.Below(mesh.Shards))
	q.edits = make([]*Edit, r.Count())
	for i := range q.edits {
		q.edits[i] = new(Edit)
		q.edits[i].Unpack(r, origin)
	}
}

func (o *shardOutcomes) Pack(w *wire.Writer, origin time.Time) {
	w.Count(len(*o))
	for _, outcome := range *o {
		w.Bool(outcome.Err != nil)
		if outcome.Err == nil {
			outcome.Ack.Pack(w, origin)
			continue
		}
		var refusal wire.Writer
		rpc.WriteError(&refusal, outcome.Err)
		w.Bytes(refusal)
	}
}

func (o *shardOutcomes) Unpack(r *wire.Reader, origin time.Time) {
	*o = make(shardOutcomes, r.Count())
	for i := range *o {
		outcome := &(*o)[i]
		if r.Bool() {
			outcome.Err = rpc.ReadError(wire.NewReader(r.Bytes()))
		} else {
			outcome.Ack.Unpack(r, origin)
		}
	}
}
