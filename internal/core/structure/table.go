package structure

import (
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

func encodePath(path []Container) string {
	var w wire.Writer
	for _, c := range path {
		w.Count(int(c.Kind))
		w.Uint(c.ID)
		w.Count(int(c.Def))
		w.Uint(c.Line)
	}
	return string(w)
}

// Path is the containers that hold a paragraph, outermost first.
func (p *Paragraph) Path() (path []Container) {
	encoded, _ := p.mark.changed(pathKey)
	for data := fields(encoded); data != ""; {
		path = append(path, Container{Kind: ContainerKind(data.int()), ID: data.uint(), Def: Def(data.int()), Line: data.uint()})
	}
	return path
}

// MayHaveTable reports whether a table may touch a range. It reads only the marks there.
func (d *Document) MayHaveTable(from, to int) bool {
	for pin := range d.text.Pins(min(from, d.text.Len()), d.text.Len(), text.KindsOf(kindMark)) {
		p := Paragraph{mark: decodeMark(fields(pin.Data))}
		if rowOf(p.place()) != (Container{}) {
			return true
		}
		if pin.At >= to && !pin.Dead {
			break
		}
	}
	return false
}

// treeAround covers some paragraphs, and the rest of any table that they lie in.
func (d *Document) treeAround(first, last int) *Block {
	all := d.Paragraphs()
	isHeld := func(i int) bool {
		path, _ := all[i].mark.changed(pathKey)
		return path != ""
	}
	for first > 0 && isHeld(first) {
		first--
	}
	for last < len(all)-1 && isHeld(last) {
		last++
	}
	return d.Tree(all, first, last, func(i int) bool { return all[i].From < all[i].To })
}

// Tree is grid.Tree for some of a list of paragraphs.
func (d *Document) Tree(all []Paragraph, first, last int, hasWords func(paragraph int) bool) *Block {
	return grid.Tree(first, last, func(i int) []Container { return all[i].Path() }, hasWords, d.defs.get)
}
