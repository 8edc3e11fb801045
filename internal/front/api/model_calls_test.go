package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/front/conns"
)

func TestAModelCallNeedsASlotForItsOwnConnection(t *testing.T) {
	const call = "POST /v1/docs/contract/openai/v1/chat/completions"
	l, server := conns.NewLimiter(nil, 8, time.Hour), &http.Server{Handler: newServer(t.Context(), newFakeNode(), Options{})}
	l.Attach(server)
	ctx := server.BaseContext(l)
	status := func() int {
		method, path, _ := strings.Cut(call, " ")
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, method, "http://127.0.0.1"+path, strings.NewReader("{}"))
		r.Header.Set("Content-Type", "application/json")
		server.Handler.ServeHTTP(w, r)
		return w.Code
	}
	if got := status(); got != http.StatusNotFound || l.Free() != 8 {
		t.Fatalf("with no provider a call gets %d, and leaves %d slots", got, l.Free())
	}
	for _, ok := conns.BorrowSlot(ctx); ok; _, ok = conns.BorrowSlot(ctx) {
	}
	if got := status(); got != http.StatusServiceUnavailable || l.Free() != 1 {
		t.Errorf("at a node that is nearly full a call gets %d, and leaves %d slots", got, l.Free())
	}
}
