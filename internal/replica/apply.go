package replica

import (
	"errors"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/text"
)

// apply takes committed entries in causal order, a batch at a time so that requests are not kept waiting.
func (r *Replica) apply() {
	if r.installing {
		return
	}
	budget, first := r.config.Tuning.ApplyBatch, mesh.Site(0)
	if r.docs.long {
		budget *= 4 // Its edits are merged on several cores, and the more at once the better.
	}
	if backlog := r.backlog(); backlog > budget {
		// Acknowledgements wait only for this site's entries, and a long backlog deserves longer turns.
		budget, first = min(max(budget, backlog/16), 8*budget), r.config.Site
	}
	for before := -1; before != budget; {
		before = budget
		for i := range mesh.Site(mesh.Sites) {
			s := (first + i) % mesh.Sites
			for budget > 0 && r.out.Err == nil && r.applyNext(s) {
				budget--
			}
		}
	}
	r.merge()
	if budget == 0 {
		r.out.Wake = 0
	}
	r.announce()
}

// backlog counts the entries that are committed and not yet applied.
func (r *Replica) backlog() (entries int) {
	for s, committed := range r.logs.Committed() {
		entries += int(committed - min(committed, r.state.applied[s]))
	}
	return entries
}

func (r *Replica) applyNext(site mesh.Site) bool {
	seq := r.state.applied[site] + 1
	// The other two may commit an entry first, but its acknowledgement promises this site's disk too.
	if seq > r.logs.Committed()[site] || site == r.config.Site && seq > r.logs.Durable()[site] {
		return false
	}
	e := r.logs.At(site, seq).Entry
	if !r.state.applied.Includes(e.seen) {
		// What its site had applied is committed, even if no vote for that is remembered after a restart.
		if r.logs.Learn(e.seen) {
			r.out.Wake = 0
		}
		return false
	}
	if !r.joinsQueue(e) {
		r.merge()
	}
	slot := r.logs.Take(site, seq)
	r.stirred = true
	if e.kind == kindBegin {
		r.state.begin(e)
		r.state.applied[site] = seq
		return true
	}
	r.state.applied[site], r.state.seen[site] = seq, r.state.seen[site].Join(e.seen)
	r.state.account.Apply(site, e.op)
	if site != r.config.Site && (e.kind != kindNote || e.op != pool.Op{}) {
		r.unseen += 1 + len(slot.Data)/256
	}

	switch e.kind {
	case kindNote:
		r.steerSoon = r.steerSoon || e.op != pool.Op{} // a give may be ours to take
		r.answerPool(e)
	case kindCreate:
		r.applyCreate(e)
	default:
		d := r.doc(e.doc)
		if d == nil || !d.text.Version().Includes(e.edit.Base) || e.kind == kindEdit && !e.edit.Base.Includes(d.text.Horizon()) {
			r.fail(damaged("entry", errors.New("its document or its base is not here")))
			return false
		}
		if r.touch(d); e.kind == kindHorizon {
			d.applyPromise(site, e.edit.Base, r.state.roster)
		} else {
			r.applyEdit(d, e)
		}
	}
	return true
}

func (r *Replica) applyCreate(e *entry) {
	d := r.doc(e.doc)
	existed := d != nil
	if !existed {
		d = r.keep(&document{name: e.doc, text: text.New(), writers: writers{used: map[string]numbers{}}})
		r.touch(d)
	}
	r.answer(e.call, Answer{Version: r.version(d), Duplicate: existed})
}

// pendingAck waits for the end of the batch, so that one version string serves all its edits.
type pendingAck struct {
	call   *call
	doc    *document
	answer Answer
}

func (r *Replica) announce() {
	for _, d := range r.docs.changed {
		r.out.Changes = append(r.out.Changes, Change{d.name, r.version(d), d.text.Version(), d.edits})
		d.changed, d.edits = false, nil
	}
	for _, ack := range r.docs.acks {
		ack.answer.Version = r.version(ack.doc)
		r.answer(ack.call, ack.answer)
	}
	clear(r.docs.changed)
	clear(r.docs.acks)
	r.docs.changed, r.docs.acks = r.docs.changed[:0], r.docs.acks[:0]
}
