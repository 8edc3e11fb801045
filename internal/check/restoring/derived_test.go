//go:build long

package restoring

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/residue"
	"quillmesh.dev/quillmesh/internal/lab"
)

// The operator replaces only the store, so each node still has its index of the words of the time that is given up.
func TestListsSearchesAndEventsFollowARestoreInPlace(t *testing.T) {
	const title, rival, remark = "Marmoset acquisition", "Okapi rival wording", "Pangolin remark"
	f := startFirm(t, t.TempDir(), lab.Config{})
	v := f.Nodes[0]
	f.write("deal", "Original terms.")
	f.write("misfiled", "Privileged advice.")
	f.ok(v, "PUT /v1/docs/misfiled/title", fmt.Sprintf(`{"title":%q}`, title))
	base := f.ok(v, "GET /v1/docs/misfiled?fresh=true", "").Version
	for i, n := range f.Nodes[:2] {
		f.ok(n, "POST /v1/docs/misfiled/edits", fmt.Sprintf(`{"id":"root/r%d","base":%q,"tokens":5,"patches":[{"at":11,"delete":6,"insert":"%s %[1]d"}]}`, i, base, rival))
	}
	f.ok(v, "POST /v1/docs/misfiled/comments", fmt.Sprintf(`{"id":"root/c","base":%q,"from":0,"to":5,"text":%q}`, base, remark))
	must(t, f.Nodes.Stop()) // All of that is then in the tables, and not only in the logs.
	f.start()
	f.awaitShipped()
	at := time.Now()
	f.write("deal", "Abandoned words. ")
	f.write("later", "Abandoned too.")
	finds := func(word string, want ...string) {
		t.Helper()
		for _, n := range f.Nodes {
			f.Eventually(fmt.Sprint(n.Name, " to find ", word, " in ", want), func() bool {
				body := f.ok(n, "GET /v1/search?fresh=true&q="+word, "").Body
				for _, doc := range want {
					body = strings.Replace(body, `"doc":"`+doc+`"`, "found", 1)
				}
				return strings.Count(body, "found") == len(want) && !strings.Contains(body, `"doc"`) && !strings.Contains(body, `"partial":true`)
			})
		}
	}
	f.ok(v, "POST /v1/docs/deal/edits", fmt.Sprintf(`{"id":"root/cut","base":%q,"patches":[{"at":17,"delete":9}]}`, f.ok(v, "GET /v1/docs/deal", "").Version))
	finds("abandoned", "deal", "later")
	finds("original")
	f.command("erase", "misfiled", "--yes")
	f.awaitShipped()

	must(t, f.Nodes.Stop())
	for _, n := range f.Nodes {
		must(t, os.RemoveAll(filepath.Join(n.Data, "store")))
		_, err := f.backups("restore", n.Data, "--site", n.Site, "--at", at.Format(time.RFC3339Nano))
		must(t, err)
		for _, words := range []string{title, strings.ToLower(title), rival, remark, "Privileged"} {
			if found, err := residue.Search(n.Data, words, 1); err != nil || len(found) > 0 {
				t.Errorf("%q was restored: %v, %v", words, found, err)
			}
		}
	}
	f.start()
	finds("original", "deal")
	finds("abandoned")
	finds("privileged")
	for _, n := range f.Nodes {
		for _, query := range []string{"order=name", "order=title", "order=changed", "q=marmoset", "needs=me"} {
			if list := f.ok(n, "GET /v1/docs?fresh=true&"+query, "").Body; strings.Contains(list, "misfiled") || strings.Contains(list, "later") ||
				strings.HasPrefix(query, "order") != strings.Contains(list, "deal") {
				t.Errorf("%s lists %s by %s", n.Name, list, query)
			}
		}
	}

	// A follower who begins again hears of each change once, and never again of the erasure.
	var page struct {
		Next   string
		Events []struct{ Doc string }
	}
	must(t, json.Unmarshal([]byte(f.ok(v, "GET /v1/events?fresh=true", "").Body), &page))
	f.write("deal", "Anew. ")
	for _, want := range []string{"[{deal}]", "[]"} {
		page.Events = nil
		must(t, json.Unmarshal([]byte(f.ok(f.Nodes[1], "GET /v1/events?fresh=true&after="+page.Next, "").Body), &page))
		if got := fmt.Sprint(page.Events); got != want {
			t.Errorf("the events are %s, want %s", got, want)
		}
	}
}
