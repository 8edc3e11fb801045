package client

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/check/silent"
)

func TestASilentConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := silent.Start(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}") }))
		c, err := New(Config{URLs: []string{silent.URL}})
		if err != nil {
			t.Fatal(err)
		}
		node.Attach(c.http.Transport.(*http.Transport))
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for _, when := range []string{"before", "after"} {
			if _, err := c.Pool(ctx, ""); err != nil {
				t.Fatalf("%s the connection fell silent: %v", when, err)
			}
			node.Silence()
		}
	})
}

// restartingNode ends each stream after one event.
type restartingNode struct{}

func (restartingNode) RoundTrip(*http.Request) (*http.Response, error) {
	event := "event: status\ndata: {\"version\":\"v\"}\n\n"
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(event))}, nil
}

func TestAWatchResumesAsPromptlyAfterManyRestartsAsAfterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{URLs: []string{silent.URL}, HTTP: &http.Client{Transport: restartingNode{}}})
		if err != nil {
			t.Fatal(err)
		}
		var gaps []time.Duration
		last := time.Now()
		for _, err := range c.Watch(t.Context(), "lease", "v") {
			if gaps, last = append(gaps, time.Since(last)), time.Now(); err != nil || len(gaps) == 10 {
				break
			}
		}
		if len(gaps) != 10 || gaps[9] > 2*gaps[1] {
			t.Errorf("the gaps between its events were %v", gaps)
		}
	})
}
