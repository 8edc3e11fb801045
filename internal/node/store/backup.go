package store

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A backup is a .tar.zst of the format's stamp and of pages of rows. Each row is read as any reader would read it, so its checksum
// has been checked, and the rows may come from several stores. Earlier builds copied Pebble's files, and Restore still takes those.

const (
	pagePrefix = "rows/"
	// pageBytes is the size at which a page is full. Its last row may be of any size.
	pageBytes = 1 << 20
	// largestPage is beyond any page that a node writes.
	largestPage = 1 << 30
)

// Span is the keys in [From, To).
type Span struct{ From, To []byte }

// Everything spans every key that a node uses.
var Everything = Span{To: []byte{0xff}}

// Page is some rows.
type Page wire.Writer

// Add puts a row in the page. Of two rows with one key, a restore keeps the later.
func (p *Page) Add(key, value []byte) {
	(*wire.Writer)(p).Bytes(key)
	(*wire.Writer)(p).Bytes(value)
}

func (p Page) batch() (batch kv.Batch, err error) {
	r := wire.NewReader(p)
	for len(r.Rest()) > 0 && r.Err() == nil {
		batch.Set(r.Bytes(), r.Bytes())
	}
	return batch, r.Err()
}

// ReadPage returns the first rows of some spans, and the spans that are left.
func ReadPage(from kv.Reader, spans []Span) (page Page, left []Span, err error) {
	for i, span := range spans {
		err := from.Scan(span.From, span.To, func(key, value []byte) bool {
			page.Add(key, value)
			if len(page) >= pageBytes {
				left = append([]Span{{keyAfter(key), span.To}}, spans[i+1:]...)
			}
			return left == nil
		})
		if err != nil || left != nil {
			return page, left, err
		}
	}
	return page, nil, nil
}

func keyAfter(key []byte) []byte { return append(append([]byte(nil), key...), 0) }

// Archive writes a backup. Until Close has succeeded, what it has written cannot pass for a whole one.
type Archive struct {
	packed *zstd.Encoder
	files  *tar.Writer
	pages  int
}

// NewArchive writes nothing to w before the first page. The format must have been read after the instant of its rows.
func NewArchive(w io.Writer, format wire.Format) (*Archive, error) {
	packed, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	a := &Archive{packed: packed, files: tar.NewWriter(packed)}
	return a, a.files.WriteHeader(&tar.Header{Name: stampOf(format), Mode: 0o600})
}

func (a *Archive) Add(page Page) error {
	a.pages++
	if err := a.files.WriteHeader(&tar.Header{Name: fmt.Sprint(pagePrefix, a.pages), Size: int64(len(page)), Mode: 0o600}); err != nil {
		return err
	}
	_, err := a.files.Write(page)
	return err
}

func (a *Archive) Close() error { return errors.Join(a.files.Close(), a.packed.Close()) }
