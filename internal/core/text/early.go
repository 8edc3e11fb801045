package text

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Two thirds of a busy document's image are the details of its conflicts: the excerpts of all but its newest patches, its settled rivals and its scenes.
// Words, authors, formatting and the places of conflicts are read without them, and nearly every edit is merged without them.
// So a Shelf is told which bytes they are, and the rest of the image gives an early text, which a site can use while it copies them.
//
// An early text gives the answer that the whole one would, or else panics with ErrEarly. It is never purged, and has no image.
// Which bytes are left out is a format: a manifest of one build is read by another.

// ErrEarly is the cause of a panic, by a call that needs what an early text lacks. If that was a merge, the Doc must be thrown away.
var ErrEarly = errors.New("text: the details of its conflicts have yet to come")

// DecodeEarly is DecodeFrom for those bytes of an image that its Shelf was not given by WriteDetails. The checksum is of no use for them, so the caller must have its own.
func DecodeEarly(in io.Reader) (*Doc, error) {
	d, err := (&imageReader{in: bufio.NewReaderSize(in, 512), isEarly: true}).decode(&defaultLimits)
	if err != nil {
		return nil, fmt.Errorf("decode a document without its details: %w", err)
	}
	return d, nil
}

// IsEarly reports whether it came from DecodeEarly.
func (r *metadata) IsEarly() bool { return r.isEarly }

func (r *metadata) mustNotBeEarly() {
	if r.isEarly {
		panic(ErrEarly)
	}
}

// asDetails marks all of a part.
func asDetails(encode partEncoder) partEncoder {
	return func(w *columnWriter) []byte {
		part := encode(w)
		w.detailBytes = len(part)
		return part
	}
}

// newestPages of excerpts are no details, since a retry reads those that came after its first copy.
const newestPages = 8

// partsOfOldExcerpts counts the first parts of excerpts, which are details.
func partsOfOldExcerpts(pages int) int { return max(0, pages-newestPages) / pagesInPart }

// partWithoutLastColumn reads a part whose last column has been left out, and puts an empty one in its place.
func (r *imageReader) partWithoutLastColumn(buffer []byte, columns int) []byte {
	r.uint()
	part := wire.Writer(buffer[:0])
	for range columns - 1 {
		part.Uint(r.uint())
		part.Bytes(r.bytes(nil))
	}
	return append(part, 0, 0)
}

// standInForExcerpts adds pages for the patches before the first page that an early text has. Merges find patches by their pages' versions.
func (d *Doc) standInForExcerpts() {
	const patchesInPage = 512
	t, lacking := &d.patches, new(atomic.Pointer[pageBody])
	lacking.Store(&pageBody{isLacking: true})
	var pages []excerptPage
	var upTo mesh.Vector
	for n := range t.excerpts.page(0).first.compare(t.first()) {
		id := t.first().plus(n)
		if n%patchesInPage == 0 {
			pages = append(pages, excerptPage{first: id, body: lacking})
		}
		edit, page := t.record(id).dot, &pages[len(pages)-1]
		upTo[edit.site()] = d.version[edit.site()] - edit.age(d.version)
		page.count, page.upTo = page.count+1, upTo
	}
	t.excerpts.full = slices.Concat(pages, t.excerpts.full)
}
