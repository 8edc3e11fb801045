package bench

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/prose"
)

func TestAClauseKeepsItsSlotWhileOthersComeAndGo(t *testing.T) {
	line := func(letter string) string { return strings.Repeat(letter, shortestClause) + "\n" }
	text := newRope("Heading\n" + line("a") + line("b") + line("c") + line("d"))
	r := newRoster(text)
	initials := func() (all string) {
		for _, clause := range r.clauses(text) {
			all += text.slice(int(clause.from), 1)
		}
		return all
	}
	endOf := func(slot int) int { return int(r.clauses(text)[slot].to) }
	for _, c := range []struct {
		what string
		edit func() client.Patch
		want string
	}{
		{"a join", func() client.Patch { return client.Patch{At: endOf(0), Delete: 1} }, "aacd"},
		{"a new clause", func() client.Patch { return client.Patch{At: endOf(2), Insert: "\n" + strings.TrimSpace(line("e"))} }, "aecd"},
		{"another, with no slot free", func() client.Patch { return client.Patch{At: endOf(0), Insert: "\n" + strings.TrimSpace(line("f"))} }, "aecd"},
		{"a long insert", func() client.Patch { return client.Patch{At: endOf(3), Insert: strings.Repeat("g", 3*maxPiece)} }, "aecd"},
	} {
		if !text.apply([]client.Patch{c.edit()}) || initials() != c.want {
			t.Fatalf("after %s the slots have %q, want %q", c.what, initials(), c.want)
		}
	}
}

// A line feed that is added or deleted by mistake would make the load another one, and no check of the cluster would tell.
func TestEachKindOfEditHasItsShareAndItsEffect(t *testing.T) {
	const n = 200_000
	a, doc, home, m := desk()
	m.roster = newRoster(m.text)
	m.version = "with a roster"
	m.history.Store(nil)
	m.publish(oldestBase, true)
	lineFeeds := map[kind][2]int{adding: {0, 1}, joining: {1, 0}, moving: {1, 0}} // deleted and inserted
	var made [len(kinds)]float64
	for i := range n {
		d := a.redraft(a.rewrite(doc, home, m, oldestBase), a.kind())
		if made[d.kind]++; d.kind == wording {
			continue
		}
		body, _ := a.encode(d, countedIDs{}, i)
		var edit client.Edit
		if err := json.Unmarshal(body, &edit); err != nil {
			t.Fatalf("%s: %v", body, err)
		}
		var got [2]int
		for _, p := range edit.Patches {
			got[0], got[1] = got[0]+strings.Count(m.text.slice(p.At, p.Delete), "\n"), got[1]+strings.Count(p.Insert, "\n")
		}
		if got != lineFeeds[d.kind] {
			t.Fatalf("%s deletes and inserts %v line feeds", body, got)
		}
	}
	for k := adding; k <= moving; k++ {
		if share := made[k] / n * agentShare; math.Abs(share/kinds[k].share-1) > 0.2 {
			t.Errorf("one edit in %.0f is %q, want %.0f", 1/share, kinds[k].step, 1/kinds[k].share)
		}
	}
}

func TestTheReviewersChecksCatchLies(t *testing.T) {
	s := &site{name: "v"}
	r := &run{docs: []*document{{mirrors: [3]*mirror{{site: s}}}}}
	rv := &reviewers{run: r}
	sees := func(id string, f fate, sightings ...string) {
		rv.changes.Store(id, &change{words: "fee", fate: f})
		for _, words := range sightings {
			rv.saw(s, client.Applied{ID: id, Patches: []client.Patch{{Insert: words}}})
		}
	}
	sees("accepted", applied, "fee")
	sees("rejected", notApplied)
	if rv.checkChanges(); len(r.failures.lines()) > 0 {
		t.Fatal(r.failures.lines())
	}
	sees("lost", applied)
	sees("doubled", applied, "fee", "fee")
	sees("garbled", applied, "foe")
	sees("unwanted", notApplied, "fee")
	rv.checkChanges()
	rv.comments.Store("dropped", prose.New(1).Sentence())
	if err := rv.checkComments(s, nil); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"acknowledged but never seen", "applied twice", "wrong words accepted", "rejected but applied", "wrong comment"} {
		if r.failures.totals()[want] != 1 {
			t.Errorf("missed %q, and found %q", want, r.failures.lines())
		}
	}

	var got paragraphs
	if err := json.Unmarshal([]byte(`{"paragraphs":[{"from":4,"to":7,"text":"§ 1"},{"from":8,"to":11,"text":"Fee"}]}`), &got); err != nil {
		t.Fatal(err)
	}
	for text, isRight := range map[string]bool{"§ 1\nFee": true, "§ 1\nFoe": false, "§ 1 Fee": false} {
		if err := got.check(text); (err == nil) != isRight {
			t.Errorf("against %q: %v", text, err)
		}
	}
}
