package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/ops/spend"
)

type ledgerRow struct {
	Doc, Call, Matter, For string
	Tokens                 int64
	Time                   time.Time
	spend.Split
}

// withHeader sends every request with Quillmesh-For.
type withHeader struct {
	http.RoundTripper
	name string
}

func (h withHeader) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Quillmesh-For", h.name)
	return h.RoundTripper.RoundTrip(r)
}

func (f firm) onBehalfOf(name string) firm {
	f.HTTP = &http.Client{Transport: withHeader{f.HTTP.Transport, name}}
	return f
}

func (f firm) ledger(node int) map[string][]ledgerRow {
	byDoc := map[string][]ledgerRow{}
	for line := range strings.Lines(f.Want(200, f.do(node, f.Admin, "GET /v1/pool/charges?fresh=true", "")).Body) {
		var row ledgerRow
		if err := json.Unmarshal([]byte(line), &row); err != nil {
			f.Fatal(err)
		}
		byDoc[row.Doc] = append(byDoc[row.Doc], row)
	}
	return byDoc
}

func askingIn(d *gateway.Dialect, prompt string, streamed bool) string {
	if d == gateway.Responses {
		return fmt.Sprintf(`{"model":"m","stream":%t,"input":%q}`, streamed, prompt)
	}
	return asking(prompt, streamed)
}

// The calls are made at one site, whose node is then killed, and the documents refiled. Their edits are sent twice to each of the others.
func TestTheLedgerHasTheProvidersOwnCounts(t *testing.T) {
	t.Parallel()
	f, began := startFirm(t), time.Now().Add(-time.Second)
	agent := f.Credential("a", auth.Agent)
	for _, id := range []string{"acme", "bolt"} {
		f.Want(200, f.do(0, f.Admin, "PUT /v1/matters/"+id, `{"title":"A sale"}`))
	}
	const far = 3
	calls, bases := map[string]labtest.Reply{}, map[string]string{}
	for i, d := range []*gateway.Dialect{gateway.OpenAI, gateway.Responses, gateway.Anthropic} {
		for _, streamed := range []bool{false, true} {
			doc := fmt.Sprintf("acme.%d%t", i, streamed)
			bases[doc] = f.create(doc)
			calls[doc] = f.Want(200, f.onBehalfOf("dana").do(far, agent, "POST /v1/docs/"+doc+d.Route, askingIn(d, doc+" says a few words", streamed)))
		}
	}
	f.create("acme.broken")
	f.Want(502, f.do(far, agent, callTo("acme.broken"), asking("acme.broken break", false)))
	f.Want(400, f.onBehalfOf(strings.Repeat("n", 65)).do(far, agent, callTo("acme.broken"), asking("unheard", false)))
	called := time.Now()
	f.node(far).Kill()
	for doc, call := range calls {
		f.Want(200, f.do(0, f.Admin, "PUT /v1/docs/"+doc+"/matter", `{"matter":"bolt"}`))
		for _, node := range []int{1, 2, 1, 2} {
			f.Want(200, f.do(node, agent, "POST /v1/docs/"+doc+"/edits", editing("a:1", bases[doc], fmt.Sprintf(`"reservation":%q`, call.Receipt))))
		}
	}
	f.charged(0, "acme.broken")
	const refiled = "acme.0true"
	f.Want(200, f.do(2, agent, "POST /v1/docs/"+refiled+"/edits", editing("a:2", bases[refiled], `"tokens":7`)))
	f.Want(200, f.do(2, agent, callTo(refiled), asking("later", false)))
	f.charged(2, refiled)
	if err := f.node(far).Start(); err != nil {
		f.Fatal(err)
	}
	if err := f.node(far).WaitReady(t.Context()); err != nil {
		f.Fatal(err)
	}

	billed, all := map[string]spend.Split{}, spend.Split{}
	for _, line := range f.provider.Bill() {
		doc, _, _ := strings.Cut(line.Prompt, " ")
		if billed[doc] = (spend.Split{Input: line.Input, CacheRead: line.CacheRead, CacheWrite: line.CacheWrite, Output: line.Output}); calls[doc].Status != 0 {
			all = spend.Split{Input: all.Input + line.Input, CacheRead: all.CacheRead + line.CacheRead, CacheWrite: all.CacheWrite + line.CacheWrite, Output: all.Output + line.Output}
		}
	}
	if _, heard := billed["unheard"]; heard || min(all.CacheRead, all.CacheWrite) == 0 {
		f.Fatalf("the provider's bill is %+v", billed)
	}
	line := fmt.Sprintf(",%d,%d,%d,%d,0,acme,dana,0,%d\n", all.Input, all.CacheRead, all.CacheWrite, all.Output, all.Input+all.CacheRead+all.CacheWrite+all.Output)
	if file := f.do(0, f.Admin, "GET /v1/pool/spend?by=matter,for&format=csv&fresh=true", "").Body; !strings.Contains(file, line) {
		f.Errorf("the CSV file lacks %s: %s", line, file)
	}
	for node := range f.Nodes {
		rows := 0
		for doc, charges := range f.ledger(node) {
			for _, row := range charges {
				want := ledgerRow{Doc: doc, Call: row.Call, Matter: "acme", Tokens: row.Tokens, Time: row.Time}
				switch rows++; {
				case doc == "acme.broken":
					want.Unknown = row.Tokens
				case row.Call == "":
					want.Matter = "bolt"
				case row.Time.After(called):
					want.Matter, want.Split = "bolt", billed["later"]
				default:
					want.For, want.Split = "dana", billed[doc]
				}
				adds := row.Call == "" || row.Input+row.CacheRead+row.CacheWrite+row.Output+row.Unknown == row.Tokens
				if row != want || !adds || row.Time.Before(began) || row.Time.After(time.Now()) {
					f.Errorf("node %d has %+v, and should have %+v", node, row, want)
				}
			}
		}
		var sums struct{ Rows []spend.Row }
		json.Unmarshal([]byte(f.do(node, f.Admin, "GET /v1/pool/spend?matter=acme&by=for,matter", "").Body), &sums)
		if rows != len(calls)+3 || len(sums.Rows) != 2 || sums.Rows[1].Split != all || sums.Rows[1].Key != (spend.Key{Matter: "acme", For: "dana"}) {
			f.Errorf("node %d has %d rows, and the sums %+v; the provider billed %+v", node, rows, sums.Rows, all)
		}
	}
}

// The edit is sent to another site than the one that has the hold.
func TestAReservationIsBilledAsOfItsHold(t *testing.T) {
	t.Parallel()
	f := startFirm(t)
	agent, base := f.Credential("a", auth.Agent), f.create("acme.lease")
	f.Want(200, f.do(0, f.Admin, "PUT /v1/matters/bolt", `{"title":"A sale"}`))
	var hold struct{ Reservation string }
	json.Unmarshal([]byte(f.Want(200, f.do(0, agent, "POST /v1/docs/acme.lease/reservations", `{"id":"a:1","tokens":9}`)).Body), &hold)
	held := time.Now()
	f.Want(200, f.do(0, f.Admin, "PUT /v1/docs/acme.lease/matter", `{"matter":"bolt"}`))
	f.Want(200, f.do(3, agent, "POST /v1/docs/acme.lease/edits", editing("a:1", base, fmt.Sprintf(`"tokens":7,"reservation":%q`, hold.Reservation))))
	for node := range f.Nodes {
		if rows := f.ledger(node)["acme.lease"]; len(rows) != 1 || rows[0].Matter != "acme" || rows[0].Time.IsZero() || rows[0].Time.After(held) {
			t.Errorf("node %d has %+v for a hold that was granted by %v", node, rows, held)
		}
	}
}

func TestABarredProviderHearsNothing(t *testing.T) {
	t.Parallel()
	f := startFirm(t)
	f.create("letter")
	f.Want(200, f.do(0, f.Admin, "PUT /v1/matters/acme", `{"providers":["anthropic"]}`))
	f.Want(200, f.do(0, f.Admin, "PUT /v1/docs/letter/matter", `{"matter":"acme"}`))
	for _, allowed := range []string{"anthropic", ""} {
		for i, d := range gateway.Dialects {
			answer := f.do(i, f.Admin, "POST /v1/docs/letter"+d.Route, asking(d.Name, false))
			if barred := answer.Status == 403 && answer.Code == "provider_barred"; barred == (d.Name == allowed) {
				f.Errorf("%s, with only %q allowed: %v", d.Route, allowed, answer)
			}
		}
		f.Want(200, f.do(1, f.Admin, "PUT /v1/matters/acme", `{"providers":[]}`))
	}
	if heard := f.provider.Bill(); len(heard) != 1 || heard[0].Prompt != "anthropic" {
		f.Errorf("the provider heard %+v", heard)
	}
}
