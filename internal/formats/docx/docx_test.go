package docx

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/prose"
)

const mainPart = "word/document.xml"

func TestAnUneditedExportHasTheSameParts(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		o := open(t, file)
		o.Age(0, 0)
		exported := o.editionAt(0, Outgoing)
		if !bytes.Equal(exported, o.editionAt(0, Internal)) {
			t.Error("the firm's own copy differs")
		}
		was, now := partsOf(t, file), partsOf(t, exported)
		for name := range was {
			if now[name] != was[name] {
				t.Errorf("%s differs: %s", name, difference(was[name], now[name]))
			}
		}
		if len(now) != len(was) {
			t.Errorf("it has the parts %v", slices.Collect(maps.Keys(now)))
		}
		if again := open(t, exported).exportAt(0, false); !bytes.Equal(again, exported) {
			t.Error("a second cycle changed the file")
		}
	})
}

func difference(a, b string) string {
	i := 0
	for i < min(len(a), len(b)) && a[i] == b[i] {
		i++
	}
	return fmt.Sprintf("after %q, %.200q became %.200q", a[max(0, i-100):i], a[i:], b[i:])
}

// paragraphsOf cuts a main part at its paragraphs, and keeps what lies between them too.
func paragraphsOf(xml string) (pieces []string) {
	ooxml.Parse(xml[strings.Index(xml, "<w:document"):]).Walk(func(n *ooxml.Node) bool {
		if n.Name == "p" {
			pieces = append(pieces, n.Raw)
		} else {
			pieces = append(pieces, n.Tag)
		}
		return n.Name != "p"
	})
	return pieces
}

func TestOneEditAltersOneParagraph(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		o := open(t, file)
		before, r := paragraphsOf(partsOf(t, file)[mainPart]), rand.New(rand.NewPCG(1, 1))
		for i := range 5 {
			at := r.IntN(o.Open(0).Sheet.Len())
			if slices.ContainsFunc(o.at(0).Suggestions, func(s *review.Suggestion) bool { return s.Span().Touches(review.Range{From: at, To: at}) }) {
				continue
			}
			o.Patch(0, at, 0, fmt.Sprint("edit", i))
			after, changed := paragraphsOf(partsOf(t, o.export(false))[mainPart]), 0
			for k := range min(len(before), len(after)) {
				if before[k] != after[k] && !(strings.Contains(before[k], `w:id="90000`) && withoutIDs(before[k]) == withoutIDs(after[k])) {
					changed++
				}
			}
			if changed != 1 || len(before) != len(after) {
				t.Fatalf("an edit at %d changed %d of %d pieces, and left %d", at, changed, len(before), len(after))
			}
			before = after
		}
	})
}

func withoutIDs(xml string) string { return regexp.MustCompile(`w:id="\d+"`).ReplaceAllString(xml, "") }

// summary is all that a client can see of a document, without the IDs that an import gives out.
func (o opened) summary() (lines []string) {
	d := o.at(0)
	for _, p := range o.Open(0).View(0, 1<<30, 1<<20).Paragraphs {
		for i := range p.Objects {
			p.Objects[i].ID = ""
		}
		for i := range p.Cells {
			p.Cells[i].Table, p.Cells[i].Row, p.Cells[i].Cell = "", "", ""
		}
		for i := range p.Fields {
			p.Fields[i].ID = ""
		}
		p.ID = ""
		delete(p.Format, "list")
		encoded, _ := json.Marshal(p)
		lines = append(lines, string(encoded))
	}
	for _, s := range d.Suggestions {
		lines = append(lines, fmt.Sprint(s.Author, s.UnixMS, s.Changes()))
	}
	for _, c := range d.Comments {
		lines = append(lines, fmt.Sprint(c.Author, c.UnixMS, c.Range, c.Text, c.Resolved))
		for _, reply := range c.Replies {
			lines = append(lines, fmt.Sprint(reply.Author, reply.UnixMS, reply.Text))
		}
	}
	return lines
}

func (o opened) wantSameAfterACycle(clean bool) opened {
	o.Helper()
	again := open(o.TB, o.export(clean))
	if was, now := o.summary(), again.summary(); !slices.Equal(was, now) {
		o.Fatal(difference(strings.Join(was, "\n"), strings.Join(now, "\n")))
	}
	return again
}

// A change to every character makes every paragraph be written afresh.
func TestRewrittenParagraphsLoseNothing(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		o := open(t, file)
		length := o.Open(0).Sheet.Len()
		err := o.Request(0, nil, operation.Operation{Op: "format", To: length, Set: property.Look{"highlight": "cyan"}},
			operation.Operation{Op: "paragraph", To: length, Set: property.Look{"after": 7.5}})
		if err != nil {
			t.Fatal(err)
		}
		o.wantSameAfterACycle(false)
		was, now := partsOf(t, file)[mainPart], partsOf(t, o.export(false))[mainPart]
		for _, name := range strings.Fields("bookmarkStart bookmarkEnd fldChar footnoteReference commentReference commentRangeStart hyperlink sdt drawing sectPr tbl tr tc p") {
			tag := regexp.MustCompile("<w:" + name + "[ />]")
			if a, b := len(tag.FindAllString(was, -1)), len(tag.FindAllString(now, -1)); a != b {
				t.Errorf("%d of %s became %d", a, name, b)
			}
		}
	})
}

var anyReview = regexp.MustCompile(`<w:(ins|del|moveFrom|moveTo|cellIns|cellDel|delText)[ />]`)

func TestDecidingEverythingLeavesNoTrackedChanges(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		for _, verdict := range []review.Act{review.Accepted, review.Rejected} {
			o := open(t, file)
			o.decideAll(verdict)
			o.Request(0, nil, operation.Operation{Op: "update_references"})
			exported := o.export(false)
			if left := anyReview.FindString(partsOf(t, exported)[mainPart]); left != "" && !strings.Contains(fmt.Sprint(o.report.Kept), "in an object") {
				t.Errorf("with everything %s there is still %s", verdict, left)
			}
			if again := open(t, exported); again.Text(0) != o.Text(0) || len(again.at(0).Comments) != o.report.Comments {
				t.Errorf("with everything %s: %s", verdict, difference(o.Text(0), again.Text(0)))
			}
		}
	})
}

func TestACleanExportHasNoTrackedChangesAndNoComments(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		o := open(t, file)
		o.suggest("bot", text.Patch{Insert: "Secret."})
		o.Apply(0, text.Edit{Pins: (&review.Comment{Remark: review.Remark{ID: "c", Text: "Secret."}}).Pins()})
		exported := o.export(true)
		for name, content := range partsOf(t, exported) {
			left := regexp.MustCompile(`Secret\.|w:author=|<w:comment|comments\w*\.xml`).FindString(name + content)
			if left += anyReview.FindString(content); left != "" {
				t.Errorf("%s has %s", name, left)
			}
		}
		if again := open(t, exported); again.Text(0) != o.Text(0) {
			t.Error(difference(o.Text(0), again.Text(0)))
		}
	})
}

func TestAfterAStormEverySiteExportsOneValidFile(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		for seed := range uint64(*storms) {
			t.Log("seed", seed)
			stormy(t, file, seed)
		}
	})
}

var storms = flag.Int("storms", 1, "random runs for each file")

func stormy(t *testing.T, file []byte, seed uint64) []byte {
	o, r := open(t, file), rand.New(rand.NewPCG(seed, 0))
	for range 3 {
		o.Storm(r, 30)
		length := o.Open(0).Sheet.Len()
		at := r.IntN(length + 1)
		o.suggest("bot", text.Patch{At: at, Delete: min(r.IntN(30), length-at), Insert: "better\nwords"})
	}
	o.Sync()
	o.Request(0, nil, operation.Operation{Op: "update_references"})
	o.Sync()
	for _, clean := range []bool{true, false} {
		file = o.export(clean)
		if !bytes.Equal(file, o.exportAt(1, clean)) || !bytes.Equal(file, o.exportAt(2, clean)) {
			t.Fatal("the sites export different files")
		}
		// An export adds an empty paragraph where Word needs one. A pending \n that has come to end a cell or precede a table comes back as a real one.
		between := map[bool]string{true: "\n", false: ""}[clean]
		words := func(s string) string {
			return strings.TrimSpace(regexp.MustCompile(`\n+`).ReplaceAllString(s, between))
		}
		was, now := o.Text(0), open(t, file).Text(0)
		if words(was) != words(now) {
			t.Fatal(difference(words(was), words(now)))
		}
		if !onlyAddsBreaks(was, now) {
			t.Fatal("a paragraph's end is lost:", difference(was, now))
		}
	}
	return file
}

// onlyAddsBreaks reports whether now is was, with or without more newlines.
func onlyAddsBreaks(was, now string) bool {
	for _, b := range []byte(now) {
		if was != "" && was[0] == b {
			was = was[1:]
		} else if b != '\n' {
			return false
		}
	}
	return was == ""
}

func nasty(t *testing.T) opened { return open(t, bodyFile(readFile(t, "testdata/nasty.xml"))) }

func (o opened) paragraph(words string) read.ParagraphView {
	o.Helper()
	from, _ := o.find(words)
	return o.Open(0).View(from, from, 1).Paragraphs[0]
}

func (o opened) want(what string, got, want any) {
	o.Helper()
	if !reflect.DeepEqual(got, want) {
		o.Errorf("%s: got %#v, want %#v", what, got, want)
	}
}

func TestWhatAnImportShows(t *testing.T) {
	o := nasty(t)
	o.want("text", o.Text(0), "Price\nPayment. The Buyer pays 5 < 6 & €7 😀\tnow\vor\u2011later\nin cash;\nSee 1.1 and 1.1(a), and the stale 9.9.\n"+
		"Touching: three four end.\nSplit here the rest.\nJoined under 1.1\ntogether.\nMoved. Still. \nFill in [name] at this link please\n"+
		"tall\nwide\n\ninner\nunder\nright\nragged\nold row\nA section ends.\nSchedule\nNot numbered.\n\n")
	for words, label := range map[string]string{"Price": "1.", "Payment": "1.1", "in cash": "(a)", "Split": "1.3", "Schedule": "1.", "Not numbered": ""} {
		o.want(words, o.paragraph(words).Label, label)
	}
	note := o.paragraph("Payment").Objects[0]
	o.want("note", []string{note.Kind, note.Label, note.Text}, []string{"footnote", "1", "Net of tax."})
	o.want("spans", []int{o.paragraph("tall").Cells[0].RowSpan, o.paragraph("wide").Cells[0].ColumnSpan, len(o.paragraph("inner").Cells), o.paragraph("ragged").Cells[0].Column}, []int{2, 2, 2, 1})
	o.want("kept", o.report.Kept, []catalog.Kept{{What: "tracked change of formatting", Count: 1}})
	first := o.at(0).Suggestions[0]
	o.want("suggestion", fmt.Sprint(first.Author.Name, " ", first.UnixMS, first.Changes()[0].New), "Ann 1767258000000one ")

	o.decideAll(review.Accepted)
	o.want("touching", o.paragraph("Touching").Text, "Touching: one two five six end.")
	o.want("its formatting", o.paragraph("Touching").Runs[0].Format, property.Look{"italic": true})
	clause := o.paragraph("A new clause")
	o.want("new clause", []string{clause.Label, clause.Objects[0].Label, clause.Objects[0].Text, clause.Fields[0].Target}, []string{"1.4", "2", "In euros.", "_RefPay"})
	o.want("joined", []any{o.paragraph("Joined").Text, len(o.paragraph("Joined").Fields)}, []any{"Joined together.", 0})
	o.want("new row", o.paragraph("new2").Cells[0].Column, 2)
}

func TestPlainEditsOfAWordFile(t *testing.T) {
	o := nasty(t)
	o.replace("Buyer", "Purchaser")
	o.replace("[name]", "Åsa")
	from, to := o.find("Purchaser")
	o.want("bold", o.paragraph("Payment").Runs, []read.RunView{{From: from, To: to, Format: property.Look{"bold": true}}})
	from, to = o.find("Åsa")
	o.want("control", []int{o.paragraph("Åsa").Fields[0].From, o.paragraph("Åsa").Fields[0].To}, []int{from, to})

	o.replace("or\u2011later", "at once")
	o.want("a footnote outlives the words before it", len(o.paragraph("at once").Objects), 1)
	o.wantSameAfterACycle(false)
	p := o.paragraph("at once")
	o.Patch(0, p.From, p.To+1-p.From, "")
	if xml := partsOf(t, o.export(true))[mainPart]; strings.Contains(xml, "footnoteReference") {
		t.Error("a footnote outlived its paragraph")
	}
}

func TestReferencesFollowTheirClause(t *testing.T) {
	o := nasty(t)
	from, _ := o.find("Payment")
	o.Patch(0, from, 0, "Invoices.\n")
	o.replace("Payment", "Paying")
	const updated = "See 1.2 and 1.2(a), and the stale 1.2."
	o.want("exported", open(t, o.export(false)).paragraph("See ").Text, updated)
	o.want("shown", o.paragraph("See ").Fields[1].Value, "1.2(a)")
	o.Request(0, nil, operation.Operation{Op: "update_references"})
	o.want("written", o.paragraph("See ").Text, updated)
	o.replace("Invoices.\n", "")
	o.want("and back", o.paragraph("See ").Fields[0].Value, "1.1")
}

func TestSuggestionsAndCommentsGoOutAndComeBack(t *testing.T) {
	for name, o := range map[string]opened{
		"plain":    openText(t, "This is the first.\nAnd the next document\n"),
		"threaded": open(t, []byte(readFile(t, "testdata/adeu-threaded-comments.docx"))),
	} {
		t.Log(name)
		o.suggest("Bot & Co", text.Patch{At: 0, Delete: 4, Insert: "That"})
		remark := func(id string) review.Remark {
			return review.Remark{ID: id, Author: text.Author{Name: "Åsa"}, UnixMS: 1_800_000_000_000, Text: "Why " + id + "?\nSay."}
		}
		comment := &review.Comment{Remark: remark("c"), Range: review.Range{From: 5, To: 7}, Replies: []review.Remark{remark("r")}}
		o.Apply(0, text.Edit{Pins: comment.Pins()})
		last := o.at(0).Comments[len(o.at(0).Comments)-1].ID
		o.Apply(0, text.Edit{Pins: []text.Pin{review.ResolvedPin(last)}})
		o.wantSameAfterACycle(false)
	}
}

func TestARivalSuggestionGoesOutAsAComment(t *testing.T) {
	o := openText(t, "within 30 days\n")
	o.suggest("one", text.Patch{At: 7, Delete: 2, Insert: "45"})
	o.suggest("two", text.Patch{At: 7, Delete: 7, Insert: "a month"})
	again := open(t, o.export(false)).at(0)
	if len(again.Suggestions) != 1 || len(again.Comments) != 1 || again.Comments[0].Author == again.Suggestions[0].Author {
		t.Errorf("suggestions %v, comments %v", again.Suggestions, again.Comments)
	}
}

func TestADocumentThatNeverWasAWordFile(t *testing.T) {
	o := openText(t, "Terms\nPay <now>\na\nb\nend\n")
	err := o.Request(0, nil,
		operation.Operation{Op: "paragraph", Set: property.Look{"style": "Heading1", "list": "legal"}},
		operation.Operation{Op: "paragraph", From: 6, To: 6, Set: property.Look{"list": "legal", "level": 1.0, "align": "justify"}},
		operation.Operation{Op: "format", From: 6, To: 9, Set: property.Look{"underline": true, "size": 12.5, "font": "Arial", "script": "super"}},
		operation.Operation{Op: "make_table", From: 16, To: 20, Columns: 2})
	if err != nil {
		t.Fatal(err)
	}
	o.want("label", o.wantSameAfterACycle(false).paragraph("Pay").Label, "1.1")
}

func TestAnotherPrefixForWordsNamespace(t *testing.T) {
	xml := "<x:document" + strings.Replace(declareW, ":w", ":x", 1) + `><x:body><x:p><x:r><x:rPr><x:b x:val="1"/></x:rPr><x:t>Buyer</x:t></x:r></x:p></x:body></x:document>`
	o := open(t, prose.Zip(map[string]string{mainPart: xml}))
	o.Patch(0, 5, 0, "s")
	o.Request(0, nil, operation.Operation{Op: "format", To: 6, Set: property.Look{"italic": true}})
	o.want("runs", open(t, o.export(false)).Text(0), "Buyers\n")
}

// The first four agree with LibreOffice 7.4. It ignores the properties of the last two, for which the standard is our only guide.
func TestLabels(t *testing.T) {
	level := func(index int, format, text, more string) string {
		return fmt.Sprintf(`<w:lvl w:ilvl="%d"><w:start w:val="1"/><w:numFmt w:val="%s"/>%s<w:lvlText w:val="%s"/></w:lvl>`, index, format, more, text)
	}
	restart := func(index, at int) string {
		return fmt.Sprintf(`<w:lvlOverride w:ilvl="%d"><w:startOverride w:val="%d"/></w:lvlOverride>`, index, at)
	}
	for _, c := range []struct{ second, third, overrides, paragraphs, want string }{
		{"", "", "", "11 11 10 12 11", "I.1 I.2 II. (a) II.2"},
		{"", "", "", "10 11 21 20 10", "I. I.1 I.2 II. III."},
		{"", "", restart(0, 5), "10 20 20 10 20", "I. V. VI. VII. VIII."},
		{"", "", restart(0, 1) + restart(1, 1) + restart(2, 1), "10 11 12 22 11 21", "I. I.1 (a) (a) I.2 I.3"},
		{"<w:isLgl/>", "", "", "10 10 11", "I. II. 2.1"},
		{"", `<w:lvlRestart w:val="0"/>`, "", "11 12 11 12", "I.1 (a) I.2 (b)"},
	} {
		body, labels := "", []string{}
		for _, p := range strings.Fields(c.paragraphs) { // a list's number, and a level
			body += fmt.Sprintf(`<w:p><w:pPr><w:numPr><w:ilvl w:val="%c"/><w:numId w:val="%c"/></w:numPr></w:pPr></w:p>`, p[1], p[0])
		}
		o := open(t, prose.Zip(map[string]string{
			mainPart: "<w:document" + declareW + "><w:body>" + body + "</w:body></w:document>",
			"word/numbering.xml": "<w:numbering" + declareW + `><w:abstractNum w:abstractNumId="0">` +
				level(0, "upperRoman", "%1.", "") + level(1, "decimal", "%1.%2", c.second) + level(2, "lowerLetter", "(%3)", c.third) + "</w:abstractNum>" +
				`<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num><w:num w:numId="2"><w:abstractNumId w:val="0"/>` + c.overrides + "</w:num></w:numbering>",
		}))
		for i := range len(o.Text(0)) {
			labels = append(labels, o.Open(0).Label(i))
		}
		o.want(c.paragraphs, strings.Join(labels, " "), c.want)
	}
}
