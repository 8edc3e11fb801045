package pins

import (
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// These are the same for pins and for sheets, and are described where they are declared.
type (
	Props         = property.Props
	Def           = property.Def
	List          = numbering.List
	Style         = catalog.Style
	Section       = vocab.Section
	Catalog       = vocab.Catalog
	Heading       = numbering.Heading
	ContainerKind = grid.ContainerKind
	Container     = grid.Container
)

const LongestFingerprinted = vocab.LongestFingerprinted

var (
	VerbOf         = numbering.VerbOf
	RefersToNumber = numbering.RefersToNumber
	JoinCode       = vocab.JoinCode
	Fingerprint    = vocab.Fingerprint
)
