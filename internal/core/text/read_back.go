package text

import (
	"encoding/binary"
	"hash/crc32"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A long insert's quote is cut, but its words are in the text, in one piece. So the quote ends with a seal: their length,
// a rolling hash and a checksum. By that a listing finds them within their conflict, unless somebody has changed them since.

const (
	sealBytes = 3 * 4
	// maxReadBack bounds the bytes that are sought for one conflict, and the characters among which they are.
	maxReadBack = 8 << 20
	// maxFalseMatches of the rolling hash end a search. Only a text that was made for it has so many.
	maxFalseMatches = 4
	rollingFactor   = 16777619
)

func (e *Edit) quoteInsert(p Patch) string {
	if e.OfFormat8 || len(p.Insert) <= cutQuote {
		return quoteShort(p.Insert)
	}
	return quoteShort(p.Insert) + sealOf(p.Insert)
}

func sealOf(words string) string {
	hash, _ := rollingHash(words)
	seal, _ := binary.Append(nil, binary.LittleEndian, []uint32{uint32(len(words)), hash, crc32.ChecksumIEEE(readOnly(words))})
	return string(seal)
}

// rollingHash also gives the factor by which a byte just before the words would count.
func rollingHash(words string) (hash, before uint32) {
	before = 1
	for i := range len(words) {
		hash, before = hash*rollingFactor+uint32(words[i]), before*rollingFactor
	}
	return hash, before
}

// cutSeal knows a sealed quote by its length, which no other insert's has.
func cutSeal(quote string) (short, seal string) {
	if len(quote) <= cutQuote+len(cutFootprint) {
		return quote, ""
	}
	return quote[:len(quote)-sealBytes], quote[len(quote)-sealBytes:]
}

// readBack finds the long inserts of a trimmed set in its conflict's text.
func (s *rivalSet) readBack(f *Frozen, at mesh.Vector, from, to int) {
	within, left := "", maxReadBack
	for _, r := range s.latest {
		quote := r.excerpt().inserted
		_, seal := cutSeal(quote)
		if seal == "" || to-from > maxReadBack {
			continue
		}
		length := int(binary.LittleEndian.Uint32(readOnly(seal)))
		if left -= length; left < 0 {
			return
		}
		if s.whole == nil {
			within, s.whole = f.Text(at, from, to), map[string]string{}
		}
		if words := findSealed(within, length, seal); words != "" {
			s.whole[quote] = words
		}
	}
}

func findSealed(within string, length int, seal string) string {
	if len(within) < length {
		return ""
	}
	wanted := binary.LittleEndian.Uint32(readOnly(seal[4:]))
	hash, before := rollingHash(within[:length])
	for i, falseMatches := 0, 0; falseMatches < maxFalseMatches; i++ {
		if hash == wanted {
			if sealOf(within[i:i+length]) == seal {
				return within[i : i+length]
			}
			falseMatches++
		}
		if i+length == len(within) {
			break
		}
		hash = hash*rollingFactor + uint32(within[i+length]) - before*uint32(within[i])
	}
	return ""
}

// inserted gives the words of which an insert's quote is all or part.
func (s *rivalSet) inserted(quote string) (words string, cut bool) {
	if words, found := s.whole[quote]; found {
		return words, false
	}
	words, _ = cutSeal(quote)
	return words, mayBeCut(words)
}
