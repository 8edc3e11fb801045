package docx

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// sites edits one document at three sites as a node would.
type sites struct {
	*sheettest.Sites
	edits *uint64
}

// start gives every site a first edit, just as it is.
func start(first text.Edit) sites {
	s := sites{&sheettest.Sites{Docs: [mesh.Sites]*text.Doc{text.New(), text.New(), text.New()}}, new(uint64)}
	s.log(0, first)
	s.Sync()
	return s
}

func (s sites) version(site mesh.Site, at mesh.Vector) *stored.Version {
	return stored.At(s.Docs[site].Freeze(), at)
}

// Open reads a site's newest version.
func (s sites) Open(site mesh.Site) *read.Document {
	return read.Open(s.version(site, s.Docs[site].Version()).Sheet())
}

func (s sites) Text(site mesh.Site) string {
	return s.Docs[site].Slice(s.Docs[site].Version(), 0, 1<<30)
}

func (s sites) nextKey() uint64 { return uint64(text.PinIDOf(*s.edits+1, 0)) }

func (s sites) log(site mesh.Site, e text.Edit) {
	e.Site, e.Seen, e.Key, e.Author = site, s.Docs[site].Version(), s.nextKey(), text.Author{Name: fmt.Sprint("author", site)}
	*s.edits++
	s.Add(&e)
}

// convert is what a site does before its first edit of a document of an older format.
func (s sites) convert(site mesh.Site) {
	if d := s.Docs[site]; s.version(site, d.Version()).IsOfFormat11() {
		conversion := stored.Conversion(d.Freeze(), site, s.nextKey())
		conversion.Base = d.Version()
		s.log(site, *conversion)
	}
}

// Merge logs a decision, with what its suggestion does to the sheet.
func (s sites) Merge(site mesh.Site, decision review.Decision) {
	e := decision.Edit
	if decision.Accepts != nil {
		v := s.version(site, e.Base)
		v.Emit(decision.Accepts.Plan(v.Sheet(), s.nextKey()), text.Editing, &e)
		e.Patches = decision.Patches
	}
	s.log(site, e)
}

// Plan makes an edit of a site's newest version, unless its steps fail.
func (s sites) Plan(site mesh.Site, e text.Edit, steps func(*sheet.Plan) error) error {
	s.convert(site)
	e.Base = s.Docs[site].Version()
	v := s.version(site, e.Base)
	p := v.Plan(fmt.Sprint("test:", *s.edits), s.nextKey())
	err := steps(p)
	if err == nil {
		v.Emit(p, text.Editing, &e)
		s.log(site, e)
	}
	return err
}

// Apply makes an edit whose patches follow the rule for plain ones.
func (s sites) Apply(site mesh.Site, e text.Edit) {
	_ = s.Plan(site, e, func(p *sheet.Plan) error {
		rewrite.Apply(p, e.Patches)
		return nil
	})
}

func (s sites) Patch(site mesh.Site, at, deleted int, inserted string) {
	s.Apply(site, text.Edit{Patches: []text.Patch{{At: at, Delete: deleted, Insert: inserted}}})
}

// Request makes an edit of a client that sees structure.
func (s sites) Request(site mesh.Site, patches []text.Patch, operations ...operation.Operation) error {
	request := operation.Request{Operations: operations}
	for _, p := range patches {
		request.Patches = append(request.Patches, operation.Patch{At: p.At, Delete: p.Delete, Insert: p.Insert})
	}
	return s.Plan(site, text.Edit{}, func(p *sheet.Plan) error {
		_, err := operation.Apply(p, request)
		return err
	})
}

// Age has the sites agree, then purges one site's text, and replaces another's with a copy made from its image.
func (s sites) Age(purged, copied mesh.Site) {
	s.Sync()
	s.Docs[purged].Settle(s.Docs[purged].Version())
	for s.Docs[purged].Tidy() {
	}
	s.Restart(copied)
}

// Storm makes so many random edits of every sort, at random sites, which hear of each other late. They agree at its end.
func (s sites) Storm(r *rand.Rand, edits int) {
	site := func() mesh.Site { return mesh.Site(r.IntN(mesh.Sites)) }
	for range edits {
		s.randomEdit(r, site())
		s.Deliver(site(), site())
		if r.IntN(40) == 0 {
			s.Age(site(), site())
		}
	}
	s.Sync()
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// randomEdit ignores refusals, since it does not look where it edits.
func (s sites) randomEdit(r *rand.Rand, site mesh.Site) { s.randomEditWith(r, site, true) }

func (s sites) randomEditWith(r *rand.Rand, site mesh.Site, nestedTables bool) {
	d := s.Open(site)
	length := d.Sheet.Len()
	from := r.IntN(length + 1)
	to := min(length, from+pick(r, 0, 1, 3, 10, 60))
	words := pick(r, "", "x", "new words", "\n", "é😀\n<&>\tand\vmore")
	switch r.IntN(10) {
	case 0, 1:
		s.Patch(site, from, to-from, words)
	case 2: // a join
		if end := d.Paragraphs()[d.IndexAt(from)].To; end < length {
			s.Patch(site, end, 1, "")
		}
	case 3:
		_ = s.Request(site, []text.Patch{{At: from, Delete: to - from, Insert: words}})
	case 4, 5:
		set := pick(r, property.Look{"bold": true}, property.Look{"bold": nil}, property.Look{"italic": false, "size": 9.5}, property.Look{"font": "Arial", "color": "AA0000"})
		_ = s.Request(site, nil, operation.Operation{Op: "format", From: from, To: to, Set: set, Clear: r.IntN(8) == 0})
	case 6:
		set := pick(r, property.Look{"list": "legal", "level": float64(r.IntN(3))}, property.Look{"list": "none"}, property.Look{"style": "Heading2"},
			property.Look{"align": "center", "indent": 18.0, "first_line": -9.0, "before": 3.0})
		_ = s.Request(site, nil, operation.Operation{Op: "paragraph", From: from, To: to, Set: set, Clear: r.IntN(8) == 0})
	case 7:
		if r.IntN(3) == 0 && (nestedTables || len(writing.CellOf(d.ParagraphAt(from))) == 0) {
			_ = s.Request(site, []text.Patch{{At: from, Insert: "\na\nb\nc\nd\n"}}, operation.Operation{Op: "make_table", From: from + 1, To: from + 9, Columns: 2})
		}
	default:
		cells := slices.DeleteFunc(slices.Clone(d.Paragraphs()), func(p sheet.Paragraph) bool { return len(writing.CellOf(p)) == 0 })
		if len(cells) > 0 {
			op := pick(r, "insert_row", "insert_row", "insert_column", "insert_column", "delete_row", "delete_column", "merge_cells")
			_ = s.Request(site, nil, operation.Operation{Op: op, At: pick(r, cells...).From, After: r.IntN(2) == 0})
		}
	}
}
