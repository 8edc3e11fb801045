package sheet_test

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Each line takes many leaves.
func TestWhichEditsHaveMetAPaint(t *testing.T) {
	const line = 50_001
	bold := func(p *sheet.Plan) { p.Paint(line+30_000, line+30_010, "bold", "1") }
	for name, c := range map[string]struct {
		painting, writing func(*sheet.Plan)
		haveMet           bool
	}{
		"bold words that are deleted":         {bold, plain(line+30_005, 20, ""), true},
		"bold words, and others of that line": {bold, plain(line+10, 20, ""), false},
		"a style, and a split of its line":    {align(line, "right"), plain(line+10, 0, "\n"), true},
		"a style, and a join with its line":   {align(line, "right"), plain(line-1, 1, ""), true},
		"a style, and the line before":        {align(line, "right"), plain(line-10, 0, "\n"), false},
		"a style, and the line after":         {align(line, "right"), plain(2*line+10, 0, "\n"), false},
	} {
		s := sheettest.Start(func(p *sheet.Plan) {
			p.Append(sheet.Words(strings.Repeat(strings.Repeat("word ", line/5)+"\n", 3), ""))
		})
		base := s.Docs[0].Version()
		s.Edit(0, c.painting)
		s.Edit(1, c.writing)
		painting, writing := text.Edits{From: base, To: s.Docs[0].Version()}, text.Edits{From: base, To: s.Docs[1].Version()}
		s.Sync()
		f := s.Docs[2].Freeze()
		if f.BrushesSince(base).MayHaveMet(painting, writing) != c.haveMet {
			t.Errorf("%s: whether they have met should be %v", name, c.haveMet)
		}
		if measured := f.MeasuredAt(writing.To); measured.Text(writing.To, line, 3*line) != f.Text(writing.To, line, 3*line) {
			t.Errorf("%s: the text differs once it is measured", name)
		}
	}
}
