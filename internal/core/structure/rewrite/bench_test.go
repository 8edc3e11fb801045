package rewrite_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// contract has 3 million characters, with a bold word and a note in each clause.
func contract(b *testing.B) *text.Doc {
	data, err := os.ReadFile(*corpus)
	if err != nil {
		b.Fatal(err)
	}
	clauses := strings.Split(strings.TrimSpace(string(data)), "\n")
	return sheettest.Start(func(p *sheet.Plan) {
		for i := 0; p.Len() < 3_000_000; i++ {
			id, start := sheet.ID(fmt.Sprint(i)), p.Len()
			p.Append(sheet.Words(clauses[i%len(clauses)], ""))
			p.Paint(start+10, start+16, "bold", "true")
			p.SetPlace(id, sheet.Place{State: sheet.Firm, At: p.Len()})
			p.Append(sheet.Words("\n", sheet.NewMark(id, "").On("")))
		}
	}).Docs[0]
}

// BenchmarkPlainEdit times all that admitting one costs in a document with structure.
func BenchmarkPlainEdit(b *testing.B) {
	d, r := contract(b), rand.New(rand.NewPCG(1, 1))
	whole := sheet.Live(d, d.Version())
	for name, patchIn := range map[string]func(line sheet.Paragraph, words string) text.Patch{
		"keystroke": func(line sheet.Paragraph, _ string) text.Patch { return text.Patch{At: line.From + 20, Insert: "x"} },
		"word": func(line sheet.Paragraph, _ string) text.Patch {
			return text.Patch{At: line.From + 20, Delete: 5, Insert: "shall"}
		},
		"clause": func(line sheet.Paragraph, words string) text.Patch {
			return text.Patch{At: line.From, Delete: line.To + 1 - line.From, Insert: strings.Replace(words, " ", " now ", 1) + " And more.\n"}
		},
	} {
		patches := make([]text.Patch, 1000)
		for i := range patches {
			line := whole.ParagraphAt(r.IntN(whole.Len()))
			patches[i] = patchIn(line, whole.Text(line.From, line.To))
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				p := sheet.NewPlan(sheet.Live(d, d.Version()), "bench", 1)
				rewrite.Apply(p, patches[i%len(patches):][:1])
				p.Emit(text.Editing)
				p.Replaced().Encode()
			}
		})
	}
}
