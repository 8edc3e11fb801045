package writing

import (
	"regexp"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// Word's Selection pane can hide a text box or a picture, so that no page shows it.

var hidingStyle = regexp.MustCompile(`(?:^|;)\s*visibility:\s*hidden`)

// hidesItself reports whether a start tag is that of a hidden shape of VML.
func hidesItself(n *ooxml.Node) bool {
	return strings.Contains(n.Tag, "visibility") && hidingStyle.MatchString(n.Attr("style"))
}

// hidesHolder reports whether a start tag says that the shape of DrawingML which it lies in is hidden.
func hidesHolder(n *ooxml.Node) bool {
	isName := n.Local() == "docPr" || n.Local() == "cNvPr"
	return isName && (n.Attr("hidden") == "1" || n.Attr("hidden") == "true")
}

// isHiddenShape is given a whole element.
func isHiddenShape(n *ooxml.Node) bool {
	for child := range n.Children() {
		if hidesHolder(child) || child.Local() == "nvPicPr" && isHiddenShape(child) {
			return true
		}
	}
	return hidesItself(n)
}

// shapeContents hold a shape's picture, its WordArt or its link. A shape is valid without them.
var shapeContents = markup.SetOf("blip imagedata fill stroke textpath hlinkClick hlinkHover")

// blankPicture stands for a chart or a diagram, whose frame may not be empty.
const blankPicture = ` uri="http://schemas.openxmlformats.org/drawingml/2006/picture">` +
	`<pic:pic xmlns:pic="http://schemas.openxmlformats.org/drawingml/2006/picture">` +
	`<pic:nvPicPr><pic:cNvPr id="0" name=""/><pic:cNvPicPr/></pic:nvPicPr><pic:blipFill/><pic:spPr/></pic:pic>`

// isShapeContent reports whether a start tag within a shape begins what that would show.
func isShapeContent(n *ooxml.Node) bool {
	if n.Local() == "graphicData" {
		return !n.IsEmpty() && (strings.Contains(n.Attr("uri"), "/chart") || strings.HasSuffix(n.Attr("uri"), "/diagram"))
	}
	return shapeContents[n.Local()] || n.Local() == "txbxContent" && !n.IsEmpty()
}

// emptied gives what goes out for some content of a hidden shape. A part that only this named then stays behind too.
func emptied(content *ooxml.Node) string {
	switch content.Local() {
	case "txbxContent":
		return listedTag(content) + "<" + content.Prefix() + "p/>" + content.Close()
	case "graphicData":
		tag := content.TagWith(func(local, value string) (string, bool) { return value, local != "uri" })
		return strings.TrimSuffix(tag, ">") + blankPicture + content.Close()
	}
	return ""
}

func withHiddenShapesEmptied(whole *ooxml.Node) string {
	isHidden := map[*ooxml.Node]bool{}
	whole.Walk(func(n *ooxml.Node) bool {
		if isHidden[n] || isHiddenShape(n) {
			for child := range n.Children() {
				isHidden[child] = true
			}
		}
		return true
	})
	return markup.Replacing(whole, func(n *ooxml.Node) (string, bool) {
		if !isHidden[n] || !isShapeContent(n) {
			return "", false
		}
		return emptied(n), true
	})
}
