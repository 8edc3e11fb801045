package rewrite

import (
	"slices"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A new line is like the one beside which it was written. Beside a heading, that would make a heading of each.

// shapeClauses goes through the stretches of lines that have no old words.
func (c *change) shapeClauses(p *sheet.Plan) {
	var o outline
	for _, r := range c.regions {
		for i := r.new.from; i < r.new.to; i++ {
			added, worded := bounds{i, i}, []int(nil)
			for ; i < r.new.to && c.isAdded(i); i++ {
				if added.to++; c.new.hasWords(c.new.lines[i].tokens) {
					worded = append(worded, i)
				}
			}
			if len(worded) == 0 {
				continue
			}
			if o.Plan == nil {
				o = outline{p, read.Open(p.Base())}
			}
			from, to := c.new.start(added.from), c.new.end(added.to-1).at
			if added.from > r.new.from && o.continueHeading(from, to) {
				continue
			}
			if len(worded) > 1 {
				o.beginClause(from, to, c.new.start(worded[0]))
			}
		}
	}
}

func (c *change) isAdded(i int) bool {
	l := c.new.lines[i]
	isHeir := l.parent != none && c.old.lines[l.parent].heir == i
	isOld := func(t token) bool { return t.kind == word && t.twin != none }
	return !isHeir && !slices.ContainsFunc(c.new.tokensOf(i), isOld) && !isInTable(c.old.lines[l.holder].mark)
}

// An outline is a plan whose headings are known by their properties, and never by their words.
type outline struct {
	*sheet.Plan
	styles *read.Document
}

// continueHeading reports whether the new lines from one offset to another lie between a heading and its body. They are then like that body.
// What follows an item of a list is another item, as in Word.
func (o outline) continueHeading(from, to int) bool {
	heading := o.ParagraphAt(from - 1)
	if o.rankOf(heading) >= firstInList {
		return false
	}
	b, found := o.bodyOf(heading, to+1)
	if found {
		o.SetLook(from, to+1, b.look)
		for _, line := range slices.Collect(o.Paragraphs(from, to)) {
			o.SetParagraph(line.From, o.Copy(b.markFor(line)))
		}
	}
	return found
}

// beginClause is for several new lines. If a heading with a body follows, they may be a clause, or the end of the one before, and so are listed.
// Only the first that has words can be such a heading.
func (o outline) beginClause(from, to, first int) {
	if to >= o.Len() {
		return
	}
	heading := o.ParagraphAt(to + 1)
	rank := o.rankOf(heading)
	isAmongItems := rank >= firstInList && from > 0 && o.rankOf(o.ParagraphAt(from-1)) == rank
	if rank == unranked || isAmongItems || isInTable(heading.Mark) {
		return
	}
	b, found := o.bodyOf(heading, heading.To+1)
	if !found {
		return
	}
	for _, line := range slices.Collect(o.Paragraphs(from, to)) {
		if line.From != first && o.rankOf(line) == rank {
			o.SetLook(line.From, line.To+1, b.look)
			line.Mark = b.markFor(line)
		}
		o.SetParagraph(line.From, o.Copy(with(line.Mark, vocab.DoubtKey, vocab.NewLines+o.Edit())))
	}
}

// A paragraph ranks by its outline level, or below all of those by its level in a list.
const (
	firstInList = property.MaxLevels + 1
	unranked    = firstInList + property.MaxLevels
)

func (o outline) rankOf(line sheet.Paragraph) int {
	props := line.Props()
	if level, _ := strconv.Atoi(o.styles.Effective(props, "outline")); level > 0 {
		return level
	}
	if o.styles.Catalog.List(o.styles.Effective(props, "list")) == nil {
		return unranked
	}
	level, _ := strconv.Atoi(o.styles.Effective(props, "level"))
	return firstInList + level
}

// A body is what the text under a heading is like.
type body struct {
	props sheet.Props
	look  text.Look
}

// bodyOf reads on from an offset, down through a heading's first subheadings, to their text. If they have none, the first of them is the text:
// many contracts write their clauses in the styles of headings. It finds nothing if nothing lies under the heading.
func (o outline) bodyOf(heading sheet.Paragraph, from int) (b body, found bool) {
	if from >= o.Len() {
		return b, false
	}
	above := o.rankOf(heading)
	for line := range o.Paragraphs(from, o.Len()) {
		if isInTable(line.Mark) {
			return b, found || above < firstInList
		}
		if line.From == line.To {
			continue
		}
		rank := o.rankOf(line)
		if rank <= above {
			break
		}
		if !found || rank == unranked {
			// Its look is what Enter at its end would give.
			b, found = body{line.Props().With(vocab.DoubtKey, ""), vocab.Formatting(o.LookAt(line.To - 1))}, true
		}
		if above = rank; rank >= firstInList {
			break
		}
	}
	return b, found
}

// markFor has no ID yet.
func (b body) markFor(line sheet.Paragraph) sheet.Mark {
	return sheet.NewMark("", b.props.With(vocab.PathKey, pathOf(line.Mark)))
}
