package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/prose"
)

// A negotiation is a Word document with all that format 12 added. One is written before the checkpoint, and the other after it.
var savedNegotiation, loggedNegotiation = besideContract("saved-negotiation-"), besideContract("logged-negotiation-")

const (
	paidEdit   = "0b1c6d52-7a0e-4f55-9d3b-5c8e2f4a9e17"
	ourPreface = "Pay within 30 days of the invoice, in euros.\nSend notices by post, as in clause .\nOur floor is ten.\n"
)

func writeNegotiation(ctx context.Context, nodes lab.Group, doc string) {
	path := "/v1/docs/" + doc
	version := func() any { return ask(ctx, nodes[0], "GET", path+"?fresh=true", "")["version"] }
	sendOn := func(base any, site int, route, id, fields string) {
		ask(ctx, nodes[site], "POST", path+route, fmt.Sprintf(`{"id": %q, "base": %q, %s}`, id, base, fields))
	}
	send := func(site int, route, id, fields string) { sendOn(version(), site, route, id, fields) }
	name := func(as string) {
		ask(ctx, nodes[1], "PUT", path+"/versions/"+as, fmt.Sprintf(`{"version": %q}`, version()))
	}

	ask(ctx, nodes[0], "PUT", path+"/docx", string(prose.New(3).WordContract(prose.WordOptions{Size: 3000, Negotiated: true})))
	name("as-received")
	send(0, "/edits", "ann:1", fmt.Sprintf(`"patches": [{"at": 0, "insert": %q}]`, ourPreface))
	clause := ask(ctx, nodes[0], "GET", path+"/clause?fresh=true&number=1.1", "")["from"]
	send(1, "/structure", "ann:2", `"operations": [{"op": "add_note", "at": 18, "text": "Calendar days."}, {"op": "add_note", "at": 33, "kind": "endnote", "text": "Net of tax."},
		{"op": "add_link", "from": 50, "to": 57, "target": "https://example.com/notices"}, {"op": "hide", "from": 82, "to": 99}]`)
	send(2, "/structure", "ann:3", fmt.Sprintf(`"operations": [{"op": "add_reference", "from": 80, "to": 80, "at": %v}]`, clause))
	send(0, "/comments", "bob:1", `"from": 11, "to": 13, "text": "We could go to 45."`)
	send(1, "/comments", "bob:2", `"from": 38, "to": 43, "text": "As agreed.", "external": true`)
	ask(ctx, nodes[2], "PATCH", path+"/comments/bob:1", `{"text": "We could go to 50."}`)

	ask(ctx, nodes[0], "POST", path+"/turns", `{"id": "turn:1", "as": "Hale", "against": "import", "force": true}`)
	reply := replyTo(ctx, nodes[0], "their-copy-of-"+doc, call(ctx, nodes[0], "GET", path+"/turns/turn:1/docx", "").body)
	ask(ctx, nodes[1], "POST", path+"/turns/turn:1/reply?id=reply:1", string(reply))
	theirs := ask(ctx, nodes[2], "GET", path+"/suggestions?fresh=true&words=sixty-one", "")["suggestions"].([]any)[0].(map[string]any)
	send(2, fmt.Sprint("/suggestions/", theirs["id"], "/counter"), "ann:4", `"text": "45"`)
	ask(ctx, nodes[2], "POST", path+"/turns", `{"id": "turn:2", "force": true}`)
	name("second-turn")

	// An item to check, a suggestion with structure and a conflict, which are paid for by a model call and by declared tokens.
	model := call(ctx, nodes[0], "POST", path+"/openai/v1/chat/completions", `{"model": "small", "messages": [{"role": "user", "content": "Reword it."}]}`, "Authorization", "Bearer drafter")
	send(0, "/replace", "drafter:1", fmt.Sprintf(`"old": "days of the invoice, in", "new": "days from billing; in", "reservation": %q`, model.header.Get("Quillmesh-Reservation")))
	send(1, "/structure", "drafter:2", `"mode": "suggest", "tokens": 30, "operations": [{"op": "format", "from": 4, "to": 10, "set": {"italic": true}}]`)
	base := version()
	sendOn(base, 1, "/edits", paidEdit, `"author": "cat", "tokens": 70, "patches": [{"at": 0, "delete": 3, "insert": "Remit"}]`)
	sendOn(base, 2, "/edits", "dan:1", `"patches": [{"at": 0, "delete": 3, "insert": "Settle"}]`)
}

// replyTo plays the other side, in a copy that is then erased. It accepts our changes, and makes a tracked and an untracked one.
func replyTo(ctx context.Context, n *lab.Node, doc string, file []byte) []byte {
	path := "/v1/docs/" + doc
	ask(ctx, n, "PUT", path+"/docx", string(file))
	for _, ours := range ask(ctx, n, "GET", path+"/suggestions?author=Hale", "")["suggestions"].([]any) {
		ask(ctx, n, "POST", fmt.Sprint(path, "/suggestions/", ours.(map[string]any)["id"], "/accept"), "{}")
	}
	base := ask(ctx, n, "GET", path, "")["version"]
	ask(ctx, n, "POST", path+"/replace", fmt.Sprintf(`{"id": "them:1", "base": %q, "mode": "suggest", "old": "Pay within 30", "new": "Pay within sixty-one"}`, base))
	ask(ctx, n, "POST", path+"/replace", fmt.Sprintf(`{"id": "them:2", "base": %q, "old": "by post,", "new": "by courier,"}`, base))
	reply := call(ctx, n, "GET", path+"/docx", "").body
	call(ctx, n, "DELETE", path, "")
	return reply
}

// sampleNegotiations has what the build that wrote the sample said of its negotiations. Samples before format 12 have none.
func sampleNegotiations(stamp string) string {
	return filepath.Join("testdata", stamp, "negotiations.json")
}

// describe gives all that must last of the answer to a GET.
func describe(ctx context.Context, n *lab.Node, path string) any {
	answer := call(ctx, n, "GET", path, "")
	described := map[string]any{"status": answer.status}
	if tag := answer.header.Get("ETag"); tag != "" {
		described["etag"] = tag
	}
	switch kind := answer.header.Get("Content-Type"); {
	case answer.status != http.StatusOK:
	case strings.HasPrefix(kind, "application/json"):
		described["body"] = withoutIndexed(lasting(decoded(answer.body).(map[string]any)))
	case strings.Contains(kind, "ndjson"):
		var lines []any
		for _, line := range slices.SortedFunc(bytes.Lines(answer.body), bytes.Compare) { // A ledger has no order.
			lines = append(lines, decoded(line))
		}
		described["lines"] = lines
	default:
		described["sha256"] = fmt.Sprintf("%x", sha256.Sum256(answer.body))
	}
	return decoded(must(json.Marshal(described)))
}

// withoutIndexed leaves out what a list of documents takes from the index, which each node makes again in the background.
func withoutIndexed(body map[string]any) map[string]any {
	if docs, isList := body["docs"].([]any); isList {
		delete(body, "partial")
		for _, doc := range docs {
			delete(doc.(map[string]any), "open")
		}
	}
	return body
}

func readNegotiations(ctx context.Context, n *lab.Node) map[string]any {
	paths := []string{"/v1/docs?", "/v1/pool/charges?", "/v1/pool/spend?", "/v1/pool/limit?", "/v1/pool/holds?"}
	for _, doc := range []string{savedDeal, loggedDeal} {
		paths = append(paths, "/v1/docs/"+doc+"/title?", "/v1/docs/"+doc+"/budget?", "/v1/docs/"+doc+"/legal-hold?")
	}
	for _, doc := range []string{savedNegotiation, loggedNegotiation} {
		paths = append(paths, "/v1/docs/their-copy-of-"+doc+"?")
		for _, route := range []string{
			"?", "/structure?", "/passages?", "/suggestions?", "/comments?", "/conflicts?", "/to-check?", "/history?suggestions=true&",
			"/versions?", "/versions/as-received?", "/redline?from=@as-received&to=@second-turn&", "/turns?", "/turns/turn:1/docx?", "/turns/turn:2/docx?",
		} {
			paths = append(paths, "/v1/docs/"+doc+route)
		}
	}
	reads := map[string]any{}
	for _, path := range paths {
		reads[path+"fresh=true"] = describe(ctx, n, path+"fresh=true")
	}
	return reads
}

func checkNegotiations(ctx context.Context, t *testing.T, nodes lab.Group, stamp string) {
	for _, n := range nodes {
		for path, want := range decoded(must(os.ReadFile(sampleNegotiations(stamp)))).(map[string]any) {
			if got := describe(ctx, n, path); !includes(got, want) {
				t.Errorf("%s answers %s with\n%s\nand not\n%s", n, path, must(json.Marshal(got)), must(json.Marshal(want)))
			}
		}
	}
	for _, doc := range []string{savedNegotiation, loggedNegotiation} {
		path := "/v1/docs/" + doc
		base := ask(ctx, nodes[0], "GET", path+"?fresh=true", "")["version"]
		if other := call(ctx, nodes[0], "POST", path+"/edits", fmt.Sprintf(`{"id": %q, "base": %q, "patches": [{"at": 0, "insert": "other"}]}`, paidEdit, base)); other.status != http.StatusConflict {
			t.Errorf("a UUID that was used in %s gets %s", doc, other.body)
		}
		// The negotiation goes on: a file that comes back as it was sent has nothing new.
		sent := call(ctx, nodes[1], "GET", path+"/turns/turn:2/docx", "").body
		if counts := ask(ctx, nodes[1], "POST", path+"/turns/turn:2/reply?id=reply:2", string(sent)); counts["suggestions"] != 0.0 || counts["comments"] != 0.0 {
			t.Errorf("the last turn of %s, received unchanged, brings %v", doc, counts)
		}
	}
}
