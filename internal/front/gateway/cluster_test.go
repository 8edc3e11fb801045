package gateway_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
	"quillmesh.dev/quillmesh/internal/front/auth"
	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/standin"
)

const poolLimit = 1_000_000

// conducts are chosen by a prompt's last word.
var conducts = map[string]standin.Conduct{
	"refuse": {Refuse: 400}, "overloaded": {Refuse: 529}, "fail": {Fail: 504}, "break": {Break: true}, "hang": {Delay: time.Hour},
	"slow": {Words: 20, Gap: 20 * time.Millisecond}, "excess": {Excess: 5000}, "flood": {Excess: poolLimit + 1000},
}

// firm is a secure cluster whose provider is the stand-in.
type firm struct {
	*lab.Cluster
	*testing.T
	provider *standin.Provider
	dir      string
	http     *http.Client
	admin    string
}

func startFirm(t *testing.T) firm {
	provider, err := standin.Start(func(prompt string) standin.Conduct { return conducts[prompt[strings.LastIndex(prompt, " ")+1:]] })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(provider.Close)
	f, delays := firm{T: t, provider: provider, dir: t.TempDir()}, lab.Triangle(5*time.Millisecond, 10*time.Millisecond, 15*time.Millisecond)
	f.Cluster = labtest.Start(t, lab.Config{
		Dir: f.dir, Sizes: [3]int{2, 1, 1}, Secure: true, Delays: &delays, PoolLimit: poolLimit, PoolPeriod: 10 * 365 * 24 * time.Hour,
		Flags: provider.Flags(), Env: provider.Env(),
	})
	f.http = &http.Client{Transport: &http.Transport{TLSClientConfig: f.TLS}}
	t.Cleanup(f.http.CloseIdleConnections)
	f.admin = f.Credential("root", auth.Administrator)
	return f
}

// reply has the fields of every answer that these tests read.
type reply struct {
	status                                   int
	body, reservation                        string
	Code, Version, Reservation               string
	Tokens, Used, Held, Overrun, Unrecovered int64
	Spent                                    int64
	Duplicate                                bool
	Holds                                    []reply
	Doc                                      string
	Rows                                     []client.SpendRow
}

func (f firm) open(node int, credential, request, body string) *http.Response {
	method, path, _ := strings.Cut(request, " ")
	r, _ := http.NewRequestWithContext(f.Context(), method, f.Nodes[node%len(f.Nodes)].URL+path, strings.NewReader(body))
	r.Header.Set("Authorization", "Bearer "+credential)
	response, err := f.http.Do(r)
	if err != nil {
		return &http.Response{Status: err.Error(), Body: http.NoBody}
	}
	return response
}

// do repeats a request while the answer is 503.
func (f firm) do(node int, credential, request, body string) (r reply) {
	f.eventually(request+" to be answered", func() bool {
		response := f.open(node, credential, request, body)
		defer response.Body.Close()
		data, _ := io.ReadAll(response.Body)
		r = reply{status: response.StatusCode, body: string(data), reservation: response.Header.Get(gateway.ReservationHeader)}
		_ = json.Unmarshal(data, &r) // Some answers are not JSON.
		return r.status != http.StatusServiceUnavailable
	})
	return r
}

func (f firm) want(status int, r reply) reply {
	f.Helper()
	if r.status != status {
		f.Fatalf("status %d, want %d: %s", r.status, status, r.body)
	}
	return r
}

func (f firm) eventually(what string, done func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("waited in vain for %s", what)
		}
	}
}

func (f firm) create(doc string) (version string) {
	return f.do(0, f.admin, "PUT /v1/docs/"+doc, "").Version
}

func callTo(doc string) string { return "POST /v1/docs/" + doc + gateway.OpenAI.Route }

func asking(prompt string, streamed bool) string {
	return fmt.Sprintf(`{"model":"m","max_tokens":100,"stream":%t,"messages":[{"role":"user","content":%q}]}`, streamed, prompt)
}

func editing(id, base, terms string) string {
	return fmt.Sprintf(`{"id":%q,"base":%q,%s,"patches":[{"at":0,"insert":"x"}]}`, id, base, terms)
}

// billed adds up the calls whose prompts begin with a document's name.
func (f firm) billed(doc string) (calls int, tokens int64) {
	for _, line := range f.provider.Bill() {
		if strings.HasPrefix(line.Prompt, doc) {
			calls, tokens = calls+1, tokens+line.Tokens
		}
	}
	return calls, tokens
}

func (f firm) holds(node int, doc string) []reply {
	return slices.DeleteFunc(f.do(node, f.admin, "GET /v1/pool/holds?limit=1000", "").Holds, func(h reply) bool { return h.Doc != doc })
}

// charged releases a document's holds, and returns what its ledger then adds up to.
func (f firm) charged(node int, doc string) (tokens int64) {
	for _, hold := range f.holds(node, doc) {
		f.want(204, f.do(node, f.admin, "DELETE /v1/docs/"+doc+"/reservations/"+hold.Reservation, ""))
	}
	for _, row := range f.do(node, f.admin, "GET /v1/docs/"+doc+"/spend", "").Rows {
		tokens += row.Tokens
	}
	return tokens
}

func (f firm) issue(grant auth.Grant) string {
	token, _, err := f.Authority.Issue(grant, time.Now().Add(time.Hour))
	if err != nil {
		f.Fatal(err)
	}
	return token
}

func TestModelCalls(t *testing.T) {
	f := startFirm(t)
	t.Run("side by side", func(t *testing.T) {
		for name, test := range map[string]func(firm){
			"the providers' SDKs": testSDKs, "an edit is charged the usage": testEdit, "how a call ends": testEndings,
			"revocation and erasing": testRevocation, "budgets": testBudgets, "reports": testReports, "a suggestion": testSuggestion,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				own := f
				own.T = t
				test(own)
			})
		}
	})
	testOverrun(f)
	err := filepath.WalkDir(f.dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(standin.Key)) { // A directory, or a file that has just gone, is empty.
			return fmt.Errorf("the provider's key is in %s", path)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func testSDKs(f firm) {
	if _, err := os.Stat("testdata/node_modules"); err != nil {
		f.Skip(`the providers' SDKs are not installed: "make test" installs them`)
	}
	f.create("sdks")
	f.create("sdks-spent")
	f.want(200, f.do(0, f.admin, "PUT /v1/docs/sdks-spent/budget", `{"limit":0}`))
	script := exec.CommandContext(f.Context(), "node", "testdata/sdks.mjs", f.Nodes[0].URL, f.Credential("sdk", auth.Agent))
	script.Env = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+filepath.Join(f.dir, "keys", auth.CAFile))
	if output, err := script.CombinedOutput(); err != nil {
		f.Fatalf("%v\n%s", err, output)
	}
	// The two broken streams are charged their bounds, of under 250 tokens each.
	calls, bill := f.billed("sdks")
	if charged := f.charged(0, "sdks"); calls != 10 || charged <= bill || charged > bill+500 {
		f.Errorf("%d calls were billed %d, and charged %d", calls, bill, charged)
	}
}

func testEdit(f firm) {
	base, other := f.create("edit"), f.create("other")
	agent := f.issue(auth.Grant{Name: "a", Role: auth.Agent, Docs: []string{"edit", "other"}, GatewayOnly: true})
	f.want(403, f.do(0, agent, "POST /v1/docs/edit/edits", editing("a:1", base, `"tokens":1`)))
	f.want(403, f.do(0, agent, "POST /v1/docs/edit/reservations", `{"id":"a:1","tokens":1}`))
	f.want(404, f.do(0, f.admin, callTo("missing"), asking("edit", false)))

	// The edit is sent to every node while the stream is still running.
	stream := f.open(0, agent, callTo("edit"), asking("edit slow", true))
	defer stream.Body.Close()
	terms := fmt.Sprintf(`"tokens":1,"reservation":%q`, stream.Header.Get(gateway.ReservationHeader))
	var copies sync.WaitGroup
	acks := make([]reply, len(f.Nodes))
	for node := range acks {
		copies.Go(func() { acks[node] = f.do(node, agent, "POST /v1/docs/edit/edits", editing("a:1", base, terms)) })
	}
	copies.Wait()
	calls, bill := f.billed("edit")
	for _, ack := range acks {
		if f.want(200, ack); calls != 1 || ack.Tokens != bill && !ack.Duplicate {
			f.Errorf("%d calls were billed %d: %s", calls, bill, ack.body)
		}
	}
	if later := f.want(200, f.do(2, agent, "POST /v1/docs/edit/edits", editing("a:2", base, terms))); later.Tokens != 0 {
		f.Errorf("a later edit costs %d", later.Tokens)
	}
	f.want(400, f.do(1, agent, "POST /v1/docs/other/edits", editing("a:3", other, terms)))
	f.want(403, f.do(1, f.Credential("b", auth.Agent), "POST /v1/docs/edit/edits", editing("b:1", base, terms)))
	row := fmt.Sprintf(`{"doc":"edit","id":"a:1","tokens":%d,"call":"a/call-`, bill)
	if ledger := f.do(2, f.admin, "GET /v1/pool/charges", "").body; !strings.Contains(ledger, row) || f.charged(2, "edit") != bill {
		f.Errorf("the ledger has not just one row for %d tokens:\n%s", bill, ledger)
	}
}

// A suggestion pays for its call as an edit does, and accepting it is free.
func testSuggestion(f firm) {
	base := f.create("suggestion")
	agent := f.issue(auth.Grant{Name: "s", Role: auth.Agent, Docs: []string{"*"}, GatewayOnly: true})
	call := f.want(200, f.do(0, agent, callTo("suggestion"), asking("suggestion", false)))
	terms := fmt.Sprintf(`"mode":"suggest","reservation":%q`, call.reservation)
	recorded := f.want(202, f.do(1, agent, "POST /v1/docs/suggestion/edits", editing("s:1", base, terms)))
	f.want(202, f.do(2, agent, "POST /v1/docs/suggestion/edits", editing("s:1", base, terms)))
	f.want(200, f.do(2, f.admin, "POST /v1/docs/suggestion/suggestions/s:1/accept", ""))
	f.want(200, f.do(2, agent, "POST /v1/docs/suggestion/comments", fmt.Sprintf(`{"id":"s:2","base":%q,"from":0,"to":0,"text":"Why?"}`, base)))
	if _, bill := f.billed("suggestion"); recorded.Tokens != bill || f.charged(2, "suggestion") != bill {
		f.Errorf("billed %d: %s", bill, recorded.body)
	}
}

func testEndings(f firm) {
	const inFull = 200 // The request's length and its cap come to more than this, and no bill does.
	for i, c := range []struct {
		conduct  string
		streamed bool
		status   int
		charge   string
	}{
		{"plain", false, 200, "the bill"}, {"excess", true, 200, "the bill"}, {"refuse", true, 400, "nothing"}, {"overloaded", false, 529, "nothing"},
		{"fail", false, 504, "in full"}, {"break", false, 502, "in full"}, {"break", true, 200, "in full"},
	} {
		doc := fmt.Sprint("ending-", i)
		f.create(doc)
		answer := f.want(c.status, f.do(i, f.admin, callTo(doc), asking(doc+" "+c.conduct, c.streamed)))
		_, bill := f.billed(doc)
		charged := f.charged(i, doc)
		right := map[string]bool{"the bill": charged == bill && bill > 0, "nothing": charged == 0, "in full": bill < inFull && charged > inFull}
		if !right[c.charge] || strings.Contains(answer.body, standin.Key) {
			f.Errorf("%+v: billed %d and charged %d: %s", c, bill, charged, answer.body)
		}
	}

	f.create("left")
	f.open(1, f.admin, callTo("left"), asking("left slow", true)).Body.Close()
	f.eventually("the usage of a stream that its agent left", func() bool {
		_, bill := f.billed("left")
		holds := f.holds(1, "left")
		return len(holds) == 1 && holds[0].Tokens == bill
	})
}

func testRevocation(f firm) {
	for doc, end := range map[string][2]string{
		"revoked": {"POST /v1/admin/revocations", `{"name":"revoked"}`},
		"erased":  {"DELETE /v1/docs/erased", ""},
	} {
		f.create(doc)
		go f.open(0, f.Credential(doc, auth.Agent), callTo(doc), asking(doc+" hang", false))
		var holds []reply
		f.eventually("the hold", func() bool {
			holds = f.holds(2, doc)
			return len(holds) == 1
		})
		f.do(2, f.admin, end[0], end[1])
		f.eventually("a charge in full", func() bool {
			rows := f.do(1, f.admin, "GET /v1/pool/spend?agent="+doc, "").Rows
			return len(rows) == 1 && rows[0].Tokens == holds[0].Tokens && rows[0].Doc == doc
		})
	}
}

// testBudgets has agents race at every site until they are refused, and then spend the very last token.
func testBudgets(f firm) {
	const limit, agentLimit = 5000, 2000
	base := f.create("budget")
	edit := func(node int, agent string, n int, tokens int64) reply {
		body := editing(fmt.Sprint(agent, ":", n), base, fmt.Sprint(`"tokens":`, tokens))
		return f.do(node, f.Credential(agent, auth.Agent), "POST /v1/docs/budget/edits", body)
	}
	f.want(200, edit(1, "a", 0, 1900))
	f.want(200, f.do(2, f.admin, "PUT /v1/docs/budget/budget", fmt.Sprintf(`{"limit":%d,"agent_limit":%d}`, limit, agentLimit)))
	f.want(429, edit(0, "a", 1, 101))
	if refusal := f.want(429, f.do(0, f.Credential("a", auth.Agent), callTo("budget"), asking("budget", false))); refusal.Code != "no_headroom" {
		f.Error(refusal.body)
	}
	f.want(429, f.do(0, f.Credential("a", auth.Agent), "POST /v1/docs/budget/reservations", `{"id":"a:9","tokens":101}`))
	f.want(200, edit(0, "a", 1, 100))

	var racers sync.WaitGroup
	var spent atomic.Int64
	for racer := range 12 {
		racers.Go(func() {
			for n := 100 * racer; edit(racer, fmt.Sprint("r", racer/4), n, 70).status == 200; n++ {
				spent.Add(70)
			}
		})
	}
	racers.Wait()
	left := limit - agentLimit - spent.Load()
	if calls, _ := f.billed("budget"); left < 0 || calls != 0 {
		f.Fatalf("%d tokens are left, and the provider heard %d calls", left, calls)
	}
	f.want(429, edit(2, "last", 1, left+1))
	f.want(200, edit(2, "last", 1, left))
	if budget := f.do(2, f.admin, "GET /v1/docs/budget/budget", ""); budget.Used != limit {
		f.Error(budget.body)
	}
	f.want(200, f.do(1, f.admin, "PUT /v1/docs/budget/budget", `{}`))
	f.want(200, edit(0, "a", 2, limit))
}

// testReports uses the command line, as someone who has one document.
func testReports(f firm) {
	base := f.create("reports")
	f.want(200, f.do(0, f.Credential("b", auth.Agent), "POST /v1/docs/reports/edits", editing("b:1", base, `"tokens":7`)))
	f.want(200, f.do(0, f.Credential("a", auth.Agent), callTo("reports"), asking("reports", false)))
	called := f.charged(0, "reports") - 7
	run := func(credential string, args ...string) string {
		command := exec.Command(labtest.Binary(f), args...)
		command.Env = append(os.Environ(), "QUILLMESH_URL="+f.Nodes[0].URL, "QUILLMESH_CREDENTIAL="+credential, "QUILLMESH_CA="+filepath.Join(f.dir, "keys", auth.CAFile))
		output, _ := command.CombinedOutput() // A failure shows in the output.
		return strings.Join(strings.Fields(string(output)), " ")
	}
	reader := f.issue(auth.Grant{Name: "partner", Role: auth.Reader, Docs: []string{"reports"}})
	for _, c := range [][2]string{
		{run(f.admin, "budget", "reports", "--limit", "900"), "limit 900 agent limit none"},
		{run(reader, "budget", "reports"), fmt.Sprint("limit 900 agent limit none used ", called+7)},
		{run(reader, "spend", "reports", "--csv"), fmt.Sprintf("Z,reports,a,m,%d,1 ", called)},
		{run(reader, "spend", "reports", "--by", "agent", "--days", "3"), fmt.Sprintf("- b - 7 1 total %d 2", called+7)},
		{run(reader, "spend"), "every document"},
	} {
		if !strings.Contains(c[0], c[1]) {
			f.Errorf("%q lacks %q", c[0], c[1])
		}
	}
}

// testOverrun has the provider bill more than the whole pool.
func testOverrun(f firm) {
	base := f.create("overrun")
	f.want(200, f.do(0, f.admin, callTo("overrun"), asking("overrun flood", false)))
	var pool reply
	f.eventually("the overrun", func() bool {
		pool = f.do(0, f.admin, "GET /v1/pool", "")
		return pool.Overrun > 0
	})
	_, bill := f.billed("overrun")
	if charged := f.charged(0, "overrun"); charged+pool.Overrun != bill || pool.Spent+pool.Held != poolLimit || pool.Unrecovered != pool.Overrun {
		f.Errorf("billed %d and charged %d: %s", bill, charged, pool.body)
	}

	// Of a raise, only what is beyond the overrun can be spent.
	f.want(200, f.do(0, f.admin, "PUT /v1/pool/limit", fmt.Sprintf(`{"limit":%d}`, poolLimit+pool.Overrun+50)))
	f.eventually("the overrun to be made good", func() bool { return f.do(0, f.admin, "GET /v1/pool", "").Unrecovered == 0 })
	f.want(429, f.do(0, f.admin, "POST /v1/docs/overrun/edits", editing("root:1", base, `"tokens":51`)))
	f.want(200, f.do(0, f.admin, "POST /v1/docs/overrun/edits", editing("root:1", base, `"tokens":50`)))
}
