package store

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

// shown is what a node gives of a document's newest version, by route, without what differs between versions.
func shown(ctx context.Context, n *lab.Node, doc string, routes ...string) map[string]string {
	answers := map[string]string{}
	for _, route := range routes {
		path := "/v1/docs/" + doc + route + "fresh=true"
		if strings.HasPrefix(route, "/docx") {
			response := must(http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, "GET", n.URL+path, nil))))
			answers[route] = fmt.Sprint(response.StatusCode, must(io.ReadAll(response.Body)))
			must(0, response.Body.Close())
			continue
		}
		answer := ask(ctx, n, "GET", path, "")
		for _, passing := range []string{"stale", "staleness_ms", "site", "version"} {
			delete(answer, passing)
		}
		listed, _ := answer["suggestions"].([]any)
		for _, s := range listed { // What they do to the structure is described only once that has been converted.
			maps.DeleteFunc(s.(map[string]any), func(name string, _ any) bool { return name == "cut" || name == "formats" || name == "objects" })
			for _, patch := range s.(map[string]any)["patches"].([]any) {
				delete(patch.(map[string]any), "slice")
			}
		}
		answers[route] = string(must(json.Marshal(answer)))
	}
	return answers
}

var (
	documentRoutes = []string{"?", "/structure?", "/styles?", "/outline?", "/to-check?", "/docx?clean=true&force=true&"}
	reviewRoutes   = []string{"/suggestions?", "/comments?", "/conflicts?", "/passages?", "/history?author=ann&", "/docx?", "/docx?internal=true&"}
)

func wantShown(ctx context.Context, t *testing.T, nodes lab.Group, doc, after string, want map[string]string) {
	t.Helper()
	for _, n := range nodes {
		for route, got := range shown(ctx, n, doc, slices.Collect(maps.Keys(want))...) {
			if got != want[route] {
				t.Errorf("after %s, %s answers %s%s with\n%.3000s\nand not\n%.3000s", after, n, doc, route, got, want[route])
			}
		}
	}
}

// checkConversion gives a sample's Word document its first new edits, at all sites at once.
func checkConversion(ctx context.Context, t *testing.T, nodes lab.Group, doc string) {
	path := "/v1/docs/" + doc
	version := func() any { return ask(ctx, nodes[0], "GET", path+"?fresh=true", "")["version"] }
	send := func(n *lab.Node, route, id string, base any, fields string) {
		ask(ctx, n, "POST", path+route, fmt.Sprintf(`{"id": %q, "base": %q, %s}`, id, base, fields))
	}
	entries := func() []any { return ask(ctx, nodes[0], "GET", path+"/history?fresh=true", "")["entries"].([]any) }
	old, history := version(), entries()
	whole, reviewed := shown(ctx, nodes[0], doc, documentRoutes...), shown(ctx, nodes[0], doc, reviewRoutes...)

	var editing sync.WaitGroup
	for i, n := range nodes {
		editing.Go(func() { send(n, "/edits", fmt.Sprint("first:", i), old, `"patches": [{"at": 0}]`) })
	}
	editing.Wait()
	wantShown(ctx, t, nodes, doc, "the conversion", whole)
	wantShown(ctx, t, nodes, doc, "the conversion", reviewed)
	if got := entries(); len(got) != len(history)+len(nodes) {
		t.Errorf("%s had %d entries, and has %d after %d edits", doc, len(history), len(got), len(nodes))
	}

	// Edits on the version that was converted, and on one before that, split a paragraph and keep its number.
	for i, base := range []any{old, history[1].(map[string]any)["version"]} {
		paragraphs := ask(ctx, nodes[i], "GET", fmt.Sprint(path, "/structure?at=", base), "")["paragraphs"].([]any)
		slices.Reverse(paragraphs)
		clause := paragraphs[slices.IndexFunc(paragraphs, func(p any) bool { return p.(map[string]any)["label"] != nil })].(map[string]any)
		words := fmt.Sprint("Late clause ", i)
		send(nodes[i], "/edits", fmt.Sprint("late:", i), base, fmt.Sprintf(`"patches": [{"at": %v, "insert": "%s\n"}]`, clause["from"], words))
		match := ask(ctx, nodes[2], "GET", path+"/search?fresh=true&q="+url.QueryEscape(words), "")["matches"].([]any)[0].(map[string]any)
		if match["label"] == nil {
			t.Errorf("%q has no number in %s", words, doc)
		}
	}
	for _, s := range ask(ctx, nodes[1], "GET", path+"/suggestions?fresh=true", "")["suggestions"].([]any) {
		if s := s.(map[string]any); s["state"] == "pending" && strings.HasPrefix(s["id"].(string), "word-change") {
			ask(ctx, nodes[1], "POST", fmt.Sprint(path, "/suggestions/", s["id"], "/accept"), "{}")
		}
	}
	if undone := ask(ctx, nodes[2], "POST", path+"/revert", `{"id": "undo", "author": "bob", "since": "2020-01-01T00:00:00Z"}`); len(undone["suggestions"].([]any)) == 0 {
		t.Errorf("a revert finds none of the old edits of %s", doc)
	}
	send(nodes[2], "/restore", "back:1", version(), fmt.Sprintf(`"version": %q`, old))
	wantShown(ctx, t, nodes, doc, "a restore", whole)
}
