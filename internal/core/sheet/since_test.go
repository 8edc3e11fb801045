package sheet_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// placeAfter says where some changes leave a character, or -1 if they delete it.
func placeAfter(changes []sheet.Change, char int) int {
	shift := 0
	for _, c := range changes {
		if char >= c.At+c.Deleted {
			shift += c.Inserted - c.Deleted
		} else if char >= c.At {
			return -1
		}
	}
	return char + shift
}

func TestSinceFollowsTheCharactersThatAnEditNames(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		sites := sheettest.Start(func(p *sheet.Plan) {
			p.Append(sheet.Words(strings.Repeat("a", 60), text.Look("").With("bold", "true")))
		})
		d := sites.Docs[0]
		base := d.Version()
		for range r.IntN(12) {
			sites.Edit(0, func(p *sheet.Plan) {
				from := r.IntN(p.Len() + 1)
				p.Replace(from, min(from+r.IntN(8), p.Len()), sheet.Words(strings.Repeat("b", r.IntN(4)), ""))
			})
		}
		var whole []sheet.Change
		for _, patch := range d.Freeze().Diff(base, d.Version()) {
			whole = append(whole, sheet.Change{At: patch.At, Deleted: patch.Delete, Inserted: len(patch.Insert)})
		}

		p, from, to := sheet.NewPlan(sheet.Live(d, base), "late", 1), r.IntN(25), 30+r.IntN(31)
		p.Replace(30, to, sheet.Slice{})
		p.Paint(from, from+5, "italic", "true")
		since := p.Replaced().Since(d.LookBack(d.Version()), base)
		for char := range 61 {
			isNamed := from <= char && char < from+5 || 30 <= char && char < to || char == 60
			if got, want := placeAfter(since, char), placeAfter(whole, char); isNamed && got != want {
				t.Fatalf("seed %d: character %d is at %d, and not %d", seed, char, got, want)
			}
		}
	}
}
