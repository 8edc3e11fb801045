package docx

import (
	"regexp"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

func inFont(font string) string { return `<w:rFonts w:ascii="` + font + `" w:hAnsi="` + font + `"/>` }

func fileWithSigns(t *testing.T, body string, notes ...string) []byte {
	parts := partsOf(t, bodyFile(body))
	parts["word/styles.xml"] = "<w:styles" + declareW + ">" + styleOfKind("character", "Sign", "", wrapped("rPr", inFont("Symbol"))) +
		styleOfKind("paragraph", "Signs", "", wrapped("rPr", inFont("Symbol"))) + "</w:styles>"
	return withNotes(parts, notes...)
}

// signs are paragraphs that end with one character in a symbol font.
var signs = map[string]string{
	"Symbol":              styledRun(inFont("Symbol"), "m"),
	"a space in Symbol":   styledRun(inFont("Symbol"), "m "),
	"a digit in Symbol":   styledRun(inFont("Symbol"), "5"),
	"Wingdings":           styledRun(inFont("Wingdings"), "\uf0fc"),
	"an element":          wrapped("r", wrapped("rPr", inFont("Wingdings"))+`<w:sym w:font="Wingdings" w:char="F0FC"/>`),
	"an unknown letter":   styledRun(inFont("Webdings"), "a"),
	"an unknown code":     styledRun(inFont("Webdings"), "\uf061"),
	"a style":             styledRun(valued("rStyle", "Sign"), "m"),
	"a style and its own": styledRun(valued("rStyle", "Sign")+inFont("Wingdings"), "J"),
	"a paragraph's style": wrapped("pPr", valued("pStyle", "Signs")) + plain("m"),
}

// wantInTextFont is for the fonts whose characters a reading leaves as they are.
func wantInTextFont(t *testing.T, xml, words string) {
	t.Helper()
	if !strings.Contains(xml, words) || regexp.MustCompile(`Webdings"/></w:rPr><w:t[^>]*>[^<]*`+words).MatchString(xml) {
		t.Errorf("%q is not in a run of its own font: %s", words, xml)
	}
}

func TestWordsBesideASymbolGoOutAsTheyRead(t *testing.T) {
	for name, sign := range signs {
		t.Run(name, func(t *testing.T) {
			file := fileWithSigns(t, para(sign)+para(sign))
			n := &talks{opened: open(t, file), theirs: file}
			n.Patch(0, len([]rune(n.Text(0)))-1, 0, " is not payable")
			n.Patch(0, 0, 0, "We pay ")
			for what, file := range map[string][]byte{"the clean export": n.export(true), "the firm's copy": n.export(false), "a turn": n.send()} {
				again := open(t, file)
				again.decideAll(review.Accepted)
				n.want(what, again.Text(0), n.Text(0))
				n.want("the symbols that "+what+" leaves unread", again.report.Kept, n.report.Kept)
			}
		})
	}
}

func TestWordsBesideASymbolInANoteGoOutAsTheyRead(t *testing.T) {
	for name, sign := range signs {
		t.Run(name, func(t *testing.T) {
			o := open(t, fileWithSigns(t, para(noted("Fees", 1)), sign))
			note := o.paragraph("Fees").Objects[0]
			words := note.Text + " is not payable"
			o.want("the error", o.Request(0, nil, operation.Operation{Op: "edit_note", ID: note.ID, Text: words}), nil)
			o.wantNote("the note", "Fees", words)
			wantInTextFont(t, partsOf(t, o.export(true))[footnotesPart], "not payable")
		})
	}
}
