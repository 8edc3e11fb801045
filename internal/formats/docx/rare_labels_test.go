package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// fileInFormat has one list, whose labels are bare numbers.
func fileInFormat(t *testing.T, format, body string) []byte {
	f := &markedFile{parts: map[string]string{}}
	f.relate("numbering", "numbering.xml", "<w:numbering"+declareW+`><w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="1"/><w:numFmt w:val="`+format+
		`"/><w:lvlText w:val="%1"/></w:lvl></w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num></w:numbering>`)
	return f.assembled(t, body)
}

func labelsInFormat(t *testing.T, format string) []string {
	return open(t, fileInFormat(t, format, strings.Repeat(para(numbered, plain("Fees")), 100))).allLabels()
}

func TestLabelsAreSpelledOutInTheirLanguage(t *testing.T) {
	for format, wanted := range map[string]string{
		"thaiCounting": "สอง,สิบห้า,ยี่สิบ", "vietnameseCounting": "hai,mười lăm,hai mươi", "koreanLegal": "둘,열다섯,스물", "japaneseLegal": "弐,壱拾伍,弐拾",
		"hindiCounting": "दो,पंद्रह,बीस", "hindiVowels": "ख,ण,न",
	} {
		if labels := labelsInFormat(t, format); labels[1]+","+labels[14]+","+labels[19] != wanted {
			t.Errorf("the labels in %s are %q, want %s among them", format, labels[:20], wanted)
		}
	}
}

func TestBugAHighLabelInAnotherScriptIsDecimal(t *testing.T) {
	known.Bug(t, "K9", `the last label is "100"`)
	if got := labelsInFormat(t, "japaneseCounting")[99]; got != "百" {
		t.Errorf("the last label is %q", got)
	}
}
