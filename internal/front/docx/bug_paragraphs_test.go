package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugRewritingSeveralParagraphsGivesThemTheFirstOnesProperties(t *testing.T) {
	known.Bug(t, "known-43", `has w:val="right": got false`)
	aligned := func(side, words string) string { return para(`<w:pPr><w:jc w:val="`+side+`"/></w:pPr>`, plain(words)) }
	o := open(t, bodyFile(aligned("center", "Fees")+aligned("right", "Pay 100.")+para(plain("End."))))
	o.replace("Fees\nPay 100.\n", "Charges\nPay 200.\n")
	o.wantInExport(true, map[string]bool{`w:val="center"`: true, `w:val="right"`: true})
}

func TestBugDeletingTheEndOfACellMovesItsWordsToTheNext(t *testing.T) {
	known.Bug(t, "known-43", "has Licence100: got true")
	o := open(t, bodyFile("<w:tbl><w:tr><w:tc>"+para(plain("Licence"))+"</w:tc><w:tc>"+para(plain("100"))+"</w:tc></w:tr></w:tbl>"+para(plain("End."))))
	o.replace("\n", "")
	o.wantInExport(true, map[string]bool{"Licence100": false})
}

func TestBugWordsWrittenOverHiddenTextAreNotInTheCleanExport(t *testing.T) {
	known.Bug(t, "word-new-2", "has 100 euros: got false")
	o := open(t, bodyFile(para(plain("Pay "), "<w:r><w:rPr><w:vanish/></w:rPr><w:t>[ask the client]</w:t></w:r>", plain("."))))
	o.replace("[ask the client]", "100 euros")
	o.wantInExport(true, map[string]bool{"100 euros": true})
}
