package text

import "quillmesh.dev/quillmesh/internal/mesh"

// metadata holds what is true of a whole edit, so that its segments need not repeat it.
type metadata struct {
	records [mesh.Sites]pagedArray[record]
	copies  pagedArray[copySet]
	names   pagedArray[Author] // by authorID

	patches  patchTable
	pinKinds PinKinds // has those of every stored pin

	registers registers
	hasValues bool // some edit has had Values

	lacksDetails bool // of its settled conflicts, which are only in its cold history (details.go)
}

// record describes one edit. It has no author if the edit added no text, and no key if it has no patch.
type record struct {
	keyHigh, keyLow uint32 // in halves, to keep a record at 12 bytes
	who             uint32 // an authorID, or with wasCopied an index of copies; then the flags
}

const (
	wasCopied   = 2 // Images before format 3 may have the other flag set, for a footprint that is no longer kept.
	recordFlags = 2
)

func recordOf(key uint64, a authorID) record {
	return record{uint32(key >> 32), uint32(key), uint32(a) << recordFlags}
}

func (r record) key() uint64 { return uint64(r.keyHigh)<<32 | uint64(r.keyLow) }

// copySet is one request that several sites logged at once. Its text goes by the first dot.
type copySet struct {
	dots   dots
	author authorID
	upTo   mesh.Vector // includes the first dot of this set and of every earlier one
}

func (r *metadata) record(d dot) record { return r.records[d.site()].get(uint32(d >> 2)) }

func (r *metadata) hasRecord(d dot) bool {
	records := &r.records[d.site()]
	return int((uint32(d>>2)-records.first)&dotMask) < records.count
}

func (r *metadata) setRecord(d dot, rec record, g *generations) {
	r.records[d.site()].set(uint32(d>>2), rec, g)
}

// copiesOf lists the edit that inserted under dot d, and its concurrent copies.
func (r *metadata) copiesOf(d dot) dots {
	if rec := r.record(d); rec.who&wasCopied != 0 {
		return r.copies.get(rec.who >> recordFlags).dots
	}
	return only(d)
}

func (r *metadata) authorOf(d dot) authorID {
	if !d.real() {
		return authorID(d >> 2)
	}
	rec := r.record(d)
	if rec.who&wasCopied != 0 {
		return r.copies.get(rec.who >> recordFlags).author
	}
	return authorID(rec.who >> recordFlags)
}

// includes reports whether v holds the insert named d, through any of its copies.
func (r *metadata) includes(v *versionSet, d dot) bool {
	return v.has(d) || r.copies.count > 0 && v.hasAny(r.copiesOf(d))
}

func (r *metadata) setCopies(ds dots, version mesh.Vector, g *generations) {
	first := ds[0]
	set := copySet{dots: ds, author: r.authorOf(first)}
	if r.copies.count > 0 {
		set.upTo = r.copies.get(r.copies.end() - 1).upTo
	}
	set.upTo[first.site()] = max(set.upTo[first.site()], version[first.site()]-first.age(version))
	rec := r.record(first)
	rec.who = r.copies.end()<<recordFlags | wasCopied
	r.copies.push(set, g)
	r.setRecord(first, rec, g)
}

// reach widens v until it has the name of every insert that it includes only
// through a copy. What is outside the result is certainly outside v.
func (r *metadata) reach(v *versionSet) versionSet {
	wide := *v
	for i := r.copies.count - 1; i >= 0; i-- {
		set := r.copies.get(r.copies.first + uint32(i))
		if v.vector.Includes(set.upTo) {
			break
		}
		if first := set.dots[0]; !wide.has(first) && v.hasAny(set.dots) {
			wide.last[first.site()] = first
		}
	}
	return wide
}

// forget drops the records of edits in v, which no segment may still name.
func (r *metadata) forget(v mesh.Vector, g *generations) {
	for site := range r.records {
		r.records[site].trimBefore(uint32(v[site]+1), g)
	}
	// Whole pages go at once, so it is enough to test the last set of each.
	for r.copies.count > 0 {
		end := r.copies.first + uint32(min(r.copies.count, arrayPageSize))
		if !v.Includes(r.copies.get(end - 1).upTo) {
			break
		}
		r.copies.dropBefore(end)
	}
}
