package docx

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	plainBefore, plainClause, plainBehind = "Goods go by sea.\nRisk passes there.\n", "Fees are due monthly.\n", "Tax is net.\nSigned today.\n"
	plainLines                            = plainBefore + plainClause + plainBehind
)

func (o opened) withPlainLines() opened {
	o.sites = start(text.Edit{Patches: []text.Patch{{Insert: plainLines}}})
	return o
}

// anyRewrite leaves the clause's first words at the start of a line.
func anyRewrite(r *rand.Rand) (patches []text.Patch, splits bool) {
	start, end := len(plainBefore), len(plainBefore+plainClause)
	clause := pick(r, plainClause, "Fees are due weekly.\n", "Fees are due monthly.\nInterest runs.\n")
	switch from, to := r.IntN(start+1), end+r.IntN(len(plainBehind)+1); r.IntN(4) {
	case 0:
		return []text.Patch{{At: start, Delete: end - start}, {At: len(plainLines), Insert: clause}}, false
	case 1:
		return []text.Patch{{At: from, Delete: end - 1 - from, Insert: plainBefore[from:] + clause[:len(clause)-1]}}, strings.Count(clause, "\n") > 1
	default:
		return []text.Patch{{At: from, Delete: to - from, Insert: plainBefore[from:] + clause + plainLines[end:to]}}, false
	}
}

// rewriteOn plans a plain edit as a node would.
func (o opened) rewriteOn(site mesh.Site, base mesh.Vector, patches []text.Patch) *text.Edit {
	d := o.Docs[site]
	e, v := &text.Edit{Site: site, Base: base, Seen: d.Version(), Key: 8}, stored.Live(d, base)
	p := sheet.NewPlan(stored.ReformattedUnder(d, base, patches).Over(v.Sheet()), "bot:1", e.Key)
	rewrite.Apply(p, patches)
	v.EmitPlain(p, text.Editing, e)
	o.Add(e)
	return e
}

// stateOn plans an edit of the structure as a node would.
func (o opened) stateOn(base mesh.Vector, steps func(*sheet.Plan)) {
	e, v := text.Edit{Base: base}, o.version(0, base)
	p := v.Plan("ann:1", o.nextKey())
	steps(p)
	v.Emit(p, text.Editing, &e)
	o.log(0, e)
}

// A site takes a style or some formatting, and a rewrite on the same base, in either order.
func TestWhatOneSiteTakesBesideARewriteIsKeptOrListed(t *testing.T) {
	empty := open(t, bodyFile(para()))
	for seed := range uint64(400) {
		r, o := rand.New(rand.NewPCG(seed, 8)), empty.withPlainLines()
		base, isStyle, comesFirst, isStated := o.Docs[0].Version(), seed&1 != 0, seed&2 != 0, seed&4 != 0
		patches, splits := anyRewrite(r)
		format := func(p *sheet.Plan) { p.Paint(len(plainBefore), len(plainBefore+"Fees"), "bold", "1") }
		if isStyle {
			format = func(p *sheet.Plan) { p.SetProperty(len(plainBefore), "align", "center") }
		}
		if comesFirst {
			o.stateOn(base, format)
		}
		if isStated {
			o.stateOn(base, func(p *sheet.Plan) { rewrite.Apply(p, patches) })
		} else {
			o.rewriteOn(0, base, patches)
		}
		if !comesFirst {
			o.stateOn(base, format)
		}
		s, at := o.Open(0).Sheet, strings.Index(o.Text(0), "Fees")
		isKept, isListed := s.LookAt(at).Get("bold") != "" || s.ParagraphAt(at).Props().Get("align") != "", len(o.listed()) > 0
		if mustBeKept := comesFirst && !isStated; !isKept && (mustBeKept || !isListed) || isKept && isListed != (isStyle && splits) {
			t.Errorf("seed %d: after %+v, kept is %v and listed is %v", seed, patches, isKept, isListed)
		}
		for line := range s.Paragraphs(0, s.Len()) {
			if line.From != at && line.Props().Get("align") != "" && !isListed {
				t.Errorf("seed %d: after %+v, the line at %d has the style", seed, patches, line.From)
			}
		}
		for _, it := range o.Open(0).ToCheck() {
			o.operate(operation.Operation{Op: "confirm", ID: it.ID})
		}
		o.want("the items once they are confirmed", len(o.listed()), 0)
	}
}

// A rewrite is logged at a site that has a line's first style, and its retry at one that lacks it.
func TestCopiesOfARewriteThatSawOtherStylesConverge(t *testing.T) {
	differed := 0
	empty := open(t, bodyFile(para()))
	for seed := range uint64(60) {
		r, o := rand.New(rand.NewPCG(seed, 9)), empty.withPlainLines()
		o.operate(operation.Operation{Op: "add_note", At: len(plainBefore + pick(r, "Fees", plainClause+"Tax")), Text: "Net."})
		o.Sync()
		base := o.Docs[0].Version()
		o.stateOn(base, func(p *sheet.Plan) { p.SetProperty(len(plainBefore), "align", "center") })
		patches, _ := anyRewrite(r)
		first, retry := o.rewriteOn(0, base, patches), o.rewriteOn(1, base, patches)
		o.want(fmt.Sprint("the retry's pins, with seed ", seed), retry.Pins, first.Pins)
		differed += oneIf(!reflect.DeepEqual(first.Values, retry.Values))
		o.wantOneStructure(seed)
	}
	if differed < 10 {
		t.Errorf("only %d pairs of copies differed", differed)
	}
}
