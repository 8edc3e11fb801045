package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/core/spare"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Config is what the operator chooses.
type Config struct {
	Store      objects.Store
	Recipients []age.Recipient
	// Keep is how far back a restore can go.
	Keep time.Duration
}

// Source is a node, as its Shipper sees it.
type Source struct {
	Tap        *Tap
	Site, Node string
	Sites      []string // all three, in order
	Pool       Pool
	Cluster    func() uint64 // its ID, which is 0 until it is founded
	// LastRestore is the ID of the last restore of the whole cluster, or "". It is not known until the node has heard from the others.
	LastRestore func() (id string, known bool)
	Alone       func() time.Duration // since any node of another site last answered
	Format      func() wire.Format
	Hosted      func() Parts // what the node should ship
	Full        func() Parts // of those, what it has a full copy of
	Standing    func(mesh.Shard) Standing
	CannotRead  func()        // says that the disk may be damaged
	Budget      *spare.Budget // may be nil
}

const (
	// cutEvery is about half of what a loss of all sites may cost, which leaves time to send a segment again.
	cutEvery = 2 * time.Second
	// A segment's rows are sized so that it is sent within about a second, since the next commits wait behind it.
	leastRows, mostRows = 128 << 10, 8 << 20
	// askBudgetEvery is for a base that waits between two regular segments. Each of those has rows too, so a base never stops.
	askBudgetEvery = 50 * time.Millisecond
	// stopWithin is how long a stop waits for the store.
	stopWithin = 2 * time.Second
)

// Shipper sends a node's commits to a store, with bases where they are needed, and deletes what has expired.
type Shipper struct {
	config Config
	source Source
	every  time.Duration
	recent *remembering // for the readings that change no index

	abort    context.CancelFunc
	stopping chan struct{}
	ended    chan struct{}
	onDisk   sync.Mutex // held while it uses the disk, which is closed once Stop has returned
	stopped  bool

	left string // the run that ended when the node heard of a restore

	shippedBytes  atomic.Uint64
	expiryFailing atomic.Bool
	mu            sync.Mutex
	currentAt     [partCount]time.Duration // in running time
	pace          pace

	restorableAt time.Duration // as far as the store could restore the cluster, at the last look
	hasLooked    bool
	emptyAt      time.Duration // before which the cluster has nothing to restore
}

// Start ships until Stop.
func Start(config Config, source Source) *Shipper { return start(config, source, cutEvery) }

func newShipper(config Config, source Source, every time.Duration) *Shipper {
	s := &Shipper{config: config, source: source, every: every, stopping: make(chan struct{}), ended: make(chan struct{})}
	s.recent = &remembering{Store: config.Store}
	s.restorableAt, s.emptyAt = source.Tap.running(), source.Tap.running()
	s.setCurrent(s.restorableAt)
	if source.Cluster() != 0 {
		s.emptyAt -= source.Tap.now().Sub(timeOf(0))
	}
	return s
}

func (s *Shipper) setCurrent(at time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p := range s.currentAt {
		s.currentAt[p] = at
	}
}

func start(config Config, source Source, every time.Duration) *Shipper {
	s := newShipper(config, source, every)
	ctx, abort := context.WithCancel(context.Background())
	s.abort = abort
	last := s.lastStop()
	go s.keepLooking(ctx)
	go func() {
		defer close(s.ended)
		for ; ; last = (stop{}) {
			for _, known := source.LastRestore(); !known || source.Cluster() == 0; _, known = source.LastRestore() {
				if !s.pause(ctx, every/10) {
					return
				}
			}
			err := s.shipRun(ctx, last)
			if err == nil || ctx.Err() != nil || errors.Is(err, context.Canceled) {
				return
			}
			slog.Error("the backup begins again, with new bases", "because", err)
			if !s.pause(ctx, every) {
				return
			}
		}
	}()
	return s
}

// pause reports whether to go on.
func (s *Shipper) pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-s.stopping:
	case <-ctx.Done():
	}
	return false
}

// Stop ships the last commits, if the store takes them soon. The disk must take no more, or the next process will need new bases.
func (s *Shipper) Stop() {
	close(s.stopping)
	select {
	case <-s.ended:
	case <-time.After(stopWithin): // A folder on a dead server may never answer.
	}
	s.abort()
	s.onDisk.Lock()
	defer s.onDisk.Unlock()
	s.stopped = true
}

func (s *Shipper) withDisk(use func() error) error {
	s.onDisk.Lock()
	defer s.onDisk.Unlock()
	if s.stopped {
		return context.Canceled
	}
	return use()
}

// Age is how long ago the latest time is to which the store was seen to restore the cluster, or this node's lag if that is more.
func (s *Shipper) Age() time.Duration {
	lag := s.lag()
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(lag, s.source.Tap.running()-s.restorableAt)
}

// lag is how far the store is behind this node, in the part where that is most.
func (s *Shipper) lag() time.Duration {
	hosted, now := s.source.Hosted(), s.source.Tap.running()
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := now
	for p, at := range s.currentAt {
		if hosted[p] {
			oldest = min(oldest, at)
		}
	}
	return now - oldest
}

// ShippedBytes counts from the start.
func (s *Shipper) ShippedBytes() uint64 { return s.shippedBytes.Load() }

// ExpiryFailing reports whether the last attempt to delete what has expired has failed.
func (s *Shipper) ExpiryFailing() bool { return s.expiryFailing.Load() }

// stop is a disk's last commit after a clean stop. It says that the store has all those before it, so that the run can go on.
type stop struct {
	Run     string
	Segment uint64
	Commit  uint64
	Keys    string // With others, the run's bases could be read only with a secret key that may have been thrown away.
}

// digestOf is the same for the same public keys, in any order.
func digestOf(recipients []age.Recipient) string {
	var keys []string
	for _, r := range recipients {
		keys = append(keys, fmt.Sprint(r))
	}
	slices.Sort(keys)
	return fmt.Sprintf("%x", hashOf(fmt.Append(nil, keys)))
}

var keyStop = []byte("b/stopped")

func (s *Shipper) lastStop() (last stop) {
	row, _ := s.source.Tap.disk.Get(keyStop) // Without it there are new bases.
	if _, found := s.source.Tap.disk.Found(); json.Unmarshal(row, &last) != nil || last.Commit != found || last.Keys != digestOf(s.config.Recipients) {
		return stop{}
	}
	return last
}

// openRun goes on with the last process's run, unless a copy of this disk has done so already, or a stand-in has shipped since.
// Its run and this one would look like twins.
func (s *Shipper) openRun(ctx context.Context, last stop) (r run, err error) {
	var earlier *run
	if last.Run != "" {
		err = s.persist(ctx, 0, func() (err error) {
			earlier, err = loadIfLatest(ctx, s.config.Store, last.Run)
			return err
		})
	}
	if earlier != nil && earlier.End.Segment == last.Segment && !s.mayHaveExpired(earlier.End.At) && earlier.End.At <= s.source.Tap.now().UnixMilli()+clockSlack {
		return *earlier, nil
	} else if err != nil {
		return r, err
	}
	r = newRun(s.source)
	r.Left = s.left
	if err := s.withDisk(func() (err error) { r.Choice, err = readChoice(s.source.Tap.disk); return err }); err != nil {
		return r, err
	}
	if err := s.persist(ctx, 0, func() error { return noteOthers(ctx, s.config, s.source, &r) }); err != nil {
		return r, err
	}
	return r, s.persist(ctx, r.End.At, func() error { return begin(ctx, s.config.Store, s.source.Format(), r) })
}

// loadIfLatest gives nil for a run that is damaged or has gone, or that a later run of its node has seen.
func loadIfLatest(ctx context.Context, from objects.Store, name string) (*run, error) {
	runs, _, err := loadRuns(ctx, from, nil)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	i := slices.IndexFunc(runs, func(r *run) bool { return r.name == name && !r.isRemnant })
	if i < 0 || slices.ContainsFunc(runs, func(r *run) bool { return r.Site == runs[i].Site && r.Node == runs[i].Node && r.Saw[name] > 0 }) {
		return nil, nil
	}
	return runs[i], nil
}

// noteOthers gives a new run what the store has, unless that is damaged, which must not keep a node from having backups.
func noteOthers(ctx context.Context, config Config, source Source, r *run) error {
	c, err := Load(ctx, config.Store, r.Cluster)
	if r.End.At = source.Tap.now().UnixMilli(); err == nil {
		c.witness(r)
		err = noteMisdated(ctx, config, source.Format(), c, *r)
	}
	if errors.Is(err, errNothing) || errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

func begin(ctx context.Context, to objects.Store, format wire.Format, r run) error {
	if err := put(ctx, to, encodeRecord(indexName(r.name, 0), r.index)); err != nil {
		return err
	}
	return putAll(ctx, to, encodeRecords(format, endName(r.name, 0), oldEndName(r.name), r.End))
}

// mayHaveExpired reports whether other nodes might soon take a run that has been silent since then for a dead one.
func (s *Shipper) mayHaveExpired(at int64) bool {
	return at != 0 && s.source.Tap.now().Sub(timeOf(at)) > s.config.Keep/2
}

var errSilentTooLong = errors.New("the store has taken nothing for half of the time that backups are kept")

// persist repeats a request until it succeeds, or the run that last shipped at the given time must be given up.
func (s *Shipper) persist(ctx context.Context, shippedAt int64, request func() error) error {
	var toldAt time.Time
	for pause := s.every / 20; ; pause = min(2*pause, s.every) {
		if s.mayHaveExpired(shippedAt) {
			return errSilentTooLong
		}
		err := request()
		if err == nil && !toldAt.IsZero() {
			slog.Info("the store of backups works again")
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		if time.Since(toldAt) > time.Minute {
			toldAt = time.Now()
			slog.Error("cannot ship the backup: edits go on, and it is tried again", "error", err)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return err
		}
	}
}

// pipe carries one run's segments from its cutter to the store.
type pipe struct {
	segments chan *segment
	bytes    atomic.Int64  // of those that are not yet sent
	drained  chan struct{} // none is left
	rows     atomic.Int64  // how many bytes of them a segment may have
	floor    atomic.Uint64 // earlier segments have been deleted
}

// shipRun returns nil after a clean stop.
func (s *Shipper) shipRun(parent context.Context, last stop) error {
	if err := s.awaitOriginal(parent); err != nil {
		return err
	}
	r, err := s.openRun(parent, last)
	if err != nil {
		return err
	}
	c, err := newCutter(s.source, s.config, r)
	if err != nil {
		return err
	}
	const hoursOfSegments = 4096
	p := &pipe{segments: make(chan *segment, hoursOfSegments), drained: make(chan struct{}, 1)}
	p.rows.Store(4 * leastRows)
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	go func() { cancel(s.keepPatrolling(ctx, r.name)) }()
	go s.keepExpiring(ctx, r, p)

	var final *segment
	work, running := errgroup.WithContext(ctx)
	work.Go(func() error { return s.keepSending(running, p, r.End.At) })
	work.Go(func() (err error) {
		defer close(p.segments)
		final, err = s.keepCutting(running, c, p)
		return err
	})
	if err := work.Wait(); ctx.Err() != nil {
		s.setCurrent(s.emptyAt)
		return context.Cause(ctx)
	} else if err != nil {
		if errors.Is(err, errRestoredSince) {
			s.left = r.name
		}
		return err
	}
	var batch kv.Batch
	row, _ := json.Marshal(stop{c.name, c.End.Segment, final.commit + 1, digestOf(s.config.Recipients)})
	batch.Set(keyStop, row)
	if s.source.Full()[Own] { // Otherwise the disk may have no room.
		_ = s.withDisk(func() error { return s.source.Tap.disk.Commit(batch) }) // Without it there are new bases.
	}
	return nil
}

// keepCutting returns the last segment. While one is on its way it cuts the next only to make room in the tap, since a store that is
// slow to answer would never catch up with many small ones. While too much waits it cuts none, and leaves the tap to overflow.
func (s *Shipper) keepCutting(ctx context.Context, c *cutter, p *pipe) (last *segment, err error) {
	var rested <-chan time.Time
	var isDue bool
	for ticks, stopping := time.Tick(s.every), false; !stopping; {
		select {
		case <-ticks:
			if isDue = true; p.bytes.Load() > 0 {
				continue
			}
		case <-rested:
			if !s.source.Budget.Allows(spare.Backups) {
				rested = time.After(askBudgetEvery)
				continue
			}
		case <-s.source.Tap.filling:
		case <-p.drained:
			if isDue {
				break
			}
			if last.moreRows && last.rows > 0 {
				rested = time.After(0)
			}
			continue
		case <-s.stopping:
			stopping = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		waiting, rows := p.bytes.Load(), 0
		if !stopping && (waiting > int64(s.source.Tap.limit) || len(p.segments) >= cap(p.segments)-1) {
			continue
		} else if !stopping && waiting == 0 {
			rows = min(int(p.rows.Load()), s.source.Tap.limit/4)
		}
		began := time.Now()
		c.forget(p.floor.Load())
		if err := s.withDisk(func() (err error) { last, err = c.cut(rows); return err }); err != nil {
			return nil, err
		}
		if rested, isDue = nil, false; last.rows > 0 {
			s.source.Budget.Spend(spare.Backups, time.Since(began))
		}
		p.bytes.Add(int64(last.bytes))
		p.segments <- last
	}
	return last, nil
}

func (s *Shipper) keepSending(ctx context.Context, p *pipe, shippedAt int64) error {
	for next := range p.segments {
		if err := s.persist(ctx, shippedAt, func() error { return next.send(ctx, s.config.Store) }); err != nil {
			return err
		}
		if rows := p.rows.Load(); next.forBytes > s.every*3/4 {
			p.rows.Store(max(rows/2, leastRows))
		} else if next.forBytes < s.every/4 && int64(next.rows) >= rows {
			p.rows.Store(min(2*rows, mostRows))
		}
		shippedAt = next.at
		s.noteShipped(next)
		if p.bytes.Add(-int64(next.bytes)) == 0 {
			signal(p.drained)
		}
	}
	return nil
}

func (s *Shipper) noteShipped(sent *segment) {
	s.shippedBytes.Add(uint64(sent.bytes))
	s.mu.Lock()
	defer s.mu.Unlock()
	for p, current := range sent.current {
		if current {
			s.currentAt[p] = sent.cutAt
		}
	}
}

// send may be repeated. No record is written before what it refers to.
func (s *segment) send(ctx context.Context, to objects.Store) error {
	var sending errgroup.Group
	sending.SetLimit(atOnce)
	began, rounds := time.Now(), (len(s.pieces)+atOnce-1)/atOnce
	for _, piece := range s.pieces {
		sending.Go(func() error { return put(ctx, to, piece) })
	}
	if err := sending.Wait(); err != nil {
		return err
	}
	forPieces := time.Since(began)
	s.pieces = nil
	began = time.Now()
	err := putAll(ctx, to, s.records)
	s.forBytes = forPieces - time.Duration(rounds)*time.Since(began)/time.Duration(len(s.records))
	return err
}

func (s *Shipper) keepExpiring(ctx context.Context, r run, p *pipe) {
	for {
		select {
		case <-time.After(max(min(s.config.Keep/100, 10*time.Minute), s.every)):
		case <-ctx.Done():
			return
		}
		floor, err := tend(ctx, Config{Store: s.recent, Keep: s.config.Keep}, s.source, r, &s.pace)
		p.floor.Store(floor)
		if s.expiryFailing.Store(err != nil); err != nil && ctx.Err() == nil {
			slog.Error("cannot delete expired backups, which may hold erased text: trying again later", "error", err)
		}
	}
}
