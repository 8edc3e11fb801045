package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

type sites struct{ *sheettest.Sites }

func start(content string) *sites {
	return &sites{sheettest.Start(func(p *sheet.Plan) { p.Append(sheet.Words(content, "")) })}
}

// importOf makes paragraphs whose words have one font each, and which each have a style. Both are numbered from 0.
func importOf(paragraphs [][]string) *sites {
	return &sites{sheettest.Start(func(p *sheet.Plan) {
		fonts := 0
		for i, words := range paragraphs {
			for _, word := range words {
				p.Append(sheet.Words(word, text.Look("").With("font", fmt.Sprint(fonts))))
				fonts++
			}
			p.Append(sheet.Words("\n", sheet.NewMark(p.NewID(), sheet.Props("").With("style", fmt.Sprint(i))).On("")))
		}
	})}
}

func (s *sites) Open(site mesh.Site) *read.Document { return read.Open(s.Sheet(site)) }

func (s *sites) Text(site mesh.Site) string { return s.Sheet(site).Text(0, s.Sheet(site).Len()) }

// Patch makes a plain edit.
func (s *sites) Patch(site mesh.Site, at, deleted int, inserted string) {
	s.Plain(site, []text.Patch{{At: at, Delete: deleted, Insert: inserted}})
}

func (s *sites) Plain(site mesh.Site, patches []text.Patch) {
	s.Edit(site, func(p *sheet.Plan) { rewrite.Apply(p, patches) })
}

// Request makes an edit with operations.
func (s *sites) Request(site mesh.Site, patches []text.Patch, operations ...operation.Operation) error {
	request, draft := operation.Request{Operations: operations}, s.Begin(site, s.Docs[site].Version())
	for _, p := range patches {
		request.Patches = append(request.Patches, operation.Patch{At: p.At, Delete: p.Delete, Insert: p.Insert})
	}
	result, err := operation.Apply(draft.Plan, request)
	if err == nil {
		s.Sites.Log(draft, result.Strength)
	}
	return err
}

// Age purges all that a site can.
func (s *sites) Age(site mesh.Site) {
	s.Sync()
	for s.Docs[site].Settle(s.Docs[site].Version()); s.Docs[site].Tidy(); {
	}
}

// Storm makes random plain edits and operations at all sites, which hear of each other's now and then.
func (s *sites) Storm(r *rand.Rand, edits int) {
	for range edits {
		site := mesh.Site(r.IntN(mesh.Sites))
		length := s.Sheet(site).Len()
		from := r.IntN(length + 1)
		to := min(from+r.IntN(12), length)
		operations := []operation.Operation{
			{Op: "format", From: from, To: to, Set: look{"bold": true}},
			{Op: "paragraph", From: from, To: to, Set: look{"list": "legal", "level": float64(r.IntN(3))}},
			{Op: "make_table", From: from, To: to, Columns: 1 + r.IntN(2)},
			{Op: []string{"insert_row", "insert_column", "delete_row", "delete_column", "merge_cells"}[r.IntN(5)], At: from},
		}
		if choice := r.IntN(2 * len(operations)); choice < len(operations) {
			_ = s.Request(site, nil, operations[choice]) // Many find no table there.
		} else {
			s.Patch(site, from, r.IntN(to-from+1), []string{"", "word ", "\n", "one\ntwo\n"}[r.IntN(4)])
		}
		s.Deliver(mesh.Site(r.IntN(mesh.Sites)), site)
	}
	s.Sync()
}

// TableStorm has most of its operations fall in tables, while edits join and split their cells, and sites purge and restart.
func (s *sites) TableStorm(r *rand.Rand, edits int) {
	site := func() mesh.Site { return mesh.Site(r.IntN(mesh.Sites)) }
	for range edits {
		s.editAmongTables(r, site())
		s.Deliver(site(), site())
		if r.IntN(40) == 0 {
			s.Age(site())
			s.Restart(site())
		}
	}
	s.Sync()
}

func anyOf[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// editAmongTables ignores refusals, since it does not look where it edits.
func (s *sites) editAmongTables(r *rand.Rand, site mesh.Site) {
	d := s.Open(site)
	from := r.IntN(d.Sheet.Len() + 1)
	to, words := min(d.Sheet.Len(), from+anyOf(r, 0, 1, 3, 10, 60)), anyOf(r, "", "x", "new words", "\n", "é😀\n<&>\tand\vmore")
	switch r.IntN(10) {
	case 0, 1:
		s.Patch(site, from, to-from, words)
	case 2:
		if end := d.ParagraphAt(from).To; end < d.Sheet.Len() {
			s.Patch(site, end, 1, "")
		}
	case 3:
		_ = s.Request(site, []text.Patch{{At: from, Delete: to - from, Insert: words}})
	case 4, 5:
		set := anyOf(r, look{"bold": true}, look{"bold": nil}, look{"italic": false, "size": 9.5}, look{"font": "Arial", "color": "AA0000"})
		_ = s.Request(site, nil, op{Op: "format", From: from, To: to, Set: set, Clear: r.IntN(8) == 0})
	case 6:
		set := anyOf(r, look{"list": "legal", "level": float64(r.IntN(3))}, look{"list": "none"}, look{"style": "Heading2"}, look{"align": "center", "indent": 18.0})
		_ = s.Request(site, nil, op{Op: "paragraph", From: from, To: to, Set: set, Clear: r.IntN(8) == 0})
	case 7:
		if r.IntN(3) == 0 {
			_ = s.Request(site, []text.Patch{{At: from, Insert: "\na\nb\nc\nd\n"}}, op{Op: "make_table", From: from + 1, To: from + 9, Columns: 2})
		}
	default:
		cells := slices.DeleteFunc(slices.Clone(d.Paragraphs()), func(p sheet.Paragraph) bool { return p.Props().Get(vocab.PathKey) == "" })
		if len(cells) > 0 {
			name := anyOf(r, "insert_row", "insert_row", "insert_column", "insert_column", "delete_row", "delete_column", "merge_cells")
			_ = s.Request(site, nil, op{Op: name, At: anyOf(r, cells...).From, After: r.IntN(2) == 0})
		}
	}
}
