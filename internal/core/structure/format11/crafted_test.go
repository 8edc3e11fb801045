package format11_test

import "quillmesh.dev/quillmesh/internal/prose"

// crafted has what the real files lack: references within notes, sections that number their own, a table of contents,
// fields within a field's code, hidden words, and tracked changes of fields, notes and links.
func crafted() []byte {
	const w = ` xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"`
	run := func(words string) string { return `<w:r><w:t xml:space="preserve">` + words + `</w:t></w:r>` }
	part := func(kind string) string { return `<w:r><w:fldChar w:fldCharType="` + kind + `"/></w:r>` }
	code := func(code string) string {
		return `<w:r><w:instrText xml:space="preserve">` + code + `</w:instrText></w:r>`
	}
	field := func(instruction, words string) string {
		return part("begin") + code(instruction) + part("separate") + run(words) + part("end")
	}
	mark := func(id, name, content string) string {
		return `<w:bookmarkStart w:id="` + id + `" w:name="` + name + `"/>` + content + `<w:bookmarkEnd w:id="` + id + `"/>`
	}
	p := func(properties, content string) string {
		return `<w:p><w:pPr>` + properties + `</w:pPr>` + content + `</w:p>`
	}
	clause := func(content string) string { return p(`<w:pStyle w:val="Heading1"/>`, content) }
	noteMark := func(id string) string { return `<w:r><w:footnoteReference w:id="` + id + `"/></w:r>` }
	note := func(id, content string) string {
		return `<w:footnote w:id="` + id + `">` + p("", content) + p("", run("More.")) + `</w:footnote>`
	}
	tracked := func(kind, author, content string) string {
		return `<w:` + kind + ` w:id="90" w:author="` + author + `">` + content + `</w:` + kind + `>`
	}
	const section = `<w:sectPr><w:footnotePr><w:numFmt w:val="lowerRoman"/><w:numRestart w:val="eachSect"/></w:footnotePr></w:sectPr>`
	body := p("", part("begin")+code(`TOC \o "1-1" \h`)+part("separate")+`<w:hyperlink w:anchor="fees">`+run("Fees ")+field("PAGEREF fees", "1")+`</w:hyperlink>`) +
		p("", run("Term")+part("end")) +
		clause(mark("1", "fees", run("Fees"))+mark("2", "net", noteMark("1"))) +
		p("", run("See clause ")+field(`REF term \r`, "2")+run(" and note ")+field("NOTEREF net", "i")+run(", not ")+field(`REF lost \r`, "9")+noteMark("2")) +
		p(`<w:pStyle w:val="Heading1"/>`+section, "") +
		clause(mark("3", "term", run("Term"))+noteMark("3")) +
		p("", part("begin")+code("IF ")+field("REF fees", "Fees")+code(` = "" "a" "b"`)+part("separate")+run("b")+part("end")+`<w:r><w:rPr><w:vanish/></w:rPr><w:t>secret</w:t></w:r>`) +
		p("", run("As in ")+tracked("del", "Ann", field(`REF fees \r`, "1"))+tracked("ins", "Ann", field(`REF term \r`, "2"))+run(" here")+tracked("del", "Bob", run(" too")+noteMark("4"))) +
		p("", run("Go ")+`<w:hyperlink w:anchor="term">`+run("to")+tracked("ins", "Cy", run(" the"))+run(" term")+`</w:hyperlink>`+run(" now")+tracked("ins", "Di", noteMark("5"))) +
		p("", run("Then ")+part("begin")+tracked("del", "Eve", code("DATE"))+tracked("ins", "Eve", code("TIME"))+part("separate")+run("noon")+part("end")) +
		p("", `<w:sdt><w:sdtPr><w:alias w:val="Name"/></w:sdtPr><w:sdtContent>`+run("a name")+`</w:sdtContent></w:sdt>`+run(" or clause ")+field(`REF term \r \* CardText`, "two")) +
		section
	notes := note("1", run("See clause ")+field(`REF term \r`, "2")+run(".")) + note("2", run("See note ")+field("NOTEREF net", "i")+run(" and ")+field(`REF fees \r`, "1")) +
		note("3", run("Plain.")) + note("4", run("Going.")) + note("5", run("Coming."))
	return prose.Zip(map[string]string{
		"word/document.xml":  "<w:document" + w + "><w:body>" + body + "</w:body></w:document>",
		"word/footnotes.xml": "<w:footnotes" + w + ">" + notes + "</w:footnotes>",
	})
}
