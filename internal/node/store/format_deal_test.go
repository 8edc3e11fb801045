package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/prose"
)

// A deal is a Word document that has been through everything. One is written before the checkpoint, and the other after it.
var savedDeal, loggedDeal = besideContract("saved-deal-"), besideContract("logged-deal-")

type answer struct {
	status int
	header http.Header
	body   []byte
}

// call repeats a request while the node is behind. Its headers are given as names and values in turn.
func call(ctx context.Context, n *lab.Node, method, path, body string, headers ...string) answer {
	for {
		request := must(http.NewRequestWithContext(ctx, method, n.URL+path, strings.NewReader(body)))
		for header := range slices.Chunk(headers, 2) {
			request.Header.Set(header[0], header[1])
		}
		response := must(http.DefaultClient.Do(request))
		got := answer{response.StatusCode, response.Header, must(io.ReadAll(response.Body))}
		must(0, response.Body.Close())
		if got.status != http.StatusServiceUnavailable {
			return got
		}
	}
}

// ask is call for an answer in JSON. It panics on a refusal.
func ask(ctx context.Context, n *lab.Node, method, path, body string) map[string]any {
	got := call(ctx, n, method, path, body)
	if got.status >= http.StatusMultipleChoices {
		panic(fmt.Sprintf("%s %s: %s", method, path, got.body))
	}
	return decoded(got.body).(map[string]any)
}

// lasting takes out of an answer what differs between sites and moments.
func lasting(answer map[string]any) map[string]any {
	for _, passing := range []string{"stale", "staleness_ms", "site"} {
		delete(answer, passing)
	}
	return answer
}

func writeDeal(ctx context.Context, nodes lab.Group, doc string) {
	path := "/v1/docs/" + doc
	ask(ctx, nodes[0], "PUT", path+"/docx", string(prose.New(2).WordContract(prose.WordOptions{Size: 3000, Negotiated: true})))
	var base any
	catchUp := func() { base = ask(ctx, nodes[0], "GET", path+"?fresh=true", "")["version"] }
	send := func(site int, route, id, fields string) any {
		return ask(ctx, nodes[site], "POST", path+route, fmt.Sprintf(`{"id": %q, "base": %q, %s}`, id, base, fields))["version"]
	}
	catchUp()
	send(0, "/edits", "eve:1", `"patches": [{"at": 0, "insert": "Pay within 30 days of the invoice, in euros, to the Seller's bank in Varnholm, free of any set-off.\n"}]`)

	// Open conflicts: two replacements, one of them typed in two steps; inserts at one place; and one with no living text.
	catchUp()
	send(1, "/edits", "bob:1", `"patches": [{"at": 11, "delete": 2, "insert": "60"}]`)
	send(1, "/edits", "bob:2", `"patches": [{"at": 43, "insert": " only"}]`)
	send(2, "/edits", "cat:1", `"patches": [{"at": 43, "insert": " net"}]`)
	send(1, "/edits", "bob:3", `"patches": [{"at": 65, "delete": 12}]`)
	send(2, "/edits", "cat:2", `"patches": [{"at": 68, "delete": 9}]`)
	base = send(0, "/edits", "ann:1", `"patches": [{"at": 11, "delete": 2, "insert": "4"}]`)
	text := ask(ctx, nodes[0], "GET", fmt.Sprint(path, "?at=", base), "")["text"].(string)
	send(0, "/edits", "ann:2", fmt.Sprintf(`"patches": [{"at": %d, "insert": "5"}]`, strings.Index(text, "4")+1))

	// A settled conflict.
	catchUp()
	send(1, "/edits", "bob:4", `"patches": [{"at": 0, "delete": 3, "insert": "Remit"}]`)
	send(2, "/edits", "cat:3", `"patches": [{"at": 0, "delete": 3, "insert": "Settle"}]`)
	catchUp()
	first := ask(ctx, nodes[0], "GET", fmt.Sprint(path, "/conflicts?at=", base), "")["conflicts"].([]any)[0].(map[string]any)
	send(0, fmt.Sprint("/conflicts/", first["id"], "/settle"), "eve:2", `"text": "Remit"`)

	catchUp()
	send(0, "/structure", "eve:3", `"operations": [{"op": "format", "from": 27, "to": 34, "set": {"bold": true}}, {"op": "paragraph", "from": 0, "to": 0, "set": {"align": "center"}}]`)
	catchUp()
	send(1, "/structure", "eve:4", `"patches": [{"at": 400, "insert": "\nFee\nDue\n"}], "operations": [{"op": "make_table", "from": 401, "to": 408, "columns": 2}]`)
	catchUp()
	send(2, "/edits", "dan:1", `"patches": [{"at": 900, "delete": 700}]`)
	catchUp()
	send(0, "/edits", "fay:1", `"mode": "suggest", "reason": "Clearer.", "patches": [{"at": 300, "delete": 4, "insert": "pending"}]`)
	send(0, "/edits", "fay:2", `"mode": "suggest", "patches": [{"at": 600, "delete": 4, "insert": "accepted"}]`)
	send(1, "/edits", "fay:3", `"mode": "if_unchanged", "patches": [{"at": 700, "delete": 4, "insert": "guarded"}]`)
	send(2, "/comments", "gus:1", `"from": 6, "to": 12, "text": "Too soon?"`)
	ask(ctx, nodes[0], "POST", path+"/suggestions/fay:2/accept", "{}")
	ask(ctx, nodes[0], "PUT", path+"/title", `{"title": "Sale of the mill"}`)
	ask(ctx, nodes[0], "PUT", path+"/budget", `{"limit": 9000, "agent_limit": 800}`)
	ask(ctx, nodes[0], "PUT", path+"/legal-hold", "")
	catchUp()
}

// sampleReads has what the build that wrote the sample answered to each GET. Samples before that of release 0.2 have no deals.
func sampleReads(stamp string) string { return filepath.Join("testdata", stamp, "reads.json") }

func readDeals(ctx context.Context, n *lab.Node) map[string]any {
	reads := map[string]any{}
	read := func(path string) map[string]any {
		answer := lasting(ask(ctx, n, "GET", path, ""))
		reads[path] = answer
		return answer
	}
	read("/v1/pool")
	for _, doc := range []string{savedDeal, loggedDeal} {
		for _, route := range []string{"?", "/structure?", "/suggestions?", "/comments?", "/conflicts?", "/title?", "/budget?", "/legal-hold?", "/history?from=6&to=30&"} {
			read("/v1/docs/" + doc + route + "fresh=true")
		}
		entries := read("/v1/docs/" + doc + "/history?fresh=true")["entries"].([]any)
		read(fmt.Sprint("/v1/docs/", doc, "/history/text?version=", entries[len(entries)/2].(map[string]any)["version"]))
	}
	return reads
}

func checkReads(ctx context.Context, t *testing.T, n *lab.Node, stamp string) {
	data, err := os.ReadFile(sampleReads(stamp))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	for path, want := range decoded(must(data, err)).(map[string]any) {
		delete(want.(map[string]any), "deleted_ends") // Structure no longer depends on deleted characters.
		if got := ask(ctx, n, "GET", path, ""); !includes(got, want) {
			t.Errorf("%s answers %s with\n%s\nand not\n%s", n, path, must(json.Marshal(got)), must(json.Marshal(want)))
		}
	}
}
