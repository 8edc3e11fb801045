package stored

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A plain edit's author sees no formatting, so the words and lines that it writes again should have what they have now, and not what they had at its base.

// Reformatted has what the characters of a base have been given since, in order.
type Reformatted struct {
	looks     []sheet.Span // each with the look that it is to be taken to have
	formatted []sheet.Span // the same characters, each stretch with the keys that have changed in all of it
	marks     []sheet.FirstMark
	isPartial bool // some characters were not compared
}

// IsEmpty is true if no change was found. It may be nil, as for Over and Answers.
func (r *Reformatted) IsEmpty() bool { return r == nil || r.looks == nil && r.marks == nil }

// These bound what is read on a replica's loop: the runs that are compared, and the characters that are searched for a line's end.
const mostReformatted, mostSearched = 8192, 64 << 10

// ReformattedUnder looks only at the characters that some patches may write again, and at the ends of the lines that they may split.
// It returns nil if those are all known to be as they were.
func ReformattedUnder(d *text.Doc, base mesh.Vector, patches []text.Patch) *Reformatted {
	if base == d.Version() || !d.MayHaveValues() {
		return nil
	}
	if d.MayHavePins(format11.PinKinds) && !isConverted(d, base) {
		return &Reformatted{isPartial: true}
	}
	var places []sheet.Span
	left := mostSearched
	for _, p := range patches {
		end := p.At + p.Delete
		if p.Delete > 0 {
			places = append(places, sheet.Span{From: p.At, To: end})
		}
		if p.Delete > 0 && p.Insert == "" && d.Slice(base, end, end+1) == "\n" { // The words may leave their line's first style behind.
			places = append(places, sheet.Span{From: end, To: end + 1})
		}
		if strings.Contains(p.Insert, "\n") && left > 0 {
			lineEnd := endOfLine(d, base, end, end+left)
			places, left = append(places, sheet.Span{From: lineEnd, To: lineEnd + 1}), left-max(lineEnd-end, searchStep)
		}
	}
	if places == nil {
		return nil
	}
	r := compareLooks(d, since(base, d), places, func() *sheet.Sheet { return sheet.Live(d, d.Version()) })
	if left <= 0 {
		r = cmp.Or(r, new(Reformatted))
		r.isPartial = true
	}
	return r
}

// Answers reports whether a plain edit that is planned Over this leaves nothing to check of the formatting that d has.
// That is so if none has come to its words. It is also so for an agent's edit deep within one wide formatting, such as a font for
// the whole text, which would otherwise list every deletion for a minute. A person may paste from a clipboard that lacks the formatting.
func (r *Reformatted) Answers(d *text.Doc, base mesh.Vector, patches []text.Patch, isByAgent bool) bool {
	return r == nil || isByAgent && !r.isPartial && r.isWide(d, base, patches) && !mayMoveWords(d, base, patches)
}

// isWide reports whether the only change is one that the characters some pages before and behind the patches have had too.
func (r *Reformatted) isWide(d *text.Doc, base mesh.Vector, patches []text.Patch) bool {
	const reach = 5000
	last := patches[len(patches)-1]
	from, to := max(0, patches[0].At-reach), min(d.Len(base)-1, last.At+last.Delete+reach)
	ends := compareLooks(d, since(base, d), []sheet.Span{{From: from, To: from + 1}, {From: to - 1, To: to}}, func() *sheet.Sheet { return sheet.Live(d, d.Version()) })
	if ends == nil || len(ends.formatted) < 2 || len(r.marks) > 0 {
		return false
	}
	isOther := func(s sheet.Span) bool { return s.Look != ends.formatted[0].Look }
	return !slices.ContainsFunc(ends.formatted, isOther) && !slices.ContainsFunc(r.formatted, isOther)
}

// mayMoveWords is true if one patch writes a word that another deletes, or if they are too long to tell.
func mayMoveWords(d *text.Doc, base mesh.Vector, patches []text.Patch) bool {
	if len(patches) == 1 {
		return false
	}
	const several = -1
	deleters, left := map[string]int{}, mostSearched
	for i, p := range patches {
		if left -= searchStep + p.Delete + len(p.Insert); left < 0 {
			return true
		}
		for word := range strings.FieldsFuncSeq(d.Slice(base, p.At, p.At+p.Delete), isBetweenWords) {
			if other, found := deleters[word]; found && other != i {
				deleters[word] = several
			} else {
				deleters[word] = i
			}
		}
	}
	for i, p := range patches {
		for word := range strings.FieldsFuncSeq(p.Insert, isBetweenWords) {
			if deleter, found := deleters[word]; found && deleter != i {
				return true
			}
		}
	}
	return false
}

func isBetweenWords(c rune) bool { return !unicode.IsLetter(c) && !unicode.IsDigit(c) }

const searchStep = 256

// endOfLine gives up at a limit, or at the end of the text.
func endOfLine(d *text.Doc, version mesh.Vector, at, limit int) int {
	for limit = min(limit, d.Len(version)); at < limit; at += searchStep {
		if rest, _, found := strings.Cut(d.Slice(version, at, at+searchStep), "\n"); found {
			return at + text.CountRunes([]byte(rest))
		}
	}
	return limit
}

// painted is a text.Doc or a text.Frozen.
type painted interface {
	Version() mesh.Vector
	RunsAsOf(at, later mesh.Vector, from, to int) iter.Seq[text.Run]
}

// A comparison is of the looks that two versions give the characters of a base, in up to so many runs.
type comparison struct {
	base, was, is mesh.Vector
	mostRuns      int
}

func since(base mesh.Vector, d painted) comparison {
	return comparison{base, base, d.Version(), mostReformatted}
}

// compareLooks takes places in any order, which may overlap.
func compareLooks(d painted, c comparison, places []sheet.Span, openNewest func() *sheet.Sheet) *Reformatted {
	var all Reformatted
	var newest *sheet.Sheet
	compare := func(at, length int, was, is text.Look) {
		if was == is {
			return
		}
		if old, now := vocab.Formatting(was), vocab.Formatting(is); old != now {
			all.looks = append(all.looks, sheet.Span{From: at, To: at + length, Look: was[:len(was)-len(old)] + now})
			all.noteFormatted(at, at+length, old, now)
		}
		if newest == nil {
			newest = openNewest()
		}
		if mark, found := newest.FirstMarkAt(at, was, is); found {
			all.marks = append(all.marks, mark)
		}
	}
	slices.SortFunc(places, func(a, b sheet.Span) int { return a.From - b.From })
	at, left := 0, 2*c.mostRuns
	runs := func(asOf mesh.Vector, to, most int) (runs []text.Run) {
		for run := range d.RunsAsOf(c.base, asOf, at, to) {
			if runs, left = append(runs, run), left-1; len(runs) >= most {
				break
			}
		}
		return runs
	}
	for ; len(places) > 0 && left > 0; places = places[1:] {
		at = max(at, places[0].From)
		were := runs(c.was, places[0].To, left/2)
		for are := runs(c.is, places[0].To, left); len(were) > 0 && len(are) > 0; {
			length := min(were[0].Length, are[0].Length)
			compare(at, length, were[0].Look, are[0].Look)
			at, were, are = at+length, after(were, length), after(are, length)
		}
	}
	if all.isPartial = left <= 0; all.IsEmpty() && !all.isPartial {
		return nil
	}
	return &all
}

func (r *Reformatted) noteFormatted(from, to int, was, is text.Look) {
	var changes text.Look
	for key, value := range sheet.Changes(was, is) {
		changes = changes.With(key, "="+value)
	}
	if last := len(r.formatted) - 1; last >= 0 && r.formatted[last].To == from && r.formatted[last].Look == changes {
		r.formatted[last].To = to
	} else {
		r.formatted = append(r.formatted, sheet.Span{From: from, To: to, Look: changes})
	}
}

// after passes some characters of the first run.
func after(runs []text.Run, length int) []text.Run {
	if runs[0].Length -= length; runs[0].Length == 0 {
		return runs[1:]
	}
	return runs
}

func isConverted(d *text.Doc, at mesh.Vector) bool {
	_, _, found := format11.MarkOf(sheet.Live(d, at))
	return found
}

// Over gives the sheet of that base on which to plan.
func (r *Reformatted) Over(base *sheet.Sheet) *sheet.Sheet {
	if r.IsEmpty() {
		return base
	}
	return base.Relooked(func(from, _ int) []sheet.Span {
		i, _ := slices.BinarySearchFunc(r.looks, from, func(s sheet.Span, at int) int { return s.To - 1 - at })
		return r.looks[i:]
	}).Foreseeing(r.marks)
}

// missed is for an edit that states its structure, and so cannot take over what its site has merged since its base.
// It gives the registers that list the formatting which either of those would cost the other.
func (v *Version) missed(p *sheet.Plan, paints []text.Paint) map[string]string {
	f, base, values := v.frozen, v.at, map[string]string{}
	if f == nil || base == f.Version() {
		return values
	}
	v.noteMissedRewrites(values, p, read.FormattedBy(paints))
	patches := p.Patches()
	if theirs := reformatted(f, since(base, f), patches, p.Base()); theirs != nil {
		read.NoteMissed(values, p.Base(), theirs.formatted, theirs.marks, patches)
	}
	return values
}

// noteMissedRewrites reads only the lines that a plan formats, so that its own version has their items. It leaves a formatting
// of many pages to the check of races, and so words that were replaced here and written again far away.
func (v *Version) noteMissedRewrites(values map[string]string, p *sheet.Plan, own []sheet.Span) {
	const mostChars = 20_000
	marks, from, to := p.FirstMarks(), math.MaxInt, 0
	for _, s := range own {
		from, to = min(from, s.From), max(to, s.To)
	}
	for _, m := range marks {
		from, to = min(from, m.At), max(to, m.At+1)
	}
	if from >= to || to-from > mostChars {
		return
	}
	base := p.Base()
	patches := v.frozen.DiffNear(v.at, v.frozen.Version(), base.ParagraphAt(from).From, to)
	read.NoteMissed(values, base, own, marks, patches)
	read.NoteCutLines(values, base, own, patches)
}

// ReformattedBetween compares the looks that two versions give those characters of a base which some patches may
// write again. It has no bound, so it is for a job. It returns nil if they are the same.
func ReformattedBetween(f *text.Frozen, base, was, is mesh.Vector, patches []text.Patch) *Reformatted {
	return reformatted(f, comparison{base, was, is, math.MaxInt / 2}, patches, sheet.At(f, base))
}

func reformatted(f *text.Frozen, c comparison, patches []text.Patch, base *sheet.Sheet) *Reformatted {
	_, _, isConverted := format11.MarkOf(sheet.At(f, c.was))
	if !f.MayHaveValues() || f.MayHavePins(format11.PinKinds) && !isConverted {
		return nil
	}
	var places []sheet.Span
	lineEnd := -1
	for _, patch := range patches {
		end := patch.At + patch.Delete
		if patch.Delete > 0 { // The neighbours tell whether the formatting reaches the new words.
			places = append(places, sheet.Span{From: patch.At - 1, To: end + 1})
		}
		if strings.Contains(patch.Insert, "\n") && end > lineEnd {
			lineEnd = base.ParagraphAt(end).To
			places = append(places, sheet.Span{From: lineEnd, To: lineEnd + 1})
		}
	}
	return compareLooks(f, c, places, func() *sheet.Sheet { return sheet.At(f, c.is) })
}

// Stretches are the characters whose formatting has changed. Each look has the keys that have, with the new
// value after an equals sign.
func (r *Reformatted) Stretches() []sheet.Span { return r.formatted }

// Marks are those of the lines that have got their first.
func (r *Reformatted) Marks() []sheet.FirstMark { return r.marks }
