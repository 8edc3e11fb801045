package docx

import (
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

func TestABuiltInStyleIsTheFilesOwnOfThatName(t *testing.T) {
	const styles = `<w:style w:type="paragraph" w:default="1" w:styleId="Standard"><w:name w:val="Normal"/></w:style>` +
		`<w:style w:type="paragraph" w:styleId="berschrift1"><w:name w:val="heading 1"/><w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr></w:style>`
	for given, wanted := range map[string]string{"Normal": "Standard", "Heading1": "berschrift1", "Heading2": "Heading2"} {
		parts := partsOf(t, bodyFile(para(plain("Fees."))+para(plain("End."))))
		parts["word/styles.xml"] = "<w:styles" + declareW + ">" + styles + "</w:styles>"
		o := open(t, zipOf(parts))
		o.Request(0, nil, operation.Operation{Op: "paragraph", Set: property.Look{"style": given}})
		o.want("the style", o.paragraph("Fees").Format["style"], wanted)

		again := o.wantSameAfterACycle(false)
		o.want("the label", again.paragraph("Fees").Label, map[string]string{"Heading1": "1."}[given])
		o.want("the default", again.Open(0).Catalog.Styles().DefaultStyle, "Standard")
		o.want("whether a style is based on one that is missing", strings.Contains(partsOf(t, o.export(true))["word/styles.xml"], `basedOn w:val="Normal"`), false)
		var names []string
		for _, style := range again.Open(0).Catalog.Styles().Styles {
			names = append(names, style.Name)
		}
		slices.Sort(names)
		o.want("the styles", names, []string{"Normal", "Title", "heading 1", "heading 2", "heading 3", "heading 4"})

		o.Request(0, nil, operation.Operation{Op: "paragraph", Set: property.Look{"style": "Title"}, If: property.Look{"style": given}})
		o.want("the style after a condition", o.paragraph("Fees").Format["style"], "Title")
	}
}
