package mcp_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// contract is 3 MB of clauses that differ only in their headings, so a quotation alone is never enough.
func contract(rewritten ...string) string {
	var text strings.Builder
	for n := range 3000 {
		heading, verb := fmt.Sprintf("Matter %04d", n), "may"
		if strings.Contains(strings.Join(rewritten, ","), heading) {
			verb = "shall not"
		}
		fmt.Fprintf(&text, "%d. %s\nThe Buyer %s terminate, if the Buyer says so. %s\n\n", n+1, heading, verb, strings.Repeat("Zoë agrees 😀. ", 52))
	}
	return text.String()
}

func TestNpmClientRewritesAClauseAndIsChargedOnce(t *testing.T) {
	if _, err := os.Stat("testdata/node_modules"); err != nil {
		t.Skip(`the npm MCP client is not installed: "make test" installs it`)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	binary := labtest.Binary(t)
	cluster := labtest.Start(t, lab.Config{Binary: binary})
	here, there := cluster.Nodes[0].URL, cluster.Nodes[1].URL
	c, err := client.New(client.Config{URLs: []string{here}})
	check(t, err)
	empty, err := c.Create(ctx, "contract")
	check(t, err)
	_, err = c.Edit(ctx, "contract", client.Edit{Base: empty, Patches: []client.Patch{{Insert: contract()}}})
	check(t, err)

	for transport, heading := range map[string]string{"stdio": "Matter 1234", "http": "Matter 2345"} {
		agent := exec.CommandContext(ctx, "node", "testdata/agent.mjs", transport, binary, here, there, heading)
		agent.Stderr = t.Output()
		out, err := agent.Output()
		check(t, err)
		read, err := strconv.Atoi(strings.TrimSpace(string(out)))
		check(t, err)
		if t.Logf("over %s the agent read %d bytes", transport, read); read >= 4000 {
			t.Errorf("that is not under 4 KB")
		}
	}

	doc, err := c.Read(ctx, "contract", client.ReadOptions{Fresh: true})
	check(t, err)
	if doc.Text != contract("Matter 1234", "Matter 2345") {
		t.Error("the text is not the contract with those two clauses rewritten once each")
	}
	ledger, err := c.Charges(ctx, "")
	check(t, err)
	var charges []int64
	for _, row := range ledger {
		charges = append(charges, row.Tokens)
	}
	slices.Sort(charges)
	if !slices.Equal(charges, []int64{90, 90, 180, 180}) { // each agent's outdated rival, and its edit
		t.Errorf("ledger: %v", ledger)
	}
	for pool := (client.Pool{}); pool.Spent != 540 || pool.Held != 0; time.Sleep(20 * time.Millisecond) {
		pool, err = c.Pool(ctx, "")
		check(t, err)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryToolThatReadsSaysWhenItsSiteIsStale(t *testing.T) {
	cluster := labtest.Start(t, lab.Config{Delays: &lab.Delays{}})
	here := cluster.Nodes[0]
	c, err := client.New(client.Config{URLs: []string{here.URL}})
	check(t, err)
	empty, err := c.Create(t.Context(), "lease")
	check(t, err)
	_, err = c.Edit(t.Context(), "lease", client.Edit{Base: empty, Patches: []client.Patch{{Insert: "Pay in 30 days."}}})
	check(t, err)
	cluster.Isolate(lab.Group{here}, lab.Silent)
	time.Sleep(2 * time.Second)

	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.StreamableClientTransport{Endpoint: here.URL + "/mcp"}, nil)
	check(t, err)
	defer session.Close()
	values := map[string]any{"doc": "lease", "q": "Pay", "from": 0, "to": 3}
	for tool, err := range session.Tools(t.Context(), nil) {
		check(t, err)
		if !tool.Annotations.ReadOnlyHint {
			continue
		}
		arguments := map[string]any{}
		required, _ := tool.InputSchema.(map[string]any)["required"].([]any)
		for _, name := range required {
			arguments[name.(string)] = values[name.(string)]
		}
		result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: tool.Name, Arguments: arguments})
		check(t, err)
		if answer, _ := result.StructuredContent.(map[string]any); answer["stale"] != true {
			t.Errorf("%s gives %v", tool.Name, answer)
		}
	}
}

func TestAnAgentCanShareWithholdAndDeleteItsComment(t *testing.T) {
	here := labtest.Start(t, lab.Config{Delays: &lab.Delays{}}).Nodes[0]
	c, err := client.New(client.Config{URLs: []string{here.URL}})
	check(t, err)
	base, err := c.Create(t.Context(), "lease")
	check(t, err)
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.StreamableClientTransport{Endpoint: here.URL + "/mcp"}, nil)
	check(t, err)
	defer session.Close()

	var id any
	for _, step := range []struct {
		tool      string
		arguments map[string]any
		want      string
	}{
		{"comment", map[string]any{"base": base, "from": 0, "to": 0, "text": "Why?", "external": true}, "Why? true"},
		{"amend_comment", map[string]any{"external": false}, "Why? false"},
		{"amend_comment", map[string]any{"external": true, "text": "When?", "revision": 1}, "When? true"},
		{"amend_comment", map[string]any{"external": false}, "When? false"},
		{"amend_comment", map[string]any{"external": true, "text": "When?", "revision": 1}, "refused: When? false"}, // a late retry
		{"amend_comment", map[string]any{"external": false, "text": "Who?", "revision": 3}, "Who? false"},
		{"amend_comment", map[string]any{"external": true, "revision": 4}, "Who? true"},
		{"amend_comment", map[string]any{"external": false, "text": "Who?", "revision": 3}, "refused: Who? true"},
		{"amend_comment", map[string]any{"delete": true}, ""},
		{"comment", map[string]any{"base": base, "from": 0, "to": 0, "text": "Why?", "external": true}, "refused: "},
	} {
		if step.arguments["doc"] = "lease"; step.tool != "comment" {
			step.arguments["id"] = id
		}
		result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: step.tool, Arguments: step.arguments})
		check(t, err)
		got := "refused: "
		if !result.IsError {
			got, id = "", result.StructuredContent.(map[string]any)["id"]
		}
		listed, err := client.All(c.Comments(t.Context(), "lease", client.ReadOptions{Fresh: true}))
		check(t, err)
		for _, comment := range listed.Items {
			got += fmt.Sprint(comment.Text, " ", comment.External)
		}
		if got != step.want {
			t.Errorf("after %v the comment is %q", step.arguments, got)
		}
	}
}

func TestAnAgentProposesWholeParagraphs(t *testing.T) {
	here := labtest.Start(t, lab.Config{Delays: &lab.Delays{}}).Nodes[0]
	c, err := client.New(client.Config{URLs: []string{here.URL}})
	check(t, err)
	empty, err := c.Create(t.Context(), "lease")
	check(t, err)
	ack, err := c.Edit(t.Context(), "lease", client.Edit{Base: empty, Patches: []client.Patch{{Insert: "Fees\nEnd\n"}}})
	check(t, err)
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.StreamableClientTransport{Endpoint: here.URL + "/mcp"}, nil)
	check(t, err)
	defer session.Close()

	for _, at := range []int{2, 5, 5} { // It is refused within a line, and a retry adds nothing.
		result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: "add_paragraphs", Arguments: map[string]any{
			"doc": "lease", "base": ack.Version, "at": at, "tokens": 0, "mode": "suggest",
			"paragraphs": []client.NewParagraph{{Text: "Audit"}, {Text: "Books are open.", Like: 5}},
		}})
		if check(t, err); result.IsError != (at == 2) {
			t.Errorf("at %d it gives %v", at, result.Content[0])
		}
	}
	listed, err := client.All(c.Suggestions(t.Context(), "lease", "", client.ReadOptions{Fresh: true}))
	if check(t, err); len(listed.Items) != 1 || listed.Items[0].Patches[0] != (client.SuggestedPatch{At: 5, New: "Audit\nBooks are open.\n"}) {
		t.Errorf("the suggestions are %+v", listed.Items)
	}
}
