package text

import (
	"encoding/binary"
	"math/bits"
	"strings"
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

// Unify gives each quote, space and line end of some UTF-8 its plainest form, in place. A code point stays one code point,
// so the text may get shorter, and "\r\n" becomes two line ends.
func Unify(text []byte) []byte {
	unified, moved := text[:0], 0 // The text before moved is in unified.
	for at := nextUnusual(text, 0); at < len(text); at = nextUnusual(text, at) {
		r, size := utf8.DecodeRune(text[at:])
		if plain := plainForm(r); plain != 0 {
			unified, moved = append(append(unified, text[moved:at]...), plain), at+size
		}
		at += size
	}
	if moved == 0 {
		return text
	}
	return append(unified, text[moved:]...)
}

// nextUnusual passes over some bytes that begin no character with a plainer form.
func nextUnusual(text []byte, at int) int {
	for ; at+8 <= len(text); at += 8 {
		word := binary.LittleEndian.Uint64(text[at:])
		low := word &^ topBits
		controls := (low + (0x80-'\v')*eachByte) &^ (low + (0x7f-'\r')*eachByte)
		if unusual := (word | controls) & topBits; unusual != 0 {
			return at + bits.TrailingZeros64(unusual)/8
		}
	}
	return at
}

// plainForm is 0 for a character that has no other.
func plainForm(r rune) byte {
	switch r {
	case '‘', '’', '‚', '‛', 'ʼ':
		return '\''
	case '“', '”', '„', '‟':
		return '"'
	case '\r', '\v', '\u0085', '\u2028', '\u2029':
		return '\n'
	case '\u00a0', '\u202f', '\u205f', '\u3000':
		return ' '
	}
	if '\u2000' <= r && r <= '\u200a' { // the typographers' spaces
		return ' '
	}
	return 0
}

// Unified is the same for words that differ only in the forms of their quotes, spaces and line ends.
func Unified(words string) []byte { return Unify([]byte(strings.ReplaceAll(words, "\r\n", "\n"))) }

// CountRunes counts the code points that begin in any part of valid UTF-8.
func CountRunes(text []byte) (n int) {
	for ; len(text) > maxLength; text = text[maxLength:] {
		n += countRunes(text[:maxLength])
	}
	return n + countRunes(text)
}
