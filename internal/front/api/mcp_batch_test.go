package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

// Each message of a batch gets the answer that it would get alone, wherever it stands, and none makes the whole a 4xx.
func TestAnMCPMessageThatIsRefusedGetsItsOwnAnswer(t *testing.T) {
	t.Parallel()
	type reply struct {
		ID     any
		Result struct{ StructuredContent struct{ Version string } }
		Error  struct{ Code int }
	}
	edit := toolCall("replace", `{"doc":"contract","base":"v1","old":"Sale","new":"Lease","tokens":7}`)
	for message, code := range map[string]int{
		`{"jsonrpc":"2.0","id":"x","method":"firm/unknown"}`:              -32601,
		`{"jsonrpc":"2.0","id":"x","method":"tools/call"}`:                -32600,
		`{"jsonrpc":"2.0","id":"x","method":"notifications/initialized"}`: -32600,
		`{"jsonrpc":"2.0","method":"notifications/unknown"}`:              0,
	} {
		for _, version := range []string{"2025-03-26", "2025-11-25"} {
			var got reply
			a := newRig(t, Options{}).do("POST /mcp", message, append(mcpHeaders, "Mcp-Protocol-Version: "+version)...)
			if json.Unmarshal([]byte(a.body), &got); a.StatusCode >= 300 || got.Error.Code != code || code != 0 && got.ID != "x" {
				t.Errorf("%s alone, under %s: %d %s", message, version, a.StatusCode, a.body)
			}
		}
		for _, batch := range []string{"[" + edit + "," + message + "]", "[" + message + "," + edit + "]"} {
			var replies []reply
			a := newRig(t, Options{}).do("POST /mcp", batch, mcpHeaders...)
			json.Unmarshal([]byte(a.body), &replies)
			byID := map[string]reply{}
			for _, r := range replies {
				byID[fmt.Sprint(r.ID)] = r
			}
			isJSON := a.StatusCode == 200 && a.Header.Get("Content-Type") == "application/json"
			if !isJSON || len(replies) != strings.Count(batch, `"id"`) ||
				byID["1"].Result.StructuredContent.Version == "" || byID["x"].Error.Code != code {
				t.Errorf("%s: %d %s", batch, a.StatusCode, a.body)
			}
		}
	}
}

func TestABatchWhoseHeadersAreRefusedDoesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	batch := "[" + toolCall("replace", `{"doc":"contract","base":"v1","old":"Sale","new":"Lease","tokens":7}`) + "]"
	if a := r.open("POST /mcp", strings.NewReader(batch), "Content-Type: text/plain"); a.StatusCode/100 != 4 {
		t.Errorf("it gets %d", a.StatusCode)
	}
	r.want("GET /v1/docs/contract", "", 200, "# Sale")
}
