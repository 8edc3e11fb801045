package api

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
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

// A client that closes each connection stays out of the lane.
func TestAReplaceIsAnsweredAlikeInTheLaneAndOutOfIt(t *testing.T) {
	answersWith := func(connection string) (answers []string) {
		r := newSecureRig(t)
		r.put("terms", "one two two three")
		var revokes atomic.Bool
		lanes := Server(newServer(t.Context(), waitingNode{r.node, func() {
			if revokes.Load() {
				r.list().Revoke(t.Context(), auth.Revocation{Name: "ann", At: time.Now()})
			}
		}}, r.server.Options))
		defer lanes.Close()
		listener := httptest.NewUnstartedServer(nil)
		listener.Config = lanes.Server
		listener.Start()
		r.url = listener.URL
		r.eventually("ready", func() bool { return r.do("GET /readyz", "").StatusCode == 200 })

		ann := r.as("ann", auth.Editor, "*")
		send := func(who, doc, id, old, new string, status int) {
			body := fmt.Sprintf(`{"id":%q,"base":"v1","old":%q,"new":%q}`, id, old, new)
			a := r.do("POST /v1/docs/"+doc+"/replace", body, who, "Connection: "+connection)
			if a.StatusCode != status {
				t.Errorf("%s, %.80s: status %d, want %d: %s", connection, body, a.StatusCode, status, a.body)
			}
			timeless, _, _ := strings.Cut(a.body, "--after")
			answers = append(answers, fmt.Sprint(timeless, a.Header["Content-Type"], a.Header["Www-Authenticate"], a.Header["Retry-After"]))
		}
		send(ann, "terms", "ann:1", "one", "1", 200)
		send(ann, "terms", "ann:1", "one", "1", 200)
		send(ann, "terms", "ann:1", "one", "other", 409)
		send("", "terms", "ann:2", "three", "3", 401)
		send(r.as("bob", auth.Reader, "*"), "terms", "bob:1", "three", "3", 403)
		send(r.as("cy", auth.Editor, "other"), "terms", "cy:1", "three", "3", 403)
		send(ann, "terms", "ann:3", "two", "2", 422)
		send(ann, "terms", "ann:4", "four", "4", 422)
		send(ann, "missing", "ann:5", "one", "1", 404)
		send(ann, "terms", "ann:6", "three", strings.Repeat("long ", 20_000), 200)
		send(ann, "terms", "ann:7", "", "1", 400)
		revokes.Store(true)
		send(ann, "terms", "ann:8", "one", "x", 503) // It was applied, which a 4xx would deny.
		send(ann, "terms", "ann:9", "one", "y", 401)
		return answers
	}
	if in, out := answersWith("keep-alive"), answersWith("close"); !slices.Equal(in, out) {
		t.Errorf("in the lane:\n%s\nout of it:\n%s", strings.Join(in, "\n"), strings.Join(out, "\n"))
	}
}
