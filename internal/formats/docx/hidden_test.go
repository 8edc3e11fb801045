package docx

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func vanished(words string) string {
	return `<w:r><w:rPr><w:vanish/></w:rPr><w:t xml:space="preserve">` + words + "</w:t></w:r>"
}

func (o opened) cleanText() string { return open(o.TB, o.export(true)).Text(0) }

// hidden gives the words of each hidden object in the text.
func (o opened) hidden() (words []string) {
	for _, it := range o.items() {
		if it.Kind() == vocab.Hidden {
			words = append(words, vocab.SliceOf(it.Props).Text)
		}
	}
	return words
}

var hidingStyles = styleOfKind("character", "Aside", "", vanish) + styleOfKind("character", "Based", "", valued("basedOn", "Aside")) +
	styleOfKind("paragraph", "Guidance", "", vanish) + styleOfKind("table", "Workings", "", vanish) + styleOfKind("paragraph", "Body", "", "")

func styledRun(properties, words string) string {
	return wrapped("r", wrapped("rPr", properties)+`<w:t xml:space="preserve">`+words+"</w:t>")
}

// Each body hides "[ask]".
func hidingBodies() []string {
	guidance, aside := wrapped("pPr", valued("pStyle", "Guidance")), valued("rStyle", "Aside")
	inTable := func(p string) string {
		return wrapped("tbl", wrapped("tblPr", valued("tblStyle", "Workings"))+wrapped("tr", wrapped("tc", p)))
	}
	return []string{
		para(plain("Pay "), vanished("[ask]"), plain("now.")),
		para(plain("Pay "), styledRun(aside, "[a"), styledRun(valued("rStyle", "Based"), "sk]"), styledRun(aside+valued("vanish", "0"), "now.")),
		para(guidance, styledRun(aside, "Pay "), plain("[ask]"), styledRun(valued("vanish", "false"), "now.")),
		inTable(para(styledRun(aside, "Pay "), plain("[ask]"), styledRun(aside, "now."))),
		inTable(para(guidance, plain("Pay "), styledRun(aside, "[ask]"), plain("now."))),
	}
}

func TestAnImportHidesWhatWordWould(t *testing.T) {
	for _, body := range hidingBodies() {
		o := openStyled(t, hidingStyles, body+para(plain("End.")))
		o.want(body, []any{o.Text(0), o.hidden(), o.report.Hidden}, []any{"Pay now.\nEnd.\n", []string{"[ask]"}, 1})
		o.replace("Pay", "Settle")
		again := open(t, o.export(false))
		o.want("the export of "+body, []any{again.Text(0), again.hidden()}, []any{o.Text(0), o.hidden()})
	}
}

func TestWordsThatAreWrittenBesideHiddenOnesAreRead(t *testing.T) {
	for _, body := range []string{hidingBodies()[0], hidingBodies()[1], para(vanished("[ask]")), para(wrapped("pPr", valued("pStyle", "Guidance")), plain("[ask]"))} {
		for _, words := range []string{"NEW", "NEW\n", "\nNEW"} {
			for _, isSuggested := range []bool{false, true} {
				o := openStyled(t, hidingStyles, para(plain("One."))+body+para(plain("End.")))
				p := text.Patch{At: o.items()[0].At, Insert: words}
				if isSuggested {
					o.suggest("ann", p)
					o = open(t, o.export(false))
					o.decideAll(review.Accepted)
				} else {
					o.Patch(0, p.At, 0, words)
				}
				o.want(body+", the clean export", o.cleanText(), o.Text(0))
				o.wantInExport(true, map[string]bool{"NEW": true, "ask]": false, "sk]": false})
				o.want(body+", the hidden words that go out", open(t, o.export(false)).hidden(), []string{"[ask]"})
			}
		}
	}
}

func TestHiddenWordsStayHiddenWhenTheirParagraphLosesTheStyleThatHidThem(t *testing.T) {
	o := openStyled(t, hidingStyles, para(wrapped("pPr", valued("pStyle", "Guidance")), plain("[ask]"))+para(plain("End.")))
	o.want("the error", o.Request(0, nil, operation.Operation{Op: "paragraph", Set: property.Look{"style": "Body"}}), nil)
	o.want("the hidden words", open(t, o.export(false)).hidden(), []string{"[ask]"})
}

func TestAHiddenNoteIsHiddenWithItsMark(t *testing.T) {
	o := open(t, bodyFile(para(plain("Pay."), vanished("Ask"), wrapped("r", vanish+`<w:footnoteReference w:id="1"/>`), noted(" Now.", 2))))
	o.want("the notes", o.withNotes(), "Pay. Now.^\n")
	o.replace("Pay", "Settle")
	o.wantInExport(false, map[string]bool{"Net of tax": true})
	o.wantInExport(true, map[string]bool{"Net of tax": false, "In euros": true})
}

// The law: the text is what Word shows, a clean export has just that, and hidden words go out hidden or are listed.
func TestHiddenWordsAreNeverReadAndNeverLostThroughRandomEdits(t *testing.T) {
	for seed := range uint64(20) {
		r, body, notes := rand.New(rand.NewPCG(seed, 7)), "", 0
		for i := range 6 {
			runs := []string{plain(fmt.Sprint("Clause é", i, " binds both parties ")), plain("for five years.")}
			if r.IntN(3) > 0 {
				runs, notes = slices.Insert(runs, r.IntN(3), vanished(fmt.Sprint("[Our 😀 note ", i, "]"))), notes+1
			}
			body += para(runs...)
		}
		o := open(t, bodyFile(body+para(plain("End."))))
		for step := range 8 {
			all, s := o.Open(0).Paragraphs(), o.Open(0).Sheet
			p, at := all[r.IntN(len(all)-1)], r.IntN(s.Len())
			switch own := s.Text(p.From, p.To); r.IntN(4) {
			case 0:
				o.moveAClause(r)
			case 1:
				o.Patch(0, p.From, p.To-p.From, strings.Replace(own, "binds", fmt.Sprint("binds ", step), 1))
			case 2:
				o.Patch(0, at, min(r.IntN(20), s.Len()-1-at), []string{"New.", "A\nB"}[r.IntN(2)])
			case 3:
				o.Age(0, 0)
			}
			what, exported := fmt.Sprintf("seed %d, step %d", seed, step), open(t, o.export(false))
			o.want(what+": the texts", []string{o.cleanText(), exported.Text(0)}, []string{o.Text(0), o.Text(0)})
			o.wantInExport(true, map[string]bool{"Our ": false})
			loose := strings.Count(fmt.Sprint(o.listed()), "hidden loose")
			o.want(what+": the notes", strings.Count(fmt.Sprint(exported.hidden()), "Our")+loose, notes)
		}
	}
}

func TestAPendingChangeOfWhatIsHiddenIsASuggestion(t *testing.T) {
	changed := func(was, now string) string {
		return para(plain("It is "), styledRun(now+"<w:rPrChange"+by(1)+"><w:rPr>"+was+"</w:rPr></w:rPrChange>", "not "), plain("due."))
	}
	const shown, hidden = "It is not due.\n", "It is due.\n"
	for body, texts := range map[string][2]string{changed("", "<w:vanish/>"): {shown, hidden}, changed("<w:vanish/>", "<w:b/>"): {hidden, shown}} {
		for verdict, wanted := range map[review.Act]string{review.Rejected: texts[0], review.Accepted: texts[1]} {
			o := open(t, bodyFile(body))
			o.want("while it is pending", []any{o.Text(0), o.cleanText(), o.report.Suggestions}, []any{texts[0], texts[0], 1})
			o.wantInExport(false, map[string]bool{body: true})
			o.decideAll(verdict)
			o.want(fmt.Sprint("once it is ", verdict), []string{o.Text(0), o.cleanText(), open(t, o.export(false)).Text(0)}, []string{wanted, wanted, wanted})
			o.wantInExport(false, map[string]bool{"not ": true, "rPrChange": false})
		}
	}
}

func TestWordsThatWereHiddenHereAreOnlyInTheFirmsCopy(t *testing.T) {
	o := open(t, bodyFile(para(plain("Pay "), vanished("[ask]"), plain("now. "), noted("FLOOR", 1), plain(" PRICE"), plain(" End."))+para(plain("WHOLE"))+para(plain("Last."))))
	o.replace("Last", "Last TYPED")
	for _, words := range []string{"FLOOR PRICE", "WHOLE", "TYPED"} {
		from, to := o.find(words)
		o.want("the error", o.Request(0, nil, operation.Operation{Op: "hide", From: from, To: to}), nil)
	}
	for _, edition := range []Edition{Outgoing, Internal} {
		file := o.editionAt(0, edition)
		parts := partsOf(t, file)
		o.want("what is wrong with the file", checkFile(parts, o.unordered), nil)
		o.want("its text", open(t, file).Text(0), o.Text(0))
		o.want("whether it has the imported hidden words", strings.Contains(parts[mainPart], "[ask]"), true)
		for _, words := range []string{"FLOOR", "PRICE", "Net of tax", "WHOLE", "TYPED"} {
			o.want(fmt.Sprintf("whether edition %d has %s", edition, words), strings.Contains(fmt.Sprint(parts), words), edition == Internal)
		}
	}
}
