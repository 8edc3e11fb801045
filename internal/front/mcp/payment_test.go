package mcp_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

func TestOnlyAModelCallsReservationStandsForTokens(t *testing.T) {
	provider, err := standin.Start(nil)
	check(t, err)
	defer provider.Close()
	here := labtest.Start(t, lab.Config{Delays: &lab.Delays{}, Flags: provider.Flags(), Env: provider.Env()}).Nodes[0]
	c, err := client.New(client.Config{URLs: []string{here.URL}})
	check(t, err)
	empty, err := c.Create(t.Context(), "lease")
	check(t, err)
	ack, err := c.Edit(t.Context(), "lease", client.Edit{Base: empty, Patches: []client.Patch{{Insert: "Pay in 30 days."}}})
	check(t, err)
	hold, err := c.Reserve(t.Context(), "lease", 100, time.Minute)
	check(t, err)
	const question = `{"model":"small","max_tokens":50,"messages":[{"role":"user","content":"Pay in 30 days."}]}`
	answer, err := http.Post(here.URL+"/v1/docs/lease/anthropic/v1/messages", "application/json", strings.NewReader(question))
	check(t, err)
	answer.Body.Close()
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.StreamableClientTransport{Endpoint: here.URL + "/mcp"}, nil)
	check(t, err)
	defer session.Close()
	rewrite := func(reservation string) *sdk.CallToolResult {
		arguments := map[string]any{"doc": "lease", "base": ack.Version, "old": "30", "new": "60", "reservation": reservation}
		result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: "rewrite", Arguments: arguments})
		check(t, err)
		return result
	}

	for _, reservation := range []string{"", hold.Reservation} {
		if result := rewrite(reservation); !result.IsError || !strings.Contains(result.Content[0].(*sdk.TextContent).Text, "give tokens") {
			t.Errorf("with the reservation %q and no tokens: %+v", reservation, result.Content[0])
		}
	}
	result := rewrite(answer.Header.Get("Quillmesh-Reservation"))
	if result.IsError {
		t.Fatalf("%+v", result.Content[0])
	}
	ledger, err := c.Charges(t.Context(), "")
	check(t, err)
	if paid := result.StructuredContent.(map[string]any); !slices.ContainsFunc(ledger, func(row client.Charge) bool {
		return row.Tokens > 0 && fmt.Sprint(row.Tokens) == fmt.Sprint(paid["tokens"])
	}) {
		t.Errorf("the call's cost is not the edit's: %v", paid)
	}
}
