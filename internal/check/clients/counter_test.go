package clients

import (
	"encoding/json"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAFollowerIsToldOfACounterProposalAsADecision(t *testing.T) {
	s := newScene(t, labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}}), route{}, 1)
	s.prepare(writes["counter"])
	var now struct{ Next string }
	s.must(json.Unmarshal([]byte(s.ask("GET /v1/events?fresh=true").Body), &now))
	s.Want(200, s.ask(strings.Replace(newIDs["counter"], "$id", "root:9", 1)))
	if events := s.ask("GET /v1/events?fresh=true&kinds=decision&after=" + now.Next).Body; !strings.Contains(events, `"decision"`) {
		t.Errorf("the events are %s", events)
	}
}
