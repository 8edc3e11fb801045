package writing

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// addedListsXML defines the lists that are used, and that the file lacks. Those with one counter share an abstract list, which may be one of the file's.
// All abstract lists must come before the concrete ones.
func (e *Exporter) addedListsXML() string {
	type abstract struct {
		id     string
		levels [property.MaxLevels]numbering.Level
	}
	byCounter := map[string]*abstract{}
	for _, id := range e.usedLists {
		byCounter[e.Doc.Catalog.List(id).Counter] = nil
	}
	e.Err = cmp.Or(e.Err, e.File.Each(e.File.Part("numbering"), func(n *ooxml.Node) {
		id := strings.Clone(n.Attr("abstractNumId"))
		if _, isUsed := byCounter[wordfile.CounterOf(id)]; isUsed && n.Name == "abstractNum" {
			own, levels := &abstract{id: id}, wordfile.ReadLevels(ooxml.Scan(strings.Clone(n.Raw), n.Prefix()).Next())
			for i := range own.levels {
				own.levels[i] = levels[i].Level
			}
			byCounter[wordfile.CounterOf(id)] = own
		}
	}))
	var abstracts, concretes strings.Builder
	for i, id := range e.usedLists {
		list, number := e.Doc.Catalog.List(id), strconv.Itoa(e.firstList+i)
		if byCounter[list.Counter] == nil {
			byCounter[list.Counter] = &abstract{number, list.Levels}
			fmt.Fprintf(&abstracts, `<w:abstractNum%s w:abstractNumId="%s"><w:multiLevelType w:val="multilevel"/>`, markup.DeclareW, number)
			for index, l := range list.Levels {
				abstracts.WriteString(xmlOfLevel(index, l))
			}
			abstracts.WriteString("</w:abstractNum>")
		}
		shared := byCounter[list.Counter]
		fmt.Fprintf(&concretes, `<w:num%s w:numId="%s">%s`, markup.DeclareW, number, markup.Valued("abstractNumId", shared.id))
		for index, l := range list.Levels {
			concretes.WriteString(overrideXML(index, shared.levels[index], l))
		}
		concretes.WriteString("</w:num>")
	}
	return abstracts.String() + concretes.String()
}

// overrideXML gives a concrete list its own level in the place of its abstract list's.
func overrideXML(index int, shared, own numbering.Level) (xml string) {
	if own.StartsAgain {
		xml, shared.Start = markup.Valued("startOverride", strconv.Itoa(own.Start)), own.Start
	}
	if xmlOfLevel(index, own) != xmlOfLevel(index, shared) {
		xml += xmlOfLevel(index, own)
	}
	if xml == "" {
		return ""
	}
	return fmt.Sprintf(`<w:lvlOverride w:ilvl="%d">%s</w:lvlOverride>`, index, xml)
}

func xmlOfLevel(index int, l numbering.Level) string {
	xml := fmt.Sprintf(`<w:lvl w:ilvl="%d">`, index) + markup.Valued("start", strconv.Itoa(l.Start)) + markup.Valued("numFmt", l.Format)
	if l.Ignores > 0 {
		xml += markup.Valued("lvlRestart", strconv.Itoa(index-l.Ignores))
	}
	if l.AllArabic {
		xml += "<w:isLgl/>"
	}
	return xml + markup.Valued("lvlText", l.Text) + markup.Valued("lvlJc", "left") + markup.Wrapped("pPr", markup.ParagraphProperties(nil, l.Paragraph, nil).String()) + "</w:lvl>"
}

// TheirListPrefix begins the ID of a list that a reply has brought. An export defines it, as it does one that is built in.
const TheirListPrefix = "theirs:"
