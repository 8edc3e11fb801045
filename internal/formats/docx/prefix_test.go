package docx

import (
	"strings"
	"testing"
)

func TestACleanExportJudgesAnEditedParagraphWhateverTheFilesPrefix(t *testing.T) {
	body := para(plain("Pay in 30 days. "), vanished("SECRET")) +
		para(wrapped("pPr", valued("pStyle", "Aside")), plain("SECRET"), `<w:r><w:rPr><w:vanish w:val="0"/></w:rPr><w:t>Up to 10%.</w:t></w:r>`)
	for prefix, declaration := range map[string]string{"w:": "xmlns:w=", "ns0:": "xmlns:ns0=", "": "xmlns="} {
		parts := partsOf(t, bodyFile(body))
		parts["word/styles.xml"] = "<w:styles" + declareW + ">" + styleOfKind("paragraph", "Aside", "", vanish) + "</w:styles>"
		parts[mainPart] = strings.NewReplacer("xmlns:w=", declaration, "w:", prefix).Replace(parts[mainPart])
		o := open(t, zipOf(parts))
		o.replace("30", "45")
		o.replace("10", "20")
		o.want("the clean export with the prefix "+prefix, open(t, o.export(true)).Text(0), "Pay in 45 days. \nUp to 20%.\n")
	}
}
