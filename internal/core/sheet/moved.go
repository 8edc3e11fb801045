package sheet

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A part that moves some words has a copy of them as its base had them. Whatever others have given those words by the time that it is done must move too.

// A movedLine is a line, or an end of one, that a plan deletes and writes again.
type movedLine struct {
	from int
	runs []text.Run // as the base had them
}

// linesAt yields each line of some words that begin at an offset, with its \n.
func linesAt(at int, words string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for line := range strings.Lines(words) {
			if !yield(at, line) {
				return
			}
			at += utf8.RuneCountInString(line)
		}
	}
}

// bare leaves out the \n, which changes sides when a line moves to the text's end.
func bare(line string) string { return strings.TrimSuffix(line, "\n") }

// noteMoved is given one change for each patch.
func (p *Plan) noteMoved(changes []*partBuilder) {
	isWritten := map[string]bool{}
	for _, c := range changes {
		for line := range strings.Lines(c.patches[0].Insert) {
			isWritten[bare(line)] = line != "\n"
		}
	}
	for _, c := range changes {
		if patch := c.patches[0]; len(isWritten) > 0 {
			for at, line := range linesAt(patch.At, p.Base().Text(patch.At, patch.At+patch.Delete)) {
				if isWritten[bare(line)] {
					c.moved = append(c.moved, movedLine{at, slices.Collect(p.Base().source.Runs(at, at+utf8.RuneCountInString(line)))})
				}
			}
		}
	}
}

// gains are what a movedLine has been given since. Their offsets count from its start.
type gains struct {
	repainted []repainting
	objects   []Object
}

// gainsOf gives those of some parts' lines, by their words. It is for before the parts are done.
func (p *Plan) gainsOf(parts []Part, effects []effect) map[string][]gains {
	all := map[string][]gains{}
	for i, part := range parts {
		for _, line := range effects[i].moved {
			var g gains
			start, length := part.From+line.from, 0
			for _, was := range line.runs {
				for is := range p.draft.Runs(start+length, start+length+was.Length) {
					if is.Look != was.Look {
						g.repainted = append(g.repainted, repainting{length, length + is.Length, was.Look, is.Look})
					}
					length += is.Length
				}
			}
			for _, o := range p.ObjectsOn(start, start+length) {
				o.At -= start
				g.objects = append(g.objects, o)
			}
			words := bare(p.Text(start, start+length))
			all[words] = append(all[words], g)
		}
	}
	return all
}

// giveGains is for the words that a patch has written at an offset. It uses up those that it gives, and leaves the objects that are as the parts found them.
func (p *Plan) giveGains(all map[string][]gains, at int, written string, isPlanned map[ID]bool) {
	for start, line := range linesAt(at, written) {
		queue, length := all[bare(line)], utf8.RuneCountInString(line)
		if len(queue) == 0 {
			continue
		}
		all[bare(line)] = queue[1:]
		for _, x := range queue[0].repainted {
			if x.to = min(x.to, length); x.from < x.to {
				p.redoPaint(start, x)
			}
		}
		for _, o := range queue[0].objects {
			if o.Char() < length && !isPlanned[o.ID] {
				o.At += start
				p.SetPlace(o.ID, o.Place)
			}
		}
	}
}

// HasRepaintedMoved reports whether any words that some parts would move have other looks than on those parts' base. Their ranges are as for Redo.
func (p *Plan) HasRepaintedMoved(parts []Part) bool {
	effects := make([]effect, len(parts))
	for i, part := range parts {
		effects[i] = decodeEffect(part.Effect)
	}
	for _, lines := range p.gainsOf(parts, effects) {
		if slices.ContainsFunc(lines, func(g gains) bool { return len(g.repainted) > 0 }) {
			return true
		}
	}
	return false
}
