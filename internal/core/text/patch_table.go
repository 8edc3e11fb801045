package text

import (
	"hash/crc32"
	"hash/fnv"
	"maps"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// patchID counts the patches that a document has applied, modulo 2^28. Sites do not agree on it.
type patchID uint32

const patchIDMask = 1<<(32-claimFlags) - 1

func (p patchID) plus(n int) patchID    { return (p + patchID(n)) & patchIDMask }
func (p patchID) compare(q patchID) int { return int(int32((p-q)<<claimFlags) >> claimFlags) }
func (p patchID) before(q patchID) bool { return p.compare(q) < 0 }

// patchTable holds what is true of each patch that has claims.
type patchTable struct {
	records pagedArray[patchRecord]
	log     patchLog
	notes   map[patchID]patchNotes // of the few that have any
	owner   generation             // of notes
}

// patchRecord is what a merge needs to know of another patch.
type patchRecord struct {
	dot dot
	patchName
	rivals dots // by site. A version that has the patch has one of its rivals if it has any of these.
	traits patchTraits
}

// patchTraits are none for a patch from before format 12.
type patchTraits uint8

const (
	hasScene  = 1 << iota // its conflict may have one
	replaces              // it deletes, and writes new words in that place
	allTraits = 1<<iota - 1
)

// traitsOf is for a patch that has the rest of its edit's after it.
func (e *Edit) traitsOf(p Patch, rest []Patch) patchTraits {
	if e.IsBeforeFormat12() {
		return 0
	}
	inserts := p.Insert != "" || len(rest) > 0 && rest[0].At == p.At+p.Delete && rest[0].Insert != ""
	return patchTraits(hasScene | bit(p.Delete > 0 && inserts)*replaces)
}

// patchName is the same for the copies of a patch.
type patchName struct {
	author        authorCode
	idHigh, idLow uint32 // the ID that it would give a conflict, in halves, to keep a record small
}

func nameOfPatch(key uint64, index int, author authorCode) patchName {
	id := PinIDOf(key, index)
	return patchName{author, uint32(id >> 32), uint32(id)}
}

// authorCode is two unrelated hashes of an author's name. A patch of format 8 has only the first, which names shared too easily.
type authorCode struct{ first, second uint32 }

func codeOfAuthor(name string, isShort bool) authorCode {
	code := authorCode{first: crc32.Checksum(readOnly(name), castagnoli)}
	if !isShort {
		hash := fnv.New32a()
		hash.Write(readOnly(name))
		code.second = hash.Sum32() | 1
	}
	return code
}

func (a authorCode) isShort() bool { return a.second == 0 }

func (a authorCode) isSameAuthor(b authorCode) bool {
	return a.first == b.first && (a.second == b.second || a.isShort() || b.isShort())
}

func (n patchName) id() ConflictID { return ConflictID(n.idHigh)<<32 | ConflictID(n.idLow) }

// settlingAuthor stands for the author of an edit that settles a conflict, given its first patch's idLow. It is nobody else's.
func settlingAuthor(idLow uint32) authorCode { return authorCode{first: idLow} }

// isSettling is true of such an edit's first patch.
func (n patchName) isSettling() bool { return n.author == settlingAuthor(n.idLow) }

var noDots = dots{never, never, never}

// patchNotes are for a patch that has copies, or whose conflict has been settled.
// Copies have a record each, and the first to arrive speaks for all.
type patchNotes struct {
	first    patchID
	copies   dots
	stamps   [mesh.Sites]uint64 // of each of copies but the first; see rival
	settled  firsts
	passedBy firsts // see Doc.passBy
	// bornCopies has a bit for each of copies but the first that is born in conflict. The first says so in its claims.
	bornCopies uint8
}

func (t *patchTable) first() patchID { return patchID(t.records.first) & patchIDMask }
func (t *patchTable) end() patchID   { return t.first().plus(t.records.count) }

func (t *patchTable) index(id patchID) uint32 {
	return (t.records.first + uint32(id.compare(t.first()))) & dotMask
}

func (t *patchTable) record(id patchID) patchRecord { return t.records.get(t.index(id)) }

// restoreStreak is for a table that came in an image. Without its streak, each edit of a document's only author would search for others' patches.
func (t *patchTable) restoreStreak() {
	logged := t.log.page(0).first
	if logged == t.end() || t.records.count == 0 {
		return
	}
	t.log.streak = streak{hasBegun: true, author: t.record(t.end().plus(-1)).author}
	for id := t.end().plus(-1); !id.before(logged) && !id.before(t.first()); id = id.plus(-1) {
		if t.record(id).author != t.log.streak.author {
			t.log.streak.after = t.log.page(t.log.pageOf(id)).upTo
			return
		}
	}
}

func (t *patchTable) notesOf(id patchID) patchNotes {
	if notes, ok := t.notes[id]; ok {
		return notes
	}
	return patchNotes{first: id, copies: only(t.record(id).dot)}
}

func (t *patchTable) copiesOf(id patchID) dots { return t.notesOf(id).copies }

func (t *patchTable) ownNotes(g *generations) map[patchID]patchNotes {
	if t.notes == nil || !g.owns(t.owner) {
		own := maps.Clone(t.notes)
		if own == nil {
			own = map[patchID]patchNotes{}
		}
		t.notes, t.owner = own, g.now
	}
	return t.notes
}

// addCopy links a patch to all its earlier copies.
func (t *patchTable) addCopy(id patchID, earlier []patchID, stamp uint64, isBorn bool, g *generations) {
	first := t.notesOf(earlier[0]).first
	notes := t.notesOf(first)
	notes.stamps[len(earlier)] = stamp
	notes.bornCopies |= uint8(bit(isBorn)) << len(earlier)
	notes.copies = notes.copies.with(t.record(id).dot)
	own := t.ownNotes(g)
	for _, other := range earlier {
		own[other] = notes
	}
	own[id] = notes
}

// noteRival takes an edit that only versions with one of a patch's rivals have, and, if it is known, what that edit had seen.
func (t *patchTable) noteRival(id patchID, rival dot, seen *versionSet, g *generations) {
	id = t.notesOf(id).first
	rec := t.record(id)
	if seen != nil && seen.hasAny(rec.rivals) {
		return
	}
	if known := rec.rivals[rival.site()]; known == never || known.after(rival) {
		rec.rivals[rival.site()] = rival
		t.records.set(t.index(id), rec, g)
	}
}

// isOpenAt reports whether a version has a patch and one of its rivals, and has not settled their conflict.
func (t *patchTable) isOpenAt(v *versionSet, id patchID) bool {
	if !v.hasAny(t.record(id).rivals) {
		return false
	}
	notes := t.notesOf(id)
	return v.hasAny(notes.copies) && !notes.settled.anyIn(v.vector)
}

// forgetBefore frees what it can of the patches before one.
func (t *patchTable) forgetBefore(id patchID, g *generations) {
	t.records.dropBefore(t.index(id))
	t.log.dropBefore(id)
	if len(t.notes) > 0 {
		maps.DeleteFunc(t.ownNotes(g), func(other patchID, _ patchNotes) bool { return other.before(id) })
	}
	if len(t.notes) == 0 {
		t.notes = nil
	}
}

func (t *patchTable) weight() int {
	const bytesPerNotes = 128
	return t.records.weight() + t.log.weight() + len(t.notes)*bytesPerNotes
}
