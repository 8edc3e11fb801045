package markup

import "quillmesh.dev/quillmesh/internal/ooxml"

const (
	MainNamespace   = "http://schemas.openxmlformats.org/wordprocessingml/2006/main"
	StrictNamespace = "http://purl.oclc.org/ooxml/wordprocessingml/main"
	DeclareW        = ` xmlns:w="` + MainNamespace + `"`
)

const (
	DeclareW14 = ` xmlns:w14="http://schemas.microsoft.com/office/word/2010/wordml"`
	DeclareW15 = ` xmlns:w15="http://schemas.microsoft.com/office/word/2012/wordml"`
)

const (
	ContentTypes       = ooxml.ContentTypes
	XMLHeader          = ooxml.Header
	DeclareTypes       = ` xmlns="http://schemas.openxmlformats.org/package/2006/content-types"`
	DeclareRelations   = ` xmlns="http://schemas.openxmlformats.org/package/2006/relationships"`
	OfficeRelationship = "http://schemas.openxmlformats.org/officeDocument/2006/relationships/"
	WordType           = "application/vnd.openxmlformats-officedocument.wordprocessingml."
)
