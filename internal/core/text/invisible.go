package text

import (
	"unicode"
	"unicode/utf8"
)

// IsInvisible reports whether a reader sees nothing of a character, as of Word's optional hyphen.
// It is Unicode's Default_Ignorable_Code_Point, derived as the standard derives it.
func IsInvisible(r rune) bool {
	switch {
	case r < '\u00ad', '\u2010' <= r && r <= '\u2029': // The usual quotation marks and dashes are spared the tables.
		return false
	case '\ufff9' <= r && r <= '\ufffb', 0x13430 <= r && r <= 0x13440:
		return false
	}
	return unicode.In(r, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) && !unicode.Is(unicode.Prepended_Concatenation_Mark, r)
}

// IndexInvisible gives the index of the first such character, or -1.
func IndexInvisible(text []byte) int {
	for at := nextUnusual(text, 0); at < len(text); at = nextUnusual(text, at) {
		r, size := utf8.DecodeRune(text[at:])
		if IsInvisible(r) {
			return at
		}
		at += size
	}
	return -1
}
