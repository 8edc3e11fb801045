package rewrite

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// followLines is the rule for an edit of over mostLines, and compares only whole lines.
// Its memory grows with the lines that it touches, which the document held anyway, and not with those that it writes.
func followLines(p *sheet.Plan, patches []text.Patch, looks []text.Look) {
	var passages []passage
	shift := 0
	for lines, own := range touchedLines(p.Sheet, patches) {
		from, to := lines[0].From, lines[len(lines)-1].To
		x := passage{old: lines, objects: p.ObjectsOn(from, to+1), start: from + shift, written: Whole(p.Sheet, from, to, own).Insert}
		passages, shift = append(passages, x), shift+utf8.RuneCountInString(x.written)-(to-from)
	}
	for i, patch := range patches {
		if strings.Contains(patch.Insert, "\n") {
			looks[i] = vocab.Formatting(looks[i])
		}
	}
	splice(p, patches, looks)
	for _, x := range passages {
		x.handOn(p)
	}
}

// A passage is some neighbouring lines of a plan's base, and what stands in their place.
type passage struct {
	old     []sheet.Paragraph
	objects []sheet.Object
	start   int
	written string
}

// A wording is that of some old lines.
type wording struct {
	lines          []int
	written, taken int // how often it is written again, and how many of those have been passed
}

// handOn gives each old line to a new one with the same words, or else to the one that replaces it in turn. Any other is like the line before it.
func (x *passage) handOn(p *sheet.Plan) {
	wordings, isWrittenAgain := map[string]*wording{}, make([]bool, len(x.old))
	for k, words := range strings.Split(p.Base().Text(x.old[0].From, x.old[len(x.old)-1].To), "\n") {
		if wordings[words] == nil {
			wordings[words] = &wording{}
		}
		wordings[words].lines = append(wordings[words].lines, k)
	}
	for words := range strings.SplitSeq(x.written, "\n") {
		if w := wordings[words]; w != nil {
			isWrittenAgain[w.lines[min(w.written, len(w.lines)-1)]] = true
			w.written++
		}
	}
	at, marked, next := x.start, x.start, 0
	markNewLines := func() { p.MarkLines(marked, at-1, x.old[max(next-1, 0)].Props().With(vocab.DoubtKey, p.Edit())) }
	for words := range strings.SplitSeq(x.written, "\n") {
		w, k, isSure := wordings[words], none, false
		if w != nil && w.taken < len(w.lines) {
			k, isSure, w.taken = w.lines[w.taken], w.written == len(w.lines), w.taken+1
			x.keepLine(p, x.old[k], at, isSure)
		} else if next < len(x.old) && !isWrittenAgain[next] {
			k, isWrittenAgain[next] = next, true
		}
		end := at + utf8.RuneCountInString(words) + 1
		if k != none {
			markNewLines()
			mark := x.old[k].Mark
			if !isSure {
				mark = with(mark, vocab.DoubtKey, p.Edit())
			}
			p.SetParagraph(at, mark)
			p.HandOn(x.old[k].To, at)
			marked, next = end, k+1
		}
		at = end
	}
	markNewLines()
}

// keepLine gives the looks and the objects of an old line to the same words at an offset.
func (x *passage) keepLine(p *sheet.Plan, line sheet.Paragraph, at int, isSure bool) {
	shift := at - line.From
	for span := range p.Base().Spans(line.From, line.To) {
		p.SetLook(span.From+shift, span.To+shift, vocab.WithoutComments(p.Base())(span.Look))
	}
	first, _ := slices.BinarySearchFunc(x.objects, line.From, func(o sheet.Object, from int) int { return o.Char() - from })
	for _, o := range x.objects[first:] {
		if o.Char() > line.To {
			break
		}
		if o.At = min(o.At+shift, p.Len()); !isSure {
			o.State, o.By = sheet.Unsure, p.Edit()
		}
		if !p.State(o.ID).IsPlaced() {
			p.SetPlace(o.ID, o.Place)
		}
	}
}
