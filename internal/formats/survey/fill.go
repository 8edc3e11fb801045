package survey

import (
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A shape can make words unreadable by lying over them, or by its colour behind them. Editors write a shape in one of two languages, and each says both.

var (
	olderShapes = setOf("rect roundrect oval shape")
	isBehind    = regexp.MustCompile(`z-index:\s*-`)
	hexColour   = regexp.MustCompile(`[0-9a-f]{6}`)
)

// fillsOf counts the filled shapes of an object that lie before the text, and gives the colours of all, as far as it spells those out.
func fillsOf(object *ooxml.Node) (covering int, colours string) {
	var visit func(n *ooxml.Node, isInFront bool)
	visit = func(n *ooxml.Node, isInFront bool) {
		isFilled, colour := false, ""
		isInFront = isInFront && !n.Says("behindDoc") && !isBehind.MatchString(n.Attr("style"))
		switch {
		case n == nil || n.Local() == "txbxContent" || n.Local() == "pic" || n.Local() == "extLst":
			return
		case story.OffersForms(n):
			visit(story.ShownForm(n), isInFront)
			return
		case olderShapes[n.Local()]:
			isFilled, colour = !strings.HasPrefix(n.Attr("filled"), "f") && !strings.Contains(n.Raw, "imagedata"), n.Attr("fillcolor")
		}
		for child := range n.Children() {
			if n.Local() == "spPr" && strings.HasSuffix(child.Name, "Fill") && child.Local() != "noFill" {
				isFilled, colour = true, child.Val(child.Prefix()+"srgbClr")
			}
			if n.Local() == "wsp" && child.Local() == "spPr" && !hasFill(child) { // Its style fills it.
				isFilled = strings.Contains(n.Raw, "fillRef")
			}
			visit(child, isInFront)
		}
		if isFilled {
			colours += hexColour.FindString(strings.ToLower(colour))
		}
		if isFilled && isInFront {
			covering++
		}
	}
	visit(object, true)
	return covering, strings.Clone(colours)
}

func hasFill(properties *ooxml.Node) bool {
	return slices.ContainsFunc(slices.Collect(properties.Children()), func(n *ooxml.Node) bool { return strings.HasSuffix(n.Name, "Fill") })
}
