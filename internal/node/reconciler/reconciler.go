// Package reconciler keeps a node's replicas in line with the placement table. It claims and
// hands off shards as package placement decides, and opens, stops and erases replicas to match.
//
// It has no goroutine, clock or disk, so the simulator runs it too.
// Step and StopAll are for one goroutine. The other methods are safe for concurrent use.
package reconciler

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	// StepEvery is how often Step must be called.
	StepEvery = 50 * time.Millisecond
	// forceFor lapses, so that a forgotten override cannot act on a later fault.
	forceFor = 10 * time.Second
)

// Replica is a running replica, such as a *loop.Host.
type Replica interface {
	Do(func(*replica.Replica))
	Condition() *replica.Condition
	Stop()
	// Err is nil until it has stopped, or been told to.
	Err() error
	// Done is closed once it has let go of the disk.
	Done() <-chan struct{}
}

// Environment does a reconciler's I/O. It must not block.
type Environment[R Replica] interface {
	Now() mesh.Instant
	// Alive lists this site's living nodes, as their gossip has it.
	Alive() []string
	// Open starts a replica, which must post every status to its role.
	Open(shard mesh.Shard, role *Role) R
	// Erase starts to remove a shard's data from the disk.
	Erase(shard mesh.Shard) <-chan error
	// SetAside is Erase, but first makes a copy that lasts.
	SetAside(shard mesh.Shard) <-chan error
	// Purge starts to take the documents that this site has erased out of an old copy of a shard.
	Purge(shard mesh.Shard) <-chan error
	// Promote fetches the handoff state from the predecessor, if there is one, and gives it to the learner.
	Promote(shard mesh.Shard, learner R, committed mesh.Vector, predecessor *directory.Peer)
	// Warm prepares the link to a node for catching up on some shards.
	Warm(to *directory.Peer, shards placement.Set)
}

// Config is what a reconciler starts from.
type Config struct {
	Directory *directory.Directory
	Copies    placement.Set           // the shards that have data on the disk
	States    [mesh.Shards]view.State // of those, as replica.StateOnDisk gives them
	Log       *slog.Logger
	Format    func() wire.Format // that is on; nil for the base
	// Founding is called before a replica is let found its shard, and Founded once it has, before the table says so.
	// Either may be nil.
	Founding, Founded func()
}

// Reconciler is one node's.
type Reconciler[R Replica] struct {
	env       Environment[R]
	directory *directory.Directory
	site      mesh.Site
	startedAt mesh.Instant

	founding, founded func()

	// These belong to the goroutine that calls Step.
	planner planner
	slots   [mesh.Shards]slot[R]
	// copies is the shards that may have data on this disk, and outdated those of them to erase before use.
	copies, outdated placement.Set
	events           eventLog

	// current are the replicas that answer for this site, and learners those that are being copied here.
	current, learners [mesh.Shards]atomic.Pointer[run[R]]
	lastCurrent       [mesh.Shards]atomic.Pointer[run[R]] // though it may have stopped, for its successor
	readers           [mesh.Shards]atomic.Int32           // see Keep
	plan              atomic.Pointer[[mesh.Shards]string]
	ready             atomic.Bool
	draining, limping atomic.Bool
	isNeeded          atomic.Bool // edits cannot go round some shard that is hosted here
	forcedUntil       atomic.Int64
	failingUntil      atomic.Int64
}

// New returns a reconciler that runs no replica yet.
func New[R Replica](config Config, env Environment[R]) *Reconciler[R] {
	d, now := config.Directory, env.Now()
	r := &Reconciler[R]{env: env, directory: d, site: d.Site(), startedAt: now, copies: config.Copies}
	r.founding, r.founded = config.Founding, config.Founded
	r.planner = newPlanner(d, config.Format, now, d.Layout().Table.Founded|config.Copies == 0, r.learnersState)
	r.events = eventLog{log: config.Log, directory: d}
	r.plan.Store(new([mesh.Shards]string))
	for shard, state := range config.States {
		r.slots[shard].stored = state
	}
	return r
}

// Step surveys the cluster, makes the claims that are due, and takes each shard one step towards what the table wants.
// It returns the entries a second that the shards hosted here have kept up lately.
func (r *Reconciler[R]) Step() (load float64) {
	now, alive := r.env.Now(), r.env.Alive()
	kept := r.kept()
	r.planner.survey(now, alive, r.willing(alive, now), kept, now < mesh.Instant(r.forcedUntil.Load()))
	r.isNeeded.Store(r.planner.inputs.IsAnyIndispensable(r.directory.Layout().Mine))
	r.surveyOldCopies(kept, now)
	r.planner.inputs.Orphaned = r.orphaned(kept)
	r.planner.surveyOwn(r.joinedAndRefused())
	r.planner.inputs.Inheritable = r.inheritable()
	r.reportFounding()
	used := r.planner.learning() | r.directory.Layout().Mine
	amended := r.directory.Amend(func(t *placement.Table) {
		r.recordOpenViews(t)
		r.renewClaims(t)
		r.planner.claim(t)
		load = r.measureLoads(t, now)
	})

	layout := r.directory.Layout()
	r.plan.Store(r.planner.imminent(layout))
	r.markOutdated((layout.Mine|r.planner.learning())&^used, layout, now)
	var opened placement.Set
	for shard := range placement.All.Each() {
		if r.reconcile(shard, layout, now) {
			opened = opened.With(shard)
		}
	}
	r.announce()
	if amended || opened != 0 {
		r.directory.ProbeAll()
		r.warmForOpened(layout, opened)
	}
	r.warmForHandoffs(layout)
	r.noteReadiness(layout, now)
	r.events.flush(now, r.currentCondition)
	return load
}

// StopAll stops every replica, and waits until nothing uses the disk.
func (r *Reconciler[R]) StopAll() {
	for shard := range placement.All.Each() {
		r.stop(shard)
	}
	for _, slot := range &r.slots {
		if slot.run != nil {
			<-slot.run.replica.Done()
		} else if slot.erased != nil {
			<-slot.erased
		}
	}
}

// Current is the replica that answers for this site, if it is here. Otherwise it is the zero R.
func (r *Reconciler[R]) Current(shard mesh.Shard) R { return r.current[shard].Load().get() }

// Running is the shard's replica at this node, whether current or learning.
func (r *Reconciler[R]) Running(shard mesh.Shard) R {
	if current := r.current[shard].Load(); current != nil {
		return current.replica
	}
	return r.learners[shard].Load().get()
}

// LastCurrent is the replica that has, or will have, the shard's handoff state.
func (r *Reconciler[R]) LastCurrent(shard mesh.Shard) R { return r.lastCurrent[shard].Load().get() }

// Keep puts off the erasing of a copy that has been handed over, for somebody who is still reading it. It is whole for as long as its replica is LastCurrent.
func (r *Reconciler[R]) Keep(shard mesh.Shard) (release func()) {
	r.readers[shard].Add(1)
	return func() { r.readers[shard].Add(-1) }
}

// IsKept reports whether somebody is.
func (r *Reconciler[R]) IsKept(shard mesh.Shard) bool { return r.readers[shard].Load() > 0 }

// Planned names the node of this site that is soon to host a shard.
func (r *Reconciler[R]) Planned(shard mesh.Shard) string { return r.plan.Load()[shard] }

// Ready reports whether there has been a moment at which every shard had a host at this site, and those here could answer.
func (r *Reconciler[R]) Ready() bool { return r.ready.Load() }

// Drain makes this node unwilling to host, or willing again, and reports whether that is a change.
func (r *Reconciler[R]) Drain(drain bool) bool { return r.draining.Swap(drain) != drain }

// SetLate says whether this node's edits wait for a core, or for their shards' steps. It is for the goroutine that calls Step.
func (r *Reconciler[R]) SetLate(is bool) { r.planner.isLate = is }

// Force is an operator's word that this site's missing nodes are gone for good, so their shards move without waiting.
func (r *Reconciler[R]) Force() { r.forcedUntil.Store(int64(r.env.Now().Add(forceFor))) }

// SetLimping says whether this node's disk has been slow for long. It then drains, if a neighbour would do better.
// One whose edits have no other way does not wait for that.
func (r *Reconciler[R]) SetLimping(limping bool) { r.limping.Store(limping) }

// Unwilling reports whether this node is draining, or its disk is failing.
func (r *Reconciler[R]) Unwilling() bool { return r.drains() || r.Failing() }

func (r *Reconciler[R]) drains() bool {
	isBetter := func(p *directory.Peer) bool {
		return p.Site == r.site && p.Up(r.env.Now()) && !p.News().Unwilling() && !p.News().SlowDisk
	}
	isBurden := r.limping.Load() || r.isNeeded.Load() && r.directory.SlowDisk()
	return r.draining.Load() || isBurden && slices.ContainsFunc(r.directory.Peers(), isBetter)
}

// Failing reports whether its disk is full, failing or hung.
func (r *Reconciler[R]) Failing() bool {
	return r.env.Now() < mesh.Instant(r.failingUntil.Load()) || r.directory.OutOfService()
}

// HasWillingNeighbour reports whether another node could take this one's shards.
func (r *Reconciler[R]) HasWillingNeighbour() bool {
	return len(willingNeighbours(r.directory, r.env.Alive(), r.env.Now())) > 0
}

func (r *Reconciler[R]) willing(alive []string, now mesh.Instant) []string {
	names := willingNeighbours(r.directory, alive, now)
	if !r.Unwilling() {
		names = append(names, r.directory.Name())
	}
	return names
}

// kept is the shards that this node could go on with from its own disk. A copy that has not run since the node started is worth a try.
func (r *Reconciler[R]) kept() (shards placement.Set) {
	if r.Failing() {
		return 0
	}
	for shard := range (r.copies &^ r.outdated).Each() {
		slot := &r.slots[shard]
		if status, ok := slot.status(); ok {
			slot.blank = !status.State.Whole
		}
		if !slot.blank && !slot.damaged && !slot.givenUp && slot.erased == nil {
			shards = shards.With(shard)
		}
	}
	return shards
}

func (r *Reconciler[R]) joinedAndRefused() (joined, refused placement.Set) {
	for shard := range r.directory.Layout().Mine.Each() {
		if status, _ := r.slots[shard].status(); status.State.Whole {
			joined = joined.With(shard)
		} else if condition := r.currentCondition(shard); condition != nil && condition.LacksGoodDisks() {
			refused = refused.With(shard)
		}
	}
	return joined, refused
}

// inheritable is the replicas that have put off their pledges, as the mover last asked.
func (r *Reconciler[R]) inheritable() (shards placement.Set) {
	for shard := range r.planner.mover.Rescuing.Each() {
		if condition := r.currentCondition(shard); condition != nil && condition.StaysInheritable {
			shards = shards.With(shard)
		}
	}
	return shards
}

// reportFounding looks for a replica that was let found its shard, and has opened it.
func (r *Reconciler[R]) reportFounding() {
	if r.founded == nil || !r.planner.startedEmpty {
		return
	}
	for shard := range r.slots {
		if slot := &r.slots[shard]; slot.mayFound {
			if status, ok := slot.status(); ok && status.Open {
				r.founded()
			}
		}
	}
}

// recordOpenViews notes in the table the shards that this node has seen open, and on which timelines.
func (r *Reconciler[R]) recordOpenViews(t *placement.Table) {
	for shard := range placement.All.Each() {
		status, ok := r.slots[shard].status()
		if !ok || !status.Open {
			continue
		}
		t.Founded, t.Forks[shard] = t.Founded.With(shard), t.Forks[shard].With(&status.State)
		if shard == 0 && t.ClusterID == 0 {
			t.ClusterID = status.ClusterID
		}
	}
}

// renewClaims raises this node's claims above all that were made before the sites last restarted together, which may have been a restore.
// Otherwise one disk from the time that it gave up would hand shards, at every site at once, to nodes that do not have them.
func (r *Reconciler[R]) renewClaims(t *placement.Table) {
	if t.Founded != placement.All {
		return // A founding waits for the claims to stand still.
	}
	for shard := range t.Hosted(r.site, r.directory.Name()).Each() {
		if status, ok := r.slots[shard].status(); ok && status.Active {
			t.Renew(r.site, shard, status.State.RestartedTogetherMS())
		}
	}
}

// measureLoads corrects the table's loads of the shards that this node hosts, and returns their sum.
func (r *Reconciler[R]) measureLoads(t *placement.Table, now mesh.Instant) (sum float64) {
	for shard := range placement.All.Each() {
		meter, condition := &r.slots[shard].meter, r.currentCondition(shard)
		if condition == nil || condition.Waiting != "" {
			*meter = placement.Meter{}
			continue
		}
		meter.Read(t, shard, now, condition.Applied.Sum())
		sum += meter.Rate()
	}
	return sum
}

func (r *Reconciler[R]) currentCondition(shard mesh.Shard) *replica.Condition {
	if current := r.current[shard].Load(); current != nil {
		return current.replica.Condition()
	}
	return nil
}

// announce tells the others what this node is doing about moves. A replica that has left has been stopped by now.
func (r *Reconciler[R]) announce() {
	a := directory.Announcement{Leaving: r.planner.mover.Leaving, Watching: r.copies, Draining: r.drains(), Failing: r.Failing()}
	a.Late, a.Handicap = r.planner.isLate, r.planner.strain.Handicap
	if !r.Ready() {
		a.Watching = placement.All
	}
	for shard := range placement.All.Each() {
		host := r.directory.Layout().Neighbour(shard)
		isOrphaned := host != nil && !host.Up(r.env.Now()) // Any node must be able to say what it waits for.
		if r.planner.inputs.Plan[shard] == r.directory.Name() || isOrphaned {
			a.Watching = a.Watching.With(shard)
		}
		learner := r.learners[shard].Load()
		if learner == nil {
			continue
		}
		status, ok := learner.role.lastStatus()
		condition := learner.replica.Condition()
		if ok && status.CaughtUp && condition.Backfilled && (!condition.Preloading || r.planner.inputs.IsUrgent(shard)) {
			a.Learned = a.Learned.With(shard)
		}
	}
	r.directory.Announce(a)
	r.planner.mover.Announced(r.env.Now())
}

// warmForOpened prepares the links to the nodes that the replicas just opened may have to catch up from.
// In a cluster of three nodes it does so before it knows whether there is anything to fetch.
func (r *Reconciler[R]) warmForOpened(layout *directory.Layout, opened placement.Set) {
	peers := r.directory.Peers()
	for _, p := range peers {
		shards := opened
		if len(peers) >= mesh.Sites {
			shards &= layout.Table.Founded & layout.HostedBy(p)
		}
		if shards != 0 && p.Site != r.site {
			r.env.Warm(p, shards)
		}
	}
}

// warmForHandoffs prepares the links for the shards that another site is about to hand off. If the old replica's
// last entries miss this site, it must fetch them before it can go on, and would be stale before a connection had opened.
func (r *Reconciler[R]) warmForHandoffs(layout *directory.Layout) {
	var leaving placement.Set
	for shard := range layout.Mine.Each() {
		if others := r.planner.inputs.RemoteHosts[shard]; others[0].Leaving || others[1].Leaving {
			leaving = leaving.With(shard)
		}
	}
	if leaving == 0 {
		return
	}
	for _, p := range r.directory.Peers() {
		if shards := layout.HostedBy(p) & leaving; shards != 0 && p.Site != r.site {
			r.env.Warm(p, shards)
		}
	}
}

// Role says whether a replica speaks for its site. Only then are its statuses given to probes.
type Role struct {
	directory *directory.Directory
	shard     mesh.Shard
	arrival   view.Arrival
	learner   atomic.Bool

	mu      sync.Mutex
	current bool
	posted  bool
	status  replica.Status
}

// Learner reports whether the replica began as a learner, and has not been promoted.
func (r *Role) Learner() bool { return r.learner.Load() }

// Arrival is for the replica's Config.
func (r *Role) Arrival() view.Arrival { return r.arrival }

// Post takes the replica's newest status.
func (r *Role) Post(status *replica.Status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status, r.posted = *status, true
	if r.current {
		r.directory.Post(r.shard, status)
	}
}

func (r *Role) lastStatus() (replica.Status, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status, r.posted
}

func (r *Role) setCurrent(current bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.current = current
	if !current {
		r.directory.Withdraw(r.shard)
	} else if r.posted {
		r.directory.Post(r.shard, &r.status)
	}
}
