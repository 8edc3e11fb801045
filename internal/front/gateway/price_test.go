package gateway

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/node/memory"
)

// phrases are how one dialect says each thing that can happen in a call. A usage has two verbs, for the input and the output.
type phrases struct{ opening, reasoning, words, refusal, fault, usage, whole string }

var phrasesOf = map[*Dialect]phrases{
	OpenAI: {
		opening:   `{"choices":[{"delta":{"role":"assistant","content":"","refusal":null}}]}`,
		reasoning: `{"choices":[{"delta":{"reasoning_content":"Hm"}}]}`,
		words:     `{"choices":[{"delta":{"content":"error"}}]}`,
		refusal:   `{"error":{"type":"invalid_request_error","code":"context_length_exceeded"}}`,
		fault:     `{"error":{"type":"invalid_request_error","code":"tool_use_failed"}}`,
		usage:     `{"choices":[{"delta":{},"finish_reason":"stop"}],"usage":{"prompt_tokens":%d,"completion_tokens":%d}}`,
		whole:     `{"choices":[{"message":{"content":"Yes"}}],"usage":{"prompt_tokens":%d,"completion_tokens":%d}}`,
	},
	Responses: {
		opening:   `{"type":"response.created","response":{"status":"in_progress","error":null,"output":[]}}`,
		reasoning: `{"type":"response.output_item.added","item":{"type":"reasoning"}}`,
		words:     `{"type":"response.output_text.delta","delta":"error"}`,
		refusal:   `{"type":"response.failed","response":{"status":"failed","error":{"code":"rate_limit_exceeded"},"usage":{"input_tokens":0,"output_tokens":0}}}`,
		fault:     `{"type":"response.failed","response":{"status":"failed","error":{"code":"server_error","message":"The model produced invalid content."}}}`,
		usage:     `{"type":"response.completed","response":{"usage":{"input_tokens":%d,"output_tokens":%d}}}`,
		whole:     `{"output":[{"type":"message"}],"usage":{"input_tokens":%d,"output_tokens":%d}}`,
	},
	Anthropic: {
		opening:   `{"type":"message_start","message":{"usage":{}}}`,
		reasoning: `{"type":"content_block_start","content_block":{"type":"thinking"}}`,
		words:     `{"type":"content_block_start","content_block":{"type":"text","text":"error"}}`,
		refusal:   `{"type":"error","error":{"type":"overloaded_error"}}`,
		fault:     `{"type":"error","error":{"type":"invalid_request_error","message":"Output blocked by content filtering policy"}}`,
		usage:     `{"type":"message_delta","delta":{"stop_reason":"end_turn"},"usage":{"input_tokens":%d,"output_tokens":%d}}`,
		whole:     `{"content":[{"type":"text"}],"usage":{"input_tokens":%d,"output_tokens":%d}}`,
	},
}

func TestEveryDialectPricesTheSameCallAlike(t *testing.T) {
	atDesk(t, func(t *testing.T, d *desk) {
		random := rand.New(rand.NewPCG(1, 1))
		for range 400 {
			dialect := []*Dialect{OpenAI, Responses, Anthropic}[random.IntN(3)]
			p, said := phrasesOf[dialect], []string{`{"type":"ping"}`}
			perhaps := func(phrase string) bool {
				if random.IntN(2) == 0 {
					said = append(said, phrase)
				}
				return said[len(said)-1] == phrase
			}
			_, reasoned, answered := perhaps(p.opening), perhaps(p.reasoning), perhaps(p.words)
			isShown := answered || reasoned && dialect == OpenAI
			input, output := 30*random.Int64N(2), 7*random.Int64N(2)
			free, counted := false, false
			switch random.IntN(5) {
			case 0:
				d.answer = events(said...)
			case 1:
				d.answer = events(append(said, p.fault)...)
			case 2:
				d.answer, free = events(append(said, p.refusal)...), !reasoned && !answered
			case 3:
				d.answer, counted = events(append(said, fmt.Sprintf(p.usage, input, output))...), input > 0 && (output > 0 || !isShown)
			case 4:
				d.answer, counted = fmt.Sprintf(p.whole, input, output), input > 0 && output > 0
			}
			d.call(dialect, `{"model":"m"}`)
			want := d.held
			if free {
				want = 0
			} else if counted {
				want = input + output
			}
			if d.charged != want {
				t.Fatalf("charged %d, want %d, for:\n%s", d.charged, want, d.answer)
			}
		}
	})
}

func TestAUsageDoesNotCoverWordsThatFollowIt(t *testing.T) {
	const early = `{"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":1}}`
	atDesk(t, func(t *testing.T, d *desk) {
		for _, d.answer = range []string{events(early, phrasesOf[OpenAI].words), events(early, phrasesOf[OpenAI].words, "[DONE]")} {
			if d.call(OpenAI, `{"model":"m"}`); d.charged != d.held {
				t.Errorf("charged %d of %d for %s", d.charged, d.held, d.answer)
			}
		}
	})
}

func TestTheOrderOfAStreamsLastEventsChangesNoPrice(t *testing.T) {
	const inFull = -1
	atDesk(t, func(t *testing.T, d *desk) {
		for _, c := range []struct {
			dialect *Dialect
			events  []string
			charge  int64
		}{
			{OpenAI, []string{phrasesOf[OpenAI].words, fmt.Sprintf(phrasesOf[OpenAI].usage, 20, 500), `{"choices":[{"delta":{"metadata":{"a":1}}}]}`, "[DONE]"}, 520},
			{OpenAI, []string{`{"error":{"code":429}}`}, 0},
			{Responses, []string{`{"type":"response.output_text.done","text":"Yes"}`, phrasesOf[Responses].refusal}, inFull},
			{Anthropic, []string{fmt.Sprintf(phrasesOf[Anthropic].usage, 20, 1), phrasesOf[Anthropic].words, `{"type":"message_stop"}`}, inFull},
			{Responses, []string{`{"type":"response.failed","response":{"error":null}}`, `{"type":"error","error":{"code":"too_many_requests"}}`}, 0},
			{Anthropic, []string{`{"type":"message_start","message":{"usage":{"output_tokens":1}}}`, phrasesOf[Anthropic].words, fmt.Sprintf(phrasesOf[Anthropic].usage, 19, 0)}, inFull},
		} {
			d.answer = events(c.events...)
			if d.call(c.dialect, `{"model":"m"}`); d.charged != c.charge && (c.charge != inFull || d.charged != d.held) {
				t.Errorf("charged %d for %s", d.charged, d.answer)
			}
		}
	})
}

func TestARefusalThatIsNotStreamedIsFreeWhateverItsStatus(t *testing.T) {
	atDesk(t, func(t *testing.T, d *desk) {
		d.answer = `{"status":"failed","error":{"code":"rate_limit_exceeded"},"output":[],"usage":null}`
		if d.call(Responses, `{"model":"m"}`); d.charged != 0 {
			t.Errorf("charged %d", d.charged)
		}
	})
}

func TestEachKindOfServerIsSentACapThatItObeys(t *testing.T) {
	type caps struct {
		Older int64 `json:"max_tokens"`
		Newer int64 `json:"max_completion_tokens"`
	}
	for kind, obeyed := range map[string]func(caps) (limit int64, refusal string){
		"knows only the older": func(c caps) (int64, string) { return c.Older, "" },
		"knows only the newer": func(c caps) (int64, string) { return c.Newer, "" },
		"refuses the older": func(c caps) (int64, string) {
			return c.Newer, strings.Repeat("Use max_completion_tokens instead.", int(min(c.Older, 1)))
		},
		"finds the older too large": func(c caps) (int64, string) {
			return c.Older, strings.Repeat("max_tokens is too large.", int(min(c.Older, 1)))
		},
	} {
		model := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var asked caps
			if err := json.UnmarshalRead(r.Body, &asked); err != nil {
				t.Error(err)
			}
			output, refusal := obeyed(asked)
			if refusal != "" {
				w.WriteHeader(http.StatusBadRequest)
				io.WriteString(w, `{"error":{"message":"`+refusal+`"}}`)
				return
			}
			if output == 0 {
				output = 1_000_000
			}
			fmt.Fprintf(w, `{"usage":{"prompt_tokens":1,"completion_tokens":%d}}`, output)
		}))
		defer model.Close()
		provider, _ := NewProvider(model.URL, "key")
		d := &desk{}
		d.Gateway = New(t.Context(), "east/e1", d, memory.NewPool(8<<20), Providers{"openai": provider})
		for request, want := range map[string]int64{`{"model":"m"}`: 1 + DefaultCap, `{"model":"m","max_completion_tokens":50}`: 51} {
			if kind == "finds the older too large" {
				want = 0
			}
			if d.call(OpenAI, request); d.charged != want {
				t.Errorf("at a server that %s, %s cost %d, want %d", kind, request, d.charged, want)
			}
		}
	}
}

func TestACallThatWasNeverWhollySentIsFree(t *testing.T) {
	model := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer model.Close()
	provider, _ := NewProvider(model.URL, "key")
	d := &desk{charged: -1}
	d.Gateway = New(t.Context(), "east/e1", d, memory.NewPool(1<<30), Providers{"openai": provider})
	const beyondAnyBuffers = 15 << 20
	if told := d.call(OpenAI, `{"model":"m","user":"`+strings.Repeat("a", beyondAnyBuffers)+`"}`).Body; d.charged != 0 {
		t.Errorf("charged %d, and told %s", d.charged, told)
	}
}

func TestTheTermsThatAnAnswerGivesCountBeforeThoseAskedFor(t *testing.T) {
	const written = `"input_tokens":1,"output_tokens":1,"cache_creation_input_tokens":9,`
	for _, c := range []struct {
		dialect *Dialect
		answer  string
		isUsual bool
	}{
		{OpenAI, `{"service_tier":"default","usage":{"prompt_tokens":1,"completion_tokens":1}}`, true},
		{OpenAI, `{"service_tier":"priority","usage":{"prompt_tokens":1,"completion_tokens":1}}`, false},
		{Responses, `{"service_tier":"default","usage":{"input_tokens":1,"output_tokens":1}}`, true},
		{Anthropic, `{"usage":{` + written + `"service_tier":"standard","cache_creation":{"ephemeral_5m_input_tokens":9,"ephemeral_1h_input_tokens":0}}}`, true},
		{Anthropic, `{"usage":{` + written + `"service_tier":"standard","cache_creation":{"ephemeral_1h_input_tokens":9}}}`, false},
	} {
		m := c.dialect.newMeter(bounded{})
		m.whole([]byte(c.answer))
		if read := m.reading(); read.tariff.or(tariff{tier: "priority"}).isUsual(read.counts().CacheWrite) != c.isUsual {
			t.Errorf("%s is read as %+v", c.answer, read.tariff)
		}
	}
}
