package docx

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/race"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestFormattingThatAMoveHadNotSeenIsKeptOrListed(t *testing.T) {
	const clause, words = "Fees are due. Net.\n", "Fees are due. Net.\nSigned.\n"
	moves := map[string]func(*talks){
		"clause":   func(n *talks) { n.moveClause(clause) },
		"sentence": func(n *talks) { n.moveClause("Fees are due. ") },
		"cut and paste": func(n *talks) {
			source := n.version(0, n.Docs[0].Version()).ForSlices()
			n.paste(source, operation.Patch{Delete: len(clause)})
			n.paste(source, operation.Patch{At: len("Signed.\n"), Copy: &operation.Copy{To: len(clause)}})
		},
	}
	for name, move := range moves {
		for variant := range 8 - 4*oneIf(name == "cut and paste") {
			wasSeen, isElsewhere, isPlain := variant&1 != 0, variant&2 != 0, variant&4 != 0
			t.Run(fmt.Sprint(name, variant), func(t *testing.T) {
				n := &talks{opened: open(t, bodyFile(paragraphsOfLines(words)))}
				if isPlain {
					n.sites = start(text.Edit{Patches: []text.Patch{{Insert: words}}})
				}
				from := len(clause) * oneIf(isElsewhere)
				n.want("the error", n.Request(1, nil, operation.Operation{Op: "format", From: from, To: from + 4, Set: property.Look{"bold": true}}), nil)
				if wasSeen {
					n.Sync()
				}
				move(n)
				n.want("whether the move leaves plain text", n.version(0, n.Docs[0].Version()).IsPlain(), isPlain && !wasSeen)
				n.Age(0, 1)
				at, _ := n.find(words[from : from+4])
				isLost := n.Open(0).Sheet.LookAt(at).Get("bold") == ""
				n.want("whether it is lost", isLost, !wasSeen && !isElsewhere)
				n.want("the items", len(n.listed()), oneIf(isLost))

				n.operate(operation.Operation{Op: "format", To: len(words) - 1, Set: property.Look{"italic": true}})
				n.want("the items after further formatting", len(n.listed()), oneIf(isLost))
				for _, it := range n.Open(0).ToCheck() {
					n.operate(operation.Operation{Op: "confirm", ID: it.ID})
				}
				n.want("the items once it is confirmed", len(n.listed()), 0)
			})
		}
	}
}

// syncAndCheck has the first site check its race with the one edit that the second has made, as a node would.
func (o opened) syncAndCheck(base mesh.Vector) {
	raced := document.Race{Site: 1, Base: base, Before: o.Docs[0].Version(), Formats: true}
	o.Sync()
	check, now := race.NewCheck(o.Docs[0].Freeze()), o.Docs[0].Version()
	check.Add(raced)
	for _, values := range check.Lists(now) {
		o.log(0, text.Edit{Base: now, Values: values})
	}
}

func TestFormattingOnItsWayFromAnotherSiteIsListedIfARewriteDropsIt(t *testing.T) {
	o := open(t, bodyFile(paragraphsOfLines("Fees are due.\n")))
	o.want("the error", o.Request(1, nil, operation.Operation{Op: "format", To: len("Fees"), Set: property.Look{"bold": true}}), nil)
	e := text.Edit{Base: o.Docs[0].Version()}
	v := o.version(0, e.Base)
	p := v.Plan("rewrite", o.nextKey())
	rewrite.Apply(p, []text.Patch{{Delete: len("Fees are due"), Insert: "Fees are paid"}})
	v.EmitPlain(p, text.Editing, &e)
	o.log(0, e)
	o.syncAndCheck(e.Base)
	o.want("whether it is bold, or listed", o.Open(0).Sheet.LookAt(0).Get("bold") != "" || len(o.listed()) > 0, true)
}

func TestFormattingIsListedOnlyIfItsOwnWordsWereMoved(t *testing.T) {
	for listed, formatted := range [][]string{{"Net"}, {"Fees", "Net"}} {
		n := &talks{opened: open(t, bodyFile(paragraphsOfLines("Fees are due. Net.\nSigned.\n")))}
		for _, word := range formatted {
			from, to := n.find(word)
			n.want("the error", n.Request(1, nil, operation.Operation{Op: "format", From: from, To: to, Set: property.Look{"bold": true}}), nil)
		}
		n.moveClause("Fees are due. ")
		n.Sync()
		n.want("the items", len(n.listed()), listed)
	}
}

func TestFormattingOnItsWayFromAnotherSiteIsListedIfItsRetypedLineMoves(t *testing.T) {
	n := &talks{opened: open(t, bodyFile(para()))}
	n.sites = start(text.Edit{Patches: []text.Patch{{Insert: "Fees are due.\nSigned.\n"}}})
	n.want("the error", n.Request(1, nil, operation.Operation{Op: "format", To: len("Fees"), Set: property.Look{"bold": true}}), nil)
	base := n.Docs[0].Version()
	n.replace("due", "paid")
	n.moveClause("Fees are paid.\n")
	n.syncAndCheck(base)
	n.want("the items", len(n.listed()), 1)
}

// A rewrite is logged at a site that has some formatting, and its retry at one that lacks it.
func TestCopiesOfARewriteThatSawOtherFormattingConverge(t *testing.T) {
	const words = "Fees are due in full.\nTax is net.\nSigned.\n"
	differed := 0
	for seed := range uint64(60) {
		r, o := rand.New(rand.NewPCG(seed, 14)), open(t, bodyFile(para(noted("Fees are due", 1), plain(" in full."))+paragraphsOfLines("Tax is net.\nSigned.\n")))
		if seed%2 == 0 {
			o.sites = start(text.Edit{Patches: []text.Patch{{Insert: words}}})
		}
		base, from, at := o.Docs[0].Version(), r.IntN(20), r.IntN(10)
		o.operate(operation.Operation{Op: "format", From: from, To: from + 1 + r.IntN(10), Set: property.Look{"bold": true}})
		end := at + 1 + r.IntN(25)
		patches := []text.Patch{{At: at, Delete: end - at, Insert: words[at:end] + " now"}}
		var copies []*text.Edit
		for site := range mesh.Site(2) {
			d := o.Docs[site]
			e, v := &text.Edit{Site: site, Base: base, Seen: d.Version(), Key: 14}, stored.Live(d, base)
			p := sheet.NewPlan(stored.ReformattedUnder(d, base, patches).Over(v.Sheet()), "bot:1", e.Key)
			rewrite.Apply(p, patches)
			v.EmitPlain(p, text.Editing, e)
			o.Add(e)
			copies = append(copies, e)
		}
		o.want("the second copy's pins", copies[1].Pins, copies[0].Pins)
		differed += oneIf(!reflect.DeepEqual(copies[0].Values, copies[1].Values))
		o.wantOneStructure(seed)
	}
	if differed < 10 {
		t.Errorf("only %d pairs of copies differed", differed)
	}
}

// Formatting is logged at a site that has a rewrite of its words, and its retry at one that lacks it.
func TestCopiesOfFormattingThatSawOtherRewritesConverge(t *testing.T) {
	const words = "Fees are due in full.\nTax is net.\nSigned.\n"
	differed := 0
	for seed := range uint64(60) {
		r, o := rand.New(rand.NewPCG(seed, 15)), open(t, bodyFile(paragraphsOfLines(words)))
		if seed%2 == 0 {
			o.sites = start(text.Edit{Patches: []text.Patch{{Insert: words}}})
		}
		base, from, at := o.Docs[0].Version(), r.IntN(20), r.IntN(10)
		to, end := from+1+r.IntN(10), at+1+r.IntN(25)
		rewritten, v := text.Edit{Base: base}, o.version(0, base)
		p := v.Plan("rewrite", o.nextKey())
		rewrite.Apply(p, []text.Patch{{At: at, Delete: end - at, Insert: words[at:end] + " now"}})
		v.EmitPlain(p, text.Editing, &rewritten)
		o.log(0, rewritten)
		var copies []*text.Edit
		for site := range mesh.Site(2) {
			d := o.Docs[site]
			e, v := &text.Edit{Site: site, Base: base, Seen: d.Version(), Key: 15}, stored.At(d.Freeze(), base)
			p := v.Plan("ada:1", e.Key)
			p.Paint(from, to, "bold", "1")
			v.Emit(p, text.Editing, e)
			o.Add(e)
			copies = append(copies, e)
		}
		o.want("the second copy's pins", copies[1].Pins, copies[0].Pins)
		differed += oneIf(!reflect.DeepEqual(copies[0].Values, copies[1].Values))
		o.wantOneStructure(seed)
	}
	if differed < 10 {
		t.Errorf("only %d pairs of copies differed", differed)
	}
}

// wantOneStructure compares the sites once they have merged everything, and again once they have aged.
func (o opened) wantOneStructure(seed uint64) {
	o.Helper()
	o.Sync()
	whole := func(site mesh.Site) []any { return []any{o.Open(site).View(0, 99, 9), o.Open(site).ToCheck()} }
	agreed := whole(0)
	for range 2 {
		for site := range mesh.Everyone.All() {
			o.want(fmt.Sprint("whether site ", site, " agrees, with seed ", seed), reflect.DeepEqual(whole(site), agreed), true)
		}
		o.Age(0, 1)
	}
}

func TestARewriteAcrossALinesEndKeepsItsUnseenStyle(t *testing.T) {
	const words = "Fees are due.\nSigned."
	o := open(t, bodyFile(para()))
	o.sites = start(text.Edit{Patches: []text.Patch{{Insert: "First.\n" + words + "\n"}}})
	d, e, at := o.Docs[0], text.Edit{Base: o.Docs[0].Version()}, len("First.\n")
	o.operate(operation.Operation{Op: "paragraph", From: at, To: at, Set: property.Look{"align": "center"}})
	isCentred := func() bool { return o.Open(0).Sheet.ParagraphAt(at).Props().Get("align") != "" }
	o.want("whether it is centred at first", isCentred(), true)
	patches, v := []text.Patch{{At: at, Delete: len(words), Insert: "Fees are paid.\nSigned."}}, stored.Live(d, e.Base)
	p := sheet.NewPlan(stored.ReformattedUnder(d, e.Base, patches).Over(v.Sheet()), "bot:1", o.nextKey())
	rewrite.Apply(p, patches)
	v.EmitPlain(p, text.Editing, &e)
	o.log(0, e)
	o.want("whether it is centred, or listed", isCentred() || len(o.listed()) > 0, true)
}
