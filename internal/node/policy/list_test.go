package policy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/front/auth"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// disk holds only what was committed.
type disk struct {
	kv.Disk
	mu     sync.Mutex
	values map[string][]byte
	broken bool
}

func (d *disk) Scan(_, _ []byte, visit func(key, value []byte) bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, value := range d.values {
		visit([]byte(key), value)
	}
	return nil
}

func (d *disk) Commit(batch kv.Batch) error {
	time.Sleep(5 * time.Millisecond)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.broken {
		return errors.New("no space left")
	}
	for _, op := range batch {
		d.values[string(op.Key)] = op.Value
		if op.Verb == kv.Delete {
			delete(d.values, string(op.Key))
		}
	}
	return nil
}

func (d *disk) setBroken(broken bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.broken = broken
}

// network runs lists on virtual time. A node's name begins with its site: a, b or c.
type network struct {
	*testing.T
	disks map[string]*disk

	mu       sync.Mutex
	lists    map[string]*List
	stops    map[string]func()
	cut      map[string]bool
	partners mesh.SiteSet
}

func run(t *testing.T, names []string, scenario func(*network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{T: t, disks: map[string]*disk{}, lists: map[string]*List{}, stops: map[string]func(){}, cut: map[string]bool{}}
		for _, name := range names {
			n.disks[name] = &disk{values: map[string][]byte{}}
		}
		n.start(names...)
		n.wantComplete(true, names...)
		scenario(n)
		n.stop(slices.Collect(maps.Keys(n.lists))...)
		time.Sleep(time.Second)
	})
}

func siteOf(name string) mesh.Site { return mesh.Site(name[0] - 'a') }

func (n *network) with(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (n *network) reach(from, to string) (l *List) {
	n.with(func() {
		if !n.cut[from] && !n.cut[to] {
			l = n.lists[to]
		}
	})
	return l
}

func (n *network) start(names ...string) {
	for _, name := range names {
		send := func(to string, message []byte) {
			time.AfterFunc(40*time.Millisecond, func() {
				if l := n.reach(name, to); l != nil {
					l.Hear(name, message)
				}
			})
		}
		l, err := Open(Config{Site: siteOf(name), Disk: n.disks[name], Send: send, Cluster: func() Cluster { return n.seenFrom(name) }})
		if err != nil {
			n.Fatal(err)
		}
		ctx, cancel := context.WithCancel(n.Context())
		var running sync.WaitGroup
		running.Go(func() { l.Run(ctx) })
		n.stops[name] = func() { cancel(); running.Wait() }
		n.with(func() { n.lists[name] = l })
	}
}

func (n *network) seenFrom(self string) Cluster {
	c := Cluster{Placed: mesh.Everyone}
	n.with(func() { c.Partners = n.partners })
	for name := range n.disks {
		if name != self {
			c.Peers = append(c.Peers, Peer{Name: name, Site: siteOf(name), Answering: n.reach(self, name) != nil, Hosts: true})
		}
	}
	return c
}

func (n *network) stop(names ...string) {
	for _, name := range names {
		n.with(func() { delete(n.lists, name) })
		n.stops[name]()
	}
}

func (n *network) restartEmpty(name string) {
	n.stop(name)
	clear(n.disks[name].values)
	n.start(name)
}

func (n *network) revoke(at, name string) error {
	_, err := n.lists[at].Revoke(n.Context(), auth.Revocation{Name: name, At: time.Now()})
	return err
}

func (n *network) mustRevoke(at, name string) {
	n.Helper()
	if err := n.revoke(at, name); err != nil {
		n.Fatal(err)
	}
}

func (n *network) wantComplete(want bool, names ...string) {
	n.Helper()
	time.Sleep(2 * time.Second)
	for _, name := range names {
		if got := n.lists[name].Complete(); got != want {
			n.Fatalf("%s is complete: %v, want %v", name, got, want)
		}
	}
}

func (n *network) wantListed(count int, names ...string) {
	n.Helper()
	for _, name := range names {
		if got := len(n.lists[name].Revocations()); got != count {
			n.Fatalf("%s has %d revocations, want %d", name, got, count)
		}
	}
}

var (
	three = []string{"a1", "b1", "c1"}
	six   = []string{"a1", "a2", "b1", "b2", "c1", "c2"}
)

func TestAcknowledgedRevocationIsAtEveryNodeThatAnswers(t *testing.T) {
	run(t, six, func(n *network) {
		n.mustRevoke("a1", "mallory")
		n.stop(six...)
		for _, name := range six {
			n.with(func() { n.cut[name] = true })
			n.start(name)
		}
		n.wantListed(1, six...)
	})
}

func TestAcknowledgementNeedsDisksAtTwoSites(t *testing.T) {
	run(t, six, func(n *network) {
		for _, name := range six[2:] {
			n.disks[name].setBroken(true)
		}
		if n.revoke("a1", "mallory") == nil {
			n.Fatal("acknowledged with the disks of only one site")
		}
		n.wantListed(1, six...)
		n.disks["b2"].setBroken(false)
		n.mustRevoke("c1", "eve")
	})
}

func TestCutOffNodeEnforcesAndPassesOnWhenItHeals(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		for i := range 100 {
			n.mustRevoke("a1", fmt.Sprint("agent-", i))
		}
		if n.revoke("c1", "mallory") == nil {
			n.Fatal("a node that is cut off acknowledged")
		}
		n.wantListed(1, "c1")
		n.with(func() { clear(n.cut) })
		time.Sleep(time.Second)
		n.wantListed(101, three...)
	})
}

func TestEmptyDiskDoesNotTakeTheWordOfASiteThatWasAway(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		n.mustRevoke("a1", "mallory")
		n.stop("a1", "b1")
		clear(n.disks["b1"].values)
		n.with(func() { clear(n.cut) })
		n.start("b1")
		n.wantComplete(false, "b1")
		n.start("a1")
		n.wantComplete(true, three...)
		n.wantListed(1, three...)
	})
}

func TestPartnerIsEnoughOnceTheThirdSiteIsRetired(t *testing.T) {
	run(t, three, func(n *network) {
		n.stop("c1")
		n.mustRevoke("a1", "mallory")
		n.restartEmpty("b1")
		n.wantComplete(false, "b1")
		n.with(func() { n.partners = mesh.SiteSetOf(siteOf("a1")) })
		n.wantComplete(true, "b1")
		n.wantListed(1, "b1")
	})
}

func TestRunningNeighbourSpeaksForItsSite(t *testing.T) {
	run(t, six, func(n *network) {
		n.stop("c1", "c2", "b2")
		n.mustRevoke("a1", "mallory")
		n.restartEmpty("a1")
		n.wantComplete(true, "a1")
		n.wantListed(1, "a1")
	})
}

func TestStartingNodesSpeakForTheirSiteOnlyAllTogether(t *testing.T) {
	run(t, six, func(n *network) {
		n.stop("a2", "b2", "c1", "c2")
		n.mustRevoke("a1", "mallory")
		n.stop("a1", "b1")
		n.start("a2", "b2", "c1", "c2")
		n.wantComplete(false, "a2", "b2", "c1", "c2")
		n.start("b1")
		n.wantComplete(true, "a2", "b1", "b2", "c1", "c2")
		n.wantListed(1, "a2", "b2", "c1", "c2")
	})
}

func TestAnswerToAnEarlierProcessCountsForNothing(t *testing.T) {
	run(t, three, func(n *network) {
		late := differenceMessage(n.lists["a1"].run, true, nil)
		n.with(func() { n.cut["a1"] = true })
		n.restartEmpty("a1")
		n.lists["a1"].Hear("b1", late)
		n.lists["a1"].Hear("c1", late)
		n.wantComplete(false, "a1")
	})
}
