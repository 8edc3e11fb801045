package conformance

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

func TestAReplyThatTheResolverHadNotReadLeavesItsThreadOpen(t *testing.T) {
	c, a, b := start(t, lab.Config{})
	d := plainDoc(t, a, "Pay in 30 days.")
	comments := "POST " + d.path + "/comments"
	comment := func(id string) {
		want(t, a, comments, fmt.Sprintf(`{"id":%q,"base":%q,"from":7,"to":9,"text":"Or 60?"}`, id, d.version()), "200")
	}
	reply := func(id string) {
		want(t, b, comments, fmt.Sprintf(`{"id":"re-%s","reply_to":%[1]q,"text":"No."}`, id), "200")
	}
	wantResolved := func(count int) {
		t.Helper()
		for _, n := range c.Nodes {
			if list := (&remoteDoc{t, n, d.path}).get("/comments").body; strings.Count(list, `"resolved":true`) != count {
				t.Fatalf("%s should list %d as resolved: %s", n, count, list)
			}
		}
	}

	comment("late")
	want(t, a, comments+"/late/resolve?key=k", "", "200")
	reply("late")
	want(t, a, comments+"/late/resolve?key=k", "", "200")
	wantResolved(0)

	want(t, a, comments+"/late/resolve?replies=0", "", "412 changed")
	want(t, a, comments+"/late/resolve?replies=none", "", "400 bad_request")
	want(t, a, comments+"/late/resolve?replies=1", "", "200")
	reply("late") // This is a retry.
	wantResolved(1)

	for _, id := range []string{"race-1", "race-2", "race-3"} {
		comment(id)
		var both sync.WaitGroup
		both.Go(func() { reply(id) })
		both.Go(func() {
			if got := ask(t, a, comments+"/"+id+"/resolve?replies=0", "").outcome(); got != "200" && got != "412 changed" {
				t.Errorf("resolving got %s", got)
			}
		})
		both.Wait()
	}
	wantResolved(1)
}
