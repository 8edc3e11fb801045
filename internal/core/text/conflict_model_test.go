package text

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

const modelSolidDelete = 3

// modelPatch names its characters, and is compared with every other patch.
type modelPatch struct {
	edit  *Edit
	index int
	Patch
	replaces           bool
	left, right        *item
	deleted            []*item
	copies             []stamp
	stamps             []uint64 // of each of copies
	isBorn             []bool   // likewise
	rivals             []*modelPatch
	covers, coveredBy  []*modelPatch
	settlers, passedBy []stamp
	closed             closedSpans
}

func (p *modelPatch) id() ConflictID { return ConflictID(PinIDOf(p.edit.Key, p.index)) }

// sides lists, as ranks, the sides of characters that a patch claims.
func (m *model) sides(p *modelPatch) (ranks []int) {
	from, to := m.ends(p)
	for rank := from; rank <= to; rank++ {
		if rank == from || rank == to || p.Delete > modelSolidDelete || slices.Contains(p.deleted, m.items[rank/2]) {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

func (m *model) ends(p *modelPatch) (from, to int) {
	return 2*indexOr(p.left, -1) + 1, 2 * indexOr(p.right, len(m.items))
}

func (m *model) areStrangers(p, q *modelPatch) bool {
	sameAuthor := p.edit.Author.Name == q.edit.Author.Name && p.edit.Settles == nil && q.edit.Settles == nil
	return !sameAuthor && areConcurrent(p, q)
}

func areConcurrent(p, q *modelPatch) bool {
	return p.edit.Key != q.edit.Key && !anyIn(p.copies, q.edit.Base) && !anyIn(q.copies, p.edit.Base)
}

// areOld is true of two that meet only by the sides that they claim, or by covering.
func areOld(p, q *modelPatch) bool { return p.edit.OfFormat11 && q.edit.OfFormat11 }

func (m *model) areRivals(p, q *modelPatch) bool {
	if !m.areStrangers(p, q) {
		return areConcurrent(p, q) && p.replaces && q.replaces && slices.ContainsFunc(p.deleted, func(x *item) bool { return slices.Contains(q.deleted, x) })
	}
	if !areOld(p, q) {
		from, to := m.ends(p)
		theirFrom, theirTo := m.ends(q)
		return from < theirTo && theirFrom < to
	}
	theirs := m.sides(q)
	return slices.ContainsFunc(m.sides(p), func(rank int) bool { return slices.Contains(theirs, rank) })
}

// noteBirth is for the newest copy of a patch, which has found its rivals.
func (p *modelPatch) noteBirth(e *Edit) {
	seen := e.Seen.Join(e.Base)
	isKnown := anyIn(p.copies[:len(p.isBorn)], seen)
	p.isBorn = append(p.isBorn, isKnown || slices.ContainsFunc(p.rivals, func(q *modelPatch) bool { return anyIn(q.copies, seen) }))
}

// mayBeCoveredIn reports whether a version has a copy of the patch that was not born in conflict.
func (p *modelPatch) mayBeCoveredIn(v mesh.Vector) bool {
	for i := range p.copies {
		if !p.isBorn[i] && anyIn(p.copies[i:i+1], v) {
			return true
		}
	}
	return false
}

// hasRivalIn is for a version that has the patch.
func (p *modelPatch) hasRivalIn(v mesh.Vector) bool {
	isIn := func(q *modelPatch) bool { return anyIn(q.copies, v) }
	return slices.ContainsFunc(p.rivals, isIn) || p.mayBeCoveredIn(v) && slices.ContainsFunc(p.coveredBy, isIn) ||
		slices.ContainsFunc(p.covers, func(q *modelPatch) bool { return q.mayBeCoveredIn(v) })
}

// covers reports whether one of q's neighbours lies between p's, and was deleted already in p's base.
func (m *model) covers(p, q *modelPatch) bool {
	from, to := m.ends(p)
	return slices.ContainsFunc([]*item{q.left, q.right}, func(x *item) bool {
		return x != nil && from < 2*x.index && 2*x.index < to && anyIn(x.del, p.edit.Base)
	})
}

// straddles reports whether q opens between p's neighbours, and words of p's edit lie between the neighbours of both.
func (m *model) straddles(q, p *modelPatch) bool {
	from, to := m.ends(p)
	opening, closing := m.ends(q)
	return from < opening && slices.ContainsFunc(m.items, func(x *item) bool {
		return opening < 2*x.index && 2*x.index < min(to, closing) && x.ins[0] == p.copies[0]
	})
}

// applyPatches reports whether a new edit has rivals.
func (m *model) applyPatches(e *Edit, me stamp, base []*item) (overlap bool) {
	var closed closedSpans
	if e.Settles != nil {
		for _, p := range m.applied {
			from, _ := m.ends(p)
			if at := offsetOfRank(base, from); anyIn(p.copies, e.Base) && !p.hasRivalIn(e.Base) && e.Settles.From <= at && at <= e.Settles.To {
				p.passedBy = append(p.passedBy, me)
			}
		}
		for _, c := range m.conflictsAt(e.Base) {
			if rivals := m.rivalsOf(c, e.Base); c.from == e.Settles.From && e.spansItsConflict() && countWriters(rivals) <= m.limits.writers {
				lines, _ := m.scriptOf(c, e.Base, m.limits)
				closed = lines.spansToRecall(rivals, m.limits)
			}
			for _, p := range c.patches {
				if c.from == e.Settles.From {
					p.settlers = append(p.settlers, me)
				}
			}
		}
	}
	isCopy := false
	for _, p := range m.applied {
		if p.edit.Key == e.Key {
			p.copies, p.stamps, isCopy = append(p.copies, me), append(p.stamps, e.Seen.Sum()), true
			p.noteBirth(e)
		}
	}
	for index, rest := 0, e.Patches; len(rest) > 0 && !isCopy; {
		p := &modelPatch{edit: e, index: index, copies: []stamp{me}, stamps: []uint64{e.Seen.Sum()}, closed: closed}
		p.Patch, rest = e.firstWithFootprint(rest)
		if p.Delete == 0 && p.Insert == "" {
			continue
		}
		p.replaces = p.Delete > 0 && p.Insert != "" && !e.OfFormat11
		padded := slices.Concat([]*item{nil}, base, []*item{nil})[p.At:]
		p.left, p.deleted, p.right = padded[0], padded[1:1+p.Delete], padded[1+p.Delete]
		for _, q := range m.applied {
			if m.areRivals(p, q) {
				p.rivals, q.rivals = append(p.rivals, q), append(q.rivals, p)
			}
			for _, pair := range [][2]*modelPatch{{p, q}, {q, p}} {
				if outer, inner := pair[0], pair[1]; areOld(p, q) && m.areStrangers(p, q) && (m.covers(outer, inner) || m.straddles(inner, outer)) {
					outer.covers, inner.coveredBy = append(outer.covers, inner), append(inner.coveredBy, outer)
				}
			}
		}
		p.noteBirth(e)
		overlap = overlap || p.hasRivalIn(m.version)
		m.applied, index = append(m.applied, p), index+1
	}
	return overlap
}

type modelConflict struct {
	from, to int
	patches  []*modelPatch
}

func (m *model) conflictsAt(v mesh.Vector) (conflicts []modelConflict) {
	visible := m.visible(v)
	var each []modelConflict
	for _, p := range m.applied {
		if p.hasRivalIn(v) && anyIn(p.copies, v) && !anyIn(p.settlers, v) {
			from, to := m.ends(p)
			each = append(each, modelConflict{offsetOfRank(visible, from), offsetOfRank(visible, to), []*modelPatch{p}})
		}
	}
	slices.SortFunc(each, func(a, b modelConflict) int { return a.from - b.from })
	for _, c := range each {
		if k := len(conflicts) - 1; k >= 0 && c.from <= conflicts[k].to {
			conflicts[k].to, conflicts[k].patches = max(conflicts[k].to, c.to), append(conflicts[k].patches, c.patches...)
		} else {
			conflicts = append(conflicts, c)
		}
	}
	return conflicts
}

func (m *model) rivalsOf(c modelConflict, v mesh.Vector) (all []rival) {
	for _, p := range c.patches {
		e := p.edit
		words := excerpt{base: e.Base, at: p.At, editID: e.ID, author: e.Author.Name, inserted: p.Insert}
		if p.Delete == 0 {
			words.at = 0
		}
		for _, x := range p.deleted {
			words.deleted += string(x.char)
		}
		var body wire.Writer
		words.write(&body)
		r := rival{id: p.id(), index: p.index, stamp: 1<<64 - 1, body: string(body)}
		if r.excerpt() != words {
			panic(fmt.Sprintf("%+v is read back as %+v", words, r.excerpt()))
		}
		for i := range p.copies {
			if anyIn(p.copies[i:i+1], v) {
				r.stamp = min(r.stamp, p.stamps[i])
			}
		}
		if e.Settles != nil && p.index == 0 {
			r.isSettling, r.reopens = true, e.Settles.ID
		}
		all = append(all, r)
	}
	return all
}

// describe gives all of a conflict's patches to a rivalSet at once. A Doc folds them a few at a time.
func (m *model) describe(c modelConflict, v mesh.Vector, limits sceneLimits) (Conflict, []ConflictID) {
	all := m.rivalsOf(c, v)
	set := rivalSet{latest: slices.Clone(all)}
	set.trim()
	described := Conflict{set.ids()[0], c.from, c.to, set.original(), set.rivals(), nil, "", false, set.mayBeCut()}
	if lines, hasScene := m.scriptOf(c, v, limits); hasScene && countWriters(all) <= limits.writers {
		lines.describe(&described, set.latest, all)
	} else {
		set.describeCrowded(&described, func() (string, map[string]int) {
			chars := map[string]int{}
			for _, x := range m.visible(v)[c.from:c.to] {
				chars[x.edit.Author.Name]++
			}
			return string([]rune(m.text(v))[c.from:c.to]), chars
		})
	}
	for _, r := range set.latest {
		if !strings.Contains(described.Original, r.excerpt().deleted) {
			panic(fmt.Sprintf("the original %q lacks %q", described.Original, r.excerpt().deleted))
		}
	}
	return described, set.ids()
}

func (w *world) sometimesSettle(s mesh.Site, e *Edit) {
	if w.IntN(12) > 0 {
		return
	}
	if conflicts := w.sites[s].model.conflictsAt(e.Base); len(conflicts) > 0 {
		c, _ := w.sites[s].model.describe(conflicts[w.IntN(len(conflicts))], e.Base, w.limits.scene)
		e.Settles, e.Pins = &Settlement{c.ID, c.From, c.To}, nil
		e.Patches = []Patch{{c.From, c.To - c.From, "settled"[:w.IntN(3)]}}
		if c.To-c.From > 1 && w.IntN(2) == 0 {
			e.Patches = []Patch{{c.From, 1, "x"}, {c.From + 1, c.To - c.From - 1, "y"}}
		}
	}
}

// readConflicts checks what a Doc says of a version's conflicts, and returns a check for a Frozen.
func (w *world) readConflicts(s mesh.Site, v mesh.Vector, from int) func(*Frozen) error {
	var want []Conflict
	var lastIDs []ConflictID
	all := w.sites[s].model.conflictsAt(v)
	for _, c := range all {
		settled := slices.ContainsFunc(c.patches, func(p *modelPatch) bool { return len(p.settlers) > 0 })
		if w.sites[s].doc.SettledSince(v, c.from, c.to) != settled {
			w.Fatalf("SettledSince(%v, %d, %d) is not %v", v, c.from, c.to, settled)
		}
		if c.from >= from/2 {
			described, ids := w.sites[s].model.describe(c, v, w.limits.scene)
			want, lastIDs = append(want, described), append(lastIDs, ids[len(ids)-1])
		}
	}
	return func(f *Frozen) error {
		if got := f.CountConflicts(v, 1<<30); got != len(all) {
			return fmt.Errorf("CountConflicts(%v) = %d, want %d", v, got, len(all))
		}
		if got := slices.Collect(f.Conflicts(v, from/2)); !reflect.DeepEqual(got, want) {
			return fmt.Errorf("Conflicts(%v, %d) =\n%+v, want\n%+v", v, from/2, got, want)
		}
		for i, id := range lastIDs {
			if got, _ := f.FindConflict(v, id); !reflect.DeepEqual(got, want[i]) {
				return fmt.Errorf("FindConflict(%v, %v) = %+v, want %+v", v, id, got, want[i])
			}
		}
		return nil
	}
}
