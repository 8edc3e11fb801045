package survey

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// This file has all that may differ without being listed. Add to it only what no reader sees, or what an editor was seen to change by saving.

var (
	// idleElements and idleAttributes change nothing on the page. Styles and lists count by what they give.
	idleElements = setOf(`rStyle pStyle tblStyle numPr rPr sectPr lang noProof webHidden cnfStyle divId tblCaption tblDescription cellMerge
		headerReference footerReference printerSettings paperSrc formProt footnote endnote`)
	idleAttributes = setOf("hint code")
	idleSettings   = setOf(`zoom view rsids proofState trackRevisions revisionView docId activeWritingStyle attachedTemplate removePersonalInformation removeDateAndTime
		shapeDefaults hdrShapeDefaults themeFontLang decimalSymbol listSeparator chartTrackingRefBased stylePaneFormatFilter stylePaneSortMethod documentProtection
		hideSpellingErrors hideGrammaticalErrors doNotTrackMoves doNotTrackFormatting savePreviewPicture evenAndOddHeaders docVars`)
	// idleInObjects are the names and the numbers that editors give them.
	idleInObjects = setOf("id name spid anchorId editId descr title alt gfxdata ObjectID ShapeID extLst Ignorable lang dirty endParaRPr rsidR")
	// mayBeEmpty are no switches, so they say nothing by being there.
	mayBeEmpty = setOf("rFonts ind spacing tabs pBdr tblBorders tcBorders tblCellMar tcMar pgBorders pgNumType cols docGrid footnotePr endnotePr compat")

	// takenOver are what a reply suggests itself, in the body.
	takenOver = setOf("b i u strike caps smallCaps vertAlign highlight color sz vanish")

	// rewritten are what one editor writes otherwise than another, in ways that cannot be worked back. They count only if both files name the same editor.
	rewritten = regexp.MustCompile(`^(label )?(settings|details|theme|sections|blank|suppressAutoHyphens|widowControl|overflowPunct|docGrid|kern|szCs|bCs|iCs|rFonts (eastAsia|cs)|pgMar (header|footer)|cols (space|equalWidth)|` +
		`tabs|tblBorders|tcBorders|tblCellMar|tcMar|tcW|tblLayout|tblStyle\w+|tblLook)( |$)| theme\w+$`)
)

// nameOf gives the older of two names for one side.
func nameOf(local string) string {
	switch local {
	case "start":
		return "left"
	case "end":
		return "right"
	}
	return local
}

// usual are the values that hold where a file says nothing.
var usual = map[string]string{
	"w": "100", "color": "000000", "sz": "20", "vertAlign": "baseline", "jc": "left", "vAlign": "top", "textDirection": "lrtb", "gridSpan": "1", "outlineLvl": "9",
	"type": "nextpage", "pgSz orient": "portrait", "cols num": "1", "pgNumType fmt": "decimal", "trHeight hRule": "atleast", "spacing line": "240",
	"label suff": "tab", "label lvlJc": "left", "footnotePr numFmt": "decimal", "endnotePr numFmt": "lowerroman", "tblLayout type": "autofit",
}

// plain gives one spelling to the values that mean the same.
func plain(key, value string) string {
	switch value = nameOf(strings.ToLower(value)); value {
	case "0", "false", "off", "none", "nil", "auto", "dxa", usual[key]:
		return ""
	case "true", "on":
		return "1"
	}
	return value
}

// addPlainly is for the properties that can be written in several ways. It reports whether an element is one.
func (v values) addPlainly(path, name string, n *ooxml.Node) bool {
	switch key := strings.Clone(path + name); {
	case name == "rFonts":
		for script, theme := range map[string]string{"ascii": "asciiTheme", "hAnsi": "hAnsiTheme", "eastAsia": "eastAsiaTheme", "cs": "cstheme"} {
			if n.Attr(theme) != "" {
				v.put(key+" "+script, themed+n.Attr(theme))
			} else if font, _, _ := strings.Cut(n.Attr(script), ";"); font != "" { // LibreOffice adds the font's other names.
				v.put(key+" "+script, font)
			}
		}
	case name == "ind":
		for attr, value := range n.Attrs() {
			if local := nameOf(attr[strings.IndexByte(attr, ':')+1:]); local == "hanging" {
				v.put(key+" firstLine", strings.TrimSuffix("-"+value, "-0"))
			} else if local != "firstLine" || n.Attr("hanging") == "" {
				v.put(key+" "+local, value)
			}
		}
	case name == "shd":
		pattern, fill := plain("", strings.TrimPrefix(n.Attr("val"), "clear")), plain("", n.Attr("fill"))
		if pattern != "" {
			pattern += " " + plain("", n.Attr("color"))
		}
		v.put(key, pattern+fill)
		v.put(key+" themeFill", n.Attr("themeFill")+n.Attr("themeFillTint")+n.Attr("themeFillShade"))
	case name == "tab":
		const step = 20 // a point
		at, _ := n.Int("pos")
		kind := strings.NewReplacer("clear", "", "num", "left").Replace(nameOf(n.Attr("val")))
		v.put(key+" "+strconv.Itoa((at+step/2)/step), kind+plain("", n.Attr("leader")))
	case name == "widowControl" || name == "snapToGrid" || name == "overflowPunct" || name == "kinsoku" || strings.HasPrefix(name, "autoSpace"): // These are on unless they are turned off.
		v.put(key, strconv.FormatBool(!n.IsOn()))
	case name == "vMerge" || name == "hMerge":
		v.put(key, cmp.Or(n.Attr("val"), "continue"))
	case name == "bdr" || strings.HasSuffix(path, "Bdr ") || strings.HasSuffix(path, "Borders "):
		for _, attr := range []string{"sz", "color", "space", "shadow"} {
			if v.put(key+" "+attr, strings.TrimPrefix(n.Attr(attr), "000000")); plain("", n.Attr("val")) == "" {
				v.put(key+" "+attr, "")
			}
		}
		v.put(key, n.Attr("val"))
	default:
		return false
	}
	return true
}

// lengths are measured in twentieths of a point, which editors round by converting them.
var lengths = setOf("gridCol ind spacing pgSz pgMar tblW tcW tblInd trHeight size position tblCellMar tcMar cols framePr tblpPr")

const rounding, refitting = 4, 40

// Rounding is the most points by which saving changes a length.
const Rounding = rounding / 20.0

// isFromSaving is for a fact that differs.
func (c *comparer) isFromSaving(subject int, key string, old, new *facts) bool {
	first, _, _ := strings.Cut(key, " ")
	was, is := old.values[key], new.values[key]
	a, errA := strconv.ParseFloat(cmp.Or(was, "0"), 64)
	b, errB := strconv.ParseFloat(cmp.Or(is, "0"), 64)
	if subject != ofRun && lengths[first] && errA == nil && errB == nil && math.Abs(a-b) <= rounding {
		return true
	}
	if first == edge { // One editor's files are compared by what they state.
		return c.old.editor == c.new.editor || isSameEdge(key, old, new)
	}
	if c.old.editor == c.new.editor || first == "tabs" { // But see movesNothing.
		return false
	}
	isFitted := key == "tblW w" && was == "" || first == "gridCol" && math.Abs(a-b) <= refitting                  // It has worked out a table's widths anew.
	isSupplied := (first == "pgSz" || first == "pgMar") && old.values[first+" w"]+old.values[first+" left"] == "" // The sent file left it to the editor.
	isSpelledOut := key == "fillColours" && len(was) != len(is)                                                   // It has written out the colours that had names.
	return isSpelledOut || key == "covering" && b < a || isFitted || isSupplied || rewritten.MatchString(key) || old.may[[2]string{key, is}]
}

// isOnlySectionBreak is true of an empty paragraph that ends a section. LibreOffice keeps the break, and writes a new paragraph for it.
func (c *comparer) isOnlySectionBreak(was, is *setting) bool {
	isOne := func(s *setting) bool { return s.of[ofParagraph].endsSection && s.of[ofObject] != nil }
	return c.old.editor != c.new.editor && isOne(was) && isOne(is)
}

// wasInField reports whether the words that new ones replace, in the same field, had a fact too. An editor writes a page's number anew.
func (c *comparer) wasInField(key string, replaced collate.Span, is *setting) bool {
	for was := range c.old.within(replaced) {
		old, new := was.of[ofField], is.of[ofField]
		return old != nil && new != nil && maps.Equal(old.values, new.values) && cmp.Or(was.of[ofRun], none).values[key] == is.of[ofRun].values[key]
	}
	return false
}

// movesNothing is true of the tab stops of a paragraph without a tab, and of one at the margin. Another editor writes those in its own way.
func (c *comparer) movesNothing(key string, end int) bool {
	return c.old.editor != c.new.editor && strings.HasPrefix(key, "tabs ") && (key == "tabs tab 0" || !strings.Contains(c.new.around(end, "\n"), "\t"))
}

// appliesTo is false of a run's property for other scripts than its words have.
func appliesTo(key, words string, run *facts) bool {
	if key != "szCs" && key != "bCs" && key != "iCs" && key != "rFonts cs" && key != "rFonts eastAsia" {
		return true
	}
	isOther := func(r rune) bool {
		return !unicode.In(r, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Common)
	}
	return run.values["cs"]+run.values["rtl"] != "" || strings.ContainsFunc(words, isOther)
}
