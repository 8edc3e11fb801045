package docx

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/survey"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// Editors move properties between a run and its style as they please, so drafts are compared by what they show.

// comparedText has the properties of text that are compared, each with the value that turns it off.
var comparedText = map[string]string{
	"bold": "false", "italic": "false", "underline": "false", "strike": "false", "caps": "false", "small_caps": "false",
	"script": "none", "highlight": "none", "color": "000000", "size": "10",
}

// shownLook has all of comparedText, as characters with a look show them in a paragraph.
func (d *draft) shownLook(look text.Look, paragraph sheet.Props) text.Look {
	key := [2]text.Look{look, text.Look(paragraph.Get("style"))}
	shown, known := d.looks[key]
	if known {
		return shown
	}
	inherited := d.inherited(paragraph)
	for name, off := range comparedText {
		own := look.Get(name)
		if style := look.Get("style"); style != "" {
			own = cmp.Or(own, d.doc.Catalog.Style(style).Text[name])
		}
		shown = shown.With(name, cmp.Or(own, inherited[name], off))
	}
	d.looks[key] = shown.With("color", strings.ToUpper(shown.Get("color")))
	return d.looks[key]
}

// inherited is what a paragraph gives its characters. A catalog has a file's defaults only within the styles that the file defines.
func (d *draft) inherited(paragraph sheet.Props) property.Props {
	if d.ownStyles == nil {
		d.ownStyles = newCatalogReader()
		_ = d.file.Each(d.file.part("styles"), d.ownStyles.readCopy) // Reading the file has checked it.
	}
	own, id := d.ownStyles, d.styleOf(paragraph)
	styled := d.doc.Catalog.Style(id).Text
	if own.catalog.DefaultStyle == "" && id != paragraph.Get("style") {
		return styled.With(own.defaults.Text)
	}
	return own.defaults.Text.With(styled)
}

// styleOf is the default style for a paragraph that names none which is defined.
func (d *draft) styleOf(paragraph sheet.Props) string {
	if id := paragraph.Get("style"); id != "" && d.doc.Catalog.Style(id).Name != "" {
		return id
	}
	return d.doc.Catalog.DefaultStyle()
}

// A shape is what is compared of a paragraph's properties.
type shape struct{ style, align, list, level string }

// shapeOf has the name of the style, since editors translate its ID.
func (d *draft) shapeOf(paragraph sheet.Props) shape {
	s, known := d.shapes[paragraph]
	if known {
		return s
	}
	s = shape{align: cmp.Or(d.doc.Effective(paragraph, "align"), "left"), list: "none"}
	if id := d.styleOf(paragraph); id != d.doc.Catalog.DefaultStyle() {
		s.style = strings.ToLower(d.doc.Catalog.Style(id).Name)
	}
	if list := d.doc.Effective(paragraph, "list"); d.doc.Catalog.List(list) != nil {
		s.list, s.level = list, cmp.Or(d.doc.Effective(paragraph, "level"), "0")
	}
	d.shapes[paragraph] = s
	return s
}

// reformatted gives a look the properties in which two shown looks differ.
func reformatted(look, shown, wanted text.Look) text.Look {
	for name, value := range sheet.Changes(shown, wanted) {
		look = look.With(name, value)
	}
	return look
}

// formatter is who has tracked a change of the properties with which a run or a paragraph was read, or nil.
func (d *draft) formatter(stored text.Look) *revision {
	if xml := d.doc.Definition(vocab.DefOf(stored))[keyXML]; strings.Contains(xml, "PrChange") {
		properties := ooxml.Parse(xml)
		if change := cmp.Or(properties.Child("rPrChange"), properties.Child("pPrChange")); change != nil {
			return readRevision(change)
		}
	}
	return nil
}

// A font, an indent or a spacing of theirs is only listed, but a turn tracks ours. Editors write out what a theme or a table's style gives,
// which we cannot work out. So these count only where our own text says what they are.

// fontOf is "" where a theme decides.
func (d *draft) fontOf(look text.Look, paragraph sheet.Props) string {
	font, _, _ := strings.Cut(cmp.Or(look.Get("font"), stylesOf(d.doc.Catalog).Font(look.Get("style"), d.styleOf(paragraph))), ";") // LibreOffice adds its other names.
	return font
}

// withTheirFont gives a look of ours the font that its words have in their wording.
func (t *translator) withTheirFont(ours, theirs text.Look, ourLine, theirLine *line) text.Look {
	if ours.Get("font") == theirs.Get("font") || ours.Get("font") == "" && len(ourLine.path) > 0 {
		return ours
	}
	is, was := t.into.fontOf(ours, ourLine.props), t.from.fontOf(theirs, theirLine.props)
	if is == "" || strings.EqualFold(is, was) || story.IsSymbolFont(is) || story.IsSymbolFont(was) {
		return ours
	}
	return ours.With("font", theirs.Get("font"))
}

// lengthOf is a paragraph's indent or spacing, in points.
func (d *draft) lengthOf(paragraph sheet.Props, name string) float64 {
	own, s := paragraph.Get(name), d.shapeOf(paragraph)
	if level, _ := strconv.Atoi(s.level); own == "" && s.list != "none" {
		own = d.doc.Catalog.List(s.list).Levels[min(max(level, 0), property.MaxLevels-1)].Paragraph[name]
	}
	length, _ := strconv.ParseFloat(cmp.Or(own, d.doc.Effective(paragraph, name)), 64) // None is 0.
	return length
}

// withTheirLengths is withTheirFont for a paragraph's indents and spacing.
func (t *translator) withTheirLengths(ours, theirs sheet.Props) sheet.Props {
	for _, name := range []string{"indent", "first_line", "before", "after"} {
		if ours.Get(name) == theirs.Get(name) || ours.Get(name) == "" && ours.Get(vocab.PathKey) != "" {
			continue
		}
		if was := t.from.lengthOf(theirs, name); math.Abs(was-t.into.lengthOf(ours, name)) > survey.Rounding {
			ours = ours.With(name, theirs.Get(name))
		}
	}
	return ours
}
