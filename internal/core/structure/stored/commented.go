package stored

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A comment is a key of its characters' looks, but plain text with comments is still plain, and must stay as cheap to edit and to search.
// Two registers tell so without a search. Neither is ever removed, so it does not matter in which order concurrent edits set them.
const (
	commentedKey  = "commented" // A comment has given plain text its first values.
	structuredKey = read.StructuredKey
)

func hasOnlyComments(s *sheet.Sheet) bool {
	if s.Value(commentedKey) == "" || s.Value(structuredKey) != "" {
		return false
	}
	_, _, isConverted := format11.MarkOf(s)
	return !isConverted
}

// Cover ties a new comment to its characters, and returns the values of the edit with a key that records it.
// It reads only the looks of those characters and of their lines' ends, even in format 11.
func Cover(f *text.Frozen, at mesh.Vector, c *review.Comment, key uint64) *text.Values {
	p := sheet.NewPlan(sheet.At(f, at), c.ID, key)
	if At(f, at).IsPlain() {
		p.SetValue(commentedKey, "1")
	} else {
		clash.NoteComment(p, c.From, c.To)
	}
	c.Tie(f, at, p)
	return p.Emit(text.Editing).Values
}

// noteStructure is for a plan that may bring the document's first.
func noteStructure(p *sheet.Plan) {
	if p.Value(structuredKey) != "" {
		return
	}
	values, withoutComments := p.Emit(text.Editing).Values, vocab.WithoutComments(p.Sheet)
	if values.IsEmpty() {
		return
	}
	hasLook := slices.ContainsFunc(values.Looks, func(run text.Run) bool { return withoutComments(run.Look) != "" })
	paintsLook := slices.ContainsFunc(values.Paints, func(paint text.Paint) bool { return withoutComments(text.Look("").With(paint.Key, "1")) != "" })
	if hasLook || paintsLook || len(values.Writes) > 0 {
		p.SetValue(structuredKey, "1")
	}
}

// NeedsPlan is false of plain patches that meet no structure, and delete none of a comment's words, nor an end of a suggestion's. It reads nothing but what they delete.
func NeedsPlan(d *text.Doc, base mesh.Vector, patches []text.Patch) bool {
	v := Live(d, base)
	if !v.IsPlain() {
		return len(patches) > 0
	}
	for _, p := range patches {
		if v.suggested != nil && v.suggested.HasPinsOn(p.At, p.At+p.Delete) {
			return true
		}
		for run := range d.Runs(base, p.At, p.At+p.Delete) {
			if run.Look != "" {
				return true
			}
		}
	}
	return false
}

// EmitAside is Emit for a plan that changes nothing that a reader sees: it has only comments' covers, and registers that nothing names yet.
// Plain text stays plain, and no revert takes the edit back.
func (v *Version) EmitAside(p *sheet.Plan, e *text.Edit) {
	if v.IsPlain() {
		p.SetValue(commentedKey, "1")
	}
	v.EmitPlain(p, text.Editing, e)
	e.Before = ""
}
