package document

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func (r *rig) note(doc string, site mesh.Site, news change.News) {
	d := r.Get(doc)
	if r.applied[site]++; d == nil {
		d = r.Create(doc, r)
	}
	r.NoteChange(d, news, site, r)
}

func (r *rig) indexedNames() (names []string) {
	r.tables.Disk.Scan(r.tables.Changes, r.tables.Changes.End(), func(_, row []byte) bool {
		names = append(names, string(row[1:]))
		return true
	})
	return names
}

func TestTheIndexOfChangesHasOnlyTheLatestPositions(t *testing.T) {
	r := newRig(t, 1<<30)
	for round := range 30 {
		for _, doc := range []string{"lease", "lease~v~secret", "will"} {
			r.note(doc, mesh.Site(round%2), change.News{Kinds: change.KindsOf(change.Changed)})
		}
		if r.save(); round%7 == 0 {
			r.restart()
		}
	}
	if names := r.indexedNames(); !slices.Equal(names, []string{"lease", "lease", "will", "lease", "lease", "will"}) {
		t.Errorf("three documents that changed at two sites have the rows %q", names)
	}
	for range 3 {
		r.applied[2]++
		r.Erase("lease", r)
		r.NoteErasure("lease", mesh.Vector{2: r.applied[2]})
		r.eraseForGood("lease")
	}
	if names := r.indexedNames(); !slices.Equal(names, []string{"will", "will", "lease"}) {
		t.Errorf("an erasure leaves the rows %q", names)
	}
}

// Pages of any size are read between changes, checkpoints and restarts, and some are finished only after those.
func TestPagesGiveEachLatestChangeAndEveryMention(t *testing.T) {
	for seed := range uint64(50) {
		r, draw := newRig(t, 1<<30), rand.New(rand.NewPCG(seed, 0))
		var saved mesh.Vector
		var begun *Changes
		place, owed := change.After(0, saved), map[string]uint64{}
		begin := func() {
			begun = r.Changes(ChangeQuery{After: place, Kinds: change.Told, Limit: 1 + draw.IntN(5), First: mesh.Site(draw.IntN(3))}, saved, r)
		}
		finish := func() bool {
			page, _ := begun.Read(func(string, Version) string { return "" })
			for _, c := range page.Changes {
				for what, seq := range owed {
					about, name, _ := strings.Cut(what, "@")
					isNamed := name == "" || slices.Contains(c.Mentions, name) || slices.Contains(c.Mentions, change.Anyone)
					if about == fmt.Sprint(c.Doc, c.Kind, c.Site) && isNamed && seq <= c.Seq {
						delete(owed, what)
					}
				}
			}
			place, begun = page.Through, nil
			return page.More
		}
		for range 400 {
			switch n := draw.IntN(20); {
			case n < 12:
				doc, site, kind := fmt.Sprint("doc", draw.IntN(1+draw.IntN(20))), mesh.Site(draw.IntN(3)), change.Kind(draw.IntN(int(change.Erased)))
				news := change.News{Kinds: change.KindsOf(kind, change.Changed)}
				for kind == change.Comment && len(news.Mentions) < 20 {
					news.Mentions = append(news.Mentions, fmt.Sprint("name", draw.IntN(1000)))
				}
				r.note(doc, site, news)
				for _, name := range append(news.Mentions, "") {
					owed[fmt.Sprint(doc, kind, site)+"@"+name] = r.applied[site]
				}
			case n < 14:
				if r.save(); n == 13 {
					r.restart()
				}
				saved = r.applied
			case begun == nil:
				begin()
			default:
				finish()
			}
		}
		for begin(); finish(); begin() {
		}
		if len(owed) > 0 {
			t.Fatalf("seed %d: never told of %v", seed, owed)
		}
	}
}
