package policy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

// disk holds only what was committed.
type disk struct {
	kv.Disk
	mu     sync.Mutex
	values map[string][]byte
	broken bool
}

func (d *disk) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, value := range d.values {
		if key >= string(from) && key < string(to) {
			visit([]byte(key), value)
		}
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

func (d *disk) Get(key []byte) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.values[string(key)], nil
}

func (d *disk) setBroken(broken bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.broken = broken
}

// network runs lists on virtual time. A node's name begins with its site: a, b or c.
type network struct {
	*testing.T
	disks     map[string]*disk
	format    *wire.Switch
	sentBytes atomic.Int64
	slower    atomic.Int64 // what is added to every link's delay

	mu      sync.Mutex
	lists   map[string]*List
	stops   map[string]func()
	cut     map[string]bool
	apart   map[string]bool // these reach only each other
	drained map[string]bool
	far     map[string]time.Duration // what is added to the delay of all that a node sends
	pair    mesh.SiteSet             // that has retired the third site

	waiting   mesh.SiteSet // whose replicas have yet to catch up, as beside another site on an old disk
	undropped mesh.SiteSet // silent, and still in the views
	lost      []lostMessage
}

type lostMessage struct {
	from, to string
	message  []byte
}

func run(t *testing.T, names []string, scenario func(*network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{T: t, disks: map[string]*disk{}, lists: map[string]*List{}, stops: map[string]func(){}, cut: map[string]bool{}}
		n.format = new(wire.Switch)
		n.format.TurnOn(wire.NewestFormat)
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
		if !n.cut[from] && !n.cut[to] && n.apart[from] == n.apart[to] {
			l = n.lists[to]
		}
	})
	return l
}

func (n *network) start(names ...string) {
	for _, name := range names {
		delay := 40*time.Millisecond + n.far[name]
		send := func(to string, message []byte) {
			n.sentBytes.Add(int64(len(message)))
			time.AfterFunc(delay+time.Duration(n.slower.Load()), func() {
				if l := n.reach(name, to); l != nil {
					l.Hear(name, message)
				} else {
					n.with(func() { n.lost = append(n.lost, lostMessage{name, to, message}) })
				}
			})
		}
		l, err := Open(Config{Site: siteOf(name), Disk: n.disks[name], Format: n.format, Send: send, DropSilent: func() {}, Cluster: func() Cluster { return n.seenFrom(name) }})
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

// hosted divides each site's shards in its own way, so that any two nodes of different sites share some.
func (n *network) hosted(name string) (shards placement.Set) {
	neighbour := name[:1] + map[byte]string{'1': "2", '2': "1"}[name[1]]
	for shard := range placement.All.Each() {
		usual := byte(shard>>siteOf(name)&1) == name[1]-'1'
		if !n.drained[name] && (usual || n.disks[neighbour] == nil || n.drained[neighbour]) {
			shards = shards.With(shard)
		}
	}
	return shards
}

// standing takes a node's replicas to have caught up once its list is complete, or at once if it is one of a pair.
func (n *network) standing(name string) (s Standing) {
	partners := mesh.Everyone
	if n.pair.Has(siteOf(name)) {
		partners = n.pair
	} else if l := n.lists[name]; l == nil || !l.Complete() || n.waiting.Has(siteOf(name)) {
		return s
	}
	for site := range partners.Without(siteOf(name)).All() {
		s[site] = n.hosted(name)
	}
	return s
}

func (n *network) seenFrom(self string) Cluster {
	c := Cluster{Placed: mesh.Everyone}
	var names []string
	n.with(func() {
		names = slices.Collect(maps.Keys(n.disks))
		c.Standing, c.Hosts = n.standing(self), n.hosted(self) != 0
		for site := range (mesh.Everyone &^ n.undropped).All() {
			c.Clear[site] = placement.All
		}
	})
	for _, name := range names {
		if name != self {
			peer := Peer{Name: name, Site: siteOf(name), Answering: n.reach(self, name) != nil}
			n.with(func() { peer.Hosts = n.hosted(name) != 0 })
			c.Peers = append(c.Peers, peer)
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
		if n.revoke("a1", "trudy") == nil {
			n.Fatal("acknowledged, though b1 and site C could commit edits without it")
		}
		n.disks["b1"].setBroken(false)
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
		n.with(func() { n.pair = mesh.Everyone.Without(siteOf("c1")) })
		n.wantComplete(true, "b1")
		n.wantListed(1, "b1")
	})
}

func TestRunningNeighbourSpeaksForItsSite(t *testing.T) {
	run(t, six, func(n *network) {
		n.stop("c1", "c2")
		n.mustRevoke("a1", "mallory")
		n.stop("b2")
		n.restartEmpty("a1")
		n.wantComplete(true, "a1")
		n.wantListed(1, "a1")
		if n.revoke("a1", "eve") == nil {
			n.Fatal("acknowledged, though b2 and site C could commit edits without it")
		}
	})
}

func TestStartingNodesSpeakForTheirSiteOnlyAllTogether(t *testing.T) {
	run(t, six, func(n *network) {
		n.with(func() { n.drained = map[string]bool{"a2": true, "b2": true} })
		n.stop("a2", "b2", "c1", "c2")
		n.mustRevoke("a1", "mallory")
		n.stop("a1", "b1")
		n.start("a2", "b2", "c1", "c2")
		n.wantComplete(false, "a2", "b2", "c1", "c2")
		n.start("b1")
		n.wantComplete(false, "a2", "b1", "b2", "c1", "c2") // Its disk may be the bad one.
		n.start("a1")
		n.wantComplete(true, six...)
		n.wantListed(1, "a2", "b2", "c1", "c2")
	})
}

func TestAnswerToAnEarlierProcessCountsForNothing(t *testing.T) {
	run(t, three, func(n *network) {
		late := differenceMessage(difference(round{n.lists["a1"].run, time.Second}, 0, Standing{placement.All, placement.All, placement.All}, 0, inUse, &lineage{}, nil))
		n.with(func() { n.cut["a1"] = true })
		n.restartEmpty("a1")
		n.lists["a1"].Hear("b1", late)
		n.lists["a1"].Hear("c1", late)
		n.wantComplete(false, "a1")
	})
}

func TestRevocationIsNotConfirmedUntilASilentSiteIsDropped(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"], n.undropped = true, mesh.SiteSetOf(siteOf("c1")) })
		if err := n.revoke("a1", "mallory"); err != errNotDropped {
			n.Fatalf("beside a site that may yet have an edit committed: %v", err)
		}
		n.with(func() { n.undropped = 0 })
		n.mustRevoke("a1", "mallory")
	})
}

func TestConvertedNodesWaitForTheHostsOfTheImportedRevocations(t *testing.T) {
	run(t, six, func(n *network) {
		n.stop(six...)
		revocations := []auth.Revocation{{Name: "thief", At: time.Now()}}
		for _, name := range six {
			if err := ExpectImports(n.disks[name], 0); err != nil {
				t.Fatal(err)
			}
			if n.hosted(name).Has(0) && Import(n.disks[name], revocations) != nil {
				t.Fatal("cannot import")
			}
		}
		n.with(func() { n.pair = mesh.Everyone }) // Every replica has caught up.
		n.start("a2", "b2", "c2")
		n.wantComplete(false, "a2", "b2", "c2")
		n.start("a1", "b1")
		n.wantComplete(true, "a1", "a2", "b1", "b2", "c2")
		n.wantListed(1, "a2", "b2", "c2")
		n.stop("a1", "b1", "a2")
		n.start("a2")
		n.wantComplete(true, "a2")
	})
}

func TestARevocationSinceTheUpgradeIsToldFromAnImportedOneAfterARestart(t *testing.T) {
	names := []string{"a1", "b1", "c1"}
	run(t, names, func(n *network) {
		n.stop(names...)
		if err := Import(n.disks["a1"], []auth.Revocation{{Name: "before", At: time.Now().Add(time.Hour)}}); err != nil {
			t.Fatal(err)
		}
		n.start(names...)
		n.wantComplete(true, names...)
		if _, err := n.lists["a1"].Revoke(n.as("root"), auth.Revocation{Name: "Since", At: time.Now()}); err != nil {
			t.Fatal(err)
		}
		n.stop(names...)
		n.start(names...)
		n.wantComplete(true, names...)
		for name, l := range n.lists {
			if before, since := l.RevokedSinceVersion01("before"), l.RevokedSinceVersion01("since"); before || !since {
				t.Errorf("%s says %v of the imported one, and %v of the later", name, before, since)
			}
		}
	})
}

func TestACopyOfAFullDiskWithItsUnsavedRowsHasTheWholeList(t *testing.T) {
	run(t, []string{"a1", "b1", "c1"}, func(n *network) {
		n.disks["c1"].setBroken(true)
		n.mustRevoke("a1", "ann")
		n.wantListed(1, "c1")
		var rows kv.Batch
		n.lists["c1"].EachUnsaved(rows.Set)
		n.stop("a1", "b1", "c1")
		n.disks["c1"].setBroken(false)
		if err := n.disks["c1"].Commit(rows); err != nil {
			n.Fatal(err)
		}
		n.start("c1")
		n.wantListed(1, "c1")
	})
}
