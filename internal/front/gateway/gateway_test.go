package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/check/silent"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// willingPool grants every hold.
type willingPool struct{ Pool }

func (willingPool) OweCall(context.Context, tokens.ModelCall, int64, time.Duration) (string, error) {
	return "reservation", nil
}

func (willingPool) ReportCall(context.Context, tokens.ModelCall, int64, time.Duration) error {
	return nil
}

func TestAStreamEndsAtAnEventForWhichThereIsNoMemory(t *testing.T) {
	event := `data: {"choices":[{"delta":{"content":"` + strings.Repeat("a", 1<<20) + `"}}]}` + "\n\n"
	model := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		io.WriteString(w, event+"data: [DONE]\n\n")
	}))
	defer model.Close()
	provider, _ := NewProvider(model.URL, "key")
	for room, wantWhole := range map[int]bool{2 << 20: false, 8 << 20: true} {
		g, w := New(t.Context(), "east/e1", willingPool{}, memory.NewPool(room), Providers{"openai": provider}), httptest.NewRecorder()
		err := g.Serve(w, Request{Context: t.Context(), Dialect: OpenAI, Body: []byte(`{"model":"m","stream":true}`), BodyRead: func() {}, Lapsed: func() bool { return false }})
		got := w.Body.String()
		if err != nil || strings.HasPrefix(got, event) != wantWhole || strings.Contains(got, "event: error") == wantWhole {
			t.Errorf("with %d bytes of room: %v, %.100q", room, err, got)
		}
	}
}

// chargingPool grants every hold, and keeps what each call was charged.
type chargingPool struct {
	willingPool
	charges chan int64
}

func (chargingPool) RenewCall(context.Context, tokens.ModelCall, time.Duration) error { return nil }

func (p chargingPool) ReportCall(_ context.Context, _ tokens.ModelCall, tokens int64, _ time.Duration) error {
	p.charges <- tokens
	return nil
}

func TestASilentConnectionToTheProviderCostsOnlyOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const later, usage, maxTokens = 10, 20, 1000
		model := silent.Start(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(5 * time.Minute)
			io.WriteString(w, `{"usage":{"prompt_tokens":10,"completion_tokens":10}}`)
		}))
		provider, _ := NewProvider(silent.URL, "key")
		provider.models = []string{"m"}
		pool := chargingPool{charges: make(chan int64, 1+later)}
		g := New(t.Context(), "east/e1", pool, memory.NewPool(8<<20), Providers{"openai": provider})
		model.Attach(g.transport)
		call := func() {
			body := fmt.Appendf(nil, `{"model":"m","max_tokens":%d}`, maxTokens)
			g.Serve(httptest.NewRecorder(), Request{Context: t.Context(), Dialect: OpenAI, Body: body, BodyRead: func() {}, Lapsed: func() bool { return false }})
		}
		go call()
		time.Sleep(time.Second)
		model.Silence()
		for range later {
			go call()
			time.Sleep(time.Second)
		}
		var charges []int64
		for range 1 + later {
			charges = append(charges, <-pool.charges)
		}
		if slices.Sort(charges); charges[0] != usage || charges[later-1] != usage || charges[later] < maxTokens {
			t.Errorf("the charges are %v, though one answer was lost and each of the others used %d tokens", charges, usage)
		}
	})
}

func TestNoCallIsSentIntoAConnectionThatHasBeenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := silent.Start(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, `{"usage":{"prompt_tokens":10,"completion_tokens":10}}`)
		}))
		provider, _ := NewProvider(silent.URL, "key")
		provider.models = []string{"m"}
		pool := chargingPool{charges: make(chan int64, 1)}
		g := New(t.Context(), "east/e1", pool, memory.NewPool(8<<20), Providers{"openai": provider})
		model.Attach(g.transport)
		for range 2 {
			g.Serve(httptest.NewRecorder(), Request{Context: t.Context(), Dialect: OpenAI, Body: []byte(`{"model":"m","max_tokens":1000}`), BodyRead: func() {}, Lapsed: func() bool { return false }})
			if charged := <-pool.charges; charged != 20 {
				t.Errorf("a call was charged %d tokens, and used 20", charged)
			}
			time.Sleep(time.Second)
			model.Silence()
		}
	})
}

func TestAKeyThatIsAWordStaysInTheModelsWords(t *testing.T) {
	for key, want := range map[string]string{"anything": "anything", "sk-12345678": "[the provider's key]"} {
		for _, kind := range []string{"application/json", "text/event-stream"} {
			model := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", kind)
				answer := `{"choices":[{"delta":{"content":"Notwithstanding ` + key + `."}}]}`
				if kind == "text/event-stream" {
					answer = "data: " + answer + "\n\ndata: [DONE]\n\n"
				}
				io.WriteString(w, answer)
			}))
			t.Cleanup(model.Close)
			provider, _ := NewProvider(model.URL, key)
			g, w := New(t.Context(), "east/e1", willingPool{}, memory.NewPool(8<<20), Providers{"openai": provider}), httptest.NewRecorder()
			err := g.Serve(w, Request{Context: t.Context(), Dialect: OpenAI, Body: []byte(`{"model":"m"}`), BodyRead: func() {}, Lapsed: func() bool { return false }})
			if got := w.Body.String(); err != nil || !strings.Contains(got, "Notwithstanding "+want+".") {
				t.Errorf("with the key %s, as %s: %v, %q", key, kind, err, got)
			}
		}
	}
}
