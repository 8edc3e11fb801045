package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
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

func TestBugTheOldWordsOfABoundControlGoOutByWayOfTheFirmsCopy(t *testing.T) {
	known.Bug(t, "stale-store-1", "the outgoing file of the firm's copy has")
	f := &markedFile{parts: map[string]string{}}
	old := f.word()
	f.relate("customXml", "a.xml", "<a>"+old+"</a>")
	f.parts["word/_rels/a.xml.rels"] = relationships(relationship("p", "customXmlProps", "aProps.xml"))
	f.parts["word/aProps.xml"] = `<x:datastoreItem xmlns:x="x:" x:itemID="{a}"/>`
	o := open(t, f.assembled(t, para(`<w:sdt><w:sdtPr><w:dataBinding w:storeItemID="{a}"/></w:sdtPr><w:sdtContent>`+plain(old)+"</w:sdtContent></w:sdt>")))
	o.replace(old, "250")
	o.wantOnly("the outgoing file of the firm's copy", open(t, o.editionAt(0, Internal)).editionAt(0, Outgoing), nil, []string{old})
}
