package text

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// A conflict that is crowded, or has a rival from before format 12, has no scene. Its wordings are made of its listed rivals' excerpts.
// Those say where they lie only in their own bases, and nothing of the edits that followed them. Where that leaves any doubt, it is cut.

// describeCrowded gives each listed edit as a side of its own. Living is how many characters each author has in the conflict's range.
func (s *rivalSet) describeCrowded(c *Conflict, living func() map[string]int) {
	c.Crowded = true
	quotes, left := s.allQuotes(), allowance(2*maxListedDeletions)
	written, edits := map[string]int{}, map[string][]excerpt{}
	for rest := s.latest; len(rest) > 0; {
		var patches []excerpt
		for edit := rest[0].edit(); len(rest) > 0 && rest[0].edit() == edit; rest = rest[1:] {
			p := rest[0].excerpt()
			p.inserted, _ = s.inserted(p.inserted)
			patches, written[p.author] = append(patches, p), written[p.author]+utf8.RuneCountInString(p.inserted)
		}
		author := patches[0].author
		text, isWhole := wordingOf(patches, quotes)
		mayFollow := slices.ContainsFunc(edits[author], func(earlier excerpt) bool { return earlier.base != patches[0].base })
		edits[author] = append(edits[author], patches[0])
		kept := left.take([]string{text})[0]
		c.Wordings, c.Cut = append(c.Wordings, Wording{strings.Clone(author), strings.Clone(kept)}), c.Cut || !isWhole || mayFollow || kept != text
	}
	if c.Cut {
		return
	}
	chars := living()
	for author, listed := range written {
		c.Cut = c.Cut || chars[author] != listed
	}
}

// wordingOf applies one edit's patches to what was deleted from its base. It is whole if that is in one piece, and all that was deleted from any.
func wordingOf(patches []excerpt, quotes []quote) (text string, isWhole bool) {
	first, last := patches[0], patches[len(patches)-1]
	own := quote{first.base, first.at, first.deleted}
	if i := slices.IndexFunc(quotes, func(q quote) bool { return q.base == first.base && q.at <= first.at && first.at <= q.end() }); i >= 0 {
		own = quotes[i]
	}
	isWhole = !slices.ContainsFunc(quotes, func(q quote) bool { return q != own && (q.base == own.base || q.text != own.text) }) && last.at <= own.end()
	var pieces []string
	rest, at := own.text, own.at
	skipTo := func(end int) (skipped string) {
		size := byteOffset(readOnly(rest), -1, max(end-at, 0))
		skipped, rest, at = rest[:size], rest[size:], max(at, end)
		return skipped
	}
	for _, p := range patches {
		isWhole = isWhole && (p.deleted != "" || len(quotes) == 0) // Only a deletion has its offset.
		pieces = append(pieces, skipTo(p.at), p.inserted)
		skipTo(p.at + utf8.RuneCountInString(p.deleted))
	}
	return strings.Join(append(pieces, rest), ""), isWhole
}

func (q quote) end() int { return q.at + utf8.RuneCountInString(q.text) }

// charsByAuthor counts those of a range.
func (r *conflictReader) charsByAuthor(from, to int) map[string]int {
	chars := map[string]int{}
	for _, p := range r.authorsOf(&r.at, from, to) {
		chars[p.Author.Name] += p.To - p.From
	}
	return chars
}
