package pool

import (
	"math"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// justUpgraded has the spellings of a name draw apart, as they do until the second midnight after an upgrade.
func justUpgraded() *capModel {
	m := newCapModel(0)
	m.upgraded = mesh.Everyone
	for _, board := range m.boards {
		board.Caps.IgnoreCaseFrom(math.MaxInt16)
	}
	return m
}

// spends reports whether an agent's request gets past its caps.
func (m *capModel) spends(agent string, req Request) bool {
	req.TTL = time.Minute
	m.shards[1].replicas[1].waiting = []Request{req.By("d", agent).ArrivedAt(m.now.Add(1))}
	return m.settle(mesh.Everyone) == 0
}

func TestJustAfterAnUpgradeNoAgentPassesItsCapInAnotherCase(t *testing.T) {
	for _, limit := range []int64{0, 100} {
		for _, kind := range []RequestKind{Charge, Reserve, Owe} {
			m := justUpgraded()
			m.setCap(EachAgent, 1000)
			m.setCap("agent:a", limit)
			request := Request{Kind: kind, Tokens: 101}
			if kind != Charge {
				request.Hold = "h"
			}
			if m.spends("A", request) {
				t.Errorf("a request of kind %d passes a cap of %d", kind, limit)
			}
			if !m.spends("B", Request{Tokens: 101}) {
				t.Error("another agent is refused")
			}
			if m.setCap("agent:A", 101); !m.spends("A", request) {
				t.Errorf("a request of kind %d is refused under a cap in its agent's own spelling", kind)
			}
		}
	}
}

func TestBugJustAfterAnUpgradeEachSpellingMaySpendAWholeCap(t *testing.T) {
	known.Bug(t, "caps-after-upgrade", "under a cap of 100")
	m := justUpgraded()
	m.setCap("agent:a", 100)
	m.setCap("agent:A", 100)
	if m.spends("a", Request{Tokens: 100}) && m.spends("A", Request{Tokens: 100}) {
		t.Error("200 tokens are spent under a cap of 100")
	}
}
