//go:build long

package conformance

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// keystroke replaces some words of its clause, or else types after the key before it. One that is in flight has the first version as its base.
type keystroke struct {
	old, typed string
	inFlight   bool
}

type typist struct {
	author string
	keys   []keystroke
}

// retypings each have a clause, "Clause N: pay within 30 days.", and their typists are at different sites.
var retypings = []struct {
	typists  []typist
	wordings string // empty for no conflict
	settled  string
}{
	{[]typist{{"ann", []keystroke{{old: "30", typed: "4"}, {typed: "5"}}}, {"bob", []keystroke{{old: "30", typed: "6"}, {typed: "0"}}}}, "[{ann 45} {bob 60}]", "45"},
	{[]typist{{"ann", []keystroke{{old: "30"}, {typed: "4"}, {typed: "5"}}}, {"bob", []keystroke{{old: "30"}, {typed: "6"}, {typed: "0"}}}}, "[{ann 45} {bob 60}]", "60"},
	{[]typist{{"ann", []keystroke{{old: "30", typed: "4"}, {typed: "5"}}}, {"bob", []keystroke{{old: "30", typed: "6"}, {typed: "0"}}},
		{"cat", []keystroke{{old: "30 days", typed: "1"}, {typed: " "}, {typed: "year"}}}}, "[{ann 45 days} {bob 60 days} {cat 1 year}]", "1 year"},
	{[]typist{{"bot", []keystroke{{old: "30", typed: "45"}}}, {"bot", []keystroke{{old: "30", typed: "60"}}}}, "[{bot 45} {bot 60}]", "45"},
	{[]typist{{"ann", []keystroke{{old: "30", typed: "45"}, {old: "45", typed: "60"}, {old: "60", typed: "9"}, {typed: "0"}}}}, "", ""},
	{[]typist{{"bot", []keystroke{{old: "30", typed: "45"}, {old: " days", typed: " weeks", inFlight: true}}}, {"bot", []keystroke{{old: "within ", typed: "in "}}}}, "", ""},
	{[]typist{{"bot", []keystroke{{old: "30", typed: "45"}}}, {"bot", []keystroke{{old: "30"}}}}, "", ""},
}

// retype sends a typist's keys, each on the version that acknowledged the one before. Keys are placed by the text of that version.
func (p typist) retype(t *testing.T, n *lab.Node, clause int, first string) {
	base, last := first, ""
	for i, key := range p.keys {
		if key.inFlight {
			base = first
		}
		text := want(t, n, "GET /v1/docs/d?at="+base, "", "200").Text
		start := strings.Index(text, fmt.Sprintf("Clause %d:", clause)) + len("Clause 0:")
		line := text[start:]
		at := strings.Index(line, key.old)
		if key.old == "" && last == "" {
			at = len(" pay within ")
		} else if key.old == "" {
			at = strings.Index(line, last) + len(last)
		} else {
			last = ""
		}
		id := fmt.Sprintf("%s:%s-%d-%d", p.author, n.Site, clause, i)
		base, last = want(t, n, edits, edit(id, base, 0, patchJSON(start+at, len(key.old), key.typed)), "200").Version, last+key.typed
	}
}

type wordedConflict struct {
	ID, Original, Before string
	From, To             int
	Cut                  bool
	Rivals, Wordings     []struct{ Author, Text string }
}

// theOneList requires that every site gives the same list.
func theOneList(t *testing.T, c *lab.Cluster, when string) (version string, conflicts []wordedConflict) {
	for i, n := range c.Nodes {
		var list struct {
			Version   string
			Conflicts []wordedConflict
		}
		must(t, json.Unmarshal([]byte(want(t, n, "GET /v1/docs/d/conflicts?fresh=true", "", "200").body), &list))
		if i > 0 && !reflect.DeepEqual(list.Conflicts, conflicts) {
			t.Fatalf("%s, %s lists\n%+v\nand another site\n%+v", when, n, list.Conflicts, conflicts)
		}
		version, conflicts = list.Version, list.Conflicts
	}
	return version, conflicts
}

func TestWordingsOutlastExpiryARestartAndAWipe(t *testing.T) {
	c, v, _, n := startFallible(t, lab.Config{Binary: withShortWindow(t), Delays: &lab.Standard})
	var contract strings.Builder
	var wanted []string
	for clause, r := range retypings {
		fmt.Fprintf(&contract, "Clause %d: pay within 30 days.\n", clause)
		if r.wordings != "" {
			wanted = append(wanted, r.wordings)
		}
	}
	first := createWithText(t, v, contract.String())
	var typing sync.WaitGroup
	for clause, r := range retypings {
		for site, p := range r.typists {
			typing.Go(func() { p.retype(t, c.Nodes[site], clause, first) })
		}
	}
	typing.Wait()

	_, listed := theOneList(t, c, "at first")
	var got []string
	for _, conflict := range listed {
		sides := slices.SortedFunc(slices.Values(conflict.Wordings), func(a, b struct{ Author, Text string }) int { return strings.Compare(a.Author+a.Text, b.Author+b.Text) })
		got = append(got, fmt.Sprint(sides))
	}
	if !slices.Equal(got, wanted) || slices.ContainsFunc(listed, func(c wordedConflict) bool { return c.Cut }) {
		t.Fatalf("the text is\n%sand the conflicts are %+v\nwant the wordings %s", textAt(t, v), listed, wanted)
	}

	// Others add to the end at every site, while each fault happens and until all that came before it has expired.
	through := func(name string, fault func()) {
		before := want(t, v, "GET /v1/docs/d?fresh=true", "", "200").Version
		var load sync.WaitGroup
		done := make(chan struct{})
		stop := sync.OnceFunc(func() { close(done); load.Wait() })
		defer stop()
		for _, node := range c.Nodes {
			load.Go(func() { addNotes(node, done) })
		}
		fault()
		labtest.WaitReady(t, c.Nodes)
		for _, node := range c.Nodes {
			eventually(t, "the version expired", func() bool { return ask(t, node, "GET /v1/docs/d?at="+before, "").status == 410 })
		}
		stop()
		if _, now := theOneList(t, c, "after "+name); !reflect.DeepEqual(now, listed) {
			t.Fatalf("after %s the list is\n%+v\nwant\n%+v", name, now, listed)
		}
	}
	restart := func() { restartAllAfter(t, c, 0) }
	wipe := func() {
		n.Kill()
		must(t, n.Wipe())
		must(t, n.Start())
	}
	through("expiry", func() {})
	through("a restart", restart)
	through("a wipe", wipe)

	for i, conflict := range listed {
		version, _ := theOneList(t, c, "between settlements")
		body := fmt.Sprintf(`{"id":"judge:%d","base":%q,"text":%q}`, i, version, retypings[i].settled)
		want(t, c.Nodes[(i+2)%len(c.Nodes)], "POST /v1/docs/d/conflicts/"+conflict.ID+"/settle", body, "200")
	}
	listed = []wordedConflict{}
	through("settling and a restart", restart)
	const settled = "Clause 0: pay within 45 days.\nClause 1: pay within 60 days.\nClause 2: pay within 1 year.\nClause 3: pay within 45 days.\n" +
		"Clause 4: pay within 90 days.\nClause 5: pay in 45 weeks.\nClause 6: pay within 45 days.\n"
	for _, node := range c.Nodes {
		if text := textAt(t, node); !strings.HasPrefix(text, settled) {
			t.Errorf("%s has %q", node, text)
		}
	}
}

// addNotes inserts at the end as one author, who therefore makes no conflict.
func addNotes(n *lab.Node, done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(5 * time.Millisecond):
		}
		if read := tryAsk(n, "GET /v1/docs/d", ""); read.status == 200 {
			tryAsk(n, edits, edit(fmt.Sprint("clerk:", editsSent.Add(1)), read.Version, 0, patchJSON(len(read.Text), 0, "~")))
		}
	}
}
