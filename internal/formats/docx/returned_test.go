package docx

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

func (n *talks) wantTrackersInNextTurn(wanted string) {
	n.Helper()
	sent, _ := n.read(n.sendLawfully())
	n.want("who has changes in the next turn", strings.Join(sent.Authors(), ","), wanted)
}

func textBoxOf(runs ...string) string {
	return `<w:r><w:pict><v:shape xmlns:v="urn:schemas-microsoft-com:vml"><v:textbox><w:txbxContent>` + para(runs...) + "</w:txbxContent></v:textbox></v:shape></w:pict></w:r>"
}

func equationOf(words string) string {
	return `<m:oMath xmlns:m="http://schemas.openxmlformats.org/officeDocument/2006/math"><m:r><m:t>` + words + "</m:t></m:r></m:oMath>"
}

func TestAnObjectThatNobodyRewordedIsNoChange(t *testing.T) {
	box := textBoxOf(plainRun("Cap"), "<w:ins"+byOlga+">"+plainRun(" of our past")+"</w:ins>")
	n := &talks{opened: open(t, bodyFile(para(plainRun("Fees "), box, equationOf("x-5")))), importIsOurs: true}
	other := counterpartyWith(t, n.send(), rand.New(rand.NewPCG(1, 1)))
	other.swap(t, mainPart, "x-5", "x − 5")
	n.want("what is new", n.receive(other.file()), ReplyCounts{})
	sent, _ := n.read(n.send())
	n.want("who has changes in the next turn", len(sent.Authors()), 0)
}

func TestTheirChangeWithinATextBoxOrAnEquationIsListed(t *testing.T) {
	box, equation := textBoxOf(plainRun("Cap: "), plainRun("100")), equationOf("x=5")
	file, boxes := bodyFile(para(plainRun("Fees "), box)+para(plainRun("Interest "), equation)), "Adds this text box: Cap: 1000\nRemoves this text box: Cap: 100"
	for _, c := range []struct{ old, new, by, listed string }{
		{">100<", ">1000<", Counterparty, boxes},
		{plainRun("100"), plainRun("100") + "<w:ins" + byOlga + ">" + plainRun("0") + "</w:ins>", "Olga", boxes},
		{plainRun("100"), plainRun("10") + "<w:ins" + byOlga + ">" + plainRun("00") + "</w:ins>", Counterparty, boxes},
		{"x=5", "x=9", Counterparty, "Adds this equation: x=9\nRemoves this equation: x=5"},
	} {
		for verdict, tracker := range map[review.Act]string{review.Accepted: "", review.Rejected: ourFirm} {
			n := &talks{opened: open(t, file), theirs: file}
			other := n.other()
			other.swap(t, mainPart, c.old, c.new)
			n.receive(other.file())
			n.want("the list", n.changes(), []string{c.by + ": " + c.listed})
			n.wantTrackersInNextTurn(c.by)
			n.want("what is new if that comes back", n.receive(n.sent), ReplyCounts{})
			n.decideAll(verdict)
			n.wantTrackersInNextTurn(tracker)
		}
	}
}

func TestAFileThatWasOnlyScrubbedOrWrittenAgainHasNothingNew(t *testing.T) {
	author, date, tag := regexp.MustCompile(`w:author="[^"]*"`), regexp.MustCompile(` w:date="[^"]*"`), regexp.MustCompile(`<[^>]*>`)
	eachFile(t, func(t *testing.T, file []byte) {
		n := &talks{opened: open(t, file), theirs: file}
		n.Patch(0, 0, 0, "Ours\nand ours ")
		ours := review.Comment{Remark: review.Remark{ID: "ann:1", Author: text.Author{Name: "ann"}, Text: "Agreed?", External: true}, Range: review.Range{To: 4}}
		n.Apply(0, text.Edit{Pins: ours.Pins()})
		n.send()
		for what, save := range map[string]func(string) string{
			"without names": func(xml string) string { return author.ReplaceAllString(xml, `w:author="Author"`) },
			"without names or dates": func(xml string) string {
				return date.ReplaceAllString(author.ReplaceAllString(xml, `w:author="Autor"`), "")
			},
			"with another prefix": func(xml string) string { // Only in tags, since a contract's words may have " w:".
				return tag.ReplaceAllStringFunc(xml, strings.NewReplacer("xmlns:w=", "xmlns:ns0=", "<w:", "<ns0:", "</w:", "</ns0:", " w:", " ns0:").Replace)
			},
		} {
			parts := partsOf(t, n.sent)
			for name, part := range parts {
				if strings.HasSuffix(name, ".xml") {
					parts[name] = save(part)
				}
			}
			_, counts := n.compare(zipOf(parts))
			n.want("what is new "+what, counts, ReplyCounts{})
		}
	})
}

func TestAcceptingANoteThatWordTrackedLeavesNoChangeOfOurs(t *testing.T) {
	n := theirDraft(t)
	other := n.other()
	other.swap(t, mainPart, plainRun("Signed."), plainRun("Signed.")+"<w:ins"+byOlga+`><w:r><w:footnoteReference w:id="9"/></w:r></w:ins>`)
	other.swap(t, notesPart, "</w:footnotes>", `<w:footnote w:id="9"><w:p><w:ins`+byOlga+"><w:r><w:footnoteRef/></w:r>"+plainRun(" In ink.")+"</w:ins></w:p></w:footnote></w:footnotes>")
	n.want("the counts", n.receive(other.file()), ReplyCounts{Suggestions: 1})
	n.wantTrackersInNextTurn("Olga")
	n.decideAll(review.Accepted)
	n.wantTrackersInNextTurn("")
}

func TestAnInternalCommentInAReplyStaysInternal(t *testing.T) {
	n := theirDraft(t)
	ours := review.Comment{Remark: review.Remark{ID: "ann:1", Author: text.Author{Name: "ann"}, Text: "Agreed?", External: true}, Range: review.Range{To: 4}}
	n.Apply(0, text.Edit{Pins: ours.Pins()})
	other := n.other()
	other.swap(t, "word/comments.xml", "Agreed?", wordfile.InternalMark+" PRIVILEGED")
	n.want("the counts", n.receive(other.file()), ReplyCounts{Comments: 1})
	n.want("whether the next turn has it", strings.Contains(partsOf(t, n.send())["word/comments.xml"], "PRIVILEGED"), false)
}

func TestALinkOfOursOutlastsTheirEditor(t *testing.T) {
	const small = `<w:rPr><w:sz w:val="16"/></w:rPr>`
	n := &talks{opened: open(t, bodyFile(para("<w:r>"+small+"<w:t>Terms apply.</w:t></w:r>"))), importIsOurs: true}
	n.operate(operation.Operation{Op: "add_link", To: 5, Target: "https://example.com/Z%C3%BCrich"})
	other := n.other()
	starts := regexp.MustCompile(`<w:sz w:val="16"/>(<w:u [^>]*>)?</w:rPr><w:(fldChar|instrText) `).FindAllString(other.parts[mainPart], -1)
	n.want("the runs that begin its field, and have its words' size", len(starts), 3)
	other.swap(t, mainPart, "Z%C3%BCrich", "Zürich")
	n.want("what is new once its address is spelled out", n.receive(other.file()), ReplyCounts{})
}
