package prose

import (
	"archive/zip"
	"bytes"
	"embed"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
)

// The parts of a Word contract that are the same in all. "rels" stands for "_rels", and "types.xml" for "[Content_Types].xml".
//
//go:embed word
var wordParts embed.FS

const wordNamespace = ` xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"`

// WordOptions say what sort of Word contract to make.
type WordOptions struct {
	Size int // about how many characters
	// Choppy cuts the text into runs of a few words, each with its own properties, as in a file that has been through many hands.
	// That takes 13 bytes of XML for each character, like the densest of the real contracts that we have.
	Choppy bool
	// Negotiated adds tracked changes and comments.
	Negotiated bool
}

// WordContract returns a .docx with articles, clauses on four levels, defined terms, cross-references, footnotes and tables.
func (w Writer) WordContract(o WordOptions) []byte {
	c := &wordContract{Writer: w, WordOptions: o}
	c.paragraph("Title", c.words("", "Master Services Agreement"))
	c.paragraph("", c.words("", "This Agreement is made between ")+c.words("<w:b/>", w.firm())+c.words("", " and ")+c.words("<w:b/>", w.firm())+c.words("", "."))
	for article := 1; c.length < o.Size || article == 1; article++ {
		c.paragraph("Heading1", c.words("", w.title()))
		for clause := 1; clause <= 12 && (c.length < o.Size || clause <= 3); clause++ {
			c.clause(article, clause)
			if clause == 2 && article%4 == 1 {
				c.feeTable()
			}
		}
	}
	return Zip(map[string]string{
		"word/document.xml": "<w:document" + wordNamespace + "><w:body>" + c.body.String() +
			`<w:sectPr><w:pgSz w:w="11906" w:h="16838"/><w:pgMar w:top="1440" w:right="1273" w:bottom="1440" w:left="1273" w:header="720" w:footer="720" w:gutter="0"/></w:sectPr></w:body></w:document>`,
		"word/footnotes.xml": "<w:footnotes" + wordNamespace + ">" + c.notes.String() + "</w:footnotes>",
		"word/comments.xml":  "<w:comments" + wordNamespace + ">" + c.comments.String() + "</w:comments>",
	})
}

// Zip makes a .docx of some parts, and takes the others from the generated contract.
func Zip(parts map[string]string) []byte {
	var file bytes.Buffer
	z := zip.NewWriter(&file)
	add := func(name, content string) {
		w, _ := z.Create(name) // A Buffer does not fail.
		io.WriteString(w, `<?xml version="1.0" encoding="UTF-8" standalone="yes"?>`+"\n"+content)
	}
	names := strings.NewReplacer("rels/", "_rels/", "types.xml", "[Content_Types].xml", "top.rels", ".rels")
	fs.WalkDir(wordParts, "word", func(path string, entry fs.DirEntry, _ error) error {
		name := names.Replace(strings.TrimPrefix(path, "word/"))
		if content, _ := wordParts.ReadFile(path); !entry.IsDir() && parts[name] == "" {
			add(name, string(content))
		}
		return nil
	})
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		add(name, parts[name])
	}
	z.Close()
	return file.Bytes()
}

type wordContract struct {
	Writer
	WordOptions
	body, notes, comments strings.Builder
	length, ids           int
	labels                []string // of the clauses so far, each of which has the bookmark _Ref and its index
}

func (c *wordContract) id() int {
	c.ids++
	return c.ids
}

func (c *wordContract) paragraph(style, content string) {
	if style != "" {
		style = `<w:pPr><w:pStyle w:val="` + style + `"/></w:pPr>`
	}
	c.body.WriteString("<w:p>" + style + content + "</w:p>")
}

var escaper = strings.NewReplacer("&", "&amp;", "<", "&lt;")

func (c *wordContract) words(properties, text string) string {
	c.length += len(text)
	if c.Choppy {
		properties = `<w:rFonts w:ascii="Georgia" w:hAnsi="Georgia" w:eastAsia="Georgia" w:cs="Georgia"/>` + properties + `<w:sz w:val="22"/><w:szCs w:val="22"/>`
	}
	if properties != "" {
		properties = "<w:rPr>" + properties + "</w:rPr>"
	}
	if !c.Choppy {
		return "<w:r>" + properties + `<w:t xml:space="preserve">` + escaper.Replace(text) + "</w:t></w:r>"
	}
	var xml strings.Builder
	for run := range slices.Chunk([]rune(text), 17) {
		fmt.Fprintf(&xml, `<w:r w:rsidR="00%06X">%s<w:t xml:space="preserve">%s</w:t></w:r>`, c.IntN(40)*0x1357, properties, escaper.Replace(string(run)))
	}
	return xml.String()
}

func (c *wordContract) clause(article, clause int) {
	id := c.id()
	content := fmt.Sprintf(`<w:bookmarkStart w:id="%d" w:name="_Ref%d"/>%s<w:bookmarkEnd w:id="%[1]d"/>`, id, len(c.labels), c.words("<w:b/>", c.title()+"."))
	c.labels = append(c.labels, fmt.Sprintf("%d.%d", article, clause))
	for range 2 + c.IntN(3) {
		content += c.words("", " ") + c.sentence()
	}
	c.paragraph("Clause", content)
	for range c.IntN(2) * (2 + c.IntN(2)) {
		c.paragraph("Subclause", c.sentence())
		for range c.IntN(5) / 4 * 2 {
			c.paragraph("Item", c.sentence())
		}
	}
}

// sentence puts its party in italics, as a defined term, and may end with a reference or a footnote.
func (c *wordContract) sentence() string {
	words := strings.SplitN(strings.TrimSuffix(c.Sentence(), "."), " ", 3)
	xml := c.words("", words[0]+" ") + c.words("<w:i/>", words[1]) + c.words("", " "+words[2])
	if c.IntN(6) == 0 {
		target := c.IntN(len(c.labels))
		part := func(kind string) string { return `<w:r><w:fldChar w:fldCharType="` + kind + `"/></w:r>` }
		xml += c.words("", ", subject to clause ") + part("begin") + fmt.Sprintf(`<w:r><w:instrText xml:space="preserve"> REF _Ref%d \r \h </w:instrText></w:r>`, target) +
			part("separate") + c.words("", c.labels[target]) + part("end")
	}
	if c.Negotiated && c.IntN(12) == 0 {
		xml += c.negotiation()
	}
	xml += c.words("", ".")
	if c.IntN(15) == 0 {
		id, raised := c.id(), `<w:r><w:rPr><w:rStyle w:val="FootnoteReference"/></w:rPr>`
		fmt.Fprintf(&c.notes, `<w:footnote w:id="%d"><w:p>%s<w:footnoteRef/></w:r><w:r><w:t xml:space="preserve"> %s</w:t></w:r></w:p></w:footnote>`, id, raised, escaper.Replace(c.Sentence()))
		xml += fmt.Sprintf(`%s<w:footnoteReference w:id="%d"/></w:r>`, raised, id)
	}
	return xml
}

func (c *wordContract) negotiation() string {
	by := fmt.Sprintf(` w:author="%s" w:date="2026-03-%02dT10:00:00Z"`, c.pick([]string{"Åsa Berg", "Tom Okafor"}), 1+c.IntN(28))
	deleted := strings.ReplaceAll(c.words("", " "+c.qualifier()), "w:t", "w:delText")
	xml := fmt.Sprintf(`<w:del w:id="%d"%s>%s</w:del><w:ins w:id="%d"%[2]s>%[5]s</w:ins>`, c.id(), by, deleted, c.id(), c.words("", " "+c.qualifier()))
	if c.IntN(3) > 0 {
		return xml
	}
	id := c.id()
	fmt.Fprintf(&c.comments, `<w:comment w:id="%d"%s><w:p><w:r><w:t>Our client cannot agree to the earlier wording.</w:t></w:r></w:p></w:comment>`, id, by)
	return fmt.Sprintf(`<w:commentRangeStart w:id="%d"/>%s<w:commentRangeEnd w:id="%[1]d"/><w:r><w:commentReference w:id="%[1]d"/></w:r>`, id, xml)
}

func (c *wordContract) feeTable() {
	cell := func(properties, content string) string {
		return "<w:tc><w:tcPr>" + properties + "</w:tcPr><w:p>" + content + "</w:p></w:tc>"
	}
	c.body.WriteString(`<w:tbl><w:tblPr><w:tblStyle w:val="TableGrid"/><w:tblW w:w="5000" w:type="pct"/></w:tblPr>` +
		`<w:tblGrid><w:gridCol w:w="4360"/><w:gridCol w:w="2500"/><w:gridCol w:w="2500"/></w:tblGrid><w:tr>`)
	for _, heading := range []string{"Service", "Due", "Fee"} {
		c.body.WriteString(cell(`<w:shd w:val="clear" w:color="auto" w:fill="E7E6E6"/>`, c.words("<w:b/>", heading)))
	}
	total := 0
	for range 3 {
		fee := 1 + c.IntN(200)
		total += fee
		c.body.WriteString("</w:tr><w:tr>" + cell("", c.words("", c.title())) + cell("", c.words("", c.pick(months)+" 2028")) + cell("", c.words("", fmt.Sprintf("EUR %d,000", fee))))
	}
	c.body.WriteString("</w:tr><w:tr>" + cell(`<w:gridSpan w:val="2"/>`, c.words("<w:b/>", "Total")) + cell("", c.words("<w:b/>", fmt.Sprintf("EUR %d,000", total))) + "</w:tr></w:tbl>")
	c.paragraph("", "")
}
