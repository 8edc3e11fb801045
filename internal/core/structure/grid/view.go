package grid

import "strconv"

// CellView is a cell that holds a paragraph.
type CellView struct {
	Table      string `json:"table"`
	Row        string `json:"row"`
	Cell       string `json:"cell"`
	Column     int    `json:"column"`
	ColumnSpan int    `json:"column_span"`
	RowSpan    int    `json:"row_span"`
	Covered    bool   `json:"covered,omitzero" jsonschema:"the cell above spans it"`
	Shade      string `json:"shade,omitzero"`
}

// TableView is a table that some cell names.
type TableView struct {
	From    int       `json:"from"`
	To      int       `json:"to"`
	Widths  []float64 `json:"widths" jsonschema:"in points"`
	Borders bool      `json:"borders"`
}

// Views shows the cells that hold a paragraph within b, and adds their tables to those given.
// The extent of a block is its range of the text.
func (b *Block) Views(paragraph int, tables map[string]TableView, extent func(*Block) (from, to int)) (cells []CellView) {
	var view CellView
	for _, holder := range b.Holding(paragraph) {
		switch id := strconv.FormatUint(holder.ID, 36); holder.Kind {
		case Table:
			from, to := extent(holder)
			view.Table = holder.name("t"+id, TableView{From: from, To: to}, tables)
		case Row:
			view.Row = "r" + id
		case Cell:
			view.Cell, view.Column, view.ColumnSpan, view.RowSpan = "c"+id, holder.Column, holder.Span, max(1, holder.RowSpan)
			view.Covered, view.Shade = holder.Covered, holder.shade
			cells = append(cells, view)
		}
	}
	return cells
}

// name gives each part its own, if a paragraph has come to lie in the middle of a table.
func (table *Block) name(name string, view TableView, tables map[string]TableView) string {
	if known, taken := tables[name]; taken && known.From != view.From {
		name += "-" + strconv.Itoa(view.From)
	}
	if _, taken := tables[name]; !taken {
		view.Borders = table.hasBorders
		for _, width := range table.Widths {
			view.Widths = append(view.Widths, float64(width)/20)
		}
		tables[name] = view
	}
	return name
}
