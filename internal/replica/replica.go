// Package replica is one site's copy of one shard: its three logs, the rule
// that commits their entries, and the documents and tokens that they add up to.
//
// A Replica has no clock, socket or goroutine. Its caller hands it inputs (Step,
// Submit, Probed, Synced, Finish), then calls Ready and does what that says.
// It reads its disk directly, but writes only through Ready. It is for one goroutine.
//
// An edit goes: admit.go, tokens.go, write.go, persist.go, replicate.go, follow.go
// (at the other sites), commit.go, apply.go. docs/architecture.md has the whole way.
package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"quillmesh.dev/quillmesh/internal/core/freshness"
	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/core/replication"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Why a replica stops, besides the errors of its disk.
var (
	ErrFenced    = view.ErrFenced
	ErrDamaged   = errors.New("this replica's data is damaged")
	ErrAbandoned = errors.New("this disk holds edits that were given up by an operator's override: " +
		"keep a copy of it, and start the node on an empty one")
)

// Config is what a replica is opened with.
type Config struct {
	Site  mesh.Site
	Shard mesh.Shard
	Disk  kv.Disk
	Board *pool.Board
	Limit int64       // of the whole pool, at the cluster's founding
	Rand  rand.Source // unguessable: the process ID and the shard's secret come from it
	// A Learner copies the shard and disturbs nobody until it is promoted.
	// Probe the other sites for it, but do not tell them its Status.
	Learner bool
	Tuning  Tuning
}

// Replica is one incarnation, in the sense of package view.
type Replica struct {
	config Config
	keys   keys
	clock  Clock
	inputs []func()
	out    Ready
	tickAt mesh.Instant

	seal seal
	drafting
	early []earlyPromise

	view     *view.Machine
	logs     *shardlog.Logs[*entry]
	health   *health.Detector
	peers    peers.Table
	sender   *replication.Sender
	fetcher  *replication.Fetcher
	fresh    *freshness.Tracker
	payloads payloads
	persistence
	latest Progress
	snapshotting

	state  state
	docs   documents
	claims claims
	checkpointing
	archiving
	calls

	serving  bool
	counters Counters
}

// Open starts a new process on whatever the disk holds.
func Open(config Config) (*Replica, error) {
	r := &Replica{config: config, keys: keys(config.Shard)}
	var hard view.HardState
	if err := r.loadRow(tableCard, "hard state", func(rd *wire.Reader) { hard = view.ReadHardState(rd) }); err != nil {
		return nil, err
	}
	r.assemble(hard)
	if err := errors.Join(r.loadPayloads(), r.load()); err != nil {
		return nil, err
	}
	return r, nil
}

// assemble makes the parts of the protocol.
func (r *Replica) assemble(hard view.HardState) {
	site, tuning := r.config.Site, &r.config.Tuning
	r.logs = shardlog.New[*entry](site, nil)
	r.health = health.New(tuning.Silence)
	r.fresh = freshness.New(site)
	now := func() mesh.Instant { return r.clock.Now }
	r.view = view.NewMachine(view.Config{
		Site: site, Learner: r.config.Learner, Logs: r.logs, Health: r.health, Peers: &r.peers, Now: now, Random: r.random,
		QuotaShort:   func() bool { return r.state.account.Short(r.poolView()) },
		SendPromises: func(to mesh.Roster, promises *view.Promises) { r.tell(to, &promise{*promises}) },
		SendRefusal:  func(to mesh.Roster, ballot view.Ballot) { r.tell(to, &refusal{ballot}) },
		Timeout:      tuning.MeetingTime, Retry: tuning.Retry, Silence: tuning.Silence, DropAfter: tuning.DropAfter, RetireAfter: tuning.RetireAfter,
	}, hard)
	shared := &replication.Config{
		Site: site, Logs: r.logs, Health: r.health, Peers: &r.peers, Now: now,
		Beat: tuning.Beat, FetchAfter: tuning.FetchAfter, Retry: tuning.Retry, MaxLag: tuning.Silence,
		FetchBytes: tuning.FetchBytes, TailBytes: tuning.TailBytes,
	}
	r.sender, r.fetcher = replication.NewSender(shared), replication.NewFetcher(shared)
}

// Step hands over a message from another site. The replica keeps data.
// The error is for a message that cannot be read, which is ignored.
func (r *Replica) Step(from Address, data []byte) error {
	m, err := decodeMessage(data)
	if err != nil || from.Site == r.config.Site || from.Site >= mesh.Sites {
		return fmt.Errorf("message from site %d: %w", from.Site, errors.Join(err, wire.ErrMalformed))
	}
	r.inputs = append(r.inputs, func() { m.deliver(r, from) })
	return nil
}

// Probed hands over another site's Status, which it read after a probe that was sent at sentAt.
// The caller probes each site several times a second.
func (r *Replica) Probed(site mesh.Site, status Status, sentAt mesh.Instant) {
	r.inputs = append(r.inputs, func() { r.probed(site, &status, sentAt) })
}

// Synced says that the Writes up to n are on disk.
func (r *Replica) Synced(n uint64) { r.inputs = append(r.inputs, func() { r.synced(n) }) }

// Finish hands over the result of a Job.
func (r *Replica) Finish(result Result) {
	r.inputs = append(r.inputs, func() {
		if r.fail(result.err); result.err == nil && result.then != nil {
			result.then()
		}
	})
}

// Submit hands over a request, which the replica keeps. Its Answer will carry tag.
func (r *Replica) Submit(request Request, tag any) {
	r.submitted = append(r.submitted, &call{request: request, tag: tag})
}

// MayFound says whether the node is sure that this shard has never existed (rule 10).
func (r *Replica) MayFound(may bool) { r.view.SetMayFound(may) }

// Ready processes the inputs and the time, and returns what is to be done.
func (r *Replica) Ready(clock Clock) *Ready {
	r.begin(clock)
	for i := 0; i < len(r.inputs) && r.out.Err == nil; i++ {
		r.inputs[i]()
	}
	clear(r.inputs)
	r.inputs = r.inputs[:0]

	tick := clock.Now >= r.tickAt
	if tick {
		r.tickAt = clock.Now.Add(r.config.Tuning.Tick)
	}
	if r.out.Err == nil {
		r.advance(tick)
	}
	if r.out.Err != nil {
		r.out = Ready{Err: r.out.Err}
	}
	return &r.out
}

func (r *Replica) begin(clock Clock) {
	if r.tickAt == 0 {
		r.clock = clock
		r.view.Start(clock.Wall)
	}
	clear(r.out.Messages)
	clear(r.out.Changes)
	clear(r.out.Answers)
	r.clock = clock
	r.health.SetTime(clock.Now)
	r.out = Ready{
		Err: r.out.Err, Wake: r.config.Tuning.IdleTick,
		Messages: r.out.Messages[:0], Changes: r.out.Changes[:0], Answers: r.out.Answers[:0],
	}
}

func (r *Replica) advance(tick bool) {
	r.health.Update(r.peers.Strangers())
	r.view.Observe()
	r.follow()
	r.succeed()
	r.changeView()
	r.commit()
	r.apply()
	r.freshen(tick)
	r.serve(tick)
	if tick {
		r.promiseHorizons()
		r.noteSeen()
		r.archive()
		r.backfill()
		r.evict()
		r.expirePayloads()
	}
	r.catchUp()
	r.pace(tick)
	r.persist()
	r.sendDrafts()
	r.replicate()
	r.install()
	r.checkpoint(tick)
	r.sender.Trim(r.state.stable())
	r.tidy()
	r.report()

	r.out.Status, r.out.FreshAt = Status{r.progress(), r.view.Shown()}, r.fresh.FreshAt()
	r.out.Swamped = r.swamped()
	if until, deferred := r.sender.Deferred(); deferred {
		r.out.Wake = min(r.out.Wake, until.Sub(r.clock.Now))
	}
	if r.busy() {
		r.out.Wake = min(r.out.Wake, r.config.Tuning.Tick)
	}
}

// busy reports whether a timer may soon have something to do.
func (r *Replica) busy() bool {
	return len(r.waiting)+len(r.logged) > 0 || r.fetcher.Lacking() || r.view.Busy() ||
		r.state.account.Busy() || !r.backfilled()
}

func (r *Replica) fail(err error) {
	if r.out.Err == nil {
		r.out.Err = err
	}
}

func damaged(what string, err error) error { return fmt.Errorf("%w: %s: %w", ErrDamaged, what, err) }

func (r *Replica) random() uint64 { return r.config.Rand.Uint64() | 1 }

// others is the two other sites.
func (r *Replica) others() mesh.Roster { return mesh.Everyone.Without(r.config.Site) }
