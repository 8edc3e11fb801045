//go:build long

package conformance

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/ops/spend"
)

// Each edit is sent to two sites at once. One document has enough of them for its shard to keep sums.
func TestSpendIsExactThroughRacingCopiesACutLinkAndARefill(t *testing.T) {
	c := labtest.Start(t, lab.Config{PoolLimit: 1e15, PoolPeriod: noMidnight, Sizes: [3]int{2, 1, 1}})
	docs, bases := []string{"busy", "a", "b", "c", "d", "e", "f", "g"}, map[string]string{}
	for _, doc := range docs {
		bases[doc] = retryFor(c.Nodes[0], "PUT /v1/docs/"+doc, "", time.Minute).Version
	}
	want := map[spend.Key][2]int64{}
	for batch := range 36 {
		var edits []string
		for i := range 1000 {
			key, tokens := spend.Key{Doc: docs[0], Agent: fmt.Sprint("agent-", (batch+i)%5)}, int64(1+i%7)
			if i < len(docs) {
				key.Doc = docs[i]
			}
			edits = append(edits, fmt.Sprintf(`{"doc":%q,"id":"%s:%d","base":%q,"tokens":%d,"patches":[{"at":0,"insert":"a"}]}`, key.Doc, key.Agent, 1000*batch+i, bases[key.Doc], tokens))
			want[key] = [2]int64{want[key][0] + tokens, want[key][1] + 1}
		}
		var copies sync.WaitGroup
		for _, n := range c.Nodes[:2] {
			copies.Go(func() {
				if !comesTrueWithin(time.Minute, func() bool {
					return strings.Count(tryAsk(n, "POST /v1/edits", `{"edits":[`+strings.Join(edits, ",")+`]}`).body, `"status":200`) == len(edits)
				}) {
					t.Errorf("%s did not take batch %d", n, batch)
				}
			})
		}
		copies.Wait()
		bases["busy"] = retryFor(c.Nodes[1], "GET /v1/docs/busy?to=0&fresh=true", "", time.Minute).Version
	}
	check := func(when string, nodes ...*lab.Node) {
		for _, n := range nodes {
			got, began := map[spend.Key][2]int64{}, time.Now()
			for after := ""; len(got) == 0 || after != ""; {
				var page spend.Page
				a := retryFor(n, "GET /v1/pool/spend?fresh=true&days=7&limit=25&after="+after, "", time.Minute)
				if err := json.Unmarshal([]byte(a.body), &page); err != nil || len(page.Rows) == 0 && page.Next == "" {
					t.Fatalf("%s, %s answers %d %s", when, n, a.status, a.body)
				}
				for _, row := range page.Rows {
					got[row.Key] = [2]int64{got[row.Key][0] + row.Tokens, got[row.Key][1] + row.Charges}
				}
				after = page.Next
			}
			if t.Logf("%s, two pages at %s took %v", when, n, time.Since(began)); !maps.Equal(got, want) {
				t.Errorf("%s, %s has %v, want %v", when, n, got, want)
			}
		}
	}
	check("at first", c.Nodes...)
	v1, refilled, v2 := c.Nodes[0], c.Nodes[2], c.Nodes[3]
	c.Cut(lab.Group{v1}, lab.Group{v2}, lab.Reset)
	check("with a site's own link cut", v1, v2)
	var readers sync.WaitGroup
	for range 20 {
		readers.Go(func() {
			if a := tryAsk(v1, "GET /v1/pool/spend?days=7", ""); a.status != 200 || !strings.Contains(a.body, "busy") {
				t.Errorf("one of many readers got %d %s", a.status, a.body)
			}
		})
	}
	readers.Wait()
	refilled.Kill()
	if err := refilled.Wipe(); err != nil {
		t.Fatal(err)
	}
	if err := refilled.Start(); err != nil {
		t.Fatal(err)
	}
	check("after a refill", refilled)
}
