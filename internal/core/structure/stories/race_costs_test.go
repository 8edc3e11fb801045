package stories

import (
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/race"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const dueLine = "The Supplier shall pay the fee within thirty days of the invoice.\n"

// startBusy has so many lines, in each of which a word has been replaced and another deleted since the base that it gives.
func startBusy(lines int, hasIDs bool) (r *racing, base mesh.Vector) {
	r = startWith(1, strings.Repeat(dueLine, lines), hasIDs)
	base = r.Docs[0].Version()
	for line := range lines {
		at := line * len(dueLine)
		r.plain(0, base, text.Patch{At: at + strings.Index(dueLine, "thirty"), Delete: len("thirty"), Insert: "sixty"})
		r.plain(0, base, text.Patch{At: at + strings.Index(dueLine, "shall"), Delete: len("shall ")})
	}
	r.Sync()
	r.races = [mesh.Sites][]document.Race{}
	return r, base
}

// checkLast checks the last race of the first site, and counts what that allocates too.
func (r *racing) checkLast() (check *race.Check, allocations float64) {
	f := r.Docs[0].Freeze()
	allocations = testing.AllocsPerRun(1, func() {
		check = race.NewCheck(f)
		check.Add(r.races[0][len(r.races[0])-1])
	})
	return check, allocations
}

// The law: a race costs the same in a text that is twenty times as long, on a base that is twenty times as old.
func TestARaceCostsOnlyItsOwnLines(t *testing.T) {
	line := 50 * len(dueLine)
	for name, edit := range map[string]func(*racing, mesh.Vector){
		"bold words": func(r *racing, base mesh.Vector) { r.embolden(0, base, line, line+strings.Index(dueLine, "ty days")) },
		"a new clause": func(r *racing, base mesh.Vector) {
			r.plain(0, base, text.Patch{At: line + len(dueLine) - 1, Insert: "\nRecords are kept."})
		},
		"a first style": func(r *racing, base mesh.Vector) {
			r.operate(0, base, operation.Request{Operations: []op{{Op: "paragraph", From: line, To: line, Set: look{"align": "right"}}}})
		},
	} {
		for _, hasIDs := range []bool{false, true} {
			var allocations, leaves [2]float64
			for i, lines := range []int{100, 2000} {
				r, base := startBusy(lines, hasIDs)
				planning := testing.AllocsPerRun(1, func() { edit(r, base) })
				check, checking := r.checkLast()
				if name == "a first style" { // Its planner goes through the text once, for another line with that ID.
					planning = 0
				}
				read, _ := check.Work()
				allocations[i], leaves[i] = planning+checking, float64(read)
			}
			if allocations[1] > 1.5*allocations[0] || leaves[1] > leaves[0]+4 {
				t.Errorf("%s, with IDs %v: the allocations are %v, and the leaves that were read %v", name, hasIDs, allocations, leaves)
			}
		}
	}
}

func (r *racing) setFont(base mesh.Vector, from, to int) {
	r.operate(0, base, operation.Request{Operations: []op{{Op: "format", From: from, To: to, Set: look{"font": "Georgia"}}}})
}

func TestAFontForTheWholeTextOnAnOldBaseComparesAndListsNothing(t *testing.T) {
	const lines = 500
	r, base := startBusy(lines, true)
	r.setFont(base, 0, lines*len(dueLine))
	check, _ := r.checkLast()
	if _, compared := check.Work(); compared > 0 || check.HasFound() {
		t.Errorf("%d characters were compared, and whether anything is listed is %v", compared, check.HasFound())
	}
}

// The formatting has over a thousand stretches, and only the last words have left them.
func TestAWideFormattingOnAnOldBaseListsTheWordsThatHaveMovedOutOfIt(t *testing.T) {
	const lines, words = 1200, "of the invoice"
	r, base := startBusy(lines, true)
	now := r.Text(0)
	r.plain(0, r.Docs[0].Version(), text.Patch{At: strings.LastIndex(now, words), Delete: len(words)})
	r.plain(0, r.Docs[0].Version(), text.Patch{Insert: words + " "})
	r.races = [mesh.Sites][]document.Race{}
	var formats []op
	for line := range lines {
		formats = append(formats, op{Op: "format", From: line*len(dueLine) + 4, To: (line+1)*len(dueLine) - 1, Set: look{"font": "Georgia"}})
	}
	r.operate(0, base, operation.Request{Operations: formats})
	r.listAll(0)
	if items := r.listed(0); len(items) != 1 || *items[0].At < r.Sheet(0).Len()-len(dueLine) {
		t.Errorf("there are %d items: %+v", len(items), items[:min(len(items), 3)])
	}
}

// Each deletion is at a site that has yet to hear of the font, and all of them are checked at once.
func TestLinesThatAreTooManyToCompareAreListed(t *testing.T) {
	const lines = 400
	r := startWith(1, strings.Repeat(dueLine, lines+1), true)
	base := r.Docs[0].Version()
	r.setFont(base, 0, lines*len(dueLine))
	for line := range lines {
		r.plain(1, base, text.Patch{At: line*len(dueLine) + strings.Index(dueLine, "shall"), Delete: len("shall ")})
	}
	r.Sync()
	r.isBehind = true
	if r.list(0); len(r.listed(0)) != lines || r.list(0) {
		t.Errorf("one check has listed %d of %d lines", len(r.listed(0)), lines)
	}
}

// Whichever edit a site applies last, it must not take the typing for the heir of the cut words.
func TestACutThatIsTypedOverIsListed(t *testing.T) {
	const words, cut = "Notice is given by registered post or courier\n", "registered post"
	for checker := range mesh.Site(mesh.Sites) {
		r := startWith(1, words, false)
		base, from := r.Docs[0].Version(), strings.Index(words, cut)
		r.embolden(0, base, 0, len(words)-1)
		r.plain(1, base, text.Patch{At: from, Delete: len(cut)})
		r.plain(1, r.Docs[1].Version(), text.Patch{At: from, Insert: "hand"})
		r.listAll(checker)
		if items := r.listed(0); len(items) != 1 {
			t.Errorf("site %d lists %+v", checker, items)
		}
	}
}

func TestWordsThatLeaveTheirLinesFirstStyleAreListed(t *testing.T) {
	const words, cut = "Fees are due\nTax is net\n", "Fees are due"
	for checker := range mesh.Site(mesh.Sites) {
		r := startWith(1, words, false)
		base := r.Docs[0].Version()
		r.operate(0, base, operation.Request{Operations: []op{{Op: "paragraph", Set: look{"align": "right"}}}})
		r.plain(1, base, text.Patch{Delete: len(cut)})
		r.listAll(checker)
		r.plain(1, r.Docs[1].Version(), text.Patch{At: r.Sheet(1).Len(), Insert: cut})
		if r.Sync(); len(r.listed(0)) != 1 {
			t.Errorf("site %d lists %+v", checker, r.listed(0))
		}
	}
}

// The new words are strictly inside the bold ones, and so are bold too.
func TestBoldWordsThatAreSwappedWithOthersAreListed(t *testing.T) {
	const words, bold, old, other = "The Buyer shall pay all taxes and duties.\nNotices.\nThe Seller may deliver the goods early.\n", "pay all taxes and duties", "all taxes and", "the goods"
	for checker := range mesh.Site(mesh.Sites) {
		r := startWith(1, words, false)
		base, from := r.Docs[0].Version(), strings.Index(words, bold)
		r.embolden(0, base, from, from+len(bold))
		r.plain(1, base, text.Patch{At: strings.Index(words, old), Delete: len(old), Insert: other}, text.Patch{At: strings.Index(words, other), Delete: len(other), Insert: old})
		if r.listAll(checker); len(r.listed(0)) != 1 {
			t.Errorf("site %d lists %+v", checker, r.listed(0))
		}
	}
}

func TestTheStyleThatARacedCutMissedIsListedOnceItsWordsArePasted(t *testing.T) {
	const words, cut = "Fees are due\nTax is net\n", "Fees are due\n"
	for _, order := range []string{"style first", "cut first", "no race"} {
		for styler := range mesh.Site(2) {
			r := startWith(1, words, true)
			base := r.Docs[0].Version()
			style := func() {
				r.operate(styler, base, operation.Request{Operations: []op{{Op: "paragraph", Set: look{"align": "right"}}}})
			}
			if order != "cut first" {
				style()
			}
			if order == "no race" {
				r.Sync()
				base = r.Docs[1].Version()
			}
			if r.plain(1, base, text.Patch{Delete: len(cut)}); order == "cut first" {
				style()
			}
			r.Sync()
			r.plain(1, r.Docs[1].Version(), text.Patch{At: r.Sheet(1).Len(), Insert: cut})
			r.Sync()
			isOnPaste := func(it read.Item) bool { return it.At != nil && it.Text+"\n" == cut }
			if items := r.listed(0); slices.ContainsFunc(items, isOnPaste) == (order == "no race") {
				t.Errorf("%s, at site %d: %+v", order, styler, items)
			}
			if r.confirmAll(); len(r.listed(0)) > 0 {
				t.Errorf("%s: confirming leaves %+v", order, r.listed(0))
			}
		}
	}
}

func TestBugOnePatchThatCutsAndTypesIsTakenForAReplacement(t *testing.T) {
	known.Bug(t, "cut-and-key", "is not listed")
	const words, cut = "Notice is given by registered post or courier\n", "registered post"
	r := startWith(1, words, false)
	base := r.Docs[0].Version()
	r.embolden(0, base, 0, len(words)-1)
	r.plain(1, base, text.Patch{At: strings.Index(words, cut), Delete: len(cut), Insert: "h"})
	r.listAll(2)
	r.plain(1, r.Docs[1].Version(), text.Patch{At: r.Sheet(1).Len(), Insert: cut})
	if r.Sync(); len(r.listed(0)) == 0 {
		t.Error("the paste lacks the formatting, and is not listed")
	}
}

func TestBugACutAmongManyDeletionsLosesAWideFormattingWhenItIsPasted(t *testing.T) {
	known.Bug(t, "RACES-4", "is not listed")
	const lines, cut = 150, "the fee "
	r, base := startBusy(lines, false)
	r.plain(0, r.Docs[0].Version(), text.Patch{At: strings.Index(r.Text(0), cut), Delete: len(cut)})
	r.races = [mesh.Sites][]document.Race{}
	r.embolden(0, base, 0, (lines-1)*len(dueLine))
	r.listAll(0)
	r.plain(0, r.Docs[0].Version(), text.Patch{At: r.Sheet(0).Len(), Insert: cut})
	if r.listAll(0); len(r.listed(0)) == 0 {
		t.Error("the paste lacks the formatting, and is not listed")
	}
}
