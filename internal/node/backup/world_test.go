package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/node/store"
	"quillmesh.dev/quillmesh/internal/wire"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// memory is a store of objects.
type memory struct {
	mu        sync.Mutex
	objects   map[string][]byte
	written   int
	beforePut func(context.Context) error
}

func (m *memory) Put(ctx context.Context, name string, content []byte) error {
	m.mu.Lock()
	before := m.beforePut
	m.mu.Unlock()
	if before != nil {
		if err := before(ctx); err != nil {
			return err
		}
	}
	m.change(func() { m.objects[name], m.written = content, m.written+len(content) })
	return nil
}

func (m *memory) change(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

func (m *memory) Get(_ context.Context, name string) (content []byte, err error) {
	if m.change(func() { content = m.objects[name] }); content == nil {
		err = objects.ErrMissing
	}
	return content, err
}

func (m *memory) names() (names []string) {
	m.change(func() { names = slices.Sorted(maps.Keys(m.objects)) })
	return names
}

func (m *memory) List(_ context.Context, folder string) (names []string, err error) {
	for _, name := range m.names() {
		if rest, in := strings.CutPrefix(name, strings.TrimPrefix(folder+"/", "/")); in {
			rest, _, _ = strings.Cut(rest, "/")
			names = append(names, rest)
		}
	}
	return slices.Compact(names), nil
}

func (m *memory) Delete(_ context.Context, name string) error {
	m.change(func() { delete(m.objects, name) })
	return nil
}

// world is three sites of one node each, on a clock that the test moves.
type world struct {
	*testing.T
	store  *memory
	config Config
	reader Reader
	now    atomic.Int64
	sites  []*site
}

type site struct {
	*world
	name, dir string
	limit     int
	disk      *store.Store
	source    Source
	full      Parts
	restored  string
	cutter    *cutter
	ahead     atomic.Int64 // its clock, in milliseconds
	cutOffAt  int64        // when it last heard another site, or 0 if it still does
	pace      *pace
	choice    choice
	format    wire.Format
	standing  Standing
}

const testCluster = 7

func newWorld(t *testing.T, keep time.Duration, limit int) *world {
	//lint:ignore SA1019 These tests make thousands of pieces, which take far longer with a hybrid key.
	key, err := age.GenerateX25519Identity()
	must(t, err)
	w := &world{T: t, store: &memory{objects: map[string][]byte{}}}
	w.config, w.reader = Config{w.store, []age.Recipient{key.Recipient()}, keep}, Reader{w.store, []age.Identity{key}}
	w.now.Store(1_800_000_000_000)
	for _, name := range []string{"a", "b", "c"} {
		w.sites = append(w.sites, w.newSite(name, limit))
	}
	return w
}

func (w *world) newSite(name string, limit int) *site {
	s := &site{world: w, name: name, dir: w.TempDir(), limit: limit, full: EveryPart()}
	s.open()
	w.Cleanup(func() { s.disk.Close() })
	return s
}

func (w *world) pass(d time.Duration) { w.now.Add(d.Milliseconds()) }

// open starts a process, which has lost what the last one had not shipped.
func (s *site) open() {
	if s.disk != nil {
		must(s, s.disk.Close())
	}
	var err error
	s.disk, err = store.Open(s.dir)
	must(s, err)
	tap := NewTap(s.disk, s.limit)
	tap.now = func() time.Time { return timeOf(s.now.Load() + s.ahead.Load()) }
	tap.running = func() time.Duration { return time.Duration(s.now.Load()) * time.Millisecond }
	s.pace = new(pace)
	s.cutter, s.source = nil, Source{
		Tap: tap, Site: s.name, Node: s.name, Hosted: EveryPart, Full: func() Parts { return s.full },
		LastRestore: func() (string, bool) { return s.restored, true },
		Cluster:     func() uint64 { return testCluster }, Format: func() wire.Format { return cmp.Or(s.format, wire.NewestFormat) }, Alone: s.alone,
		Standing: func(mesh.Shard) Standing { return s.standing },
	}
}

func (s *site) alone() time.Duration {
	if s.cutOffAt == 0 {
		return 0
	}
	return time.Duration(s.now.Load()-s.cutOffAt) * time.Millisecond
}

// ship sends one segment.
func (s *site) ship(rows int) *segment {
	var err error
	if s.cutter == nil {
		r := newRun(s.source)
		r.Choice = s.choice
		must(s, noteOthers(s.Context(), s.config, s.source, &r))
		must(s, begin(s.Context(), s.store, s.source.Format(), r))
		s.cutter, err = newCutter(s.source, s.config, r)
		must(s, err)
	}
	next, err := s.cutter.cut(rows)
	must(s, err)
	must(s, next.send(s.Context(), s.store))
	s.pass(time.Millisecond)
	return next
}

func (w *world) shipAll() {
	for _, s := range w.sites {
		for s.ship(1 << 20).moreRows {
		}
	}
}

func (s *site) tend() {
	floor, err := tend(s.Context(), s.config, s.source, s.cutter.run, s.pace)
	must(s, err)
	s.cutter.forget(floor)
}

// table is one that the package knows nothing of.
func table(p Part) kv.Table {
	if p == Own {
		return kv.Table("z/new")
	}
	return slices.Clip(append(slices.Clone(shardSpans[p].From), 'Z'))
}

func (s *site) set(p Part, key, value string) {
	var batch kv.Batch
	batch.Set(table(p).Named(key), []byte(value))
	must(s, s.disk.Commit(batch))
}

func contentOf(t testing.TB, disk kv.Reader, p Part) string {
	var all strings.Builder
	must(t, disk.Scan(table(p), table(p).End(), func(key, value []byte) bool {
		all.WriteString(table(p).NameOf(key) + "=" + string(value) + " ")
		return true
	}))
	return all.String()
}

type blankDisk struct {
	*kvtest.Disk
	format wire.Format
}

func newBlankDisk() *blankDisk { return &blankDisk{Disk: kvtest.NewDisk()} }

func (d *blankDisk) RaiseFormat(to wire.Format) error { d.format = to; return nil }

func (w *world) restore(site string, at time.Time, lineages ...string) (*Plan, kv.Disk, error) {
	c, err := Load(w.Context(), w.store, 0)
	if err == nil && lineages != nil {
		err = c.Follow(lineages...)
	}
	if err != nil {
		return nil, nil, err
	}
	plan, err := c.Plan(site, at, EveryPart())
	if err != nil {
		return nil, nil, err
	}
	disk := newBlankDisk()
	return plan, disk, w.reader.Restore(w.Context(), plan, disk)
}

func (w *world) verify() error {
	c, err := Load(w.Context(), w.store, 0)
	if err == nil {
		_, err = w.reader.Verify(w.Context(), c)
	}
	return err
}
