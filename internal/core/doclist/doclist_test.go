package doclist

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
)

// shard has sorted records, and counts what is read. Package document tests the law through crashes, snapshots and erasures.
type shard struct {
	*kvtest.Disk
	records       []Entry
	gets, visited int
}

func (s *shard) index() Index  { return Index{s, kv.Table("L"), s.each} }
func (s *shard) View() kv.View { return s }

func (s *shard) Get(key []byte) ([]byte, error) {
	s.gets++
	return s.Disk.Get(key)
}

func (s *shard) each(_ kv.Reader, from string, visit func(Entry) bool) error {
	first, _ := slices.BinarySearchFunc(s.records, Entry{Name: from}, ByName.Compare)
	for _, e := range s.records[first:] {
		if s.visited++; !visit(e) {
			break
		}
	}
	return nil
}

// round tidies the index, and then saves some records.
func (s *shard) round(t *testing.T, saved ...Entry) {
	for at := (Progress{Unfinished: true}); at.Unfinished; {
		var batch kv.Batch
		u, _ := s.index().Update(&batch, nil)
		var err error
		if at, err = u.Tidy(at, Sizes{Least: 1, Volume: 4096}); err != nil {
			t.Fatal(err)
		}
		for i := 0; i < len(saved) && !at.Unfinished; i++ {
			u.Put(saved[i])
		}
		s.Commit(batch)
	}
}

func (s *shard) find(t *testing.T, q Query) []Entry {
	search := NewSearch(q, t.Context().Err)
	if err := search.Add(&Shard{Index: s.index()}); err != nil {
		t.Fatal(err)
	}
	return search.Found()
}

// largeShard has three volumes, which were split from one.
func largeShard(t *testing.T) *shard {
	s := &shard{Disk: kvtest.NewDisk(), records: []Entry{{Name: "m-00000"}}}
	var all []Entry
	for i, changed := range rand.New(rand.NewPCG(1, 2)).Perm(12_000) {
		title := fmt.Sprintf("%s of müller%x", []string{"lease", "deed"}[changed%2], uint32(i*2654435761))
		all = append(all, Entry{fmt.Sprintf("m-%05d", i), title, int64(changed)})
	}
	s.round(t, all...)
	s.records = all
	s.round(t)
	return s
}

var everyName = SpansOf([]string{"*"}, nil)

func TestASearchReadsFewOfAShardsRowsAndNoRecord(t *testing.T) {
	s := largeShard(t)
	middle := s.records[9000]
	for _, q := range []Query{
		{Names: everyName},
		{Names: everyName, After: middle},
		{Names: everyName, Words: []string{"lease"}},
		{Names: everyName, Words: []string{"lease", "deed"}},
		{Names: everyName, Words: strings.Fields(middle.Title)},
		{Names: everyName, Words: []string{"novation"}},
		{Names: everyName, Words: []string{"zq"}},
		{Names: everyName, Words: []string{"z"}},
		{Names: SpansOf([]string{"m-0900*", "m-00017"}, nil)},
		{Names: SpansOf([]string{"*"}, []string{"m-0*"})},
	} {
		for q.Order = range orders {
			s.gets, s.visited, q.Limit = 0, 0, 5
			want := slices.DeleteFunc(slices.Clone(s.records), func(e Entry) bool {
				lacks := func(word string) bool { return !strings.Contains(e.Name+" "+e.Title, word) }
				return !q.Names.Has(e.Name) || slices.ContainsFunc(q.Words, lacks) || q.After.Name != "" && q.Order.Compare(e, q.After) <= 0
			})
			slices.SortFunc(want, q.Order.Compare)
			if found := s.find(t, q); !slices.Equal(found, want[:min(len(want), 5)]) || s.visited > 0 || s.gets > 40 {
				t.Errorf("%+v found %v in %d rows and %d records", q, found, s.gets, s.visited)
			}
		}
	}
}

func TestWithoutAnIndexASearchLeapsOverHiddenRecords(t *testing.T) {
	s := largeShard(t)
	s.Disk, s.visited = kvtest.NewDisk(), 0
	found := s.find(t, Query{Names: SpansOf([]string{"m-00017", "m-0900*"}, nil), Order: ByChange, Limit: 100})
	if len(found) != 11 || s.visited > 50 {
		t.Errorf("found %d in %d records", len(found), s.visited)
	}
}

func TestARowThatIsCutShortIsDamage(t *testing.T) {
	x := Index{Table: kv.Table("L")}
	volume := x.volume(beyondNames)
	for _, key := range [][]byte{x.loose().Named("a"), x.fences(ByName).Named(beyondNames), blocksOf(volume, ByName).Key(0), postingsOf(volume).Named("m-")} {
		s := &shard{Disk: kvtest.NewDisk()}
		for i := range 100 {
			s.records = append(s.records, Entry{Name: fmt.Sprintf("m-%02d", i)})
		}
		s.round(t)
		s.Commit(kv.Batch{{Key: key, Value: []byte{9, 'm'}}})
		search := NewSearch(Query{Names: everyName, Words: []string{"m-"}, Limit: 1}, t.Context().Err)
		if err := search.Add(&Shard{Index: s.index()}); !errors.Is(err, kv.ErrDamaged) {
			t.Errorf("%q: %v", key, err)
		}
	}
}

func TestSpansHaveTheNamesThatThePatternsAllow(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	name := func() (s string) {
		for range random.IntN(4) {
			s += string("-az"[random.IntN(3)])
		}
		return s
	}
	patterns := func() (list []string) {
		for range random.IntN(4) {
			list = append(list, name()+"*"[:random.IntN(2)])
		}
		return list
	}
	for range 20_000 {
		allowed, denied, doc := patterns(), patterns(), name()
		covers := func(pattern string) bool {
			prefix, open := strings.CutSuffix(pattern, "*")
			return doc == pattern || open && strings.HasPrefix(doc, prefix)
		}
		if want := slices.ContainsFunc(allowed, covers) && !slices.ContainsFunc(denied, covers); SpansOf(allowed, denied).Has(doc) != want {
			t.Fatalf("%q without %q should have %q: %v", allowed, denied, doc, want)
		}
	}
}
