package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/peer"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A newer format is turned on by three rules, which internal/check/model/formats models:
//
//  1. The first node turns it on at an operator's command, once every node has answered that it reads it.
//     The founders of a new cluster need no command.
//  2. A node stamps its store with a format before it writes or sends anything in it.
//  3. Every message is labelled with its sender's format. The receiver turns that on before it reads the message, or stops if it cannot.

// formatGate is one node's part in that.
type formatGate struct {
	turning  sync.Mutex
	proposed atomic.Int64 // the format that this process was last asked about
}

// FormatStatus says where an upgrade stands.
type FormatStatus struct {
	On     int `json:"on"`     // the format that this node writes
	Newest int `json:"newest"` // the newest that any node is known to read
	// HeldBy says of each node that keeps Newest from being turned on, why it does.
	HeldBy []string `json:"held_by,omitempty"`
}

// formatAnswer is a node's answer to a roll call.
type formatAnswer struct {
	Reads int
	Knows []string // the other nodes, since their lists may differ
}

var errFormatUnknown = problem.New(problem.Recovering, "this node has just started, and cannot yet tell which format is on: send the request again, to any site")

// Require refuses a request that needs a feature which is off. A blank disk has the base format whatever the cluster has,
// so the refusal is final only from a node that has heard another site, and has caught up.
func (n *Runtime) Require(feature wire.Feature) *problem.Error {
	if n.Format().Has(feature) {
		return nil
	}
	isSure := n.replicas.Ready() && slices.ContainsFunc(n.directory.Peers(), func(p *directory.Peer) bool { return p.Site != n.site && p.HasAnswered() })
	off := n.Format().Require(feature) // after that, since an answer turns its sender's format on
	if off != nil && !isSure {
		return errFormatUnknown
	}
	return off
}

// TurnOnFormat has the whole cluster write a format from now on. It returns once every node has that on its disk.
func (n *Node) TurnOnFormat(ctx context.Context, format int) error {
	if on := int(n.Format()); format < on {
		return problem.New(problem.BadRequest, "format %d is on, and a cluster cannot go back to %d", on, format)
	}
	if heldBy := n.askAboutFormat(ctx, format); len(heldBy) > 0 && format > int(n.Format()) {
		return problem.New(problem.BadRequest, "format %d stays off until every node is running, and reads it: %s", format, strings.Join(heldBy, "; "))
	}
	if wire.Format(format).Has(wire.AgentsInAnyCase) && !n.Format().Has(wire.AgentsInAnyCase) {
		if err := n.putOffIgnoringCase(ctx, format); err != nil {
			return err
		}
	}
	if !n.turnOn(wire.Format(format)) {
		return problem.New(problem.Recovering, "this node could not save format %d, and is stopping: send the same request to another", format)
	}
	// The question now has the new label, so whoever answers has turned the format on.
	if silent := n.askAboutFormat(ctx, format); len(silent) > 0 {
		return problem.New(problem.CutOff, "format %d is on at this node, and will be at each other that hears from it, but %s: send the same request again",
			format, strings.Join(silent, "; "))
	}
	return nil
}

// putOffIgnoringCase has every node go on counting agents as it does today, until a date that none can have reached when the format comes on.
func (n *Node) putOffIgnoringCase(ctx context.Context, format int) error {
	if !n.Format().Has(wire.Matters) { // The policy list can hold no setting yet.
		if err := n.TurnOnFormat(ctx, int(wire.Matters.Format())); err != nil {
			return err
		}
		n.askAboutFormat(ctx, format) // The nodes must expect its label again.
	}
	today := max(n.board.Day().Date(), pool.DateAt(time.Now(), n.Period()))
	upgrade := access.Setting{Key: access.Key{Kind: access.OfUpgrade}, From: today + 2}
	_, err := n.policy.Offer(access.WithCaller(ctx, nil), policy.Request{Setting: &upgrade})
	return err
}

// askAboutFormat calls the roll, and returns the reasons not to turn a format on.
func (n *Node) askAboutFormat(ctx context.Context, format int) []string {
	nodes := append([]*directory.Peer{nil}, n.directory.Peers()...)
	answers := make([]formatAnswer, len(nodes))
	var asking sync.WaitGroup
	for i, c := range nodes {
		asking.Go(func() { answers[i], _ = methodFormat.At(ctx, n.Runtime, c, format) }) // A silent node reads nothing.
	}
	asking.Wait()
	reads := map[string]int{}
	for _, answer := range answers {
		for _, id := range answer.Knows {
			reads[id] = 0
		}
	}
	reads[n.config.Self.String()] = wire.NewestFormat
	for i, c := range nodes[1:] {
		reads[c.ID] = answers[1+i].Reads
	}
	return obstaclesTo(format, reads)
}

func (n *Node) formatHere(_ context.Context, format int) (formatAnswer, error) {
	n.gate.proposed.Store(int64(format))
	answer := formatAnswer{Reads: wire.NewestFormat}
	for _, c := range n.directory.Peers() {
		answer.Knows = append(answer.Knows, c.ID)
	}
	return answer, nil
}

// obstaclesTo takes the newest format that each node reads, or 0 for one that is away.
func obstaclesTo(format int, reads map[string]int) (reasons []string) {
	for id, newest := range reads {
		if newest == 0 {
			reasons = append(reasons, id+" is not answering")
		} else if newest < format {
			reasons = append(reasons, fmt.Sprintf("%s reads only up to format %d", id, newest))
		}
	}
	slices.Sort(reasons)
	return reasons
}

// expectNewestFormat is called when this node is about to found a shard.
// Another founder may be first to turn the format on.
func (n *Node) expectNewestFormat() {
	if n.allHeardReadNewest() {
		n.gate.proposed.Store(wire.NewestFormat)
	}
}

// startAtNewestFormat is called when it has founded one, before it counts as ready.
// A blank store cannot start there, since it may be about to join a cluster that is still being upgraded.
func (n *Node) startAtNewestFormat() {
	if n.allHeardReadNewest() {
		n.turnOn(wire.NewestFormat)
	}
}

func (n *Node) allHeardReadNewest() bool {
	return !slices.ContainsFunc(n.directory.Peers(), func(p *directory.Peer) bool {
		return p.HasAnswered() && p.News().ReadsFormat < wire.NewestFormat
	})
}

// admitNewer reports whether a message may be read, whose label is newer than the format that is on here.
// A node on another cluster's disk must not change this one's format. So a label counts only if it was
// proposed, or is on a pong, which names its cluster. Pings and pongs are the same in every format.
func (n *Node) admitNewer(topic peer.Topic, format wire.Format, payload []byte) bool {
	switch {
	case topic == topicPing, topic == topicPong && !n.directory.IsOwnClusters(payload):
		return true
	case topic == topicPong, format == wire.Format(n.gate.proposed.Load()):
		return n.turnOn(format)
	}
	return false
}

// turnOn ends the node if it fails.
func (n *Node) turnOn(format wire.Format) (ok bool) {
	n.gate.turning.Lock()
	defer n.gate.turning.Unlock()
	if format <= n.Format() {
		return true
	}
	if format > wire.NewestFormat {
		n.end(fmt.Errorf("the cluster has turned on format %d, and this build reads only up to format %d: "+
			"install the build that the other nodes run, and start this node again on the same disk", format, wire.NewestFormat))
		return false
	}
	if err := n.disk.RaiseFormat(format); err != nil {
		n.end(fmt.Errorf("cannot record format %d on the disk: %w", format, err))
		return false
	}
	n.disk.tap.NoteRaising(n.Format())
	n.useFormat(format)
	slog.Info("turned a format on", "format", format)
	return true
}

// useFormat follows the store's stamp.
func (n *Node) useFormat(format wire.Format) {
	if format.Has(wire.AgentsInAnyCase) {
		n.policy.Access().IgnoreAgentsCase()
	}
	n.format.TurnOn(format)
}

func (n *Node) describeFormat(nodes []NodeStatus) FormatStatus {
	s, reads := FormatStatus{On: int(n.Format())}, map[string]int{}
	for _, node := range nodes {
		id := node.Site + "/" + node.Node
		s.Newest, reads[id] = max(s.Newest, node.ReadsFormat), 0
		if node.Up {
			reads[id] = node.ReadsFormat
		}
	}
	if s.Newest > s.On {
		s.HeldBy = obstaclesTo(s.Newest, reads)
	}
	return s
}

func (s FormatStatus) String() string {
	switch {
	case s.Newest <= s.On:
		return fmt.Sprintf("Format %d is on.", s.On)
	case len(s.HeldBy) > 0:
		return fmt.Sprintf("Format %d is on. Format %d must wait: %s.", s.On, s.Newest, strings.Join(s.HeldBy, "; "))
	}
	return fmt.Sprintf(`Format %d is on. Every node reads format %d: turn it on with "quillmesh finish-upgrade %[2]d".`, s.On, s.Newest)
}
