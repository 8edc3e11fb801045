package rewrite_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
)

var (
	corpus = flag.String("corpus", "testdata/clauses.txt", "a `file` with a clause on each line")
	notes  = flag.Int("notes", 4000, "notes in each kind of redraft")
	seed   = flag.Uint64("seed", 1, "of the redrafts")
	dump   = flag.String("dump", "", "write the redrafts to this `file`, so that another build can be judged by them")
)

// tally counts what became of the notes and the clauses' IDs.
type tally struct {
	misplaced, silent, listed     int
	wrongID, silentID             int
	light, lightThatListSomething int
}

func (n *tally) judge(t *testing.T, d redraft) {
	p := sheet.NewPlan(sheet.Empty(), "import", 0)
	for i, line := range slices.Collect(strings.Lines(d.Old)) {
		p.Append(sheet.Words(line, ""))
		p.SetMark(p.Len()-1, sheet.NewMark(sheet.ID(fmt.Sprint(i)), ""))
		p.SetPlace(sheet.ID(fmt.Sprint(i)), sheet.Place{State: sheet.Firm, At: d.Notes[i]})
	}
	p = sheet.NewPlan(p.Sheet, "redraft", 1)
	rewrite.Apply(p, []text.Patch{{Delete: utf8.RuneCountInString(d.Old), Insert: d.New}})
	lines, listsSomething := slices.Collect(p.Paragraphs(0, p.Len())), false
	for i := range d.Notes {
		id := sheet.ID(fmt.Sprint(i))
		place, line := p.Place(id), -1
		if place.State == sheet.Gone {
			t.Fatalf("a note is lost: %+v", d)
		}
		if place.State.IsPlaced() {
			line = strings.Count(p.Text(0, place.At), "\n")
		}
		isWrong, isListed := line != d.Lines[i] || d.Offsets[i] >= 0 && place.At != d.Offsets[i], place.State != sheet.Firm
		n.misplaced, n.silent, n.listed = n.misplaced+count(isWrong), n.silent+count(isWrong && !isListed), n.listed+count(isListed)
		if isWrong && !isListed {
			t.Logf("misplaced in silence:\n was %q\n  is %q\nwant %q", lineAround(d.Old, d.Notes[i]), lineAround(d.New, place.At), lineAround(d.New, d.Offsets[i]))
		}

		heir := slices.IndexFunc(lines, func(l sheet.Paragraph) bool { return l.Has(id) })
		isInDoubt := heir < 0 || lines[heir].Props().Get("doubt") != ""
		n.wrongID, n.silentID = n.wrongID+count(heir != d.Clauses[i]), n.silentID+count(heir != d.Clauses[i] && !isInDoubt)
		listsSomething = listsSomething || isListed || isInDoubt
	}
	n.light, n.lightThatListSomething = n.light+count(d.IsLight), n.lightThatListSomething+count(d.IsLight && listsSomething)
}

// lineAround gives the line with an offset, and marks that.
func lineAround(words string, at int) string {
	if at < 0 {
		return ""
	}
	before := string([]rune(words)[:at])
	behind, _, _ := strings.Cut(words[len(before):], "\n")
	return before[strings.LastIndex(before, "\n")+1:] + "^" + behind
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func TestRedraftsAreRightOrListed(t *testing.T) {
	data, err := os.ReadFile(*corpus)
	if err != nil {
		t.Fatal(err)
	}
	clauses, all := strings.Split(strings.TrimSpace(string(data)), "\n"), map[string][]redraft{}
	silent, judged := 0, 0
	for name, reword := range map[string]style{"word for word": wordForWord, "by phrases": byPhrases} {
		for _, size := range []int{1, 4} {
			var n tally
			r, kind := rand.New(rand.NewPCG(*seed, uint64(size))), fmt.Sprintf("%s, %d a patch", name, size)
			for range *notes / size {
				d := redraftOf(r, clauses, size, reword)
				n.judge(t, d)
				all[kind] = append(all[kind], d)
			}
			t.Logf("%s: %+v", kind, n)
			silent, judged = silent+n.silent, judged+*notes
			if 50*n.lightThatListSomething > n.light {
				t.Errorf("%s: %d of %d light rewrites list something", kind, n.lightThatListSomething, n.light)
			}
		}
	}
	if 1000*silent >= judged {
		t.Errorf("%d of %d notes are misplaced in silence", silent, judged)
	}
	if *dump != "" {
		encoded, _ := json.Marshal(all) // Plain types.
		if err := os.WriteFile(*dump, encoded, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
