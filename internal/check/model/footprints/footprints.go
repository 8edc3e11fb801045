// Package footprints is a model of conflicts as footprints on the gaps between characters, which is how package text finds them. See journal/decisions/conflict-marks.md.
//
// A patch's span is the gaps between its two neighbours in its base. Two patches are rivals if neither's base has the other, and their spans share a gap.
// If they have one author, both must replace a same character. The oracle (oracle.go) compares every pair. A site compares few, by these rules:
//
//  1. Each patch leaves a footprint on its span, and can be found there until it has settled.
//  2. It is born in conflict if its site had seen one of its rivals. It is then in conflict wherever it is.
//  3. A patch that is not born is told of later rivals. It keeps the first from each site.
//  4. Two born patches never look at each other.
//  5. A settlement closes the footprints that its base lists, and is the rival of any author's.
//  6. A new character's gaps inherit all that the gap had which it splits.
//  7. A run of purged characters leaves one fence, and the gaps after that pool what they have. Nothing is ever inserted there.
//
// Nothing here needs a character's rank, or any name for it that outlasts it.
package footprints

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Rules can be left out one at a time, to show that each is needed.
type Rules struct {
	NoSelf, UntoldUnborn, OneRival, BornLeaveAtOnce, SettlerIsAnAuthor, NoInheriting, NoPooling, NoFence bool
}

// request is what a client sends: one patch.
type request struct {
	id, author  int
	base        mesh.Vector
	at, deletes int
	inserts     bool // one character
	settles     bool // the conflict that its base lists over just what it deletes
}

func (r *request) replaces() bool { return r.deletes > 0 && r.inserts }

// entry is one logged copy of a request.
type entry struct {
	*request
	dot
	seen mesh.Vector
}

type dot struct {
	site   mesh.Site
	number uint64
}

// firsts has the first of some edits at each site, or 0.
type firsts mesh.Vector

func (f firsts) in(v mesh.Vector) bool { return f[0]-1 < v[0] || f[1]-1 < v[1] || f[2]-1 < v[2] }

func (f firsts) with(d dot) firsts {
	if f[d.site] == 0 || d.number < f[d.site] {
		f[d.site] = d.number
	}
	return f
}

// patch is what a site keeps of a request.
type patch struct {
	*request
	copies, rivals, settlers firsts
	isBorn                   bool // each of its copies is
}

func (p *patch) isOpenAt(v mesh.Vector) bool {
	return p.copies.in(v) && p.rivals.in(v) && !p.settlers.in(v)
}

// gap is what lies before a character, or at the end.
type gap struct {
	// These are sets of requests.
	findable, footprints map[int]bool
}

// character is placed as RGA would: after its left neighbour, and there the later first.
type character struct {
	place             []int
	inserted, deleted firsts
	replacers         map[int]bool
}

func (c *character) isVisibleAt(v mesh.Vector) bool {
	return (c.inserted == firsts{} || c.inserted.in(v)) && !c.deleted.in(v)
}

func placeOf(r *request, left []int) []int {
	return append(slices.Clone(left), -int(r.base.Sum())-1, r.id)
}

type site struct {
	rules      Rules
	version    mesh.Vector
	characters []character
	gaps       []gap // one more
	patches    map[int]*patch
}

func newSite(rules Rules, length int) *site {
	s := &site{rules: rules, patches: map[int]*patch{}, gaps: []gap{newGap()}}
	for i := range length {
		s.characters, s.gaps = append(s.characters, character{place: []int{i}, replacers: map[int]bool{}}), append(s.gaps, newGap())
	}
	return s
}

func newGap() gap { return gap{findable: map[int]bool{}, footprints: map[int]bool{}} }

func (g gap) clone() gap { return gap{maps.Clone(g.findable), maps.Clone(g.footprints)} }

func (s *site) clone() *site {
	c := *s
	c.characters, c.gaps, c.patches = slices.Clone(s.characters), slices.Clone(s.gaps), map[int]*patch{}
	for i := range c.characters {
		c.characters[i].replacers = maps.Clone(c.characters[i].replacers)
	}
	for i := range c.gaps {
		c.gaps[i] = c.gaps[i].clone()
	}
	for id, p := range s.patches {
		c.patches[id] = new(*p)
	}
	return &c
}

// visible gives the indexes of a version's characters, between those of the text's two ends.
func (s *site) visible(v mesh.Vector) []int {
	indexes := []int{-1}
	for i := range s.characters {
		if s.characters[i].isVisibleAt(v) {
			indexes = append(indexes, i)
		}
	}
	return append(indexes, len(s.characters))
}

// locate gives the gaps of a request's span, and the indexes of the characters that it deletes.
func (s *site) locate(r *request) (span []gap, deleted []int) {
	visible := s.visible(r.base)
	return s.gaps[visible[r.at]+1 : visible[r.at+r.deletes+1]+1], visible[r.at+1 : r.at+r.deletes+1]
}

// authorOf makes each settlement its own author.
func (s *site) authorOf(r *request) int {
	if r.settles && !s.rules.SettlerIsAnAuthor {
		return -1 - r.id
	}
	return r.author
}

// isUnseen is true of another request that a base lacks.
func (s *site) isUnseen(id int, by *request) bool {
	p := s.patches[id]
	return p != nil && id != by.id && !p.copies.in(by.base) && !s.hadSeen(p, by)
}

// hadSeen is true only for a late copy: a patch may have been based on an earlier one.
func (s *site) hadSeen(p *patch, r *request) bool {
	own := s.patches[r.id]
	return own != nil && own.copies.in(p.base)
}

// ownRivals lists the unseen patches that replaced a character which a request replaces too.
func (s *site) ownRivals(r *request, deleted []int) (ids []int) {
	for _, i := range deleted {
		for id := range s.characters[i].replacers {
			if r.replaces() && s.isUnseen(id, r) && !s.rules.NoSelf {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func (s *site) apply(e entry) {
	s.version[e.site]++
	p := s.patches[e.id]
	isCopy := p != nil
	if !isCopy {
		p = &patch{request: e.request, isBorn: true}
	}
	if e.settles {
		s.settle(e)
	}
	span, deleted := s.locate(e.request)
	isBorn := s.meet(e, p, span, deleted)
	s.patches[e.id], p.copies, p.isBorn = p, p.copies.with(e.dot), p.isBorn && isBorn
	for i := range span {
		span[i].footprints[e.id] = true
		span[i].findable[e.id] = !isBorn || !s.rules.BornLeaveAtOnce
	}
	for _, i := range deleted {
		c := &s.characters[i]
		if c.deleted = c.deleted.with(e.dot); e.replaces() {
			c.replacers[e.id] = true
		}
	}
	if e.inserts {
		s.insert(e)
	}
}

// meet is rules 2 to 4. Two born patches have nothing to tell each other.
func (s *site) meet(e entry, p *patch, span []gap, deleted []int) (isBorn bool) {
	rivals := s.ownRivals(e.request, deleted)
	for _, g := range span {
		for id, isFindable := range g.findable {
			if q := s.patches[id]; isFindable && s.isUnseen(id, e.request) && s.authorOf(q.request) != s.authorOf(e.request) {
				rivals = append(rivals, id)
			}
		}
	}
	if isBorn = slices.ContainsFunc(rivals, func(id int) bool { return s.patches[id].copies.in(e.seen) }); isBorn {
		p.rivals = p.rivals.with(e.dot)
	}
	for _, id := range rivals {
		q := s.patches[id]
		if isBorn && q.isBorn {
			continue
		}
		if !s.rules.UntoldUnborn && (!s.rules.OneRival || q.rivals == firsts{}) {
			q.rivals = q.rivals.with(e.dot)
		}
		for site, number := range q.copies {
			if number > 0 && !isBorn {
				p.rivals = p.rivals.with(dot{mesh.Site(site), number})
			}
		}
	}
	return isBorn
}

func (s *site) insert(e entry) {
	var left []int
	if i := s.visible(e.base)[e.at]; i >= 0 {
		left = s.characters[i].place
	}
	place := placeOf(e.request, left)
	i, isCopy := slices.BinarySearchFunc(s.characters, place, func(c character, place []int) int { return slices.Compare(c.place, place) })
	if !isCopy {
		inherited := s.gaps[i].clone()
		if s.rules.NoInheriting {
			inherited = newGap()
			inherited.footprints[e.id] = true
		}
		s.characters, s.gaps = slices.Insert(s.characters, i, character{place: place, replacers: map[int]bool{}}), slices.Insert(s.gaps, i, inherited)
	}
	s.characters[i].inserted = s.characters[i].inserted.with(e.dot)
}

// settle is rule 5.
func (s *site) settle(e entry) {
	for _, c := range s.conflictsAt(e.base) {
		for _, id := range c.Rivals {
			if c.From == e.at {
				s.patches[id].settlers = s.patches[id].settlers.with(e.dot)
			}
		}
	}
}

// purge forgets all that no version from a watermark on needs. What is left of a settled patch is its footprint, if it is in conflict.
func (s *site) purge(watermark mesh.Vector) {
	for i := len(s.characters) - 1; i >= 0; i-- {
		followsFence := i > 0 && s.characters[i-1].deleted.in(watermark)
		if !s.characters[i].deleted.in(watermark) || !followsFence && !s.rules.NoFence {
			continue
		}
		if !s.rules.NoPooling {
			s.gaps[i].pool(s.gaps[i+1])
		}
		s.characters, s.gaps = slices.Delete(s.characters, i, i+1), slices.Delete(s.gaps, i+1, i+2)
	}
	for id, p := range s.patches {
		hasSettled := p.copies.in(watermark)
		isDone := hasSettled && (p.rivals == firsts{} || p.settlers.in(watermark))
		for _, g := range s.gaps {
			if hasSettled {
				delete(g.findable, id)
			}
			if isDone {
				delete(g.footprints, id)
			}
		}
	}
}

// pool is rule 7.
func (g *gap) pool(next gap) {
	maps.Copy(g.findable, next.findable)
	maps.Copy(g.footprints, next.footprints)
}

// Conflict is a range of a version, with the requests that are in conflict there, sorted.
type Conflict struct {
	From, To int
	Rivals   []int
}

func (s *site) conflictsAt(v mesh.Vector) []Conflict {
	ranges, offset := map[int]Conflict{}, 0
	for i, g := range s.gaps {
		for id := range g.footprints {
			if c, isKnown := ranges[id]; isKnown {
				ranges[id] = Conflict{c.From, offset, c.Rivals}
			} else if s.patches[id].isOpenAt(v) {
				ranges[id] = Conflict{offset, offset, []int{id}}
			}
		}
		if i < len(s.characters) && s.characters[i].isVisibleAt(v) {
			offset++
		}
	}
	return joined(slices.Collect(maps.Values(ranges)))
}

// joined makes one of conflicts that touch.
func joined(each []Conflict) (conflicts []Conflict) {
	slices.SortFunc(each, func(a, b Conflict) int { return a.From - b.From })
	for _, c := range each {
		if last := len(conflicts) - 1; last >= 0 && c.From <= conflicts[last].To {
			conflicts[last].To, conflicts[last].Rivals = max(conflicts[last].To, c.To), append(conflicts[last].Rivals, c.Rivals...)
		} else {
			conflicts = append(conflicts, c)
		}
	}
	for _, c := range conflicts {
		slices.Sort(c.Rivals)
	}
	return conflicts
}
