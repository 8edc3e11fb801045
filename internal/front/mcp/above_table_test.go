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

func TestAClauseThatIsPutAtATablesStartIsListedAndCanBePlacedAboveIt(t *testing.T) {
	here := labtest.Start(t, lab.Config{Delays: &lab.Delays{}}).Nodes[0]
	c, err := client.New(client.Config{URLs: []string{here.URL}})
	check(t, err)
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.StreamableClientTransport{Endpoint: here.URL + "/mcp"}, nil)
	check(t, err)
	defer session.Close()
	line := func(words string) string { return "<w:p><w:r><w:t>" + words + "</w:t></w:r></w:p>" }
	body := line("Fees") + "<w:tbl><w:tr><w:tc>" + line("Rent") + "</w:tc><w:tc>" + line("ten") + "</w:tc></w:tr></w:tbl>" + line("Audit") + line("Signed")
	file := prose.Zip(map[string]string{
		"word/document.xml": `<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body>` + body + "</w:body></w:document>",
	})
	const table = len("Fees\n")
	for tool, arguments := range map[string]map[string]any{
		"add_paragraphs": {"paragraphs": []client.NewParagraph{{Text: "Audit"}}},
		"move":           {"from": len("Fees\nRent\nten\n"), "to": len("Fees\nRent\nten\nAudit\n")},
	} {
		for _, mode := range []string{"merge", "if_unchanged", "suggest"} {
			t.Run(tool+" "+mode, func(t *testing.T) {
				doc, fresh := strings.ReplaceAll(tool+"-"+mode, "_", "-"), client.ReadOptions{Fresh: true}
				call := func(tool string, arguments map[string]any) {
					t.Helper()
					d, err := c.Read(t.Context(), doc, fresh)
					check(t, err)
					arguments["doc"], arguments["base"] = doc, d.Version
					result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: tool, Arguments: arguments})
					if check(t, err); result.IsError {
						t.Fatalf("%s: %+v", tool, result.Content[0])
					}
				}
				_, err := c.ImportWord(t.Context(), doc, file)
				check(t, err)
				arguments["at"], arguments["mode"], arguments["tokens"] = table, mode, 0
				call(tool, arguments)
				pending, err := client.All(c.Suggestions(t.Context(), doc, "", fresh))
				check(t, err)
				for _, s := range pending.Items {
					_, err := c.Accept(t.Context(), doc, s.ID)
					check(t, err)
				}
				listed, err := client.All(c.ToCheck(t.Context(), doc, fresh))
				if check(t, err); len(listed.Items) != 1 || listed.Items[0].Reason != "in_cell" || listed.Items[0].Text != "Audit" {
					t.Fatalf("these are listed: %+v", listed.Items)
				}
				call("check", map[string]any{"id": listed.Items[0].ID, "action": "place", "at": 0})
				if listed, err = client.All(c.ToCheck(t.Context(), doc, fresh)); err != nil || len(listed.Items) > 0 {
					t.Errorf("once it is placed, these are listed: %+v, %v", listed.Items, err)
				}
			})
		}
	}
}
