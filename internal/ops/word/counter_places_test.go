package word

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab/vocabtest"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

// A block is a clause, or a row of a table.
type block struct {
	level     int        // of a clause
	cells     [][]string // the paragraphs of each; a clause has one
	isRow     bool
	isDeleted bool
}

func (b block) words() string { return strings.Join(slices.Concat(b.cells...), "\n") + "\n" }

const by = ` w:id="1" w:author="Olga"`

// bodyOf tracks the deletion of the blocks that say so.
func bodyOf(blocks []block) string {
	var body strings.Builder
	for i, b := range blocks {
		mark, open, end, numbering := "", "<w:r><w:t>", "</w:t></w:r>", ""
		if b.isDeleted {
			mark, open, end = "<w:del"+by+"/>", "<w:del"+by+"><w:r><w:delText>", "</w:delText></w:r></w:del>"
		}
		if !b.isRow {
			numbering = fmt.Sprintf(`<w:numPr><w:ilvl w:val="%d"/><w:numId w:val="1"/></w:numPr>`, b.level)
		}
		var cells []string
		for _, cell := range b.cells {
			start := "<w:p><w:pPr>" + numbering + "<w:rPr>" + mark + "</w:rPr></w:pPr>" + open
			cells = append(cells, start+strings.Join(cell, end+"</w:p>"+start)+end+"</w:p>")
		}
		if !b.isRow {
			body.WriteString(cells[0])
			continue
		}
		if i == 0 || !blocks[i-1].isRow {
			body.WriteString("<w:tbl>")
		}
		body.WriteString("<w:tr><w:trPr>" + mark + "</w:trPr><w:tc>" + strings.Join(cells, "</w:tc><w:tc>") + "</w:tc></w:tr>")
		if !blocks[i+1].isRow {
			body.WriteString("</w:tbl>")
		}
	}
	return body.String()
}

func importBody(t *testing.T, body string) (*sheet.Sheet, []*review.Suggestion) {
	const namespace = ` xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"`
	file := prose.Zip(map[string]string{"word/document.xml": "<w:document" + namespace + "><w:body>" + body + "</w:body></w:document>"})
	imported, err := docx.Import(t.Context(), file, false, func(int) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	sites := sheettest.Sites{Docs: [mesh.Sites]*text.Doc{text.New(), text.New(), text.New()}}
	sites.Add(&text.Edit{Patches: []text.Patch{{Insert: imported.Text}}, Pins: imported.Pins, Values: imported.Values, Key: 1})
	d := sites.Docs[0]
	return stored.At(d.Freeze(), d.Version()).Sheet(), review.TextOf(d, d.Version()).Suggestions(review.Whole(), "")
}

// dealer makes paragraphs that have no word in common.
type dealer struct {
	*rand.Rand
	words int
}

func (d *dealer) word() string {
	d.words++
	return fmt.Sprint("w", d.words)
}

func (d *dealer) paragraph() string {
	return d.word() + " " + d.word() + " " + d.word() + " " + d.word()
}

func (d *dealer) contract() (blocks []block) {
	clause := func() { blocks = append(blocks, block{level: d.IntN(3), cells: [][]string{{d.paragraph()}}}) }
	for range 3 {
		columns := 1 + d.IntN(3)
		for range d.IntN(4) {
			row := block{isRow: true, cells: make([][]string, columns)}
			for i := range row.cells {
				for range 1 + d.IntN(4)/3 {
					row.cells[i] = append(row.cells[i], d.paragraph())
				}
			}
			blocks = append(blocks, row)
		}
		for range 1 + d.IntN(3) {
			clause()
		}
	}
	return blocks
}

// reworded leaves each paragraph, or changes a word of it, or if it may, writes it anew.
func (d *dealer) reworded(b block, mayBeNew bool) block {
	b.cells = slices.Clone(b.cells)
	for i := range b.cells {
		b.cells[i] = slices.Clone(b.cells[i])
		for k, words := range b.cells[i] {
			if choice := d.IntN(3); choice == 0 && mayBeNew {
				b.cells[i][k] = d.paragraph()
			} else if choice == 1 {
				b.cells[i][k] = strings.Replace(words, strings.Fields(words)[d.IntN(4)], d.word(), 1)
			}
		}
	}
	return b
}

func TestACounterToDeletedRowsAndClausesStandsInTheirCellsAndLevels(t *testing.T) {
	for seed := range uint64(400) {
		d := dealer{Rand: rand.New(rand.NewPCG(seed, 5))}
		blocks := d.contract()
		from := d.IntN(len(blocks))
		to := min(len(blocks), from+1+d.IntN(3))
		wanted, ours, keepsAll := slices.Clone(blocks[:from]), "", d.IntN(3) > 0
		for i := from; i < to; i++ {
			if keepsAll || d.IntN(2) == 0 {
				wanted = append(wanted, d.reworded(blocks[i], keepsAll))
				ours += wanted[len(wanted)-1].words()
			}
			blocks[i].isDeleted = true
		}
		wanted = append(wanted, blocks[to:]...)
		if d.IntN(2) == 0 {
			ours = strings.TrimSuffix(ours, "\n")
		}
		if len(wanted) == 0 || wanted[len(wanted)-1].isRow {
			continue // Word needs a paragraph there.
		}
		agreed, suggestions := importBody(t, bodyOf(blocks))
		if len(suggestions) != 1 {
			t.Fatalf("seed %d: their deletion is %d suggestions", seed, len(suggestions))
		}
		c := Counter{New: ours}
		patch, _ := c.patchOn(suggestions[0])
		p, err := c.plan(suggestions[0], patch, agreed, 1<<20)
		right, _ := importBody(t, bodyOf(wanted))
		if got := vocabtest.Show(p.Sheet); err != nil || got != vocabtest.Show(right) {
			t.Errorf("seed %d: countering %q with %q gives %v\n%s\nand not\n%s", seed, suggestions[0].Changes()[0].Old, ours, err, got, vocabtest.Show(right))
		}
	}
}

func TestACounterNeverRunsIntoTheParagraphBesideIt(t *testing.T) {
	xml := strings.NewReplacer(
		"(", "<w:p>", ")", "</w:p>", "[", "<w:r><w:t>", "]", "</w:t></w:r>",
		"¶-", "<w:pPr><w:rPr><w:del"+by+"/></w:rPr></w:pPr>", "¶+", "<w:pPr><w:rPr><w:ins"+by+"/></w:rPr></w:pPr>",
		"-[", "<w:del"+by+"><w:r><w:delText>", "-]", "</w:delText></w:r></w:del>", "+[", "<w:ins"+by+"><w:r><w:t>", "+]", "</w:t></w:r></w:ins>",
		"{", "<w:tbl><w:tr><w:tc>", "|", "</w:tc><w:tc>", "}", "</w:tc></w:tr></w:tbl>",
	)
	for _, c := range []struct{ theirs, ours, wanted string }{
		{"{(¶-[Rent])(-[Monthly-])|([ten])}([Law])", "Yearly", "{([Rent])([Yearly])|([ten])}([Law])"},
		{"{(¶--[Monthly-])([Rent])|([ten])}([Law])", "Yearly", "{([Yearly])([Rent])|([ten])}([Law])"},
		{"(¶++[Audit+]){([Rent])|([ten])}([Law])", "No audit", "([No audit]){([Rent])|([ten])}([Law])"},
		{"(¶+[Fees])(+[Audit+])([Law])", "No audit", "([Fees])([No audit])([Law])"},
		{"(¶-[Fees])([tax])", " and ", "([Fees and tax])"},
	} {
		agreed, suggestions := importBody(t, xml.Replace(c.theirs))
		counter := Counter{New: c.ours}
		patch, _ := counter.patchOn(suggestions[0])
		p, err := counter.plan(suggestions[0], patch, agreed, 1<<20)
		right, _ := importBody(t, strings.ReplaceAll(xml.Replace(c.wanted), "<w:t>", `<w:t xml:space="preserve">`))
		if got := vocabtest.Show(p.Sheet); err != nil || got != vocabtest.Show(right) {
			t.Errorf("countering %s with %q gives %v\n%s", c.theirs, c.ours, err, got)
		}
	}
}
