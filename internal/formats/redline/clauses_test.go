package redline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestARewordedClauseKeepsItsOwnEnd(t *testing.T) {
	const seller, buyer, records = "The Seller shall pay the duty.", "The Buyer shall pay the duty.", "Records must be kept."
	for _, k := range []struct{ name, old, new, want string }{
		{"the next is dropped", seller + "\n" + records + "\n", buyer + "\n", "4[Seller|Buyer]31[" + records + "\n|]"},
		{"with no last end", seller + "\n" + records, buyer, "4[Seller|Buyer]30[\n" + records + "|]"},
		{"one is added", seller + "\n", buyer + "\n" + records + "\n", "4[Seller|Buyer]30[|\n" + records + "]"},
		{"a like one before it is dropped", "The Seller shall sign.\n" + seller + "\n", "The Seller shall pay the tax.\n", "0[The Seller shall sign.\n|]48[duty|tax]"},
		{"two are swapped", seller + "\n" + records, records + "\n" + seller, "0[|" + records + "\n]30[\n" + records + "|]"},
		{"a heading is split off", "Duty. " + seller + "\n", "Duty.\n" + buyer + "\n", "5[ |\n]10[Seller|Buyer]"},
		{"two are joined", seller + "\n" + records + "\n", buyer + " " + records + "\n", "4[Seller|Buyer]30[\n| ]"},
		{"one word is joined on", "Pay the cost of packing; and\nthe cost of storage.\n", "Pay the cost of packing and storage.\n", "23[;|]28[\nthe cost of|]"},
	} {
		got := ""
		for _, c := range compareClauses(k.old, k.new, 1<<20) {
			got += fmt.Sprintf("%d[%s|%s]", c.At, c.Deleted, c.Inserted)
		}
		if got != k.want {
			t.Errorf("%s: got %q, want %q", k.name, got, k.want)
		}
	}
}

func TestChangesByClauseTurnOldIntoNew(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"the ", "Seller ", "shall ", "pay ", "é", "😀", ".", ".\n", "\n", " "}
	text := func() (s string) {
		for range random.IntN(16) {
			s += pieces[random.IntN(len(pieces))]
		}
		return s
	}
	for range 50_000 {
		old, new := text(), text()
		var built strings.Builder
		runes, done := []rune(old), 0
		for _, c := range compareClauses(old, new, 1<<random.IntN(14)) {
			if c.At < done || string(runes[c.At:c.end()]) != c.Deleted {
				t.Fatalf("from %q to %q: change %+v", old, new, c)
			}
			built.WriteString(string(runes[done:c.At]) + c.Inserted)
			done = c.end()
		}
		if got := built.String() + string(runes[done:]); got != new {
			t.Fatalf("from %q to %q: got %q", old, new, got)
		}
	}
}

func TestCellsAreNotTakenForClauses(t *testing.T) {
	const old, new = "30 working days\n45 working days", "45 working days\n60 working days"
	changes, _ := ForEdit(old, new, CompareInSteps(old, new, 1<<20), 1<<20, cellsOf(old, func(line int) string { return fmt.Sprint("row/", line) }))
	if slices.ContainsFunc(changes, Change.movesLines) {
		t.Errorf("cells are merged: %+v", changes)
	}
}
