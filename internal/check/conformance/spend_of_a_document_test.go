package conformance

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestADocumentsSpendLeavesOutTheRestOfItsShard(t *testing.T) {
	n := nearCluster(t).Nodes[0]
	docs := []string{"lease"}
	for i := 0; len(docs) < 2; i++ {
		if doc := fmt.Sprint("d", i); mesh.ShardOf(doc) == mesh.ShardOf(docs[0]) {
			docs = append(docs, doc)
		}
	}
	for i, doc := range docs {
		edit := object{"id": "bot:1", "base": create(t, n, doc), "tokens": 7 + i, "patches": []object{{"at": 0, "insert": "x"}}}
		want(t, n, "POST /v1/docs/"+doc+"/edits", toJSON(edit), "200")
	}
	for i, doc := range docs {
		a := ask(t, n, "GET /v1/docs/"+doc+"/spend", "")
		if strings.Count(a.body, `"tokens":`) != 1 || !strings.Contains(a.body, fmt.Sprint(`"tokens":`, 7+i)) {
			t.Errorf("the spend of %s is %s", doc, a.body)
		}
	}
}
