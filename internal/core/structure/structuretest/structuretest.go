// Package structuretest drives a document's structure on real texts, for tests.
package structuretest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Sites is one document at three sites, which hear of each other's edits only when they are told to.
type Sites struct {
	Docs  [mesh.Sites]*text.Doc
	logs  [mesh.Sites][]*text.Edit
	edits int
}

// Start gives every site a text with some pins.
func Start(content string, pins []text.Pin) *Sites {
	s := &Sites{Docs: [mesh.Sites]*text.Doc{text.New(), text.New(), text.New()}}
	s.Apply(0, structure.Edit{Patches: []text.Patch{{Insert: content}}, Pins: pins})
	s.Sync()
	return s
}

// Open reads a site's newest version.
func (s *Sites) Open(site mesh.Site) *structure.Document {
	return structure.Open(structure.At(s.Docs[site].Freeze(), s.Docs[site].Version()))
}

// Text is a site's newest text.
func (s *Sites) Text(site mesh.Site) string {
	return s.Docs[site].Slice(s.Docs[site].Version(), 0, 1<<30)
}

// Apply makes an edit of a site's newest version.
func (s *Sites) Apply(site mesh.Site, e structure.Edit) {
	s.Merge(site, text.Edit{Base: s.Docs[site].Version(), Patches: e.Patches, Pins: e.Pins, Unpins: e.Unpins})
}

// Merge makes an edit of the version that it names.
func (s *Sites) Merge(site mesh.Site, e text.Edit) {
	s.edits++
	d, edit := s.Docs[site], &e
	e.Site, e.Seen, e.Key, e.Author = site, d.Version(), uint64(text.PinIDOf(uint64(s.edits), 0)), text.Author{Name: fmt.Sprint("author", site)}
	structure.Complete(structure.Live(d, e.Base), edit)
	if d.Apply(edit).Rejected {
		panic(fmt.Sprintf("an edit does not fit: %+v", e))
	}
	s.logs[site] = append(s.logs[site], edit)
}

// Patch makes a plain edit.
func (s *Sites) Patch(site mesh.Site, at, deleted int, inserted string) {
	s.Apply(site, structure.Edit{Patches: []text.Patch{{At: at, Delete: deleted, Insert: inserted}}})
}

// Request plans and makes an edit with operations.
func (s *Sites) Request(site mesh.Site, patches []text.Patch, operations ...structure.Operation) error {
	edit, err := s.Open(site).Plan(structure.Request{ID: fmt.Sprint("test:", s.edits), Patches: patches, Operations: operations})
	if err == nil {
		s.Apply(site, edit)
	}
	return err
}

// deliver gives a site the next edit of another, if it can apply that yet.
func (s *Sites) deliver(to, from mesh.Site) bool {
	has := s.Docs[to].Version()
	if int(has[from]) == len(s.logs[from]) || !has.Includes(s.logs[from][has[from]].Seen) {
		return false
	}
	s.Docs[to].Apply(s.logs[from][has[from]])
	return true
}

// Sync gives every site every edit, each in an order of its own.
func (s *Sites) Sync() {
	for to := range mesh.Site(mesh.Sites) {
		for s.deliver(to, (to+1)%mesh.Sites) || s.deliver(to, (to+2)%mesh.Sites) {
		}
	}
}

// Age has the sites agree, then purges one site's text, and replaces another's with a copy made from its snapshot.
func (s *Sites) Age(purged, copied mesh.Site) {
	s.Sync()
	s.Docs[purged].Settle(s.Docs[purged].Version())
	for s.Docs[purged].Tidy() {
	}
	var err error
	s.Docs[copied], err = text.Decode(s.Docs[copied].Freeze().Encode())
	if err != nil {
		panic(err)
	}
}

// Storm makes so many random edits of every sort, at random sites, which hear of each other late. They agree at its end.
func (s *Sites) Storm(r *rand.Rand, edits int) {
	site := func() mesh.Site { return mesh.Site(r.IntN(mesh.Sites)) }
	for range edits {
		s.randomEdit(r, site())
		s.deliver(site(), site())
		if r.IntN(40) == 0 {
			s.Age(site(), site())
		}
	}
	s.Sync()
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// randomEdit ignores refusals, since it does not look where it edits.
func (s *Sites) randomEdit(r *rand.Rand, site mesh.Site) {
	d := s.Open(site)
	length := d.Text().Len()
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
		set := pick(r, structure.Look{"bold": true}, structure.Look{"bold": nil}, structure.Look{"italic": false, "size": 9.5}, structure.Look{"font": "Arial", "color": "AA0000"})
		_ = s.Request(site, nil, structure.Operation{Op: "format", From: from, To: to, Set: set, Clear: r.IntN(8) == 0})
	case 6:
		set := pick(r, structure.Look{"list": "legal", "level": float64(r.IntN(3))}, structure.Look{"list": "none"}, structure.Look{"style": "Heading2"},
			structure.Look{"align": "center", "indent": 18.0, "first_line": -9.0, "before": 3.0})
		_ = s.Request(site, nil, structure.Operation{Op: "paragraph", From: from, To: to, Set: set, Clear: r.IntN(8) == 0})
	case 7:
		if r.IntN(3) == 0 {
			_ = s.Request(site, []text.Patch{{At: from, Insert: "\na\nb\nc\nd\n"}}, structure.Operation{Op: "make_table", From: from + 1, To: from + 9, Columns: 2})
		}
	default:
		cells := slices.DeleteFunc(slices.Clone(d.Paragraphs()), func(p structure.Paragraph) bool { return len(p.Path()) == 0 })
		if len(cells) > 0 {
			op := pick(r, "insert_row", "insert_row", "insert_column", "insert_column", "delete_row", "delete_column", "merge_cells")
			_ = s.Request(site, nil, structure.Operation{Op: op, At: pick(r, cells...).From, After: r.IntN(2) == 0})
		}
	}
}
