package text

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// A conflict that is crowded, or has a rival from before format 12, has no scene. Its wordings are made of its listed rivals' excerpts.
// Those say where they lie only in their own bases, and nothing of the edits that followed them. Where that leaves any doubt, it is cut.

// describeCrowded gives each listed edit as a side of its own. Living gives the conflict's text, and how many of its characters each author has.
func (s *rivalSet) describeCrowded(c *Conflict, living func() (string, map[string]int)) {
	c.Crowded = true
	quotes, left := s.allQuotes(), allowance(2*maxListedDeletions)
	written := map[string]int{}
	var inserts []string
	for rest := s.latest; len(rest) > 0; {
		var patches []excerpt
		for edit := rest[0].edit(); len(rest) > 0 && rest[0].edit() == edit; rest = rest[1:] {
			p := rest[0].excerpt()
			p.inserted, _ = s.inserted(p.inserted)
			inserts = append(inserts, p.inserted)
			patches, written[p.author] = append(patches, p), written[p.author]+utf8.RuneCountInString(p.inserted)
		}
		author := patches[0].author
		text, isWhole := wordingOf(patches, quotes)
		kept := left.take([]string{text})[0]
		c.Wordings, c.Cut = append(c.Wordings, Wording{strings.Clone(author), strings.Clone(kept)}), c.Cut || !isWhole || kept != text
	}
	if c.Cut = c.Cut || !s.hasOneBase(); c.Cut {
		return
	}
	text, chars := living()
	c.Cut = len(text)*len(inserts) > maxCompared*MaxRivals || slices.ContainsFunc(inserts, func(words string) bool { return !strings.Contains(text, words) })
	for author, listed := range written {
		c.Cut = c.Cut || chars[author] != listed
	}
}

// hasOneBase reports whether the listed rivals share a base, which has none of the others. Only then do their quotes show how they lie.
func (s *rivalSet) hasOneBase() bool {
	return !slices.ContainsFunc(s.latest, func(r rival) bool {
		base := r.excerpt().base
		return base != s.latest[0].excerpt().base || r.isSettling || len(s.names) > 0 && base.Sum() >= s.names[0].stamp
	})
}

// wordingOf applies one edit's patches to what was deleted from its base. It is whole if that is in one piece, and all that was deleted from any.
func wordingOf(patches []excerpt, quotes []quote) (text string, isWhole bool) {
	var pieces []string
	if hasNoOffset := func(p excerpt) bool { return p.deleted == "" }; slices.ContainsFunc(patches, hasNoOffset) {
		for _, p := range patches {
			pieces = append(pieces, p.inserted)
		}
		return strings.Join(pieces, ""), len(quotes) == 0
	}
	first, last := patches[0], patches[len(patches)-1]
	own := quote{first.base, first.at, first.deleted}
	if i := slices.IndexFunc(quotes, func(q quote) bool { return q.base == first.base && q.at <= first.at && first.at <= q.end() }); i >= 0 {
		own = quotes[i]
	}
	isWhole = !slices.ContainsFunc(quotes, func(q quote) bool { return q != own }) && last.at <= own.end()
	rest, at := own.text, own.at
	skipTo := func(end int) (skipped string) {
		size := byteOffset(readOnly(rest), -1, max(end-at, 0))
		skipped, rest, at = rest[:size], rest[size:], max(at, end)
		return skipped
	}
	for _, p := range patches {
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
