package text

import (
	"slices"
	"unicode/utf8"
	"unsafe"
)

// pasteChunk is how much of a paste one goroutine counts at a time.
const pasteChunk = 1 << 19

// paste is all of a long insert but its first segment, in leaves that wait to go in at a place.
type paste struct {
	at     place
	leaves []*leaf
}

// newPaste does not copy a long text: its leaves read the string until they are edited or settle.
func (d *Doc) newPaste(ins dot, text string) (p paste, length int) {
	var chunks []string
	for text != "" {
		n := prefix(text, pasteChunk)
		chunks, text = append(chunks, text[:n]), text[n:]
	}
	t := append(newTable(1), ins)
	leaves := make([][]*leaf, len(chunks))
	inParallel(len(chunks), func(i int) {
		leaves[i] = d.borrow(t, chunks[i])
	})
	p.leaves = slices.Concat(leaves...)
	for _, l := range p.leaves {
		length += l.newest
	}
	return p, length
}

// borrow makes half-full leaves of the text that the last dot of a table inserts.
func (d *Doc) borrow(t table, text string) (leaves []*leaf) {
	s := d.limits
	segments := appendSegments(make([]segment, 0, len(text)/s.segmentBytes+2), ref(len(t)-1), text, s.segmentBytes)
	for segments := range slices.Chunk(segments, max(1, min(s.leafSegments, s.leafBytes/s.segmentBytes)/2)) {
		size := 0
		for i := range segments {
			size += int(segments[i].size)
		}
		leaves, text = append(leaves, newLeaf(segments, readOnly(text[:size]), t, borrowed)), text[size:]
	}
	return leaves
}

// deletePasted deletes the leaf that begins at c without copying its text, if it
// is an untouched part of a paste and count code points of the base text are all of it.
func (m *merge) deletePasted(c cursor, count int) bool {
	l := m.leafAt(c.address)
	if l.owner != borrowed || l.newest != count {
		return false
	}
	gone := leaf{content: l.content} // It stays borrowed, so any other change will copy it.
	gone.segments, gone.dots, gone.newest = slices.Clone(l.segments), cloneWithRoom(l.dots, 1), 0
	del := gone.dots.refer(m.dot)
	for i := range gone.segments {
		gone.segments[i].del = del
	}
	gone.touched.note(m.dot)
	m.ownBlock(c.block).leaves[c.leaf] = &gone
	m.report(c.newest, count, "")
	m.growth -= count
	m.log(c.address, -count)
	return true
}

// appendSegments describes new text, in segments of at most limit bytes.
func appendSegments(segments []segment, ins ref, text string, limit int) []segment {
	for text != "" {
		n := prefix(text, limit)
		segments, text = append(segments, segment{ins, refNever, uint16(n), uint16(countRunes(readOnly(text[:n])))}), text[n:]
	}
	return segments
}

// prefix is the size of as many whole code points as fit in limit bytes.
func prefix(text string, limit int) int {
	n := min(len(text), limit)
	for n < len(text) && !utf8.RuneStart(text[n]) {
		n--
	}
	return n
}

func readOnly(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
