package history

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// head says how far an index has come. The zero head is that of no index.
type head struct {
	version document.Version
	sorted  document.Version // Those of its edits that are not indexed come after all that are.
	expired mesh.Vector      // the edits that it must no longer show
	// These are positions of blocks. The last is that of the last one, or else of none yet.
	first, last uint64
	images      []image
	replay      time.Duration // about how long the edits beyond the last image take to merge
}

// image is the text as it once was, so that an earlier version need not be replayed from the beginning.
type image struct {
	version mesh.Vector
	weight  int
	replay  time.Duration // from the image before
	chunks  []chunk.Ref
}

// acrossHole is the replay of an image to which the history does not lead. It is so long that neither that image nor the one before is thinned out.
const acrossHole = time.Hour

// longestReplay is how far a version may lie from an image: the usual time for the newest, and up to five times that for older ones.
// Its age is the time that the later edits would take to replay.
func longestReplay(age, usual time.Duration) time.Duration { return usual + min(age/4, 4*usual) }

// thinned drops each image without which no version would take too long to replay. The last always stays.
func thinned(images []image, usual time.Duration) []image {
	var age time.Duration // of the oldest that is kept so far
	kept := []image{images[len(images)-1]}
	for _, earlier := range slices.Backward(images[:len(images)-1]) {
		next := &kept[len(kept)-1]
		if earlier.replay+next.replay <= longestReplay(age, usual) {
			next.replay += earlier.replay
			continue
		}
		age += next.replay
		kept = append(kept, earlier)
	}
	slices.Reverse(kept)
	return kept
}

// deleteOtherImages adds to a batch the removal of the chunks that none of its images needs.
func (h *head) deleteOtherImages(batch *kv.Batch, p *document.Past) error {
	var needed []chunk.Ref
	for _, i := range h.images {
		needed = append(needed, i.chunks...)
	}
	return imageStore(p).DeleteOtherImages(batch, p.Name, needed)
}

// layout changes whenever these rows do. An index with another is made afresh.
const layout = 10

func rowsOf(p *document.Past, disk kv.Reader) rows {
	return rows{disk: disk, table: p.Tables.Index.Within(p.Name)}
}

func imageStore(p *document.Past) chunk.Store {
	return chunk.Store{Disk: p.Tables.Disk, Table: p.Tables.Index}
}

func (h *head) imagesIn(p *document.Past) (images []document.Image) {
	for _, i := range h.images {
		images = append(images, document.Image{Version: i.version, Store: imageStore(p), Chunks: i.chunks})
	}
	return images
}

func (r rows) putHead(batch *kv.Batch, h *head) {
	w := wire.Writer{layout}
	w.Vector(h.version.Vector)
	w.Uint(uint64(h.version.Timeline))
	w.Vector(h.sorted.Vector)
	w.Uint(uint64(h.sorted.Timeline))
	w.Vector(h.expired)
	w.Uint(h.first)
	w.Uint(h.last)
	w.Int(int64(h.replay))
	w.Count(len(h.images))
	for _, i := range h.images {
		w.Vector(i.version)
		w.Count(i.weight)
		w.Int(int64(i.replay))
		w.Count(len(i.chunks))
		for _, ref := range i.chunks {
			w.Bytes(ref.Hash[:])
			w.Count(ref.Size)
		}
	}
	batch.Set(r.of(headRow), w)
}

// head is not sound if there are rows that this build cannot use.
func (r rows) head() (h head, sound bool, err error) {
	row, err := r.disk.Get(r.of(headRow))
	if row == nil {
		return head{}, true, err
	}
	fields := wire.NewReader(row)
	if fields.Byte() != layout {
		return head{}, false, nil
	}
	h.version = document.Version{Vector: fields.Vector(), Timeline: document.Timeline(fields.Uint())}
	h.sorted = document.Version{Vector: fields.Vector(), Timeline: document.Timeline(fields.Uint())}
	h.expired, h.first, h.last, h.replay = fields.Vector(), fields.Uint(), fields.Uint(), time.Duration(fields.Int())
	for range fields.Count() {
		i := image{version: fields.Vector(), weight: int(fields.Uint()), replay: time.Duration(fields.Int())}
		for range fields.Count() {
			ref := chunk.Ref{Kind: chunk.Image}
			copy(ref.Hash[:], fields.Bytes())
			ref.Size = int(fields.Uint())
			i.chunks = append(i.chunks, ref)
		}
		h.images = append(h.images, i)
	}
	if fields.End() != nil {
		return head{}, false, nil
	}
	return h, true, nil
}
