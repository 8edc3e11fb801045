package rewrite_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/redline"
)

func comparison(old, new string) (patches []text.Patch) {
	for _, c := range redline.CompareInSteps(old, new, 1<<20) {
		patches = append(patches, text.Patch{At: c.At, Delete: utf8.RuneCountInString(c.Deleted), Insert: c.Inserted})
	}
	return patches
}

// compared gives a sheet another text, as an import does.
func compared(base *sheet.Sheet, new string) *sheet.Plan {
	return rewrite.ApplyCompared(sheet.NewPlan(base, "import", 1), comparison(base.Text(0, base.Len()), new))
}

// tableOf has a line before and behind some cells, which are in rows of a width.
func tableOf(cells []string, width int) *sheet.Sheet {
	p := sheet.NewPlan(sheet.Empty(), "", 0)
	for i, words := range slices.Concat([]string{"Top"}, cells, []string{"End"}) {
		var props sheet.Props
		if i > 0 && i <= len(cells) {
			path := []grid.Container{{Kind: grid.Table, ID: 1}, {Kind: grid.Row, ID: uint64(10 + (i-1)/width)}, {Kind: grid.Cell, ID: uint64(100 + i)}}
			props = props.With(vocab.PathKey, vocab.EncodePath(path))
		}
		p.Append(sheet.Words(words, ""))
		p.Append(sheet.Words("\n", sheet.NewMark(sheet.ID(fmt.Sprint(i)), props).On("")))
	}
	return p.Sheet
}

func cellsOf(s *sheet.Sheet) (paths []string) {
	for line := range s.Paragraphs(0, s.Len()) {
		paths = append(paths, fmt.Sprint(vocab.PathOf(line.Props())))
	}
	return paths
}

func wantSameCells(t *testing.T, old, new []string, width int) {
	t.Helper()
	base, wanted := tableOf(old, width), "Top\n"+strings.Join(new, "\n")+"\nEnd\n"
	if slices.Equal(old, new) {
		return
	}
	if p := compared(base, wanted); p.Text(0, p.Len()) != wanted || !slices.Equal(cellsOf(p.Sheet), cellsOf(base)) {
		t.Fatalf("%q became %q, in the cells %q", old, p.Text(0, p.Len()), cellsOf(p.Sheet))
	}
}

func TestNewValuesStayInTheirCells(t *testing.T) {
	values := []string{"", "10", "20", "10 net", "Yes"}
	for seed := range uint64(5000) {
		r, old := rand.New(rand.NewPCG(seed, 1)), make([]string, 9)
		for i := range old {
			old[i] = values[r.IntN(len(values))]
		}
		new := slices.Clone(old)
		for range 1 + r.IntN(4) {
			new[r.IntN(len(new))] = values[r.IntN(len(values))]
		}
		wantSameCells(t, old, new, 3)
	}
}

func TestValuesAndRowsThatChangePlacesLeaveTheTableWhole(t *testing.T) {
	const fees = "Parking,300,Rent,1000,Service,200"
	for _, c := range []struct {
		width    int
		old, new string
	}{
		{2, "Roof,10,Walls,30,Drains,50", "Roof,30,Fences,10,Drains,50"},
		{2, "30 working days,45 working days", "45 working days,60 working days"},
		{2, fees, "Rent,1000,Service,200,Cleaning,75"},
		{2, fees, "Rent,1100,Service,250,Cleaning,75"},
		{2, fees, "Rent,1000,Service,200,Parking,300"},
		{2, fees, "Service,200,Parking,300,Rent,1000"},
		{2, fees, "Roof,Parking,300,Rent,1000,Service"},
		{2, "Yes,10,Yes,10", "No,20,Yes,10"},
		{2, "Tenant,10,Tenant,20,Tenant,30", "Tenant,20,Tenant,30,Tenant,40"},
		{3, "Item,2025,2026,Rent,1000,1100,Service,200,220", "Item,2026,2027,Rent,1100,1200,Service,220,240"},
		{3, "Item,Fee,Payer,Rent,1000,Tenant,Service,200,Landlord", "Item,Payer,Fee,Rent,Tenant,1000,Service,Landlord,200"},
		{3, "1,Gas,No,2,Roof,Both,3,Lifts,Tenant", "1,Gas,Both,2,Walls,Both,3,Roof,Both"},
		{3, "1,Parking,300,2,Rent,1000,3,Service,200", "1,Rent,1000,2,Service,200,3,Cleaning,75"},
	} {
		wantSameCells(t, strings.Split(c.old, ","), strings.Split(c.new, ","), c.width)
	}
}

func TestAComparedClauseKeepsItsParagraphAndItsNote(t *testing.T) {
	const seller, buyer, records = "The Seller shall pay the duty.", "The Buyer shall pay the duty.", "Records must be kept."
	for new, want := range map[string]string{
		buyer + "\n": buyer + "[1]<A>",
		buyer + "\nTax is extra.\n" + records + "\n": buyer + "[1]<A>",
		records + "\n" + seller + "\n":               seller + "[1]<A>",
	} {
		base := sheettest.Start(sheettest.Build(seller + "^\n" + records + "\n")).Sheet(0)
		p := compared(base, new)
		if got := sheettest.Marked(p.Sheet); !strings.Contains(got, want) || !slices.Equal(p.Emit(text.Editing).Patches, comparison(base.Text(0, base.Len()), new)) {
			t.Errorf("%q is %s, by %+v", new, got, p.Emit(text.Editing).Patches)
		}
	}
}

func TestAComparedRowThatBecomesClausesIsOutsideTheTableOrListed(t *testing.T) {
	base := tableOf(strings.Split("Parking,300,Rent,1000,Service,200", ","), 2)
	for _, new := range []string{"Rent,1000,Service,200,Parking is free.,Sign in.", "Parking is free.,Sign in.,Parking,300,Rent,1000"} {
		p := compared(base, strings.ReplaceAll("Top,"+new+",End,", ",", "\n"))
		items := read.Open(p.Sheet).ToCheck()
		for line := range p.Paragraphs(len("Top\n"), p.Len()-len("\nEnd\n")) {
			words, isInCell := p.Text(line.From, line.To), len(vocab.PathOf(line.Props())) > 0
			isListed := slices.ContainsFunc(items, func(it read.Item) bool { return *it.At <= line.From && line.To <= it.To })
			if isInCell == strings.HasSuffix(words, ".") && !isListed {
				t.Errorf("of %s, %q is in a cell: %v", new, words, isInCell)
			}
		}
	}
}

func TestARewordedClauseKeepsItsNoteWhateverBecomesOfItsNeighbours(t *testing.T) {
	const seller, buyer, records = "The Seller shall pay^ the duty.", "The Buyer shall pay the duty.", "Records must be kept."
	for _, c := range [][2]string{
		{"Duty. " + seller + "\n", "Duty.\n" + buyer + "\n"},
		{"The Seller shall sign.\n" + seller + "\n", "The Seller shall pay the tax.\n"},
		{"You shall pay^ the cost of packing; and\nthe cost of storage.\n", "You shall pay the cost of packing and storage.\n"},
		{seller + "\n" + records + "\n", buyer + " " + records + "\n"},
		{seller + "\n" + records, buyer},
	} {
		p := compared(sheettest.Start(sheettest.Build(c[0])).Sheet(0), c[1])
		if p.Text(0, p.Len()) != c[1] || !strings.Contains(sheettest.Marked(p.Sheet), "shall pay[1") {
			t.Errorf("%q became %s", c[0], sheettest.Marked(p.Sheet))
		}
	}
}

func TestAComparisonLeavesTheLinesBetweenItsChangesAsTheyAre(t *testing.T) {
	lines := []string{"\n", "*Reserved.*\n", "Reserved.^\n", "The Seller^ shall pay.\n", "The _Buyer_ shall pay.^\n", "1\n"}
	for seed := range uint64(300) {
		r, middle := rand.New(rand.NewPCG(seed, 1)), ""
		for range r.IntN(40) {
			middle += lines[r.IntN(len(lines))]
		}
		base := sheettest.Start(sheettest.Build("This is the old top\n" + middle + "This is the old end\n")).Sheet(0)
		p := compared(base, strings.ReplaceAll(base.Text(0, base.Len()), "old", "new"))
		if got, want := sheettest.Describe(p.Sheet), strings.ReplaceAll(sheettest.Describe(base), " old", " new"); got != want {
			t.Fatalf("seed %d: got\n%swant\n%s", seed, got, want)
		}
	}
}
