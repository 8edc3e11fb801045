package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Run is one seed: faults under load, then a heal and a check of progress, then the audit.
func Run(seed uint64, trace io.Writer) (Coverage, error) {
	return NewWorld(seed, drawSetup(seed), trace).runSeed(seed)
}

// RunWithErasures is Run with clients that also erase documents, and place legal holds. In odd seeds every edit is a large one.
func RunWithErasures(seed uint64, trace io.Writer) (ErasingCoverage, error) {
	setup := drawSetup(seed%2*payloadSeeds + seed)
	setup.Erases, setup.AllShards = true, false
	w := NewWorld(seed, setup, trace)
	_, err := w.runSeed(seed)
	return w.Erased, err
}

// play runs the phases of a seed, until one fails.
func (w *World) play(seed uint64, phases ...func()) (err error) {
	defer func() {
		if p := recover(); p != nil {
			w.failf("panic: %v\n%s", p, debug.Stack())
		}
		if w.failure != nil {
			err = fmt.Errorf("seed %d: %w", seed, w.failure)
		}
	}()
	for _, phase := range phases {
		if w.failure == nil {
			phase()
		}
	}
	return nil
}

func (w *World) runSeed(seed uint64) (Coverage, error) {
	err := w.play(seed, func() { w.runPhases(seed) })
	return w.Coverage, err
}

func (w *World) runPhases(seed uint64) {
	calm := seed%8 == 0
	w.reserves, w.dearest = w.chance(0.5), 1+w.allotted()/20%50
	if calm || w.chance(0.4) {
		w.conflicts = pick(w, 0.01, 0.1)
	}
	if w.setup.AllShards {
		w.dearest = w.setup.Limit / 4
	}
	twoClocksJump := seed >= clockSeeds || w.setup.Calls && seed%7 == 0
	if twoClocksJump {
		for at := time.Second; at < 12*time.Second; at += time.Second + w.upTo(3*time.Second) {
			w.after(at, w.skewTwoClocks)
		}
	}
	w.chaos(12*time.Second, calm)
	if twoClocksJump && w.failure == nil {
		w.putClocksRight()
	}
	phases := []func(){w.heal, w.loseOne, w.heal}
	if w.setup.Seals && !calm {
		phases = append(phases, w.crashBesideAMissingSite, w.heal)
	}
	if w.setup.Erases {
		phases = append(phases, w.eraseAlone, w.heal, w.auditErasures)
	}
	if w.setup.Settings {
		phases = append(phases, w.auditSettings, w.heal)
	}
	if w.setup.Follows {
		phases = append(phases, w.auditFollowers)
	}
	if w.setup.Returns {
		phases = append(phases, w.auditLists)
	}
	if w.setup.Caps {
		phases = append(phases, func() { w.expectToSpendCap(mesh.Everyone) }, w.heal)
	}
	if w.setup.Upgrades {
		phases = append(phases, w.auditFormats)
	}
	for _, phase := range append(phases, func() { w.audit(false) }) {
		if w.failure == nil {
			phase()
		}
	}
	for _, p := range w.processes {
		for _, h := range p.hosted {
			w.Snapshots += int(h.Condition().SnapshotsInstalled)
		}
	}
}

// allShardsEvery says which seeds run all 64 shards, so that the whole pool can be emptied. Each costs as much as 50 others.
const allShardsEvery = 199

// payloadSeeds is the first of the seeds in which edits count as large, so that their patches go ahead of them.
const payloadSeeds = 1_000_000_000_000

// clockSeeds is the first of the seeds in which two sites' clocks jump together, forwards and back.
const clockSeeds = 9 * payloadSeeds

// drySeeds is the first of the seeds, up to payloadSeeds, in which the pool is all but dry and clients lean on holds.
const drySeeds = payloadSeeds / 2

// exitSeeds is the first of the seeds, up to drySeeds, in which processes are reported to have ended.
const exitSeeds = drySeeds / 2

// slowTextSeeds is the first of the seeds, up to exitSeeds, in which loading or merging a text can take seconds, as it does for a large one.
const slowTextSeeds = exitSeeds / 2

// drawSetup shrinks every size and window, so that a run of seconds meets what takes a real cluster hours.
func drawSetup(seed uint64) Setup {
	if seed >= returnSeeds {
		return drawReturns(seed)
	}
	if listsRecords(seed) {
		return drawListing(seed)
	}
	w := &World{rand: rand.New(rand.NewPCG(seed, 1))}
	t := replica.Standard
	t.DropAfter, t.RetireAfter = pick(w, 1300*time.Millisecond, 3*time.Second), pick(w, 2*time.Second, time.Minute)
	t.IdleAfter = pick(w, 400*time.Millisecond, time.Minute)
	t.WindowTime, t.WindowEdits, t.CandidateEdits = pick(w, 300*time.Millisecond, 3*time.Second), pick[uint64](w, 1, 20), 2
	t.TailBytes, t.FetchBytes, t.CheckpointBytes = pick(w, 16, 400, 1<<20), pick(w, 200, 1<<20), pick(w, 500, 4000, 1<<20)
	t.ArchiveRecords, t.MinReplay, t.ApplyBatch = pick(w, 4, 32, 4096), pick(w, 20*time.Microsecond, 500*time.Microsecond), pick(w, 2, 256)
	if seed >= payloadSeeds {
		t.PayloadBytes = pick(w, 1, 18) // every edit, or those of two characters
	}
	a := docIn[pool.LimitShard]
	setup := Setup{
		Docs:   pick(w, []string{a}, []string{a}, []string{a, a + "~b"}, []string{a, docIn[1]}),
		Limit:  mesh.Shards * pick[int64](w, 30, 300, 1e9),
		Period: pick(w, 3*time.Second, 24*time.Hour),
		Tuning: t,
		Seals:  hasSeals(seed),
		Exits:  exitSeeds <= seed && seed < drySeeds,

		Calls:     callSeeds <= seed && seed < callSeeds+1e9,
		Hostile:   hostileSeeds <= seed && seed < callSeeds+1e9,
		SharedIDs: sharedIDSeeds <= seed && seed < callSeeds+1e9,
		SlowTexts: slowTextSeeds <= seed && seed < exitSeeds,
	}
	if drySeeds <= seed && seed < payloadSeeds {
		setup.Dry, setup.Limit, setup.Period = true, 40*mesh.Shards, 24*time.Hour
		setup.Tuning.WindowTime = 10 * time.Second
	} else if seed%allShardsEvery == 0 {
		setup.AllShards, setup.Limit, setup.Docs = true, 10*mesh.Shards, docIn[:3]
	}
	// These come last, so that a seed keeps the settings that it had before they were drawn.
	setup.Tuning.InlineTime, setup.Tuning.ChunkBytes = pick(w, 0, 20*time.Microsecond, t.InlineTime), pick(w, 100, t.ChunkBytes)
	setup.QuickJobs = pick(w, time.Millisecond, 100*time.Millisecond)
	if shelves(seed) {
		w.drawShelving(&setup)
	}
	return setup
}

// found waits for the three sites to form a view, and creates the first document.
func (w *World) found() {
	w.converge(10 * time.Second)
	w.call(w.sites[0].process, w.setup.Docs[0], &pendingRequest{request: &replica.Create{Doc: w.setup.Docs[0]}})
	w.converge(10 * time.Second)
}

// chaos runs clients, and a few kinds of fault: runs that each leave some kinds out reach further than runs of all.
func (w *World) chaos(d time.Duration, calm bool) {
	w.chaosEnds = w.now + d
	var every func(time.Duration, func())
	every = func(gap time.Duration, do func()) {
		w.afterInChaos(w.upTo(2*gap), func() {
			do()
			every(gap, do)
		})
	}
	every(pick(w, 15*time.Millisecond, 60*time.Millisecond), w.act)
	if w.setup.Erases {
		every(20*time.Millisecond, w.actOnMatter)
		every(200*time.Millisecond, w.checkCleanedDisks)
	}
	if w.setup.Follows {
		every(40*time.Millisecond, w.changeFollowed)
		every(40*time.Millisecond, w.follow)
	}
	if w.setup.Settings {
		every(100*time.Millisecond, w.actOnSetting)
	}
	chosen := slices.DeleteFunc(slices.Clone(faults), func(func(*World)) bool { return w.chance(0.5) })
	if w.setup.Exits {
		chosen = append(chosen, exitFaults...)
	}
	if w.setup.Seals {
		chosen = append(chosen, sealFaults...)
	}
	if w.setup.Listings {
		chosen = append(chosen, (*World).wipe, (*World).wipe)
	}
	if w.setup.Returns {
		chosen = append(chosen, (*World).crash, (*World).isolate)
	}
	if calm {
		chosen = pick(w, nil, []func(*World){(*World).move}) // a planned move loses no site
	}
	if len(chosen) > 0 {
		w.run(w.upTo(2 * time.Second))
		every(pick(w, 300*time.Millisecond, time.Second, 2*time.Second), func() { pick(w, chosen...)(w) })
	}
	w.run(w.chaosEnds - w.now)
}

func (w *World) afterInChaos(d time.Duration, do func()) {
	if w.now+d < w.chaosEnds {
		w.after(d, do)
	}
}

// heal lets the faults run out. Then every site must catch up and acknowledge.
func (w *World) heal() {
	for _, s := range w.sites {
		for _, extra := range []*process{s.zombie, s.learner} {
			if extra != nil {
				extra.kill()
			}
		}
	}
	w.runUntil(time.Minute, w.healthy)
	w.tracef("healed")
	w.expectContact()
	w.converge(30 * time.Second)
	w.expectProgress(mesh.Everyone)
	w.run(w.setup.Tuning.Patience) // requests that still wait may yet be applied
	w.converge(10 * time.Second)
}

// expectContact gives a heal one probe's round trip to be noticed. Sites with the same logs have converged even sooner.
func (w *World) expectContact() {
	alone := func(s *site) bool { return s.process != nil && s.process.hosted[0].status.Hears == 0 }
	if !w.runUntil(probeEvery+2*standardDelay[0][2], func() bool { return !slices.ContainsFunc(w.sites[:], alone) }) {
		w.failf("slow: a site hears nobody, a probe's round trip after the heal:%s", w.describe())
	}
}

func (w *World) healthy() bool {
	return w.network == network{} && !slices.ContainsFunc(w.sites[:], func(s *site) bool {
		return s.process == nil || s.process.paused || s.skew != 0 || s.syncTime > time.Millisecond
	})
}

// loseOne checks that any two sites carry on by themselves, with the third's tokens, and that it is soon back.
func (w *World) loseOne() {
	lost := w.sites[w.anySite()]
	others := mesh.Everyone.Without(lost.id)
	if w.setup.Reviews {
		w.proposeEverywhere()
	}
	w.tracef("%s is lost", siteName(lost.id))
	w.block(mesh.SiteSetOf(lost.id), others, 1)
	w.block(others, mesh.SiteSetOf(lost.id), 1)
	w.run(w.upTo(2 * time.Second))
	w.expectProgress(others)
	if w.setup.Caps && w.failure == nil && w.chance(0.5) {
		w.expectToSpendCap(others)
	}
	if w.chance(0.5) {
		w.expectToSpendAll(w.sites[pick(w, slices.Collect(others.All())...)].process)
	}

	if w.chance(0.5) {
		if w.stop(lost.id); w.chance(0.5) {
			w.spoil(lost)
		}
	}
	w.cuts = network{}.cuts
	w.revive(lost.id)
	w.expectBack(lost.process)
}

// expectBack holds a site to the contract's 3 s, unless this run has shrunk its fetches to a few entries each.
func (w *World) expectBack(p *process) {
	limit, committed := 3*time.Second, w.committed
	if w.setup.Tuning.FetchBytes < 1<<20 {
		limit = 30 * time.Second
	}
	behind := func(h *hosted) bool {
		return !h.status.Active || !h.Condition().Serving || !h.Condition().Applied.Includes(committed[h.shard])
	}
	if !w.runUntil(limit, func() bool { return !slices.ContainsFunc(p.hosted, behind) }) {
		w.failf("slow: %s is not back within %v:%s", p.name(), limit, w.describe())
	}
}

func (w *World) expectProgress(sites mesh.SiteSet) {
	for _, doc := range w.setup.Docs {
		if w.setup.Reviews && w.failure == nil {
			w.expectDecisions(sites, doc)
		}
	}
	for s := range sites.All() {
		for _, doc := range w.setup.Docs {
			if w.failure != nil {
				return
			}
			p := w.sites[s].process
			err := w.call(p, doc, &pendingRequest{request: &replica.Create{Doc: doc}}).Err
			read := w.call(p, doc, &pendingRequest{request: &replica.Read{Doc: doc, Fresh: true}})
			if err = cmp.Or(err, read.Err); err == nil {
				err = w.call(p, doc, w.composeOn(w.docs[doc].texts[read.Version], doc, w.newID(), 0).pending()).Err
			}
			if err != nil {
				w.failf("stuck: %s does not acknowledge: %v%s", siteName(s), err, w.describe())
			}
		}
		if w.setup.Settings {
			w.expectSettingsDecided(w.sites[s].process)
		}
	}
}

func (w *World) describe() string {
	var b strings.Builder
	for _, s := range w.sites {
		if s.process == nil {
			fmt.Fprintf(&b, "\n%s is down", siteName(s.id))
			continue
		}
		for _, h := range s.process.hosted {
			fmt.Fprintf(&b, "\n%s shard %d: %+v\n\t%+v", siteName(s.id), h.shard, h.status.Progress, h.Condition())
		}
	}
	return b.String()
}
