package document

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/job"
)

// A large text is copied in two steps, with the details of its conflicts last. Between them an early text takes edits, and serves readers of its words.
// Whoever needs more is treated as if there were no text yet. Nothing of this is saved or told to another site: the gap stays open until every chunk is here.
//
// It never takes the place of a text from before the snapshot, which could still list its conflicts if the site were cut off again.
//
// The whole text is loaded aside, while the early one still serves, and then merges the few edits that came meanwhile. So the edits hardly stop for it.

// early is kept from the first step until the whole text is loaded.
type early struct {
	manifest Manifest // the disk has all its chunks but the details
	weight   int      // of the whole text
	next     *aside
}

// aside is a text that is to take another's place.
type aside struct {
	standIn Document // holds it, and its room in memory
	load    load
}

// EarlyTextArrived is TextArrived for a manifest of which the disk lacks some details.
func (s *Set) EarlyTextArrived(name string, m Manifest) {
	if d := s.Get(name); d != nil && d.lacksText() && d.early == nil && !d.IsResident() {
		d.early = &early{manifest: m, weight: d.weight}
		s.activate(d)
	}
}

// HasEarlyText reports whether the text that is in memory, or in a job, is an early one.
func (d *Document) HasEarlyText() bool { return d.loadedEarly && d.IsResident() }

// advanceEarly takes the next step from no text to an early one, or from that to the whole. It reports whether the document must be looked at again.
func (s *Set) advanceEarly(d *Document) bool {
	switch e := d.early; {
	case e == nil:
	case d.TextGivenUp(), d.failure != nil, !d.lacksText() && !d.HasEarlyText():
		s.dropEarlyUnlessLent(d)
	case e.next != nil:
		if !e.next.standIn.inJob && !d.inJob {
			s.takeOver(d)
			return true
		}
	case !d.lacksText() || s.AwaitsCopy(d, true) && (d.wanted || len(d.queue) > 0):
		return !s.loadAside(d)
	}
	return false
}

// loadAside reports whether it has begun.
func (s *Set) loadAside(d *Document) bool {
	e, l := d.early, s.loadOf(d)
	if first := l.manifest.ImageVersion; !l.target.Includes(first) {
		if !d.IsResident() && d.version.Includes(first) {
			s.skipQueue(d) // Another site's image has some of them already.
		}
		return false
	}
	a := &aside{Document{name: d.name, record: record{weight: e.weight}, usedAt: s.now.Instant}, l}
	if !s.reserveForLoad(&a.standIn, true) {
		s.node.release(&a.standIn)
		s.dropEarlyUnlessLent(d) // With memory short, it is loaded once and whole.
		return false
	}
	bytes := s.loadBytes(&a.standIn)
	e.next, a.standIn.inJob = a, true
	s.startRanked(job.Compute, d.version.Sum(), func() job.Result {
		t, err := l.run()
		return job.Result{Err: diskError(err), Then: func() {
			s.countJob(-bytes)
			if a.standIn.inJob = false; d.early == e {
				a.standIn.text = t
				s.activate(d)
			}
		}}
	})
	return true
}

// takeOver has the text that was loaded aside become the document's. If there is none after all, the whole one is loaded as usual.
func (s *Set) takeOver(d *Document) {
	a, l := d.early.next, s.loadOf(d)
	t := a.standIn.text
	if t == nil || l.isEarly != a.load.isEarly || !slices.Equal(l.manifest.Image, a.load.manifest.Image) {
		s.dropEarly(d)
		return
	}
	s.node.release(&a.standIn)
	d.text, d.untidy, d.weight, d.early.next = nil, false, t.Weight(), nil
	s.node.hold(d, d.weight, s.now.Instant)
	s.countJob(s.loadBytes(d))
	s.startLoad(d, t)
}

// dropEarlyUnlessLent keeps to the rule that a document with an early text knows of that, and so will replace it.
func (s *Set) dropEarlyUnlessLent(d *Document) {
	if !d.inJob || !d.loadedEarly {
		s.dropEarly(d)
	}
}

// dropEarly leaves the document to wait for its whole text.
func (s *Set) dropEarly(d *Document) {
	e := d.early
	if e == nil {
		return
	}
	if d.early = nil; e.next != nil {
		s.node.release(&e.next.standIn)
	}
	if d.text != nil && d.text.IsEarly() {
		s.unload(d)
		d.weight = max(d.weight, e.weight)
		s.wake(d)
	}
}

// withoutDetails lacks the chunks that an early text does without.
func (m Manifest) withoutDetails() Manifest {
	image := m.Image
	m.Image = nil
	for i, ref := range image {
		if _, isDetail := slices.BinarySearch(m.Details, uint32(i)); !isDetail {
			m.Image = append(m.Image, ref)
		}
	}
	m.Details = nil
	return m
}

// EarlyChunks lists all that the load of an early text reads, or nothing if there can be none.
func (m Manifest) EarlyChunks() []chunk.Ref {
	if len(m.Details) == 0 {
		return nil
	}
	return m.withoutDetails().Chunks()
}
