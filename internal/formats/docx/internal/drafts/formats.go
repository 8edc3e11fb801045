package drafts

import (
	"cmp"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// Editors move properties between a run and its style as they please, so drafts are compared by what they show.

// ComparedText has the properties of text that are compared, each with the value that turns it off.
var ComparedText = map[string]string{
	"bold": "false", "italic": "false", "underline": "false", "strike": "false", "caps": "false", "small_caps": "false",
	"script": "none", "highlight": "none", "color": "000000", "size": "10",
}

// ShownLook has all of ComparedText, as characters with a look show them in a paragraph.
func (d *Draft) ShownLook(look text.Look, paragraph sheet.Props) text.Look {
	key := [2]text.Look{look, text.Look(paragraph.Get("style"))}
	shown, known := d.looks[key]
	if known {
		return shown
	}
	inherited := d.inherited(paragraph)
	for name, off := range ComparedText {
		own := look.Get(name)
		if style := look.Get("style"); style != "" {
			own = cmp.Or(own, d.Doc.Catalog.Style(style).Text[name])
		}
		shown = shown.With(name, cmp.Or(own, inherited[name], off))
	}
	d.looks[key] = shown.With("color", strings.ToUpper(shown.Get("color")))
	return d.looks[key]
}

// inherited is what a paragraph gives its characters. A catalog has a file's defaults only within the styles that the file defines.
func (d *Draft) inherited(paragraph sheet.Props) property.Props {
	if d.ownStyles == nil {
		d.ownStyles = wordfile.NewCatalogReader()
		_ = d.File.Each(d.File.Part("styles"), d.ownStyles.ReadCopy) // Reading the file has checked it.
	}
	own, id := d.ownStyles, d.styleOf(paragraph)
	styled := d.Doc.Catalog.Style(id).Text
	if own.Catalog.DefaultStyle == "" && id != paragraph.Get("style") {
		return styled.With(own.Defaults.Text)
	}
	return own.Defaults.Text.With(styled)
}

// styleOf is the default style for a paragraph that names none which is defined.
func (d *Draft) styleOf(paragraph sheet.Props) string {
	if id := paragraph.Get("style"); id != "" && d.Doc.Catalog.Style(id).Name != "" {
		return id
	}
	return d.Doc.Catalog.DefaultStyle()
}

// A Shape is what is compared of a paragraph's properties.
type Shape struct{ Style, Align, List, Level string }

// ShapeOf has the name of the style, since editors translate its ID.
func (d *Draft) ShapeOf(paragraph sheet.Props) Shape {
	s, known := d.shapes[paragraph]
	if known {
		return s
	}
	s = Shape{Align: cmp.Or(d.Doc.Effective(paragraph, "align"), "left"), List: "none"}
	if id := d.styleOf(paragraph); id != d.Doc.Catalog.DefaultStyle() {
		s.Style = strings.ToLower(d.Doc.Catalog.Style(id).Name)
	}
	if list := d.Doc.Effective(paragraph, "list"); d.Doc.Catalog.List(list) != nil {
		s.List, s.Level = list, cmp.Or(d.Doc.Effective(paragraph, "level"), "0")
	}
	d.shapes[paragraph] = s
	return s
}

// Reformatted gives a look the properties in which two shown looks differ.
func Reformatted(look, shown, wanted text.Look) text.Look {
	for name, value := range sheet.Changes(shown, wanted) {
		look = look.With(name, value)
	}
	return look
}

// Formatter is who has tracked a change of the properties with which a run or a paragraph was read, or nil.
func (d *Draft) Formatter(stored text.Look) *wordfile.Revision {
	if xml := d.Doc.Definition(vocab.DefOf(stored))[markup.KeyXML]; strings.Contains(xml, "PrChange") {
		properties := ooxml.Parse(xml)
		if change := cmp.Or(properties.Child("rPrChange"), properties.Child("pPrChange")); change != nil {
			return wordfile.ReadRevision(change)
		}
	}
	return nil
}

// A font, an indent or a spacing of theirs is only listed, but a turn tracks ours. Editors write out what a theme or a table's style gives,
// which we cannot work out. So these count only where our own text says what they are.

// FontOf is "" where a theme decides.
func (d *Draft) FontOf(look text.Look, paragraph sheet.Props) string {
	font, _, _ := strings.Cut(cmp.Or(look.Get("font"), wordfile.StylesOf(d.Doc.Catalog).Font(look.Get("style"), d.styleOf(paragraph))), ";") // LibreOffice adds its other names.
	return font
}

// LengthOf is a paragraph's indent or spacing, in points.
func (d *Draft) LengthOf(paragraph sheet.Props, name string) float64 {
	own, s := paragraph.Get(name), d.ShapeOf(paragraph)
	if level, _ := strconv.Atoi(s.Level); own == "" && s.List != "none" {
		own = d.Doc.Catalog.List(s.List).Levels[min(max(level, 0), property.MaxLevels-1)].Paragraph[name]
	}
	length, _ := strconv.ParseFloat(cmp.Or(own, d.Doc.Effective(paragraph, name)), 64) // None is 0.
	return length
}
