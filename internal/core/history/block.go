package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A block is a few hundred consecutive edits of the agreed order. Its position is the number of edits before it.
// It has these rows under that position, so that a search reads only what it needs:
//
//	summary   its span, and a hash of each of its authors
//	trace     its span, and for each edit its site and where it changed the text: a few bytes
//	places    its span, and where its edits changed the text, taken together and in order (places.go)
//	words     its entries, compressed
//	costs     what its edits replaced in the rows of suggestions' costs, if anything (tokens.go)
//
// The last block grows. Those that a late edit belongs before are made again (rewind.go).
type block struct {
	span
	authors []byte
	trace   wire.Writer
	costs   wire.Writer
	entries [][]byte // encoded, one for each edit that has one
	bytes   int      // of those

	// A sealed block has these in the place of its entries.
	packed []byte   // its row of words
	ids    []uint32 // the CRC of each one's ID
}

// span is what a block covers.
type span struct {
	from, to mesh.Vector
	// These are times of its entries, but the latest is that of any edit.
	firstMS, earliestMS, latestMS int64
}

func newBlock(from mesh.Vector) *block {
	return &block{span: span{from: from, to: from, earliestMS: math.MaxInt64}}
}

func (s span) position() uint64 { return s.from.Sum() }

// row puts the span before the rest of a row.
func (s span) row(rest []byte) []byte {
	w := make(wire.Writer, 0, 64+len(rest))
	w.Vector(s.from)
	w.Vector(s.to)
	w.Int(s.firstMS)
	w.Int(s.earliestMS)
	w.Int(s.latestMS)
	return append(w, rest...)
}

func cutSpan(row []byte) (s span, rest []byte) {
	r := wire.NewReader(row)
	s = span{r.Vector(), r.Vector(), r.Int(), r.Int(), r.Int()}
	return s, r.Rest()
}

// effect is a change to the text. At is in the text after its edit.
// One that neither inserts nor deletes is a locator, which only gives the place of an edit that changed nothing there, such as one whose words a rival had deleted.
type effect struct {
	at, inserted, deleted int
	// A further locator is for a piece of a patch's deletion that others' words have parted from its start, or may have from its new words.
	further bool
	// One may stand for all the pieces in so many characters. With onlyBounds it stands for none, and only says where the patch's locators could be.
	covers     int
	onlyBounds bool
}

// end is in the text after its edit.
func (f effect) end() int { return f.at + f.inserted + f.covers }

func (f effect) isLocator() bool { return f.inserted == 0 && f.deleted == 0 }

// In a trace, each edit begins with a number that holds its site, whether it has an entry, and how many effects follow.
const (
	siteMask     = 3
	hasEntry     = 4
	effectsShift = 3
)

// partedKind is that of no locator. What follows it is an edit's parted replacements.
const partedKind = 2

// add takes the next edit. Its parted replacements and its entry may be nil.
func (b *block) add(edit *document.Edit, effects []effect, p *parted, e *Entry) {
	b.to[edit.Site]++
	b.latestMS = max(b.latestMS, edit.UnixMS)
	b.trace.Uint(uint64(len(effects)+int(flag(p != nil, 1)))<<effectsShift | uint64(flag(e != nil, hasEntry)) | uint64(edit.Site))
	last := 0
	for _, f := range effects {
		b.trace.Count(f.at - last)
		b.trace.Count(f.inserted)
		b.trace.Count(f.deleted)
		if f.isLocator() {
			b.trace.Count(f.covers<<2 | int(flag(f.onlyBounds, 2)|flag(f.further, 1)))
		}
		last = f.at
	}
	if p != nil {
		b.trace = append(b.trace, 0, 0, 0, partedKind)
		p.write(&b.trace)
	}
	if e == nil {
		return
	}
	if len(b.entries) == 0 {
		b.firstMS = e.UnixMS
	}
	b.earliestMS = min(b.earliestMS, e.UnixMS)
	b.addAuthor(e.Author.Name)
	if e.forRevert != nil && e.forRevert.fact != "" {
		b.addAuthor(takerBack)
	}
	encoded := e.encode(b.firstMS)
	b.entries, b.bytes = append(b.entries, encoded), b.bytes+len(encoded)
}

func (b *block) addAuthor(name string) {
	if hash := authorHash(name); !bytes.Contains(b.authors, hash) {
		b.authors = append(b.authors, hash...)
	}
}

// authorHash is sought anywhere in a summary's hashes, even across two. A false match costs only time.
func authorHash(name string) []byte {
	return binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(text.LoginOf(name))))
}

// blockBytes ends a block early, so that a query which wants one of its entries unpacks little else.
const blockBytes = 128 << 10

func (b *block) isFull(edits uint64) bool {
	return b.to.Sum()-b.position() >= edits || b.size() >= blockBytes
}

func (b *block) size() int { return b.bytes + len(b.trace) }

// step is one edit of a trace.
type step struct {
	site       mesh.Site
	entry      int // its index among the block's, or noEntry
	start, end int // of its effects
	parted     *parted
}

const noEntry = -1

// steps is a decoded trace. Its memory serves one block after another.
type steps struct {
	list    []step
	effects []effect
}

func (s *steps) decode(trace []byte) {
	s.list, s.effects = s.list[:0], s.effects[:0]
	entries, r := 0, wire.NewReader(trace)
	number := func() int { return int(r.Uint()) }
	for len(r.Rest()) > 0 {
		head, at := number(), 0
		edit := step{site: mesh.Site(head & siteMask), entry: noEntry, start: len(s.effects)}
		if head&hasEntry != 0 {
			edit.entry, entries = entries, entries+1
		}
		for range min(head>>effectsShift, len(trace)) {
			at += number()
			f := effect{at: at, inserted: number(), deleted: number()}
			if f.isLocator() {
				kind := number()
				if kind == partedKind {
					edit.parted = readParted(r)
					continue
				}
				f.covers, f.onlyBounds, f.further = kind>>2, kind&2 != 0, kind&1 != 0
			}
			s.effects = append(s.effects, f)
		}
		edit.end = len(s.effects)
		s.list = append(s.list, edit)
	}
}

func (s *steps) effectsOf(edit step) []effect { return s.effects[edit.start:edit.end] }

// The rows of one document's index. Its images are chunks in the same table, and their keys begin with a number below these.
const (
	headRow     = 'H'
	summaryRows = 'S'
	traceRows   = 'T'
	placesRows  = 'N'
	wordsRows   = 'W'
	costsRows   = 'U'
	tokensRows  = 'P' // by the ID of a suggestion that waits: what it cost
)

var blockRows = []byte{summaryRows, traceRows, placesRows, wordsRows, costsRows}

// rows is where one document's index is.
type rows struct {
	disk   kv.Reader
	table  kv.Table
	afford func(bytes int) error // may be nil
}

func (r rows) askFor(bytes int) error {
	if r.afford == nil {
		return nil
	}
	return r.afford(bytes)
}

func (r rows) of(letter byte) kv.Table { return append(slices.Clip(r.table), letter) }

// seal is for a block that gets no more edits. It then takes a fraction of the memory.
func (b *block) seal() {
	if b.packed != nil {
		return
	}
	words := make(wire.Writer, 0, b.bytes+4*len(b.entries))
	b.ids = make([]uint32, 0, len(b.entries))
	for i, e := range b.entries {
		words.Bytes(e)
		b.ids = append(b.ids, crc32.ChecksumIEEE(b.heading(i).id))
	}
	b.packed, b.entries = append([]byte{}, chunk.Pack(words)...), nil
}

func (b *block) unpack(row []byte) {
	words := chunk.Unpack(row)
	b.bytes = len(words)
	for list := wire.NewReader(words); len(list.Rest()) > 0; {
		b.entries = append(b.entries, list.Bytes())
	}
}

func (r rows) put(batch *kv.Batch, b *block, scratch *placer) {
	b.seal()
	batch.Set(r.of(summaryRows).Key(b.position()), b.row(b.authors))
	batch.Set(r.of(traceRows).Key(b.position()), b.row(b.trace))
	batch.Set(r.of(placesRows).Key(b.position()), b.row(scratch.placesOf(b.trace)))
	batch.Set(r.of(wordsRows).Key(b.position()), b.packed)
	if len(b.costs) > 0 {
		batch.Set(r.of(costsRows).Key(b.position()), b.costs)
	}
}

// deleteFrom deletes the blocks from a position on. They are few, and a deleted range with every job would slow the disk's reads.
func (r rows) deleteFrom(batch *kv.Batch, position uint64) error {
	return r.disk.Scan(r.of(summaryRows).Key(position), r.of(summaryRows).End(), func(_, row []byte) bool {
		s, _ := cutSpan(row)
		for _, letter := range blockRows {
			batch.Delete(r.of(letter).Key(s.position()))
		}
		return true
	})
}

// words reads a block's entries, and nothing else of it.
func (r rows) words(s span) (*block, error) {
	row, err := r.disk.Get(r.of(wordsRows).Key(s.position()))
	if err == nil {
		err = r.askFor(chunk.UnpackedSize(row))
	}
	if err != nil {
		return nil, err
	}
	b := &block{span: s}
	b.unpack(row)
	return b, nil
}

// whole reads all of a block.
func (r rows) whole(position uint64) (*block, error) {
	summary, err := r.disk.Get(r.of(summaryRows).Key(position))
	if err != nil {
		return nil, err
	}
	s, authors := cutSpan(summary)
	b, err := r.words(s)
	if err != nil {
		return nil, err
	}
	trace, err := r.disk.Get(r.of(traceRows).Key(position))
	costs, costsErr := r.disk.Get(r.of(costsRows).Key(position))
	b.authors, b.costs = slices.Clip(authors), slices.Clip(costs)
	_, b.trace = cutSpan(slices.Clip(trace))
	return b, errors.Join(err, costsErr)
}

// encoded gives nothing for an entry that a damaged row lacks.
func (b *block) encoded(index int) []byte {
	if index >= len(b.entries) {
		return nil
	}
	return b.entries[index]
}

func (b *block) heading(index int) heading {
	return readHeading(wire.NewReader(b.encoded(index)), b.firstMS)
}

func (b *block) entry(index int) *Entry {
	return readEntry(wire.NewReader(b.encoded(index)), b.firstMS)
}

// copiesOf finds the block's last entry with an ID, and gives its number at its site together with those of its earlier copies.
func (b *block) copiesOf(id string, s *steps) (copies mesh.Vector) {
	sought := []byte(id)
	if slices.Contains(b.ids, crc32.ChecksumIEEE(sought)) {
		sealed := b
		b = &block{span: b.span, trace: b.trace}
		b.unpack(sealed.packed)
	}
	if !slices.ContainsFunc(b.entries, func(entry []byte) bool { return bytes.Contains(entry, sought) }) {
		return copies
	}
	s.decode(b.trace)
	reached := b.from
	for _, edit := range s.list {
		reached[edit.site]++
		if edit.entry == noEntry {
			continue
		}
		if h := b.heading(edit.entry); string(h.id) == id {
			copies = h.earlier
			copies[edit.site] = reached[edit.site]
		}
	}
	return copies
}

// backwards visits one kind of row of the blocks whose positions lie in [first, end), newest first, until visit returns false.
// A disk reads only forwards, so it takes them in runs, which grow as the search goes on.
func (r rows) backwards(letter byte, first, end uint64, visit func(s span, rest []byte) (more bool, err error)) error {
	const shortest, longest = 4 << 10, 128 << 10 // edits
	table := r.of(letter)
	var run []byte
	var starts []int
	for length := uint64(shortest); end > first; length = min(2*length, longest) {
		begin := end - min(length, end-first)
		run, starts = run[:0], starts[:0]
		err := r.disk.Scan(table.Key(begin), table.Key(end), func(_, row []byte) bool {
			run, starts = append(run, row...), append(starts, len(run))
			return true
		})
		if err != nil {
			return err
		}
		for _, start := range slices.Backward(starts) {
			more, err := visit(cutSpan(run[start:]))
			if !more || err != nil {
				return err
			}
			run = run[:start]
		}
		end = begin
	}
	return nil
}
