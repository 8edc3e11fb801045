package text

import (
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Proposal is for an edit that was written on one version, and is made on a later one, as an accepted suggestion is.
// The edit's Base gives its words their place and their looks. But it conflicts as it would on the Base of its Proposal.
type Proposal struct {
	Base    mesh.Vector
	Patches []ProposedPatch // one for each of the edit's
	// Meetings are its conflicts with edits that this Base has, though its author had not seen them.
	Meetings []Meeting
}

// ProposedPatch places a patch in the text at a Proposal's Base.
type ProposedPatch struct {
	At int
	// Its span takes in so many more characters on each side.
	Before, After int

	followsDeleted bool // The character before its span has been deleted since. Its words go after that, and so stay in the span.
	isDisplaced    bool // The words around it were written again, so that the order of the characters gives no wording.
}

// OldestBase is the oldest version that a merge of the edit reads. The watermark must not pass it while the edit may still arrive.
func (e *Edit) OldestBase() mesh.Vector {
	if e.Proposal != nil {
		return e.Proposal.Base
	}
	return e.Base
}

// Align completes a Proposal for some patches of the newest text, so that the span of each has all that it deletes and inserts there.
func (d *Doc) Align(proposal *Proposal, patches []Patch) {
	length, base := d.measureLen(proposal.Base), versionSetOf(proposal.Base)
	placeOf := func(char int) (start, end int) {
		c, rest := d.locate(&base, char)
		if d.leafAt(c.address).segments[c.segment].newest() == 0 {
			return c.newest, c.newest
		}
		return c.newest + rest, c.newest + rest + 1
	}
	for i, now := range patches {
		p := &proposal.Patches[i]
		from, to := p.At-p.Before, p.At+now.Delete+p.After
		before := firstFromZero(from, func(n int) bool { _, end := placeOf(from - n - 1); return end <= now.At })
		after := firstFromZero(length-to, func(n int) bool { start, _ := placeOf(to + n); return start >= now.At+now.Delete })
		p.Before, p.After, p.isDisplaced = p.Before+before, p.After+after, before+after > 0
		if p.At > p.Before {
			start, _ := placeOf(p.At - p.Before - 1)
			p.followsDeleted = start == now.At
		}
	}
}

// firstFromZero is sort.Search for an answer that is nearly always 0.
func firstFromZero(n int, holds func(int) bool) int {
	if n == 0 || holds(0) {
		return 0
	}
	return sort.Search(n, holds)
}

func (d *Doc) proposalFits(e *Edit) bool {
	if !d.isUsable(e.Proposal.Base) || !e.Base.Includes(e.Proposal.Base) || len(e.Proposal.Patches) != len(e.Patches) {
		return false
	}
	length := d.measureLen(e.Proposal.Base)
	for i, p := range e.Proposal.Patches {
		if p.At-p.Before < bit(p.followsDeleted) || p.At+e.Patches[i].Delete+p.After > length {
			return false
		}
	}
	isOutside := func(m Meeting) bool { return m.From > m.To || m.To > length }
	return patchesFit(e.asProposed().Patches, length) && !slices.ContainsFunc(e.Proposal.Meetings, isOutside)
}

// AsWritten is the edit on its author's base, unless its words have been carried to another place since.
func (e *Edit) AsWritten() *Edit {
	if e.Proposal == nil || anyIsDisplaced(e.Proposal.Patches) {
		return e
	}
	return e.asProposed()
}

func anyIsDisplaced(patches []ProposedPatch) bool {
	return slices.ContainsFunc(patches, func(p ProposedPatch) bool { return p.isDisplaced })
}

// asProposed is the edit as conflicts see it.
func (e *Edit) asProposed() *Edit {
	proposed := *e
	proposed.Base, proposed.Patches = e.Proposal.Base, slices.Clone(e.Patches)
	for i, p := range e.Proposal.Patches {
		proposed.Patches[i].At = p.At
	}
	return &proposed
}

// cutAfterDeleted is cutAfter for a patch that followsDeleted.
func (m *merge) cutAfterDeleted(p ProposedPatch) (cursor, insertion) {
	base := versionSetOf(m.edit.Proposal.Base)
	return m.cutAfter(m.locate(&base, p.At-p.Before-1))
}

// placeProposalFootprints is placeFootprints for an edit that has a Proposal.
func (m *merge) placeProposalFootprints() {
	proposal := m.edit.Proposal
	proposed := merge{Doc: m.Doc, edit: m.edit.asProposed(), dot: m.dot, base: versionSetOf(proposal.Base), seen: m.seen, change: m.change, original: m.original}
	first := m.patches.end()
	proposed.placeFootprints()
	m.change.Overlap = proposed.change.Overlap
	if first != m.patches.end() && m.patches.copiesOf(first)[0] == m.dot && len(proposal.Meetings) > 0 {
		proposed.bracketMeetings()
		m.change.Overlap = true
	}
}

// placeProposedFootprints is placePatchFootprints for the Proposal's patches [first, end), which count as one.
func (m *merge) placeProposedFootprints(x *placing, s *search, id, original patchID, first, end int) {
	patches := m.edit.Proposal.Patches[first:end]
	last := patches[len(patches)-1]
	from, to := patches[0].At-patches[0].Before, last.At+m.edit.Patches[end-1].Delete+last.After
	x.from, x.to = m.spanOf(from, to)
	m.placePatchFootprints(x, s, id, original)
	if slices.ContainsFunc(m.edit.Proposal.Meetings, func(met Meeting) bool { return met.From <= to && from <= met.To }) {
		m.patches.noteRival(id, m.dot, nil, &m.generations)
	}
	if anyIsDisplaced(patches) {
		notes := m.patches.notesOf(id)
		notes.passedBy = notes.passedBy.with(m.edit.Site, m.version[m.edit.Site])
		m.setNotes(notes.first, notes)
	}
}

// spanOf gives the ends of all that lies between the neighbours of a range of the base text.
func (m *merge) spanOf(from, to int) (start, end position) {
	w := m.newCharWalk()
	a, before := w.findInBase(from - 1)
	b, after := w.findInBase(to)
	return position{a, slotOf(before, rightSide)}, position{b, slotOf(after, leftSide)}
}

// Bytes is about the size of a Proposal, which may be nil.
func (proposal *Proposal) Bytes() int {
	if proposal == nil {
		return 0
	}
	var w wire.Writer
	proposal.write(&w)
	return len(w)
}

func (proposal *Proposal) write(w *wire.Writer) {
	w.Vector(proposal.Base)
	w.Count(len(proposal.Patches))
	for _, p := range proposal.Patches {
		w.Count(p.At)
		w.Count(p.Before)
		w.Count(p.After)
		w.Bool(p.followsDeleted)
		w.Bool(p.isDisplaced)
	}
	WriteMeetings(w, proposal.Meetings)
}

func readProposal(r *wire.Reader) *Proposal {
	proposal := &Proposal{Base: r.Vector()}
	for range r.Count() {
		proposal.Patches = append(proposal.Patches, ProposedPatch{readOffset(r), readOffset(r), readOffset(r), r.Bool(), r.Bool()})
	}
	proposal.Meetings = ReadMeetings(r)
	return proposal
}

func readOffset(r *wire.Reader) int { return int(r.Below(1 << 40)) }
