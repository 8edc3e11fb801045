package text

import (
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// This reads the conflicts of an image of format 3, which stores of formats 8 to 11 have. It must never change.
//
// A patch then had a claim for each stretch of the characters that it deleted, and for a side of each neighbour.
// Its first and last claims give its footprints. Its record had its ID, from which its edit's key follows, and another hash of its author.

const (
	colOldFlags, colOldSteps, colOldIDs, colOldRivalAges, colOldAuthors, oldPatchColumns = 0, 1, 2, 3, 6, 7

	oldPlainName  = 4 // its ID and author are those that its edit's record gives
	oldLongAuthor = 128
)

const (
	colClaimCounts, colClaimFlags, colClaimPatches, colClaimSlots, colClaimGaps = 0, 1, 2, 4, 6
	colClaimLengths, colOldBrackets, colOldRivals, claimColumns                 = 7, 8, 9, 10

	claimOpens, claimCloses, claimBorn, claimIsLong = 1, 2, 4, 8
	claimFollows                                    = 16 // it is placed from the end of the claim before, which is of the same patch
)

func (d *Doc) decodeConflictsOfFormat11(r *imageReader, leaves []*leaf) {
	groups := d.decodePatches(r, leaves, func(*wire.Reader, *patchNotes) {}, oldPatchColumns, d.decodeOldPatchRecords)
	echoes := map[patchID][]marker{}
	for id, notes := range d.patches.notes {
		if id != notes.first && r.err == nil {
			isBorn := notes.stamps[0] >> max(0, slices.Index(notes.copies[:], d.patches.record(id).dot)) & 1 // That had a bit for each copy.
			echoes[notes.first] = append(echoes[notes.first], markerOf(id, echo|born*marker(isBorn)))
		}
	}
	r.decodeParts(uint64(len(groups)), claimColumns, func(i int, p part) error {
		for k := 0; k < len(groups[i]) && !p.failed(); k++ {
			d.decodeClaims(p, groups[i][k], echoes)
		}
		return p.end()
	})
}

func (d *Doc) decodeOldPatchRecords(p part, count int) error {
	t, details := &d.patches, d.newExcerptReader(readerBytes)
	var last frontier
	for ; count > 0 && p[colOldFlags].Err() == nil; count-- {
		flags := p[colOldFlags].Byte()
		site := mesh.Site(flags & 3)
		if site == noSite {
			return wire.ErrMalformed
		}
		last[site] = dotOf(site, uint64(last[site]>>2)+p[colOldSteps].Uint())
		patch, record := t.end(), patchRecord{dot: last[site], rival: never}
		var id ConflictID
		if flags&oldPlainName == 0 {
			id = ConflictID(p[colOldIDs].Fixed64())
			p[colOldAuthors].Take(4 + 4*uint64(flags/oldLongAuthor))
		} else if d.hasRecord(record.dot) {
			id = ConflictID(PinIDOf(d.record(record.dot).key(), 0))
		}
		if t.records.count > 0 && t.record(patch.plus(-1)).dot == record.dot {
			record.who = uint64(t.record(patch.plus(-1)).author())
		} else if !patch.before(t.excerpts.page(0).first) {
			record.who = uint64(authorOfOld(details.row(patch), keyOf(id)))
			if d.hasRecord(record.dot) {
				d.keepKey(record.dot, keyOf(id))
			}
		}
		if !patch.before(t.excerpts.page(0).first) {
			row := details.row(patch)
			record.who |= d.limits.traitsOfOld(utf8.RuneCountInString(row.excerpt().deleted))
		}
		if notes, ok := t.notes[patch]; ok {
			notes.id = id
			t.notes[patch], record.who = notes, record.who|hasNotes
		}
		t.records.push(record, &d.generations)
		d.readRivals(flags, &last, p[colOldRivalAges:colOldAuthors])
	}
	return p.end()
}

func authorOfOld(first rival, key uint64) authorCode {
	e := Edit{Key: key, Author: Author{Name: first.excerpt().author}}
	if first.isSettling {
		e.Settles = &Settlement{}
	}
	return codeOfAuthor(&e)
}

// keyOf undoes PinIDOf for an edit's first patch.
func keyOf(id ConflictID) uint64 {
	key := uint64(id)
	key = (key ^ key>>31 ^ key>>62) * 0x319642b2d24d8ec3
	key = (key ^ key>>27 ^ key>>54) * 0x96de1b173f119089
	return key ^ key>>30 ^ key>>60
}

func (d *Doc) decodeClaims(p part, l *leaf, echoes map[patchID][]marker) {
	footprints, lastSlot := map[patchID]footprint{}, l.lastSlot()
	var all []footprint
	add := func(id patchID, flags byte, from, to slot) {
		m, isKnown := footprints[id]
		if !isKnown {
			m = footprint{beforeAll, endSlot, markerOf(id, born*marker(bit(flags&claimBorn != 0)))}
		}
		if flags&claimOpens != 0 {
			m.from = from
		}
		if flags&claimCloses != 0 {
			m.to = to
		}
		footprints[id] = m
		// What is left without the sides of its neighbours is what it deleted.
		from, to = from+slot(bit(from.part() == rightSide))*(slotsPerChar-rightSide), to-slot(bit(to.part() == leftSide))
		if flags&claimIsLong == 0 && from <= to {
			all = append(all, footprint{from, to, m.marker | exact})
		}
	}
	counts, patches := p[colClaimCounts], p[colClaimPatches:colClaimSlots]
	readCount := func() int { return int(counts.Below(uint64(len(p[colClaimFlags].Rest()) + 1))) }
	id, from, to := d.patches.first(), startSlot, startSlot
	for i := range readCount() {
		flags := p[colClaimFlags].Byte()
		if flags&claimFollows != 0 && i > 0 {
			from = readSlot(p[colClaimGaps], to, lastSlot)
		} else {
			id, from = d.readFootprintPatch(patches, id), startSlot+slot(p[colClaimSlots:colClaimGaps].gather(uint64(lastSlot-startSlot)+1))
		}
		to = readSlot(p[colClaimLengths], from, lastSlot)
		add(id, flags, from, to)
	}
	for range readCount() { // piles, of claims to one slot
		id, from = d.patches.first(), readSlot(counts, startSlot, lastSlot)
		for range readCount() + 1 {
			id = d.readFootprintPatch(patches, id)
			add(id, p[colClaimFlags].Byte(), from, from)
		}
	}
	for _, m := range footprints {
		if m.from > m.to {
			p.fail()
		} else if !m.onlyPasses() {
			all = append(all, m)
		}
	}
	if p.failed() {
		return
	}
	for _, m := range all {
		for _, copy := range echoes[m.patch()] {
			all = append(all, footprint{m.from, m.to, copy | m.marker&exact})
		}
	}
	slices.SortStableFunc(all, byPatch)
	l.footprints.spread = shrinkToFit(all)
	d.pileUp(&l.footprints)
	l.readBrackets(p[colOldBrackets], p[colOldRivals])
}
