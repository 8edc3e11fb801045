package text

import (
	"bytes"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The columns of a part of patch records.
const (
	colPatchFlags   = 0
	colPatchSteps   = colPatchFlags + 1 // from the site's patch before
	colPatchIDs     = colPatchSteps + 1
	colRivalAges    = colPatchIDs + 1  // spread: from that site's patch before
	colPatchAuthors = colRivalAges + 3 // text, so that repeats are found
	patchColumns    = colPatchAuthors + 1
)

// The bits of colPatchFlags, after two for the site.
const (
	flagPlainName = 4 << iota // its name is that which its edit's record gives
	flagOwnRival              // its own dot stands for a rival
	flagRivalAt               // and the next two: it has a rival at that site

	flagLongAuthor = flagRivalAt << mesh.Sites // its authorCode is not short
)

// The columns of a part of claims and brackets, which is for the same leaves as a part of those.
const (
	colClaimCounts  = 0
	colClaimFlags   = colClaimCounts + 1
	colClaimPatches = colClaimFlags + 1   // spread: from the claim before
	colClaimSlots   = colClaimPatches + 2 // spread
	colClaimGaps    = colClaimSlots + 2   // in the place of those two, after another claim of the same patch
	colClaimLengths = colClaimGaps + 1
	colBrackets     = colClaimLengths + 1
	colRivals       = colBrackets + 1 // text
	claimColumns    = colRivals + 1
)

// flagFollows is in colClaimFlags if a claim's place is in colClaimGaps.
const flagFollows = 1 << claimFlags

// pagesInPart keeps a part of the patch log to about half a megabyte.
const pagesInPart = 24

// conflictParts is a head, and then the patch log, the patch records, the claims and brackets of each group of leaves, and their scenes.
func (f *Frozen) conflictParts(groups [][]*leaf) (parts []partEncoder) {
	t := &f.patches
	parts = append(parts, func(w *columnWriter) []byte { return t.encodeHead(w, groups) })
	for pages := range slices.Chunk(append(slices.Clone(t.log.full), t.log.last), pagesInPart) {
		parts = append(parts, func(w *columnWriter) []byte { return encodePatchPages(w, pages) })
	}
	for n := 0; n < t.records.count; n += recordsInPart {
		parts = append(parts, func(w *columnWriter) []byte { return f.encodePatchRecords(w, n, min(n+recordsInPart, t.records.count)) })
	}
	for _, leaves := range groups {
		parts = append(parts, func(w *columnWriter) []byte { return encodeClaims(w, leaves, t.first()) })
	}
	return append(parts, f.sceneParts(groups)...)
}

func (t *patchTable) encodeHead(out *columnWriter, groups [][]*leaf) []byte {
	w := &out.columns[0]
	w.Uint(uint64(t.first()))
	w.Count(t.records.count)
	w.Count(len(t.log.full) + 1)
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
		w.Vector(mesh.Vector{uint64(notes.bornCopies), notes.stamps[1], notes.stamps[2]})
		w.Vector(mesh.Vector(notes.settled))
	}
	return out.pack(0, 1)
}

// encodePatchPages leaves the log's last page as rows.
func encodePatchPages(out *columnWriter, pages []patchPage) []byte {
	bodies := make([][]byte, len(pages))
	for i, p := range pages {
		bodies[i] = p.rows
		if p.body != nil {
			bodies[i] = p.compressed(out)
		}
	}
	w := &out.columns[0]
	for i, p := range pages {
		w.Uint(uint64(p.first))
		w.Count(int(p.count))
		w.Vector(p.upTo)
		w.Bytes(bodies[i])
	}
	out.part = out.part[:0]
	out.part.Bytes(*w)
	*w = (*w)[:0]
	return out.part
}

// plainName is the name of an edit's first patch, if an image has its key and author already.
func (r *metadata) plainName(d dot, isShort bool, watermark, version *versionSet) (name patchName, ok bool) {
	if watermark.has(d) || !version.has(d) || r.authorOf(d) == 0 {
		return patchName{}, false
	}
	return nameOfPatch(r.record(d).key(), 0, codeOfAuthor(r.names.get(uint32(r.authorOf(d))).Name, isShort)), true
}

func (f *Frozen) encodePatchRecords(out *columnWriter, from, to int) []byte {
	c, t := &out.columns, &f.patches
	watermark, version := versionSetOf(f.watermark), versionSetOf(f.version)
	var last frontier
	for n := from; n < to; n++ {
		rec := t.record(t.first().plus(n))
		flags := byte(rec.dot.site()) | byte(bit(!rec.author.isShort()))*flagLongAuthor
		c[colPatchSteps].Uint(uint64(rec.dot>>2-last[rec.dot.site()]>>2) & dotMask)
		last[rec.dot.site()] = rec.dot
		if name, ok := f.plainName(rec.dot, rec.author.isShort(), &watermark, &version); ok && name == rec.patchName {
			flags |= flagPlainName
		} else {
			c[colPatchIDs].Fixed64(uint64(rec.id()))
			rec.author.write(&c[colPatchAuthors])
		}
		for site, d := range rec.rivals {
			if d == rec.dot {
				flags |= flagOwnRival
			} else if d != never {
				flags |= flagRivalAt << site
				spread(c[colRivalAges:colPatchAuthors], zigzag(int32(last[site]&^3-d&^3)>>2))
			}
		}
		c[colPatchFlags].Byte(flags)
	}
	return out.pack(colPatchAuthors, 1)
}

func (d *Doc) decodePatchRecords(p part, count int) error {
	watermark, version := versionSetOf(d.watermark), versionSetOf(d.version)
	var last frontier
	for ; count > 0 && p[colPatchFlags].Err() == nil; count-- {
		flags := p[colPatchFlags].Byte()
		site := mesh.Site(flags & 3)
		if site == noSite {
			return wire.ErrMalformed
		}
		last[site] = dotOf(site, uint64(last[site]>>2)+p[colPatchSteps].Uint())
		rec, ok := patchRecord{dot: last[site], rivals: noDots}, true
		isShort := flags&flagLongAuthor == 0
		if flags&flagPlainName != 0 {
			rec.patchName, ok = d.plainName(rec.dot, isShort, &watermark, &version)
		} else {
			id := p[colPatchIDs].Fixed64()
			rec.patchName = patchName{readAuthorCode(p[colPatchAuthors], isShort), uint32(id >> 32), uint32(id)}
		}
		if !ok {
			return wire.ErrMalformed
		}
		if flags&flagOwnRival != 0 {
			rec.rivals[site] = rec.dot
		}
		for site := range mesh.SiteSet(flags % flagLongAuthor / flagRivalAt).All() {
			rec.rivals[site] = dotOf(site, uint64(last[site]>>2)-uint64(unzigzag(p[colRivalAges:colPatchAuthors].gather(1<<32))))
		}
		d.patches.records.push(rec, &d.generations)
	}
	return p.end()
}

func (a authorCode) write(w *wire.Writer) {
	w.Fixed32(a.first)
	if !a.isShort() {
		w.Fixed32(a.second)
	}
}

func readAuthorCode(r *wire.Reader, isShort bool) authorCode {
	if isShort {
		return authorCode{first: r.Fixed32()}
	}
	return authorCode{r.Fixed32(), r.Fixed32()}
}

func encodeClaims(out *columnWriter, leaves []*leaf, first patchID) []byte {
	c := &out.columns
	writeClaimant := func(next claimant, last *patchID) {
		c[colClaimFlags].Byte(byte(next) & (1<<claimFlags - 1))
		spread(c[colClaimPatches:colClaimSlots], uint64(next.patch().compare(*last)))
		*last = next.patch()
	}
	for _, l := range leaves {
		c[colClaimCounts].Count(len(l.claims.spread))
		last := first
		end := endSlot
		for _, x := range l.claims.spread {
			if x.patch() == last && x.from >= end {
				c[colClaimFlags].Byte(byte(x.claimant)&(flagFollows-1) | flagFollows)
				c[colClaimGaps].Count(int(x.from - end))
			} else {
				writeClaimant(x.claimant, &last)
				spread(c[colClaimSlots:colClaimGaps], uint64(x.from-startSlot))
			}
			end = x.to
			c[colClaimLengths].Count(int(x.to - x.from))
		}
		c[colClaimCounts].Count(len(l.claims.piles))
		for _, p := range l.claims.piles {
			c[colClaimCounts].Count(int(p.slot - startSlot))
			c[colClaimCounts].Count(len(p.claimants) - 1)
			last = first
			for _, x := range p.claimants {
				writeClaimant(x, &last)
			}
		}
		c[colBrackets].Count(len(l.brackets))
		for _, b := range l.brackets {
			b.write(&c[colBrackets])
			c[colRivals].Text(b.rivals)
		}
	}
	return out.pack(colRivals, 1)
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

func readBracket(r *wire.Reader, last slot) bracket {
	b := bracket{slot: readSlot(r, startSlot, last), depth: unzigzag(r.Below(1 << 32))}
	if r.Bool() {
		b.when = &condition{firsts(r.Vector()), firsts(r.Vector())}
	}
	return b
}

// decodeClaims checks that every claim's patch has a record and details, which are from oldest on.
func (t *patchTable) decodeClaims(p part, leaves []*leaf, oldest patchID) error {
	readClaimant := func(flags byte, last *patchID) claimant {
		*last = last.plus(int(p[colClaimPatches:colClaimSlots].gather(uint64(t.end().compare(*last)))))
		if last.before(oldest) {
			p.fail()
		}
		return claimant(*last)<<claimFlags | claimant(flags%flagFollows)
	}
	counts := p[colClaimCounts]
	readCount := func() int { return int(counts.Below(uint64(len(p[colClaimFlags].Rest()) + 1))) }
	for _, l := range leaves {
		l.claims.spread = make([]claim, readCount())
		last, lastSlot := t.first(), l.lastSlot()
		for i := range l.claims.spread {
			x := &l.claims.spread[i]
			if flags := p[colClaimFlags].Byte(); flags&flagFollows != 0 && i > 0 {
				x.claimant = claimant(last)<<claimFlags | claimant(flags%flagFollows)
				x.from = readSlot(p[colClaimGaps], l.claims.spread[i-1].to, lastSlot)
			} else {
				x.claimant = readClaimant(flags, &last)
				x.from = startSlot + slot(p[colClaimSlots:colClaimGaps].gather(uint64(lastSlot-startSlot)+1))
			}
			x.to = readSlot(p[colClaimLengths], x.from, lastSlot)
		}
		l.claims.piles = make([]pile, readCount())
		for i := 0; i < len(l.claims.piles) && !p.failed(); i++ {
			pile := &l.claims.piles[i]
			pile.slot, last = readSlot(counts, startSlot, lastSlot), t.first()
			for range readCount() + 1 {
				c := readClaimant(p[colClaimFlags].Byte(), &last)
				if p.failed() {
					break
				}
				pile.add(c, t.record(c.patch()).author)
			}
		}
		l.brackets = make([]bracket, p[colBrackets].Count())
		for i := range l.brackets {
			l.brackets[i] = readBracket(p[colBrackets], lastSlot)
			l.brackets[i].rivals = p[colRivals].Text()
		}
		if p.failed() {
			break
		}
		l.recount()
	}
	return p.end()
}

// decodeConflicts reads what conflictParts wrote.
func (d *Doc) decodeConflicts(r *imageReader, leaves []*leaf, hasScenes bool) {
	t := &d.patches
	var records, pages int
	var groups [][]*leaf
	r.decodePart(1, func(p part) error {
		head := p[0]
		t.records.first, records, pages = uint32(head.Below(patchIDMask+1)), int(head.Below(patchIDMask/2)), int(head.Below(patchIDMask))
		for range head.Count() {
			n := head.Below(uint64(len(leaves) + 1))
			groups, leaves = append(groups, leaves[:n]), leaves[n:]
		}
		t.decodeNotes(head, records, &d.generations)
		return p.end()
	})
	for n := 0; n < pages && r.err == nil; n += pagesInPart {
		r.fail(t.log.decodePages(wire.NewReader(r.bytes(nil)), n == 0))
	}
	for n := 0; n < records && r.err == nil; n += recordsInPart {
		r.decodePart(patchColumns, func(p part) error { return d.decodePatchRecords(p, min(recordsInPart, records-n)) })
	}
	if len(leaves) > 0 || t.log.end() != t.end() {
		r.fail(wire.ErrMalformed)
	}
	r.decodeParts(uint64(len(groups)), claimColumns, func(i int, p part) error { return t.decodeClaims(p, groups[i], t.log.page(0).first) })
	if hasScenes && r.err == nil {
		d.decodeScenes(r, groups)
	}
	if r.err == nil {
		t.restoreStreak()
	}
}

func (t *patchTable) decodeNotes(r *wire.Reader, records int, g *generations) {
	for len(r.Rest()) > 0 {
		id, notes := patchID(r.Below(patchIDMask+1)), patchNotes{first: patchID(r.Below(patchIDMask + 1))}
		for i := range notes.copies {
			if notes.copies[i] = dot(r.Below(1 << 32)); !notes.copies[i].real() && notes.copies[i] != never {
				r.Fail()
			}
		}
		notes.stamps, notes.settled = r.Vector(), firsts(r.Vector())
		notes.bornCopies, notes.stamps[0] = uint8(notes.stamps[0]), 0
		t.ownNotes(g)[id] = notes
		if id.before(notes.first) || id.compare(t.first()) >= records {
			r.Fail()
		}
	}
}

// decodePages appends pages to the log. The last one that it is given is the one that is not compressed.
func (l *patchLog) decodePages(r *wire.Reader, isFirst bool) error {
	for ; len(r.Rest()) > 0; isFirst = false {
		page := patchPage{first: patchID(r.Below(patchIDMask + 1)), count: int32(r.Below(maxPagePatches)), upTo: r.Vector(), rows: bytes.Clone(r.Bytes())}
		page.lacksBase = page.count > 0
		if !isFirst && page.first != l.end() {
			r.Fail()
		}
		if !isFirst {
			l.full = append(l.full, l.last.fill(true))
		}
		l.last = page
	}
	return r.End()
}
