package history

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// rig is one document at one site. Every character that is ever inserted is a different one, so a text shows where each came from.
type rig struct {
	testing.TB
	rand   *rand.Rand
	tables document.Tables
	node   *document.Resources
	docs   *document.Set
	doc    *document.Document
	keeper *Keeper
	jobs   []func() job.Result
	clock  Clock

	text       *text.Doc     // which has every version
	versions   []mesh.Vector // that it has been through
	made       []*Entry      // what the history should say, oldest first
	leftOfWall []*Entry      // those of them that have a patch there
	letter     rune
	window     int  // of usable versions
	quotes     bool // its entries say what they deleted
}

func (r *rig) Applied() mesh.Vector                                                     { return r.text.Version() }
func (r *rig) Stable() mesh.Vector                                                      { return r.text.Version() }
func (r *rig) Timeline() document.Timeline                                              { return 0 }
func (r *rig) Wants(string) bool                                                        { return false }
func (r *rig) Merged(*document.Document, mesh.Vector, []document.Queued, []text.Change) {}
func (r *rig) Skipped(*document.Document, []document.Queued)                            {}
func (r *rig) Available()                                                               {}

const keep = 1000 * time.Second

func newRig(t testing.TB, seed uint64) *rig {
	r := &rig{TB: t, rand: rand.New(rand.NewPCG(seed, 0)), text: text.New(), versions: []mesh.Vector{{}}, letter: 0x10000, window: 30, quotes: seed%3 != 2}
	r.tables = document.Tables{
		Disk: kvtest.NewDisk(), Records: kv.Table("d"), Gaps: kv.Table("g"), Segments: kv.Table("h"), Data: kv.Table("k"),
		Index: kv.Table("I"), Listing: kv.Table("n"), Changes: kv.Table("C"), Tombstones: kv.Table("x"), Erasing: kv.Table("y"),
	}
	r.node = document.NewResources(1<<30, func() time.Duration { return 0 })
	r.clock = Clock{Now: 1, Wall: time.Unix(1e9, 0), WallConfirmed: true}
	r.open(rigTuning)
	return r
}

var rigTuning = document.Tuning{GrowthEdits: 50, ChunkBytes: 1000, MaxBacklog: 1000, IdleAfter: time.Hour}

func (r *rig) restart() {
	r.checkpoint()
	r.docs.Close()
	r.open(rigTuning)
	r.pass(0)
}

// open creates the document, unless it is on the disk.
func (r *rig) open(tuning document.Tuning) {
	var err error
	r.docs, err = document.Open(document.Config{
		Tables: r.tables, Node: r.node, Start: func(j job.Job) { r.start(j.Class, j.Run) }, Fail: r.must, Listener: r, Tuning: tuning,
	})
	r.must(err)
	r.restartKeeper()
	if r.doc = r.docs.Get("contract"); r.doc == nil {
		r.doc = r.docs.Create("contract", r)
	}
}

// load gives the site's own text, once that has a version.
func (r *rig) load(atLeast mesh.Vector) *text.Doc {
	for {
		t, err := r.docs.Text(r.doc, atLeast)
		if r.must(err); t != nil {
			return t
		}
		r.pass(0)
	}
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) start(_ job.Class, run func() job.Result) { r.jobs = append(r.jobs, run) }

func (r *rig) restartKeeper() {
	if r.keeper != nil {
		r.keeper.Close()
	}
	tuning := Tuning{Keep: KeepFor(keep), BlockEdits: 7, JobEdits: 30, JobTime: time.Second, FarBehind: 100, ImageAfter: time.Millisecond, IdleAfter: time.Minute}
	r.keeper = NewKeeper(Config{Tuning: tuning, Node: r.node, Start: r.start, Indexed: func() {}, LoggedPayloads: func() map[chunk.ID]bool { return nil }, NewParser: r.newParser})
}

// refill leaves the site with only the segments.
func (r *rig) refill() {
	r.must(r.tables.Disk.Commit(kv.Batch{{Verb: kv.DeleteRange, Key: r.tables.Index, Value: r.tables.Index.End()}}))
	r.restartKeeper()
	r.keeper.get(r.doc.Name()).behind = true
	r.pass(0)
}

// pass lets time go by, and does all the work that is then due.
func (r *rig) pass(d time.Duration) {
	r.clock.Now, r.clock.Wall = r.clock.Now.Add(d), r.clock.Wall.Add(d)
	r.docs.SetTime(document.Time{Instant: r.clock.Now, Wall: r.clock.Wall})
	for busy := true; busy; {
		r.docs.StartJobs()
		r.keeper.Advance(r.docs, r.clock, true)
		jobs := r.jobs
		r.jobs, busy = nil, len(jobs) > 0
		for _, run := range jobs {
			result := run()
			r.must(result.Err)
			result.Then()
		}
	}
}

func (r *rig) checkpoint() {
	var batch kv.Batch
	saving := r.docs.BeginSave(true)
	r.must(saving.AddTo(&batch))
	r.must(r.tables.Disk.Commit(batch))
	saving.Finish()
}

func (r *rig) textAt(v mesh.Vector) string { return r.text.Slice(v, 0, math.MaxInt32) }

// edit makes one on a base that is up to lag versions old. Now and then a second site logs a copy.
func (r *rig) edit(author string, lag int) {
	r.pass(time.Second)
	base := r.versions[max(0, len(r.versions)-1-r.rand.IntN(lag+1))]
	e := document.Edit{UnixMS: r.clock.Wall.UnixMilli(), Tokens: r.rand.Int64N(100)}
	e.ID = fmt.Sprint(author, ":", len(r.made))
	e.Site, e.Base, e.Seen, e.Key, e.Author.Name = mesh.Site(r.rand.IntN(3)), base, r.text.Version(), r.rand.Uint64(), author
	want := &Entry{ID: e.ID, Author: e.Author, UnixMS: e.UnixMS, Tokens: e.Tokens}
	for at, length := 0, r.text.Len(base); len(e.Patches) == 0 || at < length && r.rand.IntN(3) == 0; {
		p := text.Patch{At: at + r.rand.IntN(length-at+1)}
		p.Delete = min(r.rand.IntN(3)*r.rand.IntN(5), length-p.At)
		if p.At <= r.wallAt(base) {
			p.Delete = min(p.Delete, r.wallAt(base)-p.At)
		}
		for range max(r.rand.IntN(3)*r.rand.IntN(6), 1-p.Delete) {
			p.Insert, r.letter = p.Insert+string(r.letter), r.letter+1
		}
		e.Patches, at = append(e.Patches, p), p.At+p.Delete+1
		want.Patches = append(want.Patches, Patch{r.text.Slice(base, p.At, p.At+p.Delete), p.Insert})
	}
	r.apply(e)
	want.Version, r.made = r.text.Version(), append(r.made, want)
	if e.Patches[0].At <= r.wallAt(base) {
		r.leftOfWall = append(r.leftOfWall, want)
	}
	if r.rand.IntN(8) == 0 {
		e.Site, e.UnixMS = (e.Site+1)%3, e.UnixMS+1
		r.apply(e)
	}
	if r.rand.IntN(20) == 0 {
		r.checkpoint()
	}
}

func (r *rig) apply(e document.Edit) {
	if !e.IsBeforeFormat12() && r.quotes {
		e.Quote(r.text)
	}
	r.text.Apply(&e.Edit)
	r.docs.Apply(r.doc, &e, nil, r)
	r.versions = append(r.versions, r.text.Version())
	r.docs.ApplyPromise(r.doc, 0, r.versions[max(0, len(r.versions)-r.window)], mesh.SiteSetOf(0), r)
}

func (r *rig) editMany(count int) {
	for range count {
		r.edit(fmt.Sprint("author", r.rand.IntN(3)), 10)
		if r.rand.IntN(60) == 0 {
			r.restartKeeper()
		}
	}
}

func (r *rig) reader() *Reader {
	for range 100 {
		has, err := r.keeper.Has(r.doc, r.doc.Version())
		r.must(err)
		if has {
			reader, err := Open(r.docs.Past(r.doc))
			r.must(err)
			r.Cleanup(reader.Close)
			return reader
		}
		r.pass(0)
	}
	r.Fatal("the index was not made")
	return nil
}

// list reads every page, and returns the entries oldest first.
func (r *rig) list(reader *Reader, q Query) (entries []*Entry) {
	q.Within, q.RangeAt, q.Limit, q.MaxBytes = reader.Version(), reader.Version(), 1+r.rand.IntN(20), 1<<20
	q.Tired = func() bool { return r.rand.IntN(10) == 0 }
	for {
		page, err := reader.List(q)
		r.must(err)
		entries, q.Within, q.RangeAt = append(entries, page.Entries...), page.Next, page.Reached
		if q.Range != nil {
			q.Range = &page.Range
		}
		if !page.More {
			slices.Reverse(entries)
			return entries
		}
	}
}

func (r *rig) wantEntries(got, want []*Entry) {
	r.Helper()
	describe := func(e *Entry) string { return fmt.Sprint(e.ID, e.Author, e.UnixMS, e.Tokens, e.Version, e.Patches) }
	for i := range min(len(got), len(want)) {
		if describe(got[i]) != describe(want[i]) {
			r.Fatalf("entry %d is %s, and not %s", i, describe(got[i]), describe(want[i]))
		}
	}
	if len(got) != len(want) {
		r.Fatalf("there are %d entries, and not %d", len(got), len(want))
	}
}

func eachSeed(t *testing.T, test func(*rig)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(newRig(t, seed))
		})
	}
}

func TestEachEditIsListedOnceWithTheWordsThatItsAuthorSaw(t *testing.T) {
	eachSeed(t, func(r *rig) {
		for range 4 {
			r.editMany(r.rand.IntN(120))
			reader := r.reader()
			r.wantEntries(r.list(reader, Query{}), r.made)
			r.wantEntries(r.list(reader, Query{Author: "author1"}), slices.DeleteFunc(slices.Clone(r.made), func(e *Entry) bool { return e.Author.Name != "author1" }))
		}
		r.pass(time.Hour)
		if r.keeper.Close(); !r.node.RoomToReplay(0, 1<<30/4, false) {
			r.Error("some memory was not given back")
		}
	})
}

// An edit made a range if it inserted any of it, or deleted something from between two of its characters.
func TestARangeHasTheEditsThatMadeIt(t *testing.T) {
	eachSeed(t, func(r *rig) {
		r.editMany(200)
		reader, present := r.reader(), []rune(r.textAt(r.text.Version()))
		for from := 0; from+8 < len(present); from += 5 {
			words, got := string(present[from:from+8]), r.list(reader, Query{Range: &review.Range{From: from, To: from + 8}})
			for _, e := range r.made {
				if r.helpedMake(e, words) && !slices.ContainsFunc(got, func(g *Entry) bool { return g.ID == e.ID }) {
					r.Fatalf("%s is missing from the history of %d to %d", e.ID, from, from+8)
				}
			}
		}
	})
}

// Nobody deletes the wall, so the edits on each side of it have nothing to do with the other.
func TestARangeHasNoOtherEdits(t *testing.T) {
	eachSeed(t, func(r *rig) {
		r.apply(document.Edit{Edit: text.Edit{ID: "wall", Key: 1, Patches: []text.Patch{{Insert: wall}}}})
		r.versions = r.versions[1:]
		r.editMany(200)
		at := r.wallAt(r.text.Version())
		r.wantEntries(r.list(r.reader(), Query{Range: &review.Range{To: at}}), r.leftOfWall)
	})
}

const wall = "|"

// wallAt is -1 if there is none.
func (r *rig) wallAt(v mesh.Vector) int { return slices.Index([]rune(r.textAt(v)), rune(wall[0])) }

func (r *rig) helpedMake(e *Entry, words string) bool {
	before := r.textAt(r.versions[slices.Index(r.versions, e.Version)-1])
	first, last := strings.IndexAny(before, words), strings.LastIndexAny(before, words)
	return slices.ContainsFunc(e.Patches, func(p Patch) bool {
		return strings.ContainsAny(p.Inserted, words) || first >= 0 && strings.ContainsAny(before[first:last], p.Deleted)
	})
}

func (r *rig) wantVersions(reader *Reader, versions []mesh.Vector) {
	for _, version := range versions {
		replayed, err := reader.TextAt(version)
		r.must(err)
		if replayed.Slice(version, 0, math.MaxInt32) != r.textAt(version) {
			r.Fatalf("version %v reads differently", version)
		}
	}
}

func TestAnyVersionCanBeRead(t *testing.T) {
	eachSeed(t, func(r *rig) {
		r.editMany(150)
		reader := r.reader()
		r.wantVersions(reader, r.versions)
		for _, e := range r.made {
			if version, err := reader.VersionAt(e.UnixMS + 999); version != e.Version || err != nil {
				r.Fatalf("the time of %s picks %v: %v", e.ID, version, err)
			}
		}
	})
}

func (r *rig) undone(author string, sinceMS int64) string {
	patches, err := r.patchesToUndo(r.reader(), author, sinceMS)
	r.must(err)
	present := []rune(r.textAt(r.text.Version()))
	for _, p := range slices.Backward(patches) {
		present = slices.Replace(present, p.At, p.At+p.Delete, []rune(p.Insert)...)
	}
	return string(present)
}

func TestUndoingTheOnlyAuthorGivesTheEarlierText(t *testing.T) {
	eachSeed(t, func(r *rig) {
		r.editMany(300)
		before, since := r.textAt(r.text.Version()), r.clock.Wall.UnixMilli()+1
		for range r.rand.IntN(400) {
			r.edit("author1", 10)
		}
		if r.undone("author1", since) != before {
			r.Fatal("it gives another text")
		}
	})
}

func TestUndoingLeavesEveryoneElsesWork(t *testing.T) {
	eachSeed(t, func(r *rig) {
		r.editMany(600)
		since := r.made[100].UnixMS
		var inserted, deleted string
		for _, e := range r.made[100:] {
			for _, p := range e.Patches {
				if e.Author.Name == "author1" {
					inserted, deleted = inserted+p.Inserted, deleted+p.Deleted
				}
			}
		}
		undone := r.undone("author1", since)
		if strings.ContainsAny(undone, inserted) || !strings.ContainsAny(undone, deleted) {
			r.Fatal("the author's inserts are left, or none of their deletions is undone")
		}
		if withoutLetters(undone, deleted) != withoutLetters(r.textAt(r.text.Version()), inserted) {
			r.Fatal("somebody else's work has changed")
		}
	})
}

func (r *rig) bytesOf(table kv.Table) (all []byte) {
	r.must(r.tables.Disk.Scan(table, table.End(), func(key, value []byte) bool {
		all = append(append(all, key...), value...)
		return true
	}))
	return all
}

// age writes two runs of edits, of which the first is then older than history is kept.
func (r *rig) age() (old int) {
	r.editMany(200)
	r.docs.Text(r.doc, r.doc.Version()) // Only what an image has made needless can expire.
	r.pass(0)
	r.checkpoint()
	r.reader()
	old = len(r.made)
	r.clock.WallConfirmed = false
	r.pass(2 * keep)
	r.editMany(100)
	r.checkpoint()
	r.pass(11 * time.Minute)
	return old
}

func TestOldHistoryExpires(t *testing.T) {
	eachSeed(t, func(r *rig) {
		old := r.age()
		r.wantEntries(r.list(r.reader(), Query{}), r.made) // One clock is not enough.
		r.clock.WallConfirmed = true
		r.pass(0)
		for range 2 {
			reader := r.reader()
			r.wantEntries(r.list(reader, Query{}), r.made[old:])
			r.wantVersions(reader, r.versions[slices.Index(r.versions, r.made[old].Version)-1:])
			if _, err := reader.TextAt(r.made[old/2].Version); !errors.Is(err, document.ErrNotHeld) {
				r.Fatalf("an expired version gives %v", err)
			}
			r.refill()
		}
	})
}

// The period grows at each moment of the search and the deletion in turn.
func TestNothingIsDeletedOnceThePeriodHasGrown(t *testing.T) {
	for _, longer := range []time.Duration{0, 1000 * keep} {
		for grownAt, deleted := 0, false; !deleted; grownAt++ {
			r := newRig(t, 0)
			r.age()
			asked, before, beforeGrowing := 0, r.bytesOf(r.tables.Segments), []byte(nil)
			r.keeper.config.Tuning.Keep = func() time.Duration {
				if asked++; asked <= grownAt {
					return keep
				}
				if beforeGrowing == nil && !r.keeper.expiry.busy {
					beforeGrowing = r.bytesOf(r.tables.Segments)
				}
				return longer
			}
			r.clock.WallConfirmed = true
			for beforeGrowing == nil {
				r.pass(0)
			}
			r.pass(time.Hour)
			if !bytes.Equal(beforeGrowing, r.bytesOf(r.tables.Segments)) {
				t.Fatalf("segments were deleted after the period became %v, at step %d", longer, grownAt)
			}
			deleted = !bytes.Equal(before, beforeGrowing)
		}
	}
}

func TestALegalHoldKeepsHistory(t *testing.T) {
	r := newRig(t, 0)
	r.age()
	r.docs.PlaceLegalHold(r.doc, 0, r)
	before := r.bytesOf(r.tables.Segments)
	r.clock.WallConfirmed = true
	r.pass(0)
	r.wantEntries(r.list(r.reader(), Query{}), r.made)
	if !bytes.Equal(before, r.bytesOf(r.tables.Segments)) {
		t.Error("segments were deleted")
	}
}

func TestAReplicaThatHasJustStartedIndexesOnlyForAQuery(t *testing.T) {
	for _, asked := range []bool{false, true} {
		r := newRig(t, 0)
		r.editMany(100)
		r.restartKeeper()
		r.pass(0)
		r.keeper.get(r.doc.Name()).behind = true
		if asked {
			r.reader()
		}
		isIndexed := func() bool { return r.keeper.get(r.doc.Name()).indexed != nil }
		r.pass(time.Second)
		if isIndexed() != asked {
			t.Errorf("asked: %v; indexed in the first second: %v", asked, isIndexed())
		}
		r.pass(20 * time.Second)
		if !isIndexed() {
			t.Errorf("asked: %v; it is still not indexed", asked)
		}
	}
}

// write makes an edit on a version.
func (r *rig) write(author string, base mesh.Vector, patches ...text.Patch) {
	r.pass(time.Second)
	r.apply(document.Edit{UnixMS: r.clock.Wall.UnixMilli(), Edit: text.Edit{
		ID: fmt.Sprint(author, ":", len(r.versions)), Author: text.Author{Name: author}, Key: r.rand.Uint64(), Base: base, Seen: r.text.Version(), Patches: patches,
	}})
}

func TestARangeHasItsAuthorBesideADeletionThatARivalHadMade(t *testing.T) {
	for seed := range uint64(8) { // The order of the rivals' words differs.
		r := newRig(t, seed)
		r.write("ann", r.text.Version(), text.Patch{Insert: "abcxy"})
		base := r.text.Version()
		r.write("bob", base, text.Patch{At: 3, Delete: 2, Insert: "P"}, text.Patch{At: 5, Insert: "QRS"})
		r.write("carol", base, text.Patch{At: 3, Delete: 2}, text.Patch{At: 5, Insert: "234"})
		at := strings.Index(r.textAt(r.text.Version()), "P")
		if !slices.ContainsFunc(r.list(r.reader(), Query{Range: &review.Range{From: at, To: at + 1}}), func(e *Entry) bool { return e.Author.Name == "bob" }) {
			t.Errorf("in %q, the history of P lacks its author", r.textAt(r.text.Version()))
		}
	}
}

func TestUndoingPutsBackOnlyWordsThatAreNotBackAlready(t *testing.T) {
	for name, c := range map[string]struct {
		was     string
		bot     text.Patch
		another []text.Patch // each is an edit
	}{
		"on the other side of a space": {"You shall not pay.", text.Patch{At: 9, Delete: 4}, []text.Patch{{At: 10, Insert: "not "}}},
		"after words that recur":       {"The fee is due. The end.", text.Patch{Delete: 16}, []text.Patch{{At: 4, Insert: "fee is due. The "}}},
		"in a number with a point":     {"See clause 1.1 now.", text.Patch{At: 11, Delete: 2}, []text.Patch{{At: 12, Insert: ".1"}}},
		"in pieces, with a slip":       {"Zoë shall not pay.", text.Patch{At: 9, Delete: 4}, []text.Patch{{At: 9, Insert: " nop"}, {At: 12, Delete: 1}, {At: 12, Insert: "t"}}},
		"beside their replacement":     {"In 30 days.", text.Patch{At: 3, Delete: 2, Insert: "45"}, []text.Patch{{At: 5, Insert: "30"}}},
		"in a text without spaces":     {"甲方不支付。", text.Patch{At: 2, Delete: 1}, []text.Patch{{At: 2, Insert: "不"}}},
		"before a hyphen":              {"It is non-binding.", text.Patch{At: 6, Delete: 3}, []text.Patch{{At: 6, Insert: "n"}, {At: 7, Insert: "on"}}},
		"key by key, before a hyphen":  {"It is non-binding.", text.Patch{At: 5, Delete: 4}, []text.Patch{{At: 5, Insert: " "}, {At: 6, Insert: "n"}, {At: 7, Insert: "o"}, {At: 8, Insert: "n"}}},
		"never: they were there twice": {"Pay 1000.", text.Patch{At: 6, Delete: 1}, nil},
	} {
		r := newRig(t, 0)
		r.write("ann", r.text.Version(), text.Patch{Insert: c.was})
		r.write("bot", r.text.Version(), c.bot)
		for _, p := range c.another {
			r.write("ann", r.text.Version(), p)
		}
		if got := r.undone("bot", 0); got != c.was {
			t.Errorf("put back %s: undoing gives %q", name, got)
		}
	}
}

func TestUndoingPutsBackWordsThatOnlyLookAsIfTheyWereBack(t *testing.T) {
	for _, c := range []struct {
		was     string
		bot     text.Patch
		another []text.Patch // one edit
		want    string
	}{
		{"You shall not pay.", text.Patch{At: 9, Delete: 4}, []text.Patch{{At: 10, Delete: 3, Insert: "notify"}}, "You shall not notify."},
		{"You shall not pay.", text.Patch{At: 9, Delete: 4}, []text.Patch{{At: 10, Insert: "not-yet-"}}, "You shall not not-yet-pay."},
		{"Pay 5 or 7.", text.Patch{At: 3, Delete: 2}, []text.Patch{{At: 4, Insert: "5,000 "}}, "Pay 5 5,000 or 7."},
		{"甲方不支付。", text.Patch{At: 2, Delete: 1}, []text.Patch{{At: 2, Insert: "不论何时均"}}, "甲方不不论何时均支付。"},
		{"It has no duty.", text.Patch{At: 7, Delete: 3}, []text.Patch{{At: 6, Insert: " piano"}}, "It has piano no duty."},
		{"See 11 and 12. Fee 5.", text.Patch{At: 5, Delete: 1}, []text.Patch{{At: 5, Delete: 4}, {At: 18, Delete: 1, Insert: "1"}}, "See 11 12. Fee 1."},
		{"Fees.\nEnd.", text.Patch{At: 5, Delete: 1, Insert: "\nTax.\n"}, []text.Patch{{At: 5, Insert: "\n"}}, "Fees.\n\nEnd."},
	} {
		r := newRig(t, 0)
		r.write("ann", r.text.Version(), text.Patch{Insert: c.was})
		r.write("bot", r.text.Version(), c.bot)
		r.write("ann", r.text.Version(), c.another...)
		if got := r.undone("bot", 0); got != c.want {
			t.Errorf("undoing gives %q, and not %q", got, c.want)
		}
	}
}

func TestATimeBeforeTheFirstEntryOfAConvertedDocumentIsNotHeld(t *testing.T) {
	r := newRig(t, 0)
	r.apply(document.Edit{Edit: text.Edit{ID: "old", Key: 1, Converted: true, Patches: []text.Patch{{Insert: "The lease."}}}})
	upgraded := r.clock.Wall.UnixMilli()
	for range 2 {
		if version, err := r.reader().VersionAt(upgraded); !errors.Is(err, document.ErrNotHeld) {
			t.Errorf("the time picks %v, whose text is %q: %v", version, r.textAt(version), err)
		}
		r.write("ann", r.text.Version(), text.Patch{Insert: "Oops. "})
	}
	if version, err := r.reader().VersionAt(r.clock.Wall.UnixMilli()); version != r.text.Version() || err != nil {
		t.Errorf("the present picks %v: %v", version, err)
	}
}

func TestNoTimePicksAnEditThatFormat8Converted(t *testing.T) {
	r := newRig(t, 0)
	r.apply(document.Edit{Edit: text.Edit{ID: "old", Key: 1, OfFormat8: true, Patches: []text.Patch{{Insert: "The lease."}}}})
	if version, err := r.reader().VersionAt(r.clock.Wall.UnixMilli()); !errors.Is(err, document.ErrNotHeld) {
		t.Errorf("the time picks %v, whose text is %q: %v", version, r.textAt(version), err)
	}
}

func TestExpiredHistoryVouchesForNobody(t *testing.T) {
	r := newRig(t, 0)
	old := r.age()
	r.clock.WallConfirmed = true
	r.pass(0)
	for since, want := range map[mesh.Vector]bool{r.made[old].Version: true, r.made[old/2].Version: false} {
		beyond := review.Range{From: 1 << 20, To: 1<<20 + 1} // Nobody has ever written there.
		if _, sure, _, err := r.reader().meeting(review.Place{Range: beyond}, &review.Suggestion{Base: since}, since); sure != want || err != nil {
			t.Errorf("since %v it is sure: %v, %v", since, sure, err)
		}
	}
}

func TestAFilesUnmarkedAuthorIsSoughtAndUndoneUnderTheMark(t *testing.T) {
	r := newRig(t, 0)
	for i, id := range []string{"word-change:1", "alice:1"} {
		v := r.text.Version()
		edit := text.Edit{ID: id, Key: uint64(1 + i), Base: v, Seen: v, Author: text.Author{Name: "alice"}, Patches: []text.Patch{{At: i, Insert: "x"}}}
		r.apply(document.Edit{Edit: edit, UnixMS: r.clock.Wall.UnixMilli()})
	}
	reader := r.reader()
	reader.MarkNames(true)
	for at, want := range []struct{ author, id string }{{"alice [Word]", "word-change:1"}, {"alice", "alice:1"}} {
		page, err := reader.List(Query{Author: want.author, Within: reader.Version(), Limit: 10, MaxBytes: 1 << 20})
		if err != nil || len(page.Entries) != 1 || page.Entries[0].ID != want.id {
			t.Errorf("%s has %d entries: %v", want.author, len(page.Entries), err)
		}
		patches, err := r.patchesToUndo(reader, want.author, 0)
		if err != nil || !slices.Equal(patches, []text.Patch{{At: at, Delete: 1}}) {
			t.Errorf("%s is undone by %v: %v", want.author, patches, err)
		}
	}
}
