package docx

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// catalogReader gathers the styles and the lists of a file. Each may refer to the other.
type catalogReader struct {
	defaults          catalog.Style
	styles            map[string]*style
	abstracts         map[string]*abstractList
	lists             map[string]*concreteList
	catalog           vocab.Catalog
	defaultTableStyle string
}

func newCatalogReader() *catalogReader {
	return &catalogReader{styles: map[string]*style{}, abstracts: map[string]*abstractList{}, lists: map[string]*concreteList{}}
}

type style struct {
	catalog.Style
	basedOn   string
	isTable   bool
	isShown   bool // it is for paragraphs or for text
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

// catalogEntryBytes is about what a style or a list takes in memory, beyond its own XML.
const catalogEntryBytes = 2 << 10

func (im *importer) readCatalog() error {
	c := newCatalogReader()
	im.catalog = c
	read := func(n *ooxml.Node) {
		if im.afford(catalogEntryBytes + 2*len(n.Raw)) {
			c.readCopy(n)
		}
	}
	err := cmp.Or(im.Each(im.part("styles"), read), im.Each(im.part("numbering"), read))
	c.catalog.Styles, c.catalog.Lists = map[string]*catalog.Style{}, map[string]*numbering.List{}
	for id, s := range c.styles {
		if s.isShown && im.refusal == nil {
			c.catalog.Styles[id] = c.resolveStyle(id)
			im.affordEntry(c.catalog.Styles[id])
		}
	}
	for id, list := range c.lists {
		if im.refusal == nil {
			c.catalog.Lists[id] = c.resolveList(list)
			im.affordEntry(c.catalog.Lists[id])
		}
	}
	return err
}

// nameLists is for a file with a field that counts with a list. Of the lists with one name, it takes one that starts no level again.
func (c *catalogReader) nameLists() {
	c.catalog.ListNames = map[string]string{}
	for _, id := range slices.Sorted(maps.Keys(c.lists)) {
		a := c.abstracts[c.lists[id].abstract]
		if a != nil && a.name != "" && c.catalog.ListNames[a.name] == "" && len(c.lists[id].starts) == 0 {
			c.catalog.ListNames[a.name] = id
		}
	}
}

// affordEntry counts a style or a list as it will be stored, with all that it inherits.
func (im *importer) affordEntry(entry any) {
	stored, _ := json.Marshal(entry) // Our own plain types.
	im.afford(max(catalogEntryBytes, definitionCopies*len(stored)))
}

// readCopy keeps nothing of the part's window.
func (c *catalogReader) readCopy(n *ooxml.Node) {
	if n = ooxml.Parse(strings.Clone(n.Raw)).Child(n.Name); n == nil {
		return
	}
	switch n.Name {
	case "docDefaults":
		c.defaults.Text = shortened(readRunProperties(n.Child("rPrDefault").Child("rPr")))
		c.defaults.Paragraph = shortened(readParagraphProperties(n.Child("pPrDefault").Child("pPr")))
	case "style":
		kind := cmp.Or(n.Attr("type"), "paragraph")
		s := &style{basedOn: n.Val("basedOn"), isTable: kind == "table", isShown: kind == "paragraph" || kind == "character", borders: hasBorders(n.Child("tblPr"))}
		s.Style = catalog.Style{
			Name: cmp.Or(n.Val("name"), n.Attr("styleId")), ForText: kind == "character",
			Paragraph: shortened(readParagraphProperties(n.Child("pPr"))), Text: shortened(readRunProperties(n.Child("rPr"))),
		}
		if number, isHeading := strings.CutPrefix(strings.ToLower(s.Name), "heading "); isHeading && len(number) == 1 && s.Paragraph["outline"] == "" {
			s.Paragraph["outline"] = strings.Trim(number, "abcdefghijklmnopqrstuvwxyz0")
		}
		c.styles[n.Attr("styleId")] = s
		for part := range n.Children() {
			s.hidesPart = s.hidesPart || part.Name == "tblStylePr" && readRunProperties(part.Child("rPr"))["hidden"] == "true"
		}
		switch isDefault := n.Says("default"); {
		case isDefault && kind == "paragraph":
			c.catalog.DefaultStyle = n.Attr("styleId")
		case isDefault && s.isTable:
			c.defaultTableStyle = n.Attr("styleId")
		}
	case "abstractNum":
		c.abstracts[n.Attr("abstractNumId")] = &abstractList{readLevels(n), n.Val("numStyleLink"), strings.ToLower(shorten(n.Val("name")))}
	case "num":
		list := &concreteList{abstract: n.Val("abstractNumId"), levels: map[int]level{}, starts: map[int]int{}}
		for override := range n.Children() {
			maps.Copy(list.levels, readLevels(override))
			if start, ok := override.Child("startOverride").Int("val"); ok {
				index, _ := override.Int("ilvl")
				list.starts[index] = start
			}
		}
		c.lists[n.Attr("numId")] = list
	}
}

// longestName bounds the strings that are repeated in every style or list that inherits them.
const longestName = 100

func shorten(s string) string { return strings.ToValidUTF8(s[:min(len(s), longestName)], "") }

func shortened(p property.Props) property.Props {
	for key, value := range p {
		p[key] = shorten(value)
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

func readLevels(holder *ooxml.Node) map[int]level {
	levels := map[int]level{}
	for n := range holder.Children() {
		index, ok := n.Int("ilvl")
		if n.Name != "lvl" || !ok {
			continue
		}
		l := level{style: n.Val("pStyle"), Level: numbering.Level{Format: "decimal", Text: shorten(n.Val("lvlText"))}}
		n.Walk(func(format *ooxml.Node) bool { // The last one is the fallback, if there is a choice.
			if format.Name == "numFmt" {
				l.Format = shorten(format.Attr("val"))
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
		l.AllArabic = readMappings(n, []mapping{{"legal", "isLgl", toggle}})["legal"] == "true"
		all := readParagraphProperties(n.Child("pPr"))
		l.Paragraph = lasting(property.Props{"indent": all["indent"], "first_line": all["first_line"]})
		levels[index] = l
	}
	return levels
}

const longestAncestry = 20

// ancestry returns a style and those that it is based on, the remotest first. It survives a circle.
func (c *catalogReader) ancestry(id string) (styles []*style) {
	for s := c.styles[id]; s != nil && len(styles) < longestAncestry; s = c.styles[s.basedOn] {
		styles = append(styles, s)
	}
	slices.Reverse(styles)
	return styles
}

func (c *catalogReader) resolveStyle(id string) *catalog.Style {
	resolved := c.defaults
	if c.styles[id].ForText {
		resolved = catalog.Style{ForText: true}
	}
	resolved.Name = c.styles[id].Name
	for _, s := range c.ancestry(id) {
		resolved.Paragraph, resolved.Text = resolved.Paragraph.With(s.Paragraph), resolved.Text.With(s.Text)
	}
	// A list's level names the style that it is for, rather than the style its level.
	if list := c.lists[resolved.Paragraph["list"]]; list != nil {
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
func (c *catalogReader) levelsOf(list *concreteList) (abstract string, levels map[int]level) {
	abstract = list.abstract
	if a := c.abstracts[abstract]; a != nil && a.linkedStyle != "" && c.styles[a.linkedStyle] != nil {
		if linked := c.lists[c.styles[a.linkedStyle].Paragraph["list"]]; linked != nil {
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

func (c *catalogReader) resolveList(list *concreteList) *numbering.List {
	abstract, levels := c.levelsOf(list)
	resolved := &numbering.List{Counter: counterOf(abstract)}
	for index := range resolved.Levels {
		l := levels[index].Level
		if start, ok := list.starts[index]; ok {
			l.Start, l.StartsAgain = start, true
		}
		resolved.Levels[index] = l
	}
	return resolved
}

func (c *catalogReader) tableHasBorders(tblPr *ooxml.Node) bool {
	return hasBorders(tblPr) || slices.ContainsFunc(c.ancestry(tblPr.Val("tblStyle")), func(s *style) bool { return s.isTable && s.borders })
}

func (c *catalogReader) hides(own, textStyle, paragraphStyle string) bool {
	return catalog.IsHidden(own, c.textStyleHides(textStyle), c.paragraphStyle(paragraphStyle).Text["hidden"] == "true")
}

func (c *catalogReader) forStories() story.Styles {
	return story.Styles{Hides: c.hides, Font: func(textStyle, paragraphStyle string) string {
		return cmp.Or(cmp.Or(c.catalog.Styles[textStyle], &catalog.Style{}).Text["font"], c.paragraphStyle(paragraphStyle).Text["font"])
	}}
}

// stylesOf is forStories for a document's.
func stylesOf(c *catalog.Catalog) story.Styles {
	return story.Styles{Hides: c.Hides, Font: func(textStyle, paragraphStyle string) string {
		if font := c.Style(textStyle).Text["font"]; textStyle != "" && font != "" {
			return font
		}
		return c.Style(paragraphStyle).Text["font"]
	}}
}

func (c *catalogReader) textStyleHides(id string) bool {
	s := c.catalog.Styles[id]
	return s != nil && s.Text["hidden"] == "true"
}

// paragraphStyle goes by the default style if the file has none of that name.
func (c *catalogReader) paragraphStyle(id string) *catalog.Style {
	return cmp.Or(c.catalog.Styles[id], c.catalog.Styles[c.catalog.DefaultStyle], &c.defaults)
}

func (c *catalogReader) tableStyleHides(id string) (all, part bool) {
	for _, s := range c.ancestry(cmp.Or(id, c.defaultTableStyle)) {
		if own := s.Text["hidden"]; own != "" {
			all = own == "true"
		}
		part = part || s.hidesPart
	}
	return all, part
}

// styleXML defines one of the built-in styles. Only in a new file may it be the default, which would restyle the paragraphs that name none.
func styleXML(id string, doc *catalog.Catalog) string {
	s := catalog.BuiltInStyles[id]
	attrs, basedOn := "", valued("basedOn", doc.DefaultStyle())+valued("next", doc.DefaultStyle())
	if id == "Normal" {
		basedOn = ""
	}
	if id == "Normal" && !doc.IsImported() {
		attrs = ` w:default="1"`
	}
	pPr := paragraphProperties(nil, s.Paragraph, nil)
	if s.Paragraph["outline"] != "" {
		pPr.set("keepNext", "<w:keepNext/>")
	}
	return `<w:style` + declareW + ` w:type="paragraph"` + attrs + ` w:styleId="` + id + `">` + valued("name", s.Name) + basedOn + "<w:qFormat/>" +
		wrapped("pPr", pPr.String()) + runProperties(nil, s.Text) + "</w:style>"
}
