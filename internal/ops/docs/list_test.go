package docs

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// listUnder runs PagesUnder to its end, on some sorted names.
func listUnder(t *testing.T, all, prefixes []string, after string, wanted int) (names []string, requests int) {
	table := dispatch.NewTable(nil)
	ListOp.Substitute(table, func(_ context.Context, q ListQuery) ([]string, error) {
		requests++
		page := slices.DeleteFunc(slices.Clone(all), func(doc string) bool { return doc <= q.After || !strings.HasPrefix(doc, q.Prefix) })
		return first(page, q.Limit), nil
	})
	for page, err := range PagesUnder(&dispatch.Request{Table: table, Context: t.Context()}, prefixes, after, wanted) {
		if err != nil {
			t.Fatal(err)
		}
		names = append(names, page...)
	}
	return names, requests
}

func TestPagesHaveEveryNameUnderTheirPrefixesOnce(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func(count, longest int) (names []string) {
			for range count {
				name := make([]byte, 1+random.IntN(longest))
				for i := range name {
					name[i] = "-.0az"[random.IntN(5)]
				}
				names = append(names, string(name))
			}
			return slices.Compact(slices.Sorted(slices.Values(names)))
		}
		all, scopes, after := some(random.IntN(2000), 7), some(random.IntN(12), 4), some(1, 3)[0]
		if seed%10 == 0 {
			scopes = append(scopes, "*")
		}
		if seed%3 == 0 {
			after = ""
		}
		prefixes := access.Reach{Docs: scopes}.Prefixes()
		want := slices.DeleteFunc(slices.Clone(all), func(doc string) bool {
			return doc <= after || !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(doc, prefix) })
		})
		if got, _ := listUnder(t, all, prefixes, after, 1+random.IntN(200)); !slices.Equal(got, want) {
			t.Errorf("seed %d: under %q and after %q are %d names, and %d were listed", seed, prefixes, after, len(want), len(got))
		}
	}
}

// A group may be on every team, and an outsider may have to pass over every document.
func TestAListTakesFewRequests(t *testing.T) {
	var all, teams []string
	for i := range 4000 {
		teams = append(teams, fmt.Sprintf("m%04d.", i))
		all = append(all, teams[i]+"lease")
	}
	for name, c := range map[string]struct{ all, prefixes []string }{
		"empty matters": {all[3990:], teams}, "small matters": {all, teams}, "one scope": {all, []string{""}},
	} {
		if names, requests := listUnder(t, c.all, c.prefixes, "", 2); len(names) != len(c.all) || requests > 15 {
			t.Errorf("%s: %d names took %d requests", name, len(names), requests)
		}
	}
}
