package vocab

import (
	"math"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/core/sheet"
)

// MadeKey is "true" in the content and the markers of what was made here, and not in a file. An export writes those afresh.
const MadeKey = "made"

// The Order of a range that was made here puts it within those of a file, and a reference within a link.
const (
	LinkOrder      = math.MaxInt32 - 1
	ReferenceOrder = math.MaxInt32
)

func made(kind string) sheet.Props { return sheet.Props("").With(KindKey, kind).With(MadeKey, "true") }

// NewNote is the content of a Footnote or an Endnote that is numbered like the document's others.
func NewNote(s *sheet.Sheet, kind, words string) sheet.Props {
	name, format := NoteName(kind, false), map[string]string{Endnote: "lowerRoman"}[kind]
	if others := s.Named(name); len(others) > 0 {
		format = s.Content(others[0]).Get(FormatKey)
	}
	return WithSlice(made(kind).With(sheet.NameKey, name).With(FormatKey, format), sheet.Slice{Text: words})
}

// NewBookmark is the content of one for a reference to name. Word does not list those whose names begin as this does.
func NewBookmark(id sheet.ID) sheet.Props {
	return NamedBookmark("_Ref" + strconv.FormatUint(xxhash.Sum64String(string(id)), 10))
}

// NamedBookmark is the content of one that the other side has made.
func NamedBookmark(name string) sheet.Props {
	return made(Bookmark).With(TargetKey, name).With(sheet.NameKey, BookmarkName(name))
}

// NewReference is the content of one that gives the full number of the clause with a NewBookmark. A bare one leaves out the label's words, such as "Article".
func NewReference(p *sheet.Plan, bookmark sheet.ID, words string, isBare bool) sheet.Props {
	code := "REF " + NewBookmark(bookmark).Get(TargetKey) + ` \w \h`
	if isBare {
		code += ` \t`
	}
	return withMarkers(p, made(Field).With(TargetKey, code), code, words)
}

// NewLink is given an address that has no quotation mark, backslash or space.
func NewLink(p *sheet.Plan, address, words string) sheet.Props {
	return withMarkers(p, made(Link).With(TargetKey, address), `HYPERLINK "`+address+`"`, words)
}

// withMarkers gives a range those of a field, since Word can track these as it does words. Their Order leaves every object outside.
func withMarkers(p *sheet.Plan, content sheet.Props, code, words string) sheet.Props {
	part := func(marker sheet.Props) Part { return Part{Order: -1, Def: Define(p, marker)} }
	opening := []Part{part(made(FieldStart)), part(made(FieldCode).With(TextKey, " "+code+" ")), part(made(FieldResult))}
	quoted, _ := sheet.CutRunes(words, LongestQuote)
	return content.With(TextKey, quoted).With(opensKey, encodeParts(opening)).With(closesKey, encodeParts([]Part{part(made(FieldEnd))}))
}

// NameParagraph gives the ID of the one at an offset, which gets one if it has none.
func NameParagraph(p *sheet.Plan, at int) sheet.ID {
	line := p.ParagraphAt(at)
	id := line.ID()
	if id == "" {
		id = p.NewID()
		p.SetMark(at, line.WithID(id))
	}
	return id
}
