package text

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// rivalry is a document with one sentence, which several authors edit at one site.
type rivalry struct{ *Doc }

var firstVersion = mesh.Vector{1}

func newRivalry(sentence string) rivalry {
	d := New()
	write(d, Patch{Insert: sentence})
	return rivalry{d}
}

func (r rivalry) edit(author string, base mesh.Vector, p Patch, settles *Settlement) {
	n := r.Version().Sum()
	r.Apply(&Edit{Base: base, Seen: r.Version(), Key: n, ID: fmt.Sprint(author, ":", n), Author: Author{Name: author}, Patches: []Patch{p}, Settles: settles})
}

func (r *rivalry) purgeAndRestart() {
	r.Settle(r.Version())
	tidyAll(r.Doc)
	r.Doc = must(Decode(r.Freeze().Encode()))
}

func (r rivalry) conflicts() []Conflict { return slices.Collect(r.Freeze().Conflicts(r.Version(), 0)) }

func (r rivalry) want(t *testing.T, want string) {
	t.Helper()
	var got []string
	for _, c := range r.conflicts() {
		var rivals []string
		for _, rival := range c.Rivals {
			rivals = append(rivals, fmt.Sprintf("{%s %s %s %s}", rival.ID, rival.Author, rival.Text, rival.Deleted))
		}
		got = append(got, fmt.Sprintf("%q was %q %v", r.Slice(r.Version(), c.From, c.To), c.Original, rivals))
	}
	if strings.Join(got, "; ") != want {
		t.Errorf("the conflicts are %s\nwant %s", strings.Join(got, "; "), want)
	}
}

// A site whose checkpoint had applied Ann's edit in version 0.1 has no record of its patches.
func TestAConvertedEditIsInNoConflict(t *testing.T) {
	r := newRivalry("within 30 days")
	r.Apply(&Edit{Base: firstVersion, Seen: firstVersion, Key: 7, Author: Author{Name: "ann"}, Patches: []Patch{{7, 2, "60"}}, Converted: true})
	r.edit("bob", firstVersion, Patch{7, 2, "45"}, nil)
	r.want(t, "")
}

func TestWhichPatchesConflict(t *testing.T) {
	for _, c := range []struct {
		ann, bob Patch
		want     string
	}{
		{Patch{7, 2, "60"}, Patch{7, 2, "45"}, `"6045" was "30" [{ann:1 ann 60 30} {bob:2 bob 45 30}]`},
		{Patch{7, 0, "a "}, Patch{7, 0, "b "}, `"a b " was "" [{ann:1 ann a  } {bob:2 bob b  }]`},
		{Patch{7, 7, ""}, Patch{10, 0, "working "}, `"working " was "30 days" [{ann:1 ann  30 days} {bob:2 bob working  }]`},
		{Patch{7, 3, ""}, Patch{9, 5, ""}, `"" was "30 days" [{ann:1 ann  30 } {bob:2 bob   days}]`},
		{Patch{7, 2, "60"}, Patch{9, 5, "h"}, `"60h" was "30 days" [{ann:1 ann 60 30} {bob:2 bob h  days}]`},
		{Patch{7, 2, "60"}, Patch{10, 4, "weeks"}, ``},
	} {
		r := newRivalry("within 30 days.")
		r.edit("ann", firstVersion, c.ann, nil)
		r.edit("bob", firstVersion, c.bob, nil)
		r.want(t, c.want)
		r.purgeAndRestart()
		r.want(t, c.want)
	}
}

func TestARivalThatTheSettlerHadNotSeenOpensTheConflictAgain(t *testing.T) {
	r := newRivalry("within 30 days.")
	r.edit("ann", firstVersion, Patch{7, 2, "60"}, nil)
	r.edit("bob", firstVersion, Patch{7, 2, "45"}, nil)
	c, listedAt := r.conflicts()[0], r.Version()
	r.edit("cat", listedAt, Patch{c.From, c.To - c.From, "50"}, &Settlement{c.ID, c.From, c.To})
	r.want(t, "")
	if !r.SettledSince(listedAt, c.From, c.To) {
		t.Error("a second settler would not be refused")
	}
	r.edit("cat", firstVersion, Patch{7, 7, "a year"}, nil)
	r.purgeAndRestart()
	r.want(t, `"50a year" was "30 days … 6045" [{cat:3 cat 50 6045} {cat:4 cat a year 30 days}]`)
	if r.conflicts()[0].ID != c.ID {
		t.Error("it has another ID")
	}
}

func TestConflictsThatComeToTouchAnswerToBothIDs(t *testing.T) {
	r := newRivalry("a b")
	for _, author := range []string{"ann", "bob"} {
		r.edit(author, firstVersion, Patch{0, 1, "x"}, nil)
		r.edit(author, firstVersion, Patch{2, 1, "y"}, nil)
	}
	apart := r.conflicts()
	r.edit("cat", r.Version(), Patch{2, 1, ""}, nil)
	r.purgeAndRestart()
	for _, c := range apart {
		if joined, _ := r.Freeze().FindConflict(r.Version(), c.ID); len(apart) != 2 || joined.To != 4 || len(joined.Rivals) != 4 {
			t.Errorf("%+v has become %+v", c, joined)
		}
	}
}

func TestAConflictStopsGrowingHoweverManyRivalsItHas(t *testing.T) {
	r := newRivalry(strings.Repeat("word ", 100))
	var sizes []int
	for range 40 {
		base := r.Version()
		for i := range 100 {
			r.edit(fmt.Sprint("agent", i), base, Patch{5 * i, 5, fmt.Sprintf("%04d ", r.Version().Sum())}, nil)
		}
		words := r.Slice(base, 0, 500)
		r.purgeAndRestart()
		c := r.conflicts()
		if len(c) != 1 || len(c[0].Rivals) != MaxRivals || len(sizes) < maxBases && !strings.Contains(c[0].Original, words) {
			t.Fatalf("after %d rounds the conflicts are %+v", len(sizes), c)
		}
		sizes = append(sizes, r.Weight())
	}
	if sizes[39] > sizes[20]*11/10 {
		t.Errorf("the document's weight went %v", sizes)
	}
}

// busyDocument has some hundreds of conflicts, with rivals both in the window and before it.
func busyDocument(afterEach func(d *Doc, i int)) *Doc {
	l := load{clauses: 300, perSecond: 50, writers: 550, window: 4000, edits: 8000}
	d, t := New(), trail{}
	for i, e := range l.generate() {
		d.Apply(e)
		if t.follow(d, l.window) {
			d.Tidy()
		}
		afterEach(d, i)
	}
	return d
}

func TestALongListAgreesWithFindingEachConflict(t *testing.T) {
	t.Parallel()
	f := must(Decode(busyDocument(func(*Doc, int) {}).Freeze().Encode())).Freeze()
	listed := slices.Collect(f.Conflicts(f.Version(), 0))
	if len(listed) < 300 {
		t.Fatalf("only %d conflicts, which one pass would read", len(listed))
	}
	for i, c := range listed {
		found, _ := f.FindConflict(f.Version(), c.ID)
		if !reflect.DeepEqual(found, c) || i > 0 && c.From <= listed[i-1].To {
			t.Fatalf("conflict %d is listed as %+v, and found as %+v", i, c, found)
		}
	}
}

func TestACopyThatIgnoresConflictsHasTheSameText(t *testing.T) {
	t.Parallel()
	whole := busyDocument(func(*Doc, int) {})
	light := busyDocument(func(d *Doc, i int) {
		if i == 6000 {
			d.IgnoreConflicts()
		}
	})
	f := must(Decode(light.Freeze().Encode())).Freeze()
	for _, v := range []mesh.Vector{whole.Watermark(), whole.Version()} {
		if f.Text(v, 0, 1<<30) != whole.Slice(v, 0, 1<<30) || len(slices.Collect(f.Conflicts(v, 0))) > 0 {
			t.Errorf("at %v it has another text, or conflicts", v)
		}
	}
	if light.Weight() > whole.Weight()*3/4 {
		t.Errorf("it weighs %d, against %d", light.Weight(), whole.Weight())
	}
}

// Ann has two edits in flight, and Bob has seen only the one that deletes the other's neighbours.
func TestAnInsertBetweenDeletedNeighboursMeetsOneAtThatPlace(t *testing.T) {
	cleared := mesh.Vector{2}
	late := func(author string, site mesh.Site, base mesh.Vector, p Patch) *Edit {
		return &Edit{Site: site, Base: base, Seen: base, Key: 10 + uint64(site), ID: author, Author: Author{Name: author}, Patches: []Patch{p}}
	}
	for _, annIsFirst := range []bool{true, false} {
		r := newRivalry("Pay within [] days.")
		r.edit("ann", firstVersion, Patch{At: 11, Delete: 2}, nil)
		ann, bob := late("ann", 1, firstVersion, Patch{At: 12, Insert: "45"}), late("bob", 2, cleared, Patch{At: 11, Insert: "60"})
		if annIsFirst {
			r.Apply(ann)
			r.Settle(cleared) // The brackets are gone before Bob's edit comes.
			tidyAll(r.Doc)
			r.Apply(bob)
		} else {
			r.Apply(bob)
			r.Apply(ann)
		}
		r.purgeAndRestart()
		r.want(t, `"6045" was "" [{ann ann 45 } {bob bob 60 }]`)
	}
}

func TestEditsThatWereLoggedBeforeCoveringKeepTheirRivals(t *testing.T) {
	var log editLog
	edits := []Edit{
		{Base: firstVersion, Author: Author{Name: "ann"}, Patches: []Patch{{At: 11, Delete: 2}}},
		{Base: firstVersion, Author: Author{Name: "ann"}, Patches: []Patch{{At: 12, Insert: "45"}}},
		{Base: mesh.Vector{2}, Author: Author{Name: "bob"}, Patches: []Patch{{At: 11, Insert: "60"}}},
	}
	for i, e := range edits {
		e.Key, e.OfFormat8 = uint64(i+10), true
		log.append(&e, mesh.Vector{uint64(i + 1)})
	}
	r := newRivalry("Pay within [] days.")
	if err := log.replay(r.Doc); err != nil {
		t.Fatal(err)
	}
	r.want(t, "")
}

// allocatedBy measures work without a clock: each of the quadratic steps here also copied what it read.
func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestPurgingAConflictOfManyPatchesTakesLinearWork(t *testing.T) {
	const patches, width = 20_000, 60
	for _, laterRivals := range []int{0, MaxRivals + 1} {
		r := newRivalry(strings.Repeat("Buyer pays. ", patches*width/12))
		many := make([]Patch, patches)
		for i := range many {
			many[i] = Patch{At: i * width, Delete: width}
		}
		r.Apply(&Edit{Base: firstVersion, Key: 1000, Author: Author{Name: "agent"}, Patches: many})
		r.edit("ann", firstVersion, Patch{Delete: patches * width}, nil)
		for i := range laterRivals {
			r.edit("bob", firstVersion, Patch{At: patches*width - 5 - i, Insert: "x"}, nil)
		}
		want := r.conflicts()
		r.Settle(r.Version())
		allocated := allocatedBy(func() {
			for r.Tidy() {
				r.Freeze().Release()
			}
		})
		if allocated > 100*patches*width || !reflect.DeepEqual(r.conflicts(), want) {
			t.Errorf("with %d later rivals, purging allocated %d MB, or changed the conflict", laterRivals, allocated>>20)
		}
	}
}

func TestManyPatchesInDeletedWordsFindTheOneThatCoversThem(t *testing.T) {
	const patches = 50_000 // If each searched all that lies before it, this would take minutes.
	r := newRivalry(strings.Repeat("word ", patches))
	r.edit("ann", firstVersion, Patch{Delete: 5 * patches}, nil)
	r.edit("bob", r.Version(), Patch{Insert: "none"}, nil)
	many := make([]Patch, patches-1)
	for i := range many {
		many[i] = Patch{At: 5*i + 2, Insert: "x"}
	}
	r.Apply(&Edit{Base: firstVersion, Key: 1000, Author: Author{Name: "ann"}, Patches: many})
	if got := r.conflicts(); len(got) != 1 || got[0].To != len("none")+len(many) || len(got[0].Rivals[1].Text) < len(many) {
		t.Errorf("there are %d conflicts, or the one lacks some patches", len(got))
	}
}

func TestTheOriginalOfManyPiecesHasThemAll(t *testing.T) {
	var set rivalSet
	for i := range 200_000 { // Comparing each with every other would take minutes.
		set.quotes = append(set.quotes, quote{firstVersion, 10 * i, fmt.Sprintf("w%06d", i/2)})
	}
	if pieces := strings.Count(set.original(), "w"); pieces != 100_000 {
		t.Errorf("it has %d pieces", pieces)
	}
}

func TestAConflictSaysIfItsWordsAreCut(t *testing.T) {
	const most = MaxQuotedDeletion
	long := strings.Repeat("é", most+1)
	for p, cut := range map[Patch]bool{
		{Delete: 100, Insert: "short"}: false, {Delete: most / 2}: false,
		{Delete: most/2 + 1}: true, {Delete: most + 1}: true, {Insert: long[:2*cutQuote]}: false,
	} {
		r := newRivalry(long)
		r.edit("ann", firstVersion, p, nil)
		r.edit("bob", firstVersion, Patch{Insert: "x"}, nil)
		r.purgeAndRestart()
		if r.conflicts()[0].Cut != cut {
			t.Errorf("with %d characters deleted and %d bytes inserted, cut is %v", p.Delete, len(p.Insert), !cut)
		}
	}
}

func TestALongInsertIsListedWholeUntilItsWordsChange(t *testing.T) {
	same := strings.Repeat("Pay é now. ", 10_000)
	inserts := map[string]string{"ann": same + "In euros.", "bob": same + "In francs"}
	r := newRivalry("Fees: none.")
	for author, words := range inserts {
		r.edit(author, firstVersion, Patch{At: 6, Delete: 4, Insert: words}, nil)
	}
	for range 2 {
		c := r.conflicts()[0]
		for _, rival := range c.Rivals {
			if c.Cut || rival.Text != inserts[rival.Author] {
				t.Errorf("%s has %d bytes, and cut is %v", rival.Author, len(rival.Text), c.Cut)
			}
		}
		r.purgeAndRestart()
	}
	r.edit("cat", r.Version(), Patch{At: 100_000, Delete: 1, Insert: "x"}, nil)
	c := r.conflicts()[0]
	isShort := func(rival Rival) bool { return rival.Text == quoteShort(same) }
	if !c.Cut || isShort(c.Rivals[0]) == isShort(c.Rivals[1]) {
		t.Errorf("one has changed. They have %d and %d bytes, and cut is %v", len(c.Rivals[0].Text), len(c.Rivals[1].Text), c.Cut)
	}
}

func TestAConflictQuotesTheWholeContract(t *testing.T) {
	contract := strings.Repeat("Pay now. ", 350_000)
	r := newRivalry(contract)
	r.edit("ann", firstVersion, Patch{Delete: len(contract)}, nil)
	r.edit("bob", firstVersion, Patch{At: 4, Insert: "not "}, nil)
	for range 2 {
		if c := r.conflicts()[0]; c.Cut || c.Original != contract {
			t.Errorf("the original has %d bytes, and cut is %v", len(c.Original), c.Cut)
		}
		r.purgeAndRestart()
	}
}

// Each rival deletes the whole contract, on a base of its own.
func TestAConflictOfManyLongDeletionsIsListedWithinABound(t *testing.T) {
	const rivals = 6
	contract := strings.Repeat("Pay now. ", 350_000)
	r := newRivalry(contract)
	bases := []mesh.Vector{firstVersion}
	for i := range rivals - 1 {
		r.edit("typist", r.Version(), Patch{At: 100 + 9*i, Insert: "é"}, nil)
		bases = append(bases, r.Version())
	}
	for i, base := range bases {
		r.edit(fmt.Sprint("rival", i), base, Patch{Delete: r.Len(base)}, nil)
	}
	c := r.conflicts()[0]
	bytes := len(c.Original)
	for _, rival := range c.Rivals {
		bytes += len(rival.Deleted)
	}
	if bytes > 2*maxListedDeletions+100 || !c.Cut || !strings.HasPrefix(c.Original, contract) {
		t.Errorf("it has %d bytes, of which %d are its original, and cut is %v", bytes, len(c.Original), c.Cut)
	}
}

// An image packs such quotes into almost nothing, and a sweep then opens them all.
func TestQuotesCountInTheWeightHoweverWellTheyCompress(t *testing.T) {
	const length, times = 60_000, 200
	r := newRivalry(strings.Repeat("a", length))
	for range times {
		r.edit("ann", firstVersion, Patch{Delete: length}, nil)
	}
	if weight := must(Decode(r.Freeze().Encode())).Weight(); weight < length*times/2 {
		t.Errorf("the document weighs %d bytes, and quotes %d", weight, length*times)
	}
}

// The parts have left the window, and the edit that joins them has not. So a version that is still usable lists each.
func TestAJoinedConflictAnswersToEveryIDThatAUsableVersionLists(t *testing.T) {
	const parts = 100
	r := newRivalry(strings.Repeat("a word, ", parts))
	for i := range parts {
		r.edit("ann", firstVersion, Patch{At: 8*i + 2, Delete: 3, Insert: "ann"}, nil)
		r.edit("bob", firstVersion, Patch{At: 8*i + 2, Delete: 3, Insert: "bob"}, nil)
	}
	r.purgeAndRestart()
	apart, base := r.conflicts(), r.Version()
	r.edit("cat", base, Patch{Delete: r.Len(base)}, nil)
	r.edit("dan", base, Patch{Insert: "x"}, nil)
	for i, c := range apart {
		if _, found := r.Freeze().FindConflict(r.Version(), c.ID); !found || len(r.conflicts()) != 1 {
			t.Fatalf("part %d of %d is not found among %d conflicts", i, len(apart), len(r.conflicts()))
		}
	}
}

// Once all its rivals have left the window, it still answers to the IDs of the earliest and the latest, and to the one that it is listed by.
func TestAnOldJoinedConflictAnswersToTheIDsThatItKeeps(t *testing.T) {
	const parts = 40
	r := newRivalry(strings.Repeat("a word, ", parts))
	for i := range parts {
		r.edit("ann", firstVersion, Patch{At: 8*i + 2, Delete: 3, Insert: "ann"}, nil)
		r.edit("bob", firstVersion, Patch{At: 8*i + 2, Delete: 3, Insert: "bob"}, nil)
	}
	apart := r.conflicts()
	r.edit("cat", firstVersion, Patch{Delete: 8 * parts}, nil)
	r.purgeAndRestart()
	const earliest, latest = 32 / 2, (20 - 1) / 2 // Each part has two rivals, and cat is the last.
	for _, c := range slices.Concat(apart[:earliest], apart[parts-latest:], r.conflicts()) {
		if joined, found := r.Freeze().FindConflict(r.Version(), c.ID); !found || joined.ID != r.conflicts()[0].ID {
			t.Errorf("it does not answer to the ID of the conflict that was at %d", c.From)
		}
	}
}

// Promise 8. Ann has three inserts in flight at one place, and Bob has seen the two that the merge puts on the outside.
func TestAnInsertBetweenTwoOfThreeInFlightMeetsTheThird(t *testing.T) {
	ann := func(r rivalry, key uint64, words string) {
		r.Apply(&Edit{Base: firstVersion, Key: key, ID: words, Author: Author{Name: "ann"}, Patches: []Patch{{At: 11, Insert: words}}})
	}
	for _, c := range []struct {
		at     int
		listed bool
	}{{13, true}, {12, true}, {14, true}, {10, false}, {16, false}} { // The last two are beyond the third's neighbours.
		for _, bobIsLast := range []bool{true, false} {
			r := newRivalry("Pay within  days.")
			ann(r, 10, "([")
			ann(r, 12, "])")
			if bobIsLast {
				ann(r, 11, "45")
			}
			r.edit("bob", mesh.Vector{3}, Patch{At: c.at, Insert: "60"}, nil)
			if !bobIsLast {
				ann(r, 11, "45")
			}
			for range 2 {
				if conflicts := r.conflicts(); len(conflicts) != bit(c.listed) || c.listed && len(conflicts[0].Rivals) != 2 {
					t.Errorf("the text is %q, and the conflicts are %+v", r.Slice(r.Version(), 0, 100), conflicts)
				}
				r.purgeAndRestart()
			}
		}
	}
}

// The same, but the first of the three fills many leaves, and has been swept before Bob's edit comes. The search must go beyond it.
func TestAPatchThatReachesOverSweptWordsIsFound(t *testing.T) {
	for _, length := range []int{1, 2, 1000, 200_000} {
		r := newRivalry(strings.Repeat("word ", 20_000) + "Pay within  days.")
		at := r.Len(firstVersion) - len(" days.")
		ann := func(key uint64, words string) {
			r.Apply(&Edit{Base: firstVersion, Key: key, ID: fmt.Sprint(key), Author: Author{Name: "ann"}, Patches: []Patch{{At: at, Insert: words}}})
		}
		ann(10, strings.Repeat("(", length))
		ann(12, ")")
		outer := r.Version()
		ann(11, "45")
		r.Settle(outer)
		tidyAll(r.Doc)
		r.edit("bob", outer, Patch{At: at + length, Insert: "60"}, nil)
		if conflicts := r.conflicts(); len(conflicts) != 1 || len(conflicts[0].Rivals) != 2 {
			t.Errorf("behind %d swept characters there are %d conflicts, or the one lacks a rival", length, len(conflicts))
		}
	}
}

func TestARivalWithSeveralPatchesInAConflictSaysSo(t *testing.T) {
	r := newRivalry("not pay, or repair")
	r.edit("bob", firstVersion, Patch{0, 18, "leave"}, nil)
	r.Apply(&Edit{Base: firstVersion, Seen: r.Version(), Key: 9, ID: "ann:1", Author: Author{Name: "ann"}, Patches: []Patch{{0, 4, ""}, {12, 0, "not "}}})
	if rivals := r.conflicts()[0].Rivals; len(rivals) != 2 || rivals[0].Scattered || !rivals[1].Scattered {
		t.Errorf("the rivals are %+v", rivals)
	}
}

func TestOnlyASignedNameIsKnownByItsLogin(t *testing.T) {
	named := func(name string, signed bool) Edit { return Edit{Author: Author{Name: name}, Signed: signed} }
	for _, c := range []struct {
		a, b      Edit
		conflicts int
	}{
		{named("Ann Lee (ann)", true), named("Ann Berg (ann)", true), 0},
		{named("Ann Lee (ann)", true), named("ann", true), 0},
		{named("Ann Lee (ann)", false), named("Ann Berg (ann)", true), 0}, // across an upgrade
		{named("ann", false), named("Ann Berg (ann)", true), 0},
		{named("Ann Lee (ann)", true), named("Ann Lee (lee)", true), 1},
		{named("Ann (Legal)", false), named("Bob (Legal)", false), 1},
		{named("Ann (Legal)", false), named("Legal", false), 1},
	} {
		for _, order := range [][]Edit{{c.a, c.b}, {c.b, c.a}} {
			r := newRivalry("in 30 days")
			for i, e := range order {
				e.Base, e.Key, e.Patches = firstVersion, uint64(i+1), []Patch{{At: 3, Insert: "x"}}
				r.Apply(&e)
				r.Doc = must(Decode(r.Freeze().Encode()))
			}
			if got := len(r.conflicts()); got != c.conflicts {
				t.Errorf("%+v have %d conflicts", order, got)
			}
		}
	}
}
