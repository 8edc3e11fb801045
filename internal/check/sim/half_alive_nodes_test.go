package sim

import (
	"io"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/placement"
)

// nodeAilments each last until the chaos ends. The node's shards must have working hosts elsewhere within the limit.
var nodeAilments = []struct {
	name  string
	begin func(*groups, *machine)
	limit time.Duration
}{
	{"killed", (*groups).kill, 2500 * time.Millisecond},
	{"crash loop", func(g *groups, m *machine) { g.crashLoop(m, 0, 300*time.Millisecond) }, 8 * time.Second},
	{"slow crash loop", func(g *groups, m *machine) { g.crashLoop(m, 3*time.Second, time.Second) }, 12 * time.Second},
	{"limping", func(g *groups, m *machine) { g.limp(m.node.process, m.node.resumeInOrder) }, 8 * time.Second},
}

// kill ends a process on a machine that keeps running, so its neighbours can tell.
func (g *groups) kill(m *machine) {
	m.node.links.reset()
	g.stop(m)
}

// crashLoop lets each life last until the other sites have heard it, and for some more time.
func (g *groups) crashLoop(m *machine, more, longestPause time.Duration) {
	g.stop(m)
	g.afterInChaos(g.upTo(longestPause), func() {
		g.start(m)
		g.afterInChaos(600*time.Millisecond+more, func() { g.crashLoop(m, more, longestPause) })
	})
}

// worksWithout reports whether a machine's neighbours host all the shards, and serve them.
func (g *groups) worksWithout(ailing *machine) bool {
	var served placement.Set
	for _, m := range g.at(ailing.site) {
		if m == ailing {
			continue
		}
		for shard := range m.node.directory.Layout().Mine.Each() {
			if r := m.node.replicas.Current(shard); r != nil && r.Condition().Serving {
				served = served.With(shard)
			}
		}
	}
	return served == placement.All
}

// expectTakeover checks that an ailing node loses its shards in time, and gets none back while it ails.
func (g *groups) expectTakeover(begin func(*groups, *machine), limit time.Duration) {
	m, began := g.anyMachine(), g.now
	g.tracef("%v begins to ail", m)
	g.chaosEnds = g.now + limit + 8*time.Second
	begin(g, m)
	g.run(limit)
	if g.await(g.chaosEnds-g.now, func() bool { return !g.worksWithout(m) }) {
		g.failf("kept: the neighbours of %v do not serve all shards, %v after it began to ail", m, g.now-began)
	}
	if m.node == nil {
		g.start(m)
	}
}

func TestHalfAliveNodeLosesItsShards(t *testing.T) {
	for _, ailment := range nodeAilments {
		t.Run(ailment.name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, (*groupSeeds+3)/4, func(seed uint64, trace io.Writer) error {
				g := newGroups(seed, trace)
				g.setup.Seals = seed%2 == 1
				return g.play(seed, g.settle, func() { g.expectTakeover(ailment.begin, ailment.limit) }, g.settle, g.auditGroups)
			})
		})
	}
}

// replaceAlive starts a process on an empty disk under a node's name, and leaves the old one running with its connections.
func (g *groups) replaceAlive() {
	m := g.anyMachine()
	g.tracef("%v is replaced, and lives on", m)
	m.disk, m.table = newDisk(), placement.Table{}
	g.start(m)
	if !g.await(3*time.Second, m.node.replicas.Ready) {
		g.failf("starved: the replacement of %v is not ready", m)
	}
}

func TestHalfAlivePredecessorDoesNotHoldUpItsReplacement(t *testing.T) {
	t.Parallel()
	eachSeed(t, (*groupSeeds+3)/4, func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		return g.play(seed, g.settle, g.replaceAlive, g.settle, g.auditGroups)
	})
}
