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

// writeOldExcerpts writes some full pages as one part, and then so many empty parts.
func (s *summingWriter) writeOldExcerpts(pages []excerptPage, emptyParts int) {
	size := 0
	for i := range pages {
		size += s.sizeOf(&pages[i])
	}
	s.write(binary.AppendUvarint(nil, uint64(size)))
	for len(pages) > 0 && s.err == nil {
		pages = pages[s.writeSomePages(pages):]
	}
	s.write(make([]byte, emptyParts))
}

// sizeOf is what a full page takes in the image.
func (s *summingWriter) sizeOf(p *excerptPage) int {
	n := p.compressedSize(s.columns)
	s.pageHead = s.pageHead[:0]
	p.writeHead(&s.pageHead, n)
	return len(s.pageHead) + n
}

// writeSomePages writes a volume, or else pages that stay in memory, and says how many.
func (s *summingWriter) writeSomePages(pages []excerptPage) (n int) {
	old := pages[0].peek().shelved
	if old != nil && s.makesVolumes && old.place == 0 && old.pages <= len(pages) && old.data.heldBytes() == 0 {
		s.writeBlob(old.data)
		s.volumes = append(s.volumes, old.volume)
		return old.pages
	}
	if old == nil && s.makesVolumes {
		size, least := 0, s.shelf.ChunkBytes()/4
		for ; n == 0 || n < len(pages) && size < least && pages[n].peek().shelved == nil; n++ {
			size += s.sizeOf(&pages[n])
		}
		if size >= least {
			s.writeVolume(pages[:n], size)
			return n
		}
	}
	n = max(n, 1)
	for i := range n {
		columns := pages[i].compressed(s.columns)
		s.pageHead = s.pageHead[:0]
		pages[i].writeHead(&s.pageHead, len(columns))
		s.write(s.pageHead)
		s.write(columns)
	}
	return n
}

// writeVolume has the pages leave memory once the image is written.
func (s *summingWriter) writeVolume(pages []excerptPage, size int) {
	v, run, places := &volume{pages: len(pages)}, make(wire.Writer, 0, size), make([]*shelved, len(pages))
	for i := range pages {
		columns := pages[i].compressed(s.columns)
		pages[i].write(&run, columns)
		places[i] = &shelved{v, i, len(run) - len(columns), len(columns), pages[i].wordBytes()}
	}
	v.data = s.writeBlob(blobOf(run))
	s.volumes = append(s.volumes, v)
	s.whenWritten = append(s.whenWritten, func() {
		for i, place := range places {
			pages[i].body.Store(&pageBody{isCompressed: true, shelved: place})
		}
	})
}
