package text

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// rival is all that a conflict may show of one patch.
type rival struct {
	id    ConflictID
	index int    // among its edit's patches
	stamp uint64 // how many edits its site had applied: an order in time that every site agrees on

	isSettling bool
	reopens    ConflictID // the one that it settled

	body string // an encoded excerpt, which is copied far more often than it is read
}

// excerpt is the part of a rival that has no bearing on its rank.
type excerpt struct {
	base mesh.Vector
	at   int

	editID, author    string
	deleted, inserted string
}

func (r *rival) writeRank(w *wire.Writer) {
	w.Count(r.index<<1 | bit(r.isSettling))
	if r.isSettling {
		w.Fixed64(uint64(r.reopens))
	}
	w.Uint(r.stamp)
}

// writeRow writes all but a rival's ID, with an excerpt in the place of its body.
func (r *rival) writeRow(w *wire.Writer, words *excerpt) {
	r.writeRank(w)
	start := len(*w)
	words.write(w)
	var length [binary.MaxVarintLen64]byte
	*w = slices.Insert(*w, start, binary.AppendUvarint(length[:0], uint64(len(*w)-start))...)
}

// readRow's body lies in the reader's bytes.
func readRow(in *wire.Reader, id ConflictID) rival {
	index := in.Below(1 << 31)
	r := rival{id: id, index: int(index >> 1), isSettling: index&1 != 0}
	if r.isSettling {
		r.reopens = ConflictID(in.Fixed64())
	}
	r.stamp, r.body = in.Uint(), view(in.Bytes())
	return r
}

func (x *excerpt) write(w *wire.Writer) {
	w.Vector(x.base)
	w.Count(x.at)
	// An edit's ID usually begins with its author's name, and then the two share their bytes.
	ownStart := len(x.author) * bit(!strings.HasPrefix(x.editID, x.author))
	w.Count(len(x.author)<<1 | bit(ownStart > 0))
	w.Count(ownStart + len(x.editID))
	*w = append(append(*w, x.author[:ownStart]...), x.editID...)
	w.Text(x.deleted)
	*w = append(*w, x.inserted...)
}

// excerpt's strings lie in the body.
func (r *rival) excerpt() (x excerpt) {
	in := wire.NewReader(readOnly(r.body))
	x.base, x.at = in.Vector(), int(in.Below(1<<40))
	author, names := in.Uint(), view(in.Bytes())
	x.author = names[:min(author>>1, uint64(len(names)))]
	x.editID = names[len(x.author)*int(author&1):]
	x.deleted = view(in.Bytes())
	x.inserted = view(in.Rest())
	return x
}

// isSpelledIn is false if a packed rivalSet does not answer to the ID.
func (id ConflictID) isSpelledIn(packed string) bool {
	return strings.Contains(packed, string(binary.BigEndian.AppendUint64(nil, uint64(id))))
}

// isAmong reports whether a packed rivalSet answers to the ID.
func (id ConflictID) isAmong(packed string) bool {
	if !id.isSpelledIn(packed) {
		return false
	}
	var set rivalSet
	set.addPacked(packed)
	return slices.Contains(set.ids(), id)
}

// edit is the same for all the patches of an edit.
func (r *rival) edit() ConflictID { return r.id - ConflictID(r.index) }

func compareRivals(a, b rival) int {
	if a.stamp != b.stamp {
		return cmp.Compare(a.stamp, b.stamp)
	}
	return cmp.Or(cmp.Compare(a.edit(), b.edit()), cmp.Compare(a.index, b.index))
}

// A conflict keeps the latest rivals whole. Of the others it keeps the IDs of the earliest,
// and all that they deleted from the earliest bases.
const (
	MaxRivals = 20
	maxNames  = 32
	maxBases  = 16
)

// members are a conflict's rivals where they lie: in the excerpts, and in packed sets.
type members struct {
	patches []patchID
	packed  []string
	// The packed ones have these spans in a scene, unless some are folded.
	spans    []ConflictID
	isFolded bool
}

func (m *members) isEmpty() bool { return len(m.patches)+len(m.packed) == 0 }

func (m *members) reset() {
	clear(m.packed)
	*m = members{patches: m.patches[:0], packed: m.packed[:0], spans: m.spans[:0]}
}

func (m *members) add(e end) {
	if e.index < 0 && e.depth > 0 {
		m.patches = append(m.patches, e.patch)
	} else if e.rivals != "" {
		m.packed = append(m.packed, e.rivals)
	}
	if e.index >= 0 && e.span != 0 {
		m.spans = append(m.spans, e.span)
	}
	m.isFolded = m.isFolded || e.index >= 0 && e.isFolded()
}

func (m *members) clone() members {
	return members{slices.Clone(m.patches), slices.Clone(m.packed), slices.Clone(m.spans), m.isFolded}
}

// all is for members of which none is folded.
func (m *members) all(v *versionSet, details *excerptReader) []rival {
	rivals := make([]rival, 0, len(m.packed)+len(m.patches))
	var alone rivalSet
	for _, packed := range m.packed {
		alone.reset()
		alone.addPacked(packed)
		rivals = append(rivals, alone.latest...)
	}
	for _, id := range m.patches {
		rivals = append(rivals, details.rivalAt(v, id))
	}
	return rivals
}

// countWriters sorts some rivals and counts their authors. One counts again for each replacement that was in flight when their last one arrived,
// as happens when many agents share a name, and never in a run of edits. More rivals never make the count smaller.
func countWriters(rivals []rival) (n int) {
	slices.SortFunc(rivals, compareRivals)
	lastToReplace := map[string]*rival{}
	for i := range rivals {
		r, words := &rivals[i], rivals[i].excerpt()
		last := lastToReplace[words.author]
		if words.deleted != "" && words.inserted != "" {
			n, last = n+bit(last != nil && last.edit() != r.edit() && words.base.Sum() <= last.stamp), r
		}
		lastToReplace[words.author] = last
	}
	return n + len(lastToReplace)
}

// gather makes s the trimmed set of some members, as a version ranks them.
func (s *rivalSet) gather(m *members, v *versionSet, details *excerptReader) {
	s.reset()
	for _, packed := range m.packed {
		s.addPacked(packed)
	}
	slices.SortFunc(m.patches, patchID.compare) // so that each page is read once
	for _, id := range m.patches {
		s.add(details.rivalAt(v, id))
	}
	s.trim()
}

// rivalSet is what a conflict remembers of its patches. It is bounded, yet it is
// the same in whatever order and groups they were added, so sites can fold them at different times.
type rivalSet struct {
	latest []rival
	names  []conflictName
	quotes []quote
	whole  map[string]string // the long inserts that a listing has read back, by their quotes
}

type conflictName struct {
	stamp uint64 // 0 for the ID of a conflict that has been opened again, which therefore comes first
	id    ConflictID
}

// quote is some of the text of a version.
type quote struct {
	base mesh.Vector
	at   int
	text string
}

func (s *rivalSet) reset() { *s = rivalSet{s.latest[:0], s.names[:0], s.quotes[:0], nil} }

// add keeps the set small as it grows. Call trim after the last.
func (s *rivalSet) add(r rival) {
	s.latest = append(s.latest, r)
	if n := len(s.latest); n >= 256 && n&(n-1) == 0 {
		s.trim()
	}
}

// trim puts the set in order, and drops what need not be kept.
func (s *rivalSet) trim() {
	slices.SortFunc(s.latest, compareRivals)
	first := len(s.latest)
	for edits := 0; first > 0; first-- {
		edits += bit(first == len(s.latest) || s.latest[first].edit() != s.latest[first-1].edit())
		if edits > MaxRivals {
			break
		}
	}
	for i := range s.latest[:first] {
		s.names, s.quotes = s.latest[i].appendNames(s.names), s.latest[i].appendQuote(s.quotes)
	}
	s.latest = slices.Delete(s.latest, 0, first)
	s.names = sortedNames(s.names)
	s.names = s.names[:min(len(s.names), maxNames)]
	s.quotes = joinQuotes(s.quotes, maxBases)
}

func (r *rival) appendNames(names []conflictName) []conflictName {
	if r.isSettling {
		names = append(names, conflictName{0, r.reopens})
	}
	return append(names, conflictName{r.stamp + 1, r.id})
}

func sortedNames(names []conflictName) []conflictName {
	slices.SortFunc(names, func(a, b conflictName) int { return cmp.Or(cmp.Compare(a.stamp, b.stamp), cmp.Compare(a.id, b.id)) })
	return slices.Compact(names)
}

func (r *rival) appendQuote(quotes []quote) []quote {
	words := r.excerpt()
	if words.deleted == "" {
		return quotes
	}
	return append(quotes, quote{words.base, words.at, words.deleted})
}

// joinQuotes sorts quotes, joins those of one base that overlap or touch, and keeps those of the earliest bases.
func joinQuotes(quotes []quote, bases int) []quote {
	slices.SortFunc(quotes, func(a, b quote) int {
		if a.base == b.base {
			return cmp.Or(cmp.Compare(a.at, b.at), strings.Compare(a.text, b.text))
		}
		return cmp.Or(cmp.Compare(a.base.Sum(), b.base.Sum()), slices.Compare(a.base[:], b.base[:]))
	})
	joined := quotes[:0]
	for rest := quotes; len(rest) > 0; {
		if len(joined) == 0 || joined[len(joined)-1].base != rest[0].base {
			if bases == 0 {
				break
			}
			bases--
		}
		var q quote
		q, rest = firstQuote(rest)
		joined = append(joined, q)
	}
	return joined
}

// firstQuote joins the first of some sorted quotes with those that overlap or touch it.
func firstQuote(quotes []quote) (first quote, rest []quote) {
	first, rest = quotes[0], quotes[1:]
	pieces, end := []string{first.text}, first.at+utf8.RuneCountInString(first.text)
	for ; len(rest) > 0 && rest[0].base == first.base && rest[0].at <= end; rest = rest[1:] {
		beyond := rest[0].text[byteOffset(readOnly(rest[0].text), -1, end-rest[0].at):]
		pieces, end = append(pieces, beyond), end+utf8.RuneCountInString(beyond)
	}
	first.text = strings.Join(pieces, "")
	return first, rest
}

// pack encodes a set that has been trimmed.
func (s *rivalSet) pack(room *wire.Writer) string {
	*room = (*room)[:0]
	room.Count(len(s.latest))
	for i := range s.latest {
		r := &s.latest[i]
		room.Fixed64(uint64(r.id))
		r.writeRank(room)
		room.Text(r.body)
	}
	room.Count(len(s.names))
	for _, n := range s.names {
		room.Uint(n.stamp)
		room.Fixed64(uint64(n.id))
	}
	room.Count(len(s.quotes))
	for _, q := range s.quotes {
		room.Vector(q.base)
		room.Count(q.at)
		room.Text(q.text)
	}
	return string(*room)
}

// addPacked adds a set that pack encoded, or nothing for an empty string.
func (s *rivalSet) addPacked(packed string) {
	r := wire.NewReader(readOnly(packed))
	for range r.Count() {
		s.add(readRow(r, ConflictID(r.Fixed64())))
	}
	for range r.Count() {
		s.names = append(s.names, conflictName{r.Uint(), ConflictID(r.Fixed64())})
	}
	for range r.Count() {
		s.quotes = append(s.quotes, quote{r.Vector(), int(r.Below(1 << 40)), view(r.Bytes())})
	}
}

// ids lists the IDs that a trimmed set answers to. The first is the one that it goes by.
func (s *rivalSet) ids() (ids []ConflictID) {
	names := slices.Clone(s.names)
	for i := range s.latest {
		names = s.latest[i].appendNames(names)
	}
	for _, n := range sortedNames(names) {
		ids = append(ids, n.id)
	}
	return ids
}

// allQuotes gives all that a trimmed set's patches deleted, as far as it is kept.
func (s *rivalSet) allQuotes() []quote {
	quotes := slices.Clone(s.quotes)
	for i := range s.latest {
		quotes = s.latest[i].appendQuote(quotes)
	}
	return joinQuotes(quotes, len(quotes))
}

// original joins what a trimmed set's patches deleted. Pieces that were not next to each other have an ellipsis between them.
func (s *rivalSet) original() string {
	var pieces []string
	for _, q := range s.allQuotes() {
		pieces = append(pieces, q.text)
	}
	return joinPieces(pieces)
}

func joinPieces(all []string) string {
	var pieces []string
	seen := map[string]bool{"": true}
	for _, piece := range all {
		if !seen[piece] {
			pieces, seen[piece] = append(pieces, piece), true
		}
	}
	left := allowance(maxListedDeletions)
	return strings.Clone(strings.Join(left.take(withoutContained(pieces)), ellipsis))
}

// maxCompared bounds the bytes that withoutContained reads.
const maxCompared = 16 << 20

// withoutContained drops each piece that is part of another. That takes a pass over them all for each,
// so it keeps them all if there are too many: the words are then only repeated.
func withoutContained(pieces []string) (kept []string) {
	bytes := 0
	for _, piece := range pieces {
		bytes += len(piece)
	}
	if bytes*len(pieces) > maxCompared {
		return pieces
	}
	for _, next := range pieces {
		if !slices.ContainsFunc(kept, func(piece string) bool { return strings.Contains(piece, next) }) {
			kept = append(slices.DeleteFunc(kept, func(piece string) bool { return strings.Contains(next, piece) }), next)
		}
	}
	return kept
}

// mayBeCut reports whether a trimmed set has reached any bound on its words.
func (s *rivalSet) mayBeCut() bool {
	bases, deleted := 0, 0
	for i, q := range s.quotes {
		bases += bit(i == 0 || q.base != s.quotes[i-1].base)
		deleted += len(q.text)
		if bases == maxBases || mayBeCut(q.text) {
			return true
		}
	}
	for _, r := range s.latest {
		words := r.excerpt()
		deleted += len(words.deleted)
		if _, cut := s.inserted(words.inserted); cut || mayBeCut(words.deleted) {
			return true
		}
	}
	return deleted > maxListedDeletions
}

const ellipsis = " … "

// JoinScattered gives what a Rival's patches inserted, or deleted, as one string. It reuses the slice.
func JoinScattered(pieces []string) string {
	return strings.Clone(strings.Join(slices.DeleteFunc(pieces, func(piece string) bool { return piece == "" }), ellipsis))
}

// rivals lists a trimmed set's edits, earliest first.
func (s *rivalSet) rivals() (rivals []Rival) {
	var inserted, deleted []string
	left := allowance(maxListedDeletions)
	for i, r := range s.latest {
		words := r.excerpt()
		whole, _ := s.inserted(words.inserted)
		inserted, deleted = append(inserted, whole), append(deleted, words.deleted)
		if i == len(s.latest)-1 || s.latest[i+1].edit() != r.edit() {
			scattered := len(inserted) > 1
			rivals = append(rivals, Rival{strings.Clone(words.editID), strings.Clone(words.author), JoinScattered(inserted), JoinScattered(left.take(deleted)), scattered})
			inserted, deleted = inserted[:0], deleted[:0]
		}
	}
	return rivals
}
