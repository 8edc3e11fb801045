package document

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Promise 11. A starved node answers late, so its clients open more connections.
// This adds up what each part is allowed meanwhile, with nothing for logs, answers or garbage.
func TestTheContractItsReplayAndWaitingClientsFitTheLeastBudget(t *testing.T) {
	const contract, peaksConnections = 69_000_000, 550 * 44 << 10 // as Peak leaves it, and with TLS
	shares := memory.Least.Shares()
	node := NewResources(shares.Documents, nil)
	alone := node.maxReplay(contract)
	for _, connections := range []int{0, peaksConnections, shares.Connections * 3 / 4, shares.Connections} {
		node.Connections.Add(connections - node.Connections.Used())
		replay := node.maxReplay(contract)
		if !node.RoomToReplay(0, replay, true) || connections <= peaksConnections && replay < alone {
			t.Errorf("beside %d bytes of connections, the contract's history cannot be replayed", connections)
		}
		if sum := contract + replay + connections; sum > memory.Least.Heap() {
			t.Errorf("they may take %d bytes of a heap of %d", sum, memory.Least.Heap())
		}
	}
}

func TestAReplayGivesWayToConnectionsThatComeLater(t *testing.T) {
	r := crowd{rig: newRig(t, crowdBudget)}
	r.add("contract", 1, crowdBudget*7/8)
	past := r.Past(r.Get("contract0"))
	past.manifest = Manifest{} // It must start from the first edit.
	const wholeShare = crowdBudget * 4 / 3
	r.node.Connections.Add(wholeShare)
	_, crowded := past.TextAt(past.Version, nil)
	r.node.Connections.Add(-wholeShare)
	if _, err := past.TextAt(past.Version, nil); crowded != ErrTooHeavy || err != nil {
		t.Errorf("beside the connections it ended with %v, and after them with %v", crowded, err)
	}
}
