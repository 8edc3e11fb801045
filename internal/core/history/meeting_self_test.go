package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// retype has Ann suggest something, with a lookout, in a text of one letter, so that its words are often typed back. She makes most of the edits herself.
func (r *rig) retype(sites int) (lookout text.PinID) {
	r.apply(document.Edit{Edit: text.Edit{ID: "first", Key: 1, Patches: []text.Patch{{Insert: "oooooooo"}}}})
	seen := [mesh.Sites]mesh.Vector{r.text.Version(), r.text.Version(), r.text.Version()}
	suggestAt := r.rand.IntN(3)
	for i := range suggestAt + 2 + r.rand.IntN(5) {
		site := mesh.Site(r.rand.IntN(sites))
		seen[site] = seen[site].Join(seen[r.rand.IntN(sites)])
		e := text.Edit{Site: site, ID: fmt.Sprint("edit:", i), Key: r.rand.Uint64(), Base: seen[site], Seen: seen[site]}
		e.Author.Name = []string{"ann", "ann", "ann", "bob"}[r.rand.IntN(4)]
		p := text.Patch{At: r.rand.IntN(r.text.Len(e.Base) + 1)}
		if p.Delete = min(r.rand.IntN(3), r.text.Len(e.Base)-p.At); p.Delete == 0 || r.rand.IntN(3) > 0 {
			p.Insert = strings.Repeat("o", 1+r.rand.IntN(2))
		}
		e.Patches, e.Retypes = []text.Patch{p}, p.Insert == "" && r.rand.IntN(3) == 0
		if i == suggestAt {
			p.Delete = min(r.rand.IntN(6), r.text.Len(e.Base)-p.At)
			s := &review.Suggestion{ID: "s", Mode: review.Suggest, Author: text.Author{Name: "ann"}, Base: e.Base, Guards: review.TextOf(r.text, e.Base).Guards([]text.Patch{p})}
			e.ID, e.Author, e.Patches, e.Retypes, e.Pins = s.ID, s.Author, nil, false, s.Pins()
			watch := text.Lookout{Author: "ann", Replaces: p.Delete > 0 && p.Insert != ""}
			lookout, e.Pins = text.PinIDOf(e.Key, len(e.Pins)), append(e.Pins, watch.Pins(p.At, p.At+p.Delete)...)
		}
		r.apply(document.Edit{Edit: e, UnixMS: r.clock.Wall.UnixMilli() + int64(i)})
		seen[site][site]++
	}
	return lookout
}

func TestTheHistoryMissesNoRivalOfWordsThatWereTypedBack(t *testing.T) {
	seeds := []uint64{4743, 31558} // In these, the edit that wrote an end of the words comes after a rival.
	for seed := range *meetings {
		seeds = append(seeds, seed)
	}
	for _, sites := range []int{1, mesh.Sites} {
		rivals, own, named := 0, 0, 0
		for _, seed := range seeds {
			r := newRig(t, seed)
			lookout := r.retype(sites)
			now, length := review.TextOf(r.text, r.text.Version()), r.text.Len(r.text.Version())
			s := now.Find("s", review.Everywhere)
			if s.Outdated {
				continue
			}
			got, want := r.meetingOf(now, s), r.text.Meetings(lookout, 1, 0, length)[0]
			if missesAny(got, want) || got.To > length {
				t.Errorf("%d sites, seed %d: the history has %+v, and a merge %+v", sites, seed, got, want)
			}
			if sites == 1 && r.keepsItsEnds(s) && !slices.Equal(got.Rivals, want.Rivals) {
				t.Errorf("seed %d: with no race the history has %+v, and a merge %+v", seed, got, want)
			}
			rivals, named = rivals+len(want.Rivals), named+len(got.Rivals)
			own += len(slices.DeleteFunc(want.Rivals, func(r text.Rival) bool { return r.Author != "ann" }))
		}
		if t.Logf("%d sites: %d edits were named, for %d rivals, %d of them her own", sites, named, rivals, own); own < int(*meetings)/50 || named > rivals*3/2 {
			t.Error("too few were rivals")
		}
	}
}

// keepsItsEnds reports whether the first and last characters that a suggestion guards are still there.
func (r *rig) keepsItsEnds(s *review.Suggestion) bool {
	for pin := range r.text.Pins(r.text.Version(), 0, r.text.Len(r.text.Version()), ^text.PinKinds(0)) {
		if isBound := pin.ID-s.Pin() <= 2; isBound && pin.Dead {
			return false
		}
	}
	return true
}

// Ann removes her suggestion's words, and then an undo or a paste of hers puts them back.
func TestTheHistoryFollowsWordsThatCameBackOrSaysThatItCannot(t *testing.T) {
	for name, c := range map[string]struct {
		gone, back text.Patch
		want       []text.Rival
	}{
		"replaced": {text.Patch{At: 4, Delete: 3, Insert: "6"}, text.Patch{At: 4, Delete: 1}, []text.Rival{{ID: "ann:3", Author: "ann", Text: "6", Deleted: "300"}}},
		"deleted":  {text.Patch{At: 4, Delete: 3}, text.Patch{At: 4}, nil},
		"moved":    {text.Patch{At: 3, Delete: 5}, text.Patch{At: 6}, []text.Rival{{}}},
	} {
		r := newRig(t, 0)
		r.editAsAnn(text.Edit{Patches: []text.Patch{{Insert: "pay 300 days"}}})
		r.suggestAsAnn([]text.Patch{{At: 4, Delete: 3, Insert: "45"}})
		before := review.TextOf(r.text, r.text.Version())
		slice := sheet.Live(r.text, r.text.Version()).Overlaid(before.PinKeys).Slice(c.gone.At, c.gone.At+c.gone.Delete)
		r.editAsAnn(text.Edit{Patches: []text.Patch{c.gone}})
		var paste text.Edit
		plan := sheet.NewPlan(sheet.Live(r.text, r.text.Version()), "paste", uint64(len(r.versions)))
		plan.Replace(c.back.At, c.back.At+c.back.Delete, slice)
		paste.Pins, paste.Unpins = review.TextOf(r.text, r.text.Version()).StandIns(plan, text.Undoing)
		plan.Emit(text.Undoing).Into(&paste)
		r.editAsAnn(paste)
		now := review.TextOf(r.text, r.text.Version())
		s := now.Find("s", review.Everywhere)
		if met := r.meetingOf(now, s); s.Outdated || !slices.Equal(met.Rivals, c.want) {
			t.Errorf("%s: the history has %+v for %+v", name, met, s)
		}
	}
}
