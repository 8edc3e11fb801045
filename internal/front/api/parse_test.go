package api

import (
	"bytes"
	"context"
	oldjson "encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

const usualEdit = `{"id":"agent-17:42","base":"AZyh4gG3kAKBmwHXr8Gm0w3xkQ","tokens":180,"patches":[{"at":1203344,"delete":31,"insert":"shall terminate on thirty days' notice"}]}`

// FuzzParseEdit holds the parser to what the library's reflection makes of the same bytes.
func FuzzParseEdit(f *testing.F) {
	f.Add([]byte(usualEdit))
	f.Add([]byte(`{"\u0069d":"\ud83d\ude00","x":[{}],"author":null,"patches":[{"at":-0,"y":1},{"at":0,"delete":2},{"at":0}]}`))
	for _, body := range badEdits {
		f.Add([]byte(body[:min(len(body), 200)]))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var want editRequest
		var shape *struct {
			Patches []struct {
				At    *int `json:"at"`
				Slice any  `json:"slice"`
			} `json:"patches"`
		}
		valid := unmarshal(body, &want) == nil && json.Unmarshal(body, &shape) == nil && shape != nil
		for i := 0; valid && i < len(shape.Patches); i++ {
			valid = shape.Patches[i].At != nil && shape.Patches[i].Slice == nil
		}

		scratch := bytes.Clone(body)
		got, err := parseEdit(scratch)
		clear(scratch)
		if len(want.Patches) == 0 { // refused in the end, by the parser or after it
			if err == nil && len(got.Patches) > 0 {
				t.Fatalf("patches from nowhere: %+v", got)
			}
			return
		}
		if (err == nil) != valid || valid && !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v\nwant %+v, valid %v", got, err, want, valid)
		}
		if valid && checkPatches(got.Patches) == nil {
			end := 0
			for _, p := range got.Patches {
				if p.At < end || p.Delete < 0 || p.At+p.Delete > 2*maxOffset {
					t.Fatalf("let through: %+v", got.Patches)
				}
				end = p.At + p.Delete
			}
		}
	})
}

// FuzzRequests sends anything to any route. Nothing may panic, or be blamed on the node.
func FuzzRequests(f *testing.F) {
	routes := newServer(f.Context(), newFakeNode(), Options{}).routes()
	routes = slices.DeleteFunc(routes, func(r route) bool { return r.id == "watch" || r.id == "backup" })
	for i := range routes {
		f.Add(uint8(i), "from=1&to=9&q=e&limit=1&day=2027-01-04T00:00:00Z", usualEdit)
		f.Add(uint8(i), "at=v1&from=@a", `{"id":"a","base":"v1","version":"v1","old":"Sale","new":"","tokens":1,"limit":1,"to":9}`)
	}
	f.Fuzz(func(t *testing.T, which uint8, query, body string) {
		r := &rig{T: t, node: newFakeNode()}
		r.put("contract", contract)
		method, path, _ := strings.Cut(routes[int(which)%len(routes)].pattern, " ")
		request := httptest.NewRequest(method, pathParameter.ReplaceAllString(path, "contract"), strings.NewReader(body))
		request.URL.RawQuery = query
		recorder := httptest.NewRecorder()
		newServer(t.Context(), r.node, Options{}).ServeHTTP(recorder, request)
		if a := r.finish(path, recorder.Result()); a.StatusCode == 500 {
			t.Fatalf("%s %s: %s", method, path, a.body)
		}
	})
}

func BenchmarkParseEdit(b *testing.B) {
	body := []byte(usualEdit)
	for _, way := range []struct {
		name  string
		parse func()
	}{
		{"tokens", func() { parseEdit(body) }},
		{"reflection", func() { json.Unmarshal(body, new(editRequest)) }},
		{"standard library", func() { oldjson.Unmarshal(body, new(editRequest)) }},
	} {
		b.Run(way.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				way.parse()
			}
		})
	}
}

type instantNode struct{ *fakeNode }

func (instantNode) Edit(_ context.Context, e docs.Edit) (docs.Ack, error) {
	return docs.Ack{Version: e.Base, Tokens: e.Tokens, Day: fakeDay}, nil
}

type discard struct {
	*testing.B
	header http.Header
}

func (d discard) Header() http.Header             { return d.header }
func (d discard) Write(b []byte) (int, error)     { return len(b), nil }
func (d discard) WriteHeader(status int)          { d.Fatalf("status %d", status) }
func (d discard) SetReadDeadline(time.Time) error { return nil }

// BenchmarkEdit is all of this package's work for one edit, without net/http's or the node's.
func BenchmarkEdit(b *testing.B) {
	authority, _ := auth.NewAuthority()
	token, _, _ := authority.Issue(auth.Grant{Name: "agent-17", Role: auth.Agent, Docs: []string{"*"}, Rate: 1e9}, time.Now().Add(time.Hour))
	for name, verifier := range map[string]*auth.Verifier{"insecure": nil, "secure": authority.Verifier()} {
		b.Run(name, func(b *testing.B) {
			s := newServer(b.Context(), instantNode{newFakeNode()}, Options{Verifier: verifier})
			body := strings.NewReader(usualEdit)
			request := httptest.NewRequest("POST", "/v1/docs/contract/edits", body)
			request.Header.Set("Authorization", "Bearer "+token)
			var w http.ResponseWriter = discard{b, http.Header{}}
			b.ReportAllocs()
			for b.Loop() {
				body.Reset(usualEdit)
				s.ServeHTTP(w, request)
			}
		})
	}
}
