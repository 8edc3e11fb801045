package replica

import (
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Predecessor is what remains of a replica that has stopped so that its shard can move: see view.Handoff.
type Predecessor struct {
	handoff  view.Handoff
	logs     *shardlog.Logs[*entry.Entry]
	keepSeal func(*view.Seal)
}

// Leave ends the replica. Nothing else may be called after it.
func (r *Replica) Leave() *Predecessor {
	h := r.view.Leave(r.out.Err != nil)
	if h.State.Installed.IsZero() {
		return &Predecessor{handoff: h, keepSeal: r.config.Sealing.Keep}
	}
	h.Serial, h.Decided = r.latest.Serial, r.fresh.LastDecision()
	return &Predecessor{h, r.logs, r.config.Sealing.Keep}
}

// HandOff is for the Promote of one learner, which has the given entries committed.
// Whoever asks after that gets only the votes: two successors could each form a view with a different site.
func (p *Predecessor) HandOff(committed mesh.Vector) []byte {
	if p.keepSeal != nil {
		p.keepSeal(nil) // The next process here would be a second successor.
	}
	h := p.handoff
	if p.logs != nil {
		h.Runs = p.logs.Runs(committed.Join(p.logs.Trimmed()), h.Held, shardlog.Unlimited)
	}
	*p = Predecessor{handoff: view.Handoff{Votes: h.Votes}}
	return encode(h.Write)
}

// PutOffPledge is as for a view.Machine. The Condition says when it holds.
func (r *Replica) PutOffPledge(putOff bool) { r.view.PutOffPledge(putOff) }

// preload has a learner that has caught up load the texts that are being edited. Their clients would otherwise wait for that after the handoff.
func (r *Replica) preload() {
	if r.view.Learner() && r.preloadAt.IsZero() && r.fetcher.CaughtUp() && r.state.Docs.HasAllTexts() {
		r.preloadAt = r.now()
	}
	r.state.Docs.WarmEdited(r.view.Learner() && !r.preloadAt.IsZero())
}

// preloading reports whether a handoff should wait for those texts. It waits a moment for edits to show which they are,
// and gives up on texts that do not fit in memory, or whose merging never rests.
func (r *Replica) preloading() bool {
	lagging := r.state.Docs.IsWarming()
	r.state.Docs.Lagging(func(*document.Document) { lagging = true })
	waited := r.since(r.preloadAt)
	return waited < r.config.Tuning.FetchAfter || lagging && waited < r.config.Tuning.BulkRetry
}

// MissingPayloads lists the payloads that the entries of a handoff name, and that a learner's disk lacks.
// The only other site that has one may be lost at any moment. So the caller fetches them from the predecessor's disk, for TakePayload.
func MissingPayloads(disk kv.Disk, shard mesh.Shard, handoff []byte) (missing []chunk.ID) {
	docs := Documents(disk, shard)
	eachPayload(view.ReadHandoff(wire.NewReader(handoff)).Runs, func(id chunk.ID) {
		if lacks, err := docs.Lacks(id); lacks || err != nil {
			missing = append(missing, id)
		}
	})
	return missing
}

// TakePayload gives a learner one of its MissingPayloads. The replica keeps data.
func (r *Replica) TakePayload(id chunk.ID, data []byte) {
	r.inputs = append(r.inputs, func() { r.transfer.Payloads.Take(id, data, func() {}) })
}

// Promote lets a learner speak for its site. Without a usable handoff it is a new incarnation like any other.
func (r *Replica) Promote(handoff []byte) {
	r.inputs = append(r.inputs, func() {
		rd := wire.NewReader(handoff)
		h := view.ReadHandoff(rd)
		foreign := !h.State.Installed.IsZero() && r.isForeign(&h.View)
		if rd.End() != nil || foreign {
			h = view.Handoff{}
		}
		r.view.Promote(&h)
		for _, run := range h.Runs {
			r.receive(h.View.Ballot, run)
		}
	})
}

// succeed takes over from the predecessor in a handoff, once the logs here have all that its had.
func (r *Replica) succeed() {
	if r.installing() {
		return
	}
	h := r.inheritance()
	if h == nil {
		return
	}
	r.logs.ResetVote(h.Votes.Voted)
	if h.Votes.View == r.view.Current().Ballot {
		r.logs.InheritBacking(h.Votes.Voted, h.Committed)
	}
	r.logs.Learn(h.Committed)  // It may have acknowledged entries on the other two sites' votes.
	r.fresh.Decided(h.Decided) // Another site may acknowledge a decision that neither this one nor the prober knows to be committed.
	r.latest.Serial = max(r.latest.Serial, h.Serial)
	r.out.Probe = true // for the states that its view change needs (rule 3)
}
