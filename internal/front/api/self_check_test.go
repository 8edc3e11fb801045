package api

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/prose"
)

func TestAWordFileThatWouldNotReadAsTheTextIsRefusedUnlessForced(t *testing.T) {
	t.Parallel()
	const declared = ` xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"`
	file := prose.Zip(map[string]string{
		"word/document.xml": "<w:document" + declared + "><w:body><w:p><w:r><w:t>not payable</w:t></w:r></w:p></w:body></w:document>",
		"word/styles.xml": "<w:styles" + declared + `><w:style w:type="paragraph" w:styleId="Signs"><w:name w:val="Signs"/>` +
			`<w:rPr><w:rFonts w:ascii="Symbol"/></w:rPr></w:style></w:styles>`,
	})
	d := noted{rig: startQuickSites(t).of(t)[0], path: "/v1/docs/signs"}
	imported := d.want("PUT "+d.path+"/docx", string(file), 201).version()
	d.want("GET "+d.path+"/docx?clean=true", "", 200)
	d.want("GET "+d.path+"/next-turn?as=Us&against=import", "", 200)

	d.send("/structure", "ann:1", imported, `"operations":[{"op":"paragraph","from":0,"to":3,"set":{"style":"Signs"}}]`, 200)
	const fault = "paragraph 1 has “νοτ παψαβλε”, where the agreed text has “not payable”"
	d.want("GET "+d.path+"/docx?clean=true", "", 409, "unsettled", fault)
	d.want("GET "+d.path+"/next-turn?as=Us&against=none", "", 409, "unsettled", fault)
	d.want("POST "+d.path+"/turns", `{"id":"t","as":"Us","against":"import"}`, 409, "unsettled", fault)
	d.want("GET "+d.path+"/turns", "", 200, `"turns":[]`)

	d.want("GET "+d.path+"/docx?clean=true&force=true", "", 200)
	d.want("POST "+d.path+"/turns", `{"id":"t","as":"Us","against":"import","force":true}`, 201)
}
