package node

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// retentionGoodFor bounds how long a node goes on deleting history by a period that has since been made longer.
const retentionGoodFor = 2 * time.Minute

// retentionRead is the cluster's setting, as it was at some time after asked.
type retentionRead struct {
	period time.Duration
	asked  mesh.Instant
}

// SetRetention gives this node's replicas the answer to a fresh read of the cluster's setting. Repeat it within two minutes.
func (n *Runtime) SetRetention(period time.Duration, asked mesh.Instant) {
	n.lastRetention.Store(&retentionRead{period, asked})
}

// retention is zero, which is for ever, while the node is not sure of it.
// After a restore, a longer period or a legal hold may be missing until an administrator has reopened the cluster.
func (n *Runtime) retention() time.Duration {
	if n.Secure() && (!n.policy.Complete() || len(n.policy.UnconfirmedRestores()) > 0) {
		return 0
	}
	if last := n.lastRetention.Load(); last != nil && n.clock.Now().Sub(last.asked) < retentionGoodFor {
		return max(last.period+n.unmeasured(last.period), 0) // A sum that overflows is for ever.
	}
	return 0
}

func (n *Runtime) unmeasured(period time.Duration) time.Duration {
	return n.clock.gate.Unmeasured(n.clock.Now(), period)
}

// OwnHistoryFlag is this node's --history.
func (n *Runtime) OwnHistoryFlag() time.Duration { return n.config.History }

// LongestHistoryFlag is the longest --history of any node, which zero is. It is not known while any node is away.
func (n *Runtime) LongestHistoryFlag() (longest time.Duration, known bool) {
	flags, heardAll := n.flagsOfNodes()
	for _, f := range flags {
		if f.History == 0 {
			return 0, heardAll
		}
		longest = max(longest, f.History)
	}
	return longest, heardAll
}
