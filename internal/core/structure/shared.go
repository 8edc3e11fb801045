package structure

import (
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// These are the same for pins and for sheets, and are described where they are declared.
type (
	Props         = property.Props
	Look          = property.Look
	Def           = property.Def
	List          = numbering.List
	Level         = numbering.Level
	NoteNumbering = numbering.NoteRule
	Style         = catalog.Style
	Kept          = catalog.Kept
	Styles        = catalog.Styles
	Section       = vocab.Section
	Catalog       = vocab.Catalog
	Heading       = numbering.Heading
	CellView      = grid.CellView
	TableView     = grid.TableView
	RunView       = read.RunView
	Object        = read.Object
	ContainerKind = grid.ContainerKind
	Container     = grid.Container
	Block         = grid.Block
)

const (
	LongestFingerprinted = vocab.LongestFingerprinted

	Table        = grid.Table
	Row          = grid.Row
	Cell         = grid.Cell
	BlockWrapper = grid.BlockWrapper
	TableWidths  = grid.TableWidths
	TableLines   = grid.TableLines
	TableBorders = grid.TableBorders
	RowStart     = grid.RowStart
	RowEnd       = grid.RowEnd
	CellShade    = grid.CellShade
	CellMerged   = grid.CellMerged
)

var (
	BuiltInStyles  = catalog.BuiltInStyles
	BuiltInList    = numbering.BuiltInList
	VerbOf         = numbering.VerbOf
	RefersToNumber = numbering.RefersToNumber
	JoinCode       = vocab.JoinCode
	Fingerprint    = vocab.Fingerprint
	LineOf         = grid.LineOf
)
