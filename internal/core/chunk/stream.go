package chunk

import (
	"cmp"
	"io"
	"slices"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Writer cuts an image into chunks, and commits them as they fill, so that an image of any size takes little memory.
type Writer struct {
	store  Store
	doc    string
	size   int
	buffer []byte
	refs   []Ref

	batch      kv.Batch // of short chunks, which are not worth a commit each
	batchBytes int
}

// NewWriter starts an image of a document, in chunks of up to the given size.
func (s Store) NewWriter(doc string, size int) *Writer {
	return &Writer{store: s, doc: doc, size: size}
}

func (w *Writer) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		n := min(len(data)-written, w.size-len(w.buffer))
		w.buffer = append(w.buffer, data[written:written+n]...)
		written += n
		if len(w.buffer) == w.size {
			err = w.cut()
		}
	}
	return written, err
}

// Put adds a chunk of its own to the image. Data must not be changed afterwards.
func (w *Writer) Put(data []byte) (Ref, error) {
	if err := w.cut(); err != nil {
		return Ref{}, err
	}
	err := w.add(data)
	return w.refs[len(w.refs)-1], err
}

// Keep adds a chunk that the disk has already. It gives ErrMissing if that is not so.
func (w *Writer) Keep(ref Ref) error {
	if has, err := w.store.Has(ID{w.doc, ref}); !has {
		return cmp.Or(err, ErrMissing)
	}
	err := w.cut()
	w.refs = append(w.refs, ref)
	return err
}

// cut ends a chunk with what has been written.
func (w *Writer) cut() error {
	if len(w.buffer) == 0 {
		return nil
	}
	data := w.buffer
	switch w.buffer = data[:0]; {
	case w.batchBytes+len(data) >= w.size: // It is committed at once.
	case 2*len(data) < cap(data):
		data = slices.Clone(data)
	default:
		w.buffer = nil // The batch keeps it.
	}
	return w.add(data)
}

func (w *Writer) add(data []byte) error {
	ref := RefOf(Image, data)
	w.store.Put(&w.batch, ID{w.doc, ref}, data)
	w.refs = append(w.refs, ref)
	w.batchBytes += len(data)
	if w.batchBytes < w.size {
		return nil
	}
	return w.commit()
}

func (w *Writer) commit() error {
	batch := w.batch
	w.batch, w.batchBytes = nil, 0
	return w.store.Disk.Commit(batch)
}

// Finish commits the last chunks, and returns them all. It may be repeated.
func (w *Writer) Finish() ([]Ref, error) {
	err := w.cut()
	if err == nil && w.batchBytes > 0 {
		err = w.commit()
	}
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
