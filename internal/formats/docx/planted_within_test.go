package docx

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
)

const (
	chartPart     = "word/charts/chart1.xml"
	declareCharts = ` xmlns:c="http://schemas.openxmlformats.org/drawingml/2006/chart" xmlns:a="http://schemas.openxmlformats.org/drawingml/2006/main"`
)

// draftWithAChart also has a date, and the number of a page in its body and in its header.
func draftWithAChart(t *testing.T) *talks {
	drawing := `<w:r><w:drawing><wp:inline xmlns:wp="http://schemas.openxmlformats.org/drawingml/2006/wordprocessingDrawing"><wp:extent cx="4000000" cy="3000000"/><wp:docPr id="1" name="Chart"/>` +
		`<a:graphic` + declareCharts + `><a:graphicData uri="http://schemas.openxmlformats.org/drawingml/2006/chart"><c:chart` + declareR + ` r:id="fees"/></a:graphicData></a:graphic></wp:inline></w:drawing></w:r>`
	c := counterpartyWith(t, bodyFile(para(plain("Dated "), field(`DATE \@ "MMMM yyyy"`, plain("March 2020")), plain(" on page "), field("PAGE", plain("77")), plain("."))+para(drawing)+
		`<w:sectPr><w:headerReference`+declareR+` w:type="default" r:id="top"/></w:sectPr>`), rand.New(rand.NewPCG(1, 1)))
	data := func(role, kind, value string) string {
		return "<c:" + role + "><c:" + kind + "Ref><c:f>" + role + "</c:f><c:" + kind + `Cache><c:ptCount val="1"/><c:pt idx="0"><c:v>` + value + "</c:v></c:pt></c:" + kind + "Cache></c:" + kind + "Ref></c:" + role + ">"
	}
	c.relate(t, "top", "header", "header9.xml", "<w:hdr"+declareW+">"+para(plain("Page "), field("PAGE", plain("88")))+"</w:hdr>")
	c.relate(t, "fees", "chart", "charts/chart1.xml", "<c:chartSpace"+declareCharts+"><c:chart><c:title><c:tx><c:rich><a:bodyPr/><a:p><a:r><a:t>Fixed fees</a:t></a:r></a:p></c:rich></c:tx></c:title>"+
		`<c:plotArea><c:pieChart><c:ser><c:idx val="0"/><c:order val="0"/>`+data("tx", "str", "Euros")+data("cat", "str", "Hosting")+data("val", "num", "4.4000000000000004")+
		"</c:ser></c:pieChart></c:plotArea></c:chart></c:chartSpace>")
	c.swap(t, markup.ContentTypes, markup.WordType+"chart", "application/vnd.openxmlformats-officedocument.drawingml.chart")
	return &talks{opened: open(t, c.file()), theirs: c.file()}
}

func TestWordsPlantedInADateOrAPageAreSuggested(t *testing.T) {
	for old, part := range map[string]string{"March 2020": mainPart, "77": mainPart, "88": "word/header9.xml"} {
		for _, verdict := range []review.Act{review.Accepted, review.Rejected, ""} {
			t.Run(old+" "+string(verdict), func(t *testing.T) {
				n := draftWithAChart(t)
				other := n.other()
				other.swap(t, part, ">"+old+"<", ">unsigned<")
				n.receive(other.file())
				n.want("the list", n.changes(), []string{"Counterparty: " + strings.Repeat("header ", oneIf(part != mainPart)) + old + "→unsigned"})
				if verdict != "" {
					n.decideAll(verdict)
				}
				n.want("what is new after another round", n.receive(n.sendLawfully()), ReplyCounts{})
				n.want("what is left", len(n.changes()), oneIf(verdict == ""))
			})
		}
	}
}

func TestWhatAnEditorComputesIsNoChange(t *testing.T) {
	n := draftWithAChart(t)
	other := n.other()
	other.swap(t, mainPart, "March 2020", "Jan. 2027")
	other.swap(t, mainPart, ">77<", ">xiv<")
	other.swap(t, "word/header9.xml", ">88<", ">1<")
	other.swap(t, chartPart, "4.4000000000000004", "4.4")
	other.swap(t, chartPart, "Fixed ", "Fixed </a:t></a:r><a:r><a:t>")
	n.want("the counts", n.receive(other.file()), ReplyCounts{})
	if *tools {
		saved := savedByLibreOffice(t, n.sent, "save")
		n.want("whether LibreOffice has kept the chart", strings.Contains(partsOf(t, saved)[chartPart], "Hosting"), true)
		n.receive(asOfTheTestsYear(t, saved))
		n.want("the list once it has saved the file", len(n.changes()), 0)
	}
}

// asOfTheTestsYear is for a file whose date has just been computed. These tests receive every reply in 2027.
func asOfTheTestsYear(t *testing.T, file []byte) []byte {
	parts := partsOf(t, file)
	parts[mainPart] = strings.ReplaceAll(parts[mainPart], time.Now().Format(" 2006<"), " 2027<")
	return zipOf(parts)
}

func TestAChangeWithinAChartIsListed(t *testing.T) {
	for old, planted := range map[string]string{"Fixed": "Estimated", "Euros": "Pounds", "Hosting": "Support", "4.4000000000000004": "44"} {
		n := draftWithAChart(t)
		other := n.other()
		other.swap(t, chartPart, old, planted)
		n.receive(other.file())
		n.want("what is new if it comes again", n.receive(other.file()), ReplyCounts{})
		n.want("the list", n.changes(), []string{"Counterparty (outdated): " + receiving.CannotTake("the words or figures of a chart")})
	}
}

// changesInField has a reply give a field other words.
func changesInField(t *testing.T, xml, sent, returned string) string {
	file := bodyFile(para(plain("See "), xml, plain(" now.")))
	n := &talks{opened: open(t, file), theirs: file}
	other := n.other()
	other.swap(t, mainPart, ">"+sent+"<", ">"+returned+"<")
	n.receive(other.file())
	n.want("what is new if it comes again", n.receive(other.file()), ReplyCounts{})
	return strings.Join(n.changes(), "\n")
}

func TestAFileNameOrADateOfAnotherDayIsOneNoticeWithBothValues(t *testing.T) {
	for _, c := range [][3]string{{"FILENAME", "lease", "nothing is owed"}, {"FILENAME", "lease", "void"}, {"DATE", "1 March 2020", "9 March 2031"}, {"DATE", "1/3/2020", "14/14/2026"},
		{"DATE", "1 March 2020", "27 January 2027"}, {"DATE", "March 2020", "Void 2027"}, {"DATE", "1 March 2020", "1 December 2027"}} {
		wanted := "Counterparty (outdated): " + receiving.CannotTake("a field for a date, a page or the file's name in the body, from “"+c[1]+"” to “"+c[2]+"”")
		if got := changesInField(t, field(c[0], plain(c[1])), c[1], c[2]); got != wanted {
			t.Errorf("%q lists %q", c, got)
		}
	}
}

func TestASumInAPageAndALockedDateAreSuggested(t *testing.T) {
	locked := strings.Replace(field("DATE", plain("March")), `"begin"`, `"begin" w:fldLock="on"`, 1)
	for _, c := range [][3]string{{field("PAGE", plain("77")), "77", "1,000,000"}, {locked, "March", "June"}} {
		if got := changesInField(t, c[0], c[1], c[2]); got != "Counterparty: "+c[1]+"→"+c[2] {
			t.Errorf("%q lists %q", c, got)
		}
	}
}

func TestADateOfTheDayOfSavingIsNoChangeInAnyLanguage(t *testing.T) {
	for _, c := range [][3]string{{`DATE \@ "MMMM"`, "maggio", "giugno"}, {"DATE", "3/1/2020", "14.01.27"}, {"DATE", "Freitag, 3. April 2020", "Donnerstag, 14. Januar 2027"}, {"DATE", "1 March 2020 9:30 a.m.", "14 January 2027 3:30 p.m."},
		{"DATE", "1 marca 2020", "14 stycznia 2027"},
		{"DATE", "Sunday, 1 day of March 2020, 9:30 AM", "Thursday, 14 day of January 2027, 1:05 PM"}, {"TIME", "9:30 AM", "11:59 PM"}} {
		if listed := changesInField(t, field(c[0], plain(c[1])), c[1], c[2]); listed != "" {
			t.Errorf("%q lists %q", c, listed)
		}
	}
}

func TestAPageThatTheFileCannotHaveIsListed(t *testing.T) {
	for _, code := range []string{"PAGE", "NUMPAGES", "PAGEREF _Ref1"} {
		if got := changesInField(t, field(code, plain("1")), "1", "99999"); !strings.Contains(got, "from “1” to “99999”") {
			t.Errorf("%s lists %q", code, got)
		}
	}
}
