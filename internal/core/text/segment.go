package text

import (
	"encoding/binary"
	"unicode/utf8"
)

// segment is a run of characters that were inserted together and deleted together.
// Its body lies in its leaf's data:
//
//	left origin, right origin       2 refs, if it is a head
//	further concurrent deletions    2 refs, if it is redeleted
//	text                            UTF-8
//
// A segment without text is a fence: it stands for purged tombstones.
type segment struct {
	ins, del ref
	size     uint16 // of the body, in bytes
	bits     uint16 // length in code points, and flags
}

// fence is one that has lost its dot.
var fence = segment{ins: refNear}

const (
	maxLength = 1<<10 - 1

	head      = 1 << 10 // begins an insert that is not yet settled
	glued     = 1 << 11 // a head whose right origin has the same left origin, so that the two stay together
	copied    = 1 << 12 // the metadata lists further dots for ins
	redeleted = 1 << 13 // the body lists further dots for del

	pairSize = 2
)

func (s *segment) length() int          { return int(s.bits & maxLength) }
func (s *segment) is(flags uint16) bool { return s.bits&flags != 0 }

// newest is the length that s has in the newest text.
func (s *segment) newest() int {
	n := s.length()
	if s.del != refNever {
		n = 0
	}
	return n
}

// deletionsAt is where in its body a segment's further deletions are, or would go.
func (s *segment) deletionsAt() int { return int(s.bits&head) / (head / pairSize) }
func (s *segment) textAt() int {
	return s.deletionsAt() + int(s.bits&redeleted)/(redeleted/pairSize)
}

// text, like whatever reads a body, takes the leaf's data from the start of the body on.
func (s *segment) text(body []byte) []byte { return body[s.textAt():s.size] }

// insertion is the insert that a segment is part of, in a form that outlasts its leaf.
type insertion struct {
	dot  dot
	bits uint16 // the segment's
}

func (t table) insertion(s *segment) insertion { return insertion{t[s.ins], s.bits} }

// inserted reports whether v has an insertion. It may have deleted the text too.
func (r *metadata) inserted(v *versionSet, in insertion) bool {
	return v.has(in.dot) || in.bits&copied != 0 && v.hasAny(r.copiesOf(in.dot))
}

// plainLength is lengthAt for a segment that is neither copied nor redeleted.
// It is for the hottest loops, and has no branch to mispredict.
func (t table) plainLength(v *versionSet, s *segment) int {
	return s.length() & v.lacks(t[s.del]) &^ v.lacks(t[s.ins])
}

// needsFullCheck reports whether a plain length may be wrong. It spares the loops a look at the
// body of most redeleted segments, since further deletions can only hide what the first did not.
func (s *segment) needsFullCheck(plain int) bool {
	return int(s.bits&copied)|int(s.bits&redeleted)*plain != 0
}

// lengthAt is the length that s has in the text at v.
func (r *metadata) lengthAt(v *versionSet, t table, s *segment, body []byte) int {
	if r.inserted(v, t.insertion(s)) && !v.has(t[s.del]) && !v.hasAny(t.deletions(s, body)) {
		return s.length()
	}
	return 0
}

// byteOffset finds code point k in the text of a segment of the given length.
func byteOffset(text []byte, length, k int) int {
	if len(text) == length {
		return k
	}
	for i, b := range text {
		if utf8.RuneStart(b) {
			if k == 0 {
				return i
			}
			k--
		}
	}
	return len(text)
}

// countRunes takes a segment's worth of valid UTF-8, and counts its continuation bytes in eight lanes.
func countRunes(text []byte) int {
	n := len(text)
	var lanes uint64
	for ; len(text) >= 32; text = text[32:] {
		lanes += continuations(text) + continuations(text[8:]) + continuations(text[16:]) + continuations(text[24:])
	}
	for ; lanes != 0; lanes >>= 8 {
		n -= int(byte(lanes))
	}
	for _, b := range text {
		n -= bit(!utf8.RuneStart(b))
	}
	return n
}

func continuations(b []byte) uint64 {
	w := binary.LittleEndian.Uint64(b)
	return w &^ (w << 1) >> 7 & 0x0101010101010101
}
