package mcp

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestHalfOfASurrogatePairIsRefused(t *testing.T) {
	const call = `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"comment","arguments":{"doc":"d","text":"\ud83d"}}}`
	api := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Error("the tool asked for", r.URL)
		http.NotFound(w, r)
	})
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/mcp", nil)
	r.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
	err := NewHandler(api, func(context.Context, string) bool { return false }, time.Minute).Serve(t.Context(), w, r, []byte(call), func(int) error { return nil })
	if err != nil || !strings.Contains(w.Body.String(), "surrogate") {
		t.Error(w.Body, err)
	}
}
