package node

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
)

// AwaitedNode is a node that does not answer, and that hosts shards which take no edits at this site.
type AwaitedNode struct {
	Site   string `json:"site"`
	Node   string `json:"node"`
	Shards int    `json:"shards"`
	Remedy string `json:"remedy"` // what an operator can do
}

func (a AwaitedNode) String() string {
	return fmt.Sprintf("%d shards wait for %s/%s, which does not answer. %s",
		a.Shards, a.Site, a.Node, a.Remedy)
}

// awaited finds the silent hosts, at any site, of the shards that wait here.
func (n *Node) awaited(shards []ShardStatus, layout *directory.Layout) (awaited []AwaitedNode) {
	now, counts := n.clock.Now(), map[*directory.Peer]int{}
	for _, shard := range shards {
		if shard.Waiting == "" {
			continue
		}
		for site := range mesh.Everyone.All() {
			host := layout.Hosts[site][shard.Shard]
			if host != nil && !host.Up(now) && n.sites[site] != shard.Retired {
				counts[host]++
			}
		}
	}
	for host, count := range counts {
		awaited = append(awaited, AwaitedNode{Site: n.sites[host.Site], Node: host.Name, Shards: count, Remedy: n.remedy(host, now)})
	}
	slices.SortFunc(awaited, func(a, b AwaitedNode) int { return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Node, b.Node)) })
	return awaited
}

// silentAttesters names the other silent nodes of the two sites that have retired the third in a shard that waits.
func (n *Node) silentAttesters(s *Status, layout *directory.Layout) (sentences []string) {
	var pledged mesh.SiteSet
	now := n.clock.Now()
	for _, shard := range s.Shards {
		if shard.Waiting == "" {
			continue
		}
		if layout.Mine.Has(mesh.Shard(shard.Shard)) {
			pledged |= n.directory.OwnStatus(mesh.Shard(shard.Shard)).State.Pledge
		}
		for site := range mesh.Everyone.All() {
			if report, ok := layout.Hosts[site][shard.Shard].Report(mesh.Shard(shard.Shard), now); ok {
				pledged |= report.State.Pledge
			}
		}
	}
	for _, c := range n.directory.Peers() {
		isNamed := func(a AwaitedNode) bool { return a.Site+"/"+a.Node == c.ID }
		if pledged.Has(c.Site) && !c.Up(now) && !slices.ContainsFunc(s.Awaited, isNamed) {
			sentences = append(sentences, fmt.Sprintf("%s does not answer. While a site is retired, a shard moves or restarts only with the word of most of the other two sites' nodes. "+
				"Start all the silent ones, or mend their links, before you consider an override: one that has restarted counts only once it has heard them all.", c.ID))
		}
	}
	return sentences
}

// failingNodes names the nodes that answer and do no work. They are told of only if some shard waits, or if this node is one.
func (n *Node) failingNodes(shards []ShardStatus) (sentences []string) {
	if stall := n.stall(); stall != "" {
		sentences = append(sentences, stall)
	} else if n.limping.Load() {
		sentences = append(sentences, limpingSentence)
	}
	if !slices.ContainsFunc(shards, func(s ShardStatus) bool { return s.Waiting != "" }) {
		return sentences
	}
	for _, c := range n.directory.Peers() {
		if c.Up(n.clock.Now()) && c.News().Failing {
			sentences = append(sentences, fmt.Sprintf("%s answers, but its disk is full, failing or hung: its log says which. Make room or mend the disk, and it rejoins by itself", c.ID))
		}
	}
	return sentences
}

// describeBadDisks names the sites whose empty or old disks stop some shards.
func (n *Node) describeBadDisks(shards []ShardStatus) (sentences []string) {
	for _, shard := range shards {
		if len(shard.BadDisks) < 2 {
			continue
		}
		sentence := fmt.Sprintf("%s are on empty or old disks, and their last disks may hold acknowledged edits that no other site has. "+
			"Start one of them on its last disk, or run `quillmesh override %s --yes` to give those edits up.", strings.Join(shard.BadDisks, " and "), n.overrideOf(shard.BadDisks))
		if !slices.Contains(sentences, sentence) {
			sentences = append(sentences, sentence)
		}
	}
	return sentences
}

// overrideOf gives the arguments of an override of some sites' disks. A node takes its own site's name only as an order to move shards.
func (n *Node) overrideOf(bad []string) string {
	for site := range mesh.Everyone.Without(n.site).All() {
		if url, _ := n.runningNodeAt(site, n.clock.Now()); url != "" && !slices.Contains(bad, n.sites[site]) {
			return bad[0] + " --url " + url
		}
	}
	return bad[slices.IndexFunc(bad, func(site string) bool { return site != n.Site() })]
}

// describeGivenUp tells of the documents that wait for an operator to erase them.
func describeGivenUp(shards []ShardStatus) (sentences []string) {
	for _, shard := range shards {
		if shard.GivenUp > 0 {
			sentences = append(sentences, fmt.Sprintf("an override gave up the latest text of %d of shard %d's documents, which only the lost disks had. "+
				"They take no edits, and the site whose disk was left may serve an earlier text: copy that, or a backup's, to a new document, and erase them.", shard.GivenUp, shard.Shard))
		}
	}
	return sentences
}

// remedy says how to end the wait for a silent node, with the safe way first.
func (n *Node) remedy(silent *directory.Peer, now mesh.Instant) string {
	site := n.sites[silent.Site]
	if url, ok := n.runningNodeAt(silent.Site, now); ok {
		return fmt.Sprintf("Start it again, or mend its links. If it is gone for good and its shards do not move within seconds, "+
			"run `quillmesh override %s --url %s --yes`: that loses edits only if another site's disk is lost or old too.", site, url)
	}
	return fmt.Sprintf("Start it again, or mend its links. If its disk is gone, start it on an empty one. If no node can run at %s, "+
		"run `quillmesh override %[1]s --yes` at a node with a good disk, while two sites run: that gives up any edits that only the missing disks held.", site)
}

// runningNodeAt gives the URL of a node that answers at a site. It is the same node each time, so that the advice is steady.
func (n *Node) runningNodeAt(site mesh.Site, now mesh.Instant) (url string, ok bool) {
	if site == n.site {
		return n.config.Self.URL, true
	}
	var urls []string
	for _, c := range n.directory.Peers() {
		if c.Site == site && c.Up(now) {
			urls = append(urls, c.News().URL)
		}
	}
	if len(urls) == 0 {
		return "", false
	}
	return slices.Min(urls), true
}
