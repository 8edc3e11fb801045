package stories

import (
	"fmt"
	"math/rand/v2"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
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
