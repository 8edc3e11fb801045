package docx

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
)

// wordsOf is the text of a note, a comment or an object, with the tracked changes of some authors accepted, and the others' rejected.
func wordsOf(holder *ooxml.Node, accepts func(author string) bool) string {
	var b strings.Builder
	holder.Walk(func(n *ooxml.Node) bool {
		words, goesOn := shownBy(n, b.Len() == 0, accepts)
		b.WriteString(words)
		return goesOn
	})
	return b.String()
}

// shownBy gives what one node adds to such a text, and whether those within it may add more.
func shownBy(n *ooxml.Node, atStart bool, accepts func(author string) bool) (words string, goesOn bool) {
	switch {
	case n.Name == "br" || n.Name == "p" && !atStart:
		words = "\n"
	case n.Name == "r" && ownHiding(n.Child("rPr")) == "true":
		return "", false
	case n.Name != "" && n.Local() == "t":
		words = n.Text()
	case isInsertion(n.Name) || isDeletion(n.Name):
		return "", isInsertion(n.Name) == accepts(authorOf(n))
	default:
		words = charactersOf(n)
	}
	return words, charactersOf(n) == "" && n.Name != "pPr" && n.Name != "rPr" && !strings.HasSuffix(n.Name, ":Fallback")
}

// ownHiding is what a run's properties say of that, if anything.
func ownHiding(rPr *ooxml.Node) string {
	if vanish := rPr.Child("vanish"); vanish != nil {
		return mapping{words: toggle}.translate(vanish.Attr("val"), 0)
	}
	return ""
}

var lineEndsToSpaces = strings.NewReplacer("\r\n", " ", "\n", " ", "\r", " ")

// charactersOf is what an element within a run stands for in the text, if anything.
func charactersOf(n *ooxml.Node) string {
	switch n.Name {
	case "t", "delText":
		s := n.Text()
		if strings.ContainsAny(s, "\r\n") {
			return lineEndsToSpaces.Replace(s)
		}
		return s
	case "sym":
		return symbolOf(n.Attr("font"), n.Attr("char"))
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
	case "mc:AlternateContent": // Word writes an emoji as a symbol, with its text to fall back on.
		if !hasWords(n.Child("mc:Choice")) {
			return charactersOf(cmp.Or(n.Child("mc:Fallback").Child("t"), &ooxml.Node{}))
		}
	}
	return ""
}
