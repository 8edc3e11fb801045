package conformance

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

func TestAnAcknowledgementNamesTheOwnerOnlyIfThatIsAnotherNode(t *testing.T) {
	c, first, _ := start(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}})
	base, ids := create(t, first, "d"), 0
	// Shards may still be on their way to their nodes.
	eventually(t, "one node naming the other, in every kind of answer", func() bool {
		var naming [2]int
		group := c.Site(first.Site)
		for i, n := range group {
			for _, mode := range []string{"merge", "suggest"} {
				for route, form := range map[string]string{edits: "%s", "POST /v1/edits": `{"edits":[%s]}`} {
					ids++
					body := toJSON(object{"doc": "d", "id": fmt.Sprint("w:", ids), "base": base, "mode": mode, "patches": []object{{"at": 0, "insert": "x"}}})
					a := ask(t, n, route, fmt.Sprintf(form, body))
					if strings.Contains(a.body, fmt.Sprintf(`"owner":%q`, group[1-i].URL)) {
						naming[i]++
					} else if strings.Contains(a.body, `"owner"`) {
						t.Fatalf("%s answers %s", n, a.body)
					}
				}
			}
		}
		return naming == [2]int{4, 0} || naming == [2]int{0, 4}
	})
}
