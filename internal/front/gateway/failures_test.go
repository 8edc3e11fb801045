package gateway

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/check/silent"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Before any output, an error costs the same in a stream as with its status. After some, it costs the whole hold.
func TestAnErrorCostsTheSameInAStreamAsWithItsStatus(t *testing.T) {
	eventOf := map[*Dialect]string{
		OpenAI:    `{"error":%s}`,
		Responses: `{"type":"response.failed","response":{"status":"failed","output":[],"usage":null,"error":%s}}`,
		Anthropic: `{"type":"error","error":%s}`,
	}
	atDesk(t, func(t *testing.T, d *desk) {
		for _, c := range []struct {
			status int
			fields string
			isFree bool
		}{
			{400, `"type":"invalid_request_error"`, true},
			{400, `"code":"invalid_prompt"`, true},
			{400, `"code":"a_code_of_next_year"`, true},
			{500, `"type":"api_error"`, true},
			{500, `"type":"server_error","code":null`, true},
			{400, `"type":"invalid_request_error","code":"tool_use_failed"`, false},
			{408, `"code":408`, false},
			{429, `"code":429`, true},
			{503, `"code":"503"`, true},
			{502, `"code":502`, false},
			{520, `"code":520`, false},
			{524, `"code":"524"`, false},
			{504, `"type":"timeout_error"`, false},
		} {
			failure := `{"message":"The provider's words",` + c.fields + `}`
			for dialect, form := range eventOf {
				try := func(status int, answer string, isFree bool) (told string) {
					d.status, d.answer = status, answer
					told = d.call(dialect, `{"model":"m"}`).Body.String()
					if isFree && d.charged != 0 || !isFree && d.charged != d.held {
						t.Errorf("%d %s: charged %d of %d", status, answer, d.charged, d.held)
					}
					return told
				}
				try(c.status, `{"error":`+failure+`}`, c.isFree)

				p, event := phrasesOf[dialect], fmt.Sprintf(form, failure)
				for answer, isFree := range map[string]bool{
					events(event): c.isFree, events(p.opening, event): c.isFree,
					events(p.opening, p.reasoning, event): false, events(p.opening, p.words, event): false,
				} {
					told := try(200, answer, isFree)
					last := told[strings.LastIndex(told, "data: "):]
					if !strings.HasPrefix(told, answer) || isFree && told != answer || !strings.Contains(last, "The provider's words") {
						t.Errorf("of %s the agent is told %s", answer, told)
					}
				}
			}
		}
	})
}

// A count of output shows that the model has worked, though the stream had none of it.
func TestAnErrorIsNotFreeOnceOutputHasBeenCounted(t *testing.T) {
	atDesk(t, func(t *testing.T, d *desk) {
		for dialect, count := range map[*Dialect]string{
			OpenAI:    `{"choices":[{"delta":{}}],"usage":{"prompt_tokens":9,"completion_tokens":500}}`,
			Anthropic: `{"type":"message_delta","delta":{},"usage":{"output_tokens":500}}`,
		} {
			d.status = 200
			d.answer = events(phrasesOf[dialect].opening, count, `{"type":"error","error":{"type":"api_error"}}`)
			if d.call(dialect, `{"model":"m"}`); d.charged != d.held {
				t.Errorf("%s: charged %d of %d", d.answer, d.charged, d.held)
			}
		}
	})
}

func TestNoCallAsksTheProviderToStoreIt(t *testing.T) {
	for _, server := range []string{"OpenAI", "a router to OpenAI", "one that knows no store"} {
		synctest.Test(t, func(t *testing.T) {
			model := silent.Start(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var request map[string]any
				body, _ := io.ReadAll(r.Body)
				if err := json.Unmarshal(body, &request); err != nil {
					t.Errorf("%s: %v", body, err)
				}
				store, isGiven := request["store"]
				counts, knowsStore := strings.HasSuffix(r.URL.Path, "tokens"), server != "one that knows no store"
				switch {
				case store == true, !isGiven && knowsStore && !counts: // An account's settings may have it stored.
					t.Errorf("%s is sent %s", server, body)
				case isGiven && !knowsStore:
					http.Error(w, `{"error":{"message":"Unknown field: store"}}`, http.StatusUnprocessableEntity)
				case request["metadata"] != nil && strings.HasSuffix(r.URL.Path, "completions"):
					http.Error(w, `{"error":{"message":"metadata needs store"}}`, http.StatusBadRequest)
				default:
					io.WriteString(w, `{"id":"answered"}`)
				}
			}))
			provider, _ := NewProvider(silent.URL, "key")
			provider.thirdParty, provider.onLoopback = false, server != "OpenAI"
			d := &desk{}
			d.Gateway = New(t.Context(), "east/e1", d, memory.NewPool(8<<20), Providers{"openai": provider})
			model.Attach(d.transport)

			dialects := []*Dialect{OpenAI, Responses, ResponsesCount}
			if server == "one that knows no store" {
				dialects = dialects[:1]
			}
			for _, dialect := range dialects {
				for _, fields := range []string{``, `,"store":true`, `,"store":false`, `,"store":null`, `,"store":true,"metadata":{"a":"b"}`} {
					if w := d.call(dialect, `{"model":"m"`+fields+`}`); !strings.Contains(w.Body.String(), "answered") {
						t.Errorf("%s, %s with %s: %d %s", server, dialect.path, fields, w.Code, w.Body)
					}
				}
			}
			if w := d.call(OpenAI, `{"model":"m","metadata":{"a":"b"}}`); w.Code/100 != 4 {
				t.Errorf("%s: its refusal of metadata comes as %d %s", server, w.Code, w.Body)
			}
		})
	}
}

// A server that quotes the request in its refusal speaks of every addition, whichever it refuses.
func TestOnlyTheAdditionsThatAServerRefusesAreLeftOut(t *testing.T) {
	for _, unknown := range [][]string{{"store"}, {"max_tokens"}, {"store", "max_tokens"}} {
		synctest.Test(t, func(t *testing.T) {
			model := silent.Start(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				has := func(field string) bool { return strings.Contains(string(body), `"`+field+`"`) }
				if slices.ContainsFunc(unknown, has) {
					http.Error(w, `{"error":{"input":`+string(body)+`}}`, http.StatusUnprocessableEntity)
					return
				}
				for _, field := range []string{"store", "max_tokens"} {
					if !has(field) && !slices.Contains(unknown, field) {
						t.Errorf("a server that refuses only %s is sent %s", unknown, body)
					}
				}
				io.WriteString(w, `{"id":"answered"}`)
			}))
			provider, _ := NewProvider(silent.URL, "key")
			provider.onLoopback = true
			d := &desk{}
			d.Gateway = New(t.Context(), "east/e1", d, memory.NewPool(8<<20), Providers{"openai": provider})
			model.Attach(d.transport)
			if w := d.call(OpenAI, `{"model":"m"}`); !strings.Contains(w.Body.String(), "answered") {
				t.Errorf("one that refuses %s gives %d %s", unknown, w.Code, w.Body)
			}
		})
	}
}
