package access

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func TestAScopeIsANameOrAPrefix(t *testing.T) {
	scopes := Scopes{"contract", "merger-*"}
	for doc, want := range map[string]bool{"contract": true, "contract2": false, "merger-": true, "merger-7": true, "merger": false, "": false} {
		if scopes.Cover(doc) != want {
			t.Errorf("Cover(%q) is not %v", doc, want)
		}
	}
}

var (
	someDocs   = []string{"acme", "acme.lease", "acme.will", "acme2", "bolt.lease"}
	someScopes = slices.Concat(someDocs, []string{"*", "acme*", "acme.*", "bolt.*"})
)

func some(random *rand.Rand, from []string, most int) (chosen []string) {
	for range random.IntN(most + 1) {
		chosen = append(chosen, from[random.IntN(len(from))])
	}
	return chosen
}

// randomRules gives walls and shares, of which some are lifted, and some are for other people than ann.
func randomRules(random *rand.Rand) *Table {
	var table Table
	for i := range random.IntN(6) {
		rule := []Rule{{Names: []string{"ann"}}, {Names: []string{"bob"}}, {Groups: []string{"tax"}}}[random.IntN(3)]
		if rule.ID = fmt.Sprint(i); random.IntN(3) == 0 {
			rule.Docs = some(random, someScopes, 2)
		} else {
			rule.Doc, rule.Role = someDocs[random.IntN(len(someDocs))], []auth.Role{auth.Reader, auth.Editor}[random.IntN(2)]
		}
		table.Apply(Change{Rule: rule, Lifts: random.IntN(4) == 0})
	}
	return &table
}

// Lists and other nodes use Readable, and a replica asks Bars just before it logs. Neither may differ from Decide.
func TestEveryWayOfAskingGetsTheSameDecision(t *testing.T) {
	read, edit := Need{Roles: auth.Roles}, Need{Roles: changers}
	allowed := 0
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		table := randomRules(random)
		g := &auth.Grant{Name: "ann", Role: auth.Editor, Groups: some(random, []string{"tax"}, 1),
			Docs: some(random, someScopes, 2), Reads: some(random, someScopes, 1)}
		readable, caller := table.Readable(g), &Caller{Name: g.Name, Docs: g.Docs, Groups: g.Groups}
		for _, doc := range someDocs {
			reads, edits := table.Decide(g, read, doc) == Allowed, table.Decide(g, edit, doc) == Allowed
			listed := slices.ContainsFunc(readable.Prefixes(), func(prefix string) bool { return strings.HasPrefix(doc, prefix) })
			switch {
			case readable.Has(doc) != reads, reads && !listed:
				t.Fatalf("seed %d: reading %s is allowed: %t, but %+v is readable", seed, doc, reads, readable)
			case table.Bars(caller, doc) == edits:
				t.Fatalf("seed %d: editing %s is allowed: %t, and so is barred", seed, doc, edits)
			case edits && !reads, reads && table.WalledOff(g).Cover(doc):
				t.Fatalf("seed %d: %s can be edited unread, or read behind a wall", seed, doc)
			case edits:
				allowed++
			}
		}
		if table.Bars(caller, "") != (len(table.WalledOff(g)) > 0) {
			t.Fatalf("seed %d: a change to all documents is barred by something other than a wall", seed)
		}
	}
	if allowed < 1000 {
		t.Errorf("only %d edits were allowed, so the laws were hardly tried", allowed)
	}
}
