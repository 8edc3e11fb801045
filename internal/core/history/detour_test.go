package history

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// patchAt applies an edit of a site that had only its base, and gives the version that this site then had.
func (r *rig) patchAt(site mesh.Site, unixMS int64, base mesh.Vector, p text.Patch) mesh.Vector {
	id := fmt.Sprint(site, ":", base[site]+1)
	e := document.Edit{UnixMS: unixMS, Edit: text.Edit{ID: id, Site: site, Base: base, Seen: base, Key: r.rand.Uint64(), Patches: []text.Patch{p}}}
	r.docs.Apply(r.doc, &e, nil, r)
	base[site]++
	return base
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A query pays for one text, which here has all that was deleted. It must not also keep the entries of the edits on its way.
func TestADetourTakesTheMemoryOfOneText(t *testing.T) {
	const length, rewrites = 100_000, 100
	r := newRig(t, 0)
	version := r.patchAt(0, 1, mesh.Vector{}, text.Patch{Insert: strings.Repeat("a", length)})
	first := version
	for range rewrites {
		version = r.patchAt(0, 3, version, text.Patch{Delete: length, Insert: strings.Repeat("b", length)})
	}
	r.patchAt(1, 2, first, text.Patch{Insert: "late"})
	reader := r.reader()
	before, most, calls := liveHeap(), 0, 0
	reader.past.Stopped = func() error {
		if calls++; calls%20 == 0 {
			most = max(most, liveHeap()-before)
		}
		return nil
	}
	page, err := reader.List(Query{Within: version, RangeAt: version, Range: &review.Range{To: 5}, Limit: 1, MaxBytes: 1 << 20})
	r.must(err)
	if len(page.Entries) != 1 || page.Entries[0].Version != version || calls < rewrites {
		t.Fatalf("it gave %d entries, after %d steps", len(page.Entries), calls)
	}
	if most > rewrites*length*3/2 {
		t.Errorf("a text of %d bytes took %d", rewrites*length, most)
	}
}

func TestAnEntryIsCutOnlyForTheRivalsThatItsVersionHas(t *testing.T) {
	const length = 4 * maxSeenAgain
	for _, first := range []int{0, maxSeenAgain, 2 * maxSeenAgain} { // that a rival in the version deletes
		behind, ahead := newRig(t, 0), newRig(t, 0)
		var version mesh.Vector
		for _, r := range []*rig{behind, ahead} {
			base := r.patchAt(0, 1, mesh.Vector{}, text.Patch{Insert: strings.Repeat("a", length)})
			r.patchAt(2, 2, base, text.Patch{Delete: first, Insert: "b"})
			if r == ahead {
				r.patchAt(1, 3, base, text.Patch{Delete: length})
			}
			version = r.patchAt(0, 4, base, text.Patch{Delete: length}).Join(mesh.Vector{2: 1})
		}
		want := min(length, length-first+maxSeenAgain)
		for _, r := range []*rig{behind, ahead} {
			e := listAcross(Query{Within: version, Limit: 10}, r)[0]
			if got := len(e.Patches[0].Deleted); got != want || e.Truncated != (want < length) {
				t.Errorf("the deletion has %d of the words that it deleted, and not %d. Truncated is %v", got, want, e.Truncated)
			}
		}
	}
}

// wantOneHistory makes one edit at each site on a first text, and asks about a range at the version that lacks the second site's.
func wantOneHistory(t *testing.T, first string, place review.Range, edits [mesh.Sites]text.Edit) {
	t.Helper()
	behind, ahead := withAndWithoutTheSecond(t, first, edits)
	q := Query{Within: behind.text.Version(), Range: &place, Limit: 10}
	for range 8 { // Some queries cannot follow the range, and take a replay.
		ahead.wantEntries(listAcross(q, ahead), listAcross(q, behind))
	}
}

func withAndWithoutTheSecond(t *testing.T, first string, edits [mesh.Sites]text.Edit) (behind, ahead *rig) {
	behind, ahead = newRig(t, 0), newRig(t, 0)
	for _, r := range []*rig{behind, ahead} {
		r.apply(document.Edit{UnixMS: 1, Edit: text.Edit{ID: "first", Key: 9, Patches: []text.Patch{{Insert: first}}}})
		base := r.text.Version()
		for site, e := range edits {
			if e.Site, e.Base, e.Seen = mesh.Site(site), base, base; site != 1 || r == ahead {
				r.apply(document.Edit{UnixMS: 2 + int64(site), Edit: e})
			}
		}
	}
	return behind, ahead
}

func editOf(key uint64, patches ...text.Patch) text.Edit {
	return text.Edit{ID: fmt.Sprint(key), Key: key, Patches: patches}
}

func TestARangesHistoryDoesNotDependOnACopyThatItsVersionLacks(t *testing.T) {
	twice := editOf(1, text.Patch{At: 1, Insert: "twice"})
	wantOneHistory(t, "AB", review.Range{From: 10, To: 11}, [...]text.Edit{editOf(2, text.Patch{At: 1, Insert: "once"}), twice, twice})
}

func TestARangesHistoryDoesNotDependOnItsDeletionThatItsVersionLacks(t *testing.T) {
	wantOneHistory(t, "abcdefgh", review.Range{From: 2, To: 3}, [...]text.Edit{
		editOf(1, text.Patch{At: 8, Insert: "."}),
		editOf(2, text.Patch{At: 3, Delete: 3}),
		editOf(3, text.Patch{At: 2, Delete: 1}, text.Patch{At: 6, Insert: "new"}),
	})
}

func TestARangesHistoryDoesNotDependOnADeletionNearbyThatItsVersionLacks(t *testing.T) {
	wantOneHistory(t, "abcdefgh", review.Range{From: 1, To: 2}, [...]text.Edit{
		editOf(1, text.Patch{At: 8, Insert: "."}),
		editOf(2, text.Patch{At: 4, Delete: 2}),
		editOf(3, text.Patch{At: 2, Delete: 2}, text.Patch{At: 6, Insert: "new"}),
	})
}

func TestARangesHistoryDoesNotDependOnARivalOfAnotherPatchThatItsVersionLacks(t *testing.T) {
	wantOneHistory(t, "abcdefgh", review.Range{To: 1}, [...]text.Edit{
		editOf(1, text.Patch{At: 2, Delete: 1, Insert: "C"}),
		editOf(2, text.Patch{At: 5, Delete: 2, Insert: "FG"}),
		editOf(3, text.Patch{Delete: 2, Insert: "AB"}, text.Patch{At: 3, Delete: 1, Insert: "DD"}, text.Patch{At: 6, Delete: 2, Insert: "GH"}),
	})
}

func TestNoRangesHistoryDependsOnAnEditThatItsVersionLacks(t *testing.T) {
	const first = "abcdefgh"
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var edits [mesh.Sites]text.Edit
		for site := range edits {
			edits[site] = editOf(uint64(site + 1))
			for at := random.IntN(len(first)); at <= len(first); at += random.IntN(6) + 1 {
				p := text.Patch{At: at, Delete: min(random.IntN(4), len(first)-at), Insert: "NEW"[:random.IntN(3)]}
				if at += p.Delete; p.Delete > 0 || p.Insert != "" {
					edits[site].Patches = append(edits[site].Patches, p)
				}
			}
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			behind, ahead := withAndWithoutTheSecond(t, first, edits)
			for from := range behind.text.Len(behind.text.Version()) {
				q := Query{Within: behind.text.Version(), Range: &review.Range{From: from, To: from + 1}, Limit: 10}
				ahead.wantEntries(listAcross(q, ahead), listAcross(q, behind))
			}
		})
	}
}
