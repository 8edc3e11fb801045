package bench

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/client"
)

const maxPiece = 2048 // bytes

// A rope is a watcher's text, in pieces that never run past the end of a line.
// An edit costs a search and a short copy, however long the text or a hot clause has grown.
type rope struct {
	pieces []piece // the last never ends a line, so that there is a place to append
	sums   []int   // a Fenwick tree over the pieces' lengths
	length int
}

type piece struct {
	text           []byte
	length         int   // in characters
	numbered, ends bool  // it starts with a digit; it ends with a newline
	slot           int32 // in a roster, from 1, if a clause began here
}

func newRope(text string) *rope {
	r := &rope{pieces: []piece{{}}}
	r.split(0, []byte(text))
	return r
}

// apply reports false if the patches do not fit the text.
func (r *rope) apply(patches []client.Patch) bool {
	end := r.length
	for _, p := range slices.Backward(patches) { // Backwards, the earlier offsets still hold.
		if p.At < 0 || p.Delete < 0 || p.Delete > end-p.At {
			return false
		}
		end = p.At
		for left := p.Delete; left > 0; {
			i, offset := r.find(p.At)
			n := min(left, r.pieces[i].length-offset)
			r.splice(i, offset, n, "")
			left -= n
		}
		if p.Insert != "" {
			i, offset := r.find(p.At)
			r.splice(i, offset, 0, p.Insert)
		}
	}
	return true
}

// find returns the piece that holds the character at an offset, and the offset within it.
func (r *rope) find(at int) (i, offset int) {
	for step := 1 << bits.Len(uint(len(r.pieces))); step > 0; step /= 2 {
		if i+step < len(r.pieces) && r.sums[i+step] <= at {
			i += step
			at -= r.sums[i]
		}
	}
	return i, at
}

// slice returns up to n characters from an offset.
func (r *rope) slice(at, n int) string {
	var text []byte
	for end := min(at+n, r.length); 0 <= at && at < end; {
		i, offset := r.find(at)
		take, rest := min(end-at, r.pieces[i].length-offset), r.pieces[i].text[byteOffset(r.pieces[i].text, offset):]
		text, at = append(text, rest[:byteOffset(rest, take)]...), at+take
	}
	return string(text)
}

func (r *rope) splice(i, offset, remove int, insert string) {
	p := &r.pieces[i]
	from := byteOffset(p.text, offset)
	text := slices.Replace(p.text, from, from+byteOffset(p.text[from:], remove), []byte(insert)...)
	if len(text) > maxPiece || strings.Contains(insert, "\n") {
		r.split(i, text)
		return
	}
	change := utf8.RuneCountInString(insert) - remove
	*p = newPiece(text, p.length+change, p.slot)
	r.length += change
	for j := i + 1; j < len(r.sums); j += j & -j {
		r.sums[j] += change
	}
}

func newPiece(text []byte, length int, slot int32) piece {
	return piece{text, length, length > 0 && '0' <= text[0] && text[0] <= '9', length > 0 && text[len(text)-1] == '\n', slot}
}

// split puts text in the place of piece i, drops empty pieces, and sums the lengths again.
func (r *rope) split(i int, text []byte) {
	var parts []piece
	slot := r.pieces[i].slot
	for line := range bytes.Lines(text) {
		for len(line) > 0 {
			n := len(line)
			if n > maxPiece {
				n = byteOffset(line, maxPiece/utf8.UTFMax)
			}
			parts = append(parts, newPiece(bytes.Clone(line[:n]), utf8.RuneCount(line[:n]), slot))
			line, slot = line[n:], 0
		}
	}
	r.pieces = slices.DeleteFunc(slices.Replace(r.pieces, i, i+1, parts...), func(p piece) bool { return p.length == 0 })
	r.pieces = append(r.pieces, piece{})
	r.sums, r.length = append(r.sums[:0], make([]int, len(r.pieces)+1)...), 0
	for j := 1; j < len(r.sums); j++ {
		r.length += r.pieces[j-1].length
		r.sums[j] += r.pieces[j-1].length
		if up := j + j&-j; up < len(r.sums) {
			r.sums[up] += r.sums[j]
		}
	}
}

// byteOffset returns where the nth character starts. It counts eight bytes at a time.
func byteOffset(text []byte, n int) int {
	i := 0
	for ; n >= 8 && i+8 <= len(text); i += 8 {
		word := binary.LittleEndian.Uint64(text[i:])
		n -= 8 - bits.OnesCount64(word&^(word<<1)&0x8080808080808080)
	}
	for ; i < len(text) && (n > 0 || !utf8.RuneStart(text[i])); i++ {
		if utf8.RuneStart(text[i]) {
			n--
		}
	}
	return i
}

// lines visits each line that a newline ends, with its first piece.
func (r *rope) lines(yield func(first *piece, line span) bool) {
	var first *piece
	start, at := 0, 0
	for i := range r.pieces {
		p := &r.pieces[i]
		if at == start {
			first = p
		}
		if at += p.length; p.ends {
			if !yield(first, span{int32(start), int32(at - 1)}) {
				return
			}
			start = at
		}
	}
}

func (r *rope) String() string {
	var text strings.Builder
	for _, p := range r.pieces {
		text.Write(p.text)
	}
	return text.String()
}
