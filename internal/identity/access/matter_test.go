package access

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/identity/latest"
)

// set follows all that stands, unless it races with that.
func (t *Table) set(s Setting, races bool) {
	replaces, depth := t.Standing(s.Key).Next()
	if races {
		replaces = nil
	}
	t.ApplySetting(SettingChange{Setting: s, Change: latest.Change{ID: rand.Uint64(), Tag: rand.Uint64(), Depth: depth}, Replaces: replaces})
}

func matterSetting(id string, m Matter) Setting { return Setting{Key: Key{OfMatter, id}, Matter: m} }
func filingSetting(doc, in string) Setting      { return Setting{Key: Key{OfFiling, doc}, FiledIn: in} }

func (t *Table) levelOf(g *auth.Grant, doc string) (given level) {
	for _, need := range []Need{{Roles: auth.Roles}, {Roles: changers}, {Roles: changers, ChangesText: true}} {
		if t.Decide(g, need, doc) == Allowed {
			given++
		}
	}
	return given
}

func TestTeamsRestrictionsAndRefilings(t *testing.T) {
	var table Table
	team := []TeamMember{{Name: "ann", Role: Suggester}, {Group: "tax", Role: auth.Editor}}
	table.set(matterSetting("acme", Matter{Team: team, Restricted: true}), false)
	table.set(matterSetting("bolt", Matter{Team: team}), false)
	for _, doc := range []string{"acme.lease", "letter", "bolt.will"} {
		table.Apply(Change{Rule: Rule{ID: "s", Doc: doc, Role: auth.Editor, Names: []string{"guest"}}})
	}
	table.set(filingSetting("letter", "bolt"), false)
	table.set(filingSetting("bolt.side", "acme"), false)
	table.set(filingSetting("acme.open", "bolt"), false)
	table.Apply(Change{Rule: Rule{ID: "w", Docs: []string{"bolt.*"}, Names: []string{"walled"}}})
	docs := []string{"acme.lease", "bolt.side", "bolt.will", "letter", "acme.open"}
	for _, c := range []struct {
		auth.Grant
		want []level
	}{
		{auth.Grant{Name: "ann", Role: auth.Editor}, []level{2, 2, 2, 2, 2}},
		{auth.Grant{Name: "ann", Role: auth.Editor, Docs: []string{"*"}}, []level{2, 2, 3, 3, 3}},
		{auth.Grant{Name: "bob", Role: auth.Reader, Groups: []string{"tax"}}, []level{1, 1, 1, 1, 1}},
		{auth.Grant{Name: "root", Role: auth.Administrator, Docs: []string{"*"}}, []level{0, 0, 3, 3, 3}},
		{auth.Grant{Name: "guest", Role: auth.Editor}, []level{0, 0, 3, 0, 0}},
		{auth.Grant{Name: "eve", Role: auth.Editor, Docs: []string{"acme.*", "let*"}}, []level{0, 0, 0, 0, 0}},
		{auth.Grant{Name: "eve", Role: auth.Editor, Docs: []string{"bolt.l*", "acme.open"}}, []level{0, 0, 0, 3, 3}},
		{auth.Grant{Name: "walled", Role: auth.Editor, Groups: []string{"tax"}}, []level{3, 0, 0, 0, 0}},
	} {
		for i, doc := range docs {
			if got := table.levelOf(&c.Grant, doc); got != c.want[i] {
				t.Errorf("%s with %v has the level %d in %s, and should have %d", c.Name, c.Docs, got, doc, c.want[i])
			}
		}
	}
}

func randomMatter(random *rand.Rand) Matter {
	m := Matter{Restricted: random.IntN(2) == 0, Providers: [][]string{nil, {}, {"a"}, {"a", "b"}}[random.IntN(4)]}
	for _, member := range []TeamMember{{Name: "ann"}, {Group: "tax"}} {
		if member.Role = levelRoles[random.IntN(len(levelRoles))]; member.Role != "" {
			m.Team = append(m.Team, member)
		}
	}
	return m
}

// A race gives nobody more than either change would. Lists and replicas agree with Decide throughout.
func TestOfRacingChangesTheStricterHolds(t *testing.T) {
	matters := []string{"acme", "bolt"}
	for seed := range uint64(3000) {
		var tables [3]*Table // after one change, after the other, and after both
		for i := range tables {
			tables[i] = randomRules(rand.New(rand.NewPCG(seed, 0)))
		}
		random := rand.New(rand.NewPCG(seed, 1))
		other, raced := matterSetting("bolt", randomMatter(random)), someDocs[random.IntN(len(someDocs))]
		rivals := [2]Setting{matterSetting("acme", randomMatter(random)), matterSetting("acme", randomMatter(random))}
		for _, table := range tables {
			table.set(other, false)
			if seed%2 == 0 {
				table.set(rivals[0], false)
			}
		}
		if seed%2 == 0 {
			rivals = [2]Setting{filingSetting(raced, matters[random.IntN(2)]), filingSetting(raced, matters[random.IntN(2)])}
		}
		for i, s := range rivals {
			tables[i].set(s, true)
			tables[2].set(s, true)
		}
		both := tables[2]
		g := &auth.Grant{Name: "ann", Role: auth.Editor, Groups: some(random, []string{"tax"}, 1), Docs: some(random, someScopes, 2)}
		for _, doc := range someDocs {
			got, lesser := both.levelOf(g, doc), min(tables[0].levelOf(g, doc), tables[1].levelOf(g, doc))
			allows := func(table *Table) bool { return table.AllowsProvider(doc, "b") }
			caller := Caller{Name: g.Name, Docs: g.Docs, Groups: g.Groups}
			suggester := caller
			suggester.OnlySuggests = true
			switch {
			case got > lesser, got < lesser && seed%2 == 0:
				t.Fatalf("seed %d: the level in %s is %d after the race, and %d after the stricter change", seed, doc, got, lesser)
			case allows(both) != (allows(tables[0]) && allows(tables[1])):
				t.Fatalf("seed %d: the providers of %s are not those of both", seed, doc)
			case both.Bars(&caller, doc) != (got < mayEdit), both.Bars(&suggester, doc) != (got < maySuggest):
				t.Fatalf("seed %d: a replica differs about %s", seed, doc)
			case got > noAccess && !slices.ContainsFunc(both.Readable(g).Prefixes(), func(p string) bool { return strings.HasPrefix(doc, p) }):
				t.Fatalf("seed %d: %s can be read, and is not listed", seed, doc)
			}
		}
	}
}

func TestAVoidChangeOnlyNarrows(t *testing.T) {
	var table Table
	void := func(s Setting) {
		replaces, depth := table.Standing(s.Key).Next()
		table.ApplySetting(SettingChange{Setting: s, Change: latest.Change{ID: rand.Uint64(), Tag: rand.Uint64(), Depth: depth, Void: true}, Replaces: replaces})
	}
	eve := []TeamMember{{Name: "eve", Role: auth.Editor}}
	table.set(matterSetting("acme", Matter{Restricted: true}), false)
	table.set(matterSetting("open", Matter{Team: eve}), false)
	void(matterSetting("acme", Matter{Team: eve}))
	void(matterSetting("bolt", Matter{Team: eve, Restricted: true}))
	void(filingSetting("acme.moved", "open"))
	for _, doc := range []string{"acme.lease", "bolt.lease", "acme.moved"} {
		if table.levelOf(&auth.Grant{Name: "eve", Role: auth.Editor, Docs: []string{"*"}}, doc) != noAccess {
			t.Errorf("a void change opened %s", doc)
		}
	}
}
