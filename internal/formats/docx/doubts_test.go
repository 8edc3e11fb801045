package docx

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

func (o opened) doubts() (all []string) {
	for _, it := range o.toCheck() {
		all = append(all, fmt.Sprintf("%s %s: %s→%s", it.Reason, it.Kind, it.Text, it.Value))
	}
	return all
}

// settleFirst applies an operation to the first item to check.
func (o opened) settleFirst(op string) {
	o.Helper()
	request := operation.Request{Operations: []operation.Operation{{Op: op, ID: o.toCheck()[0].ID}}}
	o.want("the error of "+op, o.Plan(0, text.Edit{}, func(p *sheet.Plan) error {
		_, err := operation.Apply(p, request)
		return err
	}), nil)
}

func deletedCode(change int, code string) string {
	return del(change, inRun(`<w:delInstrText xml:space="preserve">`+code+"</w:delInstrText>"))
}

func linkWith(code string) string {
	return fieldMark("begin", "") + code + fieldMark("separate", "") + plain("terms") + fieldMark("end", "")
}

const oldLink, newLink = `HYPERLINK "https://a.example/"`, `HYPERLINK "https://b.example/"`

func TestTheirChangeWithinAnObjectIsListedWithBothWordings(t *testing.T) {
	box := textBoxOf(plain("Cap "), del(1, plain("100")), ins(1, plain("900")))
	equation := func(more string) string { return strings.Replace(equationOf("x"), "</m:oMath>", more+"</m:oMath>", 1) }
	hiding := `<w:r><w:rPr><w:vanish/><w:rPrChange` + by(1) + `><w:rPr/></w:rPrChange></w:rPr><w:t>not</w:t></w:r>`
	long := strings.Repeat("a", 2000)
	for xml, wanted := range map[string]string{
		box: "text_box: Cap 100→Cap 900",
		equation(ins(1, "<m:r><m:t>+9</m:t></m:r>")):                                          "equation: x→x+9",
		equation("<m:r>" + ins(1, "<m:t>+9</m:t>") + "</m:r>"):                                "equation: x→x+9",
		equation("<m:rad><m:radPr><m:ctrlPr>" + ins(1, "") + "</m:ctrlPr></m:radPr></m:rad>"): "equation: x→x",
		textBoxOf(del(1, plain("Cap"))):                                                       "text_box: Cap→(no words)",
		textBoxOf(plain("Pay "), hiding):                                                      "text_box: Pay not→Pay ",
		textBoxOf(plain(long), ins(1, plain("!"))):                                            "text_box: …" + long[:60] + "→…" + long[:60] + "!",
		textBoxOf(linkWith(deletedCode(1, oldLink) + ins(1, fieldCode(newLink)))):             "text_box: terms→terms\nChanges a link or a field from " + oldLink + " to " + newLink,
	} {
		for _, op := range []string{"confirm", "remove_object"} {
			o := open(t, bodyFile(para(plain("Fees "), xml)))
			o.replace("Fees", "Charges")
			o.want("the list", o.doubts(), []string{"tracked " + wanted})
			o.settleFirst(op)
			o.want("the list after "+op, len(o.doubts()), 0)
		}
	}
}

func TestAnObjectWhoseWordsNobodyChangesIsNotListed(t *testing.T) {
	bold := `<w:r><w:rPr><w:b/><w:rPrChange` + by(1) + `><w:rPr/></w:rPrChange></w:rPr><w:t>Cap</w:t></w:r>`
	o := open(t, bodyFile(para(plain("Fees "), textBoxOf(bold), equationOf("x"), del(2, textBoxOf(plain("Old"))))))
	o.want("the list", len(o.doubts()), 0)
}

func TestANewTextBoxWithAnothersTrackedWordsIsListedOnceItIsAccepted(t *testing.T) {
	byAnother := strings.Replace(ins(2, plain("Cap")), "Ann", "Bob", 1)
	o := open(t, bodyFile(para(plain("Fees "), ins(1, textBoxOf(byAnother)))))
	o.want("the list at first", len(o.doubts()), 0)
	o.decideAll(review.Accepted)
	o.want("the list", o.doubts(), []string{"tracked text_box: →Cap"})
}

func TestWordsOfTheFileThatAreNotInTheTextAreListed(t *testing.T) {
	for xml, wanted := range map[string]string{
		`<w:altChunk/>`:             reading.EmbeddedDocument,
		para(inRun("<w:subDoc/>")):  reading.LinkedDocument,
		plain("Between paragraphs"): reading.UnshownText,
	} {
		o := open(t, bodyFile(para(plain("Fees"))+xml+para(plain("Law"))))
		o.want("the list", o.doubts(), []string{"unread file: " + wanted + " (1): " + reading.Differences[wanted] + "→"})
		o.settleFirst("confirm")
		o.want("the list once it is confirmed", len(o.doubts()), 0)
	}
}

// redirections are the ways in which editors track another address for the words "terms".
func redirections() map[string]string {
	begin, separate, end := fieldMark("begin", ""), fieldMark("separate", ""), fieldMark("end", "")
	head := func(code string) string { return begin + code + separate }
	oldCode := inRun("<w:delInstrText>" + oldLink + "</w:delInstrText>")
	return map[string]string{
		"the whole code":    linkWith(deletedCode(1, oldLink) + ins(1, fieldCode(newLink))),
		"the new one first": linkWith(ins(1, fieldCode(newLink)) + deletedCode(1, oldLink)),
		"at two times":      linkWith(deletedCode(1, oldLink) + ins(2, fieldCode(newLink))),
		"one letter":        linkWith(fieldCode(`HYPERLINK "https://`) + deletedCode(1, "a") + ins(1, fieldCode("b")) + fieldCode(`.example/"`)),
		"the whole field":   del(1, linkWith(oldCode)) + ins(1, linkWith(fieldCode(newLink))),
		"only its marks":    del(1, head(oldCode)) + ins(1, head(fieldCode(newLink))) + plain("terms") + ins(1, end) + del(1, end),
	}
}

func (o opened) linksForSigning() (targets []string) {
	for _, f := range open(o.TB, o.export(true)).Open(0).AllFields() {
		targets = append(targets, f.Target)
	}
	return targets
}

func (o opened) wantBothAddresses(where string) {
	o.Helper()
	var reasons []string
	for _, s := range o.at(0).Suggestions {
		reasons = append(reasons, s.Reason)
	}
	for _, reason := range reasons {
		if strings.Contains(reason, "a.example") && strings.Contains(reason, "b.example") {
			return
		}
	}
	o.Errorf("%s, no suggestion gives both addresses: %q", where, reasons)
}

func TestTheirChangeOfAFieldsCodeShowsBothAddresses(t *testing.T) {
	for name, xml := range redirections() {
		t.Run(name, func(t *testing.T) {
			file := bodyFile(para(plain("See "), xml, plain(".")))
			imported := open(t, file)
			imported.wantBothAddresses("in an import")

			f := &markedFile{parts: map[string]string{}}
			f.relate("footnotes", "footnotes.xml", "<w:footnotes"+declareW+`><w:footnote w:id="1">`+para(xml)+"</w:footnote></w:footnotes>")
			open(t, f.assembled(t, para(plain("Fees"), inRun(`<w:footnoteReference w:id="1"/>`)))).wantBothAddresses("in a note")

			first := bodyFile(para(plain("See "), linkWith(fieldCode(oldLink)), plain(".")))
			n := &talks{opened: open(t, first), theirs: first}
			n.send()
			n.receive(file)
			n.wantBothAddresses("in a reply")

			for how, o := range map[string]opened{"an import": imported, "a reply": n.opened} {
				o.decideAll(review.Accepted)
				o.want("the link for signing, after "+how, o.linksForSigning(), []string{"https://b.example/"})
			}
		})
	}
}

func TestTheirChangeOfAnyOtherFieldsCodeShowsBothCodes(t *testing.T) {
	const was, is = "DOCPROPERTY a.example", "DOCPROPERTY b.example"
	first := bodyFile(para(linkWith(fieldCode(was))))
	file := bodyFile(para(linkWith(deletedCode(1, was) + ins(1, fieldCode(is)))))
	open(t, file).wantBothAddresses("in an import")
	n := &talks{opened: open(t, first), theirs: first}
	n.send()
	n.receive(file)
	n.wantBothAddresses("in a reply")
}

func TestTheirChangeOfALinkInANoteOfAReplyShowsBothAddresses(t *testing.T) {
	noted := func(code string) []byte {
		f := &markedFile{parts: map[string]string{}}
		f.relate("footnotes", "footnotes.xml", "<w:footnotes"+declareW+`><w:footnote w:id="1">`+para(linkWith(code))+"</w:footnote></w:footnotes>")
		return f.assembled(t, para(plain("Fees"), inRun(`<w:footnoteReference w:id="1"/>`)))
	}
	n := &talks{opened: open(t, noted(fieldCode(oldLink))), theirs: noted(fieldCode(oldLink))}
	n.send()
	n.receive(noted(deletedCode(1, oldLink) + ins(1, fieldCode(newLink))))
	n.wantBothAddresses("in a note of a reply")
}

func TestTheirChangeWithinAnObjectOfAReplyIsASuggestionAndNoDoubt(t *testing.T) {
	boxed := func(runs ...string) []byte { return bodyFile(para(plain("Fees "), textBoxOf(runs...))) }
	n := &talks{opened: open(t, boxed(plain("Cap 100"))), theirs: boxed(plain("Cap 100"))}
	n.send()
	n.want("their changes", n.receive(boxed(plain("Cap "), del(1, plain("100")), ins(1, plain("900")))).Suggestions, 1)
	n.decideAll(review.Accepted)
	n.want("the list", n.doubts(), []string(nil))
	n.want("whether the file for signing has their figure", strings.Contains(partsOf(t, n.export(true))[mainPart], "900"), true)
}

func TestAnUndecidedChangeOfAnAddressOutlastsATurn(t *testing.T) {
	first := bodyFile(para(plain("See "), linkWith(fieldCode(oldLink)), plain(".")))
	for name, xml := range redirections() {
		for _, isImported := range []bool{true, false} {
			t.Run(fmt.Sprint(name, isImported), func(t *testing.T) {
				file := bodyFile(para(plain("See "), xml, plain(".")))
				n := &talks{opened: open(t, file), theirs: file}
				if !isImported {
					n = &talks{opened: open(t, first), theirs: first}
					n.send()
					n.want("the untracked changes", n.receive(file).Untracked, 0)
				}
				n.want("what is new in the turn's own file", n.receive(n.send()), ReplyCounts{})
				n.wantBothAddresses("after a turn")
				n.decideAll(review.Rejected)
				n.want("the link for signing", n.linksForSigning(), []string{"https://a.example/"})
				n.send()
				n.want("whether our rejection is tracked", len(n.previewed.Changes) > 0, true)
			})
		}
	}
}

func TestAControlIsListedOnlyIfNoWordingHasItsStoredValue(t *testing.T) {
	const properties = `<w:sdtPr><w:dataBinding w:xpath="/a[1]/b[1]" w:storeItemID="{a}"/><w:text/></w:sdtPr>`
	for _, c := range []struct {
		stored, content string
		listed          int
	}{
		{"Acme", del(1, plain("Acme")), 0},
		{"Acme", del(1, plain("Acme")) + ins(1, plain("Beta")), 0},
		{"Beta", del(1, plain("Acme")) + ins(1, plain("Beta")), 0},
		{"\n  ", plain("[Company]"), 0},
		{"Acme-Beta", plain("Acme") + inRun("<w:noBreakHyphen/>") + plain("Beta"), 0},
		{"Gamma", del(1, plain("Acme")) + ins(1, plain("Beta")), 1},
		{"Gamma", plain("Acme"), 1},
	} {
		f := &markedFile{parts: map[string]string{}}
		f.relate("customXml", "a.xml", "<a><b>"+c.stored+"</b></a>")
		f.parts["word/_rels/a.xml.rels"] = relationships(relationship("p", "customXmlProps", "aProps.xml"))
		f.parts["word/aProps.xml"] = `<x:datastoreItem xmlns:x="x:" x:itemID="{a}"/>`
		o := open(t, f.assembled(t, para(plain("Pay "), wrapped("sdt", properties+wrapped("sdtContent", c.content)))))
		o.want(fmt.Sprintf("the items for %q in %s", c.stored, c.content), len(o.doubts()), c.listed)
	}
}
