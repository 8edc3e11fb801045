package docx

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// allWords are those that a reviewer is given of a file's body, objects, notes and headers.
func (n *talks) allWords(file []byte) string {
	r, err := n.read(file)
	n.want("the error", err, nil)
	var words strings.Builder
	for _, l := range r.Lines {
		for _, p := range l.Pieces {
			if p.IsShown() && !p.IsUnseen {
				words.WriteString(p.Text + p.Item[vocab.TextKey])
			}
			if vocab.IsNote(p.Kind) {
				words.WriteString(r.NoteOf(&p).WordsWith(""))
			}
		}
	}
	for _, h := range r.Headers {
		words.WriteString(h.WordsWith(""))
	}
	return words.String()
}

func TestEveryReaderShowsWhatWordDoesWhereverItLies(t *testing.T) {
	never, wrong := plain("never"), plain("WRONG")
	for name, c := range map[string][2]string{
		"a choice":              {alternatives("w14", never, wrong), "never"},
		"a fallback":            {alternatives("new", wrong, never), "never"},
		"the first of two":      {alternatives("w14", never+`</mc:Choice><mc:Choice Requires="w14">`+wrong, wrong), "never"},
		"the second of two":     {alternatives("w14 new", wrong+`</mc:Choice><mc:Choice Requires="w14">`+never, wrong), "never"},
		"one within another":    {alternatives("w14", alternatives("new", wrong, never), wrong), "never"},
		"one within a run":      {"<w:r>" + alternatives("w14", "<w:t>never</w:t>", "<w:t>WRONG</w:t>") + "</w:r>", "never"},
		"hidden within one":     {alternatives("w14", never+vanished("WRONG"), wrong), "never"},
		"a symbol by its style": {`<w:r><w:rPr><w:rStyle w:val="Sign"/></w:rPr><w:t>£</w:t></w:r>`, "≤"},
		"another prefix":        {strings.NewReplacer("mc:", "ve:", ":mc", ":ve").Replace("<w:r>" + alternatives("w14", "<w14:symEx/>", "<w:t>☺</w:t>") + "</w:r>"), "☺"},
	} {
		for where, place := range places {
			t.Run(name+" in the "+where, func(t *testing.T) {
				f := &markedFile{parts: map[string]string{}}
				f.relate("styles", "styles.xml", "<w:styles"+declareW+`><w:style w:type="character" w:styleId="Sign"><w:rPr><w:rFonts w:ascii="Symbol"/></w:rPr></w:style></w:styles>`)
				file := f.assembled(t, place(f, plain("Fees are ")+c[0]+plain(" due.")))
				n := &talks{opened: open(t, file), importIsOurs: true}
				for what, file := range map[string][]byte{"import": file, "clean export": n.export(true), "turn": n.send()} {
					if words := n.allWords(file); !strings.Contains(words, "Fees are "+c[1]+" due.") {
						t.Errorf("the %s reads %q", what, words)
					}
				}
				n.wantInExport(true, map[string]bool{"WRONG": false})
				n.want("whether the turn has another form", strings.Contains(fmt.Sprint(partsOf(t, n.sent)), "WRONG"), false)
				n.want("the untouched export", partsOf(t, n.editionAt(0, Outgoing)), partsOf(t, file))
			})
		}
	}
}

func TestParagraphsAndRowsInSeveralFormsAreInTheTextOnce(t *testing.T) {
	p := func(words string) string { return para(plain(words)) }
	row := func(words string) string { return "<w:tr><w:tc>" + p(words) + "</w:tc></w:tr>" }
	for _, body := range []string{
		alternatives("w14", p("Fee 100"), p("WRONG")), alternatives("new", p("WRONG"), p("Fee 100")), "<w:tbl>" + alternatives("w14", row("Fee 100"), row("WRONG")) + "</w:tbl>",
	} {
		file := bodyFile(body + p("End."))
		o := open(t, file)
		o.want("the text", []string{o.Text(0), o.cleanText()}, []string{"Fee 100\nEnd.\n", "Fee 100\nEnd.\n"})
		o.wantInExport(true, map[string]bool{"WRONG": false})
		o.want("the untouched export", partsOf(t, o.export(false)), partsOf(t, file))
		o.replace("100", "250")
		o.wantInExport(false, map[string]bool{"250": true, "WRONG": false})
		o.want("their change", fmt.Sprint(answered(t, file, bodyFile(strings.Replace(body, "100", "900", 1)+p("End."))).changes()), "[Counterparty: 100→900]")
	}
}

func TestAnEarlierImportWithWordsInSeveralFormsGoesOutWithoutChanges(t *testing.T) {
	never := plain("never ")
	for _, body := range []string{para(plain("Fees are "), alternatives("w14", never, never)), alternatives("w14", para(never), para(never))} {
		file := bodyFile(body + para(plain("End.")))
		imported, _ := reading.ImportFile(context.Background(), file, reading.Options{FormsAreObjects: true}, unlimited, writing.HashSources)
		n := &talks{opened: opened{TB: t, sites: start(importEdit(imported))}, theirs: file}
		n.want("whether anything is tracked", strings.Contains(partsOf(t, n.send())[mainPart], "author="), false)
		n.want("what is new if that comes back", n.receive(n.sent), ReplyCounts{})
		n.want("what is new if they change those words", n.receive(bodyFile(strings.ReplaceAll(body, "never", "always")+para(plain("End.")))).Suggestions, 1)
	}
}
