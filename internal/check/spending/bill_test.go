package spending

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/ops/spend"
)

type bill struct {
	Rows  []spend.Row
	Next  string
	Final bool
}

// bill reads one row at a time.
func (f firm) bill(n *lab.Node, query string) (all bill, costs map[string]int64) {
	f.Helper()
	for costs = map[string]int64{}; ; {
		var page bill
		body := f.Want(200, f.Do(n, f.Admin, "GET /v1/pool/spend?fresh=true&limit=1&after="+all.Next+"&"+query, "")).Body
		if json.Unmarshal([]byte(body), &page) != nil || strings.Contains(body, `"day"`) {
			f.Fatalf("a month's page is %s", body)
		}
		for _, row := range page.Rows {
			costs[row.Matter] += row.Cost
		}
		if all = (bill{append(all.Rows, page.Rows...), page.Next, page.Final}); page.Next == "" {
			return all, costs
		}
	}
}

// The month has days of two seconds. Its prices change, a document is refiled, and then the clocks move on to the next month.
func TestAMonthsBillEqualsTheProvidersOwn(t *testing.T) {
	start := time.Date(time.Now().Year()+1, time.March, 1, 0, 0, 0, 0, time.UTC)
	end, month := start.AddDate(0, 1, 0), "by=matter&month="+start.Format("2006-01")
	offset := time.Until(end.Add(-time.Hour))
	config, provider := withStandIn(t, lab.Config{PoolPeriod: 2 * time.Second, Delays: &lab.Delays{}, Prepare: func(n *lab.Node) error {
		n.ClockOffset = offset
		return nil
	}}, nil)
	f := startFirm(t, config)
	bases := map[string]string{"acme.lease": f.create("acme.lease"), "bolt.deed": f.create("bolt.deed"), "letter": f.create("letter")}
	f.Want(200, f.Do(f.Nodes[0], "", "PUT /v1/matters/bolt", `{}`))
	setPrices := func(rates [4]int64) {
		f.Want(200, f.Do(f.Nodes[1], "", "PUT /v1/pool/prices/m", fmt.Sprintf(`{"prices":[{"from":"9999-12-31T00:00:00Z","input":1,"output":1},`+
			`{"from":"2001-01-01T00:00:00Z","input":%d,"cache_read":%d,"cache_write":%d,"output":%d}]}`, rates[0], rates[1], rates[2], rates[3])))
	}
	rates := [][4]int64{{}, {3_000_001, 300_000, 3_750_000, 15_000_000}, {900_007, 90_000, 1_200_000, 4_400_000}}
	for period, rate := range rates {
		if period > 0 {
			setPrices(rate)
		}
		if period == 2 {
			f.Want(200, f.Do(f.Nodes[2], "", "PUT /v1/docs/letter/matter", `{"matter":"bolt"}`))
		}
		for doc, base := range bases {
			for i, d := range []*gateway.Dialect{gateway.OpenAI, gateway.Anthropic} {
				call := f.Want(200, f.Do(f.Nodes[i], "a", "POST /v1/docs/"+doc+d.Route, asking(fmt.Sprint(period, " ", doc, " says a few words"), 200)))
				f.Want(200, f.Do(f.Nodes[2], "", edits(doc), editing(fmt.Sprintf("a:%d%d", period+1, i), base, 0, call.Receipt, "x")))
			}
		}
		time.Sleep(time.Second)
	}
	f.Want(200, f.Do(f.Nodes[0], "", edits("acme.lease"), editing("a:99", bases["acme.lease"], 7, "", "x")))

	want, unpriced := map[string]int64{}, int64(7)
	for _, line := range provider.Bill() {
		var period int
		var doc string
		fmt.Sscan(line.Prompt, &period, &doc)
		matter, rate := map[string]string{"acme.lease": "acme", "bolt.deed": "bolt"}[doc], rates[period]
		if doc == "letter" && period == 2 {
			matter = "bolt"
		}
		want[matter] += (line.Input*rate[0] + line.CacheRead*rate[1] + line.CacheWrite*rate[2] + line.Output*rate[3]) / 1e6
		if period == 0 {
			unpriced += line.Input + line.CacheRead + line.CacheWrite + line.Output
		}
	}
	if open, costs := f.bill(f.Nodes[0], month); open.Final || !maps.Equal(costs, want) || want["acme"] == 0 {
		t.Errorf("before the month's end its bill is %+v, and the provider's %v", open, want)
	}

	setPrices([4]int64{1e9, 1e9, 1e9, 1e9})
	f.setClocks(f.Nodes, offset+2*time.Hour)
	f.Want(200, f.Do(f.Nodes[0], "", edits("acme.lease"), editing("a:100", bases["acme.lease"], 9, "", "x")))
	for _, n := range f.Nodes {
		f.Eventually("the bill to be final", func() bool { closed, _ := f.bill(n, month); return closed.Final })
		closed, costs := f.bill(n, month)
		left := unpriced
		for _, row := range closed.Rows {
			left -= row.Unpriced
		}
		if !maps.Equal(costs, want) || len(closed.Rows) != 3 || left != 0 {
			t.Errorf("%s has the bill %+v; the provider's is %v, with %d tokens unpriced", n, closed, want, unpriced)
		}
	}
	if file := f.run("bill", start.Format("2006-01"), "--csv", "--url", f.Nodes[0].URL); !strings.Contains(file, fmt.Sprintf(",bolt,,%d,", want["bolt"])) {
		t.Errorf("the CSV file is %s", file)
	}
	for _, query := range []string{"month=2027-13", "month=2027", "month=2027-01&days=3"} {
		f.Want(400, f.Do(f.Nodes[0], "", "GET /v1/pool/spend?"+query, ""))
	}
}

// The pool's day is longer than a month, and has begun before either.
func TestAChargeIsInTheBillOfItsOwnMonth(t *testing.T) {
	day := time.Unix(0, 0).Add((time.Since(time.Unix(0, 0))/longDay + 1) * longDay).UTC()
	february := time.Date(day.Year()+1, time.February, 1, 0, 0, 0, 0, time.UTC)
	offset := time.Until(february.Add(-time.Hour))
	f := startFirm(t, lab.Config{Delays: &lab.Delays{}, Prepare: func(n *lab.Node) error {
		n.ClockOffset = offset
		return nil
	}})
	base := f.create("acme.lease")
	f.Want(200, f.Do(f.Nodes[0], "", edits("acme.lease"), editing("a:1", base, 5, "", "x")))
	f.setClocks(f.Nodes, offset+2*time.Hour)
	f.Want(200, f.Do(f.Nodes[1], "", edits("acme.lease"), editing("a:2", base, 70, "", "x")))
	for months, want := range map[int]int64{-2: 0, -1: 5, 0: 70, 1: 0} {
		for _, by := range []string{"matter", "doc", "agent"} {
			month := february.AddDate(0, months, 0).Format("2006-01")
			all, _ := f.bill(f.Nodes[2], "by="+by+"&month="+month)
			if len(all.Rows) != int(min(want, 1)) || want > 0 && all.Rows[0].Tokens != want {
				t.Errorf("%s by %s is %+v, and should have %d tokens", month, by, all, want)
			}
		}
	}
}
