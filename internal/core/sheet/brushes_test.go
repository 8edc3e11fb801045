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
	kinds := text.PaintKinds{
		IsLook: func(key, _ string) bool { return key == "bold" },
		IsMark: func(key, _ string) bool { return sheet.IsIDKey(key) },
	}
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
		f, both := s.Docs[2].Freeze(), s.Docs[2].Version()
		recent := f.EditsSince(base, base, kinds)
		for _, brushes := range [][]text.Brush{
			recent.Brushes(painting, text.Edits{From: painting.To, To: both}),
			recent.Brushes(text.Edits{From: writing.To, To: both}, writing),
		} {
			if len(brushes) > 0 != c.haveMet {
				t.Errorf("%s: whether they have met should be %v", name, c.haveMet)
			}
			for lines := range recent.LinesOf(brushes, writing, base) {
				if words := lines.Text.Text(both, 0, 4*line); len(words) < line-20 || !strings.Contains(f.Text(both, 0, 4*line), words) {
					t.Errorf("%s: the lines of the brush are %d other characters", name, len(words))
				}
			}
		}
	}
}
