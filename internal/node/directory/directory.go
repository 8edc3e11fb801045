// Package directory is what a node knows of the cluster: the other nodes, their grades, the statuses
// of their replicas, and the placement table. It learns all of that from probes, and answers the others'.
//
// It has no goroutine, clock or socket, so the simulator runs it too. It is safe for concurrent use.
package directory

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/probe"
)

// maxPeers bounds what strangers can make an insecure node remember.
const maxPeers = 8192

// Config is what a directory starts from.
type Config struct {
	Cluster cluster.Cluster
	Self    cluster.Node
	Build   string
	Flags   Flags
	Run     uint64 // names this process: random, and not zero
	Table   *placement.Table
	HadDisk bool // this node has set a damaged disk aside
}

// Environment does a directory's I/O. It must not block, nor call the directory's Hear methods.
type Environment interface {
	// Now is never zero.
	Now() mesh.Instant
	Wall() time.Time
	SendPing(to *Peer, message []byte)
	SendPong(to *Peer, message []byte)
	// Introduce asks for a link to a node that is known only from the table, and may be reached through others.
	Introduce(*Peer)
	// Lost says that what was sent to a node of this site may never be answered.
	Lost(*Peer)
	// HeardClock gives a site's wall clock, as it was at some time between asked and now.
	HeardClock(asked, now mesh.Instant, site mesh.Site, wall time.Time)
	// Probed gives another site's statuses, which may be kept, for this node's replicas of some shards. It is called with the peer locked.
	Probed(site mesh.Site, asked mesh.Instant, statuses iter.Seq2[mesh.Shard, *replica.Status])
	// TableChanged asks for Layout to be saved.
	TableChanged()
	// Foreign says that a node runs on another cluster's disk. If outvoted, both other sites do, so the wrong disk is this node's.
	Foreign(peer *Peer, outvoted bool)
}

// Directory is one node's.
type Directory struct {
	config Config
	env    Environment
	sites  []string
	site   mesh.Site

	adding sync.Mutex
	peers  atomic.Pointer[peerSet]

	amending sync.Mutex
	layout   atomic.Pointer[Layout]
	saved    atomic.Pointer[Layout]

	mu           sync.Mutex // so that a pong's statuses and announcement are of one moment
	statuses     *probe.Board
	announcement Announcement

	outOfService, slowDisk atomic.Bool
}

// peerSet is copied when it grows, so that reading it takes no lock.
type peerSet struct {
	byID    map[string]*Peer
	inOrder []*Peer
}

// New returns a directory that knows the configured nodes, and has heard from none.
func New(config Config, env Environment) *Directory {
	d := &Directory{config: config, env: env, sites: config.Cluster.Sites(), statuses: probe.NewBoard(config.Run)}
	d.site = mesh.Site(slices.Index(d.sites, config.Self.Site))
	d.peers.Store(&peerSet{})
	for _, node := range config.Cluster.Nodes {
		if p := d.Admit(node.String()); p != nil {
			p.configured, p.news.URL = true, node.URL
			p.introduced.Store(true)
		}
	}
	d.layout.Store(d.newLayout(config.Table))
	d.NoteSaved(d.Layout())
	return d
}

// Site is this node's, and Name its name there.
func (d *Directory) Site() mesh.Site { return d.site }
func (d *Directory) Name() string    { return d.config.Self.Name }

// SiteNames names some sites.
func (d *Directory) SiteNames(sites mesh.SiteSet) (names []string) {
	for site := range sites.All() {
		names = append(names, d.sites[site])
	}
	return names
}

// Peers lists the other nodes. The caller must not change the list.
func (d *Directory) Peers() []*Peer { return d.peers.Load().inOrder }

// Find returns a known node by its SITE/NODE, or nil.
func (d *Directory) Find(id string) *Peer { return d.peers.Load().byID[id] }

// Neighbour returns a known node of this site by its name, or nil.
func (d *Directory) Neighbour(name string) *Peer { return d.Find(d.config.Self.Site + "/" + name) }

// Admit finds or adds another node. It returns nil for this node, and for a name at no site.
func (d *Directory) Admit(id string) *Peer {
	if p := d.Find(id); p != nil {
		return p
	}
	siteName, name, _ := strings.Cut(id, "/")
	site := slices.Index(d.sites, siteName)
	if site < 0 || name == "" || id == d.config.Self.String() {
		return nil
	}
	d.adding.Lock()
	defer d.adding.Unlock()
	known := d.peers.Load()
	if known.byID[id] != nil || len(known.byID) >= maxPeers {
		return known.byID[id]
	}
	p := &Peer{ID: id, Site: mesh.Site(site), Name: name, tracker: probe.NewTracker(d.config.Run)}
	more := &peerSet{map[string]*Peer{id: p}, append(slices.Clip(known.inOrder), p)}
	maps.Copy(more.byID, known.byID)
	d.peers.Store(more)
	return p
}

// Unmet lists the configured nodes not yet heard from, unless they are all at one site, and a minority there.
//
// The list of nodes may have grown, so a majority of it proves nothing: the silent nodes may be a whole cluster.
// But that would have a node at every site, and so at one of two that have been heard in full, even if the other has lost its disks.
func (d *Directory) Unmet() (silent []cluster.Node) {
	minority := false
	for _, site := range d.sites {
		var missing []cluster.Node
		size := 0
		for _, node := range d.config.Cluster.Nodes {
			if node.Site != site {
				continue
			}
			size++
			if p := d.Find(node.String()); p != nil && !p.HasAnswered() {
				missing = append(missing, node)
			}
		}
		if len(missing) > 0 {
			minority = len(silent) == 0 && 2*len(missing) < size
			silent = append(silent, missing...)
		}
	}
	if minority {
		return nil
	}
	return silent
}

// AnyHadDisk reports whether some node has set a damaged disk aside. If so, there was a cluster before.
func (d *Directory) AnyHadDisk() bool {
	return d.config.HadDisk || slices.ContainsFunc(d.Peers(), func(p *Peer) bool { return p.News().HadDisk })
}

// Post sets the status that probes are told for a shard.
func (d *Directory) Post(shard mesh.Shard, status *replica.Status) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.statuses.Post(shard, *status)
}

// Withdraw says that no replica here speaks for a shard any more.
func (d *Directory) Withdraw(shard mesh.Shard) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.statuses.Withdraw(shard)
}

// OwnStatus is the last that was posted.
func (d *Directory) OwnStatus(shard mesh.Shard) replica.Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.statuses.Status(shard)
}

// Announce sets what every pong says from now on.
func (d *Directory) Announce(a Announcement) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.announcement = a
}

// SetOutOfService says whether this node's replicas have stopped doing their share, whatever they last posted.
// For as long as they have, pongs name none of them, so to the other sites they are silent.
func (d *Directory) SetOutOfService(out bool) { d.outOfService.Store(out) }

// OutOfService is as SetOutOfService last said.
func (d *Directory) OutOfService() bool { return d.outOfService.Load() }

// SetSlowDisk says whether this node's disk takes so long to sync that another site would answer sooner. Every pong says so.
func (d *Directory) SetSlowDisk(slow bool) { d.slowDisk.Store(slow) }

// SlowDisk is as SetSlowDisk last said.
func (d *Directory) SlowDisk() bool { return d.slowDisk.Load() }
