package document

import (
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A loan is the time for which merging jobs have a text. The next job is started while the last is still running, so the merging
// does not stop for the replica's cycles. Jobs also answer the inquiries of new edits, so admitting does not stop for the merging.
//
// The text comes back when the last job has ended. No more are started once a request waits for it, or after longestLoan.
type loan struct {
	desk    *desk
	began   mesh.Instant
	jobs    int      // that have yet to end
	batches []*batch // that have yet to be finished, in the queue's order
	edits   int      // of those
	isBrisk bool     // its batches are short, so more may follow, and an inquiry soon has its turn
	err     error
}

const (
	// briskEdits are the most in one batch of a brisk loan. An inquiry waits for one batch at most.
	briskEdits = 256
	// longestLoan is how often a busy text comes back, to be imaged or unloaded. The merging then stops for one cycle.
	longestLoan = 8 * mergeTime
)

// desk is what the jobs of a loan share. Jobs run in any order, so each takes whichever work is first.
type desk struct {
	inUse  sync.Mutex // by the job that has the two below
	text   *text.Doc
	halted bool // a batch was left unfinished, so the later ones cannot be merged

	mu        sync.Mutex
	inquiries []*Inquiry
	batches   []*batch
}

// take gives all the inquiries, since clients wait for them and they are quick, or else the oldest batch.
func (k *desk) take() (inquiries []*Inquiry, b *batch) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if inquiries, k.inquiries = k.inquiries, nil; len(inquiries) == 0 && len(k.batches) > 0 {
		b, k.batches = k.batches[0], k.batches[1:]
	}
	return inquiries, b
}

func (k *desk) put(inquiries []*Inquiry, batches ...*batch) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.inquiries, k.batches = append(k.inquiries, inquiries...), append(k.batches, batches...)
}

// startMerge does nothing while other jobs have the memory that this one needs.
// If there is no room for what the text would grow to, it is unloaded instead.
func (s *Set) startMerge(d *Document) {
	l := &loan{desk: &desk{text: d.text}, began: s.now.Instant}
	n, expected := d.nextBatch(mergeTime)
	if l.isBrisk = !d.needsDecoding(n) && s.areBrisk(d, d.queue[:min(n, briskEdits)]); l.isBrisk {
		d.text, d.inJob, d.loan = nil, true, l
		for l.isBrisk && l.edits < n {
			s.lendBriskBatch(d, min(n-l.edits, briskEdits))
		}
		s.extendLoan(d)
		return
	}
	growth := growthBy(d.queue[:n])
	bytes := s.bytesToMerge(growth)
	if !s.takeForJob(bytes) {
		s.forgetUnpacked()
		return
	}
	if bytes > 0 && !s.node.grow(d, growth, s.now.Instant) {
		s.countJob(-bytes)
		if !d.imaging {
			s.unload(d)
		}
		return
	}
	class := job.Quick
	if expected > 10*jobTime || d.needsDecoding(n) {
		class = job.Compute
	}
	// A document that could be loaded whole within jobTime is too light to be the cause of its slow merges.
	if d.slow && d.imageTime() > jobTime {
		class = job.Heavy
	}
	d.text, d.inJob, d.loan = nil, true, l
	s.lendBatch(d, n, class, bytes)
}

func growthBy(edits []Queued) (growth int) {
	for _, q := range edits {
		growth += q.size().Weight()
	}
	return growth
}

// bytesToMerge allows for a large edit to be read, unpacked and parsed.
func (s *Set) bytesToMerge(growth int) int { return s.node.jobShare(3 * growth) }

// areBrisk reports whether some edits should be merged within a few milliseconds, in next to no memory.
func (s *Set) areBrisk(d *Document, edits []Queued) bool {
	var expected time.Duration
	for _, q := range edits {
		if expected += q.expected; q.Payload != nil {
			return false
		}
	}
	return d.pace <= freeTime && expected <= 2*jobTime && s.bytesToMerge(growthBy(edits)) == 0
}

// extendLoan gives the jobs whatever has come for them, unless the text is to come back.
func (s *Set) extendLoan(d *Document) {
	l := d.loan
	if !l.isBrisk || d.wanted || s.now.Instant.Sub(l.began) >= longestLoan {
		return
	}
	s.lendInquiries(d)
	// One batch waits behind the one in hand. Further edits gather, since they are merged faster together.
	for l.isBrisk && time.Duration(l.edits)*(Size{Patches: 1}.Time()+d.pace) < mergeTime {
		n := min(len(d.queue)-l.edits, briskEdits)
		if n <= 0 || n < briskEdits && len(l.batches) > 1 {
			return
		}
		s.lendBriskBatch(d, n)
	}
}

// lendBriskBatch lets the loan run out instead, if the edits are not brisk.
func (s *Set) lendBriskBatch(d *Document, n int) {
	l := d.loan
	if l.isBrisk = s.areBrisk(d, d.queue[l.edits:][:n]); l.isBrisk {
		s.lendBatch(d, n, job.Quick, 0)
	}
}

// lendBatch has the next n edits of the queue merged. Its bytes have been taken from the share for jobs.
func (s *Set) lendBatch(d *Document, n int, class job.Class, bytes int) {
	l := d.loan
	b := &batch{queued: slices.Clone(d.queue[l.edits:][:n]), group: briskEdits, stopped: s.stopped, bytes: bytes, follows: l.jobs > 0}
	if d.pace > freeTime {
		b.group = 1 // to find out whose edits are the slow ones
	}
	s.takeUnpacked(d, b.queued)
	l.batches, l.edits = append(l.batches, b), l.edits+n
	l.desk.put(nil, b)
	s.startLoanJob(d, class)
}

// startLoanJob must be called once for each put.
func (s *Set) startLoanJob(d *Document, class job.Class) {
	l, chunks, name, node := d.loan, s.tables.Chunks(), d.name, s.node
	l.jobs++
	s.startJob(class, func() job.Result {
		k := l.desk
		k.inUse.Lock()
		defer k.inUse.Unlock()
		inquiries, b := k.take()
		var err error
		switch {
		case k.halted:
		case b == nil:
			err = Contain(func() error { answerAll(k.text, inquiries); return nil })
			k.halted = err != nil
		case b.follows && needsDecoding(k.text, b.queued):
			k.halted = true
		default:
			if b.run(k.text, chunks, name, node, mergeTime); b.err == nil {
				b.err = safely(func() { k.text.Tidy(); b.version, b.weight = k.text.Version(), k.text.Weight() })
			}
			err, k.halted = b.err, b.err != nil || len(b.changes) < len(b.queued)
		}
		halted := k.halted
		return job.Result{Err: diskError(err), Then: func() {
			if l.isBrisk = l.isBrisk && !halted; err != nil {
				l.err = err
			}
			s.endLoanJob(d, inquiries, b)
		}}
	})
}

// endLoanJob is given the work that the job took. Jobs may be heard from in another order than that in which they ran.
func (s *Set) endLoanJob(d *Document, inquiries []*Inquiry, ended *batch) {
	l := d.loan
	s.endInquiries(inquiries)
	if ended != nil {
		ended.hasEnded = true
	}
	for len(l.batches) > 0 && l.batches[0].hasEnded {
		b := l.batches[0]
		l.batches[0], l.batches, l.edits = nil, l.batches[1:], l.edits-len(b.queued)
		s.countJob(-b.bytes)
		if !d.erased && b.err == nil && len(b.changes) > 0 {
			d.weight = b.weight
			s.node.hold(d, d.weight, s.now.Instant)
			s.finishMerge(d, b)
		}
	}
	if l.jobs--; l.jobs > 0 {
		s.activate(d)
		return
	}
	d.inJob, d.loan = false, nil
	if l.err != nil && !d.erased {
		s.giveUp(d, l.err)
	} else {
		s.settleIn(d, l.desk.text)
	}
}
