package wire

import (
	"runtime"
	"strings"
)

// Piece is the most that is copied or hashed in one step. Go cannot interrupt a copy, and one of 16 MiB
// into fresh memory takes tens of milliseconds. A collection that starts meanwhile waits for it,
// and every goroutine that allocates waits for the collection.
const Piece = 128 << 10

// Append is append, in pieces.
func Append[T string | []byte](to []byte, more T) []byte {
	if len(more) <= 2*Piece { // A node's loop copies edits up to this size, and must not give up its core.
		return append(to, more...)
	}
	if size := len(to) + len(more); size > cap(to) {
		to = Append(make([]byte, 0, size+size/64), to)
	}
	for ; len(more) > Piece; more = more[Piece:] {
		to = append(to, more[:Piece]...)
		runtime.Gosched()
	}
	return append(to, more...)
}

// String is a conversion, in pieces.
func String(b []byte) string {
	if len(b) <= 2*Piece {
		return string(b)
	}
	var s strings.Builder
	for s.Grow(len(b)); len(b) > Piece; b = b[Piece:] {
		s.Write(b[:Piece])
		runtime.Gosched()
	}
	s.Write(b)
	return s.String()
}
