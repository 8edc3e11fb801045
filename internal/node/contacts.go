package node

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/probe"
)

// silentAfter is how long a node may leave probes unanswered before requests stop waiting for it.
// It is longer than a round trip by way of the third site.
const silentAfter = 900 * time.Millisecond

// contact is what this node knows of another.
type contact struct {
	id   string // SITE/NODE
	site mesh.Site
	name string

	heardAt atomic.Int64 // of its last pong; zero if none has come
	foreign atomic.Bool  // it belongs to another cluster
	linked  atomic.Bool  // the links know its name
	direct  atomic.Bool  // the link to it works, without a relay

	reportedRun atomic.Uint64 // the last of its processes that a neighbour reported to have ended

	mu      sync.Mutex
	tracker *probe.Tracker
	pongs   pongs
	news    news
	clock   clockReading
	digest  uint64 // of its table
	run     uint64 // of its process
}

// contacts only grows, and is copied when it does, so that reading it takes no lock.
type contacts struct {
	adding sync.Mutex
	byID   atomic.Pointer[map[string]*contact]
}

// maxContacts bounds what strangers can make an insecure node remember.
const maxContacts = 8192

func (cs *contacts) all() map[string]*contact {
	if byID := cs.byID.Load(); byID != nil {
		return *byID
	}
	return nil
}

// contact finds or adds another node. It is nil for this node, and for a name at no site.
func (n *Node) contact(id string) *contact {
	if c := n.contacts.all()[id]; c != nil {
		return c
	}
	siteName, name, _ := strings.Cut(id, "/")
	site := slices.Index(n.sites, siteName)
	if site < 0 || name == "" || id == n.config.Self.String() {
		return nil
	}
	n.contacts.adding.Lock()
	defer n.contacts.adding.Unlock()
	known := n.contacts.all()
	if known[id] != nil || len(known) >= maxContacts {
		return known[id]
	}
	c := &contact{id: id, site: mesh.Site(site), name: name, tracker: probe.NewTracker(n.run)}
	more := map[string]*contact{id: c}
	maps.Copy(more, known)
	n.contacts.byID.Store(&more)
	return c
}

// mate is the node of that name at this site.
func (n *Node) mate(name string) *contact { return n.contact(n.Site() + "/" + name) }

func (c *contact) met() bool { return c.heardAt.Load() != 0 }

func (c *contact) answering(now mesh.Instant) bool {
	return now.Sub(mesh.Instant(c.heardAt.Load())) < silentAfter
}

// askedAt is when the last probe that it answered was sent.
func (c *contact) askedAt() mesh.Instant {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tracker.Sent()
}

func (c *contact) lastClock() clockReading {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.clock
}

func (c *contact) latest() news {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.news
}
