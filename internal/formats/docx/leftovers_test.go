package docx

import (
	"strings"
	"testing"
)

// Word's thumbnail is a drawing of the first page, which holds that page's words as text.
func TestTheThumbnailStaysBehindWithTheNoteOfDeletedText(t *testing.T) {
	f := &markedFile{parts: map[string]string{}}
	note := f.word()
	f.relate("footnotes", "footnotes.xml", "<w:footnotes"+markedNamespaces+`><w:footnote w:id="1">`+para(plain(note))+"</w:footnote></w:footnotes>")
	f.parts["_rels/.rels"] = relationships(relationship("a", "officeDocument", mainPart) + relationship("b", "thumbnail", "docProps/thumbnail.emf"))
	f.parts["docProps/thumbnail.emf"] = note
	o := open(t, f.assembled(t, para(plain("Pay"), `<w:r><w:footnoteReference w:id="1"/></w:r>`, plain(" now."))+para(plain("Ship."))))
	o.want("the thumbnail", partsOf(t, o.editionAt(0, Outgoing))["docProps/thumbnail.emf"], note)
	o.replace("Pay now.\n", "")
	o.wantOnly("the outgoing file", o.editionAt(0, Outgoing), nil, []string{note})
	o.wantOnly("the outgoing file of the firm's copy", open(t, o.editionAt(0, Internal)).editionAt(0, Outgoing), nil, []string{note})
}

func TestANoteStaysBehindIfEveryWordOfItsClauseWasDeleted(t *testing.T) {
	f := &markedFile{parts: map[string]string{}}
	note := f.word()
	f.relate("footnotes", "footnotes.xml", "<w:footnotes"+markedNamespaces+`><w:footnote w:id="1">`+para(plain(note))+"</w:footnote></w:footnotes>")
	o := open(t, f.assembled(t, para(plain("Pay"), `<w:r><w:footnoteReference w:id="1"/></w:r>`, plain(" now."))+para(plain("Ship."))))
	o.replace("Pay now.", "")
	o.wantOnly("the outgoing file", o.editionAt(0, Outgoing), nil, []string{note})
}

func TestTheOldWordsOfABoundControlDoNotGoOutByWayOfTheFirmsCopy(t *testing.T) {
	for path, isFound := range map[string]bool{"/n:a[1]/n:b[2]": true, "//b[last()]": false, "": false} {
		f := &markedFile{parts: map[string]string{}}
		old, other := f.word(), f.word()
		f.relate("customXml", "a.xml", "<a><b>"+other+"</b><b>"+old+"</b></a>")
		f.parts["word/_rels/a.xml.rels"] = relationships(relationship("p", "customXmlProps", "aProps.xml"))
		f.parts["word/aProps.xml"] = `<x:datastoreItem xmlns:x="x:" x:itemID="{a}"/>`
		binding := `<w:dataBinding w:xpath="` + path + `" w:storeItemID="{a}"/>`
		o := open(t, f.assembled(t, para(wrapped("sdt", wrapped("sdtPr", binding)+wrapped("sdtContent", plain(old))))))
		o.replace(old, "250")
		ours := o.editionAt(0, Internal)
		o.wantOnly("the outgoing file of the firm's copy", open(t, ours).editionAt(0, Outgoing), nil, []string{old})
		o.want("whether the firm's copy has the store's other value", strings.Contains(partsOf(t, ours)["word/a.xml"], other), isFound)
	}
}
