package redline

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"
)

func TestChangesAreWholeWordsAndPhrases(t *testing.T) {
	old := "1. Term 😀\nThe Buyer may terminate on thirty days' notice.\n\nNo change.\nGone.\n"
	new := "1. Term 😀\nThe Buyer must not terminate on sixty clear weeks' notice.\n\nNo change.\n"
	var got []string
	for _, c := range Compare(old, new, 3, time.Now().Add(time.Minute)) {
		got = append(got, fmt.Sprintf("%s[%s|%s]%s", c.Before, c.Deleted, c.Inserted, c.After))
	}
	if want := []string{"er [may|must not] te", "on [thirty days|sixty clear weeks]' n", "e.\n[Gone.\n|]"}; !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func FuzzChangesTurnOldIntoNew(f *testing.F) {
	f.Add("a b c\nd 😀 e\n", "a x c\nnew\nd e", uint32(1e9))
	f.Add("a b c\nd 😀 e\n", "a x c\nnew\nd e", uint32(0))
	f.Add("", "\ufffd", uint32(1e9))
	f.Add("same", "same", uint32(0))
	f.Fuzz(func(t *testing.T, old, new string, nanoseconds uint32) {
		if !utf8.ValidString(old) || !utf8.ValidString(new) {
			return
		}
		var built []rune
		runes, done := []rune(old), 0
		for _, c := range Compare(old, new, 2, time.Now().Add(time.Duration(nanoseconds))) {
			built, done = append(built, runes[done:c.At]...), c.At+utf8.RuneCountInString(c.Deleted)
			if len(built) != c.NewAt || string(runes[c.At:done]) != c.Deleted || c.Deleted == c.Inserted {
				t.Fatalf("change %+v", c)
			}
			built = append(built, []rune(c.Inserted)...)
		}
		if got := string(append(built, runes[done:]...)); got != new {
			t.Fatalf("got %q, want %q", got, new)
		}
	})
}

// FuzzScriptIsShortest compares with the table that a textbook would fill.
func FuzzScriptIsShortest(f *testing.F) {
	f.Add([]byte("abcabba"), []byte("cbabac"))
	f.Add([]byte("a"), []byte("bcbcb"))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		m := myers{effort: &effort{deadline: time.Now().Add(time.Hour)}}
		for _, c := range a[:min(len(a), 99)] {
			m.a = append(m.a, int32(c%4))
		}
		for _, c := range b[:min(len(b), 99)] {
			m.b = append(m.b, int32(c%4))
		}
		var common [100][100]int
		for i := range m.a {
			for j := range m.b {
				if common[i+1][j+1] = max(common[i][j+1], common[i+1][j]); m.a[i] == m.b[j] {
					common[i+1][j+1] = common[i][j] + 1
				}
			}
		}
		m.compare(span{0, len(m.a), 0, len(m.b)})
		kept := len(m.a)
		for _, s := range m.spans {
			kept -= s.oldEnd - s.oldStart
		}
		if want := common[len(m.a)][len(m.b)]; kept != want {
			t.Fatalf("kept %d tokens, not %d", kept, want)
		}
	})
}

func TestTextThatChangedAllOver(t *testing.T) {
	var old, new strings.Builder
	for i := range 3 * enough {
		fmt.Fprintf(&old, "clause %d may\n\n", i)
		fmt.Fprintf(&new, "clause %d shall\n\n", i)
	}
	changes := Compare(old.String(), new.String(), 0, time.Now().Add(time.Minute))
	if len(changes) != 3*enough || slices.ContainsFunc(changes, func(c Change) bool { return c.Deleted != "may" || c.Inserted != "shall" }) {
		t.Errorf("%d changes, the last %+v", len(changes), changes[len(changes)-1])
	}
}

// BenchmarkContract compares 3,000 clauses of 1 KB with the same after some words were replaced.
func BenchmarkContract(b *testing.B) {
	for _, edits := range []int{100, 3000, 30_000} {
		random := rand.New(rand.NewPCG(1, 2))
		words := make([]string, 3000*170)
		for i := range words {
			if words[i] = fmt.Sprintf("w%d ", random.IntN(9000)); i%170 == 169 {
				words[i] = ".\n\n"
			}
		}
		old := strings.Join(words, "")
		for range edits {
			words[random.IntN(3000)*170+random.IntN(169)] = "changed "
		}
		new := strings.Join(words, "")
		b.Run(fmt.Sprint(edits, " edits"), func(b *testing.B) {
			deleted := 0
			for b.Loop() {
				deleted = 0
				for _, c := range Compare(old, new, 60, time.Now().Add(1500*time.Millisecond)) {
					deleted += len(c.Deleted)
				}
			}
			b.ReportMetric(float64(deleted)/float64(edits), "deleted-B/edit")
		})
	}
}

// BenchmarkRepetition is the worst case of a search for one text within the other.
func BenchmarkRepetition(b *testing.B) {
	old, new := "c"+strings.Repeat("\n", 200_000)+"c", strings.Repeat("\n", 100_000)+"b"
	for b.Loop() {
		Compare(old, new, 60, time.Now().Add(100*time.Millisecond))
	}
}

func TestMemoryIsBoundedWhateverTheTexts(t *testing.T) {
	dots, lines := strings.Repeat(".", 8<<20), strings.Repeat("\n", 8<<20)
	var distinct strings.Builder
	for i := range 1 << 20 {
		fmt.Fprintln(&distinct, i)
	}
	for name, texts := range map[string][2]string{
		"from nothing":    {"", dots},
		"one long line":   {"a" + dots, dots + "b"},
		"many lines":      {"a" + lines, lines + "b"},
		"distinct tokens": {"a" + distinct.String(), distinct.String() + "b"},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		changes := Compare(texts[0], texts[1], 0, time.Now().Add(time.Minute))
		runtime.ReadMemStats(&after)
		if allocated := (after.TotalAlloc - before.TotalAlloc) >> 20; allocated > 100 {
			t.Errorf("%s: allocated %d MB", name, allocated)
		}
		if apply(texts[0], changes) != texts[1] {
			t.Errorf("%s: the changes do not give the new text", name)
		}
	}
}

func TestChangesAreBoundedInNumber(t *testing.T) {
	old, new := strings.Repeat("a,b\n\n", 120_000), strings.Repeat("c,d\n\n", 120_000)
	if changes := differences(old, new, span{0, len(old), 0, len(new)}, words, 1000, &effort{deadline: time.Now().Add(time.Minute)}); len(changes) > 1100 {
		t.Errorf("%d changes", len(changes))
	}
}

func TestSmallChangeInAHugeTextIsFoundExactly(t *testing.T) {
	lines := strings.Repeat("\n", 4<<20)
	changes := Compare(lines+"The Buyer may pay."+lines, lines+"The Buyer shall pay."+lines, 0, time.Now().Add(time.Minute))
	if len(changes) != 1 || changes[0].Deleted != "may" || changes[0].Inserted != "shall" {
		t.Errorf("got %.200v", changes)
	}
}

// apply is for ASCII.
func apply(old string, changes []Change) string {
	var built strings.Builder
	done := 0
	for _, c := range changes {
		built.WriteString(old[done:c.At] + c.Inserted)
		done = c.At + len(c.Deleted)
	}
	return built.String() + old[done:]
}

// BenchmarkWorkedOver has what a minute of the Day load leaves: many clauses touched, and a few rewritten beyond recognition.
func BenchmarkWorkedOver(b *testing.B) {
	old, new := workedOver(1, 3000)
	for b.Loop() {
		Compare(old, new, 40, time.Now().Add(time.Hour))
	}
}

func workedOver(seed uint64, clauses int) (old, new string) {
	random := rand.New(rand.NewPCG(seed, 0))
	vocabulary := strings.Fields("the Buyer shall pay, Seller naïve 30 days (Åsa) of notice; e\u0301 under_this Agreement 契約 \xff within any £5")
	var before, after strings.Builder
	for clause := range clauses {
		for range 150 {
			word := fmt.Sprint(vocabulary[random.IntN(len(vocabulary))], random.IntN(20), " ")
			before.WriteString(word)
			if random.IntN(1+clause/40) == 0 && clause%8 != 7 {
				word = strings.Repeat(vocabulary[random.IntN(len(vocabulary))]+" ", random.IntN(3))
			}
			after.WriteString(word)
		}
		before.WriteString("\n")
		after.WriteString("\n")
	}
	return before.String(), after.String()
}

// What CompareInSteps gives becomes an edit, and should not depend on the node that is asked. The checksum is that of release 0.5, in which a figure became one word.
func TestChangesAreThoseOfEarlierReleases(t *testing.T) {
	sum := sha256.New()
	for seed := range uint64(40) {
		old, new := workedOver(seed, 1+int(seed))
		for _, steps := range []int{100, 10_000, 300_000, 1 << 40} {
			fmt.Fprintln(sum, CompareInSteps(old, new[:len(new)/int(1+seed%3)], steps))
		}
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)[:8]); got != "8a475705476f8857" {
		t.Errorf("the changes have the checksum %s", got)
	}
}

func TestPlainLettersEndAWordAsDecodedOnesDo(t *testing.T) {
	for pair := range 1 << 16 {
		s := string([]byte{'a', byte(pair >> 8), byte(pair), 'z', ' '})
		if got, want := wordLength(s), strings.IndexFunc(s, endsWord); got != want {
			t.Fatalf("%q begins with a word of %d bytes, not %d", s, want, got)
		}
	}
}

func TestAFigureIsOneWord(t *testing.T) {
	changes := CompareInSteps("The cap is 1,500,000.50, less 2, 3 or 4.", "The cap is 1,750,000.50, less 2, 5 or 4.", 1e6)
	if len(changes) != 2 || changes[0].Deleted != "1,500,000.50" || changes[0].Inserted != "1,750,000.50" || changes[1].Deleted != "3" {
		t.Errorf("got %+v", changes)
	}
}
