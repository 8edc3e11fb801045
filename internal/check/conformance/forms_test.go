package conformance

import (
	"encoding/json"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAQuotationMatchesOtherFormsAndLeavesThemAlone(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	const before = "The Customer’s “Fee”\r\nis\u00a05. The Customer's agent pays."
	for _, mode := range []string{"merge", "if_unchanged"} {
		doc := "/v1/docs/" + mode
		post := func(node int, route string, body map[string]any) labtest.Reply {
			encoded, _ := json.Marshal(body)
			return c.Do(c.Nodes[node], "", "POST "+doc+route, string(encoded))
		}
		base := c.Do(c.Nodes[0], "", "PUT "+doc, "").Version
		base = post(0, "/edits", map[string]any{"id": "ann:1", "base": base, "patches": []any{map[string]any{"at": 0, "insert": before}}}).Version
		if found := c.Do(c.Nodes[0], "", "GET "+doc+"/search?q=customer's", ""); !strings.Contains(found.Body, `"total":2`) {
			t.Errorf("the search gives %s", found)
		}
		c.Want(422, post(0, "/replace", map[string]any{"id": "ann:2", "base": base, "mode": mode, "old": "Customer's", "new": "Buyer's"}))
		for node := range 2 {
			c.Want(200, post(node, "/replace", map[string]any{"id": "ann:3", "base": base, "mode": mode, "old": "Customer's \"Fee\"\nis 5", "new": "Buyer's \"Fee\"\nis 6"}))
		}
		var now struct{ Text string }
		json.Unmarshal([]byte(c.Do(c.Nodes[0], "", "GET "+doc+"?fresh=true", "").Body), &now)
		if want := "The Buyer’s “Fee”\r\nis\u00a06. The Customer's agent pays."; now.Text != want {
			t.Errorf("%s leaves %q", mode, now.Text)
		}
	}
}
