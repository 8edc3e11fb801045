package gateway_test

import (
	"bytes"
	"fmt"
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

	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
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
	labtest.Client
	provider *standin.Provider
	dir      string
}

func startFirm(t *testing.T) firm {
	provider, err := standin.Start(func(prompt string) standin.Conduct { return conducts[prompt[strings.LastIndex(prompt, " ")+1:]] })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(provider.Close)
	f, delays := firm{provider: provider, dir: t.TempDir()}, lab.Triangle(5*time.Millisecond, 10*time.Millisecond, 15*time.Millisecond)
	f.Client = labtest.StartWithClient(t, lab.Config{
		Dir: f.dir, Sizes: [3]int{2, 1, 1}, Secure: true, Delays: &delays, PoolLimit: poolLimit, PoolPeriod: 10 * 365 * 24 * time.Hour,
		Flags: provider.Flags(), Env: provider.Env(),
	})
	return f
}

func (f firm) node(i int) *lab.Node { return f.Nodes[i%len(f.Nodes)] }

// do repeats a request while the answer is 503. No node fails here, so one that gets no answer is not repeated.
func (f firm) do(node int, credential, request, body string) (r labtest.Reply) {
	f.Eventually(request+" to be answered", func() bool {
		r = f.Once(f.node(node), credential, request, body)
		return r.Status != http.StatusServiceUnavailable
	})
	return r
}

func (f firm) open(node int, credential, request, body string) *http.Response {
	response, err := f.Open(f.node(node), credential, request, body)
	if err != nil {
		return &http.Response{Status: err.Error(), Body: http.NoBody}
	}
	return response
}

func (f firm) create(doc string) (version string) {
	return f.do(0, f.Admin, "PUT /v1/docs/"+doc, "").Version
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

func (f firm) holds(node int, doc string) []labtest.Reply {
	return slices.DeleteFunc(f.do(node, f.Admin, "GET /v1/pool/holds?limit=1000", "").Holds, func(h labtest.Reply) bool { return h.Doc != doc })
}

// charged releases a document's holds, and returns what its ledger then adds up to.
func (f firm) charged(node int, doc string) (tokens int64) {
	for _, hold := range f.holds(node, doc) {
		f.Want(204, f.do(node, f.Admin, "DELETE /v1/docs/"+doc+"/reservations/"+hold.Reservation, ""))
	}
	for _, row := range f.do(node, f.Admin, "GET /v1/docs/"+doc+"/spend", "").Rows {
		tokens += row.Tokens
	}
	return tokens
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
	f.Want(200, f.do(0, f.Admin, "PUT /v1/docs/sdks-spent/budget", `{"limit":0}`))
	script := exec.CommandContext(f.Context(), "node", "testdata/sdks.mjs", f.Nodes[0].URL, f.Credential("sdk", auth.Agent))
	script.Env = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+filepath.Join(f.dir, "keys", auth.CAFile))
	if output, err := script.CombinedOutput(); err != nil {
		f.Fatalf("%v\n%s", err, output)
	}
	// The three broken streams are charged their bounds, of under 250 tokens each and one preamble. The provider has heard no call that was refused.
	calls, bill := f.billed("sdks")
	if charged := f.charged(0, "sdks"); calls != 16 || charged <= bill || charged > bill+750+1024 {
		f.Errorf("%d calls were billed %d, and charged %d", calls, bill, charged)
	}
}

func testEdit(f firm) {
	base, other := f.create("edit"), f.create("other")
	agent := f.Issue(auth.Grant{Name: "a", Role: auth.Agent, Docs: []string{"edit", "other"}, GatewayOnly: true})
	f.Want(403, f.do(0, agent, "POST /v1/docs/edit/edits", editing("a:1", base, `"tokens":1`)))
	f.Want(403, f.do(0, agent, "POST /v1/docs/edit/reservations", `{"id":"a:1","tokens":1}`))
	f.Want(404, f.do(0, f.Admin, callTo("missing"), asking("edit", false)))

	// The edit is sent to every node while the stream is still running.
	stream := f.open(0, agent, callTo("edit"), asking("edit slow", true))
	defer stream.Body.Close()
	terms := fmt.Sprintf(`"tokens":1,"reservation":%q`, stream.Header.Get(gateway.ReservationHeader))
	var copies sync.WaitGroup
	acks := make([]labtest.Reply, len(f.Nodes))
	for node := range acks {
		copies.Go(func() { acks[node] = f.do(node, agent, "POST /v1/docs/edit/edits", editing("a:1", base, terms)) })
	}
	copies.Wait()
	calls, bill := f.billed("edit")
	for _, ack := range acks {
		if f.Want(200, ack); calls != 1 || ack.Tokens != bill && !ack.Duplicate {
			f.Errorf("%d calls were billed %d: %s", calls, bill, ack.Body)
		}
	}
	if later := f.Want(200, f.do(2, agent, "POST /v1/docs/edit/edits", editing("a:2", base, terms))); later.Tokens != 0 {
		f.Errorf("a later edit costs %d", later.Tokens)
	}
	f.Want(400, f.do(1, agent, "POST /v1/docs/other/edits", editing("a:3", other, terms)))
	f.Want(403, f.do(1, f.Credential("b", auth.Agent), "POST /v1/docs/edit/edits", editing("b:1", base, terms)))
	row := fmt.Sprintf(`{"doc":"edit","id":"a:1","tokens":%d,"call":"a/call-`, bill)
	if ledger := f.do(2, f.Admin, "GET /v1/pool/charges", "").Body; !strings.Contains(ledger, row) || f.charged(2, "edit") != bill {
		f.Errorf("the ledger has not just one row for %d tokens:\n%s", bill, ledger)
	}
}

// A suggestion pays for its call as an edit does, and accepting it is free.
func testSuggestion(f firm) {
	base := f.create("suggestion")
	agent := f.Issue(auth.Grant{Name: "s", Role: auth.Agent, Docs: []string{"*"}, GatewayOnly: true})
	call := f.Want(200, f.do(0, agent, callTo("suggestion"), asking("suggestion", false)))
	terms := fmt.Sprintf(`"mode":"suggest","reservation":%q`, call.Receipt)
	recorded := f.Want(202, f.do(1, agent, "POST /v1/docs/suggestion/edits", editing("s:1", base, terms)))
	f.Want(202, f.do(2, agent, "POST /v1/docs/suggestion/edits", editing("s:1", base, terms)))
	f.Want(200, f.do(2, f.Admin, "POST /v1/docs/suggestion/suggestions/s:1/accept", ""))
	f.Want(200, f.do(2, agent, "POST /v1/docs/suggestion/comments", fmt.Sprintf(`{"id":"s:2","base":%q,"from":0,"to":0,"text":"Why?"}`, base)))
	if _, bill := f.billed("suggestion"); recorded.Tokens != bill || f.charged(2, "suggestion") != bill {
		f.Errorf("billed %d: %s", bill, recorded.Body)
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
		answer := f.Want(c.status, f.do(i, f.Admin, callTo(doc), asking(doc+" "+c.conduct, c.streamed)))
		_, bill := f.billed(doc)
		charged := f.charged(i, doc)
		right := map[string]bool{"the bill": charged == bill && bill > 0, "nothing": charged == 0, "in full": bill < inFull && charged > inFull}
		if !right[c.charge] || strings.Contains(answer.Body, standin.Key) {
			f.Errorf("%+v: billed %d and charged %d: %s", c, bill, charged, answer.Body)
		}
	}

	f.create("left")
	f.open(1, f.Admin, callTo("left"), asking("left slow", true)).Body.Close()
	f.Eventually("the usage of a stream that its agent left", func() bool {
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
		var holds []labtest.Reply
		f.Eventually("the hold", func() bool {
			holds = f.holds(2, doc)
			return len(holds) == 1
		})
		f.do(2, f.Admin, end[0], end[1])
		f.Eventually("a charge in full", func() bool {
			rows := f.do(1, f.Admin, "GET /v1/pool/spend?agent="+doc, "").Rows
			return len(rows) == 1 && rows[0].Tokens == holds[0].Tokens && rows[0].Doc == doc
		})
	}
}

// testBudgets has agents race at every site until they are refused, and then spend the very last token.
func testBudgets(f firm) {
	const limit, agentLimit = 5000, 2000
	base := f.create("budget")
	edit := func(node int, agent string, n int, tokens int64) labtest.Reply {
		body := editing(fmt.Sprint(agent, ":", n), base, fmt.Sprint(`"tokens":`, tokens))
		return f.do(node, f.Credential(agent, auth.Agent), "POST /v1/docs/budget/edits", body)
	}
	f.Want(200, edit(1, "a", 0, 1900))
	f.Want(200, f.do(2, f.Admin, "PUT /v1/docs/budget/budget", fmt.Sprintf(`{"limit":%d,"agent_limit":%d}`, limit, agentLimit)))
	f.Want(429, edit(0, "a", 1, 101))
	if refusal := f.Want(429, f.do(0, f.Credential("a", auth.Agent), callTo("budget"), asking("budget", false))); refusal.Code != "no_headroom" ||
		!strings.Contains(refusal.Body, "needs a hold of") || !strings.Contains(refusal.Body, "today's budget for each agent in this document, which is 2000") {
		f.Error(refusal.Body)
	}
	if refusal := f.Want(429, edit(0, "b", 1, limit+1)); !strings.Contains(refusal.Body, "for this document is only 5000") || strings.Contains(refusal.Body, "wait") {
		f.Error(refusal.Body)
	}
	f.Want(429, f.do(0, f.Credential("a", auth.Agent), "POST /v1/docs/budget/reservations", `{"id":"a:9","tokens":101}`))
	f.Want(200, edit(0, "a", 1, 100))

	var racers sync.WaitGroup
	var spent atomic.Int64
	for racer := range 12 {
		racers.Go(func() {
			for n := 100 * racer; edit(racer, fmt.Sprint("r", racer/4), n, 70).Status == 200; n++ {
				spent.Add(70)
			}
		})
	}
	racers.Wait()
	left := limit - agentLimit - spent.Load()
	if calls, _ := f.billed("budget"); left < 0 || calls != 0 {
		f.Fatalf("%d tokens are left, and the provider heard %d calls", left, calls)
	}
	f.Want(429, edit(2, "last", 1, left+1))
	f.Want(200, edit(2, "last", 1, left))
	if budget := f.do(2, f.Admin, "GET /v1/docs/budget/budget", ""); budget.Used != limit {
		f.Error(budget.Body)
	}
	f.Want(200, f.do(1, f.Admin, "PUT /v1/docs/budget/budget", `{"limit": null, "agent_limit": null}`))
	f.Want(200, edit(0, "a", 2, limit))
}

// testReports uses the command line, as someone who has one document.
func testReports(f firm) {
	base := f.create("reports")
	f.Want(200, f.do(0, f.Credential("b", auth.Agent), "POST /v1/docs/reports/edits", editing("b:1", base, `"tokens":7`)))
	f.Want(200, f.do(0, f.Credential("a", auth.Agent), callTo("reports"), asking("reports", false)))
	called := f.charged(0, "reports") - 7
	run := func(credential string, args ...string) string {
		command := exec.Command(labtest.Binary(f), args...)
		command.Env = append(os.Environ(), "QUILLMESH_URL="+f.Nodes[0].URL, "QUILLMESH_CREDENTIAL="+credential, "QUILLMESH_CA="+filepath.Join(f.dir, "keys", auth.CAFile))
		output, _ := command.CombinedOutput() // A failure shows in the output.
		return strings.Join(strings.Fields(string(output)), " ")
	}
	reader := f.Issue(auth.Grant{Name: "partner", Role: auth.Reader, Docs: []string{"reports"}})
	for _, c := range [][2]string{
		{run(f.Admin, "budget", "reports", "--limit", "900"), "limit 900 agent limit none"},
		{run(reader, "budget", "reports"), fmt.Sprint("limit 900 agent limit none used ", called+7)},
		{run(reader, "spend", "reports", "--csv"), fmt.Sprintf("Z,reports,a,m,%d,1,%[1]d,0 ", called)},
		{run(reader, "spend", "reports", "--by", "agent", "--days", "3"), fmt.Sprintf("- b - 7 1 0 7 total %d 2 %d 7", called+7, called)},
		{run(reader, "spend"), "every document"},
	} {
		if !strings.Contains(c[0], c[1]) {
			f.Errorf("%q lacks %q", c[0], c[1])
		}
	}
}

func TestACallIsChargedSoonAfterItsNodeRestarts(t *testing.T) {
	f := startFirm(t)
	f.create("restart")
	go f.open(1, f.Admin, callTo("restart"), asking("restart hang", false))
	f.Eventually("the hold", func() bool { return len(f.holds(2, "restart")) == 1 })
	held := f.holds(2, "restart")[0].Tokens
	f.node(1).Kill()
	if err := f.node(1).Start(); err != nil {
		f.Fatal(err)
	}
	f.Eventually("a charge in full", func() bool {
		rows := f.do(2, f.Admin, "GET /v1/docs/restart/spend", "").Rows
		return len(rows) == 1 && rows[0].Tokens == held
	})
}

// testOverrun has the provider bill more than the whole pool.
func testOverrun(f firm) {
	base := f.create("overrun")
	f.Want(200, f.do(0, f.Admin, callTo("overrun"), asking("overrun flood", false)))
	var pool labtest.Reply
	f.Eventually("the overrun", func() bool {
		pool = f.do(0, f.Admin, "GET /v1/pool", "")
		return pool.Overrun > 0
	})
	_, bill := f.billed("overrun")
	if charged := f.charged(0, "overrun"); charged+pool.Overrun != bill || pool.Spent+pool.Held != poolLimit || pool.Unrecovered != pool.Overrun {
		f.Errorf("billed %d and charged %d: %s", bill, charged, pool.Body)
	}
	if row := f.do(1, f.Admin, "GET /v1/pool/overruns?fresh=true", ""); strings.Count(row.Body, "\n") != 1 ||
		!strings.Contains(row.Body, `"doc":"overrun"`) || !strings.Contains(row.Body, fmt.Sprintf(`"tokens":%d,"call":`, pool.Overrun)) {
		f.Errorf("an overrun of %d is listed as %v", pool.Overrun, row)
	}

	// Of a raise, only what is beyond the overrun can be spent.
	f.Want(200, f.do(0, f.Admin, "PUT /v1/pool/limit", fmt.Sprintf(`{"limit":%d}`, poolLimit+pool.Overrun+50)))
	f.Eventually("the overrun to be made good", func() bool { return f.do(0, f.Admin, "GET /v1/pool", "").Unrecovered == 0 })
	f.Want(429, f.do(0, f.Admin, "POST /v1/docs/overrun/edits", editing("root:1", base, `"tokens":51`)))
	f.Want(200, f.do(0, f.Admin, "POST /v1/docs/overrun/edits", editing("root:1", base, `"tokens":50`)))
}
