package text

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// maxAge is older than any dot that a document holds, and young enough to compare.
const maxAge = 1 << 28

// Decode reads what Encode wrote, in this release or an earlier one. It keeps no part of b.
//
// A damaged image gets an error. So does one that was forged with a valid checksum, unless it is a
// working document or the forgery is in its cold history, which is not read until it is needed.
func Decode(b []byte) (*Doc, error) { return DecodeFrom(bytes.NewReader(b)) }

// DecodeFrom is Decode for an image that is all of a stream. It holds only a few parts of the
// image at a time. It may call Read from other goroutines, but never from two at once, or after it returns.
//
// If it is given the chunks that the stream is made of, the document leaves its cold history in them.
// They must then stay on the disk until WriteToShelf has written an image without them.
func DecodeFrom(r io.Reader, chunks ...Chunk) (*Doc, error) {
	d, err := decode(r, &defaultLimits, chunks...)
	if err != nil {
		return nil, fmt.Errorf("decode a document: %w", err)
	}
	return d, nil
}

func decode(in io.Reader, limits *limits, chunks ...Chunk) (*Doc, error) {
	return (&imageReader{in: bufio.NewReaderSize(in, 512), chunks: chunks}).decode(limits)
}

func (r *imageReader) decode(limits *limits) (*Doc, error) {
	imageFormat, err := r.ReadByte()
	if err != nil {
		return nil, err
	}
	if imageFormat < 1 || imageFormat > formatWithoutDetails {
		return nil, fmt.Errorf("format %d is not known to this build", imageFormat)
	}
	d, swept, err := decodeHead(r, limits)
	if err != nil {
		return nil, err
	}
	if err := d.decodeMetadata(r, imageFormat); err != nil {
		return nil, err
	}
	if d.lacksDetails = imageFormat == formatWithoutDetails; d.lacksDetails {
		if d.coldHistory == nil {
			return nil, wire.ErrMalformed
		}
		d.ShelveDetails()
	}
	leaves, err := d.decodeLeaves(r)
	if err != nil {
		return nil, err
	}
	if imageFormat > 2 {
		d.decodeAnchors(r, leaves, imageFormat)
	}
	if imageFormat > 3 && r.uint() != 0 {
		d.decodeValues(r, leaves)
	}
	if err := r.end(); err != nil {
		return nil, err
	}
	if swept >= uint64(len(leaves)) || len(leaves) > math.MaxUint16*(limits.blockLeaves/2) || !d.validate(leaves, int(swept)) {
		return nil, wire.ErrMalformed
	}
	d.buildTree(leaves)
	d.placeBlockFootprints()
	d.sweep.next = d.carry(address{0, int(swept)})
	d.weigh()
	return d, nil
}

// decodeHead returns a document that has only its versions, and how many of its leaves have been swept.
func decodeHead(r *imageReader, limits *limits) (d *Doc, swept uint64, err error) {
	version, watermark, target, done, previous := r.vector(), r.vector(), r.vector(), r.vector(), r.vector()
	swept, behind := r.uint(), r.uint()
	if behind > math.MaxUint32 {
		r.fail(wire.ErrMalformed)
	}
	for site := range version {
		rising := []uint64{previous[site], done[site], target[site], watermark[site], version[site], math.MaxUint64 - maxAge}
		if !slices.IsSorted(rising) || version[site]-previous[site] >= maxAge {
			r.fail(wire.ErrMalformed)
		}
	}
	d = newDoc(previous, limits)
	d.version, d.watermark = version, watermark
	d.sweep = sweep{previous: previous, done: done, target: target, behind: dot(behind), ahead: never}
	return d, swept, r.err
}

// decodeMetadata reads all that lies between the head and the leaves.
func (d *Doc) decodeMetadata(r *imageReader, imageFormat byte) error {
	nameParts := uint64(1)
	if imageFormat > 1 {
		d.decodeColdHistory(r, imageFormat)
		nameParts = r.uint()
	}
	for ; nameParts > 0 && r.err == nil; nameParts-- {
		r.decodePart(1, d.decodeNames)
	}
	for site := range mesh.Everyone.All() {
		for n := d.sweep.previous[site]; n < d.version[site] && r.err == nil; n += recordsInPart {
			r.decodePart(recordColumns, func(p part) error { return d.decodeRecords(p, site, n, min(n+recordsInPart, d.version[site])) })
		}
	}
	return r.err
}

// decodePart gives the image's next part to a function.
func (r *imageReader) decodePart(columns int, decode func(part) error) {
	u := columnReaders.Get().(*columnReader)
	defer columnReaders.Put(u)
	p, err := u.read(r, columns)
	if err == nil {
		err = decode(p)
	}
	r.fail(err)
}

// decodeAnchors reads all that follows the leaves.
func (d *Doc) decodeAnchors(r *imageReader, leaves []*leaf, imageFormat byte) {
	r.decodePart(pinColumns, func(p part) error { return decodePins(p, leaves) })
	if imageFormat == 3 {
		d.decodeConflictsOfFormat11(r, leaves)
	} else {
		d.decodeConflicts(r, leaves)
	}
}

func (d *Doc) decodeNames(p part) error {
	for len(p[0].Rest()) > 0 {
		d.names.push(Author{p[0].Text(), p[0].Bool()}, &d.generations)
	}
	return p.end()
}

func (d *Doc) decodeRecords(p part, site mesh.Site, from, to uint64) error {
	for n := from + 1; n <= to && !p.failed(); n++ {
		who := uint32(p[colWho:colKeys].gather(uint64(d.names.count+1) << recordFlags))
		var key uint64
		if who != 0 && n > d.watermark[site] {
			key = p[colKeys].Fixed64()
		}
		rec := recordOf(key, authorID(who>>recordFlags))
		d.records[site].push(rec, &d.generations)
		if who&wasCopied != 0 {
			second, third := d.dotAged(p[colCopies].Below(maxAge<<2)), d.dotAged(p[colCopies].Below(maxAge<<2))
			d.setCopies(dots{dotOf(site, n), second, third}, d.version, &d.generations)
		}
	}
	return p.end()
}

// dotAged undoes ageAndSite.
func (d *Doc) dotAged(n uint64) dot {
	if site := mesh.Site(n & 3); site != noSite {
		return dotOf(site, d.version[site]-n>>2)
	}
	return never
}

// decodeParts reads so many parts in turn, and decodes several at once.
func (r *imageReader) decodeParts(count uint64, columns int, decode func(i int, p part) error) {
	var mutex sync.Mutex // for r and taken
	taken := 0
	next := func(u *columnReader, last error) (i int, ok bool) {
		mutex.Lock()
		defer mutex.Unlock()
		r.fail(last)
		if uint64(taken) == count || r.err != nil {
			return 0, false
		}
		u.packed, taken = r.bytes(u.packed), taken+1
		return taken - 1, r.err == nil
	}
	inParallelUrgently(int(min(count, urgentCores)), func(int) {
		u := columnReaders.Get().(*columnReader)
		defer columnReaders.Put(u)
		var err error
		for i, ok := next(u, nil); ok; i, ok = next(u, err) {
			var p part
			p, err = u.unpack(u.packed, columns)
			if err == nil {
				err = decode(i, p)
			}
		}
	})
}

func (d *Doc) decodeLeaves(r *imageReader) ([]*leaf, error) {
	var mutex sync.Mutex
	groups := map[int][]*leaf{}
	r.decodeParts(r.uint(), leafColumns, func(i int, p part) error {
		dec := leafDecoder{Doc: d, part: p, recents: newMoveToFront(), out: packer{dots: newTable(maxDots)}}
		leaves, err := dec.leaves()
		mutex.Lock()
		defer mutex.Unlock()
		groups[i] = leaves
		return err
	})
	var leaves []*leaf
	for i := range len(groups) {
		leaves = append(leaves, groups[i]...)
	}
	return leaves, r.err
}

type leafDecoder struct {
	*Doc
	part          part
	recents       moveToFront
	kind          int // of the last segment
	live, deleted []byte
	out           packer
	refs          [1024]ref // a hash index of out.dots, in which refNever marks a free slot
}

func (dec *leafDecoder) leaves() (leaves []*leaf, err error) {
	dec.live, dec.deleted = dec.part[colLive].Rest(), dec.part[colDeleted].Rest()
	if !utf8.Valid(dec.live) || !utf8.Valid(dec.deleted) {
		return nil, wire.ErrMalformed
	}
	for counts := dec.part[colCounts]; len(counts.Rest()) > 0 && !dec.part.failed(); {
		dec.out.segments, dec.out.data, dec.out.dots = dec.out.segments[:0], dec.out.data[:0], dec.out.dots[:fixedRefs]
		clear(dec.refs[:])
		for range counts.Below(uint64(2 * dec.limits.leafSegments)) {
			if dec.segment(); len(dec.out.dots) > maxDots-4 {
				return nil, wire.ErrMalformed
			}
		}
		if len(dec.out.segments) == 0 && len(leaves) > 0 {
			return nil, wire.ErrMalformed
		}
		leaves = append(leaves, newLeaf(cloneWithRoom(dec.out.segments, 0), cloneWithRoom(dec.out.data, 0), cloneWithRoom(dec.out.dots, 0), dec.generations.now))
	}
	if len(dec.live)+len(dec.deleted) > 0 {
		return nil, wire.ErrMalformed
	}
	return leaves, dec.part[:colLive].end()
}

func (dec *leafDecoder) segment() {
	before, start := dec.kind, len(dec.out.data)
	flags := int(dec.part[colFlags+before].Byte())
	if flags >= flagLimit {
		dec.part.fail()
	}
	dec.kind = flags % kinds
	both := before*kinds + dec.kind
	ins := dec.dot(colIns + both)
	s := segment{ins: dec.refer(ins)}
	if flags&flagHead != 0 {
		s.bits |= head
		left := dec.origin(colLeft + before)
		dec.pair(left, dec.origin(rightColumn(flags, left)))
	}
	if flags&flagGlued != 0 {
		s.bits |= glued
	}
	source := &dec.live
	if flags&flagDeleted != 0 {
		s.del, source = dec.refer(dec.deletion(colDel+both)), &dec.deleted
	}
	if flags&flagRedeleted != 0 {
		s.bits |= redeleted
		dec.pair(dec.deletion(colDel), dec.deletion(colDel))
	}
	size := dec.part[colSizes+dec.kind].Below(uint64(min(len(*source), maxLength)) + 1)
	text := (*source)[:size]
	*source = (*source)[size:]
	if size > 0 && !utf8.RuneStart(text[0]) || ins == never || s.is(redeleted) && s.del == refNever ||
		s.is(head|glued) && !ins.real() {
		dec.part.fail()
	}
	dec.out.data = append(dec.out.data, text...)
	s.size, s.bits = uint16(len(dec.out.data)-start), s.bits|uint16(countRunes(text))
	dec.out.segments = append(dec.out.segments, s)
}

// refer is table.refer, without its search of the whole table for each new dot.
func (dec *leafDecoder) refer(d dot) ref {
	switch d {
	case never:
		return refNever
	case near:
		return refNear
	case far:
		return refFar
	}
	slot := uint32(d) * 0x9e3779b1 >> 22
	for ; dec.refs[slot] != refNever; slot = (slot + 1) % uint32(len(dec.refs)) {
		if dec.out.dots[dec.refs[slot]] == d {
			return dec.refs[slot]
		}
	}
	dec.refs[slot] = ref(len(dec.out.dots))
	dec.out.dots = append(dec.out.dots, d)
	return dec.refs[slot]
}

func (dec *leafDecoder) pair(first, second dot) {
	dec.out.data = append(dec.out.data, byte(dec.refer(first)), byte(dec.refer(second)))
}

func (dec *leafDecoder) origin(column int) dot {
	d := dec.dot(column)
	if !d.real() && d != near && d != far {
		dec.part.fail()
	}
	return d
}

func (dec *leafDecoder) deletion(column int) dot {
	d := dec.dot(column)
	if !d.real() && d != never {
		dec.part.fail()
	}
	return d
}

func (dec *leafDecoder) dot(column int) dot {
	const last = len(dec.recents) - 1
	switch code := int(dec.part[column].Byte()); {
	case code < codeDot:
		return [...]dot{codeNear: near, codeFar: far, codeNever: never}[code]
	case code == codeDot:
		return dec.recents.promote(last, dec.dotAged(dec.part[colDots:colLive].gather(maxAge<<2)))
	case code == codeAuthor:
		return dec.recents.promote(last, settledBy(authorID(dec.part[colAuthors:colDots].gather(1<<29))))
	case code-codeRecent <= last:
		return dec.recents.promote(code-codeRecent, dec.recents[code-codeRecent])
	}
	dec.part.fail()
	return never
}

// validate checks the leaves against the metadata, and derives from both what is not stored.
func (d *Doc) validate(leaves []*leaf, swept int) bool {
	const leavesInJob = 128
	var mutex sync.Mutex // for chars and valid
	chars, valid := make([]int32, d.names.count), true
	previous, done := versionSetOf(d.sweep.previous), versionSetOf(d.sweep.done)
	inParallelUrgently((len(leaves)+leavesInJob-1)/leavesInJob, func(job int) {
		var room [maxDots]authorChars
		for i := job * leavesInJob; i < min((job+1)*leavesInJob, len(leaves)); i++ {
			forgotten := &previous
			if i < swept {
				forgotten = &done
			}
			counts, ok := d.validateLeaf(leaves[i], forgotten, room[:0])
			mutex.Lock()
			valid = valid && ok && (len(leaves[i].segments) > 0 || len(leaves) == 1)
			for _, c := range counts {
				chars[c.author-1] += int32(c.chars)
			}
			mutex.Unlock()
		}
	})
	d.restoreAuthors(chars)
	return valid
}

type authorChars struct {
	author authorID
	chars  int
}

// validateLeaf marks the copied segments, and appends how much text each insert has in the leaf.
// No segment may name a forgotten insert.
func (d *Doc) validateLeaf(l *leaf, forgotten *versionSet, counts []authorChars) ([]authorChars, bool) {
	var isInsert [256]bool // by ref
	var chars [256]int32
	for i := range l.segments {
		s := &l.segments[i]
		isInsert[s.ins] = true
		chars[s.ins] += int32(s.length())
	}
	for r, ins := range l.dots {
		if !isInsert[r] {
			continue
		}
		if ins.real() && forgotten.has(ins) {
			return nil, false
		}
		if ins.real() && d.record(ins).who&wasCopied != 0 {
			l.markCopied(ref(r))
		}
		if chars[r] > 0 {
			author := d.authorOf(ins)
			if author == 0 || int(author) > d.names.count {
				return nil, false
			}
			counts = append(counts, authorChars{author, int(chars[r])})
		}
	}
	return counts, true
}

func (l *leaf) markCopied(ins ref) {
	for i := range l.segments {
		if l.segments[i].ins == ins {
			l.segments[i].bits |= copied
		}
	}
}

// buildTree builds the tree and its histories over the leaves.
func (d *Doc) buildTree(leaves []*leaf) {
	groups := slices.Collect(slices.Chunk(leaves, d.limits.blockLeaves*3/4))
	d.blocks = make([]*block, len(groups))
	parts := make([]*changeSet, len(groups))
	inParallelUrgently(len(groups), func(i int) {
		t := d.changesOfLeaves(groups[i]...)
		defer changeSets.Put(t)
		d.blocks[i], parts[i] = d.newBlock(groups[i], t), t.clone()
	})
	whole := d.newChangeSet()
	whole.reserve(parts)
	for _, t := range parts {
		whole.include(t)
	}
	whole.sort()
	whole.spare = nil // It is as large as the history.
	d.history = whole.history()
}
