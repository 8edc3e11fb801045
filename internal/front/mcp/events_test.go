package mcp_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAnAgentAsksWhatHasChanged(t *testing.T) {
	cluster := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	here := cluster.Nodes[0]
	cluster.Eventually("events are on", func() bool { return cluster.Once(here, "", "GET /v1/events", "").Status == 200 })
	c, err := client.New(client.Config{URLs: []string{here.URL}})
	check(t, err)
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.StreamableClientTransport{Endpoint: here.URL + "/mcp"}, nil)
	check(t, err)
	defer session.Close()
	ask := func(arguments map[string]any) (told, next string) {
		result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: "events", Arguments: arguments})
		check(t, err)
		if result.IsError {
			code, _, _ := strings.Cut(result.Content[0].(*sdk.TextContent).Text, ":")
			return code, ""
		}
		var page client.EventPage
		data, _ := json.Marshal(result.StructuredContent)
		check(t, json.Unmarshal(data, &page))
		var events []string
		for _, e := range page.Events {
			events = append(events, e.Kind+" "+e.Doc)
		}
		slices.Sort(events)
		return strings.Join(events, ", "), page.Next
	}

	told, start := ask(map[string]any{})
	if told != "" || start == "" {
		t.Fatalf("without a cursor it gives %q, and the cursor %q", told, start)
	}
	cluster.Want(200, cluster.Do(here, "", "PUT /v1/matters/bolt", `{"title":"Bolt","team":[{"name":"mcp","role":"reader"}]}`))
	for doc, name := range map[string]string{"acme.lease": "mcp", "bolt.sale": "ann"} {
		base, err := c.Create(t.Context(), doc)
		check(t, err)
		_, err = c.Comment(t.Context(), doc, client.NewComment{Base: base, Text: "Why?", Mentions: []string{name}})
		check(t, err)
	}
	_, end := ask(map[string]any{"after": start})
	for want, arguments := range map[string]map[string]any{
		"created acme.lease, created bolt.sale":                   {"after": start, "kinds": []string{"created", "turn"}},
		"changed bolt.sale, comment bolt.sale, created bolt.sale": {"after": start, "matter": "bolt"},
		"comment acme.lease":                                      {"after": start, "to_me": true},
		"comment bolt.sale":                                       {"after": start, "my_teams": true, "kinds": []string{"comment"}},
		"":                                                        {"after": end},
		"bad_request":                                             {"after": start[:len(start)-1]},
	} {
		if told, _ := ask(arguments); told != want {
			t.Errorf("it gives %q, and should give %q", told, want)
		}
	}
}
