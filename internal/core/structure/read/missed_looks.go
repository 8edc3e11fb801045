package read

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Where one site has both some formatting and some patches of one base, it needs no rival values to tell what the patches missed.
// Only that can tell of a plain edit, which writes no register, or of a line that has no ID.

// FormattedBy gives the characters that some paints format.
func FormattedBy(paints []text.Paint) (spans []sheet.Span) {
	for _, paint := range paints {
		if paint.Reaches && paint.Key >= sheet.FirstKey {
			spans = append(spans, sheet.Span{From: paint.From, To: paint.To})
		}
	}
	return spans
}

// mostCompared bounds the stretches of formatting that are compared with patches, and the searches of all that those wrote.
const mostCompared = 1000

// NoteMissed adds a register for each line whose formatted words some patches deleted and wrote again, or that they parted from its first style.
func NoteMissed(values map[string]string, base *sheet.Sheet, formatted []sheet.Span, marks []sheet.FirstMark, patches []text.Patch) {
	if len(patches) == 0 {
		return
	}
	r := rewriting{base: base, patches: patches, values: values}
	for _, span := range formatted[:min(len(formatted), mostCompared)] {
		r.checkWords(span)
	}
	for _, mark := range marks {
		if mark.IsStyled {
			r.checkEnd(mark)
			r.checkSplit(mark)
		}
	}
}

// NoteCutLines adds a register for each formatted line that some patches took away whole, as a move does.
func NoteCutLines(values map[string]string, base *sheet.Sheet, formatted []sheet.Span, patches []text.Patch) {
	r := rewriting{base: base, patches: patches, values: values}
	for _, span := range formatted {
		for _, p := range r.among(span.From, span.To) {
			from := max(span.From, p.At)
			if line := base.ParagraphAt(from); p.Insert == "" && p.At <= line.From && line.To < p.At+p.Delete && line.From < line.To {
				r.note(line, base.Text(from, min(span.To, line.To)))
			}
		}
	}
}

// NoteLost adds the register for some formatted words of a base, whose formatting is known to be lost.
func NoteLost(values map[string]string, base *sheet.Sheet, at int, words string) {
	(&rewriting{base: base, values: values}).note(base.ParagraphAt(at), words)
}

// UnknownLoss gives the register for a race that could not be checked. No line has its key, so its item is loose.
func UnknownLoss() (key, value string) {
	return FormattingPrefix + "-unknown", raced + moved + extent{}.String() + "\n(place unknown: check recent formatting)"
}

// hasRaced reports whether the register with a key has an item on the list, or will once its line is back.
func hasRaced(s *sheet.Sheet, key string) bool { return racedMove(s.RivalValues(key)) != "" }

// IsListed reports whether it has one whatever becomes of its line.
func IsListed(s *sheet.Sheet, key string) bool {
	move := racedMove(s.RivalValues(key))
	return move != "" && (move[:1] == moved || extentIn(move).wording == cutWording)
}

// ForgetRaces is for a plan that restores an earlier sheet, which lacks no formatting that was lost since.
func ForgetRaces(p *sheet.Plan, then *sheet.Sheet) {
	for key, values := range p.Base().AllRivalValues(FormattingPrefix) {
		if racedMove(values) != "" && !hasRaced(then, key) {
			p.SetValue(key, "")
		}
	}
}

// sinceSign follows the extent in the value of a register that a check of races has written.
const sinceSign = " since "

// WithSince adds to such a value a version that has none of the edits that raced.
func WithSince(value string, since mesh.Vector) string {
	return strings.Replace(value, "\n", sinceSign+fmt.Sprintln(since[0], since[1], since[2]), 1)
}

// ForgetRacesSince is for a plan that takes back every edit since a version, and so all that those cost each other.
func ForgetRacesSince(p *sheet.Plan, version mesh.Vector) {
	for key := range p.Base().AllRivalValues(FormattingPrefix) {
		isLater := func(value string) bool {
			head, _, _ := strings.Cut(value, "\n")
			_, numbers, _ := strings.Cut(head, sinceSign)
			var since mesh.Vector
			_, err := fmt.Sscan(numbers, &since[0], &since[1], &since[2])
			return err == nil && since.Includes(version)
		}
		if slices.ContainsFunc(p.RivalValues(key), isLater) {
			p.SetValue(key, "")
		}
	}
}

// RecordSplits is for the plan of a plain edit, and reports whether it has changed that.
// If it splits a line that has got its first style since the base, the last part has that too, and no concurrent edit can take it away.
func RecordSplits(p *sheet.Plan) bool {
	if len(p.Base().Foreseen()) == 0 {
		return false
	}
	r := rewriting{base: p.Base(), patches: p.Patches(), values: map[string]string{}}
	for _, mark := range p.Base().Foreseen() {
		if mark.IsStyled && r.keepsEnd(mark) && p.HasHandedOn(mark) {
			line := r.base.ParagraphAt(mark.At)
			r.note(sheet.Paragraph{Mark: mark.Stored}, r.base.Text(line.From, line.To))
		}
	}
	for key, value := range r.values {
		p.SetValue(key, value)
	}
	return len(r.values) > 0
}

type rewriting struct {
	base     *sheet.Sheet
	patches  []text.Patch
	values   map[string]string
	searches int
}

func (r *rewriting) note(line sheet.Paragraph, words string) {
	quote, _ := sheet.CutRunes(words, longestMoved)
	r.values[looksKey(r.base, line)] = raced + moved + extent{}.String() + "\n" + quote
}

// among gives the patches that delete any of some characters, or insert between two of them.
func (r *rewriting) among(from, to int) []text.Patch {
	first, _ := slices.BinarySearchFunc(r.patches, from, func(p text.Patch, at int) int { return p.At + p.Delete - 1 - at })
	end, _ := slices.BinarySearchFunc(r.patches, to, func(p text.Patch, at int) int { return p.At - at })
	return r.patches[first:max(first, end)]
}

// hasAnyWordOf looks for the first and the last, either of which may be only part of a word.
func hasAnyWordOf(written, words string) bool {
	all := strings.Fields(words)
	return len(all) > 0 && (strings.Contains(written, all[0]) || strings.Contains(written, all[len(all)-1]))
}

func isInWord(c rune) bool { return unicode.IsLetter(c) || unicode.IsDigit(c) }

// areWholeWords is false of some characters that begin or end within a word.
func (r *rewriting) areWholeWords(from, to int) bool {
	isWithin := func(at int) bool {
		return at > 0 && at < r.base.Len() && strings.TrimFunc(r.base.Text(at-1, at+1), isInWord) == ""
	}
	return !isWithin(from) && !isWithin(to)
}

// WholeWords gives the words of some characters, with the rest of those in which they begin and end.
func WholeWords(s *sheet.Sheet, from, to int) []string {
	before, behind := s.Text(max(0, from-longestMoved), from), s.Text(to, to+longestMoved)
	before, behind = before[len(strings.TrimRightFunc(before, isInWord)):], behind[:len(behind)-len(strings.TrimLeftFunc(behind, isInWord))]
	return strings.Fields(before + s.Text(from, to) + behind)
}

// mayHaveMoved reports whether any patch writes the whole word in which some characters that one deleted begin, or that in which they end.
// What is written strictly inside the range that is reached does not count.
func (r *rewriting) mayHaveMoved(from, to int, reached sheet.Span) bool {
	if r.searches++; r.searches > mostCompared {
		return false
	}
	all := WholeWords(r.base, from, to)
	if len(all) == 0 {
		return false
	}
	return slices.ContainsFunc(r.patches, func(p text.Patch) bool {
		isReached := reached.From < p.At && p.At+p.Delete < reached.To
		return !isReached && (strings.Contains(p.Insert, all[0]) || strings.Contains(p.Insert, all[len(all)-1]))
	})
}

func (r *rewriting) checkWords(formatted sheet.Span) {
	for _, patch := range r.among(formatted.From, formatted.To) {
		from, to := max(formatted.From, patch.At), min(formatted.To, patch.At+patch.Delete)
		deleted := r.base.Text(from, to)
		words, isReached := strings.TrimSpace(deleted), formatted.From < from && to < formatted.To
		isInPlace := hasAnyWordOf(patch.Insert, words)
		if words == "" || isReached && (isInPlace || !strings.Contains(deleted, "\n") && !r.areWholeWords(from, to)) {
			continue
		}
		if isInPlace || r.mayHaveMoved(from, to, formatted) {
			r.note(r.base.ParagraphAt(from), words)
		}
	}
}

// checkEnd spares a line that has gone with all its words.
func (r *rewriting) checkEnd(mark sheet.FirstMark) {
	for _, patch := range r.among(mark.At, mark.At+1) {
		line := r.base.ParagraphAt(mark.At)
		if patch.At > line.From {
			r.note(line, r.base.Text(line.From, patch.At))
		} else if strings.Contains(patch.Insert, "\n") || r.mayHaveMoved(line.From, line.To, sheet.Span{}) {
			r.note(line, r.base.Text(line.From, line.To))
		}
	}
}

// keepsEnd is false of a mark that every part of a split line gets.
func (r *rewriting) keepsEnd(mark sheet.FirstMark) bool {
	return !mark.IsSpread && len(r.among(mark.At, mark.At+1)) == 0
}

// checkSplit spares a line before which others were only put.
func (r *rewriting) checkSplit(mark sheet.FirstMark) {
	if !r.keepsEnd(mark) {
		return
	}
	addsLines := func(p text.Patch) bool {
		return strings.Count(p.Insert, "\n") > strings.Count(r.base.Text(p.At, p.At+p.Delete), "\n")
	}
	if line := r.base.ParagraphAt(mark.At); slices.ContainsFunc(r.among(line.From, line.To+1), addsLines) {
		r.note(line, r.base.Text(line.From, line.To))
	}
}
