package operation

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A copier gives new IDs to what a paste has, and the document still has elsewhere.
type copier struct {
	*planner
	patches []Patch
	inUse   map[sheet.ID]bool // the ranges that have words; nil until it is needed
}

func (p *planner) newCopier(patches []Patch) *copier { return &copier{planner: p, patches: patches} }

// adapt fits a slice to the place of the characters [from, to). Its words join the ranges around that, but for comments.
func (c *copier) adapt(slice sheet.Slice, from, to int) sheet.Slice {
	before, behind := c.LookAt(from-1), c.LookAt(to)
	joined, names := vocab.WithoutComments(c.Sheet)(before), map[sheet.ID]sheet.ID{}
	nameOf := func(id sheet.ID) sheet.ID {
		name, known := names[id]
		if key := vocab.RangeKey(id); !known {
			if name = id; before.Get(key) == "" && behind.Get(key) == "" && c.isInUse(id) {
				name = c.copyContentAs(id, c.NewID)
			}
			names[id] = name
		}
		return name
	}
	slice = restyled(slice, func(look text.Look, _ bool) text.Look {
		for id, tag := range vocab.RangesIn(look) {
			if look = look.With(vocab.RangeKey(id), ""); nameOf(id) != "" {
				look = look.With(vocab.RangeKey(nameOf(id)), tag)
			}
		}
		for id, tag := range vocab.RangesIn(joined) {
			if behind.Get(vocab.RangeKey(id)) != "" {
				look = look.With(vocab.RangeKey(id), tag)
			}
		}
		return look
	})
	objects := slices.Clone(slice.Objects)
	for i, o := range objects {
		if name, isRange := names[o.ID]; isRange {
			objects[i].ID = name
		} else if c.State(o.ID).IsPlaced() {
			objects[i].ID = c.copyContentAs(o.ID, c.NewID)
		}
		if o.Side == text.Left && o.At == 0 && c.isLineStart(from) {
			objects[i].Side = text.Right
		}
	}
	slice.Objects = slices.DeleteFunc(objects, func(o sheet.Object) bool { return o.ID == "" })
	return slice
}

// isInUse also counts the range as in use from now on.
func (c *copier) isInUse(id sheet.ID) bool {
	if c.inUse == nil {
		c.inUse = map[sheet.ID]bool{}
		kept := 0
		for _, patch := range append(slices.Clone(c.patches), Patch{At: c.Base().Len()}) {
			for _, r := range vocab.Ranges(c.Base(), kept, patch.At) {
				c.inUse[r.ID] = true
			}
			kept = patch.At + patch.Delete
		}
	}
	was := c.inUse[id]
	c.inUse[id] = true
	return was
}

// copyContentAs returns nothing for what a document can have only once: a bookmark, a comment, or a marker that is an object.
func (p *planner) copyContentAs(id sheet.ID, newID func() sheet.ID) sheet.ID {
	content := p.Content(id)
	kind := content.Get(vocab.KindKey)
	if opening, _ := vocab.Parts(content); !vocab.IsShown(kind) && len(opening) == 0 {
		if kind == vocab.Field || kind == vocab.Comment {
			p.drop(kind)
		}
		return ""
	}
	name := newID()
	p.work += len(content) * workPerCopiedByte
	if p.work <= maxWork {
		p.SetContent(name, content.With(vocab.CopyKey, cmp.Or(content.Get(vocab.CopyKey), string(id))))
	}
	return name
}

// workPerCopiedByte bounds what a request's copies of contents add to the document, at a sixteenth of maxWork.
const workPerCopiedByte = 16

// pathsFor fits a paste's lines to where they are. Lines that came from one cell lie directly in the place. Rows that were put
// at the start of a row of their own table are rows of that. Any other table lies within the place. A copy has its own containers.
func (p *planner) pathsFor(x *paste, lines []sheet.Paragraph, isCopy bool) (encoded []string) {
	paths := make([][]grid.Container, len(lines))
	for i, line := range lines {
		paths[i] = vocab.PathOf(line.Props())
	}
	all := paths
	if x.first > x.from { // Its first line has joined the one that was there, but still says whether a table was copied whole.
		all = append(slices.Clip(paths), vocab.PathOf(x.Open().ParagraphAt(0).Props()))
	}
	shared, into := grid.SharedDepth(all), x.into
	table := innermost(into, grid.Table)
	areRows := x.atRow && !x.isForeign && table != grid.Container{} &&
		!slices.ContainsFunc(paths, func(path []grid.Container) bool { return len(path) <= shared || path[shared] != table })
	if areRows {
		into, shared = into[:slices.Index(into, table)+1], shared+1
	}
	names := map[grid.Container]uint64{}
	for _, path := range paths {
		own := path[shared:]
		for i, c := range own {
			if isCopy && names[c] == 0 {
				names[c] = p.newContainerID()
			}
			own[i].ID = cmp.Or(names[c], c.ID)
		}
		if isCopy {
			own = slices.DeleteFunc(own, func(c grid.Container) bool { return c.Kind == grid.BlockWrapper })
		}
		if len(into)+len(own) > longestPath || len(own) > 0 && len(into) >= grid.MaxPath && !areRows {
			own = nil
			p.dropped[droppedTable]++
		}
		encoded = append(encoded, vocab.EncodePath(slices.Concat(into, own)))
	}
	return encoded
}

// innermost is the zero Container if a path has none of a kind.
func innermost(path []grid.Container, kind grid.ContainerKind) grid.Container {
	for _, c := range slices.Backward(path) {
		if c.Kind == kind {
			return c
		}
	}
	return grid.Container{}
}
