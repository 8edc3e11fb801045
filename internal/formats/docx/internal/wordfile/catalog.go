package wordfile

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// CatalogReader gathers the styles and the lists of a file. Each may refer to the other.
type CatalogReader struct {
	Defaults          catalog.Style
	Styles            map[string]*style
	abstracts         map[string]*abstractList
	Lists             map[string]*concreteList
	Catalog           vocab.Catalog
	defaultTableStyle string
}

func NewCatalogReader() *CatalogReader {
	return &CatalogReader{Styles: map[string]*style{}, abstracts: map[string]*abstractList{}, Lists: map[string]*concreteList{}}
}

type style struct {
	catalog.Style
	basedOn   string
	isTable   bool
	IsShown   bool // it is for paragraphs or for text
	borders   bool
	hidesPart bool // of a table, such as its first row
}

type abstractList struct {
	levels      map[int]level
	linkedStyle string // the numbering style whose list this one stands for
	name        string // by which a field may count with it
}

type concreteList struct {
	abstract string
	levels   map[int]level
	starts   map[int]int
}

type level struct {
	numbering.Level
	style string
}

// CatalogEntryBytes is about what a style or a list takes in memory, beyond its own XML.
const CatalogEntryBytes = 2 << 10

// NameLists is for a file with a field that counts with a list. Of the lists with one name, it takes one that starts no level again.
func (c *CatalogReader) NameLists() {
	c.Catalog.ListNames = map[string]string{}
	for _, id := range slices.Sorted(maps.Keys(c.Lists)) {
		a := c.abstracts[c.Lists[id].abstract]
		if a != nil && a.name != "" && c.Catalog.ListNames[a.name] == "" && len(c.Lists[id].starts) == 0 {
			c.Catalog.ListNames[a.name] = id
		}
	}
}

// ReadCopy keeps nothing of the part's window.
func (c *CatalogReader) ReadCopy(n *ooxml.Node) {
	if n = ooxml.Parse(strings.Clone(n.Raw)).Child(n.Name); n == nil {
		return
	}
	switch n.Name {
	case "docDefaults":
		c.Defaults.Text = shortened(markup.ReadRunProperties(n.Child("rPrDefault").Child("rPr")))
		c.Defaults.Paragraph = shortened(markup.ReadParagraphProperties(n.Child("pPrDefault").Child("pPr")))
	case "style":
		kind := cmp.Or(n.Attr("type"), "paragraph")
		s := &style{basedOn: n.Val("basedOn"), isTable: kind == "table", IsShown: kind == "paragraph" || kind == "character", borders: hasBorders(n.Child("tblPr"))}
		s.Style = catalog.Style{
			Name: cmp.Or(n.Val("name"), n.Attr("styleId")), ForText: kind == "character",
			Paragraph: shortened(markup.ReadParagraphProperties(n.Child("pPr"))), Text: shortened(markup.ReadRunProperties(n.Child("rPr"))),
		}
		if number, isHeading := strings.CutPrefix(strings.ToLower(s.Name), "heading "); isHeading && len(number) == 1 && s.Paragraph["outline"] == "" {
			s.Paragraph["outline"] = strings.Trim(number, "abcdefghijklmnopqrstuvwxyz0")
		}
		c.Styles[n.Attr("styleId")] = s
		for part := range n.Children() {
			s.hidesPart = s.hidesPart || part.Name == "tblStylePr" && markup.ReadRunProperties(part.Child("rPr"))["hidden"] == "true"
		}
		switch isDefault := n.Says("default"); {
		case isDefault && kind == "paragraph":
			c.Catalog.DefaultStyle = n.Attr("styleId")
		case isDefault && s.isTable:
			c.defaultTableStyle = n.Attr("styleId")
		}
	case "abstractNum":
		c.abstracts[n.Attr("abstractNumId")] = &abstractList{ReadLevels(n), n.Val("numStyleLink"), strings.ToLower(Shorten(n.Val("name")))}
	case "num":
		list := &concreteList{abstract: n.Val("abstractNumId"), levels: map[int]level{}, starts: map[int]int{}}
		for override := range n.Children() {
			maps.Copy(list.levels, ReadLevels(override))
			if start, ok := override.Child("startOverride").Int("val"); ok {
				index, _ := override.Int("ilvl")
				list.starts[index] = start
			}
		}
		c.Lists[n.Attr("numId")] = list
	}
}

// longestName bounds the strings that are repeated in every style or list that inherits them.
const longestName = 100

func Shorten(s string) string { return strings.ToValidUTF8(s[:min(len(s), longestName)], "") }

func shortened(p property.Props) property.Props {
	for key, value := range p {
		p[key] = Shorten(value)
	}
	return p
}

func hasBorders(tblPr *ooxml.Node) bool {
	for border := range tblPr.Child("tblBorders").Children() {
		if kind := border.Attr("val"); kind != "" && kind != "nil" && kind != "none" {
			return true
		}
	}
	return false
}

func ReadLevels(holder *ooxml.Node) map[int]level {
	levels := map[int]level{}
	for n := range holder.Children() {
		index, ok := n.Int("ilvl")
		if n.Name != "lvl" || !ok {
			continue
		}
		l := level{style: n.Val("pStyle"), Level: numbering.Level{Format: "decimal", Text: Shorten(n.Val("lvlText"))}}
		n.Walk(func(format *ooxml.Node) bool { // The last one is the fallback, if there is a choice.
			if format.Name == "numFmt" {
				l.Format = Shorten(format.Attr("val"))
			}
			return true
		})
		if l.Format == "bullet" && strings.ContainsFunc(l.Text, func(r rune) bool { return r >= 0xe000 && r <= 0xf8ff }) {
			if l.Text = story.Drawn(n.Child("rPr").Child("rFonts").Attr("ascii"), l.Text); !story.IsTick(l.Text) {
				l.Text = "•" // for any other character of a symbol font
			}
		}
		l.Start, _ = n.Child("start").Int("val")
		if after, ok := n.Child("lvlRestart").Int("val"); ok {
			l.Ignores = max(0, index-after)
		}
		l.AllArabic = markup.ReadMappings(n, []markup.Mapping{{Key: "legal", Element: "isLgl", Words: markup.Toggle}})["legal"] == "true"
		all := markup.ReadParagraphProperties(n.Child("pPr"))
		l.Paragraph = markup.Lasting(property.Props{"indent": all["indent"], "first_line": all["first_line"]})
		levels[index] = l
	}
	return levels
}

const LongestAncestry = 20

// ancestry returns a style and those that it is based on, the remotest first. It survives a circle.
func (c *CatalogReader) ancestry(id string) (styles []*style) {
	for s := c.Styles[id]; s != nil && len(styles) < LongestAncestry; s = c.Styles[s.basedOn] {
		styles = append(styles, s)
	}
	slices.Reverse(styles)
	return styles
}

func (c *CatalogReader) ResolveStyle(id string) *catalog.Style {
	resolved := c.Defaults
	if c.Styles[id].ForText {
		resolved = catalog.Style{ForText: true}
	}
	resolved.Name = c.Styles[id].Name
	for _, s := range c.ancestry(id) {
		resolved.Paragraph, resolved.Text = resolved.Paragraph.With(s.Paragraph), resolved.Text.With(s.Text)
	}
	// A list's level names the style that it is for, rather than the style its level.
	if list := c.Lists[resolved.Paragraph["list"]]; list != nil {
		_, levels := c.levelsOf(list)
		for index := range len(numbering.List{}.Levels) {
			if levels[index].style == id {
				resolved.Paragraph = resolved.Paragraph.With(property.Props{"level": strconv.Itoa(index)})
				break
			}
		}
	}
	return &resolved
}

// levelsOf also names the abstract list, whose numbers all its concrete lists share.
func (c *CatalogReader) levelsOf(list *concreteList) (abstract string, levels map[int]level) {
	abstract = list.abstract
	if a := c.abstracts[abstract]; a != nil && a.linkedStyle != "" && c.Styles[a.linkedStyle] != nil {
		if linked := c.Lists[c.Styles[a.linkedStyle].Paragraph["list"]]; linked != nil {
			abstract = linked.abstract
		}
	}
	levels = map[int]level{}
	for index := range len(numbering.List{}.Levels) {
		l, overridden := list.levels[index]
		if a := c.abstracts[abstract]; !overridden && a != nil {
			l = a.levels[index]
		}
		levels[index] = l
	}
	return abstract, levels
}

func (c *CatalogReader) ResolveList(list *concreteList) *numbering.List {
	abstract, levels := c.levelsOf(list)
	resolved := &numbering.List{Counter: CounterOf(abstract)}
	for index := range resolved.Levels {
		l := levels[index].Level
		if start, ok := list.starts[index]; ok {
			l.Start, l.StartsAgain = start, true
		}
		resolved.Levels[index] = l
	}
	return resolved
}

func (c *CatalogReader) TableHasBorders(tblPr *ooxml.Node) bool {
	return hasBorders(tblPr) || slices.ContainsFunc(c.ancestry(tblPr.Val("tblStyle")), func(s *style) bool { return s.isTable && s.borders })
}

func (c *CatalogReader) hides(own, textStyle, paragraphStyle string) bool {
	return catalog.IsHidden(own, c.TextStyleHides(textStyle), c.ParagraphStyle(paragraphStyle).Text["hidden"] == "true")
}

func (c *CatalogReader) ForStories() story.Styles {
	return story.Styles{Hides: c.hides, Font: func(textStyle, paragraphStyle string) string {
		return cmp.Or(cmp.Or(c.Catalog.Styles[textStyle], &catalog.Style{}).Text["font"], c.ParagraphStyle(paragraphStyle).Text["font"])
	}}
}

// StylesOf is ForStories for a document's.
func StylesOf(c *catalog.Catalog) story.Styles {
	return story.Styles{Hides: c.Hides, Font: func(textStyle, paragraphStyle string) string {
		if font := c.Style(textStyle).Text["font"]; textStyle != "" && font != "" {
			return font
		}
		return c.Style(paragraphStyle).Text["font"]
	}}
}

func (c *CatalogReader) TextStyleHides(id string) bool {
	s := c.Catalog.Styles[id]
	return s != nil && s.Text["hidden"] == "true"
}

// ParagraphStyle goes by the default style if the file has none of that name.
func (c *CatalogReader) ParagraphStyle(id string) *catalog.Style {
	return cmp.Or(c.Catalog.Styles[id], c.Catalog.Styles[c.Catalog.DefaultStyle], &c.Defaults)
}

func (c *CatalogReader) TableStyleHides(id string) (all, part bool) {
	for _, s := range c.ancestry(cmp.Or(id, c.defaultTableStyle)) {
		if own := s.Text["hidden"]; own != "" {
			all = own == "true"
		}
		part = part || s.hidesPart
	}
	return all, part
}

// StyleXML defines one of the built-in styles. Only in a new file may it be the default, which would restyle the paragraphs that name none.
func StyleXML(id string, doc *catalog.Catalog) string {
	s := catalog.BuiltInStyles[id]
	attrs, basedOn := "", markup.Valued("basedOn", doc.DefaultStyle())+markup.Valued("next", doc.DefaultStyle())
	if id == "Normal" {
		basedOn = ""
	}
	if id == "Normal" && !doc.IsImported() {
		attrs = ` w:default="1"`
	}
	pPr := markup.ParagraphProperties(nil, s.Paragraph, nil)
	if s.Paragraph["outline"] != "" {
		pPr.Set("keepNext", "<w:keepNext/>")
	}
	return `<w:style` + markup.DeclareW + ` w:type="paragraph"` + attrs + ` w:styleId="` + id + `">` + markup.Valued("name", s.Name) + basedOn + "<w:qFormat/>" +
		markup.Wrapped("pPr", pPr.String()) + markup.RunProperties(nil, s.Text) + "</w:style>"
}

// CounterOf names that of the lists which share an abstract one of a file.
func CounterOf(abstract string) string { return "#" + Shorten(abstract) }
