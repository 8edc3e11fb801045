package markup

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// The properties of a definition that only this package reads.
const (
	KeyXML     = "xml"     // the properties' elements, an item's element, or what a container has before its first block
	KeyOpen    = "open"    // a container's start tag
	KeyClose   = "close"   // a container's or a wrapper's end tags
	KeyRun     = "run"     // "true" for an item that lies in a run
	KeyRunXML  = "run_xml" // that run's properties
	KeyComment = "comment" // the ID of the comment that an item anchors
	KeyAuthor  = "author"  // who inserted a note, whose tracked changes within it are decided with its reference
	KeyDeleter = "deleter" // likewise, who deleted it
	KeySpan    = "span"
	KeyTracked = "tracked" // "true" for a row or a cell whose insertion or deletion is tracked

	KeySuggestions = "suggestions" // for each tracked element of a note or a header, the ID of its suggestion, if any. Spaces part them
	KeyParagraphs  = "paragraphs"  // how many a wrapper of blocks held
	KeyImplied     = "implied"     // "true" for the end of a field whose words Word works out from its start, and which the file does not hold

	// A run's definition may have one character that the file wrote as an element, such as a symbol.
	KeyCharacter, KeyCharacterXML = "character", "character_xml"
	// Or it may have one that the file drew in a symbol font, and that the text has as the file wrote it.
	KeyGlyph = "glyph"
)

// The schema fixes the order of properties, and Word refuses a file that has another.
var (
	RunOrder = strings.Fields(`ins del moveFrom moveTo rStyle rFonts b bCs i iCs caps smallCaps strike dstrike outline shadow emboss imprint noProof snapToGrid
		vanish webHidden color spacing w kern position sz szCs highlight u effect bdr shd fitText vertAlign rtl cs em lang eastAsianLayout specVanish oMath * rPrChange`)
	ParagraphOrder = strings.Fields(`pStyle keepNext keepLines pageBreakBefore framePr widowControl numPr suppressLineNumbers pBdr shd tabs suppressAutoHyphens kinsoku
		wordWrap overflowPunct topLinePunct autoSpaceDE autoSpaceDN bidi adjustRightInd snapToGrid spacing ind contextualSpacing mirrorIndents suppressOverlap jc
		textDirection textAlignment textboxTightWrap outlineLvl divId cnfStyle * rPr sectPr pPrChange`)
	RowOrder  = strings.Fields(`gridBefore gridAfter * ins del trPrChange`)
	CellOrder = strings.Fields(`cnfStyle tcW gridSpan hMerge vMerge tcBorders shd noWrap tcMar textDirection tcFitText vAlign hideMark * cellIns cellDel cellMerge tcPrChange`)
)

// Elements is a list of properties that is being changed.
type Elements struct {
	Order []string
	Nodes []*ooxml.Node
}

func ElementsOf(holder *ooxml.Node, order []string) *Elements {
	e := &Elements{Order: order}
	for n := range holder.Children() {
		if n.Name != "" {
			e.Nodes = append(e.Nodes, n)
		}
	}
	return e
}

func (e *Elements) Get(name string) *ooxml.Node {
	for _, n := range e.Nodes {
		if n.Local() == name {
			return n
		}
	}
	return nil
}

func (e *Elements) rank(name string) int {
	if i := slices.Index(e.Order, name); i >= 0 {
		return i
	}
	return slices.Index(e.Order, "*")
}

// Set replaces an element, or removes it if xml is empty.
func (e *Elements) Set(name, xml string) {
	e.Nodes = slices.DeleteFunc(e.Nodes, func(n *ooxml.Node) bool { return n.Local() == name })
	if xml == "" {
		return
	}
	i := slices.IndexFunc(e.Nodes, func(n *ooxml.Node) bool { return e.rank(n.Local()) > e.rank(name) })
	if i < 0 {
		i = len(e.Nodes)
	}
	e.Nodes = slices.Insert(e.Nodes, i, &ooxml.Node{Name: name, Raw: xml})
}

// SetVal is set for an element that has only a value.
func (e *Elements) SetVal(name, value string) { e.Set(name, Valued(name, value)) }

// setAttrs changes some attributes of an element, and removes those whose values are empty.
func (e *Elements) setAttrs(name string, attrs map[string]string) {
	xml := ""
	for attr, value := range e.Get(name).Attrs() {
		if _, replaced := attrs[attr[strings.IndexByte(attr, ':')+1:]]; !replaced {
			xml += " " + attr + `="` + strings.ReplaceAll(value, `"`, "&quot;") + `"`
		}
	}
	for _, attr := range slices.Sorted(maps.Keys(attrs)) {
		if attrs[attr] != "" {
			xml += " w:" + attr + `="` + ooxml.Escape(attrs[attr]) + `"`
		}
	}
	if xml != "" {
		xml = "<w:" + name + xml + "/>"
	}
	e.Set(name, xml)
	if xml != "" {
		e.Get(name).Tag = xml
	}
}

func (e *Elements) String() string {
	var b strings.Builder
	for _, n := range e.Nodes {
		b.WriteString(n.Raw)
	}
	return b.String()
}

func Valued(name, value string) string {
	if value == "" {
		return ""
	}
	return "<w:" + name + ` w:val="` + ooxml.Escape(value) + `"/>`
}

func Wrapped(name, content string) string {
	if content == "" {
		return ""
	}
	return "<w:" + name + ">" + content + "</w:" + name + ">"
}

// A Mapping is a property that is one element's value. Its words are Word's and ours, in pairs; with none, the value is the same for both.
type Mapping struct {
	Key, Element string
	Words        []string
}

var Toggle = []string{"1", "true", "0", "false", "", "true", "true", "true", "on", "true", "false", "false", "off", "false"}

var RunMappings = []Mapping{
	{"style", "rStyle", nil}, {"bold", "b", Toggle}, {"italic", "i", Toggle}, {"caps", "caps", Toggle}, {"small_caps", "smallCaps", Toggle},
	{"strike", "strike", Toggle}, {"hidden", "vanish", Toggle}, {"highlight", "highlight", nil},
	{"underline", "u", []string{"single", "true", "none", "false", "double", "true", "thick", "true", "words", "true", "dotted", "true", "dash", "true", "wave", "true"}},
	{"script", "vertAlign", []string{"superscript", "super", "subscript", "sub", "baseline", "none"}},
}

var paragraphMappings = []Mapping{
	{"style", "pStyle", nil},
	{"align", "jc", []string{"left", "left", "center", "center", "right", "right", "both", "justify", "start", "left", "end", "right", "distribute", "justify"}},
}

// translate finds a word on one side of the pairs, 0 for Word's or 1 for ours, and returns the other.
func (m Mapping) translate(word string, side int) string {
	if m.Words == nil {
		return word
	}
	for i := 0; i < len(m.Words); i += 2 {
		if m.Words[i+side] == word {
			return m.Words[i+1-side]
		}
	}
	return ""
}

func ReadMappings(holder *ooxml.Node, mappings []Mapping) property.Props {
	p := property.Props{}
	for _, m := range mappings {
		if n := holder.Child(m.Element); n != nil {
			p[m.Key] = m.translate(n.Attr("val"), 0)
		}
	}
	return p
}

func (e *Elements) writeMappings(mappings []Mapping, was, now property.Props) {
	for _, m := range mappings {
		if now[m.Key] != was[m.Key] {
			e.SetVal(m.Element, m.translate(now[m.Key], 1))
		}
	}
}

// points reads a length from the first of some attributes that is there, given how many units make a point.
func points(n *ooxml.Node, units float64, attrs ...string) string {
	for _, attr := range attrs {
		if length, ok := n.Int(attr); ok {
			return strconv.FormatFloat(float64(length)/units+0, 'f', -1, 64)
		}
	}
	return ""
}

func inUnits(points string, units float64) string {
	length, err := strconv.ParseFloat(points, 64)
	if err != nil {
		return ""
	}
	return strconv.Itoa(int(math.Round(length * units)))
}

var HexColor = regexp.MustCompile(`^[0-9A-Fa-f]{6}$`)

// Lasting drops the empty properties, and copies the others out of the part's window.
func Lasting(p property.Props) property.Props {
	for key, value := range p {
		p[key] = strings.Clone(value)
	}
	maps.DeleteFunc(p, func(_, value string) bool { return value == "" })
	return p
}

func ReadRunProperties(rPr *ooxml.Node) property.Props {
	p := ReadMappings(rPr, RunMappings)
	p["size"], p["font"], p["color"] = points(rPr.Child("sz"), 2, "val"), rPr.Child("rFonts").Attr("ascii"), HexColor.FindString(rPr.Val("color"))
	return Lasting(p)
}

// RunProperties changes only the elements whose properties differ from those of the import.
func RunProperties(was, now property.Props) string {
	return Wrapped("rPr", RunElements(was, now).String())
}

func RunElements(was, now property.Props) *Elements {
	e := ElementsOf(ooxml.Parse(was[KeyXML]), RunOrder)
	e.writeMappings(RunMappings, was, now)
	if now["size"] != was["size"] {
		e.SetVal("sz", inUnits(now["size"], 2))
		e.SetVal("szCs", inUnits(now["size"], 2))
	}
	if now["font"] != was["font"] {
		e.setAttrs("rFonts", map[string]string{"ascii": now["font"], "hAnsi": now["font"], "asciiTheme": "", "hAnsiTheme": ""})
	}
	if now["color"] != was["color"] {
		e.SetVal("color", now["color"])
	}
	return e
}

func ReadParagraphProperties(pPr *ooxml.Node) property.Props {
	p := ReadMappings(pPr, paragraphMappings)
	numPr, indent, spacing := pPr.Child("numPr"), pPr.Child("ind"), pPr.Child("spacing")
	p["list"], p["level"] = numPr.Val("numId"), numPr.Val("ilvl")
	if p["list"] == "0" {
		p["list"] = "none"
	}
	if level, ok := pPr.Child("outlineLvl").Int("val"); ok && level >= 0 && level < 9 {
		p["outline"] = strconv.Itoa(level + 1)
	}
	p["indent"] = points(indent, 20, "left", "start")
	p["first_line"] = cmp.Or(points(indent, -20, "hanging"), points(indent, 20, "firstLine"))
	p["before"], p["after"] = points(spacing, 20, "before"), points(spacing, 20, "after")
	return Lasting(p)
}

// ParagraphProperties is like runProperties. It is given the number by which Word knows each list.
func ParagraphProperties(was, now property.Props, numberOf func(list string) string) *Elements {
	e := ElementsOf(ooxml.Parse(was[KeyXML]), ParagraphOrder)
	differs := func(key string) bool { return was[key] != now[key] }
	e.writeMappings(paragraphMappings, was, now)
	if differs("list") || differs("level") {
		e.Set("numPr", Wrapped("numPr", Valued("ilvl", now["level"])+Valued("numId", numberOf(now["list"]))))
	}
	if differs("outline") {
		e.Set("outlineLvl", "")
		if level := now.Number("outline"); level > 0 {
			e.SetVal("outlineLvl", strconv.Itoa(level-1))
		}
	}
	if differs("indent") || differs("first_line") {
		attrs := map[string]string{"left": inUnits(now["indent"], 20), "start": "", "hanging": "", "firstLine": inUnits(now["first_line"], 20)}
		if hanging, hangs := strings.CutPrefix(attrs["firstLine"], "-"); hangs {
			attrs["hanging"], attrs["firstLine"] = hanging, ""
		}
		e.setAttrs("ind", attrs)
	}
	if differs("before") || differs("after") {
		e.setAttrs("spacing", map[string]string{"before": inUnits(now["before"], 20), "after": inUnits(now["after"], 20), "beforeAutospacing": "", "afterAutospacing": ""})
	}
	return e
}
