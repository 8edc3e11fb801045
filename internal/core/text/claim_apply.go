package text

import (
	"slices"
)

// meeting is what one patch finds where it lies. Its slices are reused from patch to patch.
type meeting struct {
	runs    []run
	deleted []byte     // see Edit.charsToQuote
	rivals  []metRival // enough to tell which versions have a conflict; see meet
	copies  []patchID  // of the patch itself
	isBorn  bool
	isKnown bool // the patch's site had seen one of those copies

	ends              []claim    // in one leaf, between the patch's own
	covered           []claimant // of the patches that have a neighbour which this one covers
	deletedNeighbours []int      // offsets in the base text of those that the newest text lacks
	open              reaching   // the patches that have opened between its ends, and not yet closed
	hasGaps           bool       // characters that its base lacks may lie between its ends
}

type metRival struct {
	claimant
	dot dot
}

func (x *meeting) reset() meeting {
	return meeting{
		runs: x.runs[:0], deleted: x.deleted[:0], rivals: x.rivals[:0], copies: x.copies[:0],
		ends: x.ends[:0], covered: x.covered[:0], deletedNeighbours: x.deletedNeighbours[:0],
	}
}

// claimPatches has each of an edit's patches, which have been merged, find its rivals and leave its claim.
func (m *merge) claimPatches() {
	x := &m.Doc.meeting
	for index, rest := 0, m.edit.Patches; len(rest) > 0; {
		var p Patch
		p, rest = firstPatch(rest)
		if p.Delete == 0 && p.Insert == "" {
			continue
		}
		id := m.recordPatch(index, m.edit.traitsOf(p, rest))
		m.claim(x, id, p)
		m.tellRivals(x, id, index, p)
		index++
	}
	if cap(x.runs)+cap(x.rivals)+cap(x.ends)+cap(x.covered)+cap(x.deleted)/8 > 256 {
		*x = meeting{}
	}
}

func (m *merge) recordPatch(index int, traits patchTraits) patchID {
	id, name := m.patches.end(), nameOfPatch(m.edit.Key, index, codeOfAuthor(m.edit.Author.Name, m.edit.OfFormat8))
	if m.edit.Settles != nil {
		name.author = settlingAuthor(uint32(PinIDOf(m.edit.Key, 0))) // A late rival must meet it, even one by the same author.
	}
	if name.id() == 0 {
		traits &^= hasScene // A bracket could not name its span.
	}
	m.patches.records.push(patchRecord{m.dot, name, noDots, traits}, &m.generations)
	return id
}

// claim changes only leaves, so that a partition may call it.
func (m *merge) claim(x *meeting, id patchID, p Patch) {
	*x = x.reset()
	flags := claimant(id) << claimFlags
	if p.Delete > m.limits.solidDelete {
		flags |= solid
		m.findSolidRun(x, p)
	} else {
		m.findRuns(x, p)
	}
	x.hasGaps = len(x.runs) > 1 || flags.is(solid)
	m.meet(x, id, p)
	if x.isKnown {
		return // No version has this copy without an earlier one.
	}
	ends := opens | closes
	if len(x.copies) > 0 {
		ends = 0 // The first copy has the ends. This one is only for later rivals to find.
	} else if x.isBorn {
		flags |= born
	}
	author := m.patches.record(id).author
	for i, r := range x.runs {
		own := ends & (opens*claimant(bit(i == 0)) | closes*claimant(bit(i == len(x.runs)-1)))
		m.ownAnchors(r.leaf).addClaim(claim{r.from, r.to, flags | own}, author, m.limits.pileFrom)
	}
	m.weight.estimated += len(x.runs)*bytesPerClaim + len(x.deleted)/2
}

// ownAnchors is ownLeaf for a change to the anchors alone, which leaves a paste's text where it is.
func (d *Doc) ownAnchors(a address) *anchors {
	l := d.leafAt(a)
	if l.owner == borrowed {
		l = &leaf{content: l.content}
		l.anchors = l.anchors.clone()
		d.ownBlock(a.block).leaves[a.leaf] = l
	} else if !d.generations.owns(l.owner) {
		l = d.ownLeaf(a)
	}
	return &l.anchors
}

func (x *meeting) addRun(r run) {
	if k := len(x.runs) - 1; k >= 0 && x.runs[k].leaf == r.leaf && x.runs[k].to == slotOf(r.from.char()-1, rightSide) {
		x.runs[k].to = r.to
		return
	}
	x.runs = append(x.runs, r)
}

// findRuns lists the slots that a patch claims, and quotes what it deletes.
func (m *merge) findRuns(x *meeting, p Patch) {
	w := m.newCharWalk()
	a, char := w.findInBase(p.At - 1)
	x.noteNeighbour(&w, p.At-1)
	x.addRun(run{a, slotOf(char, rightSide), slotOf(char, rightSide)})
	for k, end := p.At, p.At+p.Delete; k < end; {
		a, char = w.findInBase(k)
		l := m.leafAt(a)
		s, skip := &l.segments[w.segment], k-w.count
		n, text := min(end-k, s.length()-skip), s.text(l.data[w.offset:])
		x.deleted = append(x.deleted, text[byteOffset(text, s.length(), skip):byteOffset(text, s.length(), skip+n)]...)
		x.addRun(run{a, slotOf(char, leftSide), slotOf(char+n-1, rightSide)})
		k += n
	}
	a, char = w.findInBase(p.At + p.Delete)
	x.noteNeighbour(&w, p.At+p.Delete)
	x.addRun(run{a, slotOf(char, leftSide), slotOf(char, leftSide)})
}

// findSolidRun is findRuns for a solid claim.
func (m *merge) findSolidRun(x *meeting, p Patch) {
	w := m.newCharWalk()
	first, left := w.findInBase(p.At - 1)
	x.noteNeighbour(&w, p.At-1)
	last, right := w.findInBase(p.At + p.Delete)
	x.noteNeighbour(&w, p.At+p.Delete)
	for a := first; !last.before(a); a = m.following(a) {
		x.runs = append(x.runs, run{a, startSlot, slotOf(m.leafAt(a).stored, purgedBefore)})
	}
	x.runs[0].from, x.runs[len(x.runs)-1].to = slotOf(left, rightSide), slotOf(right, leftSide)
	x.deleted = m.appendSlice(x.deleted, &m.base, p.At, p.At+m.edit.charsToQuote(p))
}

// meet finds a patch's copies and its rivals. Once it has a rival that its site had seen, the patch is born in
// conflict, and it passes over rivals that are too: neither has anything to learn. So a crowd costs each patch little.
func (m *merge) meet(x *meeting, id patchID, p Patch) {
	s := claimSearch{merge: m, found: x, own: m.patches.record(id), oldest: m.patches.log.firstOutside(m.base.vector)}
	s.isSolid = p.Delete > m.limits.solidDelete
	// Every version must be told apart for a patch with copies, and only its claims show whether a deletion has any.
	s.isThorough = m.isCopy() || p.Insert == ""
	for rest := x.runs; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].leaf == rest[0].leaf {
			n++
		}
		s.search(&m.leafAt(rest[0].leaf).claims, rest[:n])
		rest = rest[n:]
	}
	if !s.isSolid {
		m.findCovered(x, s.oldest)
	}
}

// claimSearch is the state of one call of meet.
type claimSearch struct {
	*merge
	found               *meeting
	own                 patchRecord
	oldest              patchID // the base has all patches before it
	isSolid, isThorough bool
}

func (s *claimSearch) canPass(c claimant) bool { return s.found.isBorn && c.is(born) && !s.isThorough }

// search judges the claims that meet some runs, newest first.
func (s *claimSearch) search(l *claimList, runs []run) {
	from, to := runs[0].from, runs[len(runs)-1].to
	for i := len(l.spread) - 1; i >= 0 && !l.spread[i].patch().before(s.oldest); i-- {
		c := l.spread[i]
		if bit(c.from <= to)&bit(c.to >= from) != 0 && !s.canPass(c.claimant) && c.meets(runs, s.isSolid) {
			s.judge(c.claimant, func() bool { return s.deletesSame(c, runs) })
		}
	}
	for i := range l.piles {
		at := l.piles[i].slot
		if bit(at <= to)&bit(at >= from) == 0 || !(claim{from: at, to: at}).meets(runs, s.isSolid) {
			continue
		}
		p := l.piles[i]
		if p.author == s.own.author && !s.isThorough {
			p.claimants = p.claimants[:len(p.claimants)-int(p.streak)]
		}
		for _, c := range slices.Backward(p.claimants) {
			if c.patch().before(s.oldest) || s.canPass(c) {
				break
			}
			s.judge(c, func() bool { return false }) // One slot is only a side of a character.
		}
	}
}

// judge notes another patch that this one meets, if it is a rival or a copy.
func (s *claimSearch) judge(c claimant, deletesSame func() bool) {
	m, x, own, id := s.merge, s.found, s.own, c.patch()
	other := m.patches.record(id)
	isCopy := other.patchName == own.patchName
	switch {
	case m.base.has(other.dot):
	case isCopy:
		x.isKnown = x.isKnown || m.seen.has(other.dot)
		if !slices.Contains(x.copies, id) {
			x.copies = append(x.copies, id)
		}
	case other.author.isSameAuthor(own.author) && (other.traits&own.traits&replaces == 0 || !deletesSame()):
	case m.base.hasAny(m.patches.copiesOf(id)):
	case len(x.rivals) == 0 || x.rivals[len(x.rivals)-1].patch() != id:
		x.rivals = append(x.rivals, metRival{c, other.dot})
		x.isBorn = x.isBorn || m.seen.has(other.dot)
	}
}

// tellRivals records on both sides that the patch has rivals, so that the result does not depend on the order of arrival.
func (m *merge) tellRivals(x *meeting, id patchID, index int, p Patch) {
	m.patches.log.append(m.edit, m.patches.record(id).author, m.seen.vector, index, p, x.deleted)
	m.patches.log.turnIfFull(m.limits.patchPageBytes)
	if x.isKnown {
		return
	}
	m.meetByCovering(x, id, p)
	if len(x.copies) > 0 {
		x.rivals = m.withoutSuccessors(x.rivals, x.copies)
		m.patches.addCopy(id, x.copies, m.seen.vector.Sum(), x.isBorn, &m.generations)
	}
	isBorn := x.isBorn && len(x.copies) == 0
	if isBorn {
		m.patches.noteRival(id, m.dot, nil, &m.generations) // One dot does for all its rivals, and takes no room in an image.
	}
	for _, rival := range x.rivals {
		if !isBorn {
			m.patches.noteRival(id, rival.dot, nil, &m.generations)
		}
		if !rival.is(born) {
			m.patches.noteRival(rival.patch(), m.dot, &m.seen, &m.generations)
		}
	}
	m.change.Overlap = m.change.Overlap || len(x.rivals) > 0 && len(x.copies) == 0
}

// withoutSuccessors drops the patches whose authors had seen one of a patch's earlier copies.
func (m *merge) withoutSuccessors(rivals []metRival, copies []patchID) []metRival {
	earlier, details := m.patches.notesOf(copies[0]), m.patches.newReader(readerBytes)
	slices.SortFunc(rivals, func(a, b metRival) int { return a.patch().compare(b.patch()) })
	return slices.DeleteFunc(rivals, func(r metRival) bool {
		if r.patch().before(earlier.first) {
			return false
		}
		base := versionSetOf(details.baseOf(r.patch()))
		return base.hasAny(earlier.copies)
	})
}
