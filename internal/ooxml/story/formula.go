package story

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// aroundParts has what a line of text needs around the parts of an equation. Any other part goes by its name.
var aroundParts = map[string][2]string{
	"num": {"[", "]"}, "den": {"/[", "]"}, "sup": {"^[", "]"}, "sub": {"_[", "]"}, "rad": {"√[", "]"}, "mr": {"[", "]"},
	"oMathPara": {}, "oMath": {}, "e": {}, "f": {}, "sSup": {}, "sSub": {}, "sSubSup": {}, "func": {}, "fName": {}, "box": {},
}

// Formula writes an equation on one line, such as [A+B]/[C]. Editors space one as they like, choose its minus, and turn typed brackets into built ones.
func Formula(equation *ooxml.Node, styles Styles, counts Reading) string {
	return strings.ReplaceAll(strings.Join(strings.Fields(formula(equation, styles, counts)), ""), "−", "-")
}

func formula(n *ooxml.Node, styles Styles, counts Reading) string {
	name := n.Local()
	switch {
	case name == "" || strings.HasSuffix(name, "Pr"):
		return ""
	case IsInsertion(n.Name) && !counts(Piece{Tracking: Tracking{Inserted: &Change{}}}), IsDeletion(n.Name) && !counts(Piece{Tracking: Tracking{Deleted: &Change{}}}):
		return ""
	case name == "r":
		return Read(n, styles).Words(counts)
	}
	property := func(local, usual string) string {
		if p := n.Child(n.Name + "Pr").Child(strings.TrimSuffix(n.Name, name) + local); p != nil {
			return p.Attr("val")
		}
		return usual
	}
	var parts []string
	for child := range n.Children() {
		if part := formula(child, styles, counts); part != "" {
			parts = append(parts, part)
		}
	}
	around, isKnown := aroundParts[name]
	switch {
	case len(parts) == 0:
		return ""
	case name == "d":
		return property("begChr", "(") + strings.Join(parts, property("sepChr", "|")) + property("endChr", ")")
	case name == "nary":
		around = [2]string{cmp.Or(property("chr", ""), "∫") + "[", "]"}
	case name == "mr" || name == "eqArr":
		return "[" + strings.Join(parts, ";") + "]"
	case property("type", "") == "noBar", !isKnown && name != n.Name:
		around = [2]string{name + property("chr", "") + "[", "]"}
	}
	return around[0] + strings.Join(parts, "") + around[1]
}
