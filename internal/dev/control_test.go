package dev

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

func TestControlObeysOnlyItsOwnPages(t *testing.T) {
	cluster, err := lab.New(lab.Config{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	c := control{cluster, "http://127.0.0.1:7400"}
	page := cluster.Nodes[1].URL
	both := [][2]string{{lab.Varnholm, lab.Northmoor}, {lab.KestrelBay, lab.Northmoor}}
	for _, step := range []struct {
		url, origin, body string
		status            int
		cuts              [][2]string
	}{
		{c.url + "/cut", "https://evil.example", `{"target":"northmoor"}`, 403, both[:0]},
		{"http://rebound.example:7400/cut", "", `{"target":"northmoor"}`, 403, both[:0]},
		{c.url + "/cut", page, `{"target":"atlantis"}`, 400, both[:0]},
		{c.url + "/cut", page, `{"target":"northmoor"}`, 200, both},
		{c.url + "/heal", "", `{"target":"n1","other":"varnholm"}`, 200, both[1:]},
		{"http://localhost:7400/heal", strings.Replace(page, "127.0.0.1", "localhost", 1), ``, 200, both[:0]},
	} {
		request, response := httptest.NewRequest(http.MethodPost, step.url, strings.NewReader(step.body)), httptest.NewRecorder()
		request.Header.Set("Origin", step.origin)
		c.ServeHTTP(response, request)
		if cuts := c.state().Cuts; response.Code != step.status || !reflect.DeepEqual(cuts, step.cuts) {
			t.Fatalf("%+v: got %d, and cuts %v", step, response.Code, cuts)
		}
	}
}
