package text

import (
	"encoding/binary"
	"math/bits"
	"unicode"
	"unicode/utf8"
)

const (
	eachByte = 0x0101010101010101
	topBits  = 0x80 * eachByte
)

// Fold removes case from UTF-8 in place. No byte moves, so the few letters whose other case is longer or shorter keep theirs.
func Fold(text []byte) {
	for len(text) > 0 {
		if len(text) >= 8 {
			word := binary.LittleEndian.Uint64(text)
			low := word &^ topBits
			capitals := (low + (0x80-'A')*eachByte) &^ (low + (0x7f-'Z')*eachByte) &^ word & topBits
			binary.LittleEndian.PutUint64(text, word|capitals>>2)
			if word&topBits == 0 {
				text = text[8:]
				continue
			}
			text = text[bits.TrailingZeros64(word&topBits)/8:]
		}
		r, size := utf8.DecodeRune(text)
		if lower := unicode.ToLower(unicode.ToUpper(r)); utf8.RuneLen(lower) == size {
			utf8.EncodeRune(text, lower)
		}
		text = text[size:]
	}
}

// CountRunes counts the code points that begin in any part of valid UTF-8.
func CountRunes(text []byte) (n int) {
	for ; len(text) > maxLength; text = text[maxLength:] {
		n += countRunes(text[:maxLength])
	}
	return n + countRunes(text)
}
