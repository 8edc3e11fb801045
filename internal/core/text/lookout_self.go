package text

import (
	"iter"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A patch by a lookout's own author is a rival only if both replace a same character (footprint_self.go). The lookout's characters are those in its span
// that its base has. But a settled character no longer says which versions have it, so each survey notes the others before they settle.

// Replacements says of each of an edit's patches whether it replaces characters, alone or with those that it touches.
func Replacements(patches []Patch) (replacing []bool) {
	for rest := patches; len(rest) > 0; {
		var joined Patch
		joined, rest = new(Edit).firstWithFootprint(rest)
		for _, p := range patches[len(replacing) : len(patches)-len(rest)] {
			replacing = append(replacing, p.Delete > 0 && joined.Insert != "")
		}
	}
	return replacing
}

// strangers are the characters in a lookout's span that are not its own.
type strangers struct {
	at   mesh.Vector // zero if neither of the last two surveys found any
	runs []charRun   // in order, counted from the span's start in the text at that version
}

type charRun struct{ from, to int }

func (s *strangers) write(w *wire.Writer) {
	w.Vector(s.at)
	w.Count(len(s.runs))
	for _, run := range s.runs {
		w.Count(run.from)
		w.Count(run.to)
	}
}

func readStrangers(r *wire.Reader) strangers {
	s := strangers{at: r.Vector()}
	for range r.Count() {
		s.runs = append(s.runs, charRun{readOffset(r), readOffset(r)})
	}
	return s
}

// watchedRun is part of a segment, counted among the characters that its leaf stores.
type watchedRun struct {
	charRun
	leaf    int
	segment *segment
	body    []byte
	isOwn   bool
}

// segmentsIn yields all that is stored in a span.
func (s *survey) segmentsIn(span interval) iter.Seq[watchedRun] {
	return func(yield func(watchedRun) bool) {
		for i := span.from.leaf(); i <= span.to.leaf(); i++ {
			l, char := s.passed[i], 0
			first := firstCharAfter(max(span.from, pointOf(i, startSlot)).slot())
			end := firstCharAfter(min(span.to, pointOf(i, slotOf(l.stored, leftSide))).slot())
			for seg, body := range l.all() {
				run := charRun{max(char, first), min(char+seg.length(), end)}
				if run.from < run.to && !yield(watchedRun{charRun: run, leaf: i, segment: seg, body: body}) {
					return
				}
				if char += seg.length(); char >= end {
					break
				}
			}
		}
	}
}

// runsOf yields all that is stored in a lookout's span, and says which of it is the lookout's own.
func (s *survey) runsOf(w *watch) iter.Seq[watchedRun] {
	return func(yield func(watchedRun) bool) {
		base, noted := versionSetOf(w.base.Join(s.swept).Join(w.strangers.at)), versionSetOf(w.strangers.at)
		ahead, offset := w.strangers.runs, 0
		for run := range s.segmentsIn(w.interval) {
			isInBase, isCounted := s.shows(&base, run), len(ahead) > 0 && s.shows(&noted, run)
			for end := run.to; run.from < end; run.from = run.to {
				run.to, run.isOwn = end, isInBase
				if isCounted && len(ahead) > 0 {
					next := ahead[0].from
					if next <= offset {
						next, run.isOwn = ahead[0].to, false
					}
					run.to = min(end, run.from+next-offset)
					if offset += run.to - run.from; offset == ahead[0].to {
						ahead = ahead[1:]
					}
				}
				if !yield(run) {
					return
				}
			}
		}
	}
}

func (s *survey) shows(v *versionSet, run watchedRun) bool {
	return s.lengthAt(v, s.passed[run.leaf].dots, run.segment, run.body) > 0
}

// strangersAt is for the version that is about to be swept. It also returns the work done.
func (s *survey) strangersAt(target *versionSet, w *watch) (found strangers, work int) {
	if isUntouched := len(*w.near)+len(w.strangers.runs) == 0; isUntouched || !w.Replaces {
		return found, 0
	}
	if len(w.strangers.runs) > 0 {
		found.at = target.vector // Those that have been deleted are still stored until the sweep comes to their leaves.
	}
	offset := 0
	for run := range s.runsOf(w) {
		if work++; !s.shows(target, run) {
			continue
		}
		from := offset
		offset += run.to - run.from
		switch last := len(found.runs) - 1; {
		case run.isOwn:
		case last >= 0 && found.runs[last].to == from:
			found.runs[last].to = offset
		default:
			found = strangers{target.vector, append(found.runs, charRun{from, offset})}
		}
	}
	return found, work
}

// replacesSame reports whether a patch and a lookout both replace some character. The patch must have a footprint.
func (s *survey) replacesSame(p *sighted, w *watch) bool {
	if !w.Replaces || !s.patches.record(p.patch).has(replaces) {
		return false
	}
	if w.deleted == nil {
		w.deleted = s.deletionsOf(w)
	}
	isInSpan := func(chars interval) bool { return p.from < chars.to && chars.from < p.to }
	copies := s.patches.copiesOf(p.patch)
	return slices.ContainsFunc(copies[:], func(d dot) bool { return slices.ContainsFunc(w.deleted[d], isInSpan) })
}

// deletionsOf says which edits have deleted which of a lookout's own characters. It reads what meetOwn does.
func (s *survey) deletionsOf(w *watch) map[dot][]interval {
	deleted := map[dot][]interval{}
	for run := range s.runsOf(w) {
		if !run.isOwn || run.segment.newest() > 0 {
			continue
		}
		add := func(d dot, from, to int) {
			if d != never && from < to {
				deleted[d] = append(deleted[d], interval{pointOf(run.leaf, slotOf(from, leftSide)), pointOf(run.leaf, slotOf(to-1, rightSide))})
			}
		}
		l := s.passed[run.leaf]
		for _, d := range l.dots.deletions(run.segment, run.body) {
			add(d, run.from, run.to)
		}
		for m := range l.footprints.of(s.patches.first(), s.patches.end(), func(m footprint) bool { return m.is(exact) }) {
			add(s.patches.record(m.patch()).dot, max(run.from, firstCharAfter(m.from)), min(run.to, firstCharAfter(m.to)))
		}
	}
	return deleted
}
