package document

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Promise 11. A starved node answers late, so its clients open more connections. A replay takes no notice of those.
// This adds up what each part is allowed meanwhile, with nothing for logs, answers or garbage.
func TestBugTheContractItsReplayAndWaitingClientsPassTheLeastBudget(t *testing.T) {
	known.Bug(t, "stalls-6", "of a heap of")
	shares := memory.Least.Shares()
	node, contract := NewResources(shares.Documents, nil), Blank("contract")
	contract.weight = 69_000_000 // as Peak leaves it
	replay := node.maxReplay(contract)
	if !node.RoomToReplay(0, replay, true) {
		t.Fatal("the contract's history cannot be replayed")
	}
	if sum := contract.weight + replay + shares.Connections; sum > memory.Least.Heap() {
		t.Errorf("they may take %d bytes of a heap of %d", sum, memory.Least.Heap())
	}
}
