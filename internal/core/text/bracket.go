package text

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// bracket is what lasts of the ends of claims that were in conflict, once their patches have settled.
//
// A slot is in conflict if more claims open before it than close. So brackets need no names, and a
// sweep can fold them together a leaf at a time. What is left is bounded by the text.
type bracket struct {
	slot   slot
	depth  int32      // how many claims open here, or if it is negative, close
	when   *condition // nil if every usable version counts it
	rivals string     // a packed rivalSet, which belongs to the conflict that the bracket is in
}

// condition says which versions count a bracket. It never changes.
type condition struct {
	rivals  firsts // a version must have one of these, unless there are none
	settled firsts // and none of these
}

func (c *condition) holdsAt(v mesh.Vector) bool {
	return c == nil || (c.rivals == firsts{} || c.rivals.anyIn(v)) && !c.settled.anyIn(v)
}

// lastsFrom reports whether the condition holds at a version and all later ones, as far as is known.
func (c *condition) lastsFrom(v mesh.Vector) bool {
	return c == nil || c.settled == firsts{} && c.holdsAt(v)
}

// compareBrackets puts an opening first, since one claim's two ends may have been purged to the same slot.
func compareBrackets(a, b bracket) int {
	return cmp.Or(cmp.Compare(a.slot, b.slot), cmp.Compare(b.depth, a.depth))
}

// folder is the state that one sweep needs for turning claims into brackets.
type folder struct {
	end     patchID // no patch from here on has settled
	depth   int32   // the sum of the lasting brackets in the leaves that have been swept
	details *patchLogReader
	set     rivalSet
	lasting []bracket
	room    wire.Writer
}

func (d *Doc) newFolder() *folder {
	f := &folder{end: d.patches.log.endOf(d.sweep.target), details: d.patches.newReader()}
	for a := (address{}); a.before(d.sweep.next); a = d.following(a) {
		f.pass(d.leafAt(a), d.sweep.target)
	}
	return f
}

func (f *folder) pass(l *leaf, target mesh.Vector) {
	for _, b := range l.brackets {
		if b.when.lastsFrom(target) {
			f.depth += b.depth
		}
	}
}

// needsFolding is true of rivals that have been carried here, and of a condition that no longer matters.
func (b bracket) needsFolding(target mesh.Vector) bool {
	if b.when == nil {
		return b.depth == 0
	}
	return b.when.lastsFrom(target) || b.when.settled.anyIn(target)
}

// These take about as long as so many segments.
const workPerBracket, workPerPage = 16, 2000

// settleClaims turns a leaf's settled claims into brackets, and folds those. It returns the work done, in segments.
func (p *purge) settleClaims(a address) (work int) {
	l, f, target := p.leafAt(a), p.folder, p.sweep.target
	if l.claims.oldest(f.end) == f.end && !slices.ContainsFunc(l.brackets, func(b bracket) bool { return b.needsFolding(target) }) {
		f.pass(l, target)
		return 0
	}
	own, pages := p.ownAnchors(a), len(f.details.pages)
	own.brackets = slices.DeleteFunc(own.brackets, func(b bracket) bool { return b.when != nil && b.when.settled.anyIn(target) })
	last, notes := f.end, patchNotes{}
	own.claims.remove(f.end, func(c claim) bool {
		work += 2
		if c.patch() != last {
			last, notes = c.patch(), p.patches.notesOf(c.patch())
		}
		// Until all its copies have settled, a patch ranks differently in different versions.
		if slices.ContainsFunc(notes.copies[:], func(d dot) bool { return d != never && !p.target.has(d) }) {
			return false
		}
		if !notes.settled.anyIn(target) {
			own.brackets = p.appendBrackets(own.brackets, c, notes.settled)
		}
		return true
	})
	work += workPerBracket*len(own.brackets) + workPerPage*(len(f.details.pages)-pages)
	var carried string
	own.brackets, carried = f.fold(own.brackets, target)
	if next := p.following(a); carried != "" && next.block < len(p.blocks) {
		own = p.ownAnchors(next)
		own.brackets = append(own.brackets, bracket{slot: slotOf(0, purgedBefore), rivals: carried})
	}
	return work
}

// appendBrackets adds the ends of a settled claim, if its patch has rivals. It can get no more now.
func (p *purge) appendBrackets(brackets []bracket, c claim, settled firsts) []bracket {
	rivals := p.patches.record(c.patch()).rivals
	if rivals == noDots || !c.is(opens|closes) {
		return brackets
	}
	var when *condition
	if !p.target.hasAny(rivals) || settled != (firsts{}) {
		when = &condition{settled: settled}
		for site, d := range rivals {
			if d != never {
				when.rivals[site] = p.version[site] - d.age(p.version)
			}
		}
	}
	if c.is(opens) {
		f := p.folder
		f.set.reset()
		f.set.add(p.patches.rivalAt(&p.target, c.patch(), f.details))
		brackets = append(brackets, bracket{c.from, 1, when, f.set.pack(&f.room)})
	}
	if c.is(closes) {
		brackets = append(brackets, bracket{c.to, -1, when, ""})
	}
	return brackets
}

// fold leaves at most two lasting brackets for each conflict in a leaf. A conflict's rivals go to the one that ends it.
// Those of a conflict that goes on are returned, for the next leaf.
func (f *folder) fold(brackets []bracket, target mesh.Vector) (folded []bracket, carried string) {
	lasting := f.lasting[:0]
	folded = brackets[:0]
	for _, b := range brackets {
		if b.when.lastsFrom(target) {
			lasting = append(lasting, b)
		} else {
			folded = append(folded, b)
		}
	}
	slices.SortFunc(lasting, compareBrackets)
	first, before := 0, f.depth // the first bracket of the conflict in hand, and the depth before it
	for i, b := range lasting {
		f.depth += b.depth
		if f.depth > 0 && i < len(lasting)-1 {
			continue
		}
		start, rivals := lasting[first].slot, f.joinRivals(lasting[first:i+1])
		switch {
		case f.depth > 0 && f.depth == before:
			carried = rivals
		case f.depth > 0:
			folded, carried = append(folded, bracket{start, f.depth - before, nil, ""}), rivals
		case before > 0:
			folded = append(folded, bracket{b.slot, -before, nil, rivals})
		default:
			folded = append(folded, bracket{start, 1, nil, ""}, bracket{b.slot, -1, nil, rivals})
		}
		first, before = i+1, 0
	}
	f.lasting = lasting
	clear(brackets[min(len(folded), len(brackets)):])
	return shrinkToFit(folded), carried
}

func (f *folder) joinRivals(brackets []bracket) (packed string) {
	count := 0
	for _, b := range brackets {
		if b.rivals != "" {
			packed, count = b.rivals, count+1
		}
	}
	if count <= 1 {
		return packed
	}
	f.set.reset()
	for _, b := range brackets {
		f.set.addPacked(b.rivals)
	}
	f.set.trim()
	return f.set.pack(&f.room)
}

// forgetPatches drops the records of the patches that have no claims left.
func (d *Doc) forgetPatches() {
	oldest := d.patches.end()
	for _, b := range d.blocks {
		for _, l := range b.leaves {
			oldest = l.claims.oldest(oldest)
		}
	}
	d.patches.forgetBefore(oldest, &d.generations)
}

func weighBrackets(brackets []bracket) int {
	const bytesPerCondition = 48
	n := capacity(brackets)
	for _, b := range brackets {
		n += len(b.rivals) + len(b.rivals)/16 + bytesPerCondition*bit(b.when != nil)
	}
	return n
}
