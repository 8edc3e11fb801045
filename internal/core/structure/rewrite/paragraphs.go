package rewrite

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// findHeirs chooses, among each old line's children, the one with its earliest words. One word alone may be there by chance.
func (c *change) findHeirs() {
	for k := range c.old.lines {
		l := &c.old.lines[k]
		if len(l.children) == 0 {
			continue
		}
		l.heir = l.children[0]
		foundAny := false
		for i := l.tokens.from; i < l.tokens.to; i++ {
			t := &c.old.tokens[i]
			if t.twin == none || c.new.lines[c.new.tokens[t.twin].line].parent != k || !t.counts() && l.tokens.count() > 1 {
				continue
			}
			isBorneOut := t.isKept || c.isBorneOut(i, t.twin)
			if isBorneOut || !foundAny {
				l.heir, foundAny = c.new.tokens[t.twin].line, true
			}
			if isBorneOut {
				break
			}
		}
	}
}

// keepParagraphs gives each heir its parent's ID, and any other line a new one.
func (c *change) keepParagraphs(p *sheet.Plan) {
	for i, l := range c.new.lines {
		mark := c.old.lines[l.model].mark
		mark = with(mark, vocab.PathKey, pathOf(c.old.lines[l.holder].mark))
		if l.parent == none || c.old.lines[l.parent].heir != i {
			if mark = with(mark, vocab.DoubtKey, ""); mark != "" {
				mark = p.Copy(mark)
			}
			if isInTable(mark) && (!c.isSureOfCell(i) || l.mayBeRow) {
				mark = with(mark, vocab.DoubtKey, p.Edit())
			}
		} else if mark.ID() != "" && !c.isSureOfHeir(l.parent) {
			mark = with(mark, vocab.DoubtKey, p.Edit())
		}
		p.SetParagraph(c.new.start(i), mark)
	}
}

// keepForeseen gives each heir the ID that its parent has got since the base, and so all that has been set under that.
func (c *change) keepForeseen(p *sheet.Plan) {
	for k, l := range c.old.lines {
		if end := c.old.end(k); l.heir != none && (!end.isKept || c.new.tokens[end.twin].line != l.heir) {
			p.HandOn(end.at, c.new.start(l.heir))
		}
	}
}

func with(mark sheet.Mark, name, value string) sheet.Mark {
	return mark.WithProps(mark.Props().With(name, value))
}
