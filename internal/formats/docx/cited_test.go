package docx

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

// fileOfClauses takes each line as the number of its list, its level and its words. The second list is of items alone.
func fileOfClauses(t *testing.T, top, item string, lines ...string) []byte {
	body := para(plain("LEASE"))
	for _, line := range lines {
		body += fmt.Sprintf(`<w:p><w:pPr><w:numPr><w:ilvl w:val="%c"/><w:numId w:val="%c"/></w:numPr></w:pPr>%s</w:p>`, line[1], line[0], plain(line[3:]))
	}
	lists := []string{levelXML(0, "decimal", top) + levelXML(1, "decimal", "%1.%2") + levelXML(2, "lowerLetter", strings.Replace(item, "#", "%3", 1)), levelXML(0, "lowerLetter", strings.Replace(item, "#", "%1", 1))}
	var abstract, uses string
	for i, levels := range lists {
		abstract += fmt.Sprintf(`<w:abstractNum w:abstractNumId="%d">%s</w:abstractNum>`, i, levels)
		uses += fmt.Sprintf(`<w:num w:numId="%d"><w:abstractNumId w:val="%d"/></w:num>`, i+1, i)
	}
	parts := partsOf(t, bodyFile(body))
	parts["word/numbering.xml"] = "<w:numbering" + declareW + ">" + abstract + uses + "</w:numbering>"
	return zipOf(parts)
}

// The law: however labels are drawn and a reference is worded, it is listed if a new clause takes its number, and not for one that comes later.
func TestATypedReferenceIsListedHoweverItsLabelIsDrawn(t *testing.T) {
	references := map[string]string{ // with the clause that each means
		"Section 2": "Cap", "SECTIONS 1 AND 2": "Cap", "clauses 1 and/or\u00a02": "Cap", "clause 2 of the Lease": "Cap", "paragraph 2 of Schedule 1": "Cap",
		"Section 1.1(b)": "tax", "clauses 1.1(a) and (b)": "tax", "paragraph (b) above": "tax", "PARAGRAPH 1.1(b)": "tax",
	}
	for i, top := range []string{"%1.", "%1.0", "%1)", "(%1)", "Section %1:", "Article %1 -", "§%1"} {
		for _, items := range []string{"12 ", "20 "} {
			item := []string{"(#)", "#.", "#)"}[i%3]
			for reference, meant := range references {
				o := open(t, fileOfClauses(t, top, item, "10 Fees", "11 It pays:", items+"rent", items+"tax", "10 Cap", "10 Law", "11 See "+reference+", and Article 2 of the GDPR."))
				for _, before := range []string{"Law", meant} {
					at, end := o.find(before + "\n")
					o.paste(o.Sheet(0), operation.Patch{At: at, Copy: &operation.Copy{From: at, To: end}}, operation.Patch{At: end, Insert: " "})
					if before == meant { // The copy has taken its number.
						o.want(fmt.Sprintln("the items for", reference, top, items, item), o.listed(), []string{read.TypedReference + " unsure"})
					} else {
						o.want(fmt.Sprintln("the needless items for", reference, top, items, item), len(o.listed()), 0)
					}
				}
			}
		}
	}
}
