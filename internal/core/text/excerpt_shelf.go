package text

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"quillmesh.dev/quillmesh/internal/wire"
)

// A full page of excerpts never changes, and is seldom read before its patches settle. So an image on a disk has runs of pages in chunks of their own,
// as it has a cold history (shelf.go). They then leave memory, and later images take the chunks over.
//
// A volume comes back for good once an image does without its chunks, as when a sweep has dropped some of its pages. So a reader who began earlier finds it too.

// volume is some consecutive pages, as an image has them.
type volume struct {
	data  blob
	pages int

	mu   sync.Mutex
	read weak.Pointer[[]byte] // so that a reader of many pages does not read the disk for each
}

// shelved is where a page's compressed columns lie.
type shelved struct {
	*volume
	place        int // among its pages
	offset, size int
	wordBytes    int
}

func (v *volume) bytes() []byte {
	v.mu.Lock()
	data := v.read.Value()
	v.mu.Unlock()
	if data == nil {
		data = new(v.data.bytes())
		v.mu.Lock()
		defer v.mu.Unlock()
		v.read = weak.Make(data)
	}
	return *data
}

func (s *shelved) columns() []byte { return s.bytes()[s.offset:][:s.size] }

// replaceVolumes brings back those of the last image that this one lacks.
func (s *summingWriter) replaceVolumes(last *atomic.Pointer[[]*volume]) {
	if old := last.Load(); old != nil {
		for _, v := range *old {
			if !slices.Contains(s.volumes, v) {
				v.data.hold()
			}
		}
	}
	volumes := s.volumes
	s.whenWritten = append(s.whenWritten, func() { last.Store(&volumes) })
}

// UsesLastImage reports whether some of the document may be only in the chunks of the image that it last wrote, or was loaded from.
func (d *Doc) UsesLastImage() bool {
	volumes := d.patches.volumes.Load()
	return d.coldHistory != nil || volumes != nil && len(*volumes) > 0
}

// writeOldExcerpts writes some full pages as one part, and then so many empty parts. All that is details.
func (s *summingWriter) writeOldExcerpts(pages []excerptPage, emptyParts int) {
	size := 0
	var head wire.Writer
	for i := range pages {
		head = head[:0]
		n := pages[i].compressedSize(s.columns)
		pages[i].writeHead(&head, n)
		size += len(head) + n
	}
	s.writeDetails(binary.AppendUvarint(nil, uint64(size)))
	for len(pages) > 0 && s.err == nil {
		pages = pages[s.writeSomePages(pages):]
	}
	s.writeDetails(make([]byte, emptyParts))
}

// writeSomePages writes a volume, or else pages that stay in memory, and says how many.
func (s *summingWriter) writeSomePages(pages []excerptPage) (n int) {
	var run wire.Writer
	if old := pages[0].peek().shelved; old != nil {
		if s.marksDetails && old.place == 0 && old.pages <= len(pages) && old.data.heldBytes() == 0 {
			s.writeBlob(old.data)
			s.volumes = append(s.volumes, old.volume)
			return old.pages
		}
		pages[0].write(&run, old.columns())
		s.writeDetails(run)
		return 1
	}
	least := bytesInPart
	if s.marksDetails {
		least = s.shelf.ChunkBytes() / 4
	}
	v, places := new(volume), []*shelved{}
	for ; n == 0 || n < len(pages) && len(run) < least && pages[n].peek().shelved == nil; n++ {
		columns := pages[n].compressed(s.columns)
		pages[n].write(&run, columns)
		places = append(places, &shelved{v, n, len(run) - len(columns), len(columns), pages[n].wordBytes()})
	}
	if !s.marksDetails || len(run) < least {
		s.writeDetails(run)
		return n
	}
	v.data, v.pages = s.writeBlob(blobOf(run)), n
	s.volumes = append(s.volumes, v)
	s.whenWritten = append(s.whenWritten, func() {
		for i, place := range places {
			pages[i].body.Store(&pageBody{isCompressed: true, shelved: place})
		}
	})
	return n
}
