package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/residue"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func fresh(t *testing.T) *Index {
	x := New(filepath.Join(t.TempDir(), Folder), 0)
	t.Cleanup(func() { _ = x.Discard() })
	return x
}

func TestFindAgreesWithAMap(t *testing.T) {
	for seed := range uint64(3) {
		x, r, model := fresh(t), rand.New(rand.NewPCG(seed, 0)), map[string][]Term{}
		name := func() string { return fmt.Sprintf("%c.%d", 'a'+r.IntN(4), r.IntN(120)) }
		terms := func(n int) (all []Term) {
			for range n {
				all = append(all, TermOf([]byte{byte(r.IntN(8))}))
			}
			return slices.Compact(slices.Sorted(slices.Values(all)))
		}
		for step := range 1500 {
			switch doc := name(); {
			case step%500 == 499:
				must(t, x.Clear(mesh.ShardOf(doc)), x.Scrub(t.Context()), x.Close(t.Context()), x.Load())
				maps.DeleteFunc(model, func(other string, _ []Term) bool { return mesh.ShardOf(other) == mesh.ShardOf(doc) })
			case r.IntN(5) == 0:
				must(t, x.Remove(doc))
				delete(model, doc)
			default:
				model[doc] = terms(r.IntN(8))
				must(t, x.Put(doc, model[doc], nil))
			}
			if step%5 != 0 {
				continue
			}
			choices := [][]string{{""}, {"a.1", "b.", "d.77"}, {"c.", "d.1"}, nil}
			queries := []Query{{terms(1 + r.IntN(3)), choices[r.IntN(4)]}, {terms(3), choices[r.IntN(4)]}}
			after, limit := name()[:r.IntN(4)], 1+r.IntN(60)
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(doc string) bool {
				return doc <= after || !slices.ContainsFunc(queries, func(q Query) bool {
					return slices.ContainsFunc(q.Prefixes, func(prefix string) bool { return strings.HasPrefix(doc, prefix) }) &&
						!slices.ContainsFunc(q.Terms, func(term Term) bool { return !slices.Contains(model[doc], term) })
				})
			})
			got, err := x.Find(t.Context(), placement.All, queries, after, limit)
			if want = want[:min(limit, len(want))]; err != nil || !slices.Equal(got, want) {
				t.Fatalf("seed %d, step %d: %v after %q gives %v and %v, not %v", seed, step, queries, after, got, err, want)
			}
		}
	}
}

// A term is only a hash, but whoever has the disk can try words against it.
func TestAScrubLeavesNoTermOfARemovedDocument(t *testing.T) {
	// These spell "!first", "middle" and "~~last", so that two of them are the bounds of a table.
	secrets := []Term{termAt([]byte("!first")), termAt([]byte("middle")), termAt([]byte("~~last"))}
	for _, hasCompany := range []bool{false, true} {
		x := fresh(t)
		left := func() (found []string) {
			for _, term := range secrets {
				if in, err := residue.Search(x.dir, string(term.appendTo(nil)), 1); err != nil || len(in) > 0 {
					found = append(found, fmt.Sprint(string(term.appendTo(nil)), in, err))
				}
			}
			return found
		}
		for i := 0; hasCompany && i < 300; i++ {
			must(t, x.Put(fmt.Sprint("other", i), []Term{termAt([]byte("common"))}, nil))
		}
		must(t, x.Put("lease", secrets, []byte("note")), x.Flush(t.Context()), x.Put("lease", secrets[1:], nil), x.Flush(t.Context()))
		if len(left()) != len(secrets) {
			t.Fatalf("before the scrub, the search finds only %v", left())
		}
		must(t, x.Remove("lease"), x.Close(t.Context()), x.Load(), x.Scrub(t.Context()))
		if found := left(); len(found) > 0 {
			t.Errorf("the files still have %v", found)
		}
	}
}

func TestDamageIsReportedAndNothingIsLeftAfterADiscard(t *testing.T) {
	x := fresh(t)
	if _, err := x.Find(t.Context(), placement.All, []Query{{[]Term{1}, []string{""}}}, "", 1); err != nil || x.Remove("lease") != nil || x.SetBookmark(0, []byte("b")) != nil {
		t.Fatal("an empty index fails")
	} else if _, err := os.Stat(x.dir); err == nil {
		t.Fatal("an empty index has files")
	}
	must(t, x.Put("lease", []Term{1}, nil), x.Close(t.Context()))
	tables, _ := filepath.Glob(filepath.Join(x.dir, "*.sst"))
	content, err := os.ReadFile(tables[0])
	content[3] ^= 0xff
	must(t, err, os.WriteFile(tables[0], content, 0o600), x.Load())
	if found, err := x.Find(t.Context(), placement.All, []Query{{[]Term{1}, []string{""}}}, "", 1); err == nil || x.Err() == nil {
		t.Errorf("a damaged index finds %v, with %v", found, err)
	}
	must(t, x.Discard(), x.Err(), x.Put("sale", []Term{1}, nil))
	if found, err := x.Find(t.Context(), placement.All, []Query{{[]Term{1}, []string{""}}}, "", 9); !slices.Equal(found, []string{"sale"}) {
		t.Errorf("the new index finds %v, with %v", found, err)
	}
}
