package stories

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// startWith puts other words in the place of all, and may give their lines IDs.
func startWith(seed uint64, words string, hasIDs bool) *racing {
	r := startRacing(seed)
	r.plain(0, r.Docs[0].Version(), text.Patch{Delete: r.Sheet(0).Len(), Insert: words})
	if hasIDs {
		r.operate(0, r.Docs[0].Version(), operation.Request{Operations: []op{{Op: "paragraph", To: len(words) - 1, Set: look{"align": "center"}}}})
	}
	r.Sync()
	r.races = [mesh.Sites][]document.Race{}
	return r
}

func (r *racing) embolden(site mesh.Site, base mesh.Vector, from, to int) {
	r.operate(site, base, operation.Request{Operations: []op{{Op: "format", From: from, To: to, Set: look{"bold": true}}}})
}

// listAll goes on while a check has more than one edit can list.
func (r *racing) listAll(site mesh.Site) {
	for r.Sync(); r.list(site); {
	}
}

// One site formats any characters of a text of few different words. Another cuts any, may go on at that place, and may paste them.
func TestFormattingThatRacedWithAnyCutIsListed(t *testing.T) {
	var losses, unpasted, needless, apart int
	for seed := range 3 * *racingSeeds {
		dice, words := rand.New(rand.NewPCG(seed, 15)), ""
		for i := range 30 {
			words += anyOf(dice, "the", "Seller", "shall", "not", "pay", "any") + string("     \n"[i%6])
		}
		r := startWith(seed, words, seed%2 == 0)
		anyRange := func(near int) (from, to int) {
			from = max(1, near+r.IntN(20)-10)
			return from, min(len(words)-1, from+anyOf(r.Rand, 1, 3, 8, 20, 50))
		}
		base, near := r.Docs[0].Version(), r.IntN(len(words)-15)
		boldFrom, boldTo := anyRange(near)
		from, to := anyRange(near)
		clipboard := operation.SliceOf(stored.At(r.Docs[1].Freeze(), base).ForSlices(), "", from, to)
		r.embolden(0, base, boldFrom, boldTo)
		r.operate(1, base, operation.Request{Patches: []operation.Patch{{At: from, Delete: to - from, Cut: true}}})
		then := anyOf(r.Rand, text.Patch{}, text.Patch{}, text.Patch{At: from - 1, Delete: 1}, text.Patch{At: from, Insert: "Q"})
		if then != (text.Patch{}) {
			r.plain(1, r.Docs[1].Version(), then)
		}
		when := anyOf(r.Rand, "never", "at once", "before the check", "after the check")
		paste := func(now string) {
			if now == when {
				r.operate(1, r.Docs[1].Version(), operation.Request{Patches: []operation.Patch{{At: r.Sheet(1).Len(), Slice: &clipboard}}})
			}
			r.Sync()
		}
		paste("at once")
		paste("before the check")
		r.listAll(r.anySite())
		paste("after the check")

		items := r.listed(r.anySite())
		both := words[max(from, boldFrom):max(from, boldFrom, min(to, boldTo))]
		switch {
		case both == "" && then.Delete == 0:
			if apart++; len(items) > 0 && then.Insert == "" {
				t.Errorf("seed %d: a cut of other words has listed %+v", seed, items)
			}
		case strings.TrimSpace(both) == "":
		case when == "never":
			unpasted++
			needless += len(items)
		case len(items) == 0:
			t.Errorf("seed %d: %q was cut with %q, then %+v, pasted %s, and is not listed", seed, both, words[from:to], then, when)
		default:
			losses++
		}
		r.confirmAll()
		if len(r.listed(0)) > 0 {
			t.Errorf("seed %d: %+v cannot be confirmed", seed, r.listed(0))
		}
	}
	t.Logf("%d pastes were listed, %d cuts that were never pasted left %d items, and %d were of other words", losses, unpasted, needless, apart)
	if losses == 0 || needless > 2*unpasted {
		t.Error("nothing raced, or too much was listed")
	}
}

// The editor sends the keys of a round trip as one edit.
func TestACutIsFollowedThoughItsPatchHasABackspaceToo(t *testing.T) {
	const words = "Notice is given, by post or by hand to the Buyer\n"
	for _, cut := range []string{" by post or", "n, by post or"} {
		r := startWith(1, words, false)
		base, from := r.Docs[0].Version(), strings.Index(words, cut)
		r.embolden(0, base, 0, len(words)-1)
		r.plain(1, base, text.Patch{At: from - 1, Delete: len(cut) + 1})
		r.listAll(2)
		r.plain(1, r.Docs[1].Version(), text.Patch{Insert: cut})
		if r.Sync(); len(r.listed(0)) != 1 {
			t.Errorf("after a paste of %q the items are %+v", cut, r.listed(0))
		}
	}
}

func TestARunOfBackspacesInWordsThatAreBeingFormattedIsOneItem(t *testing.T) {
	for seed := range uint64(12) {
		r := startWith(seed, "the Seller shall pay the Buyer any sum\nthe Buyer shall not pay the Seller any sum\n", seed%2 == 0)
		r.embolden(0, r.Docs[0].Version(), 4, 30)
		for at := 29; at > 6; at-- {
			r.plain(1, r.Docs[1].Version(), text.Patch{At: at, Delete: 1})
		}
		r.listAll(mesh.Site(seed % mesh.Sites))
		if items := r.listed(0); len(items) != 1 || items[0].Text != "the Sel any sum" {
			t.Errorf("seed %d: the items are %+v", seed, items)
		}
	}
}

// Only one line comes back, so each must be followed.
func TestEveryLineOfALongCutIsFollowed(t *testing.T) {
	for _, count := range []int{30, read.MostSought + 30} {
		var lines []string
		for r := startRacing(0); len(lines) < count; {
			lines = append(lines, r.newWords(2))
		}
		words, last := strings.Join(lines, "\n")+"\n", lines[count-1]
		r := startWith(1, words, false)
		base := r.Docs[0].Version()
		r.embolden(0, base, 0, len(words)-1)
		r.plain(1, base, text.Patch{Delete: len(words)})
		r.listAll(2)
		r.plain(1, r.Docs[1].Version(), text.Patch{Insert: last})
		r.Sync()
		if !slices.ContainsFunc(r.listed(0), func(it read.Item) bool { return it.Text == last }) {
			t.Errorf("the last of %d lines is not listed", count)
		}
	}
}

// One request cuts some words and deletes others beside them, up to their whole line. Only the cut ones are pasted.
func TestACutIsListedThoughItsRequestDeletesWordsBesideIt(t *testing.T) {
	const words, cut = "Notice is given by registered post or courier\nRent is due\n", "registered post"
	for seed := range uint64(40) {
		r := startWith(seed, words, seed%2 == 0)
		base, from := r.Docs[0].Version(), strings.Index(words, cut)
		to := from + len(cut)
		start, end := anyOf(r.Rand, 0, from-len("by "), from), anyOf(r.Rand, to+len(" or"), strings.Index(words, "Rent"))
		clipboard := operation.SliceOf(stored.At(r.Docs[1].Freeze(), base).ForSlices(), "", from, to)
		r.embolden(0, base, from, to)
		r.operate(1, base, operation.Request{Patches: []operation.Patch{{At: start, Delete: end - start, Cut: true}}})
		r.listAll(r.anySite())
		r.operate(1, r.Docs[1].Version(), operation.Request{Patches: []operation.Patch{{At: r.Sheet(1).Len(), Slice: &clipboard}}})
		if r.Sync(); len(r.listed(0)) != 1 {
			t.Errorf("seed %d: after %q was deleted the items are %+v", seed, words[start:end], r.listed(0))
		}
	}
}

// New words look like the first that they replace, and the stretch's other words keep their formatting.
func TestFormattingThatARewriteCarriesOnlyInPartIsListed(t *testing.T) {
	const words = "Pay within thirty days of notice\n"
	for insert, items := range map[string]int{"Pay after forty days of notice": 1, "Pay days of notice": 1, "Pay within forty days of notice": 0} {
		r := startWith(1, words, false)
		base := r.Docs[0].Version()
		r.embolden(0, base, strings.Index(words, "thirty"), strings.Index(words, " of"))
		r.Sync()
		r.plain(1, base, text.Patch{Delete: len(words) - 1, Insert: insert})
		if r.listAll(2); len(r.listed(0)) != items {
			t.Errorf("after %q the items are %+v", insert, r.listed(0))
		}
	}
}
