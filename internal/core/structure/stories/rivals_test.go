package stories

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// fontsOf gives the font of each character but the \n.
func fontsOf(s *sites) map[rune]any {
	fonts, looks := map[rune]any{}, looksOf(s)
	for i, r := range []rune(s.Text(0)) {
		if r != '\n' {
			fonts[r] = looks[i]
		}
	}
	return fonts
}

func TestTheSecondOfTwoRivalRewritesKeepsItsLooks(t *testing.T) {
	s := story{t, importOf([][]string{{"A"}, {"B"}, {"End"}})}
	s.Patch(0, 0, 4, "W\nX\n")
	s.Patch(1, 0, 4, "Y\nZ\n")
	s.Sync()
	if f := fontsOf(s.sites); f['W'] != "0" || f['X'] != "1" || f['Y'] != "0" || f['Z'] != "1" || f['E'] != "2" {
		t.Errorf("the fonts are %c", f)
	}
}

// Each rival's words look as they did at its own site, and still do once a person has kept only some of the paragraphs.
func TestRivalRewritesLookAsTheirAuthorsSawThem(t *testing.T) {
	for seed := range uint64(20 * *seeds) {
		r := rand.New(rand.NewPCG(seed, 5))
		s, letter := importOf([][]string{{"aa"}, {"bb"}, {"cc"}, {"dd"}, {"ee"}, {"ff"}}), '一'
		_ = s.Request(0, nil, op{Op: "format", From: 6, To: 11, Set: look{"font": "layer"}})
		lines := func(n int) (words string) {
			for range n {
				letter++
				words += strings.Repeat(string(letter), 2) + "\n"
			}
			return words
		}
		first, count := r.IntN(3), 2+r.IntN(2)
		if r.IntN(2) == 0 {
			s.Patch(0, 3*first, 3*count, lines(count)) // The rivals then replace what was rewritten before.
		}
		s.Sync()
		base, want := fontsOf(s), map[rune]any{}
		old := []rune(s.Text(0))
		for site := range mesh.Site(2 + r.IntN(2)) {
			words := lines(count)
			for i := range count {
				want[[]rune(words)[3*i]] = base[old[3*(first+i)]]
			}
			s.Patch(site, 3*first, 3*count, words)
		}
		check := func(when string) {
			t.Helper()
			for letter, font := range fontsOf(s) {
				if wanted, isNew := want[letter]; isNew && font != wanted || !isNew && font != base[letter] {
					t.Fatalf("seed %d, %s: in %q, %c has the font %v", seed, when, s.Text(0), letter, font)
				}
			}
		}
		s.Age(0)
		check("in conflict")
		rivals := (len([]rune(s.Text(0))) - len(old)) / (3 * count)
		kept := 3*first + 3*count*r.IntN(rivals+1)
		if r.IntN(2) == 0 {
			s.Patch(0, 3*first, 3*count*(rivals+1), string([]rune(s.Text(0))[kept:kept+3*count]))
		} else {
			s.Patch(0, 3*first, kept-3*first, "")
		}
		check("settled")
	}
}

func TestWordsThatMeetARewriteOfSeveralParagraphsKeepTheirLook(t *testing.T) {
	for _, rival := range []text.Patch{{At: 3, Delete: 2, Insert: "Y"}, {At: 4, Insert: "Y"}, {At: 3, Delete: 5, Insert: "Y\nZ"}} {
		s := importOf([][]string{{"aa"}, {"bb"}, {"cc"}, {"End"}})
		s.Patch(0, 0, 8, "V\nW\nX")
		s.Patch(1, rival.At, rival.Delete, rival.Insert)
		s.Sync()
		s.Patch(0, 5, 0, "x")
		if f := fontsOf(s); f['V'] != "0" || f['W'] != "1" || f['X'] != "2" || f['x'] != "2" || f['Y'] != "1" || f['E'] != "3" {
			t.Errorf("after %+v the fonts are %c", rival, f)
		}
	}
}

func TestARivalRewriteWithAPatchRightBehindItKeepsItsLooks(t *testing.T) {
	s := story{t, importOf([][]string{{"A"}, {"B"}, {"End"}})}
	s.Plain(0, []text.Patch{{Delete: 4, Insert: "W\nX\n"}, {At: 4, Delete: 1, Insert: "e"}})
	s.Plain(1, []text.Patch{{Delete: 4, Insert: "Y\nZ\n"}, {At: 4, Delete: 1, Insert: "é"}})
	s.Sync()
	if f := fontsOf(s.sites); f['W'] != "0" || f['Y'] != "0" {
		t.Errorf("the fonts are %c", f)
	}
}

// Each rival's words look as they did at its own site, whatever its author does right behind them.
func TestRivalRewritesWithPatchesBehindThemLookAsTheirAuthorsSawThem(t *testing.T) {
	for seed := range uint64(20 * *seeds) {
		r := rand.New(rand.NewPCG(seed, 7))
		s, letter := importOf([][]string{{"aa"}, {"bb"}, {"cc"}, {"dd"}, {"ee"}, {"ff"}, {"gg"}, {"hh"}}), '一'
		_ = s.Request(0, nil, op{Op: "format", From: 6, To: 11, Set: look{"font": "layer"}})
		fill := func(pattern string) string {
			return strings.Map(func(c rune) rune {
				if c == '\n' {
					return c
				}
				letter++
				return letter
			}, pattern)
		}
		first, count := r.IntN(3), 2+r.IntN(2)
		rewrite := func() text.Patch {
			return text.Patch{At: 3 * first, Delete: 3 * count, Insert: fill(strings.Repeat("xx\n", count))}
		}
		if r.IntN(2) == 0 {
			s.Plain(0, []text.Patch{rewrite()})
		}
		s.Sync()
		want := map[rune]any{}
		for site := range mesh.Site(2 + r.IntN(2)) {
			patches := []text.Patch{rewrite()}
			if r.IntN(2) > 0 {
				patches = append(patches, text.Patch{At: 3 * (first + count), Delete: r.IntN(3), Insert: fill([]string{"", "x", "x\nx"}[r.IntN(3)])})
			}
			s.Plain(site, patches)
			for at, n := 3*(first+count), r.IntN(3); n > 0 && len(patches) == 1; n-- {
				words := fill([]string{"x", "xx", "x\n"}[r.IntN(3)])
				s.Patch(site, at, r.IntN(2), words)
				at += len([]rune(words))
			}
			own := []rune(s.Text(site))
			for _, p := range s.Open(site).View(0, len(own), 1000).Paragraphs {
				for _, run := range p.Runs {
					for _, c := range own[run.From:run.To] {
						want[c] = run.Format["font"]
					}
				}
			}
		}
		s.Age(0)
		for letter, font := range fontsOf(s) {
			if font != want[letter] {
				t.Fatalf("seed %d: in %q, %c has the font %v, and not %v", seed, s.Text(0), letter, font, want[letter])
			}
		}
	}
}

func TestAnUnseenRivalKeepsItsLooksThoughWordsAreTypedBehindARewrite(t *testing.T) {
	s := story{t, importOf([][]string{{"A"}, {"B"}, {"End"}})}
	for site, words := range []string{"W\nX\n", "Y\nZ\n"} {
		s.Patch(mesh.Site(site), 0, 4, words)
		s.Patch(mesh.Site(site), 4, 0, "e")
	}
	s.Sync()
	if f := fontsOf(s.sites); f['W'] != "0" || f['Y'] != "0" {
		t.Errorf("the fonts are %c", f)
	}
}

func TestWordsTypedBehindAVastRewriteLeaveAnUnseenRivalItsLooks(t *testing.T) {
	const rest = 1100
	s := story{t, importOf(slices.Repeat([][]string{{"a"}}, rest+2))}
	for site, first := range []string{"W\n", "Y\n"} {
		s.Patch(mesh.Site(site), 0, 2+2*rest, first+strings.Repeat("x\n", rest))
		s.Patch(mesh.Site(site), 2+2*rest, 0, "e")
	}
	s.Sync()
	second := s.Open(0).View(2+2*rest+1, 2+2*rest+2, 1).Paragraphs[0]
	if font := second.Runs[len(second.Runs)-1].Format["font"]; font != "0" {
		t.Errorf("the fonts are wrong: the second rewrite begins with %v", font)
	}
}
