package docx

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

var tamperings = flag.Int("tamperings", 150, "how many random changes of each file LibreOffice is to judge")

// places puts some runs into each kind of place that a file has.
var places = map[string]func(f *markedFile, runs string) (body string){
	"body": func(_ *markedFile, runs string) string { return para(runs) },
	"cell": func(_ *markedFile, runs string) string {
		return "<w:tbl><w:tr><w:tc>" + para(runs) + "</w:tc></w:tr></w:tbl>" + para()
	},
	"text box": func(_ *markedFile, runs string) string { return para(plain("See"), textBoxOf(runs)) },
	"footnote": func(f *markedFile, runs string) string {
		f.relate("footnotes", "footnotes.xml", "<w:footnotes"+markedNamespaces+`><w:footnote w:id="1">`+para(runs)+"</w:footnote></w:footnotes>")
		return para(noted("See", 1))
	},
	"footer": func(f *markedFile, runs string) string {
		return para(plain("See")) + `<w:sectPr><w:footerReference w:type="default" r:id="` + f.relate("footer", "footer1.xml", "<w:ftr"+markedNamespaces+">"+para(runs)+"</w:ftr>") + `"/></w:sectPr>`
	},
}

// answered has sent one file, and received another.
func answered(t *testing.T, first, second []byte) *talks {
	t.Helper()
	n := &talks{opened: open(t, first), theirs: first}
	n.want("what is new in the file that was sent", n.receive(n.send()), ReplyCounts{})
	n.receive(second)
	return n
}

func TestAChangeThatLeavesTheWordsIsListedWhereverItLies(t *testing.T) {
	with := func(rPr string) string { return "<w:r><w:rPr>" + rPr + "</w:rPr><w:t>not</w:t></w:r>" }
	form := func(verb, data string) string {
		return `<w:r><w:fldChar w:fldCharType="begin"><w:ffData>` + data + `</w:ffData></w:fldChar><w:instrText>` + verb + `</w:instrText><w:fldChar w:fldCharType="end"/></w:r>`
	}
	list := func(chosen string) string {
		return form("FORMDROPDOWN", `<w:ddList><w:result w:val="`+chosen+`"/><w:listEntry w:val="Buyer"/><w:listEntry w:val="Seller"/></w:ddList>`)
	}
	formula := func(xml string) string {
		return "<m:oMath" + declareMath + ">" + regexp.MustCompile(`{(.*?)}`).ReplaceAllString(xml, "<m:r><m:t>$1</m:t></m:r>") + "</m:oMath>"
	}
	shape := func(attributes string) string { return "<w:r><w:pict><v:rect " + attributes + "/></w:pict></w:r>" }
	for name, pair := range map[string][2]string{
		"white":            {with(""), with(`<w:color w:val="FFFFFF"/>`)},
		"font":             {with(""), with(`<w:rFonts w:ascii="Blank"/>`)},
		"lowered":          {with(""), with(`<w:position w:val="-900"/>`)},
		"not yet invented": {with(""), with(`<x:fade x:by="100"/>`)},
		"reversed":         {plain("19"), `<w:bdo w:val="rtl">` + plain("19") + "</w:bdo>"},
		"link":             {field(`HYPERLINK "https://a.example"`, plain("terms")), field(`HYPERLINK "https://b.example"`, plain("terms"))},
		"lost link":        {field(`HYPERLINK "https://a.example"`, plain("terms")), plain("terms")},
		"live date":        {plain("1 March"), field("DATE", plain("1 March"))},
		"code":             {field("MERGEFIELD price", plain("100")), field("MERGEFIELD cap", plain("100"))},
		"tick":             {form("FORMCHECKBOX", "<w:checkBox/>"), form("FORMCHECKBOX", "<w:checkBox><w:checked/></w:checkBox>")},
		"choice":           {list("0"), list("1")},
		"fraction":         {formula("<m:f><m:num>{A+B}</m:num><m:den>{C}</m:den></m:f>"), formula("{A+}<m:f><m:num>{B}</m:num><m:den>{C}</m:den></m:f>")},
		"brackets":         {formula("{5×}<m:d><m:e>{A-B}</m:e></m:d>"), formula("{5×A-B}")},
		"power":            {formula("{Pn}"), formula("<m:sSup><m:e>{P}</m:e><m:sup>{n}</m:sup></m:sSup>")},
		"space":            {plain("1 2"), plain("12")},
		"cover":            {shape(`style="width:1pt"`), shape(`style="width:900pt"`)},
		"new shape":        {"", shape(`fillcolor="white"`)},
		"lost shape":       {shape(`fillcolor="white"`), ""},
		"fallback":         {alternatives("w14", plain("100"), plain("100")), alternatives("w14", plain("100"), plain("900"))},
	} {
		for where, place := range places {
			file := func(runs string) []byte {
				f := &markedFile{parts: map[string]string{}}
				return f.assembled(t, place(f, plain("Fees are ")+runs+plain(" due.")))
			}
			if listed := answered(t, file(pair[0]), file(pair[1])).changes(); len(listed) != 1 {
				t.Errorf("%s in the %s lists %q", name, where, listed)
			}
		}
	}
}

func TestAChangeOutsideTheParagraphsIsListed(t *testing.T) {
	const store = "{11111111-2222-3333-4444-555555555555}"
	f := &markedFile{parts: map[string]string{
		"word/_rels/store.xml.rels": relationships(relationship("p", "customXmlProps", "storeProps.xml")), "word/storeProps.xml": `<item itemID="` + store + `"/>`,
	}}
	f.relate("customXml", "store.xml", `<deal day="1"><fee>100</fee></deal>`)
	f.relate("styles", "styles.xml", "<w:styles"+declareW+`><w:style w:type="character" w:styleId="Term"><w:name w:val="Term"/><w:rPr><w:i/></w:rPr></w:style></w:styles>`)
	header := func(name, sum string) string {
		return `<w:headerReference w:type="default" r:id="` + f.relate("header", name, "<w:hdr"+declareW+">"+para(plain(sum+" euros, page "), field("PAGE", plain(sum[:1])))+"</w:hdr>") + `"/>`
	}
	first, second := header("header1.xml", "1,000"), header("header2.xml", "9,000")
	bound := func(path, words string) string {
		return `<w:sdt><w:sdtPr><w:dataBinding w:xpath="` + path + `" w:storeItemID="` + store + `"/><w:text/></w:sdtPr><w:sdtContent>` + plain(words) + "</w:sdtContent></w:sdt>"
	}
	cell := func(tcPr, words string) string {
		return "<w:tc><w:tcPr>" + tcPr + "</w:tcPr>" + para(plain(words)) + "</w:tc>"
	}
	const spansTwo = `<w:gridSpan w:val="2"/>`
	file := f.assembled(t, para("<w:pPr><w:sectPr>"+first+"</w:sectPr></w:pPr>", bound("/deal[1]/fee[1]", "100"), `<w:r><w:rPr><w:rStyle w:val="Term"/></w:rPr><w:t>net</w:t></w:r>`)+
		para(bound("/deal/@day", "1"), `<w:r><w:object><x:OLEObject r:id="`+f.relate("package", "prices.xlsx", "old prices")+`"/></w:object></w:r>`)+
		`<w:altChunk r:id="`+f.relate("aFChunk", "more.html", "old terms")+`"/>`+"<w:tbl><w:tr>"+cell(spansTwo, "Free")+cell("", "90,000")+"</w:tr></w:tbl>"+para(plain("End."))+`<w:sectPr><w:pgSz w:w="12000"/></w:sectPr>`)
	for _, c := range [][4]string{
		{"word/store.xml", ">100<", ">900<", "the stored value of “100” in the body, to “900”"},
		{"word/store.xml", `day="1"`, `day="9"`, "the stored value of “1”"},
		{"word/styles.xml", "<w:i/>", `<w:i/><w:shd w:val="clear" w:fill="000000"/>`, "the shading of “net”"},
		{"word/prices.xlsx", "old", "new", "the embedded file"},
		{"word/more.html", "old", "new", "the embedded file"},
		{mainPart, cell(spansTwo, "Free") + cell("", "90,000"), cell("", "Free") + cell(spansTwo, "90,000"), "the merged cells of “Free” in the body (the first of 2 paragraphs)"},
		{mainPart, plain("End."), `<w:pPr><w:ind w:left="-30000"/></w:pPr>` + plain("End."), "the indent of “End.”"},
		{mainPart, "12000", "2000", "the paper"},
		{mainPart, "<w:body>", `<w:background w:color="000000"/><w:body>`, "the colour of the page"},
		{mainPart, "<w:pgSz", second + "<w:pgSz", "a header of their own"},
	} {
		other := counterpartyWith(t, file, rand.New(rand.NewPCG(1, 1)))
		other.swap(t, c[0], c[1], c[2])
		if listed := answered(t, file, zipOf(other.parts)).changes(); !strings.Contains(fmt.Sprint(listed), c[3]) {
			t.Errorf("%q lists %q", c, listed)
		}
	}
}

func TestABulletThatTheyTickIsTakenOver(t *testing.T) {
	for _, bullets := range [][3]string{{"☐", "☒", "Arial"}, {"\uf0a8", "\uf0fd", "Wingdings"}} {
		file := func(list string) []byte {
			f, abstracts, lists := &markedFile{parts: map[string]string{}}, "", ""
			for i, bullet := range bullets[:2] {
				abstracts += fmt.Sprintf(`<w:abstractNum w:abstractNumId="%d"><w:lvl w:ilvl="0"><w:numFmt w:val="bullet"/><w:lvlText w:val="%s"/><w:rPr><w:rFonts w:ascii="%s"/></w:rPr></w:lvl></w:abstractNum>`, i, bullet, bullets[2])
				lists += fmt.Sprintf(`<w:num w:numId="%d"><w:abstractNumId w:val="%d"/></w:num>`, i+1, i)
			}
			f.relate("numbering", "numbering.xml", "<w:numbering"+declareW+">"+abstracts+lists+"</w:numbering>")
			return f.assembled(t, para(numbered, plain("Capped"))+para(strings.Replace(numbered, `"1"`, list, 1), plain("Unlimited")))
		}
		n := answered(t, file(`"1"`), file(`"2"`))
		n.decideAll(review.Accepted)
		signed := open(t, n.export(true))
		n.want("which is ticked", []bool{signed.paragraph("Capped").Label == "☒", signed.paragraph("Unlimited").Label == "☒"}, []bool{false, true})
	}
}

// tampered changes or removes one attribute, or removes one element, anywhere in some parts.
func tampered(r *rand.Rand, parts map[string]string, names []string, fits func(path []string) bool) (file []byte, what string) {
	type site struct {
		node *ooxml.Node
		part string
	}
	byPath, roots := map[string][]site{}, map[string]*ooxml.Node{}
	var walk func(n *ooxml.Node, part string, path []string)
	walk = func(n *ooxml.Node, part string, path []string) {
		for child := range n.Children() {
			inner := append(slices.Clip(path), child.Local())
			if key := n.Local() + " " + child.Local(); child.Name != "" && fits(inner) {
				byPath[key] = append(byPath[key], site{child, part})
			}
			walk(child, part, inner)
		}
	}
	for _, name := range names {
		for n := range ooxml.Parse(parts[name]).Children() {
			if n.Name != "" {
				roots[name] = n
			}
		}
		walk(roots[name], name, nil)
	}
	chosen := pick(r, byPath[pick(r, slices.Sorted(maps.Keys(byPath))...)]...) // Rare sorts are as likely as common ones.
	n, tag := chosen.node, ""
	if attrs := slices.Sorted(maps.Keys(maps.Collect(n.Attrs()))); len(attrs) > 0 {
		attr := pick(r, attrs...)
		tag = n.TagWith(func(local, value string) (string, bool) {
			number, err := strconv.Atoi(value)
			switch {
			case local != attr[strings.IndexByte(attr, ':')+1:]:
				return value, true
			case len(value) == 6 && markup.HexColor.MatchString(value), value == "auto":
				return "C0FFEE", true
			case err == nil:
				return strconv.Itoa(3*number + 300), true
			}
			return pick(r, slices.DeleteFunc([]string{"right", "double", "exact", "center"}, func(s string) bool { return s == value })...), true
		})
	}
	changed := maps.Clone(parts)
	changed[chosen.part] = markup.XMLHeader + markup.Rewriting(roots[chosen.part], func(each *ooxml.Node) (string, string, bool) {
		if each != n {
			return each.Tag, markup.EndTagOf(each), true
		} else if tag == "" {
			return "", "", false
		}
		return tag, markup.EndTagOf(n), true
	})
	return zipOf(changed), fmt.Sprintf("in %s, %.200s became %.200q", chosen.part, n.Tag, tag)
}

// isListedOrRefused records nothing.
func (n *talks) isListedOrRefused(file []byte) bool {
	if _, err := n.read(file); err != nil {
		return true
	}
	_, counts := n.compare(file)
	return counts.Suggestions > 0
}

func TestARandomChangeToAnyPropertyIsListed(t *testing.T) {
	runs := `<w:pPr><w:pageBreakBefore/><w:framePr w:w="900" w:x="40"/><w:pBdr><w:top w:val="single" w:sz="4" w:color="FF0000"/></w:pBdr><w:shd w:val="pct10" w:fill="EEEEEE"/>` +
		`<w:tabs><w:tab w:val="left" w:pos="700"/></w:tabs><w:bidi/><w:spacing w:before="20" w:line="300" w:lineRule="atLeast"/><w:ind w:left="50" w:hanging="30"/><w:jc w:val="both"/><x:new x:a="1"/></w:pPr>` +
		`<w:r><w:rPr><w:rFonts w:ascii="Arial"/><w:b/><w:emboss/><w:color w:val="333333"/><w:spacing w:val="2"/><w:w w:val="90"/><w:sz w:val="30"/><w:fitText w:val="900"/><x:new><x:newer x:a="1"/></x:new></w:rPr><w:t>Fees</w:t></w:r>`
	table := `<w:tbl><w:tblPr><w:tblW w:w="900"/><w:tblInd w:w="70"/><w:tblBorders><w:left w:val="single"/></w:tblBorders></w:tblPr><w:tblGrid><w:gridCol w:w="900"/></w:tblGrid>` +
		`<w:tr><w:trPr><w:cantSplit/><w:trHeight w:val="400"/></w:trPr><w:tc><w:tcPr><w:vMerge w:val="restart"/><w:textDirection w:val="btLr"/></w:tcPr>` + para(plain("Cap")) + "</w:tc></w:tr></w:tbl>"
	for where, place := range places {
		f, r := &markedFile{parts: map[string]string{}}, rand.New(rand.NewPCG(uint64(len(where)), 54))
		file := f.assembled(t, table+para(`<w:pPr><w:sectPr><w:pgSz w:w="9000" w:h="9000"/><w:pgMar w:left="100"/><w:cols w:num="2"/></w:sectPr></w:pPr>`, plain("Part"))+place(f, runs)+
			strings.Repeat("<w:sectPr/>", oneIf(where != "footer")))
		n := &talks{opened: open(t, file), theirs: file}
		parts := partsOf(t, n.send())
		for range 60 {
			reply, what := tampered(r, parts, append(slices.Collect(maps.Keys(f.parts)), mainPart), func(path []string) bool {
				return slices.ContainsFunc(path[:len(path)-1], func(name string) bool { return strings.HasSuffix(name, "Pr") })
			})
			if !n.isListedOrRefused(reply) {
				t.Errorf("with the %s, nothing is listed though %s", where, what)
			}
		}
	}
}

// pagesByLibreOffice gives the pixels of each file's pages, or none if it cannot open that.
func (j judge) pagesByLibreOffice(files [][]byte) (pages [][]byte) {
	var paths []string
	for i, file := range files {
		paths = append(paths, j.save(fmt.Sprint("page", i), file))
	}
	exec.Command("soffice", append([]string{"-env:UserInstallation=file://" + j.dir + "/profile", "--headless", "--convert-to", "pdf", "--outdir", j.dir}, paths...)...).Run()
	for _, path := range paths {
		pixels, _ := exec.Command("pdftoppm", "-r", "40", strings.TrimSuffix(path, "docx")+"pdf").Output()
		pages = append(pages, pixels)
	}
	return pages
}

// Some pass, since LibreOffice has other defaults than Word, and other rules for values that the standard does not allow.
func TestNearlyAllThatLibreOfficeShowsOtherwiseIsListed(t *testing.T) {
	if _, err := exec.LookPath("pdftoppm"); !*tools || err != nil {
		t.Skip(`run "make word", with pdftoppm installed`)
	}
	eachFile(t, func(t *testing.T, file []byte) {
		n, r := &talks{opened: open(t, file)}, rand.New(rand.NewPCG(1, 54))
		n.decideAll(review.Accepted)
		n.theirs = n.export(false)
		parts := partsOf(t, n.send())
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(parts)), func(name string) bool { return !strings.HasSuffix(name, ".xml") || !strings.HasPrefix(name, "word/") })
		files, changes := [][]byte{n.sent}, []string{""}
		for range *tamperings {
			if reply, what := tampered(r, parts, names, func([]string) bool { return true }); !n.isListedOrRefused(reply) {
				files, changes = append(files, reply), append(changes, what)
			}
		}
		pages := judge{t, t.TempDir()}.pagesByLibreOffice(files)
		var missed []string
		for i := range pages {
			if len(pages[0]) > 0 && len(pages[i]) > 0 && !bytes.Equal(pages[0], pages[i]) {
				missed = append(missed, changes[i])
			}
		}
		if t.Logf("%d of %d move a pixel, and are not listed:\n%s", len(missed), *tamperings, strings.Join(missed, "\n")); len(missed) > *tamperings/10 {
			t.Fail()
		}
	})
}

func TestAnotherEditorsChangeToATabOrABorderIsListed(t *testing.T) {
	tabbed := func(at, tab string) string {
		return para(`<w:pPr><w:tabs><w:tab w:val="left" w:pos="`+at+`"/></w:tabs></w:pPr>`, plain("Due"), inRun(tab), plain("never"))
	}
	line := func(side, width string) string { return "<w:" + side + ` w:val="single" w:sz="` + width + `"/>` }
	table := func(own, upper, lower string) string {
		row := func(borders, words string) string {
			return "<w:tr><w:tc><w:tcPr><w:tcBorders>" + borders + "</w:tcBorders></w:tcPr>" + para(plain(words)) + "</w:tc></w:tr>"
		}
		return "<w:tbl><w:tblPr><w:tblBorders>" + own + "</w:tblBorders></w:tblPr>" + row(upper, "Rent") + row(lower, "Tax") + "</w:tbl>" + para(plain("Signed."))
	}
	ruled := table(line("insideH", "4"), "", "")
	for name, c := range map[string]struct {
		sent, returned string
		listed         int
	}{
		"a tab that moves":            {tabbed("900", "<w:tab/>"), tabbed("9000", "<w:tab/>"), 1},
		"a stop that no tab uses":     {tabbed("900", ""), tabbed("9000", ""), 0},
		"a line that goes":            {ruled, table("", "", ""), 1},
		"a line that comes":           {table("", "", ""), table("", line("left", "4"), ""), 1},
		"a line that a cell cancels":  {ruled, table(line("insideH", "4"), `<w:bottom w:val="nil"/>`, ""), 1},
		"a line across a cell":        {ruled, table(line("insideH", "4"), line("tl2br", "96"), ""), 1},
		"a line that grows":           {ruled, table(line("insideH", "96"), "", ""), 1},
		"a line that the cells state": {ruled, table("", line("bottom", "4"), line("top", "4")), 0},
	} {
		n := answered(t, savedBy(t, "One", c.sent), savedBy(t, "Another", c.returned))
		n.want("what is listed for "+name, len(n.changes()), c.listed)
	}
}
