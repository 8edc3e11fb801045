package text

import (
	"cmp"
	"slices"
)

// lanes are more than the cores that share them, since their weights are only a guess.
const lanes = 8

// lane merges some of a batch's edits, in order, while other lanes merge the rest.
//
// Edits whose blocks overlap share a lane, so a lane has its blocks to itself. What all have in
// common (the root, the register, the authors) is only read meanwhile: a lane drafts its changes to
// them, and the drafts are then completed one by one, in the batch's order. The result is that of Apply.
type lane struct {
	scouts []*scout
	weight int
	doc    Doc     // a shallow copy
	newest []int32 // the blocks' lengths, as far as this lane knows
}

// draftMerge is a merge that is done within its blocks, and nowhere else.
type draftMerge struct {
	dot  dot
	seen view

	rejected  bool
	done      bool
	abandoned bool // the edit proved to be a copy, which changes the register; it has at most cut a segment
	origin    int  // where the lane took the first block to start, in the newest text
	patches   []Patch
	added     int
	author    authorID // if it has text here already
	changes   []rootChange
	overlaps  bool
	rivals    []dot // that may lack their marks
}

func (m *draftMerge) emptied() draftMerge {
	return draftMerge{changes: m.changes[:0], rivals: m.rivals[:0]}
}

func (b *batch) mergeAbreast(d *Doc, scouts []*scout, changes []Change) []Change {
	d.generations.reclaim()
	before, party := viewOf(d.version), min(partyScouts, (len(scouts)+7)/8)
	d.pinned = true
	c := crew{
		firsts:  (len(scouts) + party - 1) / party,
		first:   func(i int) { d.findBlocks(scouts[i*party : min(len(scouts), (i+1)*party)]) },
		between: func() { b.deal(d, scouts) },
		seconds: lanes,
		second:  func(i int) { b.lanes[i].run(d, &before) },
	}
	c.run()
	swept := d.sweep.next
	for _, l := range b.lanes {
		d.weight.estimated += l.doc.weight.estimated
		d.sweep.next.leaf += l.doc.sweep.next.leaf - swept.leaf // one lane may have split leaves behind the sweep
		l.doc = Doc{whole: survey{replayed: l.doc.whole.replayed}, part: survey{replayed: l.doc.part.replayed}}
	}
	for _, s := range scouts {
		changes = append(changes, d.complete(s))
	}
	d.pinned = false

	// Backwards, since a split moves the blocks after it.
	next := len(d.blocks)
	for _, s := range slices.Backward(b.order) {
		for next = min(next, s.last+1); next > s.first; next-- {
			d.splitIfFull(next - 1)
		}
	}
	d.weighIfGrown()
	return changes
}

// enrol gives an edit its dot, and a record with the key by which its rivals are ordered.
func (d *Doc) enrol(s *scout) {
	e := s.edit
	s.draft.rejected = !d.hasVersionsOf(e) || !patchesFit(e.Patches, s.whole.length)
	d.weight.addEdit(e)
	seen := e.Seen.Join(e.Base)
	seen[e.Site] = d.version[e.Site]
	d.version[e.Site]++
	s.draft.dot, s.draft.seen = dotOf(e.Site, d.version[e.Site]), viewOf(seen)
	d.records[e.Site].push(recordOf(e.Key*uint64(bit(e.Patches[0].Insert != "")), 0), &d.generations)
}

// deal enrols the edits, gives each group that overlaps to the lightest lane, and puts the heaviest lane first.
// It widens each edit's last block to the last of its group so far.
func (b *batch) deal(d *Doc, scouts []*scout) {
	b.order = append(b.order[:0], scouts...)
	slices.SortFunc(b.order, func(x, y *scout) int { return cmp.Compare(x.first, y.first) })
	for _, l := range b.lanes {
		l.scouts, l.weight = l.scouts[:0], 0
	}
	var l *lane
	last := -1
	for _, s := range b.order {
		if s.first > last {
			l = slices.MinFunc(b.lanes, byWeight)
		}
		l.weight += 1 + min(s.last-s.first, 3) // an edit that spans blocks spans many leaves
		last = max(last, s.last)
		s.lane, s.last = l, last
	}
	for _, s := range scouts {
		d.enrol(s)
		if !s.draft.rejected {
			s.lane.scouts = append(s.lane.scouts, s)
		}
	}
	slices.SortFunc(b.lanes, byWeight)
	slices.Reverse(b.lanes)
}

func byWeight(x, y *lane) int { return cmp.Compare(x.weight, y.weight) }

// run stops at a copy, and leaves that and the rest to complete.
func (l *lane) run(d *Doc, before *view) {
	whole, part := l.doc.whole, l.doc.part
	l.newest = append(l.newest[:0], d.history.newest...)
	l.doc = *d
	l.doc.weight.estimated = 0
	l.doc.whole, l.doc.part, l.doc.history.newest = whole, part, l.newest
	for party := range slices.Chunk(l.scouts, partyScouts) {
		d.findLeaves(party)
		for _, s := range party {
			l.doc.blocks = d.blocks[:s.last+1] // so that nothing asks for the document's last leaf
			if l.draft(s, before); !s.draft.done {
				return
			}
		}
	}
}

func (l *lane) draft(s *scout, before *view) {
	d, draft := &l.doc, &s.draft
	s.whole.of = &d.history
	s.handOver(d)
	draft.origin = d.history.newestBefore(s.first)
	m := s.merge(d)
	m.draft = draft
	m.patch(s.edit.Patches[0])
	m.split()
	draft.done, draft.patches, draft.overlaps = !draft.abandoned, m.change.Patches, len(m.rivals) > 0
	if draft.added > 0 {
		draft.author = d.authors.ids[s.edit.Author]
	}
	draft.rivals = slices.DeleteFunc(m.rivals, func(rival dot) bool {
		who := d.record(rival).who
		return who&overlapped != 0 || who == 0 && before.has(rival)
	})
}

func (s *scout) merge(d *Doc) merge {
	return merge{Doc: d, edit: s.edit, dot: s.draft.dot, base: s.base, seen: s.draft.seen, rivals: s.draft.rivals[:0]}
}

// complete does what a lane left undone of an edit. The root then has all the edits up to this one.
func (d *Doc) complete(s *scout) Change {
	m, draft := s.merge(d), &s.draft
	if !draft.done {
		d.setRecord(m.dot, record{}, &d.generations)
		if draft.rejected {
			return Change{Rejected: true}
		}
		m.patch(s.edit.Patches[0])
		m.split()
		m.markOverlaps()
		return m.change
	}
	shift := d.history.newestBefore(s.first) - draft.origin
	for i := range draft.patches {
		draft.patches[i].At += shift
	}
	for _, c := range draft.changes {
		m.logAtRoot(c)
	}
	if m.author = draft.author; draft.added > 0 {
		m.sign(draft.added)
	}
	if m.change.Patches = draft.patches; draft.overlaps {
		m.rivals = append(draft.rivals, m.dot) // never empty
		m.markOverlaps()
	}
	return m.change
}
