package stored

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// numberedContract has so many clauses, in articles of ten. It is changed first as the plan says.
func numberedContract(clauses, length int, change func(*sheet.Plan)) *text.Doc {
	d := text.New()
	d.Apply(&text.Edit{Patches: []text.Patch{{Insert: strings.Repeat(strings.Repeat("word ", length/5)+"\n", clauses)}}})
	v := Live(d, d.Version())
	p := v.Plan("first:1", 1)
	for i, line := range sheet.Collect(p.Paragraphs(0, p.Len()-1)) {
		level := fmt.Sprint([]int{0, 1, 1, 2, 2, 1, 1, 1, 1, 1}[i%10])
		p.SetMark(line.From, sheet.NewMark(sheet.ID(fmt.Sprint(i+1)), sheet.Props("").With("list", "legal").With("level", level)))
	}
	change(p)
	e := &text.Edit{Base: d.Version()}
	v.Emit(p, text.Editing, e)
	d.Apply(e)
	return d
}

func planTyping(v *Version, base *sheet.Sheet, patch text.Patch, key uint64) (e text.Edit, meanings string) {
	p := sheet.NewPlan(base, "typed:1", key)
	rewrite.Apply(p, []text.Patch{patch})
	meanings = read.Meanings(p, true)
	v.EmitPlain(p, text.Editing, &e)
	return e, meanings
}

// The law: an edit records the same clauses, and a reader finds the same labels, whether they count the paragraphs or take an earlier count.
// A Loaded sheet has no memo, and so always counts.
func TestTypedReferencesAndLabelsAreTheSameWithoutACount(t *testing.T) {
	t.Parallel()
	recorded, spared := 0, 0
	for seed := range uint64(24) {
		r := rand.New(rand.NewPCG(seed, 0))
		d := numberedContract(30, []int{100, 100, 5}[seed%3], func(p *sheet.Plan) {
			switch seed % 8 {
			case 0: // Those without IDs get them as they are cited.
				p.MarkLines(0, p.Len()/2, sheet.Props("").With("list", "decimal"))
			case 4: // Concurrent edits can leave two with one ID.
				p.SetMark(0, p.ParagraphAt(p.Len()/2).Mark)
			case 1, 2: // A break is counted only while it has words.
				p.Replace(0, p.ParagraphAt(0).To, sheet.Slice{})
				p.SetMark(0, p.ParagraphAt(0).WithID(vocab.File("").ParagraphID(900)))
				vocab.AddCatalog(p, "", vocab.Catalog{Breaks: []int{900}})
			case 3, 5: // So is the last line, if only its style numbers it.
				vocab.AddCatalog(p, "", vocab.Catalog{DefaultStyle: "N", Styles: map[string]*catalog.Style{"N": {Name: "N", Paragraph: property.Props{"list": "legal"}}}})
			}
		})
		versions := []mesh.Vector{d.Version()}
		for step := range 150 {
			base, key := versions[len(versions)-1-r.IntN(min(len(versions), []int{1, 10}[r.IntN(2)]))], r.Uint64()
			v, length := Live(d, base), d.Len(base)
			at := []int{0, length, r.IntN(length), r.IntN(length), r.IntN(length)}[r.IntN(5)]
			number := fmt.Sprint(1+r.IntN(5), []string{"", ".1", ".2", ".2(a)", ".2(b)(i)", ".3(a)", ".9"}[r.IntN(7)])
			patch := text.Patch{At: at, Delete: min(length-at, []int{0, 0, 3, 20}[r.IntN(4)]), Insert: " clause " + number + []string{" ", " ", " ", " ", " and 2.4 ", " \n"}[r.IntN(6)]}
			e, meanings := planTyping(v, v.Sheet(), patch, key)
			if want, wantMeanings := planTyping(v, v.Sheet().Loaded(), patch, key); !reflect.DeepEqual(e, want) || meanings != wantMeanings {
				t.Fatalf("seed %d, step %d: %+v gives %+v and %q, want %+v and %q", seed, step, patch, e.Values, meanings, want.Values, wantMeanings)
			}
			if meanings != "" {
				recorded++
			}
			if sameLabels(t, v, r) {
				spared++
			}
			if r.IntN(3) > 0 { // Most stay unrecorded, so that they are looked for again.
				continue
			}
			if r.IntN(4) == 0 {
				set := []property.Look{{"list": "decimal"}, {"list": "legal", "level": 1.0}, {"level": 0.0}, {"list": "bullet"}}[r.IntN(4)]
				p := v.Plan("set:1", key)
				if _, err := operation.Apply(p, operation.Request{Operations: []operation.Operation{{Op: "paragraph", From: at, To: at, Set: set}}}); err != nil {
					t.Fatal(err)
				}
				e = text.Edit{}
				v.Emit(p, text.Editing, &e)
			}
			e.Site, e.Base, e.Seen, e.Key = mesh.Site(r.IntN(mesh.Sites)), base, d.Version(), key
			d.Apply(&e)
			versions = append(versions, d.Version())
		}
	}
	if recorded < 500 || spared < 500 {
		t.Errorf("only %d references named a clause, and only %d versions had labels without a count", recorded, spared)
	}
}

// sameLabels compares those that were kept with a count of the version's own.
func sameLabels(t *testing.T, v *Version, r *rand.Rand) (isSpared bool) {
	length := v.Sheet().Len()
	counted, isSpared := v.Labels(length), true
	kept, canKeep := v.KeptLabels(length, func() bool { isSpared = false; return true })
	if canKeep {
		v.KeepLabels(counted)
	}
	if kept == nil {
		return false
	}
	answers := func(l Labels, at int) []any {
		h, isHeading := l.Heading(at)
		return []any{l.Label(at), l.PlaceInList(at), h, isHeading}
	}
	for range []int{1, 1, 1, 10}[r.IntN(4)] {
		at := []int{0, length, r.IntN(length), r.IntN(length)}[r.IntN(4)]
		if got, want := answers(kept, at), answers(counted, at); !reflect.DeepEqual(got, want) {
			t.Fatalf("the kept label at %d is %v, want %v", at, got, want)
		}
	}
	return isSpared
}

func TestTypedReferencesReadLittleOfALongContract(t *testing.T) {
	t.Parallel()
	d := numberedContract(1000, 200, func(*sheet.Plan) {})
	for i, number := range []string{"1.1", "4.2", "400.1", "400.1", "90.2(b)", "7.9"} {
		v, most := Live(d, d.Version()), 5000
		if i == 0 {
			most = 1 << 30
		}
		var e text.Edit
		if !v.Sheet().Within(most, func(base *sheet.Sheet) {
			e, _ = planTyping(v, base, text.Patch{At: 1000 * i, Delete: 1, Insert: " clause " + number + " "}, uint64(i))
		}) {
			t.Fatalf("to type clause %s read over %d characters", number, most)
		}
		if isRecorded := e.Values != nil && len(e.Values.Writes) > 0; isRecorded != (number != "400.1" && number != "7.9") {
			t.Errorf("clause %s has the record %+v", number, e.Values)
		}
		e.Base, e.Seen = d.Version(), d.Version()
		d.Apply(&e)
	}
}

func BenchmarkTypedReference(b *testing.B) {
	for _, clauses := range []int{30, 300, 3000} {
		d := numberedContract(clauses, 1000, func(*sheet.Plan) {})
		for _, number := range []string{"2.2", "999.9"} {
			b.Run(fmt.Sprint(clauses, " clauses/", number), func(b *testing.B) {
				for b.Loop() {
					v := Live(d, d.Version())
					p := v.Plan("typed:1", 1)
					rewrite.Apply(p, []text.Patch{{At: 500, Insert: " clause " + number + " "}})
					v.EmitPlain(p, text.Editing, new(text.Edit))
				}
			})
		}
	}
}
