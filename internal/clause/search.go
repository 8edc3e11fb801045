package clause

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// Query asks for the places where some words occur within [From, To).
type Query struct {
	Words     string // not empty
	MatchCase bool
	From, To  int
	Limit     int
	Context   int // code points to give on each side
}

// Match is one place.
type Match struct {
	From    int    `json:"from"`
	To      int    `json:"to"`
	Before  string `json:"before"`
	Text    string `json:"text"`
	After   string `json:"after"`
	Heading string `json:"heading,omitzero"`
}

// Found is a page of matches.
type Found struct {
	Matches []Match `json:"matches"`
	Total   int     `json:"total" jsonschema:"how many matches the range holds"`
	Next    int     `json:"next,omitzero" jsonschema:"the from of the next page; absent on the last"`
}

// Search finds matches that do not overlap each other.
func (t *Text) Search(q Query) Found {
	found := t.find(q)
	t.nameSections(found.Matches)
	return found
}

func (t *Text) find(q Query) (found Found) {
	text, words := t.text, q.Words
	if !q.MatchCase {
		text, words = t.folded(), fold(words)
	}
	start, end := t.indexOf(q.From), t.indexOf(q.To)
	for {
		i := strings.Index(text[start:end], words)
		if i < 0 {
			return found
		}
		start += i
		if found.Total == q.Limit {
			found.Next = t.offsetOf(start)
			found.Total += strings.Count(text[start:end], words)
			return found
		}
		found.Matches = append(found.Matches, t.match(start, start+len(words), q.Context))
		found.Total++
		start += len(words)
	}
}

// match copies its words, or an answer that nobody reads would keep the whole text.
func (t *Text) match(start, end, context int) Match {
	return Match{
		From: t.offsetOf(start), To: t.offsetOf(end),
		Before: strings.Clone(Tail(t.text[:start], context)), Text: strings.Clone(t.text[start:end]), After: strings.Clone(Head(t.text[end:], context)),
	}
}

// fold removes case without moving any byte, so that an index into the result is one into s.
// The few letters whose other case is longer or shorter in UTF-8 keep theirs.
func fold(s string) string {
	var folded strings.Builder
	folded.Grow(len(s))
	var piece [4096]byte
	for s != "" {
		n := 0
		for ; n < min(len(s), len(piece)) && s[n] < utf8.RuneSelf; n++ {
			piece[n] = lowerASCII[s[n]]
		}
		folded.Write(piece[:n])
		if s = s[n:]; s != "" && s[0] >= utf8.RuneSelf {
			r, size := utf8.DecodeRuneInString(s)
			if lower := unicode.ToLower(unicode.ToUpper(r)); utf8.RuneLen(lower) == size {
				folded.WriteRune(lower)
			} else {
				folded.WriteString(s[:size])
			}
			s = s[size:]
		}
	}
	return folded.String()
}

var lowerASCII = func() (lower [256]byte) {
	for c := range rune(utf8.RuneSelf) {
		lower[c] = byte(unicode.ToLower(c))
	}
	return lower
}()
