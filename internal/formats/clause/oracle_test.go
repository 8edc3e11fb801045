package clause

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

var seeds = flag.Uint64("seeds", 6, "how many random histories to check against the oracle")

// An oracle answers questions in the plainest way, from the whole text.
type oracle []rune

func folded(chars []rune) []rune {
	chars = slices.Clone(chars)
	for i, r := range chars {
		if lower := unicode.ToLower(unicode.ToUpper(r)); utf8.RuneLen(lower) == utf8.RuneLen(r) {
			chars[i] = lower
		}
	}
	return chars
}

func (o oracle) slice(from, to int) string { return string(o[max(0, from):min(to, len(o))]) }

var plainForms = map[rune]rune{'’': '\'', '‘': '\'', '“': '"', '”': '"', '\u00a0': ' ', '\u2009': ' ', '\r': '\n', '\v': '\n'}

// plainly gives characters in their plain forms, and the offset of each and of their end.
func plainly(chars []rune) (plain []rune, offsets []int) {
	for i, r := range chars {
		if i == 0 || chars[i-1] != '\r' || r != '\n' {
			plain, offsets = append(plain, cmp.Or(plainForms[r], r)), append(offsets, i)
		}
	}
	return plain, append(offsets, len(chars))
}

const invisibles = "\u00ad\u200b"

// occurrences is for a quotation if they may overlap, and otherwise for a search, which passes over what is invisible.
func occurrences(chars, words []rune, overlapping bool, from, to int) (found []Match) {
	chars, offsets := plainly(chars[from:max(from, to)])
	words, _ = plainly(words)
	ends, isInvisible := slices.Clone(offsets[1:]), func(r rune) bool { return strings.ContainsRune(invisibles, r) }
	if visible := slices.DeleteFunc(slices.Clone(words), isInvisible); !overlapping && len(visible) > 0 {
		kept := 0
		for i, r := range chars {
			if !isInvisible(r) {
				chars[kept], offsets[kept], ends[kept] = r, offsets[i], ends[i]
				kept++
			}
		}
		chars, words = chars[:kept], visible
	}
	for i := 0; i+len(words) <= len(chars); i++ {
		if slices.Equal(chars[i:i+len(words)], words) {
			found = append(found, Match{From: from + offsets[i], To: from + ends[i+len(words)-1]})
			if !overlapping {
				i += len(words) - 1
			}
		}
	}
	return found
}

var (
	marked   = regexp.MustCompile(`^(#{1,6})\p{Zs}`)
	numbered = regexp.MustCompile(`^[ \t]*(\d+\.|\d+(?:\.\d+)+\.?)\p{Zs}`)
	contents = regexp.MustCompile(`\t\d+[\r\n]*$`)
)

func (o oracle) headings() (all []Heading) {
	var ranks []int
	offset, underMarks := 0, 0
	for line := range strings.Lines(string(o)) {
		rank, title := 0, ""
		if m := marked.FindStringSubmatch(line); m != nil {
			rank, title, underMarks = len(m[1]), line[len(m[0]):], len(m[1])
		} else if m := numbered.FindStringSubmatch(line); m != nil && !contents.MatchString(line) {
			rank, title = underMarks+len(strings.Split(strings.TrimSuffix(m[1], "."), ".")), strings.TrimLeft(line, " \t")
		}
		if rank > 0 {
			h := Heading{Level: 1, Title: strings.TrimSpace(oracle(title).slice(0, maxTitle)), From: offset, To: len(o)}
			for i := range all {
				if all[i].To == len(o) && ranks[i] >= rank {
					all[i].To = offset
				} else if all[i].To == len(o) {
					h.Level++
				}
			}
			all, ranks = append(all, h), append(ranks, rank)
		}
		offset += utf8.RuneCountInString(line)
	}
	return all
}

func (o oracle) answer(q Question) (a Answer) {
	from, to := min(q.From, len(o)), min(q.To, len(o))
	switch {
	case q.Outline != nil:
		for _, h := range o.headings() {
			if h.From < from || h.From >= to || h.Level > q.Outline.Depth {
				continue
			}
			if len(a.Outline.Headings) == q.Outline.Limit {
				a.Outline.Next = h.From
				break
			}
			a.Outline.Headings = append(a.Outline.Headings, h)
		}
	case q.Search != nil:
		a.Found = o.search(*q.Search, from, to)
	default:
		words := []rune(q.Quotation)
		all := occurrences(o, words, true, from, to)
		for _, m := range all[:min(len(all), shownMatches)] {
			if found := o.slice(m.From, m.To); len(all) > 1 {
				m.Before, m.Text, m.After = o.slice(max(from, m.From-shownContext), m.From), oracle(found).slice(0, maxTitle), o.slice(m.To, min(to, m.To+shownContext))
			} else if found != q.Quotation {
				m.Text = found
			}
			a.Places = append(a.Places, m)
		}
	}
	return a
}

func (o oracle) search(q SearchQuery, from, to int) (found Found) {
	chars, words := []rune(o), []rune(q.Words)
	if !q.MatchCase {
		chars, words = folded(chars), folded(words)
	}
	all, headings := occurrences(chars, words, false, from, to), o.headings()
	found.Total = len(all)
	if len(all) > q.Limit {
		found.Next, all = all[q.Limit].From, all[:q.Limit]
	}
	for _, place := range all {
		at, end := place.From, place.To
		m := Match{From: at, To: end, Before: o.slice(at-q.Context, at), Text: o.slice(at, end), After: o.slice(end, end+q.Context)}
		for _, h := range headings {
			if h.From <= at {
				m.Heading = h.Title
			}
		}
		found.Matches = append(found.Matches, m)
	}
	return found
}

var fragments = []string{"a", "A", "b", "aa", "aaaaaaaa", " ", "ab", "Zoë ", "ZOË", "οδος", "ΟΔΟΣ", "İ", "\u212a", "k", "😀", "条款",
	"shall ", "The Buyer shall pay ", "1", ".", "#"}

// forms are each other's look-alikes. Those with "\r" are last, since a leaf that has one is never passed over.
var forms = []string{"'", "’", "‘", `"`, "“", "”", "\u00a0", "\u2009", "\v", "\n", "\r", "\r\n"}

var lineStarts = []string{"\n", "\n# ", "\n## ", "\n7. ", "\n \t1.2 ", "\n1.2.3. ", "\n8.\u00a0", "\n#\u00a0"}

type random struct {
	*rand.Rand
	returnEvery int // how rare "\r" is
}

func (r random) pick(choices ...int) int { return choices[r.IntN(len(choices))] }

func (r random) words(n, lineEvery int) (s string) {
	for range n {
		if r.IntN(lineEvery) == 0 {
			s += lineStarts[r.IntN(len(lineStarts))]
		}
		s += fragments[r.IntN(len(fragments))]
		if r.IntN(4) == 0 {
			s += forms[r.IntN(len(forms)-2)]
		}
		if r.IntN(r.returnEvery) == 0 {
			s += forms[len(forms)-1-r.IntN(2)]
		}
		if r.IntN(r.returnEvery) == 0 { // A leaf that has one of these is never passed over either.
			s += string([]rune(invisibles)[r.IntN(2)])
		}
	}
	return s
}

func (r random) question(o oracle) Question {
	q := Question{To: 1 << 40}
	if r.IntN(2) == 0 {
		q.From = r.IntN(len(o) + 2)
		q.To = q.From + r.IntN(r.pick(10, 1000, len(o)+1))
	}
	at := r.IntN(len(o))
	if r.IntN(2) == 0 {
		at = min(len(o)-1, max(0, q.From+r.IntN(5)-2))
	}
	words := o.slice(at, at+r.pick(1, 2, 5, 9, 14, 30, 300, 3000))
	if r.IntN(5) == 0 {
		words = r.words(1+r.IntN(4), 50)
	}
	if plain, _ := plainly([]rune(words)); r.IntN(2) == 0 {
		words = string(plain)
	}
	switch r.IntN(5) {
	case 0:
		q.Outline = &OutlineQuery{Depth: r.pick(1, 2, 100), Limit: r.pick(1, 7, 10_000)}
	case 1, 2:
		q.Quotation = words
	default:
		if r.IntN(2) == 0 {
			words = strings.ToUpper(words)
		}
		q.Search = &SearchQuery{Words: words, MatchCase: r.IntN(3) == 0, Limit: r.pick(1, 10, 200), Context: r.pick(0, 3, 60)}
	}
	return q
}

// Three sites edit on old bases, and questions are put about any version, between the edits.
func TestAgreesWithOracle(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := random{rand.New(rand.NewPCG(seed, 0)), []int{3, 500}[seed%2]}
			lineEvery := []int{5, 100, 3000}[seed%3]
			v := written(r.words(3000, lineEvery))
			d, versions := v.doc, []mesh.Vector{v.at}
			recent := func() mesh.Vector { return versions[len(versions)-1-r.IntN(min(len(versions), r.pick(1, 20, 1000)))] }
			cursor := 0
			for i := range 2000 {
				base := recent()
				length := d.Len(base)
				if r.IntN(4) == 0 {
					cursor = r.IntN(length + 1)
				}
				cursor = min(cursor+1, length)
				patch := text.Patch{At: cursor, Delete: min(length-cursor, r.pick(0, 0, 1, 9)), Insert: r.words(r.pick(0, 1, 1, 3), lineEvery)}
				d.Apply(&text.Edit{Site: mesh.Site(r.IntN(mesh.Sites)), Base: base, Seen: d.Version(), Key: r.Uint64(), Patches: []text.Patch{patch}})
				versions = append(versions, d.Version())
				if i%500 == 499 {
					versions = versions[len(versions)/3:]
					d.Settle(versions[0])
				}
				d.Tidy()
				if i%8 != 0 {
					continue
				}
				v.at = recent()
				o := oracle(d.Slice(v.at, 0, 1<<30))
				q := r.question(o)
				if got, want := v.ask(q), o.answer(q); !reflect.DeepEqual(got, want) {
					t.Fatalf("at %v, %+v %+v %+v:\n got %.900s\nwant %.900s", v.at, q, q.Search, q.Outline, fmt.Sprintf("%+v", got), fmt.Sprintf("%+v", want))
				}
			}
		})
	}
}

func FuzzAgainstOracle(f *testing.F) {
	f.Add(sample, "e", uint16(3), uint16(90))
	f.Add("aaa", "aa", uint16(0), uint16(9))
	f.Add(strings.Repeat("é😀a", 900)+"needle"+strings.Repeat("€", 700), "needle", uint16(1025), uint16(9000))
	f.Fuzz(func(t *testing.T, s, words string, a, b uint16) {
		if strings.ContainsAny(s+words, "‚‛ʼ„‟\u0085\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u200a\u2028\u2029\u202f\u205f\u3000") {
			return // The oracle knows only the commoner forms.
		}
		if words == "" || !utf8.ValidString(s) || !utf8.ValidString(words) {
			return
		}
		for _, q := range []Question{
			{Quotation: words},
			{Search: &SearchQuery{Words: words, Limit: 2, Context: 3}},
			{Search: &SearchQuery{Words: words, MatchCase: true, Limit: 9}},
		} {
			q.From, q.To = int(min(a, b)), int(max(a, b))
			if got, want := written(s).ask(q), oracle(s).answer(q); !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v\nwant %+v", got, want)
			}
		}
	})
}
