package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// logs are the edits of three sites.
type logs [mesh.Sites][]document.Edit

// deliver applies one edit that a site lacks, within a version, if any is ready.
func (l *logs) deliver(r *rig, within mesh.Vector) bool {
	has := r.text.Version()
	for _, from := range r.rand.Perm(mesh.Sites) {
		if has[from] >= within[from] || !has.Includes(l[from][has[from]].Needs()) {
			continue
		}
		e := l[from][has[from]]
		r.text.Apply(&e.Edit)
		r.docs.Apply(r.doc, &e, nil, r)
		r.versions = append(r.versions, r.text.Version())
		return true
	}
	return false
}

func (l *logs) all() mesh.Vector {
	return mesh.Vector{uint64(len(l[0])), uint64(len(l[1])), uint64(len(l[2]))}
}

// writeApart has three sites, whose clocks differ, edit a short text, retry each other's edits and hear of them late. They index all the while.
func writeApart(t *testing.T, seed uint64) (*logs, [mesh.Sites]*rig) {
	l, random := new(logs), rand.New(rand.NewPCG(seed, 1))
	sites := [...]*rig{newRig(t, 3*seed), newRig(t, 3*seed+1), newRig(t, 3*seed+2)}
	var last document.Edit
	for n := range 120 {
		site := mesh.Site(random.IntN(2 + n/20%2)) // The third is often silent.
		r, e := sites[site], last
		for range random.IntN(6) {
			l.deliver(r, l.all())
		}
		seen := r.text.Version()
		if n == 0 || random.IntN(4) > 0 || !seen.Includes(e.Base) || seen[e.Site] == uint64(len(l[e.Site])) {
			length := r.text.Len(seen)
			p := text.Patch{At: random.IntN(length + 1), Insert: fmt.Sprintf("<%d>", n)}
			if p.Delete = min(random.IntN(6), length-p.At); p.Delete > 0 && random.IntN(3) == 0 {
				p.Insert = ""
			}
			e = document.Edit{Edit: text.Edit{ID: fmt.Sprint(n), Key: random.Uint64(), Base: seen, Patches: []text.Patch{p}, Author: text.Author{Name: fmt.Sprint(n % 2)}}}
		} else if slices.ContainsFunc(l[site], func(own document.Edit) bool { return own.ID == e.ID }) {
			continue
		}
		e.Site, e.Seen, e.UnixMS = site, seen, int64(n/2)+int64(site)*int64(seed%3)*3
		e.Quote(r.text)
		l[site], last = append(l[site], e), e
		if random.IntN(3) == 0 {
			r.reader()
		}
		if random.IntN(10) == 0 {
			r.checkpoint()
		}
		for r.text.Version()[site] < uint64(len(l[site])) {
			l.deliver(r, l.all())
		}
	}
	for _, r := range sites {
		for l.deliver(r, l.all()) {
		}
	}
	return l, sites
}

// listAcross takes each page of a list from the next of some sites, as a node does with a cursor.
func listAcross(q Query, sites ...*rig) (entries []*Entry) {
	listed, place := q.Within, q.Range
	q.RangeAt, q.MaxBytes = listed, 1<<20
	var page Page
	for n := 0; n == 0 || page.More; n++ {
		r := sites[n%len(sites)]
		reader := r.reader()
		q.Range, q.RangeAt, q.Follow = place, listed, nil
		if passed, _ := reader.Passed(page.Reached); n > 0 && place != nil && passed && listed.Includes(page.Reached) {
			q.Range, q.RangeAt = new(page.Range), page.Reached
		} else if r.rand.IntN(4) > 0 {
			q.Follow = func(later mesh.Vector) (review.Range, bool) {
				frozen := r.text.Freeze()
				defer frozen.Release()
				from, to := frozen.Follow(listed, later, place.From, place.To)
				return review.Range{From: from, To: to}, true
			}
		}
		var err error
		page, err = reader.List(q)
		r.must(err)
		entries, q.Within = append(entries, page.Entries...), page.Next
	}
	return entries
}

// Sites that have more edits, and applied them in other orders, give the history of a version as one does that has nothing else.
func TestOneVersionHasOneHistory(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l, sites := writeApart(t, seed)
			for i := range 6 {
				held := sites[i%mesh.Sites].versions
				version, alone := held[(len(held)-1)*(i+1)/6], newRig(t, seed)
				for l.deliver(alone, version) {
				}
				places := []*review.Range{nil}
				for from := 0; from+4 <= alone.text.Len(version); from += 7 {
					places = append(places, &review.Range{From: from, To: from + from%5})
				}
				for _, place := range places {
					want := listAcross(Query{Within: version, Range: place, Limit: 1000}, alone)
					alone.wantEntries(listAcross(Query{Within: version, Range: place, Limit: 3}, sites[:]...), want)
				}
			}
		})
	}
}

func TestConvergedSitesGiveOneVersionForATimeAndOneUndoing(t *testing.T) {
	for seed := range uint64(6) {
		_, sites := writeApart(t, seed)
		for ms := int64(0); ms < 70; ms += 3 {
			var answers []string
			for _, r := range sites {
				version, err := r.reader().VersionAt(ms)
				r.must(err)
				answers = append(answers, fmt.Sprint(version, r.undone("1", ms)))
			}
			if len(slices.Compact(answers)) > 1 {
				t.Fatalf("seed %d, at %d ms: %q", seed, ms, answers)
			}
		}
	}
}

func TestByOneClockTheHistoryIsNewestFirst(t *testing.T) {
	l, sites := writeApart(t, 0)
	entries := listAcross(Query{Within: l.all(), Limit: 1000}, sites[0])
	if !slices.IsSortedFunc(entries, func(a, b *Entry) int { return int(b.UnixMS - a.UnixMS) }) {
		t.Error("an entry is listed before a newer one")
	}
}

func TestAnEditThatBelongsBeforeIndexedOnesNeedsNoReplay(t *testing.T) {
	r := newRig(t, 0)
	r.editSteadily(40)
	r.reader()
	r.forbidReplays()
	seen := r.text.Version()
	for site := range mesh.Everyone.All() {
		stamp := r.clock.Wall.Add(time.Second).UnixMilli() - int64(site)
		r.apply(document.Edit{UnixMS: stamp, Edit: text.Edit{Site: site, Base: seen, Seen: seen, Key: uint64(site), Patches: []text.Patch{{Insert: "x"}}}})
		r.reader()
	}
}

func TestABlockThatIsTakenOutGivesBackTheCostsThatItTook(t *testing.T) {
	r := newRig(t, 0)
	index := rowsOf(r.docs.Past(r.doc), r.tables.Disk)
	swapAt := func(position uint64, tokens int64) int64 {
		c, b := costs{index, map[string]int64{}}, newBlock(mesh.Vector{position})
		r.must(c.rewind(position))
		before, err := c.swap(b, "bot:1", tokens)
		r.must(err)
		var batch kv.Batch
		r.must(index.deleteFrom(&batch, position))
		index.put(&batch, b, new(placer))
		c.addTo(&batch)
		r.must(r.tables.Disk.Commit(batch))
		return before
	}
	got := []int64{swapAt(0, 180), swapAt(1, 0), swapAt(2, 0), swapAt(1, 0), swapAt(0, 0)}
	if !slices.Equal(got, []int64{0, 180, 0, 180, 0}) {
		t.Errorf("the costs were %v", got)
	}
}
