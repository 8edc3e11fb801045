//go:build long

package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Damage to a log costs its whole shard at that site. Here two sites have some in every table of one shard, the newest of which hold its log, and the third is sound and up to date.
// So they can fetch all that they held, and need no override.
func TestDamagedLogsAtTwoSitesAreMendedFromTheThird(t *testing.T) {
	c, v, k, n := startFallible(t, lab.Config{})
	var archive []string // Their texts are too short for files of their own, and are more than a log keeps.
	for i := uint64(0); len(archive) < 100; i++ {
		if doc := fmt.Sprint("archive-", i); mesh.ShardOf(doc) == mesh.ShardOf("contract") {
			appendWords(t, v, doc, randomLetters(i, 200_000))
			archive = append(archive, doc)
		}
	}
	appendWords(t, v, "contract", "agreed ")
	awaitWholeCluster(t, c)
	damaged := lab.Group{v, k}
	must(t, damaged.Stop())
	for _, node := range damaged {
		tables, _ := filepath.Glob(filepath.Join(node.Data, "store", "db", "*.sst"))
		for _, path := range tables {
			if content, _ := os.ReadFile(path); len(content) > 1<<20 {
				flip(t, path, content, len(content)/2)
			}
		}
	}
	must(t, damaged.Start())
	comesTrueWithin(30*time.Second, func() bool {
		for _, node := range damaged {
			for i := 0; i < len(archive) && !hasSetAside(node); i++ {
				tryAsk(node, "GET /v1/docs/"+archive[i], "")
			}
		}
		return hasSetAside(v) && hasSetAside(k)
	})
	if a := tryAppend(n, "contract", "more ", 10*time.Second); a.status != 200 {
		t.Errorf("an undamaged document of that shard: %d %s", a.status, a.body)
	}
}
