package text

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The columns of a part of patch records.
const (
	colPatchFlags   = 0
	colPatchSteps   = colPatchFlags + 1   // from the site's patch before, and then the traits
	colPatchAuthors = colPatchSteps + 1   // spread: a number in this part, or 0 for a code in colPatchHashes
	colRivalAges    = colPatchAuthors + 2 // spread: from that site's patch before
	colPatchHashes  = colRivalAges + 3
	patchColumns    = colPatchHashes + 1
)

// The bits of colPatchFlags, after two for the site.
const (
	flagKey      = 4 << iota // its edit's key is in colPatchHashes, since the image has it nowhere else
	flagOwnRival             // its own dot stands for a rival
	flagRivalAt              // and the next two: it has a rival at that site
)

// The columns of a part of footprints and brackets, which is for the same leaves as a part of those.
const (
	colFootprintCounts  = 0
	colFootprintFlags   = colFootprintCounts + 1
	colFootprintPatches = colFootprintFlags + 1   // spread: from the footprint before
	colFootprintSlots   = colFootprintPatches + 2 // spread: of its first end
	colFootprintLengths = colFootprintSlots + 2
	colBrackets         = colFootprintLengths + 1
	colRivals           = colBrackets + 1 // text
	footprintColumns    = colRivals + 1
)

// The bits of colFootprintFlags, after a marker's.
const flagOpens, flagCloses = 1 << markerFlags, 2 << markerFlags

// pagesInPart says how many parts of excerpts there are. Each may have any number of pages.
const pagesInPart = 24

// conflictParts follow a head and the old excerpts. They are the other excerpts, the patch records, the footprints and brackets of each group of leaves, and their scenes.
// It leaves out the footprints that have no end, and those of blocks: see placeBlockFootprints.
func (f *Frozen) conflictParts(groups [][]*leaf) (parts []partEncoder) {
	t := &f.patches
	old, oldParts := t.excerpts.old()
	pages := append(slices.Clone(t.excerpts.full[len(old):]), t.excerpts.last)
	for n := oldParts * pagesInPart; n <= len(t.excerpts.full); n += pagesInPart {
		some := pages[:min(len(pages), pagesInPart)]
		parts, pages = append(parts, func(w *columnWriter) []byte { return encodeExcerptPages(w, some) }), pages[len(some):]
	}
	for n := 0; n < t.records.count; n += recordsInPart {
		parts = append(parts, func(w *columnWriter) []byte { return f.encodePatchRecords(w, n, min(n+recordsInPart, t.records.count)) })
	}
	for _, leaves := range groups {
		parts = append(parts, func(w *columnWriter) []byte { return encodeFootprints(w, leaves, t.first()) })
	}
	return append(parts, sceneParts(groups)...)
}

// decodeConflicts reads what conflictParts wrote.
func (d *Doc) decodeConflicts(r *imageReader, leaves []*leaf) {
	groups := d.decodePatches(r, leaves, readRestOfNotes, patchColumns, d.decodePatchRecords)
	r.decodeParts(uint64(len(groups)), footprintColumns, func(i int, p part) error { return d.decodeFootprints(p, groups[i]) })
	decodeScenes(r, groups)
}

func (t *patchTable) encodeHead(out *columnWriter, groups [][]*leaf) []byte {
	w := &out.columns[0]
	w.Uint(uint64(t.first()))
	w.Count(t.records.count)
	w.Count(len(t.excerpts.full) + 1)
	w.Count(len(groups))
	for _, leaves := range groups {
		w.Count(len(leaves))
	}
	for _, id := range slices.Sorted(maps.Keys(t.notes)) {
		notes := t.notes[id]
		w.Uint(uint64(id))
		w.Uint(uint64(notes.first))
		for _, d := range notes.copies {
			w.Uint(uint64(d))
		}
		w.Vector(notes.stamps)
		w.Vector(mesh.Vector(notes.settled))
		w.Vector(mesh.Vector(notes.passedBy))
		w.Fixed64(uint64(notes.id))
		w.Text(notes.closed.packed())
	}
	return out.pack(0, 1)
}

func readRestOfNotes(r *wire.Reader, notes *patchNotes) {
	notes.passedBy, notes.id, notes.closed = firsts(r.Vector()), ConflictID(r.Fixed64()), newClosedSpans(string(r.Bytes()))
}

// decodePatches reads the head, the excerpts and the records, and returns the groups of leaves.
func (d *Doc) decodePatches(r *imageReader, leaves []*leaf, finishNotes func(*wire.Reader, *patchNotes), columns int, decodeRecords func(part, int) error) (groups [][]*leaf) {
	t := &d.patches
	var records, pages int
	r.decodePart(1, func(p part) error {
		head := p[0]
		t.records.first, records, pages = uint32(head.Below(patchIDMask+1)), int(head.Below(patchIDMask/2)), int(head.Below(patchIDMask))
		for range head.Count() {
			n := head.Below(uint64(len(leaves) + 1))
			groups, leaves = append(groups, leaves[:n]), leaves[n:]
		}
		for len(head.Rest()) > 0 {
			id, notes := readNotes(head)
			finishNotes(head, &notes)
			if t.ownNotes(&d.generations)[id] = notes; id.before(notes.first) || uint(id.compare(t.first())) >= uint(records) {
				head.Fail()
			}
		}
		return p.end()
	})
	for n := 0; n < pages && r.err == nil; n += pagesInPart {
		t.excerpts.decodePages(r, n == 0)
	}
	if len(leaves) > 0 || t.excerpts.end() != t.first().plus(records) {
		r.fail(wire.ErrMalformed)
	}
	for n := 0; n < records && r.err == nil; n += recordsInPart {
		r.decodePart(columns, func(p part) error { return decodeRecords(p, min(recordsInPart, records-n)) })
	}
	return groups
}

func readNotes(r *wire.Reader) (patchID, patchNotes) {
	id, notes := patchID(r.Below(patchIDMask+1)), patchNotes{first: patchID(r.Below(patchIDMask + 1))}
	for i := range notes.copies {
		if notes.copies[i] = dot(r.Below(1 << 32)); !notes.copies[i].real() && notes.copies[i] != never {
			r.Fail()
		}
	}
	notes.stamps, notes.settled = r.Vector(), firsts(r.Vector())
	return id, notes
}

// newestPages of excerpts stay in memory, since a retry reads those that came after its first copy.
const newestPages = 8

// old gives the pages that an image has in its first parts of excerpts, and how many parts those are.
func (l *excerpts) old() (pages []excerptPage, parts int) {
	if parts = max(0, len(l.full)+1-newestPages) / pagesInPart; parts > 0 {
		pages = l.full[:len(l.full)+1-newestPages]
	}
	return pages, parts
}

func (p *excerptPage) writeHead(w *wire.Writer, bodyBytes int) {
	w.Uint(uint64(p.first))
	w.Count(int(p.count))
	w.Vector(p.upTo)
	w.Count(bodyBytes)
}

func (p *excerptPage) write(w *wire.Writer, body []byte) {
	p.writeHead(w, len(body))
	*w = append(*w, body...)
}

// encodeExcerptPages leaves the last page as rows.
func encodeExcerptPages(out *columnWriter, pages []excerptPage) []byte {
	bodies := make([][]byte, len(pages))
	for i, p := range pages {
		bodies[i] = p.rows
		if p.body != nil {
			bodies[i] = p.compressed(out)
		}
	}
	w := &out.columns[0]
	for i, p := range pages {
		p.write(w, bodies[i])
	}
	out.part = out.part[:0]
	out.part.Bytes(*w)
	*w = (*w)[:0]
	return out.part
}

// decodePages appends the pages of a part. The last one that it is given is the one that is not compressed.
func (l *excerpts) decodePages(r *imageReader, isFirst bool) {
	size := r.uint()
	for start := r.offset; r.offset-start != size && r.err == nil; isFirst = false {
		first, count := r.uint(), r.uint()
		page := excerptPage{first: patchID(first), count: int32(count), upTo: r.vector(), rows: r.bytes(nil)}
		if first > patchIDMask || count >= maxPagePatches || r.offset-start > size || !isFirst && page.first != l.end() {
			r.fail(wire.ErrMalformed)
		}
		if !isFirst {
			l.full = append(l.full, l.last.fill(true))
		}
		l.last = page
	}
}

func (f *Frozen) encodePatchRecords(out *columnWriter, from, to int) []byte {
	c, t := &out.columns, &f.patches
	watermark, done := versionSetOf(f.watermark), versionSetOf(f.sweep.done)
	authors := map[authorCode]uint64{}
	var last frontier
	for n := from; n < to; n++ {
		rec := t.record(t.first().plus(n))
		flags := byte(rec.dot.site())
		c[colPatchSteps].Uint(uint64(rec.dot>>2-last[rec.dot.site()]>>2)&dotMask*(allTraits+1) | rec.who&allTraits)
		number := authors[rec.author()]
		if spread(c[colPatchAuthors:colRivalAges], number); number == 0 {
			authors[rec.author()] = uint64(len(authors) + 1)
			c[colPatchHashes].Fixed64(uint64(rec.author()))
		}
		isFirst := n == 0 || t.record(t.first().plus(n-1)).dot != rec.dot
		if isFirst && !done.has(rec.dot) && f.hasRecord(rec.dot) && (watermark.has(rec.dot) || f.record(rec.dot).who == 0) {
			flags |= flagKey
			c[colPatchHashes].Fixed64(f.record(rec.dot).key())
		}
		last[rec.dot.site()] = rec.dot
		for site, d := range t.rivalsOf(t.first().plus(n)) {
			if d == rec.dot {
				flags |= flagOwnRival
			} else if d != never {
				flags |= flagRivalAt << site
				spread(c[colRivalAges:colPatchHashes], zigzag(int32(last[site]&^3-d&^3)>>2))
			}
		}
		c[colPatchFlags].Byte(flags)
	}
	return out.pack(patchColumns, 0)
}

func (d *Doc) decodePatchRecords(p part, count int) error {
	var authors []uint64
	var last frontier
	for ; count > 0 && p[colPatchFlags].Err() == nil; count-- {
		flags, step := p[colPatchFlags].Byte(), p[colPatchSteps].Uint()
		site := mesh.Site(flags & 3)
		if site == noSite {
			return wire.ErrMalformed
		}
		last[site] = dotOf(site, uint64(last[site]>>2)+step/(allTraits+1))
		number := p[colPatchAuthors:colRivalAges].gather(uint64(len(authors) + 1))
		if number == 0 {
			authors = append(authors, p[colPatchHashes].Fixed64()&^allTraits)
			number = uint64(len(authors))
		}
		if flags&flagKey != 0 && d.hasRecord(last[site]) {
			d.keepKey(last[site], p[colPatchHashes].Fixed64())
		}
		d.patches.records.push(patchRecord{last[site], never, authors[number-1] | step&allTraits}, &d.generations)
		d.readRivals(flags, &last, p[colRivalAges:colPatchHashes])
	}
	return p.end()
}

// readRivals is for the last patch that has been read. Last has each site's.
func (d *Doc) readRivals(flags byte, last *frontier, ages part) {
	t := &d.patches
	id := t.end().plus(-1)
	if flags&flagOwnRival != 0 {
		t.noteRival(id, t.record(id).dot, nil, &d.generations)
	}
	for site := range (mesh.SiteSet(flags/flagRivalAt) & mesh.Everyone).All() {
		t.noteRival(id, dotOf(site, uint64(last[site]>>2)-uint64(unzigzag(ages.gather(1<<32)))), nil, &d.generations)
	}
}

func encodeFootprints(out *columnWriter, leaves []*leaf, first patchID) []byte {
	c := &out.columns
	writeShape := func(m footprint) {
		opens, closes := m.from != beforeAll, m.to != endSlot
		c[colFootprintFlags].Byte(byte(m.flags()) | byte(bit(opens)*flagOpens|bit(closes)*flagCloses))
		if !opens {
			m.from = m.to
		} else if closes {
			c[colFootprintLengths].Count(int(m.to - m.from))
		}
		spread(c[colFootprintSlots:colFootprintLengths], uint64(m.from-startSlot))
	}
	var last patchID
	writePatch := func(id patchID) {
		spread(c[colFootprintPatches:colFootprintSlots], uint64(id.compare(last)))
		last = id
	}
	for _, l := range leaves {
		count := 0
		last = first
		for _, m := range l.footprints.spread {
			if !m.onlyPasses() {
				writeShape(m)
				writePatch(m.patch())
				count++
			}
		}
		c[colFootprintCounts].Count(count)
		for _, p := range l.footprints.piles {
			if last = first; !p.onlyPasses() {
				c[colFootprintCounts].Count(len(p.patches))
				writeShape(p.footprint)
				for _, id := range p.patches {
					writePatch(id)
				}
			}
		}
		c[colFootprintCounts].Count(0)
		c[colBrackets].Count(len(l.brackets))
		for _, b := range l.brackets {
			b.write(&c[colBrackets])
			c[colRivals].Text(b.rivals)
		}
	}
	return out.pack(colRivals, 1)
}

func (d *Doc) decodeFootprints(p part, leaves []*leaf) error {
	readShape := func(last slot) footprint {
		flags := p[colFootprintFlags].Byte()
		at := startSlot + slot(p[colFootprintSlots:colFootprintLengths].gather(uint64(last-startSlot)+1))
		m := footprint{at, endSlot, marker(flags).flags()}
		if flags&flagOpens == 0 {
			m.from, m.to = beforeAll, at
		} else if flags&flagCloses != 0 {
			m.to = readSlot(p[colFootprintLengths], at, last)
		}
		return m
	}
	readCount := func() int { return int(p[colFootprintCounts].Below(uint64(len(p[colFootprintPatches].Rest()) + 1))) }
	for _, l := range leaves {
		l.footprints.spread = make([]footprint, readCount())
		last := d.patches.first()
		for i := range l.footprints.spread {
			m := readShape(l.lastSlot())
			last = d.readFootprintPatch(p[colFootprintPatches:colFootprintSlots], last)
			l.footprints.spread[i] = footprint{m.from, m.to, markerOf(last, m.marker)}
		}
		for count := readCount(); count > 0; count = readCount() {
			pile := pile{footprint: readShape(l.lastSlot())}
			for last = d.patches.first(); count > 0; count-- {
				if last = d.readFootprintPatch(p[colFootprintPatches:colFootprintSlots], last); p[colFootprintPatches].Err() != nil {
					return wire.ErrMalformed
				}
				d.patches.extend(&pile, last)
			}
			l.footprints.piles = append(l.footprints.piles, pile)
		}
		if l.readBrackets(p[colBrackets], p[colRivals]); p.failed() {
			break
		}
	}
	return p.end()
}

// readFootprintPatch reads the distance from one patch to another, and checks that all is kept of that which a footprint needs.
func (d *Doc) readFootprintPatch(steps part, last patchID) patchID {
	t := &d.patches
	id := last.plus(int(steps.gather(uint64(t.end().compare(last)))))
	if id == t.end() || id.before(t.excerpts.page(0).first) {
		steps.fail()
	}
	return id
}

func (b *bracket) write(w *wire.Writer) {
	w.Count(int(b.slot - startSlot))
	w.Uint(zigzag(b.depth))
	w.Bool(b.when != nil)
	if b.when != nil {
		w.Vector(mesh.Vector(b.when.rivals))
		w.Vector(mesh.Vector(b.when.settled))
	}
}

// readBrackets must follow the leaf's footprints.
func (l *leaf) readBrackets(r, rivals *wire.Reader) {
	l.brackets = make([]bracket, r.Count())
	for i := range l.brackets {
		l.brackets[i] = bracket{slot: readSlot(r, startSlot, l.lastSlot()), depth: unzigzag(r.Below(1 << 32)), rivals: rivals.Text()}
		if r.Bool() {
			l.brackets[i].when = &condition{firsts(r.Vector()), firsts(r.Vector())}
		}
	}
	l.recount()
}
