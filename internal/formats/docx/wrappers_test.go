package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestBothHalvesOfASplitLinkOrControlKeepIt(t *testing.T) {
	link := `<w:hyperlink w:anchor="terms">` + plain("the terms") + "</w:hyperlink>"
	control := func(content string) string {
		return `<w:sdt><w:sdtPr><w:id w:val="77"/><w:dataBinding w:xpath="/a"/></w:sdtPr><w:sdtContent>` + content + "</w:sdtContent></w:sdt>"
	}
	for content, kinds := range map[string]string{link: "link", control(plain("the terms")): "control", control(link): "control link"} {
		for _, isSuggested := range []bool{false, true} {
			o := open(t, bodyFile(para(plain("See "), content, plain(" here."))))
			if at, _ := o.find("terms"); isSuggested {
				o.suggest("ann", text.Patch{At: at, Insert: "\n\n"})
			} else {
				o.Patch(0, at, 0, "\n\n")
			}
			file := o.export(false)
			if xml := partsOf(t, file)["word/document.xml"]; strings.Count(xml, `"77"`) != strings.Count(content, `"77"`) || strings.Contains(xml, "dataBinding") {
				t.Errorf("the halves share an ID, or can show other words: %s", xml)
			}
			back := open(t, file)
			back.decideAll(review.Accepted)
			for words, wanted := range map[string]string{"See": "the ", "here": "terms"} {
				fields := back.paragraph(words).Fields
				o.want(kinds+" around "+wanted, len(fields), len(strings.Fields(kinds)))
				for _, f := range fields {
					o.want("the words of a "+f.Kind, back.Text(0)[f.From:f.To], wanted)
				}
			}
		}
	}
}
