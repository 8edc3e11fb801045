package calls

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/standin"
)

// A call's prompt is how the provider is to treat it. Most go well.
var prompts = []string{"quick", "quick", "quick", "slow", "slow", "slow", "refuse", "overloaded", "break", "fail", "hang"}

func (r *run) conduct(prompt string) standin.Conduct {
	return map[string]standin.Conduct{
		"quick": {Words: 30}, "slow": {Words: 40, Gap: 20 * time.Millisecond}, "refuse": {Refuse: 400}, "overloaded": {Refuse: 529},
		"break": {Words: 40, Gap: 5 * time.Millisecond, Break: true}, "fail": {Words: 20, Fail: 504},
		"hang": {Words: 50, Delay: r.record.Period + time.Second, Break: true},
	}[prompt]
}

// hidesUsage reports whether the provider bills a call and never says how much.
func hidesUsage(prompt string) bool { return prompt == "break" || prompt == "fail" || prompt == "hang" }

// An agent does one thing at a time. Several share a name, and so a budget.
type agent struct {
	*run
	number int
	name   string
	random *rand.Rand
	count  int
}

func (a *agent) nextID() string {
	a.count++
	return fmt.Sprintf("%s/%d:%d", a.name, a.number, a.count)
}

func (a *agent) anyNode() *lab.Node { return a.cluster.Nodes[a.random.IntN(len(a.cluster.Nodes))] }

// work begins nothing new once loading has ended.
func (a *agent) work(ctx, loading context.Context) {
	for pause(loading, time.Duration(a.random.Int64N(int64(100*time.Millisecond)))) {
		doc := a.docs[a.random.IntN(len(a.docs))]
		if a.random.IntN(10) == 0 {
			a.edit(ctx, doc, fmt.Sprint(`"tokens":`, 1+a.random.IntN(100)))
			continue
		}
		// Like the providers' SDKs, it tries twice more after a 429, a 5xx or no answer. Each try is a call of its own.
		call := a.call(ctx, doc)
		for tries := 1; tries < 3 && call.Status != http.StatusOK && call.Status != http.StatusBadRequest && pause(loading, 100*time.Millisecond); tries++ {
			call = a.call(ctx, doc)
		}
		if call.reservation != "" {
			a.use(ctx, call)
		}
	}
}

// use names a call in one edit or two, or releases it, or walks away.
func (a *agent) use(ctx context.Context, call *Call) {
	choice := a.random.IntN(10)
	if choice == 0 {
		call.Released = true
		a.send(ctx, a.anyNode(), http.MethodDelete, "/v1/docs/"+call.Doc+"/reservations/"+call.reservation, "", nil)
	}
	for _, makesEdit := range []bool{choice < 7, choice < 2} {
		if makesEdit {
			call.Edits = append(call.Edits, a.edit(ctx, call.Doc, fmt.Sprintf(`"tokens":1,"reservation":%q`, call.reservation))...)
		}
	}
}

var apis = []struct{ path, capField, inputField string }{
	{"/openai/v1/chat/completions", "max_tokens", "messages"},
	{"/openai/v1/responses", "max_output_tokens", "input"},
	{"/anthropic/v1/messages", "max_tokens", "messages"},
}

func (a *agent) call(ctx context.Context, doc string) *Call {
	call := &Call{Model: a.nextID(), Doc: doc, Agent: a.name, Prompt: prompts[a.random.IntN(len(prompts))], Sent: time.Now()}
	a.note(func(all *Record) { all.Calls = append(all.Calls, call) })
	api := apis[a.random.IntN(len(apis))]
	body := fmt.Sprintf(`{"model":%q,%q:%d,"stream":%t,%q:[{"role":"user","content":%q}]}`,
		call.Model, api.capField, 20+a.random.IntN(100), a.random.IntN(3) > 0, api.inputField, call.Prompt)
	stays := 2 * time.Second
	if a.random.IntN(5) == 0 { // This one breaks the connection, before the answer or in it.
		stays = time.Duration(a.random.Int64N(int64(600 * time.Millisecond)))
	}
	ctx, leave := context.WithTimeout(ctx, stays)
	defer leave()
	response, err := a.open(ctx, a.anyNode(), http.MethodPost, "/v1/docs/"+doc+api.path, a.name, body)
	if err == nil {
		call.Status, call.reservation = response.StatusCode, response.Header.Get("Quillmesh-Reservation")
		_, _ = io.Copy(io.Discard, response.Body) // A stream that breaks is part of the plan.
		response.Body.Close()
	}
	return call
}

// edit sends one edit to two nodes at once, and returns the answers.
func (a *agent) edit(ctx context.Context, doc, terms string) (acks []Ack) {
	body := fmt.Sprintf(`{"id":%q,"author":%q,"base":%q,%s,"patches":[{"at":0,"insert":"x"}]}`, a.nextID(), a.name, a.bases[doc], terms)
	answers := make(chan Ack)
	for _, n := range []*lab.Node{a.anyNode(), a.anyNode()} {
		go func() {
			var ack Ack
			if err := a.send(ctx, n, http.MethodPost, "/v1/docs/"+doc+"/edits", body, &ack); err != nil {
				ack.Failure = err.Error()
			}
			answers <- ack
		}()
	}
	for range 2 {
		acks = append(acks, <-answers)
	}
	return acks
}

func (r *run) open(ctx context.Context, n *lab.Node, method, path, key, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.URL+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Api-Key", key)
	return r.http.Do(request)
}

// send makes one attempt, and decodes a 200 into answer.
func (r *run) send(ctx context.Context, n *lab.Node, method, path, body string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	response, err := r.open(ctx, n, method, path, "", body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		detail, _ := io.ReadAll(response.Body) // The status is what counts.
		return fmt.Errorf("%s: %s", response.Status, detail)
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

func (r *run) get(ctx context.Context, n *lab.Node, path string, answer any) error {
	return r.send(ctx, n, http.MethodGet, path, "", answer)
}
