package clash

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A file's change of a table's columns is a suggestion for each row that the file had. A row that is added while those are pending has none.

// columnsPrefix and the ID of a suggestion that changes a table's headings are the key of that table's name, and of the names of the new rows that are accounted for.
const columnsPrefix = "columns-"

// ExpectColumns is given such a suggestion, and the rows that the table has or that the file adds.
func ExpectColumns(p *sheet.Plan, suggestion string, table grid.Container, rows []grid.Container) {
	names := []string{table.Name()}
	for _, row := range rows {
		if row.IsNew() {
			names = append(names, row.Name())
		}
	}
	p.SetValue(columnsPrefix+suggestion, strings.Join(names, " "))
}

// RowIn gives the row of the table with a name that holds a line, if any does.
func RowIn(table string, line sheet.Paragraph) (row grid.Container, found bool) {
	path := vocab.PathOf(line.Props())
	if i := slices.IndexFunc(path, func(c grid.Container) bool { return c.Kind == grid.Table && c.Name() == table }); i >= 0 {
		for _, c := range path[i:] {
			if c.Kind == grid.Row {
				return c, true
			}
		}
	}
	return row, false
}

// listLateRows is for a plan that has accepted a suggestion. It goes through the whole document, but only if that changed a table's headings.
func listLateRows(p *sheet.Plan, suggestion string) {
	names := strings.Fields(p.Value(columnsPrefix + suggestion))
	if len(names) == 0 {
		return
	}
	for _, line := range slices.Collect(p.Paragraphs(0, p.Len())) {
		if row, found := RowIn(names[0], line); found && row.IsNew() && !slices.Contains(names[1:], row.Name()) {
			p.SetProperty(line.From, vocab.DoubtKey, vocab.InRow+p.Edit())
		}
	}
}
