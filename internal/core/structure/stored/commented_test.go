package stored

import (
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const line = "The Buyer shall pay the price within thirty days of the invoice.\n"

func logAt(d *text.Doc, site mesh.Site, base mesh.Vector, e text.Edit) {
	e.Site, e.Base, e.Seen, e.Key = site, base, base, uint64(text.PinIDOf(d.Version().Sum(), 0))
	d.Apply(&e)
}

func plainText(lines int) *text.Doc {
	d := text.New()
	logAt(d, 0, d.Version(), text.Edit{Patches: []text.Patch{{Insert: strings.Repeat(line, lines)}}})
	return d
}

func commentOn(d *text.Doc, from, to int) text.Edit {
	f := d.Freeze()
	defer f.Release()
	values := Cover(f, d.Version(), &review.Comment{Range: review.Range{From: from, To: to}}, d.Version().Sum())
	return text.Edit{Values: values}
}

func TestOnlyAnEditThatDeletesCommentedWordsOfPlainTextNeedsAPlan(t *testing.T) {
	d := plainText(3)
	logAt(d, 0, d.Version(), commentOn(d, 4, 9))
	for patch, wanted := range map[text.Patch]bool{
		{At: 6, Insert: "x\ny"}:            false,
		{At: 9, Delete: 100, Insert: "\n"}: false,
		{At: 0, Delete: 5}:                 true,
	} {
		if NeedsPlan(d, d.Version(), []text.Patch{patch}) != wanted {
			t.Errorf("%+v needs a plan: %v", patch, !wanted)
		}
	}
}

func TestFormattingEndsPlainTextThoughItRacesWithTheFirstComment(t *testing.T) {
	d := plainText(3)
	base, comment, v := d.Version(), commentOn(d, 4, 9), Live(d, d.Version())
	var bold text.Edit
	p := v.Plan("bold", 1)
	p.Paint(20, 30, "bold", "true")
	v.Emit(p, text.Editing, &bold)
	if logAt(d, 1, base, comment); !Live(d, d.Version()).IsPlain() {
		t.Error("a comment has ended it")
	}
	if logAt(d, 2, base, bold); Live(d, d.Version()).IsPlain() {
		t.Error("it is still plain")
	}
}

// BenchmarkAPlainEdit admits and merges rewrites of some words in 3 MB of plain text.
func BenchmarkAPlainEdit(b *testing.B) {
	for _, name := range []string{"no comment", "one comment", "one comment, always planned"} {
		b.Run(name, func(b *testing.B) {
			d, r := plainText(3_000_000/len(line)), rand.New(rand.NewPCG(1, 1))
			if name != "no comment" {
				logAt(d, 0, d.Version(), commentOn(d, 1000, 1040))
			}
			for b.Loop() {
				base := d.Version()
				e := text.Edit{Patches: []text.Patch{{At: r.IntN(d.Len(base) - 30), Delete: 30, Insert: line[:30]}}}
				if MayHaveStructure(d) && (strings.HasSuffix(name, "planned") || NeedsPlan(d, base, e.Patches)) {
					v := Live(d, base)
					p := sheet.NewPlan(v.Sheet(), "edit", 1)
					rewrite.Apply(p, e.Patches)
					v.EmitPlain(p, text.Editing, &e)
				}
				logAt(d, 0, base, e)
			}
		})
	}
}
