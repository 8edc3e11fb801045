package document

import (
	"errors"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A text's old versions and excerpts lie in chunks of its image. So they are copied, backed up, checked and erased as the rest of it is.

// imageChunk is a text.Chunk.
type imageChunk struct {
	chunks chunk.Store
	id     chunk.ID
}

func (p imageChunk) Size() int             { return p.id.Size }
func (p imageChunk) Read() ([]byte, error) { return p.chunks.Get(p.id) }

func imageChunks(chunks chunk.Store, doc string, image []chunk.Ref) []text.Chunk {
	return mapped(image, func(ref chunk.Ref) text.Chunk { return imageChunk{chunks, chunk.ID{Doc: doc, Ref: ref}} })
}

// Try is for work on the caller's goroutine that may have a text read its excerpts back. If the disk does not give them, it gives up the text, and reports false.
func (s *Set) Try(d *Document, work func()) (ok bool) {
	defer func() {
		p := recover()
		if err, _ := p.(error); errors.Is(err, text.ErrUnreadable) {
			s.giveUp(d, err)
		} else if p != nil {
			panic(p)
		}
	}()
	work()
	return true
}

// shelf is a text.Shelf.
type shelf struct {
	stoppableWriter
	image      *chunk.Writer
	chunks     chunk.Store
	doc        string
	chunkBytes int
}

func (s shelf) ChunkBytes() int         { return s.chunkBytes }
func (s shelf) Keep(p text.Chunk) error { return s.image.Keep(p.(imageChunk).id.Ref) }

func (s shelf) Put(data []byte) (text.Chunk, error) {
	ref, err := s.image.Put(data)
	return imageChunk{s.chunks, chunk.ID{Doc: s.doc, Ref: ref}}, err
}

func (s shelf) Close() error {
	_, err := s.image.Finish()
	return err
}
