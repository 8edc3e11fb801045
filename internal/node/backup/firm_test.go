package backup

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"filippo.io/age"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// firm is a model of a cluster, whose nodes run real shippers. Site a has two nodes, of which one hosts all its shards.
// Its history is one list of events, and each node's disk has a first part of that, or of a history that was given up.
type firm struct {
	*testing.T
	store  *roughStore
	config Config
	nodes  []*machine
	pasts  []past // the last goes on
	events int

	mu sync.Mutex // for what the shippers read of the machines
}

// event is a document's creation, its erasure, or with the part Own a right that is taken away.
type event struct {
	id     string
	part   Part
	erases string
	at     time.Time
}

// past is a history, as it was until the next fork.
type past struct {
	since   time.Time
	restore string
	events  []event
	forks   []fork // the timelines that it came through

	override uint64  // the timeline that the last one began
	givenUp  []event // by that override
}

type fork struct {
	from view.Timeline
	kept int // events
}

type machine struct {
	site, name string
	disk       *memoryDisk
	shipper    *Shipper // nil while it is down

	events            []event
	timeline          view.Timeline // 0 while it is blank
	restore           string
	hosts, isFull     bool
	cutOffAt, freshAt time.Time
	isFresh           bool
}

// docParts are the shards that have documents.
var docParts = []Part{0, 63}

func newFirm(t *testing.T, seed uint64, keep time.Duration) *firm {
	f := &firm{T: t, store: newRoughStore(t, seed), pasts: []past{{since: time.Now()}}}
	f.config = Config{f.store, []age.Recipient{noKey{}}, keep}
	for _, name := range []string{"a1", "b1", "c1", "a2"} {
		f.nodes = append(f.nodes, &machine{site: name[:1], name: name, disk: newMemoryDisk(), hosts: name != "a2"})
	}
	f.startAll()
	t.Cleanup(func() {
		f.crash(f.nodes...)
		time.Sleep(time.Minute)
		f.store.late.Wait()
	})
	return f
}

// noKey spares the time that thousands of real ones would take.
type noKey struct{}

func (noKey) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	return []*age.Stanza{{Type: "none", Body: fileKey}}, nil
}
func (noKey) Unwrap(stanzas []*age.Stanza) ([]byte, error) { return stanzas[0].Body, nil }

func (f *firm) now() *past              { return &f.pasts[len(f.pasts)-1] }
func (f *firm) timeline() view.Timeline { return view.Timeline(len(f.pasts)) }
func (m *machine) isConnected() bool    { return m.shipper != nil && m.cutOffAt.IsZero() }
func (f *firm) with(change func())      { f.mu.Lock(); defer f.mu.Unlock(); change() }
func (f *firm) sleep(d time.Duration)   { f.settle(); time.Sleep(d) }
func heldOf(p Part, of []event) mesh.Vector {
	return mesh.Vector{uint64(len(filter(of, func(e event) bool { return e.part == p })))}
}

func (f *firm) startAll() {
	for _, m := range f.nodes {
		f.start(m)
	}
	f.settle()
}

func (f *firm) start(m *machine) {
	if m.shipper != nil {
		return
	}
	f.with(func() { m.isFull, m.isFresh, m.cutOffAt, m.restore = false, false, time.Time{}, f.now().restore })
	f.dropIfTakenOver(m)
	parts := func(have *bool) func() Parts {
		return func() (all Parts) {
			f.with(func() {
				for p := range Own {
					all[p] = m.hosts && *have
				}
				all[Own] = *have
			})
			return all
		}
	}
	restore := m.restore
	m.disk.reopen()
	m.shipper = Start(f.config, Source{
		Tap: NewTap(m.disk, 1<<20), Site: m.site, Node: m.name, Hosted: parts(new(true)), Full: parts(&m.isFull),
		Cluster: func() uint64 { return testCluster }, Format: func() wire.Format { return wire.NewestFormat },
		LastRestore: func() (string, bool) { return restore, true },
		Alone:       func() time.Duration { return 0 }, // It may hear another site, and yet not work.
		Standing: func(shard mesh.Shard) (s Standing) {
			f.with(func() {
				if s.Held = heldOf(Part(shard), m.events); !m.isFresh {
					s.Staleness = time.Since(m.freshAt)
				}
			})
			return s
		},
	})
	must(f, m.disk.Commit(nil))
}

// dropIfTakenOver is for a node that has just heard from the others again.
func (f *firm) dropIfTakenOver(m *machine) {
	if slices.ContainsFunc(f.nodes, func(other *machine) bool { return other != m && other.site == m.site && other.hosts }) {
		f.with(func() { m.hosts = false })
	}
}

func (f *firm) crash(machines ...*machine) {
	for _, m := range machines {
		if m.shipper != nil {
			m.shipper.abort()
			f.stop(m)
		}
	}
}

func (f *firm) stop(m *machine) {
	shipper := m.shipper
	if m.shipper = nil; shipper != nil {
		f.settle()
		shipper.Stop()
	}
}

func (f *firm) wipe(machines ...*machine) {
	f.crash(machines...)
	for _, m := range machines {
		f.with(func() { m.disk, m.events, m.timeline = newMemoryDisk(), nil, 0 })
	}
}

// settle brings the nodes that hear each other up to date, and reports whether they can commit.
func (f *firm) settle() (commits bool) {
	commits = len(filter(f.nodes, func(m *machine) bool { return m.isConnected() && m.hosts })) >= 2
	for _, m := range f.nodes {
		works := commits && m.isConnected()
		if works {
			f.catchUp(m)
		}
		f.with(func() {
			if m.isFresh {
				m.freshAt = time.Now()
			}
			m.isFresh, m.isFull = works, m.isFull || works
		})
	}
	return commits
}

// catchUp makes one commit, so that no segment ends in the middle of it.
func (f *firm) catchUp(m *machine) {
	now, has := f.now(), m.events
	var batch kv.Batch
	if len(has) > len(now.events) || !slices.Equal(has, now.events[:len(has)]) {
		has = nil
		batch.DeleteRange(table(Own), table(Own).End())
		for _, p := range docParts {
			batch.DeleteRange(shardSpans[p].From, shardSpans[p].To)
		}
	}
	for _, e := range now.events[len(has):] {
		if batch.Set(table(e.part).Named(e.id), []byte{1}); e.erases != "" {
			batch.Delete(wordsOf(e.erases))
			batch.Set(tombstones[e.part].Named(e.erases), []byte{8 << 3, 0})
		} else if e.part != Own {
			batch.Set(wordsOf(e.id), []byte("words"))
		}
	}
	for _, p := range docParts {
		v := view.View{Ballot: view.Ballot{Round: uint64(f.timeline())}, Members: mesh.Everyone, Timeline: f.timeline(), Override: view.Ballot{Round: now.override}}
		for _, earlier := range now.forks {
			v.Forks = append(v.Forks, view.Fork{From: earlier.from, Kept: heldOf(p, now.events[:min(earlier.kept, len(now.events))])})
		}
		if m.timeline != f.timeline() {
			batch.Set(append(replica.Prefix(mesh.Shard(p)), 'e'), pb.Encode(v.Proto()))
		}
	}
	if len(batch) > 0 {
		f.with(func() { m.events, m.timeline = slices.Clone(now.events), f.timeline() })
		must(f, m.disk.Commit(batch))
	}
}

func wordsOf(doc string) []byte {
	return replica.Documents(nil, mesh.ShardOf(doc)).Data.Within(doc).Key(1)
}

// acknowledge does nothing unless two sites work.
func (f *firm) acknowledge(p Part, erases string) {
	if !f.settle() {
		return
	}
	e := event{part: p, erases: erases, at: time.Now()}
	for e.id == "" || p != Own && Part(mesh.ShardOf(e.id)) != p {
		f.events++
		e.id = fmt.Sprint("d", f.events)
	}
	f.now().events = append(f.now().events, e)
	f.settle()
}

// fork begins a timeline that has the first events of an earlier one.
func (f *firm) fork(from view.Timeline, kept int, restore string) {
	base := f.pasts[from-1]
	forks := append(slices.Clone(base.forks), fork{from, kept})
	for i := range forks {
		forks[i].kept = min(forks[i].kept, kept)
	}
	f.pasts = append(f.pasts, past{time.Now(), restore, slices.Clone(base.events[:kept]), forks, base.override, nil})
}

// overrideAt begins a timeline from what one node has.
func (f *firm) overrideAt(last *machine) {
	givenUp := filter(f.now().events, func(e event) bool { return !slices.Contains(last.events, e) })
	f.fork(last.timeline, len(last.events), last.restore)
	f.now().override, f.now().givenUp = uint64(f.timeline()), givenUp
	f.with(func() { last.cutOffAt = time.Time{} })
}

// memoryDisk is a Followed that a crash takes nothing from.
type memoryDisk struct {
	mu          sync.Mutex
	rows        *kvtest.Disk
	observe     func(kv.Batch) func()
	last, found uint64
}

func newMemoryDisk() *memoryDisk { return &memoryDisk{rows: kvtest.NewDisk()} }

func (d *memoryDisk) reopen()                              { d.found = d.last }
func (d *memoryDisk) Found() (kv.Run, uint64)              { return kv.Run{}, d.found }
func (d *memoryDisk) Follow(observe func(kv.Batch) func()) { d.observe = observe }
func (d *memoryDisk) Get(key []byte) ([]byte, error)       { return d.View().Get(key) }

func (d *memoryDisk) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return d.View().Scan(from, to, visit)
}

func (d *memoryDisk) Keys(from, to []byte, visit func(key []byte) bool) error {
	return d.View().Keys(from, to, visit)
}

func (d *memoryDisk) View() kv.View {
	view, _ := d.ViewBetweenCommits(func() {})
	return view
}

func (d *memoryDisk) ViewBetweenCommits(inOrder func()) (kv.View, uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	inOrder()
	return d.rows.View(), d.last
}

func (d *memoryDisk) Commit(batch kv.Batch) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.observe(batch)()
	d.last++
	return d.rows.Commit(batch)
}
