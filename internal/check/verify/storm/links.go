package storm

import (
	"context"
	"fmt"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

func (m *Maker) how() (lab.Cut, string) {
	i := m.random.IntN(3)
	return []lab.Cut{lab.Reset, lab.Silent, lab.Blackhole}[i], []string{"reset", "silent", "black hole"}[i]
}

// onLinks begins the plan of a fault between two groups, which ends with their links healed.
func (m *Maker) onLinks(a, b lab.Group, format string, args ...any) *fault {
	f := &fault{lasts: m.span(), undo: func() error { m.Cluster.HealBetween(a, b); return nil }}
	f.What = fmt.Sprintf(format, args...)
	for _, x := range a {
		for _, y := range b {
			f.claims = append(f.claims, min(x.Name, y.Name)+"-"+max(x.Name, y.Name))
		}
	}
	return f
}

// cut plans a cut between two groups.
func (m *Maker) cut(a, b lab.Group, what string) *fault {
	how, name := m.how()
	f := m.onLinks(a, b, "%s (%s)", what, name)
	f.do = func(ctx context.Context, f *fault) error {
		m.Cluster.Cut(a, b, how)
		f.Held = m.Now()
		return f.wait(ctx)
	}
	return f
}

func (m *Maker) isolate(site string) *fault {
	nodes := m.Cluster.Site(site)
	f := m.cut(nodes, m.Cluster.Except(nodes), "isolate "+site)
	f.Sites, f.Isolated = []string{site}, []string{site}
	return f
}

func (m *Maker) cutLink() *fault {
	sites := m.sites()
	f := m.cut(m.Cluster.Site(sites[0]), m.Cluster.Site(sites[1]), "cut "+sites[0]+" from "+sites[1])
	f.Link = true
	return f
}

func (m *Maker) allApart() *fault {
	how, name := m.how()
	f := m.onLinks(m.Cluster.Nodes, m.Cluster.Nodes, "cut all sites apart (%s)", name)
	f.Sites, f.Isolated = lab.Sites, lab.Sites
	f.do = func(ctx context.Context, f *fault) error {
		for _, site := range lab.Sites {
			m.Cluster.Isolate(m.Cluster.Site(site), how)
		}
		f.Held = m.Now()
		return f.wait(ctx)
	}
	return f
}

// cutOneWay makes a site mute or deaf, towards one other site or both.
func (m *Maker) cutOneWay() *fault {
	sites := m.sites()
	from, to, link := m.Cluster.Site(sites[0]), m.Cluster.Site(sites[1]), m.random.IntN(2) == 0
	fromName, toName := sites[0], sites[1]
	if !link {
		to, toName = m.Cluster.Except(from), "the others"
	}
	if m.random.IntN(2) == 0 {
		from, to, fromName, toName = to, from, toName, fromName
	}
	how, name := m.how()
	f := m.onLinks(from, to, "cut one way, from %s to %s (%s)", fromName, toName, name)
	if f.Link = link; !link {
		f.Sites = sites[:1]
	}
	f.do = func(ctx context.Context, f *fault) error { m.Cluster.CutOneWay(from, to, how); return f.wait(ctx) }
	return f
}

// flap cuts a site off and lets it back, over and over.
func (m *Maker) flap() *fault {
	site, beat := m.sites()[0], 50*time.Millisecond+m.upTo(time.Second)
	nodes := m.Cluster.Site(site)
	how, name := m.how()
	f := m.onLinks(nodes, m.Cluster.Except(nodes), "flap %s every %v (%s)", site, beat.Round(time.Millisecond), name)
	f.Sites, f.lasts = []string{site}, f.lasts+2*time.Second
	f.do = func(ctx context.Context, f *fault) error {
		ctx, cancel := context.WithTimeout(ctx, f.lasts)
		defer cancel()
		for ctx.Err() == nil {
			m.Cluster.Isolate(nodes, how)
			sleep(ctx, beat)
			m.Cluster.HealBetween(nodes, m.Cluster.Except(nodes))
			sleep(ctx, beat)
		}
		return nil
	}
	return f
}

// resetReturn takes a site away for long enough that it has much to copy, and resets its connections as it catches up.
func (m *Maker) resetReturn() []*fault {
	site := m.sites()[0]
	nodes := m.Cluster.Site(site)
	away := []*fault{m.kill(nodes), m.emptyDisk(nodes)}[m.random.IntN(2)]
	away.lasts = m.Longest + m.upTo(m.Longest)
	reset := m.onLinks(nodes, m.Cluster.Except(nodes), "reset the connections of %s as it catches up", site)
	reset.Sites, reset.lasts = []string{site}, 20*time.Millisecond
	delay := m.upTo(2 * time.Second)
	reset.after, reset.cue = away.lasts, func(ctx context.Context) { awaitStart(ctx, nodes[0]); sleep(ctx, delay) }
	reset.do = func(ctx context.Context, f *fault) error {
		m.Cluster.Isolate(nodes, lab.Reset)
		return f.wait(ctx)
	}
	away.ReadyWithin = delay + reset.lasts + readyAfterReset
	return []*fault{away, reset}
}

// readyAfterReset is the contract's time for a start, counted from the heal.
const readyAfterReset = 3 * time.Second

// awaitStart returns when a node runs, or after 10 s.
func awaitStart(ctx context.Context, n *lab.Node) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for n.State() != lab.Running && sleep(ctx, 10*time.Millisecond) {
	}
}

func (m *Maker) slowLink() *fault {
	site, extra := m.sites()[0], m.upTo(1500*time.Millisecond)
	nodes := m.Cluster.Site(site)
	f := m.onLinks(nodes, m.Cluster.Except(nodes), "slow the links of %s by %v", site, extra.Round(time.Millisecond))
	f.Sites = []string{site}
	f.do = func(ctx context.Context, f *fault) error {
		m.Cluster.Slow(nodes, m.Cluster.Except(nodes), extra)
		return f.wait(ctx)
	}
	return f
}

// splitSite parts a site in two. Both halves still reach the other sites, and each may think the other dead.
func (m *Maker) splitSite() *fault {
	site := m.sites()[0]
	nodes := m.Cluster.Site(site)
	half := 1 + m.random.IntN(len(nodes)-1)
	f := m.cut(nodes[:half], nodes[half:], fmt.Sprintf("split %s after its first %d", site, half))
	f.Sites, f.claims = []string{site}, append(f.claims, mayMove)
	return f
}

func (m *Maker) isolateNode() *fault {
	nodes := m.node()
	f := m.cut(nodes, m.Cluster.Except(nodes), "isolate "+nodes[0].Name)
	f.Sites, f.claims = []string{nodes[0].Site}, append(f.claims, mayMove)
	return f
}
