package document

import (
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// An image only saves the time of merging the history. So one that no site can read, or that is wrong in spite of its hash, is made again from that.

// remakeFrom says where the replay may begin.
type remakeFrom uint8

const (
	// fromFirstEdit gives just what the other sites have.
	fromFirstEdit remakeFrom = iota + 1
	// fromOrigin also allows the image with which a history begins once its start has expired. That lacks the conflicts of its time.
	fromOrigin
)

type remaking struct {
	due       remakeFrom // or 0
	notBefore mesh.Instant
	damaged   *Gap // the part of the history that stopped the last attempt
	reported  bool // by TextIsLost
}

// TextIsLost says that neither other site has a document's text. If this disk's history can make its image again, the manifest will have all its chunks here.
// If an attempt has met damage, it returns that part of the history, once. The other sites' segments of it should be given to HistoryArrived.
func (s *Set) TextIsLost(name string) (damaged *Gap) {
	d := s.Get(name)
	if d == nil || !d.lacksText() {
		return nil
	}
	if !d.remaking.reported {
		damaged, d.remaking.reported = d.remaking.damaged, true
	}
	s.wantRemake(d, fromOrigin)
	return damaged
}

func (s *Set) wantRemake(d *Document, from remakeFrom) {
	needed := len(d.manifest.Image) > 0 || s.hasDamagedTail(d)
	if needed && s.now.Instant >= d.remaking.notBefore && s.node.HasDiskForCopy(d.weight) {
		d.remaking.due, d.remaking.notBefore = from, s.now.Instant.Add(s.tuning.IdleAfter)
		s.remakeIfDue(d)
	}
}

func (s *Set) hasDamagedTail(d *Document) bool {
	return slices.ContainsFunc(Manifest{Tail: d.manifest.Tail}.Chunks(), func(ref chunk.Ref) bool { return s.tables.Damage.Has(chunk.ID{Doc: d.name, Ref: ref}) })
}

// remakeIfDue waits for a checkpoint, which may be deleting the image chunks that the manifest does not name.
func (s *Set) remakeIfDue(d *Document) {
	if d.remaking.due == 0 || d.busy || d.imaging || !s.node.Disk.HasRoomToFollow(0) {
		return
	}
	from, past, bytes := d.remaking.due, s.pastOf(d), s.loadBytes(d)
	past.Stopped, past.segments = s.stopped, append(past.segments, onDisk(d.unindexed)...)
	target := d.manifest.ImageVersion
	if d.lacksText() && s.hasDamagedTail(d) {
		target = d.manifest.Version()
	}
	d.remaking.due, d.imaging = 0, true
	s.countJob(bytes)
	s.node.Disk.Spend(d.weight)
	s.startJob(job.Heavy, func() job.Result {
		made, err := s.remakeImage(past, from, target)
		var damaged *Gap
		if errors.Is(err, chunk.ErrDamaged) {
			damaged = past.damagedPart()
		}
		return job.Result{Then: func() { // If it failed, the document goes on waiting or failing as it did.
			s.countJob(-bytes)
			d.imaging, d.oldImages = false, true
			pause := s.tuning.IdleAfter
			if damaged != nil && (d.remaking.damaged == nil || *damaged != *d.remaking.damaged) {
				pause = s.moment() // The other sites may have that part.
			}
			d.remaking.notBefore, d.remaking.damaged, d.remaking.reported = s.now.Instant.Add(pause), damaged, false
			if err == nil && slices.Equal(d.manifest.Image, past.manifest.Image) {
				d.manifest = d.manifest.withImage(made)
				d.failure, s.saveWanted = nil, true
				if d.text != nil && d.text.UsesLastImage() {
					s.unload(d) // That has been replaced.
				}
			}
			s.markDirty(d)
			s.wake(d)
		}}
	})
}

func (s *Set) remakeImage(past *Past, from remakeFrom, target mesh.Vector) (Manifest, error) {
	var t *text.Doc
	err := Contain(func() (err error) {
		t, err = past.remake(from, target)
		return err
	})
	if err != nil {
		return Manifest{}, err
	}
	return s.writeImage(past.Name, t.Freeze(), false)
}

// remake returns what an image of a version should hold, conflicts included. It uses the manifest's own only for a later one.
func (p *Past) remake(from remakeFrom, target mesh.Vector) (*text.Doc, error) {
	if err := p.listAll(); err != nil {
		return nil, err
	}
	starts := p.images()
	own := starts[len(starts)-1]
	if starts = starts[:len(starts)-1]; from == fromFirstEdit {
		starts = starts[:1]
	}
	if own.Version != target && p.isIntact(own.Chunks) {
		starts = []Image{own}
	}
	failure := ErrNotHeld
	for _, start := range starts {
		if !target.Includes(start.Version) {
			continue
		}
		t, err := decodeImage(start.Store, p.Name, start.Chunks, p.Stopped)
		if err == nil {
			err = p.replayTo(t, target)
		}
		if start.Chunks != nil && errors.Is(err, chunk.ErrDamaged) {
			failure = err // Another site's origin may have been copied.
		} else if err != ErrNotHeld {
			return t, err
		}
	}
	return nil, failure
}

// isIntact reads the chunks, which has any damage noted.
func (p *Past) isIntact(refs []chunk.Ref) bool {
	return !slices.ContainsFunc(refs, func(ref chunk.Ref) bool {
		_, err := p.Tables.Chunks().Get(chunk.ID{Doc: p.Name, Ref: ref})
		return errors.Is(err, chunk.ErrDamaged)
	})
}

// damagedPart reads the whole history, so that all that is damaged can be asked for at once.
func (p *Past) damagedPart() *Gap {
	var damaged []Segment
	for _, s := range p.segments {
		if s.edits == nil && errorOf(p.Stopped) == nil && !p.isIntact(s.Chunks()) {
			damaged = append(damaged, s.Segment)
		}
	}
	return gapAround(damaged)
}
