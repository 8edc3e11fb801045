package docx

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func (o opened) notesAt(site mesh.Site) (notes []read.Object) {
	d := o.Open(site)
	for _, p := range d.View(0, d.Sheet.Len(), len(d.Paragraphs())).Paragraphs {
		notes = append(notes, slices.DeleteFunc(p.Objects, func(n read.Object) bool { return !vocab.IsNote(n.Kind) })...)
	}
	return notes
}

// apparatus gives the notes, links and references as a reader sees them.
func (o opened) apparatus() (all []string) {
	for _, n := range o.notesAt(0) {
		all = append(all, fmt.Sprintf("%s %s %q", n.Kind, n.Label, n.Text))
	}
	d := o.Open(0)
	for _, f := range d.Fields(0, d.Sheet.Len()) {
		if f.Kind == vocab.Link && strings.Contains(f.Target, "made.example") {
			all = append(all, f.Words()+" links to "+f.Target)
		} else if f.Kind == read.Reference && f.TargetAt != nil && strings.HasSuffix(strings.TrimSpace(vocab.CodeOf(d.Sheet.Content(f.ID))), `\w \h`) {
			all = append(all, cmp.Or(f.Value, f.Words())+" names "+d.PlaceInList(*f.TargetAt).InFull())
		}
	}
	return all
}

func (o opened) operate(operations ...operation.Operation) {
	o.Helper()
	o.want("the error", o.Request(0, nil, operations...), nil)
}

func rewordAtRandom(r *rand.Rand, words string) string {
	runes := []rune(words)
	for range 1 + r.IntN(3) {
		from := r.IntN(len(runes) + 1)
		runes = slices.Replace(runes, from, min(len(runes), from+pick(r, 0, 1, 4, 30)), []rune(pick(r, "", "7", " new words ", "\n", "é😀<&>\t\v."))...)
	}
	return cmp.Or(strings.TrimSpace(string(runes)), "Nothing.")
}

// makeAtRandom keeps clear of the fields that there are, which would be retyped.
func (o opened) makeAtRandom(r *rand.Rand, site mesh.Site) {
	d, notes := o.Open(site), o.notesAt(site)
	from := r.IntN(d.Sheet.Len())
	to := min(d.ParagraphAt(from).To, from+r.IntN(8))
	switch lot := r.IntN(5); {
	case lot < 2 && len(notes) > 0:
		note := pick(r, notes...)
		words := rewordAtRandom(r, note.Text)
		o.want("the error", o.Request(site, nil, operation.Operation{Op: "edit_note", ID: note.ID, Text: words}), nil)
		o.want("the note", o.notesAt(site)[slices.Index(notes, note)].Text, words)
	case len(vocab.Ranges(d.Sheet, max(0, from-1), to+1)) > 0:
	case lot == 2:
		_ = o.Request(site, nil, operation.Operation{Op: "add_link", From: from, To: to, Target: fmt.Sprint("https://made.example/?a&b=", from)})
	case lot == 3:
		_ = o.Request(site, nil, operation.Operation{Op: "add_reference", From: from, To: to, At: r.IntN(d.Sheet.Len())})
	default:
		note := operation.Operation{Op: "add_note", At: from, Kind: pick(r, "", vocab.Endnote), Text: rewordAtRandom(r, "A new note.")}
		o.want("the error", o.Request(site, nil, note), nil)
	}
}

func TestEveryExportHasTheNotesLinksAndReferencesThatAReaderSees(t *testing.T) {
	check := func(o opened, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			o.makeAtRandom(r, 0)
		}
		for name, file := range map[string][]byte{"own": o.export(false), "clean": o.export(true), "outgoing": o.editionAt(0, Outgoing)} {
			o.want(fmt.Sprint("the ", name, " export of seed ", seed), strings.Join(open(o, file).apparatus(), "\n"), strings.Join(o.apparatus(), "\n"))
		}
	}
	eachFile(t, func(t *testing.T, file []byte) {
		for seed := range uint64(2) {
			check(open(t, file), seed)
		}
	})
	typed := openText(t, "Fees are due.\nSo are taxes.\nNotices go by post.")
	typed.operate(operation.Operation{Op: "paragraph", To: 40, Set: property.Look{"list": "legal"}})
	check(typed, 0)
}

func TestWhatSitesMakeAtOnceExportsAlikeAtEach(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		o, r := open(t, file), rand.New(rand.NewPCG(1, 0))
		for range 30 {
			site := mesh.Site(r.IntN(mesh.Sites))
			o.makeAtRandom(r, site)
			o.randomEdit(r, site)
			o.Deliver(site, mesh.Site(r.IntN(mesh.Sites)))
		}
		o.Sync()
		o.want("another site's export", partsOf(t, o.exportAt(1, false)), partsOf(t, o.export(false)))
		o.want("the notes", len(open(t, o.export(true)).notesAt(0)), len(o.notesAt(0)))
	})
}

func TestARewordedNoteKeepsItsFormattingItsLinksAndItsReferences(t *testing.T) {
	field := func(code, words string) string {
		return `<w:fldSimple w:instr="` + code + `">` + plain(words) + "</w:fldSimple>"
	}
	italic := "<w:r><w:rPr><w:i/></w:rPr><w:t>Hadley</w:t></w:r>"
	link, date := `<w:hyperlink w:anchor="top">`+plain("the top")+"</w:hyperlink>", field("DATE", "1 May")
	file := withParts(t, para(plain("Pay"), noteMark1), para(plain("See "), italic, plain(" and "), link, plain(" on "), date)+para(plain("More.")))
	o := open(t, file)
	note := o.notesAt(0)[0]
	wantInNote := func(wanted map[string]bool) {
		for xml, is := range wanted {
			o.want("whether the note has "+xml, strings.Contains(partsOf(t, o.export(false))[footnotesPart], xml), is)
		}
	}
	o.operate(operation.Operation{Op: "edit_note", ID: note.ID, Text: "Compare Hadley and, at the top, too on 1 May More."})
	wantInNote(map[string]bool{italic: true, link: true, date: true, "w:ins ": false, "w:del": false})
	o.operate(operation.Operation{Op: "edit_note", ID: note.ID, Text: "Compare Hadley on 2 May"})
	wantInNote(map[string]bool{italic: true, "w:hyperlink": false, "DATE": false})
	o.operate(operation.Operation{Op: "edit_note", ID: note.ID, Text: note.Text})
	o.want("the export with its first words", partsOf(t, o.export(false))[footnotesPart], partsOf(t, file)[footnotesPart])
}

func TestTheirChangesInARewordedNoteGiveTheSameInWordAsHere(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		blocks, _ := negotiated(r)
		blocks = regexp.MustCompile(`<w:r><w:footnoteReference[^>]*></w:r>|<w:instrText.*?</w:instrText>`).ReplaceAllString(blocks, "") + para(plain("End."))
		o := open(t, withParts(t, para(plain("Pay"), noteMark1), blocks))
		note, pending := o.notesAt(0)[0], o.quotes(vocab.Footnote)
		reword := operation.Operation{Op: "edit_note", ID: note.ID, Text: rewordAtRandom(r, note.Text)}
		o.operate(reword)
		o.operate(operation.Operation{Op: "edit_note", ID: note.ID, Text: note.Text})
		o.want(fmt.Sprint("with its first words again, seed ", seed), o.quotes(vocab.Footnote), pending)
		o.operate(reword)
		inWord := open(t, o.export(false))
		o.want(fmt.Sprint("as agreed, seed ", seed), inWord.notesAt(0)[0].Text, reword.Text)
		inWord.decideAll(review.Accepted)
		for _, s := range o.at(0).Suggestions {
			if !s.Outdated {
				o.decide(s.ID, review.Accepted)
			}
		}
		o.want(fmt.Sprint("with all accepted, seed ", seed), inWord.notesAt(0)[0].Text, o.notesAt(0)[0].Text)
	}
}

func TestAReferenceInARewordedNoteGoesOutRenumberedAndStillAField(t *testing.T) {
	reference := `<w:fldSimple w:instr="REF fees \r">` + plain("2") + "</w:fldSimple>"
	fees := para(`<w:bookmarkStart w:id="1" w:name="fees"/><w:bookmarkEnd w:id="1"/>`, plain("Fees"), noteMark1)
	o := open(t, withParts(t, para(plain("Scope"))+para(plain("Term"))+fees, para(plain("See "), reference)))
	o.operate(operation.Operation{Op: "paragraph", To: 12, Set: property.Look{"list": "legal"}})
	o.operate(operation.Operation{Op: "edit_note", ID: o.notesAt(0)[0].ID, Text: "Read clause 3, too."})
	again := open(t, o.export(false))
	o.want("the note", again.notesAt(0)[0].Text, "Read clause 3, too.")
	again.replace("Scope\nTerm\n", "")
	o.want("the note, renumbered there", again.notesAt(0)[0].Text, "Read clause 1, too.")
}
