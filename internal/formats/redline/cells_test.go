package redline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// cellsOf reads a text in pages of three paragraphs.
func cellsOf(text string, cellOf func(line int) string) Paragraphs {
	return func(from, to int) (page []Paragraph, next int, err error) {
		at := 0
		for i, words := range strings.Split(text, "\n") {
			p := Paragraph{From: at, To: at + len(words), Cell: cellOf(i)}
			p.Row = p.Cell[:strings.Index(p.Cell, "/")+1]
			if at = p.To + 1; p.To < from || p.From > to {
				continue
			}
			if len(page) == 3 {
				return page, p.From, nil
			}
			page = append(page, p)
		}
		return page, 0, nil
	}
}

func TestNewValuesStayInTheirCells(t *testing.T) {
	values := []string{"", "10", "20", "10 net", "Yes"}
	for seed := range uint64(5000) {
		r, cells := rand.New(rand.NewPCG(seed, 1)), make([]string, 9)
		for i := range cells {
			cells[i] = values[r.IntN(len(values))]
		}
		old := "Top\n" + strings.Join(cells, "\n") + "\nEnd\n"
		for range 1 + r.IntN(4) {
			cells[r.IntN(len(cells))] = values[r.IntN(len(values))]
		}
		new := "Top\n" + strings.Join(cells, "\n") + "\nEnd\n"
		changes, _ := withinCells(old, new, CompareInSteps(old, new, 1<<20), cellsOf(old, func(line int) string {
			if line == 0 || line > len(cells) {
				return ""
			}
			return fmt.Sprint(line)
		}))
		if apply(old, changes) != new || slices.ContainsFunc(changes, Change.movesLines) {
			t.Fatalf("%q became %q by %+v", old, new, changes)
		}
	}
}

func TestChangesWithinCellsStillTurnOldIntoNew(t *testing.T) {
	for seed := range uint64(20_000) {
		r := rand.New(rand.NewPCG(seed, 2))
		text := func() (text string) {
			for range r.IntN(16) {
				text += []string{"\n", "\n", "a", "b ", "c\n"}[r.IntN(5)]
			}
			return text
		}
		old, new, cells := text(), text(), make([]string, 17)
		for i := range cells {
			cells[i] = []string{"", "x", fmt.Sprint(i), fmt.Sprint(i)}[r.IntN(4)]
		}
		plain := CompareInSteps(old, new, 1<<20)
		changes, _ := withinCells(old, new, plain, cellsOf(old, func(line int) string { return cells[line] }))
		if apply(old, changes) != new {
			t.Fatalf("%q did not become %q by %+v", old, new, changes)
		}
		if changes, _ = withinCells(old, new, plain, cellsOf(old, func(int) string { return "" })); !slices.Equal(changes, plain) {
			t.Fatalf("with no table, %+v became %+v", plain, changes)
		}
	}
}

func TestRowsAndColumnsThatHaveMovedAreNotComparedByPlace(t *testing.T) {
	const fees = "Parking,300,Rent,1000,Service,200,"
	for _, c := range []struct {
		width    int
		old, new string
	}{
		{2, fees, "Rent,1000,Service,200,Cleaning,75,"},
		{2, fees, "Rent,1100,Service,250,Cleaning,75,"},
		{2, fees, "Rent,1000,Service,200,Parking is free.,Sign in.,"},
		{2, fees, "Parking is free.,Sign in.,Parking,300,Rent,1000,"},
		{2, fees, "Rent,1000,Service,200,Parking,300,"},
		{2, "Tenant,10,Tenant,20,Tenant,30,", "Tenant,20,Tenant,30,Tenant,40,"},
		{3, "Item,2025,2026,Rent,1000,1100,Service,200,220,", "Item,2026,2027,Rent,1100,1200,Service,220,240,"},
		{3, "Item,Fee,Payer,Rent,1000,Tenant,Service,200,Landlord,", "Item,Payer,Fee,Rent,Tenant,1000,Service,Landlord,200,"},
		{3, "1,Gas,No,2,Roof,Both,3,Lifts,Tenant,", "1,Gas,Both,2,Walls,Both,3,Roof,Both,"},
		{3, "1,Parking,300,2,Rent,1000,3,Service,200,", "1,Rent,1000,2,Service,200,3,Cleaning,75,"},
	} {
		old, new := strings.ReplaceAll("Top,"+c.old+"End,", ",", "\n"), strings.ReplaceAll("Top,"+c.new+"End,", ",", "\n")
		plain := CompareInSteps(old, new, 1<<20)
		changes, _ := withinCells(old, new, plain, cellsOf(old, func(line int) string {
			if line == 0 || line > 3*c.width {
				return ""
			}
			return fmt.Sprint((line-1)/c.width, "/", line)
		}))
		if !slices.Equal(changes, plain) {
			t.Errorf("%s became %s by %+v", c.old, c.new, changes)
		}
	}
}

func TestBugValuesThatChangePlacesBesideANewLabelMergeCells(t *testing.T) {
	known.Bug(t, "table-values-1", "cells are merged")
	const old, new = "Roof\n10\nWalls\n30\nDrains\n50\n", "Roof\n30\nFences\n10\nDrains\n50\n"
	changes, _ := withinCells(old, new, CompareInSteps(old, new, 1<<20), cellsOf(old, func(line int) string { return fmt.Sprint(line/2, "/", line) }))
	if slices.ContainsFunc(changes, Change.movesLines) {
		t.Errorf("cells are merged by %+v", changes)
	}
}
