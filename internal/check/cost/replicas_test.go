//go:build !race

package cost

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The counts are for all three sites together, each of which has a watcher. They include checkpoints, history and probes.
func TestAnEditCostsThreeReplicasWhatIsRecorded(t *testing.T) {
	guard(t, "replicas", 15*perSecond, func(l *load, contract string) subject {
		c := newCluster(t, wire.BaseFormat)
		c.write(contract)
		c.apply(l.next(10 * perSecond))
		return c.apply
	})
}

const (
	doc   = "contract"
	tick  = time.Millisecond
	limit = 1 << 40
)

// A cluster is one shard's replicas on virtual time, with no faults. The simulator's own checks would drown their counts.
type cluster struct {
	t        *testing.T
	ticks    int
	sites    [mesh.Sites]*site
	due      [256][]func() // by tick, as a ring that is longer than any delay
	answered int
	work     counts
}

type site struct {
	*replica.Replica
	id       mesh.Site
	disk     *kvtest.Disk
	board    *pool.Board
	gate     *pool.Gate
	bounds   *precedence.Node
	boundAt  mesh.Instant
	status   replica.Status
	wakeAt   mesh.Instant
	versions []string // that it has answered with
}

func newCluster(t *testing.T, format wire.Format) *cluster {
	c, shard := &cluster{t: t, work: counts{}}, mesh.ShardOf(doc)
	for id := range mesh.Everyone.All() {
		s := &site{id: id, disk: kvtest.NewDisk(), board: pool.NewBoard(id, limit), gate: pool.NewGate(id, 24*time.Hour)}
		s.board.ExpectOnly([]mesh.Shard{shard})
		s.bounds = precedence.NewNode(id, 1, 0)
		shared := replica.NewShared(document.NewResources(1<<30, func() time.Duration { return 0 }), s.bounds, replica.Capacity{})
		shared.Format.TurnOn(format)
		var err error
		s.Replica, err = replica.Open(replica.Config{Site: id, Shard: shard, Disk: s.disk, Board: s.board, Shared: shared, Limit: limit,
			Rand: rand.NewPCG(uint64(id), 0), Tuning: replica.Standard})
		must(t, err)
		s.MayFound(true)
		s.Watch(func(string) bool { return true }, func() bool { return true })
		c.sites[id] = s
	}
	c.wait(5 * time.Second)
	return c
}

func (c *cluster) write(contract string) {
	first := c.sites[0]
	first.Submit(&replica.Create{Doc: doc}, nil)
	c.wait(time.Second)
	first.Submit(&replica.Edit{Doc: doc, ID: "first:1", Base: first.versions[0], Patches: []text.Patch{{Insert: contract}}}, nil)
	c.wait(3 * time.Second)
	written := before(first.versions, 0)
	for _, s := range c.sites {
		s.versions = append(make([]string, 0, 30*perSecond), written)
	}
}

func (c *cluster) apply(edits []edit) counts {
	return c.atPeak(len(edits), func(i int) {
		e := edits[i]
		s := c.sites[e.site]
		s.Submit(&replica.Edit{Doc: doc, ID: e.id, Author: e.author, Tokens: e.tokens, Base: before(s.versions, e.age/mesh.Sites), Patches: []text.Patch{e.patch}}, nil)
		s.wakeAt = 0
	})
}

// read gives a version, or the newest. The caller must release its text.
func (c *cluster) read(s *site, version string) (answer replica.Answer) {
	s.Submit(&replica.Read{Doc: doc, At: version}, &answer)
	s.wakeAt = 0
	for due := c.now().Add(10 * time.Second); answer.Reading == nil; c.wait(tick) {
		if c.now() > due {
			c.t.Fatal("a read got no answer")
		}
	}
	return answer
}

// atPeak submits so many edits at Peak's pace, and waits for their answers.
func (c *cluster) atPeak(edits int, submit func(i int)) counts {
	const perTick = perSecond / int(time.Second/tick)
	c.answered, c.work = 0, counts{"entries": -float64(c.sites[0].Condition().Applied.Sum())}
	for i := range edits {
		if submit(i); (i+1)%perTick == 0 {
			c.wait(tick)
		}
	}
	c.wait(time.Second)
	if c.answered != edits {
		c.t.Fatalf("%d of %d edits were answered", c.answered, edits)
	}
	c.work["entries"] += float64(c.sites[0].Condition().Applied.Sum())
	return c.work
}

func (c *cluster) now() mesh.Instant { return mesh.Instant(time.Duration(c.ticks) * tick) }

func (c *cluster) wall() time.Time {
	return time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC).Add(time.Duration(c.now()))
}

// after hands a site an input.
func (c *cluster) after(delay time.Duration, to *site, input func()) {
	c.schedule(delay, func() { input(); to.wakeAt = 0 })
}

func (c *cluster) schedule(delay time.Duration, do func()) {
	at := (c.ticks + int(delay/tick)) % len(c.due)
	c.due[at] = append(c.due[at], do)
}

func (c *cluster) wait(d time.Duration) {
	for range d / tick {
		c.ticks++
		due := &c.due[c.ticks%len(c.due)]
		for _, input := range *due {
			input()
		}
		*due = (*due)[:0]
		for _, s := range c.sites {
			if c.ticks%100 == 0 {
				c.probe(s)
			}
			if s.wakeAt <= c.now() {
				c.step(s)
			}
			if s.boundAt <= c.now() {
				c.bound(s)
			}
		}
	}
}

func (c *cluster) step(s *site) {
	s.gate.Opened(s.board.Day())
	ready := s.Ready(replica.ReadClock(s.gate, c.now(), c.wall()))
	must(c.t, ready.Err)
	s.status, s.wakeAt = ready.Status, c.now().Add(ready.Wake)
	c.work["steps"]++
	c.sync(s, ready.Write)
	for _, m := range ready.Messages {
		c.work["messages"]++
		c.work["bytes sent"] += float64(len(m.Data))
		to := c.sites[m.To.Site]
		c.after(lab.Standard[s.id][to.id], to, func() { must(c.t, to.Step(replica.Address{Site: s.id}, m.Data)) })
	}
	for _, job := range ready.Jobs {
		c.work["jobs"]++
		c.after(tick, s, func() { s.Finish(job.Run()) })
	}
	for _, ask := range ready.Asks {
		if to := c.sites[ask.To.Site]; ask.To.Shard == mesh.ShardOf(doc) {
			c.after(max(tick, lab.Standard[s.id][to.id]), to, func() { to.Asked(ask) })
		}
	}
	for _, answer := range ready.Answers {
		if answer.Err != nil {
			c.t.Fatal(answer.Err)
		}
		if read, isRead := answer.Tag.(*replica.Answer); isRead {
			*read = answer
			continue
		}
		c.answered, s.versions = c.answered+1, append(s.versions, answer.Version)
	}
	if ready.Probe {
		c.probe(s)
	}
}

func (c *cluster) bound(s *site) {
	name := func(site mesh.Site, _ mesh.Shard) string { return "ABC"[site : site+1] }
	notices, wait := s.bounds.Due(c.now(), name)
	s.boundAt = c.now().Add(wait)
	for _, e := range notices {
		c.work["messages"]++
		c.work["bytes sent"] += float64(len(e.Data))
		to := c.sites[e.Site]
		c.schedule(lab.Standard[s.id][to.id], func() {
			if to.bounds.Hear(c.now(), precedence.Envelope{Site: s.id, Node: name(s.id, 0), Data: e.Data}) != nil {
				to.wakeAt = 0
			}
		})
	}
}

func (c *cluster) sync(s *site, write replica.Write) {
	if len(write.Batch) == 0 {
		return
	}
	c.work["syncs"]++
	for _, op := range write.Batch {
		c.work["bytes synced"] += float64(len(op.Key) + len(op.Value))
	}
	// The disk in memory copies a whole row for each append, which a real one does not.
	c.work.add(allocated(func() { must(c.t, s.disk.Commit(write.Batch)) }), -1)
	c.after(tick, s, func() { s.Synced(write.N) })
}

func (c *cluster) probe(s *site) {
	sentAt := c.now()
	for id := range mesh.Everyone.Without(s.id).All() {
		other, delay := c.sites[id], lab.Standard[s.id][id]
		c.after(delay, other, func() {
			wall, reports, status := c.wall(), other.board.Reports(), other.status
			c.after(delay, s, func() {
				s.gate.Heard(sentAt, c.now(), id, wall)
				for _, report := range reports {
					s.board.Merge(report)
				}
				s.Probed(id, &status, sentAt)
			})
		})
	}
}
