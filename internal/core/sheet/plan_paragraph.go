package sheet

import (
	"quillmesh.dev/quillmesh/internal/core/text"
)

// SetMark says which paragraph the line with an offset is. Whatever has been set under the mark's IDs holds for it.
// It goes through that line only.
func (p *Plan) SetMark(at int, mark Mark) { p.setMark(p.ParagraphAt(at), mark) }

func (p *Plan) setMark(line Paragraph, mark Mark) {
	if line.Mark == mark {
		return
	}
	p.noteUse(line.Mark, -1)
	p.noteUse(mark, 1)
	if line.To == p.Len() {
		p.draft.write(endKey, isSet+string(mark))
		return
	}
	stored, _ := splitMark(p.storedLook(line.To))
	p.repaint(Span{line.To, line.To + 1, text.Look(stored)}, text.Look(mark))
}

// SetParagraph is SetMark, but the line gets just the mark's properties, even if others have been set under its IDs.
func (p *Plan) SetParagraph(at int, mark Mark) {
	line := p.ParagraphAt(at)
	if line.Mark == mark {
		return
	}
	p.setMark(line, mark)
	for name, value := range Changes(p.current(mark).Props(), mark.Props()) {
		p.SetProperty(at, name, value)
	}
}

// MarkLines makes the whole lines from one offset to another paragraphs with some properties, and no IDs.
// However many they are, that takes one run: their other characters get the mark too, where it means nothing.
func (p *Plan) MarkLines(from, to int, props Props) {
	if from > to {
		return
	}
	var named []Paragraph
	for line := range p.Paragraphs(from, to) {
		if line.ID() != "" || line.To == p.Len() {
			named = append(named, line)
		}
	}
	for _, line := range named {
		p.setMark(line, Mark("").WithProps(props))
	}
	p.draft.paint(from, min(to+1, p.Len()), propsKey, string(props))
}

// Copy returns the mark of a new paragraph that is like another.
func (p *Plan) Copy(mark Mark) Mark { return NewMark(p.NewID(), mark.Props()) }

// SetProperty sets one for the paragraph with an offset, and for no other. An empty value removes it.
// The first call of a plan goes through the whole document.
func (p *Plan) SetProperty(at int, name, value string) {
	line := p.ParagraphAt(at)
	if line.Props().Get(name) == value {
		return
	}
	if line.ID() == "" {
		p.setMark(line, p.Copy(line.Mark))
	}
	for id := range line.IDs() {
		p.partDoubles(id)
	}
	for id := range p.ParagraphAt(at).IDs() {
		p.draft.write(propertyKey(id, name), isSet+value)
	}
}

// partDoubles is for the lines that concurrent edits have left with one ID. The first keeps it, since references name that one.
func (p *Plan) partDoubles(id ID) {
	if p.Uses(id) < 2 {
		return
	}
	var doubles []Paragraph
	for _, end := range p.endsWith(id) {
		if line := p.ParagraphAt(end); line.Has(id) {
			doubles = append(doubles, line)
		}
	}
	for _, line := range doubles[1:] {
		others := Mark(text.Look(line.Mark).With(idKeyPrefix+string(id), ""))
		if others.ID() == "" || p.current(others) != others {
			others = p.Copy(line.Mark)
		}
		p.setMark(line, others)
	}
}

// endsWith gives the ends of the lines that share an ID, and perhaps of some that no longer do.
// One pass finds those of every ID, since a request may set a property of all paragraphs.
func (p *Plan) endsWith(id ID) []int {
	if p.doubled == nil {
		p.doubled = map[ID][]int{}
		note := func(end int, mark Mark) {
			for id := range mark.IDs() {
				if p.uses[id] > 1 {
					p.doubled[id] = append(p.doubled[id], end)
				}
			}
		}
		for end, look := range lineEnds(p.draft, 0, p.Len()) {
			mark, _ := splitMark(look)
			note(end, mark)
		}
		note(p.Len(), p.storedEnd())
	}
	return p.doubled[id]
}

// usualParagraph is in characters. It only saves a map from growing.
const usualParagraph = 200

// Uses counts the paragraphs that answer to an ID. The first call of a plan goes through the whole document.
func (p *Plan) Uses(id ID) int {
	if p.uses == nil {
		p.uses = make(map[ID]int, p.Len()/usualParagraph)
		p.countUses(0, p.Len(), 1)
		p.noteUse(p.storedEnd(), 1)
	}
	return p.uses[id]
}

func (p *Plan) countUses(from, to, sign int) {
	if p.uses == nil {
		return
	}
	p.doubled = nil // Those characters are changing.
	for _, look := range lineEnds(p.draft, from, to) {
		mark, _ := splitMark(look)
		p.noteUse(mark, sign)
	}
}

func (p *Plan) noteUse(mark Mark, n int) {
	if p.uses == nil {
		return
	}
	for id := range mark.IDs() {
		uses := p.uses[id] + n
		if p.uses[id] = uses; n > 0 && uses > 1 {
			p.doubled = nil
		}
	}
}
