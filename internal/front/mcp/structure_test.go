package mcp_test

import (
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

func TestAMoveListsNothingAndADeletionIsChecked(t *testing.T) {
	here := labtest.Start(t, lab.Config{Delays: &lab.Delays{}}).Nodes[0]
	c, err := client.New(client.Config{URLs: []string{here.URL}})
	check(t, err)
	_, err = c.ImportWord(t.Context(), "deal", prose.New(1).WordContract(prose.WordOptions{Size: 20_000}))
	check(t, err)
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.StreamableClientTransport{Endpoint: here.URL + "/mcp"}, nil)
	check(t, err)
	defer session.Close()
	call := func(tool string, arguments map[string]any) map[string]any {
		t.Helper()
		arguments["doc"] = "deal"
		result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: tool, Arguments: arguments})
		if check(t, err); result.IsError {
			t.Fatalf("%s: %+v", tool, result.Content[0])
		}
		return result.StructuredContent.(map[string]any)
	}
	read := func() client.Document {
		d, err := c.Read(t.Context(), "deal", client.ReadOptions{Fresh: true})
		check(t, err)
		return d
	}
	listed := func() []any {
		items, _ := call("to_check", map[string]any{})["items"].([]any)
		return items
	}

	was := read()
	title, rest, _ := strings.Cut(was.Text, "\n")
	call("move", map[string]any{"base": was.Version, "from": len(title) + 1, "to": was.Length, "at": 0, "tokens": 5})
	moved := read()
	if moved.Text != rest+title+"\n" || len(listed()) > 0 {
		t.Fatalf("after a move the text begins %.40q, and these are listed: %v", moved.Text, listed())
	}

	ack, err := c.Edit(t.Context(), "deal", client.Edit{Base: moved.Version, Patches: []client.Patch{{Delete: moved.Length}}})
	check(t, err)
	items := listed()
	if ack.ToCheck == 0 || len(items) == 0 {
		t.Fatalf("the answer counts %d, and %d are listed", ack.ToCheck, len(items))
	}
	first := items[0].(map[string]any)["id"]
	call("check", map[string]any{"base": ack.Version, "id": first, "action": "remove"})
	if listed()[0].(map[string]any)["id"] == first {
		t.Errorf("%s is still listed", first)
	}
}
