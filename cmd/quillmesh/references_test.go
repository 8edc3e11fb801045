package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestEveryReadTellsWhatFlatTextDoesNotShow(test *testing.T) {
	test.Parallel()
	cluster := labtest.Client{T: test, Cluster: labtest.Start(test, lab.Config{Delays: &lab.Delays{}}), HTTP: http.DefaultClient}
	node := cluster.Nodes[0]
	t := terminal{T: test, dir: test.TempDir()}.at(node)
	c, err := client.New(client.Config{URLs: []string{node.URL}})
	t.check(err)
	read := func() client.Document {
		doc, err := c.Read(t.Context(), "deal", client.ReadOptions{Fresh: true})
		t.check(err)
		return doc
	}
	changes := 0
	change := func(request string) {
		changes++
		body := fmt.Sprintf(`{"id":"ann:%d","base":%q,%s}`, changes, read().Version, request)
		if r := cluster.Do(node, "", "POST /v1/docs/deal/structure", body); r.Status != http.StatusOK {
			t.Fatal(r)
		}
	}
	t.write("deal.txt", "Fees are 106.\nSee X and X, not here.\nLaw.\n")
	t.says("", "import", "deal", "deal.txt")
	change(`"operations":[{"op":"paragraph","from":0,"to":40,"set":{"list":"legal","level":0}},` +
		`{"op":"format","from":11,"to":12,"set":{"script":"super"}},{"op":"format","from":27,"to":30,"set":{"strike":true}}]`)
	change(`"operations":[{"op":"add_reference","from":18,"to":19,"at":38},{"op":"add_reference","from":24,"to":25,"at":38}]`)
	added := strings.Repeat("More.\n", 7)
	change(fmt.Sprintf(`"patches":[{"at":36,"insert":%q}]`, "\n"+strings.TrimSuffix(added, "\n")))

	want := []client.Unshown{
		{From: 11, To: 12, Kind: "raised"}, {From: 27, To: 30, Kind: "struck_out"},
		{From: 18, To: 19, Kind: "reference", Value: "10"}, {From: 24, To: 25, Kind: "reference", Value: "10"},
	}
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.StreamableClientTransport{Endpoint: node.URL + "/mcp"}, nil)
	t.check(err)
	defer session.Close()
	for tool, arguments := range map[string]map[string]any{"read": {"from": 0, "to": 1000}, "clause": {"to": 1000}} {
		arguments["doc"] = "deal"
		result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: tool, Arguments: arguments})
		t.check(err)
		var got struct{ Unshown []client.Unshown }
		encoded, err := json.Marshal(result.StructuredContent)
		if t.check(errors.Join(err, json.Unmarshal(encoded, &got))); !slices.Equal(got.Unshown, want) {
			t.Errorf("%s gives %s", tool, encoded)
		}
	}
	t.says(`the reference at 18 to 19 is out of date, and reads "10"`, "read", "deal")

	base := read().Version
	t.says("", "export", "deal", "deal.txt")
	t.holds("deal.txt", "Fees are 106.\nSee 10 and 10, not here.\n"+added+"Law.\n")
	t.write("deal.txt", "Fees are 106.\nSee 3 and 10, not here.\n"+added+"Law.\n")
	t.refuses("Update references", "import", "deal", "deal.txt", "--replace", "--base", base)
	t.write("deal.txt", "All fees are 106.\nSee also 10 and 2, not here.\n"+added+"Our law.\n")
	t.says("", "import", "deal", "deal.txt", "--replace", "--base", base)
	if got := read().Text; got != "All fees are 106.\nSee also 3 and 2, not here.\n"+added+"Our law.\n" {
		t.Errorf("the reference that was left alone should keep its words, and the other should be retyped: %q", got)
	}
}
