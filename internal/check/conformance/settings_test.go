package conformance

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
)

func etagAt(t *testing.T, n *lab.Node, path string) string {
	t.Helper()
	a := retryFor(n, "GET "+path, "", time.Minute)
	if a.status != 200 || !strings.HasPrefix(a.header.Get("ETag"), `"`) {
		t.Fatalf("%s: %d %s, with the ETag %q", path, a.status, a.body, a.header.Get("ETag"))
	}
	return a.header.Get("ETag")
}

func sendFenced(n *lab.Node, request, body, etag, key string) answer {
	return retryFor(n, request, body, time.Minute, "If-Match: "+etag, "Idempotency-Key: "+key)
}

var settingPaths = map[string]string{
	"/v1/docs/d/title":      `{"title":"Lease"}`,
	"/v1/docs/d/budget":     `{"limit":5000}`,
	"/v1/docs/d/legal-hold": "",
	"/v1/pool/limit":        `{"limit":90000}`,
}

func TestASettingHasOneVersionAndEachChangeOneAnswer(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{Sizes: [3]int{2, 1, 1}})
	base := create(t, v, "d")
	for path, body := range settingPaths {
		put, before := "PUT "+path, etagAt(t, v, path)
		first := sendFenced(k, put, body, before, "first")
		made := first.header.Get("ETag")
		want(t, n, edits, edit("w:"+path, base, 7, insertX), "200")
		for _, site := range c.Nodes {
			if got := etagAt(t, site, path); first.status != 200 || got != made || got == before {
				t.Fatalf("%s: %s, then %d with %s, then %s after an edit", path, before, first.status, made, got)
			}
		}
		second := sendFenced(n, put, body, `"other", `+made, "second")
		if second.status != 200 || second.header.Get("ETag") == made {
			t.Errorf("%s: the same value again gets %d with %s", path, second.status, second.header.Get("ETag"))
		}
		for _, site := range c.Nodes {
			if again := sendFenced(site, put, body, before, "first"); again.body != first.body || again.header.Get("ETag") != made {
				t.Errorf("%s: a retry gets %s, and the first got %s", path, again.body, first.body)
			}
			if late := sendFenced(site, put, body, made, "late"); late.outcome() != "412 changed" {
				t.Errorf("%s: an old version gets %s", path, late.outcome())
			}
		}
		if got := etagAt(t, v, path); got != second.header.Get("ETag") {
			t.Errorf("%s: it ends at %s", path, got)
		}
	}
}

func TestAnETagNamesItsVersionAsAProxyThatCompressesPassesItOn(t *testing.T) {
	t.Parallel()
	_, v, _, _ := startFallible(t, lab.Config{})
	create(t, v, "d")
	for path, body := range settingPaths {
		for _, form := range []string{`W/"%s"`, `"%s-gzip"`} {
			etag := fmt.Sprintf(form, strings.Trim(etagAt(t, v, path), `"`))
			first, late := sendFenced(v, "PUT "+path, body, etag, "first"+form), sendFenced(v, "PUT "+path, body, etag, "late"+form)
			if first.status != 200 || late.outcome() != "412 changed" {
				t.Errorf("%s with %s gets %s, and then %s", path, etag, first.outcome(), late.outcome())
			}
		}
	}
}

func TestALiftMustNameTheHold(t *testing.T) {
	t.Parallel()
	const hold = "/v1/docs/d/legal-hold"
	_, v, k, _ := startFallible(t, lab.Config{})
	createHeld(t, v, "d")
	held := etagAt(t, k, hold)
	for _, header := range []string{"Idempotency-Key: a", "If-Match: *"} {
		if a := retryFor(k, "DELETE "+hold, "", time.Minute, header); a.outcome() != "428 precondition_required" {
			t.Errorf("with only %s it gets %s", header, a.outcome())
		}
	}
	if a := sendFenced(k, "DELETE "+hold, "", held, "a"); a.status != 200 || !strings.Contains(a.body, `"held":false`) {
		t.Errorf("with the ETag it gets %s", a.body)
	}
}

func TestOfRivalChangesOneIsAppliedByAnyTwoSites(t *testing.T) {
	t.Parallel()
	c, v, k, n := startFallible(t, lab.Config{})
	create(t, v, "d")
	race := func(sites ...*lab.Node) {
		for path, body := range settingPaths {
			etag, outcomes := etagAt(t, sites[0], path), make([]string, 2*len(sites))
			var rivals sync.WaitGroup
			for i := range outcomes {
				rivals.Go(func() { outcomes[i] = sendFenced(sites[i/2], "PUT "+path, body, etag, fmt.Sprint(etag, i)).outcome() })
			}
			rivals.Wait()
			if all := strings.Join(outcomes, ","); strings.Count(all, "200") != 1 || strings.Count(all, "412 changed") != len(outcomes)-1 {
				t.Errorf("%s at %d sites: %s", path, len(sites), all)
			}
		}
	}
	race(v, k, n)
	sendFenced(v, "PUT /v1/docs/d/legal-hold", "", "*", "so that v decides")
	c.Isolate(lab.Group{v}, lab.Reset)
	race(k, n)
}

func TestARefusalIsRepeatedToARetry(t *testing.T) {
	t.Parallel()
	const hold, limit = "/v1/docs/d/legal-hold", "/v1/pool/limit"
	_, v, k, n := startFallible(t, lab.Config{})
	create(t, v, "d")
	free := etagAt(t, v, hold)
	held := sendFenced(v, "PUT "+hold, "", free, "place").header.Get("ETag")
	reservation := want(t, v, "POST /v1/docs/d/reservations", `{"id":"r","tokens":500}`, "200").body
	_, handle, _ := strings.Cut(reservation, `"reservation":"`)
	handle, _, _ = strings.Cut(handle, `"`)
	limitTag := etagAt(t, v, limit)
	refused := func(site *lab.Node) {
		t.Helper()
		got := fmt.Sprint(sendFenced(site, "DELETE /v1/docs/d", "", free, "a").outcome(), ", ", sendFenced(site, "DELETE /v1/docs/d", "", held, "b").outcome(),
			", ", sendFenced(site, "PUT "+limit, `{"limit":100}`, limitTag, "c").outcome())
		if got != "412 changed, 409 legal_hold, 409 limit_too_low" {
			t.Errorf("they get %s", got)
		}
	}
	refused(k)
	lifted := sendFenced(v, "DELETE "+hold, "", held, "lift").header.Get("ETag")
	want(t, v, "DELETE /v1/docs/d/reservations/"+handle, "", "204")
	refused(n)
	if a := sendFenced(k, "DELETE /v1/docs/d", "", lifted, "b"); a.status != 204 {
		t.Errorf("an erasure that names the lift gets %s", a.outcome())
	}
	refused(v)
}

func TestAChangeWithNoneOfItsFieldsIsRefused(t *testing.T) {
	t.Parallel()
	const budget = "/v1/docs/d/budget"
	_, v, _, _ := startFallible(t, lab.Config{})
	create(t, v, "d")
	want(t, v, "PUT "+budget, `{"limit":5,"agent_limit":3}`, "200")
	for _, path := range []string{"/v1/docs/d/title", budget, "/v1/pool/limit"} {
		for _, body := range []string{`{}`, `null`, `{"limt":5000}`, `{"Limit":5000,"Title":"a"}`} {
			want(t, v, "PUT "+path, body, "400 bad_request")
		}
	}
	for _, header := range []string{"If-Match: unquoted", "If-Match: ", "Idempotency-Key: ", "Idempotency-Key: é"} {
		if a := tryAsk(v, "PUT "+budget, `{"limit":9}`, header); a.status != 400 {
			t.Errorf("%s gets %s", header, a.outcome())
		}
	}
	if a := tryAsk(v, "PUT "+budget, `{"limit":9}`, `If-Match: W/"other"`); a.status != 412 || want(t, v, "GET "+budget, "", "200").Limit != 5 {
		t.Errorf("another version's weak ETag gets %s", a.outcome())
	}
	want(t, v, "PUT "+budget, `{"limit":null,"agent_limit":3}`, "200")
	if got := want(t, v, "GET "+budget, "", "200").body; !strings.HasPrefix(got, `{"agent_limit":3,`) {
		t.Errorf("the budget is %s", got)
	}
}

// holdBack passes reads on to a node. It keeps each change, and has its client give up. Then deliver sends those on, and returns their statuses.
func holdBack(t *testing.T, n *lab.Node, giveUp func()) (url string, deliver func() []int) {
	var held []*http.Request
	send := func(r *http.Request) *http.Response {
		response, err := patient.Do(r)
		must(t, err)
		return response
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		copied, _ := http.NewRequest(r.Method, n.URL+r.RequestURI, bytes.NewReader(body))
		copied.Header = r.Header.Clone()
		if r.Method != http.MethodGet {
			held = append(held, copied)
			giveUp()
			w.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		response := send(copied)
		defer response.Body.Close()
		w.Header().Set("ETag", response.Header.Get("ETag"))
		w.WriteHeader(response.StatusCode)
		io.Copy(w, response.Body)
	}))
	return proxy.URL, func() (statuses []int) {
		proxy.Close()
		for _, r := range held {
			response := send(r)
			response.Body.Close()
			statuses = append(statuses, response.StatusCode)
		}
		return statuses
	}
}

func TestWhatOurClientGaveUpOnUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	_, v, k, _ := startFallible(t, lab.Config{})
	create(t, k, "d")
	type change = func(context.Context, *client.Client) error
	title := func(title string) change {
		return func(ctx context.Context, c *client.Client) error { return c.SetTitle(ctx, "d", title) }
	}
	budget := func(limit *int64) change {
		return func(ctx context.Context, c *client.Client) error {
			return c.SetBudget(ctx, "d", client.Limits{Limit: limit})
		}
	}
	limit := func(limit int64) change {
		return func(ctx context.Context, c *client.Client) error { return c.SetLimit(ctx, limit) }
	}
	place := func(ctx context.Context, c *client.Client) error { return c.PlaceLegalHold(ctx, "d") }
	lift := func(ctx context.Context, c *client.Client) error { return c.LiftLegalHold(ctx, "d") }
	erase := func(ctx context.Context, c *client.Client) error { return c.Erase(ctx, "d") }
	raise := func(ctx context.Context, c *client.Client) error {
		return c.RaiseWall(ctx, client.Wall{ID: "w", Docs: []string{"d"}, Names: []string{"ann"}})
	}
	liftWall := func(ctx context.Context, c *client.Client) error { return c.LiftWall(ctx, "w") }
	revoke := func(ctx context.Context, c *client.Client) error {
		return c.Revoke(ctx, client.Revocation{Name: "ann"})
	}
	share := func(ctx context.Context, c *client.Client) error {
		return c.Share(ctx, "d", client.Share{ID: "s", Name: "ann", Role: "reader"})
	}
	unshare := func(ctx context.Context, c *client.Client) error {
		if err := c.Unshare(ctx, "d", "s"); client.Code(err) != "not_found" {
			return fmt.Errorf("ending a share that was never made gives %v", err)
		}
		return nil
	}
	direct, err := client.New(client.Config{URLs: []string{k.URL}})
	must(t, err)
	must(t, raise(t.Context(), direct))
	for i, pair := range [][2]change{
		{title("Draft"), title("Final")}, {budget(nil), budget(new(int64(10)))}, {limit(9000), limit(100)},
		{lift, place}, {lift, place}, {erase, lift}, {erase, lift}, {liftWall, raise}, {revoke, revoke}, {share, unshare},
	} {
		ctx, giveUp := context.WithCancel(t.Context())
		url, deliver := holdBack(t, v, giveUp)
		stalled, err := client.New(client.Config{URLs: []string{url}})
		must(t, err)
		if pair[0](ctx, stalled) == nil {
			t.Errorf("change %d succeeded while it was held back", i)
		}
		must(t, pair[1](t.Context(), direct))
		if statuses := deliver(); len(statuses) != 1 || statuses[0] != 412 && statuses[0] != 409 {
			t.Errorf("change %d arrives late, and gets %v", i, statuses)
		}
	}
}

// Each client adds one to a cap by reading it and writing it back. So the cap ends at the number of changes that were acknowledged,
// unless one was lost, applied twice, or applied though it was refused.
func TestACountKeptInABudgetSurvivesFaultsAmidSpending(t *testing.T) {
	t.Parallel()
	const path, start = "/v1/docs/d/budget", 1_000_000
	c, v, k, n := startFallible(t, lab.Config{})
	base := create(t, v, "d")
	sendFenced(v, "PUT "+path, fmt.Sprintf(`{"limit":%d}`, start), "*", "start")
	working, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	var acknowledged, spent atomic.Int64
	for i := range 6 {
		anywhere := func(request, body string, headers ...string) (a answer) {
			for try := i; (a.status == 0 || a.status >= 500) && t.Context().Err() == nil; try++ {
				a = tryAsk(c.Nodes[try%3], request, body, headers...)
			}
			return a
		}
		clients.Go(func() {
			for round := 0; working.Err() == nil; round++ {
				read := anywhere("GET "+path, "")
				a := anywhere("PUT "+path, fmt.Sprintf(`{"limit":%d}`, read.Limit+1), "If-Match: "+read.header.Get("ETag"), fmt.Sprint("Idempotency-Key: ", i, "-", round))
				if a.status == 200 {
					acknowledged.Add(1)
				} else if a.status != 412 {
					t.Error(a.body)
				}
			}
		})
		clients.Go(func() {
			for round := 1; working.Err() == nil; round++ {
				if anywhere(edits, edit(fmt.Sprint("w", i, ":", round), base, 1, insertX)).status == 200 {
					spent.Add(1)
				}
			}
		})
	}
	progress := func(what string) {
		from := acknowledged.Load()
		eventually(t, "changes "+what, func() bool { return acknowledged.Load() >= from+10 })
	}
	progress("at first")
	c.Isolate(lab.Group{v}, lab.Reset)
	progress("with a site cut off")
	c.Heal()
	awaitWholeCluster(t, c)
	k.Kill()
	progress("with a site killed")
	must(t, k.Start())
	awaitWholeCluster(t, c)
	n.Pause()
	from := acknowledged.Load()
	comesTrueWithin(2*time.Second, func() bool { return acknowledged.Load() >= from+10 })
	n.Resume()
	progress("after a pause")
	stop()
	clients.Wait()
	for _, site := range c.Nodes {
		if got := retryFor(site, "GET "+path+"?fresh=true", "", time.Minute); got.Limit != start+acknowledged.Load() || !strings.Contains(got.body, fmt.Sprintf(`"used":%d,`, spent.Load())) {
			t.Errorf("after %d changes and %d tokens: %s", acknowledged.Load(), spent.Load(), got.body)
		}
	}
	t.Logf("%d changes amid %d paid edits", acknowledged.Load(), spent.Load())
}
