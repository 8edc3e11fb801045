package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/check/silent"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

// desk is a gateway, with a provider that gives a set answer and a pool that notes the last call's hold and charge.
type desk struct {
	*Gateway
	Pool
	status        int
	answer        string
	silence       time.Duration // after the provider's headers
	held, charged int64
	refusal       error
}

func (d *desk) OweCall(_ context.Context, _ tokens.ModelCall, tokens int64, _ time.Duration) (string, error) {
	d.held = tokens
	return "reservation", d.refusal
}

func (d *desk) RenewCall(context.Context, tokens.ModelCall, time.Duration) error { return nil }

func (d *desk) ReportCall(_ context.Context, _ tokens.ModelCall, tokens int64, _ time.Duration) error {
	d.charged = tokens
	return nil
}

func atDesk(t *testing.T, test func(*testing.T, *desk)) {
	synctest.Test(t, func(t *testing.T) {
		d := &desk{}
		model := silent.Start(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if strings.HasSuffix(d.answer, "\n\n") {
				w.Header().Set("Content-Type", "text/event-stream")
			}
			w.Header().Set("X-Should-Retry", "true")
			w.WriteHeader(cmp.Or(d.status, 200))
			w.(http.Flusher).Flush()
			time.Sleep(d.silence)
			io.WriteString(w, d.answer)
		}))
		provider, _ := NewProvider(silent.URL, "key")
		provider.thirdParty = false
		d.Gateway = New(t.Context(), "east/e1", d, memory.NewPool(8<<20), Providers{"openai": provider, "anthropic": provider})
		model.Attach(d.transport)
		test(t, d)
	})
}

// call gives all that the agent is told, in the recorder's body.
func (d *desk) call(dialect *Dialect, request string) *httptest.ResponseRecorder {
	return d.callWith(context.Background(), nil, dialect, request)
}

func (d *desk) callWith(ctx context.Context, header http.Header, dialect *Dialect, request string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	if err := d.Serve(w, Request{Context: ctx, Header: header, Dialect: dialect, Body: []byte(request), BodyRead: func() {}, Lapsed: func() bool { return false }}); err != nil {
		w.Body.WriteString(err.Error())
	}
	return w
}

func events(data ...string) string { return "data: " + strings.Join(data, "\n\ndata: ") + "\n\n" }

func TestOnlyACallThatTheModelNeverBeganIsFree(t *testing.T) {
	const (
		inFull     = -1
		overloaded = `{"type":"error","error":{"type":"overloaded_error","message":"Busy"}}`
		started    = `{"type":"message_start","message":{"usage":{"input_tokens":5}}}`
	)
	atDesk(t, func(t *testing.T, d *desk) {
		for _, c := range []struct {
			dialect *Dialect
			status  int
			answer  string
			charge  int64
			told    string
		}{
			{Anthropic, 200, events(overloaded), 0, "Busy"},
			{Anthropic, 200, ": hello\n\n" + events(`{"type":"ping"}`, overloaded), 0, "Busy"},
			{Anthropic, 200, events(started, overloaded), 0, "Busy"},
			{Anthropic, 200, events(started, `{"type":"content_block_start","content_block":{"type":"thinking"}}`, overloaded), inFull, "charged in full"},
			{OpenAI, 200, events(`{"error":{"type":"tokens","code":"rate_limit_exceeded","message":"Slow down"}}`), 0, "Slow down"},
			{OpenAI, 200, events(`{"error":{"type":"server_error","code":null}}`), 0, "server_error"},
			{OpenAI, 200, events(phrasesOf[OpenAI].words, `{"error":{"type":"server_error","code":null}}`), inFull, "charged in full"},
			{Anthropic, 529, overloaded, 0, "Busy"},
			{Anthropic, 504, `{}`, inFull, "{}"},
			{OpenAI, 408, `{}`, inFull, "charged in full"},
			{OpenAI, 400, `{"error":{"message":"Unknown parameter"}}`, 0, "Unknown parameter"},
			{OpenAI, 400, `{"error":{"message":"Could not finish the message because max_tokens was reached"}}`, inFull, "provider_failed"},
			{OpenAI, 500, `{"error":{"message":"The model produced invalid content."}}`, inFull, "invalid content"},
			{Anthropic, 400, `{"error":{"message":"Output blocked by content filtering policy"}}`, inFull, "charged: Output blocked"},
			{OpenAI, 400, `{"error":{"message":"No"},"usage":{"prompt_tokens":3,"completion_tokens":4}}`, 7, "provider_failed"},
		} {
			d.status, d.answer = c.status, c.answer
			w := d.call(c.dialect, `{"model":"m","max_tokens":1000}`)
			if c.charge == inFull {
				c.charge = d.held
			}
			if d.charged != c.charge || !strings.Contains(w.Body.String(), c.told) {
				t.Errorf("%d %s: charged %d of %d, and told %s", c.status, c.answer, d.charged, d.held, w.Body)
			}
			if retry := w.Header().Get("X-Should-Retry"); c.status != 200 && (retry == "false") != (d.charged > 0) {
				t.Errorf("%d %s: charged %d, and X-Should-Retry is %q", c.status, c.answer, d.charged, retry)
			}
		}
	})
}

func TestAnAnswerThatTheDefaultCapLeftEmptyIsAnError(t *testing.T) {
	const usage = `{"choices":[],"usage":{"prompt_tokens":4,"completion_tokens":4096,"completion_tokens_details":{"reasoning_tokens":%d}}}`
	empty, cutShort := fmt.Sprintf(usage, 4096), fmt.Sprintf(usage, 4000)
	atDesk(t, func(t *testing.T, d *desk) {
		for _, c := range []struct {
			request, answer string
			isError         bool
		}{
			{`{"model":"m"}`, empty, true}, {`{"model":"m","stream":true}`, events(empty, "[DONE]"), true},
			{`{"model":"m"}`, cutShort, false}, {`{"model":"m","max_tokens":4096}`, empty, false},
		} {
			d.answer = c.answer
			if told := d.call(OpenAI, c.request).Body.String(); strings.Contains(told, "larger max_completion_tokens") != c.isError || d.charged != 4100 {
				t.Errorf("%s: charged %d, and told %s", c.request, d.charged, told)
			}
		}
	})
}

func TestASilentStreamIsKeptAlive(t *testing.T) {
	atDesk(t, func(t *testing.T, d *desk) {
		d.silence, d.answer = 70*time.Second, events("[DONE]")
		if told := d.call(OpenAI, `{"model":"m","stream":true}`).Body.String(); told != ":\n\n:\n\n:\n\n"+d.answer {
			t.Errorf("%q", told)
		}
	})
}

func TestReplayedThinkingIsHeldAtItsHiddenLength(t *testing.T) {
	const thinking, redacted = `{"type":"thinking","thinking":"In short.","signature":"s"}`, `{"type":"redacted_thinking","data":"d"}`
	for _, answer := range []string{
		`{"content":[` + thinking + `,` + redacted + `],"usage":{"input_tokens":4,"output_tokens":9000}}`,
		events(`{"type":"content_block_start","content_block":{"type":"thinking","signature":""}}`,
			`{"type":"content_block_delta","delta":{"type":"signature_delta","signature":"s"}}`, `{"type":"content_block_start","content_block":`+redacted+`}`,
			`{"type":"message_delta","usage":{"input_tokens":4,"output_tokens":9000}}`, `{"type":"message_stop"}`),
	} {
		atDesk(t, func(t *testing.T, d *desk) {
			expect := func(model string, hidden int64, blocks ...string) {
				t.Helper()
				request := fmt.Sprintf(`{"max_tokens":0,"messages":[{"content":[%s]}],"model":%q}`, strings.Join(blocks, ","), model)
				if d.call(Anthropic, request); d.held != int64(len(request))+framingTokens+preambleTokens+hidden {
					t.Errorf("%s holds %d, want %d for what is hidden", request, d.held, hidden)
				}
			}
			d.answer = answer
			expect("m", longestOutput, thinking)
			expect("m", 0)
			expect("m", 9000, thinking)
			expect("m", 9000, redacted)
			expect("another", longestOutput, thinking)
			expect("a third", longestInput, strings.Repeat(thinking+",", 20)+redacted)
		})
	}
}

func TestAModelThatMaySearchNeedsTheOperatorsWord(t *testing.T) {
	urls := []string{"openai=https://api.openai.com/v1", "anthropic=https://router.example"}
	providers, err := ParseProviders(urls, nil, []string{"anthropic=vendor/large", "anthropic=small"})
	if err != nil {
		t.Fatal(err)
	}
	atDesk(t, func(t *testing.T, d *desk) {
		d.providers, d.refusal = providers, problem.New(problem.NoHeadroom, "none is left") // So no call is made.
		for dialect, models := range map[*Dialect]map[string]bool{
			OpenAI: {
				"gpt-4.1": true, "ft:gpt-4.1:research:x:1": true,
				"gpt-4o:online": false, "gpt-4o-Search-preview": false, "o3-deep-research": false, "vendor/large": false, "ft:gpt-search:a": false,
			},
			Anthropic: {"vendor/large": true, "small": true, "other": false},
		} {
			for model, passes := range models {
				told := d.call(dialect, fmt.Sprintf(`{"model":%q}`, model)).Body.String()
				if strings.HasPrefix(told, fmt.Sprintf("no_headroom: this call needs a hold of %d tokens", d.held)) != passes {
					t.Errorf("%s: %s", model, told)
				}
			}
		}
	})
}

func TestARouterOnLoopbackNeedsAListOnlyForNamesThatSearch(t *testing.T) {
	provider, _ := NewProvider("http://127.0.0.1:1", "key")
	for model, passes := range map[string]bool{"vendor/large:8b": true, "gpt-4o:online": false, "gpt-4o-search": false} {
		if err := provider.checkModel("openai", model); (err == nil) != passes {
			t.Errorf("%s: %v", model, err)
		}
	}
}

func TestAThirdPartyTakesOnlyListedModels(t *testing.T) {
	for _, url := range []string{"https://router.example/v1", "https://api.openai.com.example/v1"} {
		provider, _ := NewProvider(url, "key")
		if err := provider.checkModel("openai", "plain"); !problem.Has(err, problem.BadRequest) {
			t.Errorf("%s: %v", url, err)
		}
	}
}

func TestWhatAServiceMayAddUnaskedIsHeld(t *testing.T) {
	atDesk(t, func(t *testing.T, d *desk) {
		d.providers, _ = ParseProviders([]string{"openai=https://router.example"}, nil, []string{"openai=m"})
		d.refusal = problem.New(problem.NoHeadroom, "none is left") // So no call is made.
		for call, hidden := range map[string]int64{`{"id":"1","function":{"name":"f"}}`: 0, `{"id":"1","extra_content":{"thought_signature":"s"}}`: longestOutput} {
			request := `{"max_tokens":1,"messages":[{"tool_calls":[` + call + `]}],"model":"m"}`
			if d.call(OpenAI, request); d.held != int64(len(request))+framingTokens+preambleTokens+hidden+1 {
				t.Errorf("%s holds %d", request, d.held)
			}
		}
	})
}

func TestThinkingThatFillsTheDefaultCapIsAnErrorAtAnthropicToo(t *testing.T) {
	const thinking, words = `{"type":"thinking","signature":"s"}`, `{"type":"text","text":"Yes"}`
	atDesk(t, func(t *testing.T, d *desk) {
		for _, second := range []string{thinking, words} {
			for _, d.answer = range []string{
				`{"content":[` + thinking + `,` + second + `],"usage":{"input_tokens":4,"output_tokens":4096}}`,
				events(`{"type":"content_block_start","content_block":`+thinking+`}`, `{"type":"content_block_start","content_block":`+second+`}`,
					`{"type":"message_delta","usage":{"input_tokens":4,"output_tokens":4096}}`, `{"type":"message_stop"}`),
			} {
				if told := d.call(Anthropic, `{"model":"m"}`).Body.String(); strings.Contains(told, "max_tokens") != (second == thinking) || d.charged != 4100 {
					t.Errorf("%s: charged %d, and told %s", d.answer, d.charged, told)
				}
			}
		}
	})
}

func TestAnSDKsRetryOfACallThatAProxyGaveUpIsNotCharged(t *testing.T) {
	const request = `{"model":"m"}`
	for _, c := range []struct {
		after            time.Duration
		retries, request string
		refused          bool
	}{{61, "1", request, true}, {59, "1", request, false}, {61, "0", request, false}, {61, "1", `{"model":"n"}`, false}, {301, "1", request, false}} {
		atDesk(t, func(t *testing.T, d *desk) {
			pool := chargingPool{charges: make(chan int64, 2)}
			d.pool, d.silence, d.answer = pool, 5*time.Minute, `{"usage":{"prompt_tokens":3,"completion_tokens":4}}`
			proxy, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			go d.callWith(proxy, nil, OpenAI, request)
			time.Sleep(c.after * time.Second)
			told := d.callWith(t.Context(), http.Header{"X-Stainless-Retry-Count": {c.retries}}, OpenAI, c.request).Body.String()
			time.Sleep(time.Hour)
			if strings.Contains(told, "bad_request") != c.refused || (len(pool.charges) == 1) != c.refused {
				t.Errorf("%+v: %d charges, and told %s", c, len(pool.charges), told)
			}
		})
	}
}
