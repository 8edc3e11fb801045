package node_test

import (
	"net/http"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/lab"
)

func TestUnfixableAHostThatWakesCutOffFromItsNeighbourGivesAnOlderText(t *testing.T) {
	known.Limit(t, "disks-8", `a read lacks "ann:1": 200`)
	p := startPair(t)
	read := "GET /v1/docs/" + p.docs[0]
	base := p.Do(p.host, "", read, "").Version
	p.host.Pause()
	p.Isolate(lab.Group{p.host}, lab.Reset)
	p.edit(p.neighbour, p.docs[0], "ann:1", base)
	p.host.Resume()
	if got := p.Once(p.host, "", read, ""); got.Status != http.StatusServiceUnavailable {
		wantWords(t, "ann:1", got)
	}
}
