package conformance

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// Two versions race for one name while the third site pauses. Whoever gets 200 has the name to itself, at every site.
func TestOfVersionsThatRaceOneGetsTheName(t *testing.T) {
	t.Parallel()
	c, v, _, _ := startFallible(t, lab.Config{Delays: &lab.Standard})
	versions := []string{appendWords(t, v, "d", "a"), appendWords(t, v, "d", "b"), appendWords(t, v, "d", "c")}
	for paused, away := range c.Nodes {
		path := fmt.Sprint("/v1/docs/d/versions/signed-", paused)
		awaitWholeCluster(t, c)
		away.Pause()
		var answers [3]answer
		var sending sync.WaitGroup
		for i, n := range c.Nodes {
			if n != away {
				sending.Go(func() {
					answers[i] = retryFor(n, "PUT "+path, fmt.Sprintf(`{"version":%q}`, versions[i]), time.Minute)
				})
			}
		}
		sending.Wait()
		away.Resume()
		named := want(t, v, "GET "+path+"?fresh=true", "", "200")
		for i, a := range answers {
			if i != paused && (a.status == 200) != (named.Version == versions[i]) || strings.Contains(named.body, "rivals") {
				t.Errorf("with %s paused, %s got %s, and the name gives %s", away, c.Nodes[i], a.outcome(), named.body)
			}
		}
	}
}
