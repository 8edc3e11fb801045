package node

import (
	"context"
	"log/slog"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// A node is graded by the writes that it finishes, since its probes need no disk.
//
// While a commit takes longer than a request's way to another site and back, requests go that way, wherever the other two sites work together on sound disks.
// The first quick commit ends that. Its replicas still follow and vote, so they are there if another site is lost.
// If it lasts, the node is limping: it says that it is not ready, and hands its shards to a neighbour that is not.

const (
	slowCommit = 400 * time.Millisecond
	// checksToTurnAway lets a stall of up to a second pass. An edit that is turned away once it is logged may get 503, which is worse than that wait.
	checksToTurnAway = int((time.Second - slowCommit) / checkProgressEvery)
	// limpingAfter is beyond any one stall of a sound disk. Limping ends once the disk has been quick for as long.
	limpingAfter = 3 * time.Second
)

// gait follows a disk's commits. It counts checks, as a pulse does.
type gait struct {
	isLimping bool
	against   int // checks in a row that say otherwise
}

func (g *gait) check(isSlow bool) {
	if isSlow == g.isLimping {
		g.against = 0
	} else if g.against++; g.against >= int(limpingAfter/checkProgressEvery) {
		g.isLimping, g.against = isSlow, 0
	}
}

func (n *Node) keepTimingCommits(ctx context.Context) {
	var g gait
	var bypassedFor [mesh.Shards]int // checks
	every(ctx, checkProgressEvery, func() {
		isSlow := n.disk.CommitTime() >= slowCommit
		n.directory.SetSlowDisk(isSlow)
		n.standAside(&bypassedFor)
		g.check(isSlow)
		n.replicas.SetLimping(g.isLimping)
		switch was := n.limping.Swap(g.isLimping); {
		case g.isLimping && !was:
			slog.Error(limpingSentence)
		case was && !g.isLimping:
			slog.Info("this node's disk is quick again")
		}
	})
}

// standAside sends on the edits that were under way. It does so twice, since some may have been on their way to the replica.
func (n *Node) standAside(bypassedFor *[mesh.Shards]int) {
	for shard := range placement.All.Each() {
		h := n.replicas.Current(shard)
		if h == nil || !n.IsBypassed(shard) {
			if h != nil && bypassedFor[shard] > 0 {
				h.Do((*replica.Replica).StepIn)
			}
			bypassedFor[shard] = 0
			continue
		}
		bypassedFor[shard]++
		turnAway := bypassedFor[shard] == checksToTurnAway || bypassedFor[shard] == checksToTurnAway+1
		h.Do(func(r *replica.Replica) { r.StandAside(turnAway) })
	}
}

var limpingSentence = "this node's disk takes over " + slowCommit.String() + " for a write, so its work goes to a neighbour or to the other sites, where they can take it: " +
	"check the disk. It takes its share again by itself once that is quick"

// KeepsUp is CaughtUp, for a node whose disk is quick enough to help with acknowledging edits.
func (n *Runtime) KeepsUp() bool { return n.CaughtUp() && !n.limping.Load() }

// IsBypassed reports whether this node's disk is slow, and the other two sites would do a shard's work sooner.
func (n *Runtime) IsBypassed(shard mesh.Shard) bool {
	if !n.directory.SlowDisk() {
		return false
	}
	for site := range mesh.Everyone.Without(n.site).All() {
		host := n.HostAt(site, shard)
		report, isCurrent := host.Report(shard, n.clock.Now())
		worksWithThird := isCurrent && report.Installed && (report.Members & report.Hears).Has(mesh.Third(n.site, site))
		if !worksWithThird || !n.isUp(host) || host.News().SlowDisk {
			return false
		}
	}
	return true
}

// isAnyBypassed is for a client that can choose another node.
func (n *Runtime) isAnyBypassed() bool {
	for shard := range n.Hosted().Each() {
		if n.IsBypassed(shard) {
			return true
		}
	}
	return false
}
