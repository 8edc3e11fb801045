package docx

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// wantOnlyShown looks through every part of what goes out of a draft of ours, over two rounds.
func (n *talks) wantOnlyShown(shown []string, unshown ...string) {
	n.Helper()
	first := n.send()
	n.want("what their unchanged reply brings", n.receive(first), ReplyCounts{})
	var outgoing strings.Builder
	n.want("the error", Export(n.Context(), &outgoing, Document{Sheet: n.at(0).Sheet, ImportIsOurs: true}, Outgoing), nil)
	for what, file := range map[string][]byte{
		"a turn": first, "the next turn": n.send(), "a clean export": n.export(true), "a default export": []byte(outgoing.String()),
	} {
		all := fmt.Sprint(partsOf(n, file))
		for _, words := range unshown {
			n.want(fmt.Sprintf("whether %s has %q", what, words), strings.Contains(all, words), false)
		}
		for _, words := range shown {
			n.want(fmt.Sprintf("whether %s has %q", what, words), strings.Contains(all, words), true)
		}
	}
	n.want("whether the firm's copy has "+unshown[0], strings.Contains(fmt.Sprint(partsOf(n, n.export(false))), unshown[0]), true)
}

func fileWithHeader(t *testing.T, kind, pages, content, switches string) []byte {
	f, root := &markedFile{parts: map[string]string{}}, map[string]string{"header": "w:hdr", "footer": "w:ftr"}[kind]
	id := f.relate(kind, kind+"1.xml", "<"+root+markedNamespaces+">"+content+"</"+root+">")
	f.parts["word/_rels/"+kind+"1.xml.rels"] = relationships(relationship("seal", "image", "floor-chart.png"))
	f.parts["word/floor-chart.png"] = "a picture"
	return f.assembled(t, para(plain("Fees."))+`<w:sectPr><w:`+kind+`Reference w:type="`+pages+`" r:id="`+id+`"/>`+switches+`</w:sectPr>`)
}

func TestAHeaderThatNoPageHasStaysBehind(t *testing.T) {
	const picture = `<w:r><w:pict><v:imagedata xmlns:v="urn:schemas-microsoft-com:vml" r:id="seal"/></w:pict></w:r>`
	for _, kind := range []string{"header", "footer"} {
		for _, pages := range []string{"first", "even"} {
			t.Run(pages+" "+kind, func(t *testing.T) {
				file := fileWithHeader(t, kind, pages, para(plain("Our floor is 80"), picture), valued("titlePg", "0"))
				(&talks{opened: open(t, file), importIsOurs: true}).wantOnlyShown(nil, "Our floor", "floor-chart")
			})
		}
	}
}

func TestAFirstPagesHeaderGoesOutIfItIsSwitchedOn(t *testing.T) {
	n := &talks{opened: open(t, fileWithHeader(t, "header", "first", para(plain("Draft two")), "<w:titlePg/>")), importIsOurs: true}
	for _, file := range [][]byte{n.send(), n.export(true)} {
		n.want("whether it goes out", strings.Contains(partsOf(t, file)["word/header1.xml"], "Draft two"), true)
	}
}

func TestTheirWordsInAHeaderThatWeEmptiedAreListedAndBringOutNoneOfOurs(t *testing.T) {
	n := &talks{opened: open(t, fileWithHeader(t, "header", "first", para(plain("Our floor is 80")), "")), importIsOurs: true}
	other := counterpartyWith(t, n.send(), rand.New(rand.NewPCG(1, 1)))
	other.swap(t, "word/header1.xml", "<w:p></w:p>", para(plain("Without prejudice")))
	other.swap(t, mainPart, "</w:sectPr>", "<w:titlePg/></w:sectPr>")
	n.receive(other.file())
	n.want("whether they are listed", strings.Contains(fmt.Sprint(n.changes()), "Without prejudice"), true)
	n.want("whether ours go out", strings.Contains(fmt.Sprint(partsOf(t, n.send())), "Our floor"), false)
}

func TestAFormKeepsOnlyWhatItShows(t *testing.T) {
	control := func(properties, content string) string {
		return wrapped("sdt", wrapped("sdtPr", properties)+wrapped("sdtContent", content))
	}
	const choices = `<w:listItem w:displayText="thirty" w:value="a"/><w:listItem w:displayText="fallback" w:value="b"/>`
	for name, form := range map[string]struct{ xml, shown, unshown string }{
		"a text field": {para(fieldMark("begin", wrapped("ffData", wrapped("textInput", valued("default", "fallback")))) +
			fieldCode("FORMTEXT") + fieldMark("separate", "") + plain("thirty") + fieldMark("end", "")), "thirty", "fallback"},
		"a list":                         {para(bareField("FORMDROPDOWN", laws)), "Norway", "Wales"},
		"a list at its default":          {para(bareField("FORMDROPDOWN", strings.Replace(laws, "result", "default", 1))), "Norway", "Wales"},
		"a tick box":                     {para(bareField("FORMCHECKBOX", wrapped("checkBox", valued("default", "on")+valued("checked", "0")))), "Fees", `default w:val="on"`},
		"a drop-down control":            {para(control(wrapped("dropDownList", choices), plain("thirty"))), "thirty", "fallback"},
		"a combo box around a paragraph": {control(wrapped("comboBox", choices), para(plain("thirty"))), "thirty", "fallback"},
		"a date":                         {para(control(`<w:date w:fullDate="2031-03-01T00:00:00Z"><w:lid w:val="en-GB"/></w:date>`, plain("at once"))), "at once", "2031"},
	} {
		fees := para(noted("Fees", 1))
		notes := partsOf(t, bodyFile(fees))
		notes[footnotesPart] = "<w:footnotes" + declareW + `><w:footnote w:id="1">` + form.xml + "</w:footnote></w:footnotes>"
		for place, file := range map[string][]byte{
			"the body":   bodyFile(form.xml + fees),
			"a note":     zipOf(notes),
			"a header":   fileWithHeader(t, "header", "default", form.xml, ""),
			"a text box": bodyFile(fees + para(strings.Replace(textBoxOf(plain("here")), para(plain("here")), form.xml, 1))),
		} {
			t.Run(name+" in "+place, func(t *testing.T) {
				(&talks{opened: open(t, file), importIsOurs: true}).wantOnlyShown([]string{form.shown}, form.unshown)
			})
		}
	}
}

func TestAnExportCountsOnFromEveryRevisionOfItsFile(t *testing.T) {
	earlier := fmt.Sprintf(`<w:rPrChange w:id="%d" w:author="Ann"><w:rPr/></w:rPrChange>`, wordfile.FirstRevision+1)
	o := open(t, bodyFile(para(textBoxOf(styledRun("<w:b/>"+earlier, "Fees")))+para(plain("Tax"))))
	from, _ := o.find("Tax")
	o.suggest("Ben", text.Patch{At: from, Insert: "No "})
	o.want("the changes with that ID", strings.Count(partsOf(t, o.export(false))[mainPart], fmt.Sprint(wordfile.FirstRevision+1)), 1)
}
