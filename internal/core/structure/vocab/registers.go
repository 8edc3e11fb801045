package vocab

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// The keys of the document's own registers. Those of a catalog.Store are there too.
const (
	defPrefix     = "def:"     // and the number of a definition
	usePrefix     = "use:"     // and a Use, and the number of a definition
	importKey     = "import"   // "=" and the default style
	sectionsKey   = "sections" // JSON
	breakPrefix   = "break:"   // and the ID of a paragraph
	headerPrefix  = "header:"  // and the ID of a header or a footer
	packagePrefix = "package:" // and a File, ":", and the number of a piece
	weightPrefix  = "weight:"  // and a File
)

// Definition returns nothing for the zero Def.
func Definition(s *sheet.Sheet, def property.Def) sheet.Props {
	return sheet.Props(s.Value(defPrefix + encodeDef(def)))
}

// Define stores some properties, unless the document has them. Their number comes from themselves, so
// concurrent edits that define the same agree, and a later file shares what it has in common with the first.
func Define(p *sheet.Plan, props sheet.Props) property.Def {
	if props == "" {
		return 0
	}
	sum := sha256.Sum256([]byte(props))
	for def := property.Def(binary.BigEndian.Uint64(sum[:])>>2) + 1; ; def++ {
		switch Definition(p.Sheet, def) {
		case "":
			p.SetValue(defPrefix+encodeDef(def), string(props))
			return def
		case props:
			return def
		}
	}
}

// Use is what a definition is for. It is recorded so that a client cannot give one to something else.
type Use byte

const (
	ForText      Use = 't'
	ForParagraph Use = 'p'
)

// ForContainer is the Use of those of a kind.
func ForContainer(kind grid.ContainerKind) Use { return '0' + Use(kind) }

func useKey(def property.Def, use Use) string { return usePrefix + string(rune(use)) + encodeDef(def) }

// IsUsed reports whether an import has used a definition so.
func IsUsed(s *sheet.Sheet, def property.Def, use Use) bool { return s.Value(useKey(def, use)) != "" }

func setUsed(p *sheet.Plan, def property.Def, use Use) {
	if def != 0 {
		p.SetValue(useKey(def, use), "1")
	}
}

// Catalog is what a file defines.
type Catalog struct {
	DefaultStyle string
	Styles       map[string]*catalog.Style
	Lists        map[string]*numbering.List
	ListNames    map[string]string // the IDs of those that fields may name
	Kept         []catalog.Kept
	// Breaks are the numbers of the paragraphs that hold nothing but a section's end. They are not numbered while they are empty.
	Breaks []int
	// Sections are in order. They are given only if the file has rules of its own for numbering its notes.
	Sections []Section
	// PackageBytes is the memory that it takes to read the package, which its size does not show.
	PackageBytes int
}

// AddCatalog stores a file's. Of a later file it takes only the breaks, and the styles and lists whose IDs are new:
// its importer gives another ID to a list that is not the document's list of that ID.
func AddCatalog(p *sheet.Plan, file File, c Catalog) {
	add := func(key string, record any) {
		if p.Value(key) == "" {
			encoded, _ := json.Marshal(record) // Our own plain types.
			p.SetValue(key, string(encoded))
		}
	}
	for id, style := range c.Styles {
		add(catalog.StylePrefix+id, style)
	}
	for id, list := range c.Lists {
		add(catalog.ListPrefix+id, list)
	}
	for _, number := range c.Breaks {
		add(breakPrefix+string(file.ParagraphID(number)), true)
	}
	add(weightPrefix+string(file), c.PackageBytes)
	if file != "" {
		return
	}
	p.SetValue(importKey, "="+c.DefaultStyle)
	add(catalog.KeptName, c.Kept)
	for name, id := range c.ListNames {
		add(catalog.ListNamePrefix+name, id)
	}
	if len(c.Sections) > 0 {
		add(sectionsKey, c.Sections)
	}
}

// OpenCatalog reads a document's styles and lists.
func OpenCatalog(s *sheet.Sheet) *catalog.Catalog { return catalog.Open(store{s}) }

type store struct{ *sheet.Sheet }

func (s store) Default() (string, bool)   { return strings.CutPrefix(s.Value(importKey), "=") }
func (s store) Record(name string) string { return s.Value(name) }

func (s store) Names(prefix string) (names []string) {
	for key := range s.Values(prefix) {
		names = append(names, key[len(prefix):])
	}
	return names
}

// Sections are those of the first file's Catalog.
func Sections(s *sheet.Sheet) (sections []Section) {
	_ = json.Unmarshal([]byte(s.Value(sectionsKey)), &sections) // Most documents have none.
	return sections
}

// Headers names those that the document has read, and the footers.
func Headers(s *sheet.Sheet) (ids []sheet.ID) {
	for key := range s.Values(headerPrefix) {
		ids = append(ids, sheet.ID(key[len(headerPrefix):]))
	}
	return ids
}

// IsBreak reports whether a paragraph is one of a Catalog's Breaks.
func IsBreak(s *sheet.Sheet, mark sheet.Mark) bool {
	for id := range mark.IDs() {
		if s.Value(breakPrefix+string(id)) != "" {
			return true
		}
	}
	return false
}

// PackageBytes is that of a file's Catalog.
func PackageBytes(s *sheet.Sheet, file File) int {
	n, _ := strconv.Atoi(s.Value(weightPrefix + string(file)))
	return n
}

// pieceSize is the most that one register holds of a package.
const pieceSize = 32 << 10

// SetPackage keeps whatever an export needs of a file. It is set once.
func SetPackage(p *sheet.Plan, file File, kept []byte) {
	for i := 0; i*pieceSize < len(kept); i++ {
		p.SetValue(fmt.Sprintf("%s%s:%06d", packagePrefix, file, i), string(kept[i*pieceSize:min((i+1)*pieceSize, len(kept))]))
	}
}

// Package returns what SetPackage was given.
func Package(s *sheet.Sheet, file File) []byte {
	var pieces []string
	size := 0
	for _, piece := range s.Values(packagePrefix + string(file) + ":") {
		pieces, size = append(pieces, piece), size+len(piece)
	}
	kept := make([]byte, 0, size)
	for _, piece := range pieces {
		kept = append(kept, piece...)
	}
	return kept
}
