package clash

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/figure"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Flat text shows ten to the sixth as 106, and words that are struck out as if they counted. A writer who has only that text
// cannot have meant what becomes of such words. So the line is listed if the writer changes what is raised, or works beside what is struck out.

// nearStruck is how many characters from a patch some struck words still bear on its meaning.
const nearStruck = 80

// ListMisread is for the plan of some plain patches whose writer may have seen no formatting. It reports whether it has listed any line.
// A person who picks out just the raised characters has seen them.
// Unless some character near a patch is raised or struck out, it reads only the looks there.
func ListMisread(p *sheet.Plan, patches []text.Patch, isByPerson bool) (hasListed bool) {
	base := p.Base()
	if !slices.ContainsFunc(patches, func(patch text.Patch) bool { return hasMeaningNear(base, patch) }) {
		return false
	}
	if isByPerson && len(patches) == 1 && replacesOnlyRaised(base, patches[0]) {
		return false
	}
	var written []sheet.Span
	were, are, shift := map[raised]bool{}, map[raised]bool{}, 0
	for _, patch := range patches {
		length := utf8.RuneCountInString(patch.Insert)
		written = append(written, sheet.Span{From: patch.At + shift, To: patch.At + shift + length})
		for r := range raisedAt(base, patch.At, patch.At+patch.Delete) {
			were[r] = true
		}
		for r := range raisedAt(p.Sheet, patch.At+shift, patch.At+shift+length) {
			are[r] = true
		}
		shift += length - patch.Delete
	}
	listed, end := 0, -1
	list := func(at int) {
		if at > end && listed < mostLines {
			line := p.ParagraphAt(at)
			List(p, p.Sheet, line, Misread)
			listed, end = listed+1, line.To
		}
	}
	for i, patch := range patches {
		from, to := written[i].From, written[i].To
		places := struckBeside(p.Sheet, from, to)
		for r, at := range raisedAt(p.Sheet, from, to) {
			if !were[r] {
				places = append(places, at)
			}
		}
		if digit := strings.IndexFunc(patch.Insert, unicode.IsDigit); digit >= 0 {
			for r := range raisedAt(base, patch.At, patch.At+patch.Delete) {
				if r.isInFigure() && !are[r] {
					places = append(places, from+utf8.RuneCountInString(patch.Insert[:digit]))
				}
			}
		}
		slices.Sort(places)
		for _, at := range places {
			list(at)
		}
	}
	return listed > 0
}

func hasMeaningNear(s *sheet.Sheet, patch text.Patch) bool {
	for span := range s.Spans(patch.At-nearStruck, patch.At+patch.Delete+nearStruck) {
		if vocab.MayChangeMeaning(span.Look) {
			return true
		}
	}
	return false
}

func replacesOnlyRaised(s *sheet.Sheet, patch text.Patch) bool {
	for span := range s.Spans(patch.At, patch.At+patch.Delete) {
		if !vocab.IsRaised(span.Look) {
			return false
		}
	}
	return patch.Delete > 0
}

// struckBeside gives the offsets of the struck words that lie among some characters, or near them in their lines.
func struckBeside(s *sheet.Sheet, from, to int) (offsets []int) {
	if from == to && (from == 0 || s.Text(from-1, from) == "\n") { // The line may only have followed one that has gone.
		return nil
	}
	first, last := s.ParagraphAt(from), s.ParagraphAt(max(from, to-1))
	for span := range s.Spans(max(first.From, from-nearStruck), min(last.To, to+nearStruck)) {
		if vocab.IsStruck(span.Look) && strings.TrimSpace(s.Text(span.From, span.To)) != "" {
			offsets = append(offsets, span.From)
		}
	}
	return offsets
}

// raised is some raised or lowered words, and the rest of any figure that they lie in.
type raised struct{ head, words, tail string }

func (r raised) isInFigure() bool { return r.head != "" || r.tail != "" }

// raisedAt gives those that touch some characters, each with its offset.
func raisedAt(s *sheet.Sheet, from, to int) map[raised]int {
	var stretches []sheet.Span
	for span := range s.Spans(from-figure.Longest, to+figure.Longest) {
		if last := len(stretches) - 1; !vocab.IsRaised(span.Look) {
			continue
		} else if last >= 0 && stretches[last].To == span.From {
			stretches[last].To = span.To
		} else {
			stretches = append(stretches, span)
		}
	}
	all := map[raised]int{}
	for _, x := range stretches {
		r := raised{words: strings.TrimSpace(s.Text(x.From, x.To))}
		r.head, r.tail = figure.CutIn(s.Text, x.From, x.To, r.words)
		if r.words != "" && x.From-utf8.RuneCountInString(r.head) <= to && from <= x.To+utf8.RuneCountInString(r.tail) {
			all[r] = x.From
		}
	}
	return all
}
