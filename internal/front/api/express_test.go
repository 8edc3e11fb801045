package api

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestEditsAndReplacesShareALane(t *testing.T) {
	r, listener := newRig(t, Options{}), httptest.NewUnstartedServer(nil)
	lanes := Server(r.server)
	defer lanes.Close()
	var served atomic.Int32 // by net/http
	listener.Config = lanes.Server
	listener.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateActive {
			served.Add(1)
		}
	}
	listener.Start()
	r.url = listener.URL
	for range 10 {
		r.want("POST /v1/docs/contract/edits", `{}`, http.StatusBadRequest)
		r.want("POST /v1/docs/contract/replace", `{}`, http.StatusBadRequest, "a replace needs old")
	}
	if served.Load() >= 10 {
		t.Errorf("net/http served %d of 20 requests", served.Load())
	}
}
