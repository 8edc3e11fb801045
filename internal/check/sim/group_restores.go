package sim

import (
	"io"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// restoring is node groups on a small pool, whose shards go back to different moments.
// That loses edits by design, so only the pool is judged.
type restoring struct {
	*groups
	bases  map[string]string
	copies map[*machine]diskCopy
}

const shortDay = 20 * time.Second

type diskCopy struct {
	disk  *disk
	table placement.Table
}

// RunGroupRestore copies the nodes' disks while the pool runs dry, and puts the copies back, perhaps on a later day.
// In odd seeds only one site's are left, and the operator overrides. Agents spend all that they can, and no day may pass its limit.
func RunGroupRestore(seed uint64, trace io.Writer) error {
	r := &restoring{groups: newGroups(seed, trace), bases: map[string]string{}, copies: map[*machine]diskCopy{}}
	r.setup.Limit, r.setup.Period, r.carriesAsks = 1000*mesh.Shards, pick(r.World, shortDay, 24*time.Hour), true
	r.losesEdits = true
	return r.play(seed, func() { r.awaitRest(30 * time.Second) }, r.create, r.copyAsThePoolRunsDry, func() { r.restore(seed%2 == 1) }, r.auditPool)
}

// insist sends a request until it succeeds.
func (r *restoring) insist(doc string, request replica.Request) (answer replica.Answer) {
	r.await(10*time.Second, func() bool {
		r.chooseEntries()
		answer = r.call(r.sites[0].process, doc, &pendingRequest{request: request, apart: true})
		return answer.Err == nil
	})
	if answer.Err != nil {
		r.failf("stuck: %T of %s: %v", request, doc, answer.Err)
	}
	return answer
}

func (r *restoring) create() {
	for _, doc := range r.setup.Docs {
		r.bases[doc] = r.insist(doc, &replica.Create{Doc: doc}).Version
	}
}

func (r *restoring) edit(doc string, tokens int64) *replica.Edit {
	return &replica.Edit{Doc: doc, ID: r.newID(), Base: r.bases[doc], Tokens: tokens, Patches: []text.Patch{{Insert: "x"}}}
}

// copyAsThePoolRunsDry copies some disks while model calls hold half of the pool, and the others once those were refused and it is all but spent.
func (r *restoring) copyAsThePoolRunsDry() {
	r.run(shortDay - r.now%shortDay + time.Second)
	docs := r.setup.Docs
	for _, doc := range docs {
		call := pool.Request{Kind: pool.Owe, Hold: "call", Tokens: r.setup.Limit / 2 / int64(len(docs)), TTL: 10 * time.Second}
		r.insist(doc, &replica.PoolRequest{Request: call})
	}
	r.run(time.Second)
	busy := pick(r.World, docs...)
	for _, m := range r.machines {
		if m.node.host(mesh.ShardOf(busy)) == nil {
			r.copies[m] = diskCopy{m.disk.Clone(), m.table}
		}
	}
	for _, doc := range docs {
		r.insist(doc, &replica.PoolRequest{Request: pool.Request{Kind: pool.ReportUsage, Hold: "call", TTL: time.Second}})
	}
	r.insist(busy, r.edit(busy, r.setup.Limit*95/100))
	r.run(time.Second)
}

func (r *restoring) restore(override bool) {
	for _, m := range r.machines {
		r.stop(m)
		if old, copied := r.copies[m]; copied {
			m.disk, m.table = old.disk, old.table
		}
		if override && m.site != 0 {
			m.disk, m.table = newDisk(), placement.Table{}
		}
	}
	r.committed, r.newest = [mesh.Shards]mesh.Vector{}, [mesh.Shards]view.Ballot{}
	r.run(r.upTo(30 * time.Second))
	for _, m := range r.machines {
		if !override || m.site != lostSite {
			r.after(r.upTo(time.Second), func() { r.start(m) })
		}
	}
	for end := r.now + 20*time.Second; r.now < end; r.run(50 * time.Millisecond) {
		r.chooseEntries()
		doc := pick(r.World, r.setup.Docs...)
		r.submit(r.sites[r.anySite()].process, doc, &pendingRequest{request: r.edit(doc, r.setup.Limit/200), apart: true, then: func(replica.Answer) {}})
		if override && r.chance(0.05) {
			r.override()
		}
	}
}

// lostSite is the one that does not come back after an override.
const lostSite mesh.Site = 2

func (r *restoring) override() {
	for _, m := range r.at(0) {
		if m.node == nil {
			continue
		}
		for shard := range placement.All.Each() {
			if h := m.node.replicas.Current(shard); h != nil {
				h.Do(func(r *replica.Replica) { r.Override(lostSite) })
			}
		}
	}
}

// auditPool also wants the doubt to have ended: every debt is paid, and what is left of today can be spent.
func (r *restoring) auditPool() {
	r.run(r.setup.Tuning.Patience)
	var left int64
	for _, day := range r.dates() {
		var t pool.Totals
		for _, doc := range r.setup.Docs {
			t.Add(r.insist(doc, &replica.Totals{Day: day}).Totals)
		}
		r.tracef("day %d: %+v", day, t)
		if left = t.Limit - t.Spent - t.Held; left < 0 {
			r.failf("overspent: day %d has %d spent and %d held, of %d", day, t.Spent, t.Held, t.Limit)
		}
		if t.Owed > 0 {
			r.failf("stuck: day %d still has debts of %d", day, t.Owed)
		}
	}
	if doc := r.setup.Docs[0]; left > 0 {
		r.insist(doc, r.edit(doc, left))
	}
}
