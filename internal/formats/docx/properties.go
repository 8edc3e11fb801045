package docx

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
	keyXML     = "xml"     // the properties' elements, an item's element, or what a container has before its first block
	keyOpen    = "open"    // a container's start tag
	keyClose   = "close"   // a container's or a wrapper's end tags
	keyRun     = "run"     // "true" for an item that lies in a run
	keyRunXML  = "run_xml" // that run's properties
	keyComment = "comment" // the ID of the comment that an item anchors
	keyAuthor  = "author"  // who inserted a note, whose tracked changes within it are decided with its reference
	keyDeleter = "deleter" // likewise, who deleted it
	keySpan    = "span"
	keyTracked = "tracked" // "true" for a row or a cell whose insertion or deletion is tracked

	keySuggestions = "suggestions" // for each tracked element of a note or a header, the ID of its suggestion, if any. Spaces part them
	keyParagraphs  = "paragraphs"  // how many a wrapper of blocks held
	keyImplied     = "implied"     // "true" for the end of a field whose words Word works out from its start, and which the file does not hold

	// A run's definition may have one character that the file wrote as an element, such as a symbol.
	keyCharacter, keyCharacterXML = "character", "character_xml"
	// Or it may have one that the file drew in a symbol font, and that the text has as the file wrote it.
	keyGlyph = "glyph"
)

// The schema fixes the order of properties, and Word refuses a file that has another.
var (
	runOrder = strings.Fields(`ins del moveFrom moveTo rStyle rFonts b bCs i iCs caps smallCaps strike dstrike outline shadow emboss imprint noProof snapToGrid
		vanish webHidden color spacing w kern position sz szCs highlight u effect bdr shd fitText vertAlign rtl cs em lang eastAsianLayout specVanish oMath * rPrChange`)
	paragraphOrder = strings.Fields(`pStyle keepNext keepLines pageBreakBefore framePr widowControl numPr suppressLineNumbers pBdr shd tabs suppressAutoHyphens kinsoku
		wordWrap overflowPunct topLinePunct autoSpaceDE autoSpaceDN bidi adjustRightInd snapToGrid spacing ind contextualSpacing mirrorIndents suppressOverlap jc
		textDirection textAlignment textboxTightWrap outlineLvl divId cnfStyle * rPr sectPr pPrChange`)
	rowOrder  = strings.Fields(`gridBefore gridAfter * ins del trPrChange`)
	cellOrder = strings.Fields(`cnfStyle tcW gridSpan hMerge vMerge tcBorders shd noWrap tcMar textDirection tcFitText vAlign hideMark * cellIns cellDel cellMerge tcPrChange`)
)

// elements is a list of properties that is being changed.
type elements struct {
	order []string
	nodes []*ooxml.Node
}

func elementsOf(holder *ooxml.Node, order []string) *elements {
	e := &elements{order: order}
	for n := range holder.Children() {
		if n.Name != "" {
			e.nodes = append(e.nodes, n)
		}
	}
	return e
}

func (e *elements) get(name string) *ooxml.Node {
	for _, n := range e.nodes {
		if n.Local() == name {
			return n
		}
	}
	return nil
}

func (e *elements) rank(name string) int {
	if i := slices.Index(e.order, name); i >= 0 {
		return i
	}
	return slices.Index(e.order, "*")
}

// set replaces an element, or removes it if xml is empty.
func (e *elements) set(name, xml string) {
	e.nodes = slices.DeleteFunc(e.nodes, func(n *ooxml.Node) bool { return n.Local() == name })
	if xml == "" {
		return
	}
	i := slices.IndexFunc(e.nodes, func(n *ooxml.Node) bool { return e.rank(n.Local()) > e.rank(name) })
	if i < 0 {
		i = len(e.nodes)
	}
	e.nodes = slices.Insert(e.nodes, i, &ooxml.Node{Name: name, Raw: xml})
}

// setVal is set for an element that has only a value.
func (e *elements) setVal(name, value string) { e.set(name, valued(name, value)) }

// setAttrs changes some attributes of an element, and removes those whose values are empty.
func (e *elements) setAttrs(name string, attrs map[string]string) {
	xml := ""
	for attr, value := range e.get(name).Attrs() {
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
	e.set(name, xml)
	if xml != "" {
		e.get(name).Tag = xml
	}
}

func (e *elements) String() string {
	var b strings.Builder
	for _, n := range e.nodes {
		b.WriteString(n.Raw)
	}
	return b.String()
}

func valued(name, value string) string {
	if value == "" {
		return ""
	}
	return "<w:" + name + ` w:val="` + ooxml.Escape(value) + `"/>`
}

func wrapped(name, content string) string {
	if content == "" {
		return ""
	}
	return "<w:" + name + ">" + content + "</w:" + name + ">"
}

// A mapping is a property that is one element's value. Its words are Word's and ours, in pairs; with none, the value is the same for both.
type mapping struct {
	key, element string
	words        []string
}

var toggle = []string{"1", "true", "0", "false", "", "true", "true", "true", "on", "true", "false", "false", "off", "false"}

var runMappings = []mapping{
	{"style", "rStyle", nil}, {"bold", "b", toggle}, {"italic", "i", toggle}, {"caps", "caps", toggle}, {"small_caps", "smallCaps", toggle},
	{"strike", "strike", toggle}, {"hidden", "vanish", toggle}, {"highlight", "highlight", nil},
	{"underline", "u", []string{"single", "true", "none", "false", "double", "true", "thick", "true", "words", "true", "dotted", "true", "dash", "true", "wave", "true"}},
	{"script", "vertAlign", []string{"superscript", "super", "subscript", "sub", "baseline", "none"}},
}

var paragraphMappings = []mapping{
	{"style", "pStyle", nil},
	{"align", "jc", []string{"left", "left", "center", "center", "right", "right", "both", "justify", "start", "left", "end", "right", "distribute", "justify"}},
}

// translate finds a word on one side of the pairs, 0 for Word's or 1 for ours, and returns the other.
func (m mapping) translate(word string, side int) string {
	if m.words == nil {
		return word
	}
	for i := 0; i < len(m.words); i += 2 {
		if m.words[i+side] == word {
			return m.words[i+1-side]
		}
	}
	return ""
}

func readMappings(holder *ooxml.Node, mappings []mapping) property.Props {
	p := property.Props{}
	for _, m := range mappings {
		if n := holder.Child(m.element); n != nil {
			p[m.key] = m.translate(n.Attr("val"), 0)
		}
	}
	return p
}

func (e *elements) writeMappings(mappings []mapping, was, now property.Props) {
	for _, m := range mappings {
		if now[m.key] != was[m.key] {
			e.setVal(m.element, m.translate(now[m.key], 1))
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

var hexColor = regexp.MustCompile(`^[0-9A-Fa-f]{6}$`)

// lasting drops the empty properties, and copies the others out of the part's window.
func lasting(p property.Props) property.Props {
	for key, value := range p {
		p[key] = strings.Clone(value)
	}
	maps.DeleteFunc(p, func(_, value string) bool { return value == "" })
	return p
}

func readRunProperties(rPr *ooxml.Node) property.Props {
	p := readMappings(rPr, runMappings)
	p["size"], p["font"], p["color"] = points(rPr.Child("sz"), 2, "val"), rPr.Child("rFonts").Attr("ascii"), hexColor.FindString(rPr.Val("color"))
	return lasting(p)
}

// runProperties changes only the elements whose properties differ from those of the import.
func runProperties(was, now property.Props) string {
	return wrapped("rPr", runElements(was, now).String())
}

func runElements(was, now property.Props) *elements {
	e := elementsOf(ooxml.Parse(was[keyXML]), runOrder)
	e.writeMappings(runMappings, was, now)
	if now["size"] != was["size"] {
		e.setVal("sz", inUnits(now["size"], 2))
		e.setVal("szCs", inUnits(now["size"], 2))
	}
	if now["font"] != was["font"] {
		e.setAttrs("rFonts", map[string]string{"ascii": now["font"], "hAnsi": now["font"], "asciiTheme": "", "hAnsiTheme": ""})
	}
	if now["color"] != was["color"] {
		e.setVal("color", now["color"])
	}
	return e
}

func readParagraphProperties(pPr *ooxml.Node) property.Props {
	p := readMappings(pPr, paragraphMappings)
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
	return lasting(p)
}

// paragraphProperties is like runProperties. It is given the number by which Word knows each list.
func paragraphProperties(was, now property.Props, numberOf func(list string) string) *elements {
	e := elementsOf(ooxml.Parse(was[keyXML]), paragraphOrder)
	differs := func(key string) bool { return was[key] != now[key] }
	e.writeMappings(paragraphMappings, was, now)
	if differs("list") || differs("level") {
		e.set("numPr", wrapped("numPr", valued("ilvl", now["level"])+valued("numId", numberOf(now["list"]))))
	}
	if differs("outline") {
		e.set("outlineLvl", "")
		if level := now.Number("outline"); level > 0 {
			e.setVal("outlineLvl", strconv.Itoa(level-1))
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
