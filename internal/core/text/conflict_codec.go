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
	colPatchSites   = 0
	colPatchSteps   = colPatchSites + 1  // from the site's patch before
	colPatchIDs     = colPatchSteps + 1  // idLow
	colPatchRivals  = colPatchIDs + 1    // a bit for each site that has one
	colRivalAges    = colPatchRivals + 1 // spread: from that site's patch before
	colPatchAuthors = colRivalAges + 3   // text, so that repeats are found
	patchColumns    = colPatchAuthors + 1
)

// The columns of a part of claims and brackets, which is for the same leaves as a part of those.
const (
	colClaimCounts  = 0
	colClaimFlags   = colClaimCounts + 1
	colClaimPatches = colClaimFlags + 1   // spread: from the claim before
	colClaimSlots   = colClaimPatches + 2 // spread
	colClaimLengths = colClaimSlots + 2
	colBrackets     = colClaimLengths + 1
	colRivals       = colBrackets + 1 // text
	claimColumns    = colRivals + 1
)

// pagesInPart keeps a part of the patch log to about half a megabyte.
const pagesInPart = 24

// conflictParts is a head, and then the patch log, the patch records, and the claims and brackets of each group of leaves.
func (f *Frozen) conflictParts(groups [][]*leaf) (parts []partEncoder) {
	t := &f.patches
	parts = append(parts, func(w *columnWriter) []byte { return t.encodeHead(w, groups) })
	for pages := range slices.Chunk(append(slices.Clone(t.log.full), t.log.last), pagesInPart) {
		parts = append(parts, func(w *columnWriter) []byte { return encodePatchPages(w, pages) })
	}
	for n := 0; n < t.records.count; n += recordsInPart {
		parts = append(parts, func(w *columnWriter) []byte { return t.encodeRecords(w, n, min(n+recordsInPart, t.records.count)) })
	}
	for _, leaves := range groups {
		parts = append(parts, func(w *columnWriter) []byte { return encodeClaims(w, leaves, t.first()) })
	}
	return parts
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
		w.Vector(notes.stamps)
		w.Vector(mesh.Vector(notes.settled))
	}
	return out.pack(0, 1)
}

// encodePatchPages does not compress them again.
func encodePatchPages(out *columnWriter, pages []patchPage) []byte {
	w := &out.columns[0]
	for _, p := range pages {
		w.Uint(uint64(p.first))
		w.Count(int(p.count))
		w.Vector(p.upTo)
		w.Bytes(p.data)
	}
	out.part = out.part[:0]
	out.part.Bytes(*w)
	*w = (*w)[:0]
	return out.part
}

func (t *patchTable) encodeRecords(out *columnWriter, from, to int) []byte {
	c := &out.columns
	var last frontier
	for n := from; n < to; n++ {
		rec := t.record(t.first().plus(n))
		c[colPatchSites].Byte(byte(rec.dot.site()))
		c[colPatchSteps].Uint(uint64(rec.dot>>2-last[rec.dot.site()]>>2) & dotMask)
		last[rec.dot.site()] = rec.dot
		c[colPatchIDs].Fixed32(rec.idLow)
		c[colPatchAuthors].Fixed32(rec.author)
		var sites byte
		for site, d := range rec.rivals {
			if d != never {
				sites |= 1 << site
				spread(c[colRivalAges:colPatchAuthors], zigzag(int32(last[site]&^3-d&^3)>>2))
			}
		}
		c[colPatchRivals].Byte(sites)
	}
	return out.pack(colPatchAuthors, 1)
}

func (t *patchTable) decodeRecords(p part, count int, g *generations) error {
	var last frontier
	for ; count > 0 && p[colPatchSites].Err() == nil; count-- {
		site := p[colPatchSites].Site()
		last[site] = dotOf(site, uint64(last[site]>>2)+p[colPatchSteps].Uint())
		rec := patchRecord{last[site], p[colPatchAuthors].Fixed32(), p[colPatchIDs].Fixed32(), noDots}
		for site := range p[colPatchRivals].SiteSet().All() {
			rec.rivals[site] = dotOf(site, uint64(last[site]>>2)-uint64(unzigzag(p[colRivalAges:colPatchAuthors].gather(1<<32))))
		}
		t.records.push(rec, g)
	}
	return p.end()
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
		for _, x := range l.claims.spread {
			writeClaimant(x.claimant, &last)
			spread(c[colClaimSlots:colClaimLengths], uint64(x.from-startSlot))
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
	readClaimant := func(last *patchID) claimant {
		*last = last.plus(int(p[colClaimPatches:colClaimSlots].gather(uint64(t.end().compare(*last)))))
		if last.before(oldest) {
			p.fail()
		}
		return claimant(*last)<<claimFlags | claimant(p[colClaimFlags].Below(1<<claimFlags))
	}
	counts := p[colClaimCounts]
	readCount := func() int { return int(counts.Below(uint64(len(p[colClaimFlags].Rest()) + 1))) }
	for _, l := range leaves {
		l.claims.spread = make([]claim, readCount())
		last, lastSlot := t.first(), l.lastSlot()
		for i := range l.claims.spread {
			x := &l.claims.spread[i]
			x.claimant = readClaimant(&last)
			x.from = startSlot + slot(p[colClaimSlots:colClaimLengths].gather(uint64(lastSlot-startSlot)+1))
			x.to = readSlot(p[colClaimLengths], x.from, lastSlot)
		}
		l.claims.piles = make([]pile, readCount())
		for i := 0; i < len(l.claims.piles) && !p.failed(); i++ {
			pile := &l.claims.piles[i]
			pile.slot, last = readSlot(counts, startSlot, lastSlot), t.first()
			for range readCount() + 1 {
				c := readClaimant(&last)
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
	}
	return p.end()
}

// decodeConflicts reads what conflictParts wrote.
func (d *Doc) decodeConflicts(r *imageReader, leaves []*leaf) {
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
		r.decodePart(patchColumns, func(p part) error { return t.decodeRecords(p, min(recordsInPart, records-n), &d.generations) })
	}
	if len(leaves) > 0 || t.log.end() != t.end() {
		r.fail(wire.ErrMalformed)
	}
	for i := 0; i < len(groups) && r.err == nil; i++ {
		r.decodePart(claimColumns, func(p part) error { return t.decodeClaims(p, groups[i], t.log.page(0).first) })
	}
}

func (t *patchTable) decodeNotes(r *wire.Reader, records int, g *generations) {
	for len(r.Rest()) > 0 {
		id, notes := patchID(r.Below(patchIDMask+1)), patchNotes{first: patchID(r.Below(patchIDMask + 1))}
		for i := range notes.copies {
			notes.copies[i] = dot(r.Below(1 << 32))
		}
		notes.stamps, notes.settled = r.Vector(), firsts(r.Vector())
		t.ownNotes(g)[id] = notes
		if id.before(notes.first) || id.compare(t.first()) >= records {
			r.Fail()
		}
	}
}

// decodePages appends pages to the log. The last one that it is given is the one that is not compressed.
func (l *patchLog) decodePages(r *wire.Reader, isFirst bool) error {
	for ; len(r.Rest()) > 0; isFirst = false {
		page := patchPage{patchID(r.Below(patchIDMask + 1)), int32(r.Below(maxPagePatches)), r.Vector(), bytes.Clone(r.Bytes())}
		if !isFirst && page.first != l.end() {
			r.Fail()
		}
		if !isFirst {
			l.full = append(l.full, l.last)
		}
		l.last = page
	}
	return r.End()
}
