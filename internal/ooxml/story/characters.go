package story

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// OwnHiding is what a run's properties say of that: "true", "false" or nothing.
func OwnHiding(rPr *ooxml.Node) string {
	if vanish := rPr.Child("vanish"); vanish != nil {
		return strconv.FormatBool(!slices.Contains([]string{"0", "false", "off"}, vanish.Attr("val")))
	}
	return ""
}

// OneLine puts spaces in the place of line ends, as Word does within a run.
var OneLine = strings.NewReplacer("\r\n", " ", "\n", " ", "\r", " ")

// Characters is what an element within a run stands for in the text, if anything.
func Characters(n *ooxml.Node) string {
	switch n.Name {
	case "t", "delText":
		s := n.Text()
		if strings.ContainsAny(s, "\r\n") {
			return OneLine.Replace(s)
		}
		return s
	case "sym":
		if code, err := strconv.ParseUint(n.Attr("char"), 16, 21); err == nil {
			return Symbol(n.Attr("font"), rune(code))
		}
	case "tab", "ptab":
		return "\t"
	case "cr":
		return "\v"
	case "br":
		if kind := n.Attr("type"); kind == "" || kind == "textWrapping" {
			return "\v"
		}
	case "noBreakHyphen":
		return "\u2011"
	case "softHyphen":
		return "\u00ad"
	}
	if OffersForms(n) && !HasWords(ShownForm(n)) { // Word writes an emoji as a symbol, with its text to fall back on.
		return Characters(cmp.Or(Fallback(n).Child("t"), &ooxml.Node{}))
	}
	return ""
}

// HasWords counts deleted and hidden ones too.
func HasWords(holder *ooxml.Node) (found bool) {
	holder.Walk(func(n *ooxml.Node) bool {
		found = found || (n.Local() == "t" || n.Name == "delText") && n.Text() != ""
		return !found
	})
	return found
}
