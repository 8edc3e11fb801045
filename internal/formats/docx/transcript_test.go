package docx

import (
	"strings"
	"testing"
)

// A transcript has what was said in a random negotiation, so that a failure can be traced from its log.
type transcript []func() string

func (s *transcript) addFile(t testing.TB, what string, file []byte) {
	*s = append(*s, func() string { return what + ": " + markedUp(treeOf(partsOf(t, file)[mainPart])) })
}

func (s *transcript) logIfFailed(t testing.TB) {
	const shown = 9
	said := map[string]bool{}
	for _, entry := range (*s)[max(0, len(*s)-shown*oneIf(t.Failed())):] {
		if what, words, _ := strings.Cut(entry(), ": "); !said[words] {
			t.Log(what + ": " + words)
			said[words] = true
		} else {
			t.Log(what + " again")
		}
	}
}

// markedUp has our changes as +{} and -{}, theirs as ⊕{} and ⊖{}, a table in ⟦⟧, a row in <> and a cell in [].
func markedUp(e *tree) string {
	sign := func(e *tree) string {
		signs := map[string]string{"ins": "+⊕", "cellIns": "+⊕", "moveTo": "+⊕", "del": "-⊖", "cellDel": "-⊖", "moveFrom": "-⊖"}[e.XMLName.Local]
		if signs == "" {
			return map[string]string{"vanish": "~"}[e.XMLName.Local]
		}
		return string([]rune(signs)[oneIf(them(e.attr("author")))])
	}
	name, marks, within := e.XMLName.Local, "", ""
	for _, mark := range append(e.child(name+"Pr", "rPr").Children, e.child(name+"Pr").Children...) {
		marks += sign(mark)
	}
	for _, child := range e.Children {
		if !strings.HasSuffix(child.XMLName.Local, "Pr") {
			within += markedUp(child)
		}
	}
	if sign(e) != "" {
		return sign(e) + "{" + within + "}"
	}
	forms := map[string]string{"t": e.Words, "delText": e.Words, "r": marks + within, "p": within + marks + "¶", "tc": "[" + marks + " " + within + "]",
		"tr": "<" + marks + within + ">", "tbl": "⟦" + within + "⟧", "footnoteReference": "^", "fldChar": "‹", "bookmarkStart": "⚑", "br": "↵"}
	if form, found := forms[name]; found {
		return form
	}
	return within
}
