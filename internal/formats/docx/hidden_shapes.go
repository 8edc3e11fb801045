package docx

import (
	"regexp"
	"strings"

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

// emptiedBox is given a text box's content, which must have a paragraph.
func emptiedBox(content *ooxml.Node) string {
	return listedTag(content) + "<" + content.Prefix() + "p/>" + content.Close()
}

func withoutWordsOfHiddenShapes(whole *ooxml.Node) string {
	isHidden := map[*ooxml.Node]bool{}
	whole.Walk(func(n *ooxml.Node) bool {
		if isHidden[n] || isHiddenShape(n) {
			for child := range n.Children() {
				isHidden[child] = true
			}
		}
		return true
	})
	return replacing(whole, func(n *ooxml.Node) (string, bool) {
		if !isHidden[n] || n.Local() != "txbxContent" || n.IsEmpty() {
			return "", false
		}
		return emptiedBox(n), true
	})
}
