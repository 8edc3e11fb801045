package document

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// checkLeastBudget adds up what each part is allowed beside some connections, with nothing for logs, answers or garbage.
// It reports whether the contract's replay still has all the room that it has alone.
func checkLeastBudget(t *testing.T, connections int) (canReplay bool) {
	const contract = 69_000_000 // as Peak leaves it
	node := NewResources(memory.Least.Shares().Documents, nil)
	alone := node.maxReplay(contract)
	node.Connections.Add(connections)
	replay := node.maxReplay(contract)
	if sum := contract + replay + connections; sum > memory.Least.Heap() || !node.RoomToReplay(0, replay, true) {
		t.Fatalf("they may take %d bytes of a heap of %d, or the replay waits for ever", sum, memory.Least.Heap())
	}
	return replay == alone
}

// Promise 11. A starved node answers late, so its clients open more connections.
func TestTheContractItsReplayAndWaitingClientsFitTheLeastBudget(t *testing.T) {
	const peaksConnections = 550 * 44 << 10 // with TLS
	most := memory.Least.Shares().Connections
	for _, connections := range []int{0, peaksConnections, most * 3 / 4, most} {
		if !checkLeastBudget(t, connections) && connections <= peaksConnections {
			t.Errorf("beside %d bytes of connections, the contract's history cannot be replayed", connections)
		}
	}
}

func TestBugACrowdOfConnectionsLeavesNoRoomForTheContractsReplayOnTheLeastBudget(t *testing.T) {
	known.Bug(t, "stalls-6", "history cannot be replayed")
	if !checkLeastBudget(t, memory.Least.Shares().Connections) {
		t.Error("the contract's history cannot be replayed")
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
