package document

import (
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
}

// TextIsLost says that neither other site has a document's text. If this disk's history can make its image again, the manifest will have all its chunks here.
func (s *Set) TextIsLost(name string) {
	if d := s.Get(name); d != nil && d.lacksText() {
		s.wantRemake(d, fromOrigin)
	}
}

func (s *Set) wantRemake(d *Document, from remakeFrom) {
	if len(d.manifest.Image) > 0 && s.now.Instant >= d.remaking.notBefore && s.node.HasDiskForCopy(d.weight) {
		d.remaking = remaking{from, s.now.Instant.Add(s.tuning.IdleAfter)}
		s.remakeIfDue(d)
	}
}

// remakeIfDue waits for a checkpoint, which may be deleting the image chunks that the manifest does not name.
func (s *Set) remakeIfDue(d *Document) {
	if d.remaking.due == 0 || d.busy || d.imaging {
		return
	}
	from, past, bytes := d.remaking.due, s.pastOf(d), s.loadBytes(d)
	past.Stopped = s.stopped
	d.remaking.due, d.imaging = 0, true
	s.countJob(bytes)
	s.node.Disk.Spend(d.weight)
	s.startJob(job.Heavy, func() job.Result {
		refs, err := s.remakeImage(past, from)
		return job.Result{Then: func() { // If it failed, the document goes on waiting or failing as it did.
			s.countJob(-bytes)
			d.imaging, d.oldImages = false, true
			d.remaking.notBefore = s.now.Instant.Add(s.tuning.IdleAfter)
			if err == nil && slices.Equal(d.manifest.Image, past.manifest.Image) {
				d.manifest.Image, d.failure, s.saveWanted = refs, nil, true
			}
			s.markDirty(d)
			s.wake(d)
		}}
	})
}

func (s *Set) remakeImage(past *Past, from remakeFrom) ([]chunk.Ref, error) {
	var t *text.Doc
	err := Contain(func() (err error) {
		t, err = past.remake(from)
		return err
	})
	if err != nil {
		return nil, err
	}
	return s.writeImage(t.Freeze(), s.tables.Chunks().NewWriter(past.Name, s.tuning.ChunkBytes))
}

// remake returns what the manifest's image should hold, conflicts included.
func (p *Past) remake(from remakeFrom) (*text.Doc, error) {
	if err := p.listAll(); err != nil {
		return nil, err
	}
	starts, target := p.images(), p.manifest.ImageVersion
	if starts = starts[:len(starts)-1]; from == fromFirstEdit {
		starts = starts[:1]
	}
	for _, start := range starts {
		if !target.Includes(start.Version) {
			continue
		}
		t, err := decodeImage(start.Store, p.Name, start.Chunks, p.Stopped)
		if err == nil {
			err = p.replayTo(t, target)
		}
		if err != ErrNotHeld {
			return t, err
		}
	}
	return nil, ErrNotHeld
}
