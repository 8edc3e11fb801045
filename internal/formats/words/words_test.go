package words

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/prose"
)

func listed(text Text) (all []string) {
	for w := range In(text) {
		all = append(all, fmt.Sprintf("%s@%d-%d", w.Folded, w.From, w.To))
	}
	return all
}

func TestWords(t *testing.T) {
	for text, want := range map[string]string{
		"Non-compete, 30 days.": "non@0-3 compete@4-11 30@13-15 days@16-20",
		"STRAßE ΟΔΟΣ οδος":      "strasse@0-6 οδοσ@7-11 οδοσ@12-16",
		"cafe\u0301 CAFÉ":       "café@0-5 café@6-10",
		"ﬁne Ｆｅｅ１ 𝐀ct":          "fine@0-3 fee1@4-8 act@9-12",
		"契約abcです":               "契@0-1 約@1-2 abc@2-5 で@5-6 す@6-7",
		"ｶﾞカ\u3099ガ":            "ガ@0-2 ガ@2-4 ガ@4-5",
		"अनुबंध 계약서😀عقد":        "अनुबंध@0-6 계약서@7-10 عقد@11-14",
		"Acme™ a_b":             "acme@0-4 a@6-7 b@8-9",
		" .\n":                  "",
	} {
		if got := strings.Join(listed(Whole(text)), " "); got != want {
			t.Errorf("%q has %s, not %s", text, got, want)
		}
		singly := func(yield func([]byte) bool) {
			for _, r := range text {
				yield([]byte(string(r)))
			}
		}
		if got := strings.Join(listed(singly), " "); got != want {
			t.Errorf("a character at a time, %q has %s", text, got)
		}
	}
}

func TestASearchFindsWhatAReaderSees(t *testing.T) {
	for _, c := range []struct{ text, finds, misses string }{
		{"The cur\u00adrent indem\u200bni\u2060ty", "current indemnity cur\u00adrent", "rent indem"},
		{"The cap is 7,000, or 000 000.", "7,000 cap", "7,000,000 cap,is,or"},
		{"ユーザーIDとサーバー2台", "ユーザー ID 2台 ｻｰﾊﾞｰ", "ユーザ台 ハ"},
		{"㈱山田, 100㎡, № 5, 葛\U000e0100飾区", "(株)山田 100m2 No 葛飾区", "田山"},
		{"ผู้เช่าต้องชำระค่าเช่า", "ค่าเช่า ชำระ", "ค่าปรับ"},
		{"Acme™ and don´t", "acme don", "acmetm"},
	} {
		for _, q := range strings.Fields(c.finds + " " + c.misses) {
			query, _ := Parse(q)
			if _, _, found := query.Find(Whole(c.text)); found != slices.Contains(strings.Fields(c.finds), q) {
				t.Errorf("%q finds %q: %t", q, c.text, found)
			}
		}
	}
}

func TestBadQueriesAreRefused(t *testing.T) {
	for _, q := range []string{"", " ", `""`, "?!", "rent\xff", strings.Repeat("a ", MostQueryBytes)} {
		if _, err := Parse(q); !problem.Has(err, problem.BadRequest) {
			t.Errorf("%.20q gets %v", q, err)
		}
	}
}

// With three one-letter words, phrases overlap and repeat themselves.
func TestFindAgreesWithLookingForSubstrings(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		some := func(most int, letters string) string {
			all := make([]string, 1+r.IntN(most))
			for i := range all {
				all[i] = string(letters[r.IntN(len(letters))])
			}
			return strings.Join(all, " ")
		}
		text, phrases := some(40, "aabbcx"), []string{some(4, "abc"), some(3, "abc"), some(1, "abcd")}
		q, _ := Parse(fmt.Sprintf(`"%s" %[3]s “%[2]s`, phrases[0], phrases[1], phrases[2]))
		from, to, found := q.Find(Whole(text))
		want := !slices.ContainsFunc(phrases, func(p string) bool { return !strings.Contains(text, p) })
		if found != want || found && (!slices.Contains(phrases, text[from:to]) || from != strings.Index(text, text[from:to])) {
			t.Fatalf("seed %d: %q in %q gives %d-%d, %t", seed, phrases, text, from, to, found)
		}
	}
}

func BenchmarkIn(b *testing.B) {
	text := []byte(prose.New(1).Contract(1 << 20))
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		for range In(slices.Values([][]byte{text})) {
		}
	}
}
