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

// A lineCopy is a movedLine where it is, or a line that a part writes.
type lineCopy struct {
	at, length           int
	words, before, after string // its own, and those of the lines that move with it
	mark                 Mark

	// What a movedLine has been given since. The offsets count from its start.
	repainted []repainting
	objects   []Object

	written *lineCopy // for a movedLine, once it is known
	isTaken bool
}

func appendCopy(all []*lineCopy, line *lineCopy) []*lineCopy {
	if n := len(all) - 1; n >= 0 && all[n].at+all[n].length == line.at {
		all[n].after, line.before = line.words, all[n].words
	}
	return append(all, line)
}

// movedBy is for before some parts are done.
func (p *Plan) movedBy(parts []Part, effects []effect) (moved []*lineCopy) {
	for i, part := range parts {
		for _, line := range effects[i].moved {
			c := &lineCopy{at: part.From + line.from}
			for _, was := range line.runs {
				for is := range p.draft.Runs(c.at+c.length, c.at+c.length+was.Length) {
					if is.Look != was.Look {
						c.repainted = append(c.repainted, repainting{c.length, c.length + is.Length, was.Look, is.Look})
					}
					c.length += is.Length
				}
				c.mark, _ = splitMark(was.Look)
			}
			for _, o := range p.ObjectsOn(c.at, c.at+c.length) {
				o.At -= c.at
				c.objects = append(c.objects, o)
			}
			c.words = bare(p.Text(c.at, c.at+c.length))
			moved = appendCopy(moved, c)
		}
	}
	return moved
}

// appendWritten adds the lines that a patch has written at an offset.
func (p *Plan) appendWritten(all []*lineCopy, at int, words string) []*lineCopy {
	for start, line := range linesAt(at, words) {
		c := &lineCopy{at: start, length: utf8.RuneCountInString(line), words: bare(line)}
		c.mark, _ = splitMark(p.storedLook(start + c.length - 1))
		all = appendCopy(all, c)
	}
	return all
}

// pairCopies tells lines that read alike apart by their paragraphs' IDs, or else by their neighbours.
func pairCopies(moved, written []*lineCopy) {
	for _, contextOf := range []func(*lineCopy) string{
		func(c *lineCopy) string { return string(c.mark.ID()) },
		func(c *lineCopy) string { return c.before + "\n" + c.after },
		func(c *lineCopy) string { return c.before },
		func(c *lineCopy) string { return c.after },
		func(c *lineCopy) string { return c.words },
	} {
		waiting := map[[2]string][]*lineCopy{}
		for _, c := range written {
			if key := [2]string{c.words, contextOf(c)}; !c.isTaken && key[1] != "" {
				waiting[key] = append(waiting[key], c)
			}
		}
		for _, c := range moved {
			if key := [2]string{c.words, contextOf(c)}; c.written == nil && len(waiting[key]) > 0 {
				c.written, waiting[key] = waiting[key][0], waiting[key][1:]
				c.written.isTaken = true
			}
		}
	}
}

// giveGains leaves the objects that are as the parts found them, since those have been placed.
func (p *Plan) giveGains(moved, written []*lineCopy, isPlanned map[ID]bool) {
	pairCopies(moved, written)
	for _, c := range moved {
		if c.written == nil {
			continue
		}
		for _, x := range c.repainted {
			if x.to = min(x.to, c.written.length); x.from < x.to {
				p.redoPaint(c.written.at, x)
			}
		}
		for _, o := range c.objects {
			if o.Char() < c.written.length && !isPlanned[o.ID] {
				o.At += c.written.at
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
	return slices.ContainsFunc(p.movedBy(parts, effects), func(c *lineCopy) bool { return len(c.repainted) > 0 })
}
