package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Status is the whole cluster as one node sees it. It is served as JSON, and printed by `quillmesh status`.
type Status struct {
	Site    string        `json:"site"`
	Node    string        `json:"node"`
	Ready   bool          `json:"ready"` // its own replicas have caught up, and vote
	Serving Serving       `json:"serving"`
	Waiting []string      `json:"waiting,omitempty"` // what this site's replicas wait for, and what an operator can do
	Clocks  []string      `json:"clocks,omitempty"`  // a warning for each clock that disagrees with the cluster's time
	Awaited []AwaitedNode `json:"awaited,omitempty"` // the silent nodes that they wait for; Waiting has a sentence for each
	Sites   []string      `json:"sites"`
	Nodes   []NodeStatus  `json:"nodes"`
	Shards  []ShardStatus `json:"shards"` // this site's replicas
	// WritesWait is absent unless they do. Waiting then begins with the same in words.
	WritesWait *WritesWait `json:"writes_wait,omitempty"`
	// Backfilled is true while every replica at this site is a full copy, ledger and old IDs included, none is moving or on a failing disk,
	// and their nodes and this one have fetched the audit log.
	Backfilled bool `json:"backfilled"`
	// FullCopyInSeconds estimates when the copying will end. It is absent if nothing is being copied, or some replica does not yet know what it lacks.
	FullCopyInSeconds int64 `json:"full_copy_in_seconds,omitempty"`
	// Restores are those of the whole cluster that keep out everyone but administrators, until one confirms them.
	Restores []string `json:"restores,omitempty"`
	// AccessGivenUp is the shares and liftings of walls that were dropped, since the copies were from different restores.
	AccessGivenUp policy.GivenUp `json:"access_given_up,omitzero"`
	Format        FormatStatus   `json:"format"`
	// Memory and Disk are those of the node that answers.
	Memory MemoryStatus `json:"memory"`
	Disk   DiskStatus   `json:"disk"`
}

// NodeStatus is one node, and the link to it.
type NodeStatus struct {
	Site        string  `json:"site"`
	Node        string  `json:"node"`
	URL         string  `json:"url,omitempty"`
	Build       string  `json:"build,omitempty"`
	ReadsFormat int     `json:"reads_format,omitempty"` // the newest, once it has been heard
	Up          bool    `json:"up"`
	Relayed     bool    `json:"relayed,omitempty"` // reached only through another node
	Draining    bool    `json:"draining,omitempty"`
	Failing     bool    `json:"failing,omitempty"`   // its disk is full, failing or hung, which also drains it
	SlowDisk    bool    `json:"slow_disk,omitempty"` // so slow just now that its requests go to another site, where they can
	Refused     string  `json:"refused,omitempty"`   // why we will not talk to it
	RoundTripMS float64 `json:"round_trip_ms"`
	Shards      int     `json:"shards"`
	MemoryBytes int64   `json:"memory_bytes,omitempty"` // its budget, once it has been heard
}

// ShardStatus is one replica.
type ShardStatus struct {
	Shard       int              `json:"shard"`
	Node        string           `json:"node"`
	State       string           `json:"state"`
	Waiting     string           `json:"waiting,omitempty"`
	Wait        *ShardWait       `json:"wait,omitempty"`
	BadDisks    []string         `json:"bad_disks,omitempty"` // the sites whose empty or old disks it waits because of
	Epoch       uint64           `json:"epoch"`
	Roster      []string         `json:"roster"`
	Retired     string           `json:"retired,omitempty"` // the site that the other two have retired
	Applied     [3]uint64        `json:"applied"`           // entries of each site's log
	Lag         map[string]int64 `json:"lag,omitempty"`     // entries that each other site lacks
	StalenessMS int64            `json:"staleness_ms"`
	Quota       int64            `json:"quota"` // today's tokens that this replica may spend
	Backfilled  bool             `json:"backfilled"`
	LacksTexts  bool             `json:"lacks_texts,omitempty"` // some are still being copied
	Erasures    bool             `json:"erasures,omitempty"`    // some document of the shard has been erased
	GivenUp     int              `json:"given_up,omitempty"`    // documents whose texts an override has given up
	MovingTo    string           `json:"moving_to,omitempty"`
	Docs        int              `json:"docs"` // in memory
	// FullCopyInSeconds is for all the replicas of its node, which share the line.
	FullCopyInSeconds int64 `json:"full_copy_in_seconds,omitempty"`
	// LacksAuditLog is true while the replica's node has yet to fetch some of that.
	LacksAuditLog bool `json:"lacks_audit_log,omitempty"`
}

// Owner is the node of this site that hosts a document.
type Owner struct {
	Shard int    `json:"shard"`
	Node  string `json:"node"`
	URL   string `json:"url,omitempty"`
}

// Owner names the node of this site that hosts doc, so that a client can skip the hop.
func (n *Node) Owner(doc string) Owner {
	shard := mesh.ShardOf(doc)
	if c := n.directory.Layout().Neighbour(shard); c != nil {
		return Owner{int(shard), c.Name, c.News().URL}
	}
	return Owner{int(shard), n.Name(), n.config.Self.URL}
}

// Status describes the cluster.
func (n *Node) Status(ctx context.Context) Status {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	layout := n.directory.Layout()
	s := Status{Site: n.Site(), Node: n.Name(), Ready: n.KeepsUp(), Sites: n.sites, Nodes: n.describeNodes(layout), Backfilled: n.audit.Current()}
	s.Memory, s.Disk = n.budget.describeMemory(), n.budget.describeDisk()
	s.Memory.Warning = describeUnequalMemory(s.Nodes, s.Memory.LeastBudgetBytes)
	s.Format = n.describeFormat(s.Nodes)
	s.Clocks = describeClocks(n.clockOffsets())
	for shard := range placement.All.Each() {
		s.Shards = append(s.Shards, n.describeAbsent(shard, layout))
	}
	for _, p := range atOwnHosts(ctx, n.Runtime, methodDescribe, func(placement.Set) struct{} { return struct{}{} }) {
		for _, described := range p.Answer {
			if p.Shards.Has(mesh.Shard(described.Shard)) {
				s.Shards[described.Shard] = described
			}
		}
	}
	s.Serving, s.WritesWait = n.serving(s.Shards), n.writesWait(s.Shards)
	s.Waiting = s.WritesWait.sentences()
	if silent := n.directory.Unmet(); len(silent) > 0 && layout.Table.Founded != placement.All {
		s.Waiting = append(s.Waiting, fmt.Sprintf("a new cluster opens once its nodes have heard from each other, since a silent one may hold an earlier cluster: start %v, or check the addresses", silent))
	}
	if layout.Table.Founded.Len() > 0 { // Before that, this node knows of no edits to give up, so an override is no remedy.
		s.Awaited = n.awaited(s.Shards, layout)
	}
	s.FullCopyInSeconds = timeToFullCopy(s.Shards)
	s.Waiting = append(s.Waiting, n.failingNodes(s.Shards)...)
	s.Waiting = append(s.Waiting, n.describeDisplaced()...)
	s.Waiting = append(s.Waiting, n.describeBadDisks(s.Shards)...)
	s.Waiting = append(s.Waiting, describeGivenUp(s.Shards)...)
	s.Waiting = append(s.Waiting, describeOverdue(n.overdueLeftovers.get())...)
	s.Waiting = append(s.Waiting, n.silentAttesters(&s, layout)...)
	for _, node := range s.Awaited {
		s.Waiting = append(s.Waiting, node.String())
	}
	fallsBehind := func(node NodeStatus) bool { return node.Site == s.Site && node.Failing && node.Shards > 0 }
	s.Backfilled = s.Backfilled && !slices.ContainsFunc(s.Nodes, fallsBehind)
	for _, shard := range s.Shards {
		s.Backfilled = s.Backfilled && shard.Backfilled && shard.MovingTo == "" && !shard.LacksAuditLog
		if shard.Waiting != "" && !slices.Contains(s.Waiting, shard.Waiting) {
			s.Waiting = append(s.Waiting, shard.Waiting)
		}
	}
	return s
}

func (n *Node) describeNodes(layout *directory.Layout) []NodeStatus {
	nodes := []NodeStatus{{
		Site: n.Site(), Node: n.Name(), URL: n.config.Self.URL, Build: n.config.Build, ReadsFormat: wire.NewestFormat,
		Up: true, Draining: n.replicas.Unwilling(), Failing: n.replicas.Failing(), SlowDisk: n.directory.SlowDisk(), Shards: layout.Mine.Len(), MemoryBytes: int64(n.config.Memory),
	}}
	now := n.clock.Now()
	for _, link := range n.links.Peers() {
		c := n.directory.Admit(link.Name)
		if c == nil {
			continue
		}
		news := c.News()
		node := NodeStatus{
			Site: n.sites[c.Site], Node: c.Name, URL: cmp.Or(news.URL, n.lastURL(c.ID)), Build: news.Build, ReadsFormat: news.ReadsFormat,
			Up: link.Reachable && !c.Down(now), Relayed: link.Via != "", Draining: news.Unwilling(), Failing: news.Failing, SlowDisk: news.SlowDisk,
			RoundTripMS: float64(link.RoundTrip.Microseconds()) / 1000, Shards: layout.HostedBy(c).Len(), MemoryBytes: news.MemoryBytes,
		}
		if link.Err != nil {
			node.Refused = link.Err.Error()
		} else if c.Foreign() {
			node.Refused = "its disk belongs to another cluster"
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// describeAbsent is all that can be said of a shard whose host does not describe it.
func (n *Node) describeAbsent(shard mesh.Shard, layout *directory.Layout) ShardStatus {
	s := ShardStatus{Shard: int(shard), Node: layout.Table.Host(n.site, shard), State: "absent", StalenessMS: time.Since(n.clock.timeOf(0)).Milliseconds()}
	switch s.Node {
	case "":
		s.Waiting = "shards are placed once this site's nodes have heard from each other and from the other sites"
	case n.Name():
		s.Waiting = "a replica has stopped, and will start again: this node's log says why"
	default:
		s.Waiting = fmt.Sprintf("%s is not running its shards. A neighbour takes them over once replicas that have kept running "+
			"at the other sites are known to hold every acknowledged edit", s.Node)
	}
	s.Wait = n.describeWait(&s, layout)
	return s
}

func (n *Node) describeHere(context.Context, struct{}) (shards []ShardStatus, _ error) {
	layout, lacksAuditLog := n.directory.Layout(), !n.audit.Current()
	lacksBytes := 0
	for shard := range placement.All.Each() {
		h := n.replicas.Current(shard)
		if h == nil {
			continue
		}
		condition, status := h.Condition(), n.directory.OwnStatus(shard)
		report, _ := n.board.Report(pool.Address{Shard: shard, Site: n.site})
		s := ShardStatus{
			Shard: int(shard), Node: n.Name(), State: stateOf(condition), Waiting: condition.Waiting,
			Epoch: condition.View, Roster: n.directory.SiteNames(status.Members), Applied: condition.Applied,
			Lag: n.lagOf(shard, layout, status), StalenessMS: time.Since(n.clock.timeOf(h.FreshAt())).Milliseconds(),
			Quota: report.Quota, Backfilled: status.Sound, Docs: condition.Docs, Erasures: condition.Erasures,
			BadDisks: n.directory.SiteNames(condition.BadDisks), GivenUp: condition.GivenUp, LacksAuditLog: lacksAuditLog, LacksTexts: condition.LacksTexts,
		}
		if status.Retired {
			s.Retired = n.directory.SiteNames(mesh.Everyone &^ status.Members)[0]
		}
		if planned := n.replicas.Planned(shard); planned != n.Name() && n.otherSitesAnswerFor(shard) {
			s.MovingTo = planned
		}
		s.Wait = n.describeWait(&s, layout)
		shards, lacksBytes = append(shards, s), lacksBytes+condition.LacksBytes
	}
	for i := range shards {
		if shards[i].State == "backfilling" {
			shards[i].FullCopyInSeconds = n.timeToCopy(lacksBytes)
		}
	}
	return shards, nil
}

// otherSitesAnswerFor reports whether both other hosts of a shard are up. If not, it does not move: see placement.Mover.
func (n *Runtime) otherSitesAnswerFor(shard mesh.Shard) bool {
	one := mesh.Everyone.Without(n.site).First()
	return n.isUp(n.HostAt(one, shard)) && n.isUp(n.HostAt(mesh.Third(n.site, one), shard))
}

func stateOf(c *replica.Condition) string {
	switch {
	case !c.Serving:
		return "recovering"
	case c.Waiting != "":
		return "waiting"
	case !c.Backfilled:
		return "backfilling"
	}
	return "live"
}

// lagOf counts the committed entries that each other site lacked when it was last heard.
func (n *Node) lagOf(shard mesh.Shard, layout *directory.Layout, own replica.Status) map[string]int64 {
	lag := map[string]int64{}
	for site := range mesh.Everyone.Without(n.site).All() {
		theirs, _ := layout.Hosts[site][shard].Report(shard, n.clock.Now())
		lag[n.sites[site]] = int64(own.Committed.Sum() - own.Committed.Meet(theirs.Held).Sum())
	}
	return lag
}
