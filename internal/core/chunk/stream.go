package chunk

import (
	"io"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Writer cuts an image into chunks, and commits each as it fills, so that an image of any size takes little memory.
type Writer struct {
	store  Store
	doc    string
	size   int
	buffer []byte
	refs   []Ref
}

// NewWriter starts an image of a document, in chunks of the given size.
func (s Store) NewWriter(doc string, size int) *Writer {
	return &Writer{store: s, doc: doc, size: size}
}

func (w *Writer) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		n := min(len(data)-written, w.size-len(w.buffer))
		w.buffer = append(w.buffer, data[written:written+n]...)
		written += n
		if len(w.buffer) == w.size {
			err = w.flush()
		}
	}
	return written, err
}

func (w *Writer) flush() error {
	if len(w.buffer) == 0 {
		return nil
	}
	ref := RefOf(Image, w.buffer)
	var batch kv.Batch
	w.store.Put(&batch, ID{w.doc, ref}, w.buffer)
	err := w.store.Disk.Commit(batch)
	w.refs, w.buffer = append(w.refs, ref), w.buffer[:0]
	return err
}

// Finish commits the last chunk, and returns them all.
func (w *Writer) Finish() ([]Ref, error) {
	err := w.flush()
	return w.refs, err
}

// Reader reads an image back, one chunk at a time.
type Reader struct {
	store Store
	doc   string
	refs  []Ref
	rest  []byte
	err   error
}

func (s Store) NewReader(doc string, refs []Ref) *Reader {
	return &Reader{store: s, doc: doc, refs: refs}
}

func (r *Reader) Read(into []byte) (int, error) {
	for len(r.rest) == 0 && r.err == nil {
		if len(r.refs) == 0 {
			return 0, io.EOF
		}
		r.rest, r.err = r.store.Get(ID{r.doc, r.refs[0]})
		r.refs = r.refs[1:]
	}
	n := copy(into, r.rest)
	r.rest = r.rest[n:]
	return n, r.err
}

// Err is the disk's error, if a Read had one. It tells a chunk that cannot be read from an image that makes no sense.
func (r *Reader) Err() error { return r.err }
