package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/text"
)

// merging queues a run of edits of one document, which are quicker to merge together.
// They count as applied already, so the queue is empty whenever apply is not running.
type merging struct {
	queuedFor *document
	queued    []queuedEdit
	edits     []*text.Edit // of queued
	changes   []text.Change
	long      bool // the document that was merged last
}

type queuedEdit struct {
	*entry
	duplicate bool
	ack       Answer
}

// joinsQueue reports whether an entry can be applied before the queued edits are merged.
func (r *Replica) joinsQueue(e *entry) bool {
	d := r.docs.queuedFor
	return d != nil && e.kind == kindEdit && e.doc == d.name && d.text.IsLong() && d.text.Version().Includes(e.edit.Base)
}

func (r *Replica) applyEdit(d *document, e *entry) {
	d.editIn(r.state.branch)
	d.writers.note(e.id, r.config.Tuning.MaxWriters)
	payer, duplicate := r.settle(e.receipt)
	// Each site may apply another's copy first, yet one of the racing copies was new: the one that pays.
	q := &r.docs.merging
	q.queued = append(q.queued, queuedEdit{e, duplicate, acknowledgement(payer, payer != e.receipt)})
	q.queuedFor, q.edits = d, append(q.edits, &e.edit)
}

// merge puts the queued edits in their text.
func (r *Replica) merge() {
	q := &r.docs.merging
	d := q.queuedFor
	if d == nil {
		return
	}
	q.changes = d.text.ApplyAll(q.edits, q.changes)
	r.mark(d)
	if !d.changed {
		d.changed, r.docs.changed = true, append(r.docs.changed, d)
	}
	d.edits = slices.Grow(d.edits, len(q.queued))
	for i, change := range q.changes {
		e := &q.queued[i]
		if !e.duplicate || len(change.Patches) > 0 {
			d.edits = append(d.edits, Edited{e.id, e.edit.Author, change.Patches, change.Overlap})
		}
		if e.call != nil {
			e.ack.Overlap = change.Overlap
			r.docs.acks = append(r.docs.acks, pendingAck{e.call, d, e.ack})
		}
	}
	clear(q.queued)
	clear(q.edits)
	clear(q.changes)
	*q = merging{nil, q.queued[:0], q.edits[:0], q.changes[:0], d.text.IsLong()}
}
