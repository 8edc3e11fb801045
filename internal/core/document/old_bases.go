package document

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A text that needs one of its cold versions, or the details of its conflicts, gets everything back, which can be a hundred times its weight.
// So a job does that, within the jobs' share, and purges the versions that are older than is needed before the text counts again.
//
// What is left may still double its weight, and the clients of a site that was away bring old bases for many documents at once.
// If that pushed other texts out, their loads would make more answers late, and so more bases old, without end.
// So the law is that what comes back from the shelf pushes no text out. If the texts have no room for it, it is a stopover:
// it counts in a small share of its own, and goes back when another needs that.

// stopover is what a text has brought back while memory was full.
type stopover struct {
	bytes  int // that are in the stopovers' share, and so not in that of the texts
	began  mesh.Instant
	before lightness
}

// lightness is how much of itself a text leaves on the disk.
type lightness struct {
	inMemoryFrom mesh.Vector
	lacksDetails bool
}

func lightnessOf(t *text.Doc) lightness { return lightness{t.InMemoryFrom(), t.LacksDetails()} }

// restore makes a text as light again. It may take long.
func (l lightness) restore(t *text.Doc) {
	if !t.HasColdHistory() {
		return
	}
	if t.KeepInMemoryFrom(l.inMemoryFrom); l.lacksDetails {
		t.ShelveDetails()
	}
	Tidy(t)
}

// shortestStopover is time enough for an edit that has been admitted to be committed and merged.
const shortestStopover = inUseFor / 2

// needOldBase notes a cold version. One decoding serves all that wait.
func (d *Document) needOldBase(base mesh.Vector) {
	if d.oldBase != nil {
		base = base.Meet(*d.oldBase)
	}
	d.oldBase = &base
}

// UseDetails is for a reader of conflicts who has been given the document's text. It reports whether that has their details.
// If not, the Listener will hear when to ask again.
func (s *Set) UseDetails(d *Document, t *text.Doc) bool {
	if t != d.text {
		return true // One from before a snapshot is never changed. Its reader decodes them apart.
	}
	if s.needDetails(d) {
		d.wanted = true
		s.activate(d)
	}
	return !t.LacksDetails()
}

// needDetails reports whether they must be decoded.
func (s *Set) needDetails(d *Document) bool {
	lacks := d.text.LacksDetails()
	if d.recent.useDetails(lacks && !d.needsDetails, s.now.Instant); lacks {
		d.needsDetails = true
		d.needOldBase(d.text.InMemoryFrom())
	} else {
		d.text.UseDetails()
	}
	return lacks
}

// findOldBases notes what the queued edits need.
func (s *Set) findOldBases(d *Document) {
	if !d.text.HasColdHistory() {
		return
	}
	oldest := d.text.Version()
	for _, q := range d.queue {
		if oldest = oldest.Meet(q.OldestBase()); q.Settles != nil {
			s.needDetails(d)
		}
	}
	if oldest = oldest.Join(d.text.Watermark()); d.text.IsCold(oldest) {
		d.recent.use(oldest, s.now.Instant)
		d.needOldBase(oldest)
	}
}

// startDecoding has the text decode its cold history. It reports false while other jobs, or other stopovers, have the memory that this one needs.
func (s *Set) startDecoding(d *Document) bool {
	t, needsDetails := d.text, d.needsDetails
	base := d.oldBase.Meet(t.Version()).Join(t.Watermark())
	expected := int(t.InMemoryFrom().Sum()-t.InMemoryFrom().Meet(base).Sum()) * versionBytes
	if needsDetails {
		expected += t.Weight()
	}
	expected = min(expected, t.ColdWeight(), s.node.stopovers.Limit()-d.stopover.bytes)
	if !s.node.stopovers.Take(expected) {
		s.node.awaitStopover(s.now.Instant)
		return false
	}
	bytes := s.node.jobShare(t.ColdWeight())
	if bytes > 0 && !s.takeForJob(bytes) {
		s.node.stopovers.Add(-expected)
		s.forgetUnpacked()
		return false
	}
	if !slices.Contains(s.stoppedOver, d) {
		s.stoppedOver, d.stopover.before = append(s.stoppedOver, d), lightnessOf(t)
	}
	counted := t.Weight() - d.stopover.bytes
	d.stopover.bytes += expected
	d.oldBase, d.needsDetails = nil, false
	s.lendAlone(d, func() {
		if t.Len(base); needsDetails {
			t.UseDetails()
		}
		Tidy(t)
	}, func() {
		s.countJob(-bytes)
		d.stopover.began = s.now.Instant
		s.countStopover(d, min(max(0, t.Weight()-counted), s.node.stopovers.Limit()))
		s.stayIfThereIsRoom(d)
	})
	return true
}

// lendAlone has a job work on a text. It calls ended before the text is taken back, or given up.
func (s *Set) lendAlone(d *Document, work, ended func()) {
	t := d.text
	d.text, d.inJob = nil, true
	s.startJob(job.Compute, func() job.Result {
		err := Contain(func() error { return t.Unless(s.stopped, work) })
		return job.Result{Then: func() {
			d.inJob = false
			if ended(); err != nil {
				s.giveUp(d, err)
			} else {
				s.settleIn(d, t)
			}
		}}
	})
}

func (s *Set) countStopover(d *Document, bytes int) {
	s.node.stopovers.Add(bytes - d.stopover.bytes)
	d.stopover.bytes = bytes
}

// stayIfThereIsRoom reports whether what a text has brought back now counts with the rest of it.
func (s *Set) stayIfThereIsRoom(d *Document) bool {
	if d.stopover.bytes > 0 && s.isFullWith(d.stopover.bytes) {
		return false
	}
	s.countStopover(d, 0)
	return true
}

// endStopovers sends back what has had its time.
func (s *Set) endStopovers() {
	s.stoppedOver = slices.DeleteFunc(s.stoppedOver, func(d *Document) bool {
		switch {
		case d.inJob:
			return false
		case d.text == nil || d.erased:
			s.countStopover(d, 0)
			return true
		case s.stayIfThereIsRoom(d):
			s.node.hold(d, d.weight, s.now.Instant)
			return true
		case s.now.Instant.Sub(d.stopover.began) >= s.stopoverTime(d):
			s.sendBack(d)
		}
		return false
	})
}

func (s *Set) stopoverTime(d *Document) time.Duration {
	if s.node.isStopoverAwaited(s.now.Instant) {
		return shortestStopover
	}
	return max(shortestStopover, s.stayOf(d))
}

// sendBack also asks for an image, or each load would decode the old versions again to replay an edit on one of them.
func (s *Set) sendBack(d *Document) {
	t, before := d.text, d.stopover.before
	d.recent.forgetBefore(before.inMemoryFrom)
	s.lendAlone(d, func() { before.restore(t) }, func() {
		s.countStopover(d, 0)
		d.needsImage = true
	})
}
