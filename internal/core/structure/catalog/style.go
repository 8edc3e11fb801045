package catalog

import (
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// Style is a named look, with all that it inherits filled in.
type Style struct {
	Name      string
	ForText   bool // and not for paragraphs
	Paragraph property.Props
	Text      property.Props
}

// Kept counts things of one sort that an import kept but cannot show.
type Kept struct {
	What  string `json:"what"`
	Count int    `json:"count"`
}

// BuiltInStyles are in every document that does not define them itself.
var BuiltInStyles = map[string]*Style{
	"Normal":   {Name: "Normal", Paragraph: property.Props{"after": "6"}, Text: property.Props{"size": "11"}},
	"Title":    {Name: "Title", Paragraph: property.Props{"align": "center", "after": "12"}, Text: property.Props{"bold": "true", "size": "20"}},
	"Heading1": heading(1, "14"), "Heading2": heading(2, "12"), "Heading3": heading(3, "11"), "Heading4": heading(4, "11"),
}

func heading(level int, size string) *Style {
	n := strconv.Itoa(level)
	return &Style{Name: "heading " + n, Paragraph: property.Props{"outline": n, "before": "12", "after": "6"}, Text: property.Props{"bold": "true", "size": size}}
}

// Styles is what does not change after a document is made.
type Styles struct {
	Word         bool        `json:"word" jsonschema:"the document came from a Word file"`
	DefaultStyle string      `json:"default_style"`
	Styles       []StyleView `json:"styles"`
	Lists        []ListView  `json:"lists"`
	Kept         []Kept      `json:"kept" jsonschema:"what the import kept but cannot show"`
}

// StyleView is a Style as a client sees it.
type StyleView struct {
	ID        string        `json:"id"`
	Name      string        `json:"name"`
	Kind      string        `json:"kind" jsonschema:"paragraph or text"`
	Paragraph property.Look `json:"paragraph,omitempty"`
	Text      property.Look `json:"text,omitempty"`
}

// ListView shows a list by the first label of each level.
type ListView struct {
	ID     string   `json:"id"`
	Labels []string `json:"labels"`
}

// IsHidden is Word's rule. A run's own property decides, if it has one. Otherwise each style that hides text turns that on, or off again.
func IsHidden(own string, byStyles ...bool) (isHidden bool) {
	if own != "" {
		return own == "true"
	}
	for _, hides := range byStyles {
		isHidden = isHidden != hides
	}
	return isHidden
}
