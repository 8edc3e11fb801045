package sheet_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A char is one character of a sheet that is kept the obvious way.
type char struct {
	r       rune
	look    text.Look
	align   string // of its paragraph, if it is a \n
	objects []sheet.ID
}

func charsOf(s *sheet.Sheet) (chars []char) {
	for at, r := range []rune(s.Text(0, s.Len())) {
		c := char{r: r, look: s.LookAt(at)}
		if r == '\n' {
			c.align = s.ParagraphAt(at).Props().Get("align")
		}
		for _, o := range s.ObjectsOn(at, at+1) {
			c.objects = append(c.objects, o.ID)
		}
		slices.Sort(c.objects)
		chars = append(chars, c)
	}
	return chars
}

func someWords(r *rand.Rand) (words string) {
	for range r.IntN(5) {
		words += []string{"pay", "été", "𝄞", " ", ".", "\n", strings.Repeat("x", 300)}[r.IntN(7)]
	}
	return words
}

func someRange(r *rand.Rand, length int) (from, to int) {
	from = r.IntN(length + 1)
	return from, min(length, from+r.IntN([]int{1, 4, 12, 400}[r.IntN(4)]))
}

// changeBoth makes one random change to a plan, and to the characters that it should have.
func changeBoth(r *rand.Rand, p *sheet.Plan, chars []char) []char {
	from, to := someRange(r, len(chars))
	value := []string{"", "a", "b"}[r.IntN(3)]
	switch r.IntN(5) {
	case 0:
		words, look := someWords(r), text.Look("").With("bold", value)
		p.Replace(from, to, sheet.Words(words, look))
		var added []char
		for _, c := range words {
			added = append(added, char{r: c, look: look})
		}
		return slices.Replace(chars, from, to, added...)
	case 1:
		key := []string{"bold", "@link"}[r.IntN(2)]
		p.Paint(from, to, key, value)
		for i := from; i < to; i++ {
			chars[i].look = chars[i].look.With(key, value)
		}
	case 2:
		p.SetProperty(from, "align", value)
		if end := slices.IndexFunc(chars[from:], func(c char) bool { return c.r == '\n' }); end >= 0 {
			chars[from+end].align = value
		}
	case 3:
		if from < len(chars) {
			id, side := p.NewID(), r.IntN(2)
			p.SetPlace(id, sheet.Place{State: sheet.Firm, At: from + 1 - side, Side: text.Side(side)})
			chars[from].objects = slices.Sorted(slices.Values(append(slices.Clone(chars[from].objects), id)))
		}
	case 4:
		slice, taken := p.Slice(from, to), slices.Clone(chars[from:to])
		if r.IntN(2) == 0 {
			p.Replace(from, to, sheet.Slice{})
			chars = slices.Delete(chars, from, to)
		} else {
			for i := range taken {
				taken[i].objects = nil // They are firmly elsewhere.
			}
		}
		at := r.IntN(len(chars) + 1)
		p.Replace(at, at, slice)
		return slices.Insert(chars, at, taken...)
	}
	return chars
}

func TestAPlanReadsAsItsStepsLeftIt(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 1))
		p, chars := sheet.NewPlan(sheet.Empty(), "first", 0), []char(nil)
		for step := range uint64(60) {
			if r.IntN(15) == 0 {
				p = sheet.NewPlan(p.Sheet, "next", step+1)
			}
			chars = changeBoth(r, p, chars)
			if step%6 == 0 && fmt.Sprint(charsOf(p.Sheet)) != fmt.Sprint(chars) {
				t.Fatalf("seed %d, step %d:\n%s\nwant %v", seed, step, sheettest.Describe(p.Sheet), chars)
			}
		}
	}
}

func TestASliceSurvivesItsEncoding(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	p, chars := sheet.NewPlan(sheet.Empty(), "first", 0), []char(nil)
	for range 300 {
		chars = changeBoth(r, p, chars)
		slice := p.Slice(someRange(r, p.Len()))
		encoded := slice.Encode()
		decoded, err := sheet.DecodeSlice(encoded)
		if err != nil || fmt.Sprint(decoded) != fmt.Sprint(slice) {
			t.Fatalf("%v came back as %v, %v", slice, decoded, err)
		}
		damaged := []byte(encoded)
		damaged[r.IntN(len(damaged))] ^= 1 << r.IntN(8)
		if decoded, err := sheet.DecodeSlice(string(damaged)); err == nil && decoded.Open().Text(0, decoded.Len()) != decoded.Text {
			t.Fatalf("%v passed the check, and cannot be inserted", decoded)
		}
	}
}
