package conformance

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// noMidnight is a pool day that no test outlasts.
const noMidnight = 5 * 365 * 24 * time.Hour

func start(t *testing.T, config lab.Config) (c *lab.Cluster, first, last *lab.Node) {
	config.PoolPeriod = noMidnight
	c = labtest.Start(t, config)
	return c, c.Nodes[0], c.Nodes[len(c.Nodes)-1]
}

func TestRequestsAndTheirErrors(t *testing.T) {
	c, a, b := start(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}, PoolLimit: 1})
	empty, foreign := create(t, a, "d"), create(t, a, "other")
	first := edit("w:1", empty, 1, `{"at":0,"insert":"hé😀"},{"at":0,"insert":"\u2028\u0000"}`)
	ack := want(t, a, edits, first, "200")
	v := ack.Version

	onlyRow := regexp.MustCompile(`^\{"doc":"d","id":"w:1","tokens":1,"time":"[-0-9]{10}T[:.0-9]+Z"\}\n$`)
	for _, n := range c.Site(a.Site) {
		if pool := want(t, n, "GET /v1/pool?day="+ack.Day, "", "200"); pool.Spent != 1 || pool.Limit != 1 || pool.Day != ack.Day {
			t.Errorf("the pool at %s, right after the edit: %s", n, pool.body)
		}
		if ledger := want(t, n, "GET /v1/pool/charges", "", "200").body; !onlyRow.MatchString(ledger) {
			t.Errorf("the ledger at %s, right after the edit: %s", n, ledger)
		}
	}
	for _, n := range c.Nodes {
		want(t, n, edits, first, "200") // although the pool is empty
	}
	for _, row := range [][2]string{
		{edit("w:1", empty, 1, insertX), "409 id_reused"},
		{edit("w:2", v, 1, insertX), "429 no_headroom"},
		{edit("w:2", v, 0, `{"at":6}`), "422 out_of_range"},
		{edit("w:2", v, 0, `{"at":1,"delete":9223372036854775807}`), "422 out_of_range"},
		{edit("w:2", v, 0, ``), "400 bad_request"},
		{edit("w:2", v, 0, `{"at":0,"delete":2},{"at":1}`), "400 bad_request"},
		{edit("w:2", v, 0, `{"at":0,"insert":"\ud800"}`), "400 bad_request"},
		{edit("w:2", v, -1, insertX), "400 bad_request"},
		{edit("w:2", foreign, 0, insertX), "400 bad_request"},
		{edit("w:2", v+"A", 0, insertX), "400 bad_request"},
		{edit("w:2", v, 0, `{"at":0,"insert":"`+strings.Repeat("x", 16<<20)+`"}`), "413 too_large"},
		{edit("w:2", v, 0, `{"at":5}`), "200"}, // Every refusal left the ID free.
		{edit("w:02", v, 0, `{"at":5,"insert":"!"}`), "200"},
		{edit("w:18446744073709551616", v, 0, `{"at":0,"delete":1}`), "200"},
	} {
		want(t, b, edits, row[0], row[1])
	}
	for query, text := range map[string]string{
		"fresh=true":                   "é😀\u2028\x00!",
		"fresh=true&from=4&to=99":      "!",
		"fresh=true&from=99":           "",
		"fresh=true&to=1&after=" + v:   "é",
		"from=1&to=3&at=" + v:          "é😀",
		"fresh=true&to=99&at=" + empty: "",
	} {
		if read := want(t, a, "GET /v1/docs/d?"+query, "", "200"); read.Text != text {
			t.Errorf("%s: %s", query, read.body)
		}
	}
	for _, path := range []string{"d?at=", "d?after=", "d/watch?since="} {
		want(t, a, "GET /v1/docs/"+path+foreign, "", "400 bad_request")
	}
	want(t, b, "GET /v1/docs/none/watch", "", "404 no_such_document")

	if event, data := watch(t, b, "")(); event != "reset" || data.Text != "é😀\u2028\x00!" {
		t.Errorf("a watch began with %s %+v", event, data)
	}
	newest := want(t, b, "GET /v1/docs/d", "", "200").Version
	if event, data := watch(t, a, "?since="+newest)(); event != "status" || data.Version != newest {
		t.Errorf("a watch that lacks nothing began with %s %+v", event, data)
	}
}

func TestCopiesThatRaceAreOneNewEdit(t *testing.T) {
	c, a, _ := start(t, lab.Config{PoolLimit: 900})
	base := create(t, a, "d")
	for round := range 5 {
		answers := make([]answer, len(c.Nodes))
		var racing sync.WaitGroup
		for i, n := range c.Nodes {
			racing.Go(func() { answers[i] = ask(t, n, edits, edit(fmt.Sprint("w:", round), base, 10, insertX)) })
		}
		racing.Wait()
		if !slices.ContainsFunc(answers, func(a answer) bool { return !a.Duplicate }) {
			t.Errorf("every copy of edit %d was called a duplicate", round)
		}
	}
	for _, n := range c.Nodes {
		eventually(t, "five edits, charged once each", func() bool {
			return ask(t, n, "GET /v1/docs/d", "").Text == "xxxxx" && ask(t, n, "GET /v1/pool", "").Spent == 50
		})
	}
}

func TestCutOffSiteIsNeverSureOfWhatItLacks(t *testing.T) {
	c, a, alone := start(t, lab.Config{Delays: &lab.Delays{}, PoolLimit: 900})
	base := create(t, alone, "d")
	c.Isolate(c.Site(alone.Site), lab.Blackhole)
	missed := edit("w:1", base, 1, insertX)
	v := want(t, a, edits, missed, "200").Version
	create(t, a, "new")

	eventually(t, "a stale read", func() bool { return want(t, alone, "GET /v1/docs/d", "", "200").Stale })
	for _, path := range []string{"new", "none", "d?fresh=true", "d?after=" + v, "d?at=" + v, "d/watch?since=" + v} {
		want(t, alone, "GET /v1/docs/"+path, "", "503 behind")
	}
	want(t, alone, edits, missed, "503 cut_off")
	want(t, alone, "PUT /v1/docs/other", "", "503 cut_off")
	want(t, alone, "GET /readyz", "", "200")
	want(t, a, "GET /v1/docs/none", "", "404 no_such_document")
	if pool := want(t, alone, "GET /v1/pool", "", "200"); !pool.Stale {
		t.Errorf("the pool: %s", pool.body)
	}

	c.Heal()
	want(t, alone, "GET /v1/docs/d?after="+v, "", "200")
	if ack := want(t, alone, edits, missed, "200"); !ack.Duplicate {
		t.Errorf("a retry: %s", ack.body)
	}
}
