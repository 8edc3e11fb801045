package stories

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/race"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// racing plans edits as nodes do, and takes every edit for a race. No two of its words are alike.
type racing struct {
	*sites
	*rand.Rand
	races    [mesh.Sites][]document.Race
	count    int
	author   text.Author // of its next edits
	isBehind bool        // its checks do not compare
}

func startRacing(seed uint64) *racing {
	r := &racing{Rand: rand.New(rand.NewPCG(seed, 14))}
	var lines string
	for range 5 {
		lines += r.newWords(6) + "\n"
	}
	r.sites = start(lines)
	r.Applied = func(site mesh.Site, before mesh.Vector, e *text.Edit, _ text.Change) {
		r.races[site] = append(r.races[site], document.Race{Site: e.Site, Base: e.Base, Before: before, Seen: e.Seen, Formats: true, Rewrites: true})
	}
	return r
}

func (r *racing) newWords(n int) string {
	words := make([]string, n)
	for i := range words {
		r.count++
		words[i] = fmt.Sprintf("w%03dx", r.count)
	}
	return strings.Join(words, " ")
}

var anyWord = regexp.MustCompile(`w\d+x`)

func (r *racing) anySite() mesh.Site { return mesh.Site(r.IntN(mesh.Sites)) }

func (r *racing) newEdit(site mesh.Site, base mesh.Vector) *text.Edit {
	r.count++
	return &text.Edit{Site: site, Author: r.author, Base: base, Seen: r.Docs[site].Version(), Key: uint64(r.count), ID: fmt.Sprint("w:", r.count)}
}

func (r *racing) plain(site mesh.Site, base mesh.Vector, patches ...text.Patch) {
	e, v := r.newEdit(site, base), stored.Live(r.Docs[site], base)
	p := sheet.NewPlan(stored.ReformattedUnder(r.Docs[site], base, patches).Over(v.Sheet()), e.ID, e.Key)
	rewrite.Apply(p, patches)
	v.EmitPlain(p, text.Editing, e)
	r.Add(e)
}

func (r *racing) operate(site mesh.Site, base mesh.Vector, request operation.Request) {
	e, v := r.newEdit(site, base), stored.At(r.Docs[site].Freeze(), base)
	p := v.Plan(e.ID, e.Key)
	request.At = func(string) (*sheet.Sheet, error) { return v.ForSlices(), nil }
	result, err := operation.Apply(p, request)
	if err != nil {
		panic(err)
	}
	v.Emit(p, result.Strength, e)
	r.Add(e)
}

// list has one site log what it finds, and reports whether that was anything.
func (r *racing) list(site mesh.Site) bool {
	base, check := r.Docs[site].Version(), race.NewCheck(r.Docs[site].Freeze())
	if r.isBehind {
		check.Hurry()
	}
	for _, raced := range r.races[site] {
		check.Add(raced)
	}
	if check.Fault != nil {
		panic(check.Fault)
	}
	for _, values := range check.Lists(base) {
		e := r.newEdit(site, base)
		e.Values = values
		r.Add(e)
		r.Sync()
	}
	return check.HasFound()
}

func (r *racing) listed(site mesh.Site) []read.Item {
	return slices.DeleteFunc(r.Open(site).ToCheck(), func(it read.Item) bool { return it.Kind != read.Formatting })
}

func (r *racing) confirmAll() {
	for _, it := range r.listed(0) {
		r.operate(0, r.Docs[0].Version(), operation.Request{Operations: []op{{Op: "confirm", ID: it.ID}}})
	}
	r.Sync()
}

// anyRange has up to so many whole words.
func (r *racing) anyRange(words string, most int) (from, to int) {
	all := anyWord.FindAllStringIndex(words, -1)
	first := r.IntN(len(all))
	return all[first][0], all[min(first+r.IntN(most), len(all)-1)][1]
}

// rewriteAnything gives what it did, and where the words ended. It notes each new word that takes the place of one.
func (r *racing) rewriteAnything(site mesh.Site, base mesh.Vector, heirs map[string]string) (how string, end int) {
	words := r.Docs[site].Slice(base, 0, 1<<20)
	from, to := r.anyRange(words, 10)
	if r.IntN(2) == 0 {
		from, to = strings.LastIndex(words[:from], "\n")+1, min(to+strings.Index(words[to:]+"\n", "\n")+1, len(words))
	} else if strings.HasPrefix(words[to:], " ") {
		to++
	}
	old, place := words[from:to], anyOf(r.Rand, 0, len(words)-1, len(words))
	reworded := func() string {
		word := anyOf(r.Rand, anyWord.FindAllString(old, -1)...)
		heirs[word] = r.newWords(1)
		return strings.Replace(old, word, heirs[word], 1)
	}
	inOrder := func(a, b operation.Patch) []operation.Patch {
		if b.At <= a.At {
			return []operation.Patch{b, a}
		}
		return []operation.Patch{a, b}
	}
	how = anyOf(r.Rand, "rewrite", "rewrite", "move", "copy", "delete", "type")
	if isAmid := from <= place && place <= to; isAmid && (how == "move" || how == "copy") || len(words) < 80 && how == "delete" {
		how = "type"
	}
	switch how {
	case "rewrite":
		r.plain(site, base, text.Patch{At: from, Delete: to - from, Insert: reworded()})
	case "move":
		p := inOrder(operation.Patch{At: from, Delete: to - from}, operation.Patch{At: place, Insert: old})
		r.plain(site, base, text.Patch{At: p[0].At, Delete: p[0].Delete, Insert: p[0].Insert}, text.Patch{At: p[1].At, Delete: p[1].Delete, Insert: p[1].Insert})
	case "copy":
		moved := operation.Patch{At: place, Copy: &operation.Copy{From: from, To: to}}
		r.operate(site, base, operation.Request{Patches: inOrder(operation.Patch{At: from, Delete: to - from}, moved)})
	case "delete":
		r.plain(site, base, text.Patch{At: from, Delete: min(to, len(words)-1) - from})
	case "type":
		r.plain(site, base, text.Patch{At: from, Insert: r.newWords(2) + " "})
	}
	return how, to
}

// One site formats some words or styles a line, while the others rewrite or move anything. Any one site's list must be enough.
func TestFormattingThatRacedIsKeptOrListed(t *testing.T) {
	var rounds, losses, listedLate, needless int
	for seed := range *racingSeeds {
		r := startRacing(seed)
		for round := range 4 {
			base, words, heirs := r.Docs[0].Version(), r.Text(0), map[string]string{}
			if !anyWord.MatchString(words) {
				break
			}
			from, to := r.anyRange(words, 4)
			size, isStyle := float64(20+round), r.IntN(3) == 0
			format, formatted := op{Op: "format", From: from, To: to, Set: look{"size": size}}, anyWord.FindAllString(words[from:to], -1)
			if isStyle {
				line := r.Sheet(0).ParagraphAt(from)
				format, formatted = op{Op: "paragraph", From: from, To: from, Set: look{"indent": size}}, anyWord.FindAllString(words[line.From:line.To], -1)
			}
			how, end := "", 0
			steps := []func(mesh.Site){
				func(site mesh.Site) { r.operate(site, base, operation.Request{Operations: []op{format}}) },
				func(site mesh.Site) { how, end = r.rewriteAnything(site, base, heirs) },
				func(site mesh.Site) { r.plain(site, base, text.Patch{At: to, Insert: " " + r.newWords(1)}) },
			}[:2+r.IntN(2)]
			for _, step := range r.Perm(len(steps)) {
				steps[step](r.anySite())
				r.Deliver(r.anySite(), r.anySite())
			}
			r.Sync()
			checker := r.anySite()
			r.Purge(r.Rand, checker, base)
			r.Restart(checker)
			hasListed := r.list(checker)
			if hasListed {
				listedLate++
			}

			s, now := r.Sheet(0), r.Text(0)
			var lack []string
			for _, word := range formatted {
				at := strings.Index(now, word)
				if heirs[word] != "" {
					at = strings.Index(now, heirs[word])
				}
				if want := fmt.Sprint(size); at >= 0 && s.LookAt(at).Get("size") != want && s.ParagraphAt(at).Props().Get("indent") != want {
					lack = append(lack, word)
				}
			}
			isLost := len(lack) > 0
			if isLost && isStyle { // Words that leave a line's end, or join another line, leave its style whoever has seen what.
				leavesEnd := how != "rewrite" && end == from+strings.Index(words[from:]+"\n", "\n")
				isLost = len(lack) == len(formatted) && !leavesEnd && !hasJoined(now, words, lack)
			}
			switch items := r.listed(0); {
			case isLost && len(items) == 0:
				t.Errorf("seed %d, round %d: after %v and %v, %v lack it, unlisted:\n%s\n%s", seed, round, format.Set, how, lack, words, now)
			case isLost:
				losses++
			case len(lack) == 0 && len(items) > 0 && how == "type":
				t.Errorf("seed %d, round %d: typing has listed %+v", seed, round, items)
			case len(lack) == 0 && len(items) > 0:
				needless++
			}

			r.confirmAll()
			if r.list(checker) || hasListed && r.list(r.anySite()) {
				t.Errorf("seed %d, round %d: it is listed again once it is confirmed", seed, round)
			}
			r.races = [mesh.Sites][]document.Race{}
			rounds++
		}
	}
	t.Logf("of %d rounds, %d lost some, %d were listed by a check, and %d were listed needlessly", rounds, losses, listedLate, needless)
	if listedLate < rounds/20 || needless > rounds/20 {
		t.Error("too few of the rounds raced, or too many were listed needlessly")
	}
}

var racingSeeds = flag.Uint64("races", 200, "how many seeds of formatting that races to run")

// hasJoined reports whether some words share their line with any that came from another.
func hasJoined(now, before string, words []string) bool {
	for line := range strings.Lines(now) {
		for _, other := range anyWord.FindAllString(line, -1) {
			if strings.Contains(line, words[0]) && strings.Contains(before, other) && !slices.Contains(words, other) {
				return true
			}
		}
	}
	return false
}

func isPlacedAt(item read.Item, at int) bool {
	return item.State == sheet.Unsure.String() && item.At != nil && *item.At == at
}

// The clipboard is from before the formatting, and the paste has seen everything.
func TestFormattingThatRacedWithACutIsListedOnceItsWordsArePasted(t *testing.T) {
	for seed := range uint64(100) {
		r := startRacing(seed)
		if seed%2 == 0 { // The lines get IDs.
			r.operate(0, r.Docs[0].Version(), operation.Request{Operations: []op{{Op: "paragraph", To: 179, Set: look{"align": "center"}}}})
			r.Sync()
		}
		base, words, line := r.Docs[0].Version(), r.Text(0), r.Sheet(0).ParagraphAt(r.IntN(140))
		from, to := line.From, anyOf(r.Rand, line.To+1, line.From+len("w001x w002x w003x "))
		format := op{Op: "format", From: from + 6, To: from + 11, Set: look{"bold": true}}
		if seed%4 == 1 && to > line.To {
			format = op{Op: "paragraph", From: from, To: from, Set: look{"align": "right"}}
		}
		r.operate(0, base, operation.Request{Operations: []op{format}})
		r.operate(1, base, operation.Request{Patches: []operation.Patch{{At: from, Delete: to - from, Cut: true}}})
		r.Sync()
		if r.list(r.anySite()); len(r.listed(0)) != 1 || r.listed(0)[0].State != sheet.Loose.String() {
			t.Errorf("seed %d: words that are gone should be one loose item: %+v", seed, r.listed(0))
		}
		clipboard := operation.SliceOf(stored.At(r.Docs[1].Freeze(), base).ForSlices(), "", from, to)
		r.operate(1, r.Docs[1].Version(), operation.Request{Patches: []operation.Patch{{At: r.Sheet(1).Len(), Slice: &clipboard}}})
		r.Sync()
		pasted := r.Sheet(0).Len() - (to - from)
		if items := r.listed(0); len(items) != 1 || !strings.Contains(items[0].Text, words[from+6:from+11]) || !isPlacedAt(items[0], pasted) {
			t.Errorf("seed %d: after the paste the items are %+v", seed, items)
		}
		if r.confirmAll(); len(r.listed(0)) > 0 {
			t.Errorf("seed %d: it cannot be confirmed", seed)
		}
	}
}

func TestFormattingThatRacedWithTheCutOfOneWordIsListedOnceThatIsPasted(t *testing.T) {
	for length, items := range map[int]int{len("w002x"): 1, len("w002x "): 1, len("w002"): 1} {
		r := startRacing(1)
		base, from := r.Docs[0].Version(), len("w001x ")
		format := op{Op: "format", From: from, To: from + 5, Set: look{"bold": true}}
		r.operate(0, base, operation.Request{Operations: []op{format}})
		r.operate(1, base, operation.Request{Patches: []operation.Patch{{At: from, Delete: length, Cut: true}}})
		r.Sync()
		r.list(r.anySite())
		clipboard := operation.SliceOf(stored.At(r.Docs[1].Freeze(), base).ForSlices(), "", from, from+length)
		paste := operation.Patch{At: r.Sheet(1).Len(), Slice: &clipboard}
		r.operate(1, r.Docs[1].Version(), operation.Request{Patches: []operation.Patch{paste}})
		if r.Sync(); len(r.listed(0)) != items {
			t.Errorf("after a paste of %d characters the items are %+v", length, r.listed(0))
		} else if item := r.listed(0)[0]; length >= len("w002x") && !isPlacedAt(item, r.Sheet(0).Len()-length) {
			t.Errorf("after a paste of %d characters the item is not on them: %+v", length, item)
		}
	}
}

// A busy document has hundreds of races a second. If each were read, the checks would never catch up.
func TestARaceOfEditsThatAreFarApartComparesNothing(t *testing.T) {
	r := startRacing(1)
	base, end := r.Docs[0].Version(), r.Sheet(0).Len()
	r.operate(0, base, operation.Request{Operations: []op{{Op: "format", From: 6, To: 11, Set: look{"bold": true}}}})
	r.operate(1, base, operation.Request{Patches: []operation.Patch{{At: end - 12, Delete: 6, Cut: true}}})
	r.Sync()
	for site, races := range r.races {
		check := race.NewCheck(r.Docs[site].Freeze())
		check.Add(races[len(races)-1])
		if leaves, compared := check.Work(); leaves > 1 || compared > 0 {
			t.Errorf("site %d reads %d leaves, and compares %d characters", site, leaves, compared)
		}
	}
}
