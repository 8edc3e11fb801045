package conformance

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// raceAcrossTwoReboots has two sites log different contents under agent:1 as the links fail. One of them reboots, and so does the third.
func raceAcrossTwoReboots(t *testing.T, mode string) *lab.Node {
	c, v, k, n := startFallible(t, lab.Config{})
	base := appendWords(t, v, "lease", "Terms.")
	awaitWholeCluster(t, c)
	for _, node := range c.Nodes {
		retryFor(node, "GET /v1/docs/lease?fresh=true", "", time.Minute)
	}
	c.Isolate(lab.Group{v}, lab.Blackhole)
	c.Isolate(lab.Group{k}, lab.Blackhole)
	var senders sync.WaitGroup
	var answers [2]answer
	for i, node := range []*lab.Node{v, k} {
		body := fmt.Sprintf(`{"id":"agent:1","base":%q,"mode":%q,"patches":[{"at":0,"insert":"<%s>"}]}`, base, mode, node.Name)
		senders.Go(func() { answers[i] = tryAsk(node, "POST /v1/docs/lease/edits", body) })
	}
	senders.Wait()
	if got := answers[0].body + answers[1].body; strings.Count(got, "no second site has confirmed this") < 2 {
		t.Skip("a site noticed the cut before it had logged its edit:", got)
	}
	must(t, v.PowerOff())
	must(t, n.PowerOff())
	c.Heal()
	must(t, lab.Group{v, n}.Start())
	labtest.WaitReady(t, c.Nodes)
	return k
}

func TestOneContentUnderAnIDOutlivesTwoReboots(t *testing.T) {
	n := raceAcrossTwoReboots(t, "merge")
	if text := retryFor(n, "GET /v1/docs/lease?fresh=true", "", time.Minute).Text; strings.Count(text, "<") != 1 {
		t.Errorf("the text has both contents, or neither: %q", text)
	}
}

func TestASuggestionThatRacedAcrossTwoRebootsCanBeAccepted(t *testing.T) {
	n := raceAcrossTwoReboots(t, "suggest")
	if a := retryFor(n, "POST /v1/docs/lease/suggestions/agent:1/accept", "", time.Minute); a.status != 200 {
		t.Error(a.body)
	}
}
