package text

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// maxAge is older than any dot that a document holds, and young enough to compare.
const maxAge = 1 << 28

var errChecksum = errors.New("wrong checksum")

// Decode reads what Encode wrote. It does not trust b, and keeps no part of it.
func Decode(b []byte) (*Doc, error) {
	d, err := decode(b, &defaultLimits)
	if err != nil {
		return nil, fmt.Errorf("decode a document of %d bytes: %w", len(b), err)
	}
	return d, nil
}

func decode(b []byte, limits *limits) (*Doc, error) {
	end := len(b) - 4
	if end < 1 || binary.BigEndian.Uint32(b[end:]) != crc32.Checksum(b[:end], castagnoli) {
		return nil, errChecksum
	}
	if b[0] != format {
		return nil, fmt.Errorf("format %d is not known to this build", b[0])
	}
	r := wire.NewReader(b[1:end])
	version, horizon, target, done, previous := r.Vector(), r.Vector(), r.Vector(), r.Vector(), r.Vector()
	swept, behind := r.Uint(), dot(r.Below(1<<32))
	for site := range version {
		rising := []uint64{previous[site], done[site], target[site], horizon[site], version[site], math.MaxUint64 - maxAge}
		if !slices.IsSorted(rising) || version[site]-previous[site] >= maxAge {
			return nil, wire.ErrMalformed
		}
	}
	d := newDoc(previous, limits)
	d.version, d.horizon = version, horizon
	d.sweep = sweep{previous: previous, done: done, target: target, behind: behind, ahead: never}
	if err := d.decodeMetadata(r); err != nil {
		return nil, err
	}
	leaves, err := d.decodeLeaves(r)
	if err != nil {
		return nil, err
	}
	if swept >= uint64(len(leaves)) || len(leaves) > math.MaxUint16*(limits.blockLeaves/2) || !d.validate(leaves, int(swept)) {
		return nil, wire.ErrMalformed
	}
	d.buildTree(leaves)
	d.sweep.next = d.carry(address{0, int(swept)})
	d.weigh()
	return d, r.End()
}

func (d *Doc) decodeMetadata(r *wire.Reader) error {
	u := columnReaders.Get().(*columnReader)
	defer columnReaders.Put(u)
	names, err := u.unpack(r.Bytes(), 1)
	if err != nil {
		return err
	}
	for len(names[0].Rest()) > 0 {
		d.names.push(Author{names[0].Text(), names[0].Bool()}, &d.generations)
	}
	if err := names.end(); err != nil {
		return err
	}
	for site := range mesh.Everyone.All() {
		for n := d.sweep.previous[site]; n < d.version[site]; n += recordsInPart {
			if err := d.decodeRecords(u, r.Bytes(), site, n, min(n+recordsInPart, d.version[site])); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Doc) decodeRecords(u *columnReader, b []byte, site mesh.Site, from, to uint64) error {
	p, err := u.unpack(b, recordColumns)
	if err != nil {
		return err
	}
	for n := from + 1; n <= to && !p.failed(); n++ {
		who := uint32(p[colWho:colKeys].gather(uint64(d.names.count+1) << recordFlags))
		var key uint64
		if who != 0 && n > d.horizon[site] {
			key = p[colKeys].Fixed64()
		}
		rec := recordOf(key, authorID(who>>recordFlags))
		rec.who |= who & overlapped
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

func (d *Doc) decodeLeaves(r *wire.Reader) ([]*leaf, error) {
	parts := make([][]byte, r.Count())
	for i := range parts {
		parts[i] = r.Bytes()
	}
	groups, errs := make([][]*leaf, len(parts)), make([]error, len(parts))
	inParallelUrgently(len(parts), func(i int) {
		u := columnReaders.Get().(*columnReader)
		defer columnReaders.Put(u)
		dec := leafDecoder{Doc: d, recents: newMoveToFront(), out: packer{dots: newTable(maxDots)}}
		if dec.part, errs[i] = u.unpack(parts[i], leafColumns); errs[i] == nil {
			groups[i], errs[i] = dec.leaves()
		}
	})
	return slices.Concat(groups...), cmp.Or(errs...)
}

type leafDecoder struct {
	*Doc
	part          part
	recents       moveToFront
	kind          int // of the last segment
	live, deleted []byte
	out           packer
}

func (dec *leafDecoder) leaves() (leaves []*leaf, err error) {
	dec.live, dec.deleted = dec.part[colLive].Rest(), dec.part[colDeleted].Rest()
	if !utf8.Valid(dec.live) || !utf8.Valid(dec.deleted) {
		return nil, wire.ErrMalformed
	}
	for counts := dec.part[colCounts]; len(counts.Rest()) > 0 && !dec.part.failed(); {
		dec.out.segments, dec.out.data, dec.out.dots = dec.out.segments[:0], dec.out.data[:0], dec.out.dots[:fixedRefs]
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
	flags := int(dec.part[colFlags+before].Below(flagLimit))
	dec.kind = flags % kinds
	both := before*kinds + dec.kind
	ins := dec.dot(colIns + both)
	s := segment{ins: dec.out.dots.refer(ins)}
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
		s.del, source = dec.out.dots.refer(dec.deletion(colDel+both)), &dec.deleted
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

func (dec *leafDecoder) pair(first, second dot) {
	dec.out.data = append(dec.out.data, byte(dec.out.dots.refer(first)), byte(dec.out.dots.refer(second)))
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
	d.authors = authors{ids: map[Author]authorID{}, chars: make([]int, d.names.count)}
	for i, l := range leaves {
		forgotten := versionSetOf(d.sweep.previous)
		if i < swept {
			forgotten = versionSetOf(d.sweep.done)
		}
		for s := range l.all() {
			ins := l.dots[s.ins]
			if ins.real() {
				if forgotten.has(ins) {
					return false
				}
				if d.record(ins).who&wasCopied != 0 {
					s.bits |= copied
				}
			}
			if s.length() > 0 {
				author := int(d.authorOf(ins))
				if author == 0 || author > d.names.count {
					return false
				}
				d.authors.chars[author-1] += s.length()
			}
		}
		if len(l.segments) == 0 && len(leaves) > 1 {
			return false
		}
	}
	for i, chars := range d.authors.chars {
		if id := authorID(i + 1); chars > 0 {
			d.authors.ids[d.names.get(uint32(id))] = id
			d.authors.total += chars
			d.authors.nameBytes += len(d.names.get(uint32(id)).Name)
		} else {
			d.authors.free = append(d.authors.free, id)
		}
	}
	return true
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
	d.history = whole.history()
}
