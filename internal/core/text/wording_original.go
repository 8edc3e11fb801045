package text

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// original gives the range as it read before any side wrote, and then the other words that rivals deleted, each once.
// The script must agree with their quotes.
func (lines script) original(rivals []rival) string {
	var each []deletion
	for _, r := range rivals {
		if d := lines.deletedBy(r.id); len(d.lines) > 0 {
			each = append(each, d)
		}
	}
	o := originalWords{isShown: make([]bool, len(lines)), known: map[string]bool{}}
	o.addOldWords(lines, each)
	for left, rest := maxListedDeletions, lines.joined(each); len(rest) > 0 && left >= 0; rest = rest[1:] {
		for _, piece := range o.newWords(lines, rest[0]) {
			o.pieces, left = append(o.pieces, piece), left-len(piece)
		}
	}
	return joinPieces(o.pieces)
}

// originalWords is an original in the making.
type originalWords struct {
	pieces  []string
	isShown []bool          // of each line
	known   map[string]bool // the words of so many pieces:
	counted int
}

// addOldWords adds them in one piece, unless a settlement has closed the only rivals that deleted some. Those are left out.
func (o *originalWords) addOldWords(lines script, each []deletion) {
	for _, d := range each {
		for _, i := range d.lines {
			o.isShown[i] = lines[i].inserter == nil
		}
	}
	var piece deletion
	for i, l := range lines {
		if o.isShown[i] {
			piece.lines = append(piece.lines, i)
		} else if l.inserter == nil && l.text != "" {
			o.pieces, piece = append(o.pieces, lines.textOf(piece)), deletion{}
		}
	}
	o.pieces = append(o.pieces, lines.textOf(piece))
}

// newWords gives the stretches of a deletion's words that the pieces do not show yet, and notes that its lines are now shown.
// A word of old letters is new too, if those between them had gone.
func (o *originalWords) newWords(lines script, d deletion) (stretches []string) {
	text := lines.textOf(d)
	isNew := make([]bool, 0, len(text)) // of each byte
	for _, i := range d.lines {
		isNew = append(isNew, slices.Repeat([]bool{!o.isShown[i]}, len(lines[i].text))...)
		o.isShown[i] = true
	}
	if !slices.Contains(isNew, false) {
		return []string{text}
	} else if slices.ContainsFunc(o.pieces, func(piece string) bool { return strings.Contains(piece, text) }) {
		return nil
	}
	for ; o.counted < len(o.pieces); o.counted++ {
		for _, word := range wordsAndSpaces(o.pieces[o.counted]) {
			o.known[word] = true
		}
	}
	start, end := 0, 0
	for at, word := range wordsAndSpaces(text) {
		if o.known[word] && !slices.Contains(isNew[at:at+len(word)], true) {
			continue
		}
		if end == 0 || strings.TrimSpace(text[end:at]) != "" {
			stretches, start = append(stretches, ""), at
		}
		end = at + len(word)
		stretches[len(stretches)-1] = text[start:end]
	}
	return stretches
}

// wordsAndSpaces yields all of a text, with offsets. Each space comes by itself, and so does each ideograph, since no space parts those.
func wordsAndSpaces(text string) iter.Seq2[int, string] {
	standsAlone := func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Han, r) }
	return func(yield func(int, string) bool) {
		for at, size := 0, 0; at < len(text); at += size {
			if size = strings.IndexFunc(text[at:], standsAlone); size < 0 {
				size = len(text) - at
			} else if size == 0 {
				_, size = utf8.DecodeRuneInString(text[at:])
			}
			if !yield(at, text[at:at+size]) {
				return
			}
		}
	}
}

// joined joins deletions wherever they overlap or touch, whatever their bases. The oldest comes first.
func (lines script) joined(each []deletion) (joined []deletion) {
	slices.SortFunc(each, func(a, b deletion) int { return cmp.Or(a.lines[0]-b.lines[0], compareActors(a.by, b.by)) })
	for _, d := range each {
		i := 0
		for i < len(joined) && !lines.extend(&joined[i], d) {
			i++
		}
		if i == len(joined) {
			joined = append(joined, d)
		}
	}
	slices.SortStableFunc(joined, func(a, b deletion) int { return cmp.Compare(a.age, b.age) })
	return joined
}

// extend adds a deletion to one that begins no later, if they agree where they overlap, or lay side by side in both bases.
func (lines script) extend(d *deletion, next deletion) bool {
	start, _ := slices.BinarySearch(d.lines, next.lines[0])
	shared := min(len(d.lines)-start, len(next.lines))
	if !slices.Equal(d.lines[start:start+shared], next.lines[:shared]) {
		return false
	}
	if last, first := d.lines[len(d.lines)-1], next.lines[0]; shared == 0 {
		isInEither := func(l line) bool { return l.isIn(d.by) || l.isIn(next.by) }
		if !lines[last].isIn(next.by) || !lines[first].isIn(d.by) || slices.ContainsFunc(lines[last+1:first], isInEither) {
			return false
		}
	}
	if d.age = min(d.age, next.age); shared < len(next.lines) {
		d.lines, d.by = append(d.lines, next.lines[shared:]...), next.by
	}
	return true
}
