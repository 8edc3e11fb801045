package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/front/mcp"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func toolCall(name, arguments string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":%q,"arguments":%s}}`, name, arguments)
}

func TestMCPAnswersAreSmall(t *testing.T) {
	r := newRig(t, Options{})
	r.put("long", strings.Repeat("1. A heading with a word in it\n", 5000))
	for _, c := range []struct{ message, want string }{
		{toolCall("search", `{"doc":"long","q":"word","limit":1000,"context":1000}`), `"next":`},
		{toolCall("search", `{"doc":"long","q":"word","limit":1000,"context":1}`), `"next":`},
		{toolCall("outline", `{"doc":"long","limit":10000}`), `"next":`},
		{toolCall("read", `{"doc":".","from":0,"to":10}`), "bad_request"},
	} {
		if a := r.do("POST /mcp", c.message, mcpHeaders...); !strings.Contains(a.body, c.want) || len(a.body) > 64<<10 {
			t.Errorf("%s: got %d bytes, want few and %s: %.200s", c.message, len(a.body), c.want, a.body)
		}
	}
}

func TestMCPKeepsNoStreamOpen(t *testing.T) {
	r := newRig(t, Options{})
	const listen = `{"jsonrpc":"2.0","id":1,"method":"subscriptions/listen","params":{"notifications":{"toolsListChanged":true},` +
		`"_meta":{"io.modelcontextprotocol/protocolVersion":"2026-07-28","io.modelcontextprotocol/clientCapabilities":{}}}}`
	answer := r.open("POST /mcp", strings.NewReader(listen), append(mcpHeaders, "Mcp-Protocol-Version: 2026-07-28", "Mcp-Method: subscriptions/listen")...)
	defer time.AfterFunc(20*time.Second, func() { answer.Body.Close() }).Stop()
	if _, err := io.Copy(io.Discard, answer.Body); err != nil || answer.StatusCode != 200 {
		t.Errorf("status %d, and the stream's end: %v", answer.StatusCode, err)
	}
}

func TestLargeToolCallsCountAgainstTheirCredential(t *testing.T) {
	r := newSecureRig(t)
	r.put("large", strings.Repeat("x", 32<<20)) // more than sockets hold
	r.put("long", strings.Repeat("1. A heading with a word in it\n", 5000))
	idler, _ := r.issue(r.authority, auth.Grant{Name: "idler", Role: auth.Reader, Docs: []string{"*"}, Connections: 8}, time.Hour)
	r.open("GET /v1/docs/large", nil, idler)
	for _, c := range []struct {
		request, body string
		status        int
	}{
		{"POST /mcp", toolCall("pool", "{}"), 200},
		{"POST /mcp", toolCall("read", `{"doc":[`+strings.Repeat("{},", 10_000)+`{}]}`), 503},
		{"GET /v1/docs/long/search?q=word", "", 200},
		{"GET /v1/docs/long/search?q=word&limit=1000&context=1000", "", 503},
		{"GET /v1/docs/long/outline", "", 200},
		{"GET /v1/docs/long/outline?limit=10000", "", 503},
	} {
		if a := r.do(c.request, c.body, append(mcpHeaders, idler)...); a.StatusCode != c.status {
			t.Errorf("%s %.80s: status %d, want %d", c.request, c.body, a.StatusCode, c.status)
		}
	}
}

func TestPanicUnderAnMCPToolEndsOnlyThatCall(t *testing.T) {
	broken := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") })
	server := httptest.NewServer(mcpOver(broken, time.Minute))
	defer server.Close()
	r := &rig{T: t, url: server.URL}
	if a := r.do("POST /mcp", toolCall("pool", "{}"), mcpHeaders...); !strings.Contains(a.body, "internal: ") {
		t.Errorf("got %s", a.body)
	}
}

func TestAnMCPToolEndsInTimeThoughItsRequestGoesOn(t *testing.T) {
	answered := make(chan struct{})
	server := httptest.NewServer(mcpOver(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		select {
		case <-answered:
		case <-time.After(20 * time.Second):
			t.Error("the tool waited for its request")
		}
	}), 50*time.Millisecond))
	defer server.Close()
	defer close(answered)
	r := &rig{T: t, url: server.URL}
	if a := r.do("POST /mcp", toolCall("reserve", `{"doc":"deed","tokens":1}`), mcpHeaders...); !strings.Contains(a.body, "outcome is unknown") || !strings.Contains(a.body, `"overloaded: `) {
		t.Errorf("got %s", a.body)
	}
}

func TestAnMCPReservationWhoseOutcomeIsUnknownIsRepeatedUnderItsID(t *testing.T) {
	var mu sync.Mutex
	var failing bool
	ids := map[string]bool{}
	server := httptest.NewServer(mcpOver(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var request reserveRequest
		if json.NewDecoder(r.Body).Decode(&request) == nil {
			ids[request.ID] = true
			if failing {
				http.Error(w, "", http.StatusServiceUnavailable)
				return
			}
		}
		io.WriteString(w, "{}")
	}), time.Second))
	defer server.Close()
	r := &rig{T: t, url: server.URL}
	reserve := func(fails bool, more string) (body string, holds int) {
		mu.Lock()
		failing = fails
		mu.Unlock()
		body = r.do("POST /mcp", toolCall("reserve", `{"doc":"deed","tokens":1`+more+`}`), mcpHeaders...).body
		mu.Lock()
		defer mu.Unlock()
		return body, len(ids)
	}
	body, _ := reserve(true, "")
	given := regexp.MustCompile(`adding repeats (\w+)`).FindStringSubmatch(body)
	if given == nil {
		t.Fatalf("the error does not say how to repeat the call: %s", body)
	}
	if _, holds := reserve(false, `,"repeats":"`+given[1]+`"`); holds > 1 {
		t.Errorf("the repeat makes %d holds", holds)
	}
	if _, holds := reserve(false, ""); holds < 2 {
		t.Error("a new call shares the first one's hold")
	}
}

func TestMCPAnswersBatchesAndBadJSONInItsOwnTerms(t *testing.T) {
	r := newRig(t, Options{})
	const ping, told = `{"jsonrpc":"2.0","id":7,"method":"ping"}`, `{"jsonrpc":"2.0","method":"notifications/initialized"}`
	const pong = `{"jsonrpc":"2.0","id":7,"result":{}}`
	for _, c := range []struct {
		body, version string
		status        int
		want          string
	}{
		{"[" + ping + "," + told + "," + ping + "]", "2025-03-26", 200, "[" + pong + "," + pong + "]"},
		{"[" + ping + "]", "", 200, "[" + pong + "]"},
		{"[" + told + "]", "", 202, ""},
		{"[" + ping + "]", "2025-06-18", 400, `"code":-32600`},
		{" [" + strings.Repeat(ping+",", 16) + ping + "]", "", 400, "1 to 16 messages"},
		{"[]", "", 400, `"code":-32600`},
		{"[[" + ping + "]]", "", 400, `"code":-32600`},
		{`{"id":7}`, "", 400, `"code":-32600`},
		{`{"jsonrpc":`, "", 400, `"code":-32700`},
	} {
		response := r.open("POST /mcp", strings.NewReader(c.body), append([]string{"Mcp-Protocol-Version: " + c.version}, mcpHeaders...)...)
		body, _ := io.ReadAll(response.Body)
		if response.StatusCode != c.status || !strings.Contains(string(body), c.want) {
			t.Errorf("%s under %q: %d %s", c.body, c.version, response.StatusCode, body)
		}
	}
}

// mcpOver serves MCP with no bounds, over a stand-in for the API.
func mcpOver(api http.Handler, patience time.Duration) http.HandlerFunc {
	handler := mcp.NewHandler(api, func(context.Context, string) bool { return false }, patience)
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		handler.Serve(r.Context(), w, r, body, func(int) error { return nil })
	}
}
