package conformance

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func isRefilled(c labtest.Client, n *lab.Node) bool {
	return strings.Contains(c.Once(n, c.Admin, "GET /v1/cluster", "").Body, `"backfilled":true`)
}

// The shard has several pages of records, so the wiped site answers for most of them before it has listed them.
func TestAWipedSiteAnswersRightlyBeforeItHasEveryRecord(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: new(lab.Triangle(5*time.Millisecond, 80*time.Millisecond, 80*time.Millisecond))})
	writer, wiped := c.Nodes[0], c.Nodes[2]
	var docs []string
	for n := 0; len(docs) < 600; n++ {
		if name := fmt.Sprintf("matter-%06d", n); mesh.ShardOf(name) == 1 {
			docs = append(docs, "/v1/docs/"+name)
		}
	}
	docs, erased, unused := docs[:len(docs)-1], docs[len(docs)-2], docs[len(docs)-1]
	firstEdits := make([]string, len(docs))
	each := func(do func(i int)) {
		const workers = 16
		var all sync.WaitGroup
		for worker := range workers {
			all.Go(func() {
				for i := len(docs) - 1 - worker; i >= 0; i -= workers {
					do(i)
				}
			})
		}
		all.Wait()
	}
	insert := func(id, base, words string) string {
		return fmt.Sprintf(`{"id":%q,"base":%q,"patches":[{"at":0,"insert":%q}]}`, id, base, words)
	}
	draft := func(i int) string { return strings.Repeat(docs[i], 50) }
	each(func(i int) {
		firstEdits[i] = insert("root:1", c.Do(writer, c.Admin, "PUT "+docs[i], "").Version, draft(i))
		c.Do(writer, c.Admin, "POST "+docs[i]+"/edits", firstEdits[i])
	})
	c.Want(http.StatusNoContent, c.Do(writer, c.Admin, "DELETE "+erased, ""))
	docs = docs[:len(docs)-1]
	if err := wiped.Wipe(); err != nil {
		t.Fatal(err)
	}
	if err := wiped.Start(); err != nil {
		t.Fatal(err)
	}

	var missing sync.WaitGroup
	for _, doc := range []string{erased, unused} {
		missing.Go(func() {
			if read := c.Do(wiped, c.Admin, "GET "+doc+"?local=true", ""); read.Status != http.StatusNotFound {
				t.Errorf("%s: %v", doc, read)
			}
		})
	}
	each(func(i int) {
		base := c.Do(writer, c.Admin, "GET "+docs[i], "").Version
		ack := c.Do(writer, c.Admin, "POST "+docs[i]+"/edits", insert("root:2", base, "Amended. "))
		if read := c.Do(wiped, c.Admin, "GET "+docs[i]+"?fresh=true&local=true", ""); read.Text != "Amended. "+draft(i) || read.Version != ack.Version {
			t.Errorf("%s: %v", docs[i], read)
		}
		if retry := c.Do(wiped, c.Admin, "POST "+docs[i]+"/edits", firstEdits[i]); !strings.Contains(retry.Body, `"duplicate":true`) {
			t.Errorf("a retry in %s: %v", docs[i], retry)
		}
	})
	missing.Wait()
	c.Eventually("the wiped site holds a full copy", func() bool { return isRefilled(c, wiped) })
	if list := c.Do(wiped, c.Admin, "GET /v1/docs?limit=1000", ""); strings.Count(list.Body, "matter-") != len(docs) {
		t.Errorf("it lists %d documents of %d", strings.Count(list.Body, "matter-"), len(docs))
	}
}
