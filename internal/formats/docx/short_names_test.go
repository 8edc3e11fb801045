package docx

import "quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"

// Most tests write their files with these.

const declareW = markup.DeclareW

var (
	oneIf   = markup.OneIf
	valued  = markup.Valued
	wrapped = markup.Wrapped
)
