package wordfile

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A clean export goes to the other side, who can unpack it. So it is made from lists of what may go out: here of the
// parts and the settings, and in writing/sieve.go of the elements. Any other part goes out only if something that goes out names it.
var (
	// RewrittenParts are the kinds, besides the main one, that go through a sieve.
	RewrittenParts = []string{"header", "footer", "footnotes", "endnotes", "settings", "styles", "numbering"}
	// UnnamedParts are the kinds that the main part uses without naming them.
	UnnamedParts = markup.SetOf("footnotes endnotes settings styles numbering fontTable theme webSettings")
	// EmbeddedFiles are the kinds that hold more than they show, such as the workbook behind a chart.
	EmbeddedFiles = markup.SetOf("package oleObject")
	Settings      = markup.SetOf(`zoom compat defaultTabStop defaultTableStyle evenAndOddHeaders mirrorMargins gutterAtTop footnotePr endnotePr mathPr
		characterSpacingControl noPunctuationKerning strictFirstAndLastChars autoHyphenation consecutiveHyphenLimit hyphenationZone doNotHyphenateCaps
		themeFontLang clrSchemeMapping decimalSymbol listSeparator embedTrueTypeFonts embedSystemFonts saveSubsetFonts displayBackgroundShape
		alignBordersAndEdges bordersDoNotSurroundHeader bordersDoNotSurroundFooter printTwoOnOne bookFoldPrinting bookFoldRevPrinting bookFoldPrintingSheets`)
)

// Reachable returns the parts, in lower case, to which some chain of relationships that are kept leads.
// It also lists the charts among them that have a file of data.
func (f File) Reachable(keeps func(part string, r ooxml.Relationship) bool) (reached map[string]bool, charts []string, err error) {
	reached = map[string]bool{}
	for queue := []ooxml.Relationship{{}}; len(queue) > 0; queue = queue[1:] {
		part := queue[0].Target
		related, failure := f.Relationships(part)
		err = cmp.Or(err, failure)
		if strings.HasPrefix(queue[0].Type, "chart") && slices.ContainsFunc(related, func(r ooxml.Relationship) bool { return EmbeddedFiles[r.Type] }) {
			charts = append(charts, part)
		}
		for _, r := range related {
			if name := strings.ToLower(r.Target); f.Has(name) && !reached[name] && keeps(part, r) {
				reached[name], queue = true, append(queue, r)
			}
		}
	}
	return reached, charts, err
}

// Without drops some of the elements of a list of parts, and adds more.
func Without(drop func(*ooxml.Node) bool, more string) ooxml.Change {
	return ooxml.Change{Bare: true, End: func() string { return more }, Child: func(n *ooxml.Node) string {
		if n.Name == "" || drop(n) {
			return ""
		}
		return n.Raw
	}}
}
