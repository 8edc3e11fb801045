package document

import (
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A text that needs one of its cold versions gets them all back, which can be a hundred times its weight.
// So a job does that, within the jobs' share, and purges those that are older than is needed before the text counts again.

// needOldBase notes a cold version. One decoding serves all that wait.
func (d *Document) needOldBase(base mesh.Vector) {
	if d.oldBase != nil {
		base = base.Meet(*d.oldBase)
	}
	d.oldBase = &base
}

// findOldBases does the same for the queued edits.
func (s *Set) findOldBases(d *Document) {
	if !d.text.HasColdHistory() {
		return
	}
	oldest := d.text.Version()
	for _, q := range d.queue {
		oldest = oldest.Meet(q.OldestBase())
	}
	if oldest = oldest.Join(d.text.Watermark()); d.text.IsCold(oldest) {
		d.recent.use(oldest, s.now.Instant)
		d.needOldBase(oldest)
	}
}

// startDecoding has the text decode its old versions, which it does when one is first used.
// It does nothing while other jobs have the memory that this one needs.
func (s *Set) startDecoding(d *Document) {
	t, base, bytes := d.text, *d.oldBase, s.node.jobShare(d.text.ColdWeight())
	if bytes > 0 && !s.takeForJob(bytes) {
		s.forgetUnpacked()
		return
	}
	d.text, d.inJob, d.oldBase = nil, true, nil
	s.startJob(job.Compute, func() job.Result {
		err := Contain(func() error {
			return t.Unless(s.stopped, func() {
				t.Len(base.Meet(t.Version()).Join(t.Watermark()))
				Tidy(t)
			})
		})
		return job.Result{Then: func() {
			s.countJob(-bytes)
			d.inJob = false
			if err != nil {
				s.giveUp(d, err)
			} else {
				s.settleIn(d, t)
			}
		}}
	})
}
