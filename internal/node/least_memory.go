package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Every site must be able to load what any site accepts. So the limits on documents follow the least budget in the cluster.
// That is kept on disk, for a restart while the node that has it is away.

var keyLeastMemory = []byte("n/least-memory")

const followLeastMemoryEvery = 250 * time.Millisecond

func (n *Node) loadLeastMemory(disk kv.Disk) error {
	record, err := disk.Get(keyLeastMemory)
	n.budget.setLeast(n.budget.total)
	if saved, unreadable := strconv.ParseInt(string(record), 10, 64); unreadable == nil {
		n.budget.setLeast(min(memory.Size(saved), n.budget.total))
	}
	return err
}

func (n *Node) keepFollowingLeastMemory(ctx context.Context) {
	every(ctx, followLeastMemoryEvery, n.followLeastMemory)
}

func (n *Node) followLeastMemory() {
	flags, heardAll := n.flagsOfNodes()
	before, least := memory.Size(n.budget.least.Load()), n.budget.total
	if !heardAll {
		least = before
	}
	for _, f := range flags {
		least = min(least, max(memory.Size(f.MemoryBytes), memory.Least))
	}
	if least == before {
		return
	}
	if n.budget.setLeast(least); !n.hasRoomToFollow() {
		return
	}
	if err := n.disk.save(keyLeastMemory, strconv.AppendInt(nil, int64(least), 10)); err != nil {
		slog.Error("cannot save the least budget of memory in the cluster", "error", err)
	}
}

func (b *budget) setLeast(least memory.Size) {
	b.least.Store(int64(least))
	b.documents.AcceptOnlyWhatFits(least.Shares().Documents)
}

// describeUnequalMemory is empty if every node that has been heard has the least budget.
func describeUnequalMemory(nodes []NodeStatus, least int64) string {
	if !slices.ContainsFunc(nodes, func(n NodeStatus) bool { return n.MemoryBytes > least }) {
		return ""
	}
	return fmt.Sprintf("the nodes have unequal --memory, so every site accepts only the documents that fit in the least, %v: give them all the same", memory.Size(least))
}
