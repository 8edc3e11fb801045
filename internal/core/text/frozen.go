package text

import (
	"iter"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Frozen is a document as it was at one moment. Any number of goroutines may read it.
//
// It has no histories, only the blocks' lengths at one version. To read at
// any other, even a short range, it looks into every leaf edited since.
type Frozen struct {
	version, watermark mesh.Vector // as in Doc
	metadata
	sweep    sweep
	blocks   []frozenBlock
	measured mesh.Vector // the version at which the lengths hold
	length   int
	// leafEnds has, for each block that has been read at that version, where its leaves end in it. It is nil if that version is the newest.
	leafEnds []atomic.Pointer[[]int32]
	lease    *lease
	limits   *limits
	lines    lineLog
	weight   int // without the cold history

	summarized *atomic.Int64 // as in the Doc's weight

	coldHistory *coldHistory // a copy of the Doc's, or nil
	restored    func() *Frozen
	decoding    *Decoding
}

type frozenBlock struct {
	leaves []*leaf
	length int
}

// Freeze shares the document's leaves, which d will copy before it changes them.
func (d *Doc) Freeze() *Frozen { return d.FreezeFor(d.version) }

// FreezeFor is Freeze for a reader of one version, whose ranges are then quick to find.
func (d *Doc) FreezeFor(at mesh.Vector) *Frozen {
	if d.IsCold(at) {
		at = d.version
	}
	if d.sweep.purge != nil {
		d.sweep.purge.putDown()
	}
	v := versionSetOf(at)
	lengths := d.whole.take(&d.history, &v)
	f := &Frozen{version: d.version, watermark: d.watermark, metadata: d.metadata, sweep: d.sweep, measured: at, length: lengths.length}
	f.lease, f.limits, f.weight = d.generations.lease(), d.limits, d.weight.total()
	f.summarized, f.sweep.purge, f.lines = d.weight.summarized, nil, d.lines
	if d.coldHistory != nil {
		d.coldHistory.adoptLastImage()
		a := *d.coldHistory
		f.coldHistory, f.restored = &a, sync.OnceValue(f.restore)
	}
	f.blocks = make([]frozenBlock, len(d.blocks))
	if at != d.version {
		f.leafEnds = make([]atomic.Pointer[[]int32], len(d.blocks))
	}
	for i, b := range d.blocks {
		f.blocks[i] = frozenBlock{b.leaves, lengths.lengthOf(i)}
	}
	return f
}

// Release says that f will not be read again, so that its Doc can stop copying. It is optional.
func (f *Frozen) Release() { f.lease.released.Store(true) }

func (f *Frozen) leasedBlocks() []frozenBlock {
	if f.lease.released.Load() {
		panic("text: a Frozen was read after its release")
	}
	return f.blocks
}

// Version counts the edits applied from each site.
func (f *Frozen) Version() mesh.Vector { return f.version }

// Weight is that of the document, without the old versions that it keeps encoded.
func (f *Frozen) Weight() int { return f.weight }

// Watermark is the oldest usable version.
func (f *Frozen) Watermark() mesh.Vector {
	if f.coldHistory != nil {
		return f.coldHistory.watermark
	}
	return f.watermark
}

func (f *Frozen) leaves() iter.Seq[*leaf] {
	return func(yield func(*leaf) bool) {
		for _, b := range f.leasedBlocks() {
			for _, l := range b.leaves {
				if !yield(l) {
					return
				}
			}
		}
	}
}

// all yields each segment, with the leaf's data from the start of its body on.
func (l *leaf) all() iter.Seq2[*segment, []byte] {
	return func(yield func(*segment, []byte) bool) {
		body := l.data
		for i := range l.segments {
			if !yield(&l.segments[i], body) {
				return
			}
			body = body[l.segments[i].size:]
		}
	}
}

func (f *Frozen) leafLength(l *leaf, v *versionSet) int {
	if l.touched.allIn(v) {
		return l.newest
	}
	var w segmentWalk
	w.passBefore(&f.metadata, l, v, math.MaxInt)
	return w.count
}

// placedLeaf is a leaf, and the range of a version's text that it holds.
type placedLeaf struct {
	*leaf
	start, end  int
	block, rank int
}

// leavesFrom yields the leaves that end at an offset of the text at v, or later.
func (f *Frozen) leavesFrom(v *versionSet, from int) iter.Seq[placedLeaf] {
	return func(yield func(placedLeaf) bool) {
		start := 0
		for rank, b := range f.leasedBlocks() {
			if v.vector == f.measured && start+b.length < from {
				start += b.length
				continue
			}
			ends, blockStart := f.leafEndsIn(rank, v), start
			for i, l := range b.leaves {
				var end int
				if ends != nil {
					end = blockStart + int(ends[i])
				} else {
					end = start + f.leafLength(l, v)
				}
				if end >= from && !yield(placedLeaf{l, start, end, rank, i}) {
					return
				}
				start = end
			}
		}
	}
}

// leafEndsIn measures a block once, since at an old version that reads the segments of every leaf that has been edited.
// It gives nil for any version but the measured one, and for the newest, whose lengths the leaves know.
func (f *Frozen) leafEndsIn(block int, v *versionSet) []int32 {
	if f.leafEnds == nil || v.vector != f.measured {
		return nil
	}
	if known := f.leafEnds[block].Load(); known != nil {
		return *known
	}
	ends, end := make([]int32, len(f.blocks[block].leaves)), 0
	for i, l := range f.blocks[block].leaves {
		end += f.leafLength(l, v)
		ends[i] = int32(end)
	}
	f.leafEnds[block].Store(&ends)
	return ends
}

// between yields the leaves that hold a range of the text at v, each with its offset in that text.
func (f *Frozen) between(v *versionSet, from, to int) iter.Seq2[*leaf, int] {
	return func(yield func(*leaf, int) bool) {
		for l := range f.leavesFrom(v, from+1) {
			if max(l.start, from) >= to || l.start < l.end && !yield(l.leaf, l.start) {
				return
			}
		}
	}
}

// Len is the number of code points in the text at a version.
func (f *Frozen) Len(at mesh.Vector) (n int) {
	f = f.holding(at)
	if at == f.measured {
		return f.length
	}
	v := versionSetOf(at)
	for l := range f.leaves() {
		n += f.leafLength(l, &v)
	}
	return n
}

// Text returns a range of the text at a version, clamped to its length.
func (f *Frozen) Text(at mesh.Vector, from, to int) string {
	f = f.holding(at)
	v := versionSetOf(at)
	from = max(from, 0)
	if from >= to {
		return ""
	}
	var text strings.Builder
	expected := max(0, min(to, f.length)-from)
	text.Grow(expected + expected/32)
	piece := readerBuffers.Get().(*[]byte)
	defer readerBuffers.Put(piece)
	for l, start := range f.between(&v, from, to) {
		*piece, _ = f.appendText((*piece)[:0], l, &v, place{}, max(0, from-start), to-max(from, start))
		text.Write(*piece)
	}
	return text.String()
}

// Diff returns the patches that turn the text at from into the text at to, which must include from.
func (f *Frozen) Diff(from, to mesh.Vector) []Patch {
	f = f.holding(from)
	return f.diff(from, to, f.leaves(), 0, math.MaxInt)
}

// DiffNear is Diff for the leaves that hold the offsets first to last of the text at from. Its first and last patches may be cut short.
func (f *Frozen) DiffNear(from, to mesh.Vector, first, last int) []Patch {
	f, v := f.holding(from), versionSetOf(from)
	leaves, start := f.unmeasuredFrom(&v, first)
	return f.diff(from, to, leaves, start, last)
}

// diff is given the offset of the first leaf, and ends with the leaf that holds another.
func (f *Frozen) diff(from, to mesh.Vector, leaves iter.Seq[*leaf], at, last int) []Patch {
	before, after := versionSetOf(from), versionSetOf(to)
	var patches patchWriter
	for l := range leaves {
		if at > last {
			break
		}
		if l.touched.allIn(&before) {
			at += l.newest
			continue
		}
		for s, body := range l.all() {
			was, is := f.lengthAt(&before, l.dots, s, body), f.lengthAt(&after, l.dots, s, body)
			if was > is {
				patches.add(at, was, nil)
			} else if is > was {
				patches.add(at, 0, s.text(body))
			}
			at += was
		}
	}
	return patches.finish()
}

// patchWriter joins changes that touch.
type patchWriter struct {
	patches []Patch
	insert  []byte // of the last patch
}

func (w *patchWriter) add(at, deleted int, inserted []byte) {
	if k := len(w.patches) - 1; k < 0 || w.patches[k].At+w.patches[k].Delete != at {
		w.patches = append(w.finish(), Patch{At: at})
	}
	w.patches[len(w.patches)-1].Delete += deleted
	w.insert = append(w.insert, inserted...)
}

func (w *patchWriter) finish() []Patch {
	if len(w.insert) > 0 {
		w.patches[len(w.patches)-1].Insert, w.insert = string(w.insert), w.insert[:0]
	}
	return w.patches
}

// Passages says who wrote a range of the text at a version. It divides passages where conflicts begin and end.
func (f *Frozen) Passages(at mesh.Vector, from, to int) []Passage {
	f = f.holding(at)
	v := versionSetOf(at)
	return f.markConflicts(at, f.authorsOf(&v, from, to))
}

// authorsOf is Passages without a look for conflicts.
func (f *Frozen) authorsOf(v *versionSet, from, to int) (passages []Passage) {
	for l, start := range f.between(v, from, to) {
		for s, body := range l.all() {
			end := start + f.lengthAt(v, l.dots, s, body)
			p := Passage{From: max(start, from), To: min(end, to)}
			if start = end; p.From >= p.To {
				continue
			}
			p.Author = f.names.get(uint32(f.authorOf(l.dots[s.ins])))
			passages = appendPassage(passages, p)
		}
	}
	return passages
}

// appendPassage extends the last passage instead, if nothing tells the two apart.
func appendPassage(passages []Passage, p Passage) []Passage {
	if k := len(passages) - 1; k >= 0 && passages[k].Author == p.Author && passages[k].Overlap == p.Overlap {
		passages[k].To = p.To
		return passages
	}
	return append(passages, p)
}
