package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

const (
	// The documents promise that two sites retire a dead node at once, and a silent site after 15 s.
	// These times add what it takes to notice the loss, and to agree.
	nodeRetired = time.Second
	siteRetired = 18 * time.Second
	// A disk counts as hung after 5 s, and is tried once a second.
	stallNoticed = 6 * time.Second

	// A restarted node has the contract's 3 s. Beside a dead node it may first wait 3 s for that node's shards to move,
	// and 3 s more for their new replicas to start.
	readyBesideRetiredSite = 3 * time.Second
	readyBesideDeadNode    = 9 * time.Second

	// A site that the last storm left retired says that it is ready at once, but has the contract's 3 s to return.
	takenBack = 3 * time.Second
	// A loss outlasts the judge's grace after a restart, so that a stall can be seen.
	outlast = 9 * time.Second
)

// deadAndCrash kills a node for good, and then crashes a node at another site.
func (m *Maker) deadAndCrash() []*fault {
	sites := m.sites()
	// Sites of one size place their shards alike, so only nodes of the same rank are sure to share some.
	first, second := m.Cluster.Site(sites[0]), m.Cluster.Site(sites[1])
	rank := m.random.IntN(min(len(first), len(second)))
	dead, crashed := m.kill(first[rank:rank+1]), m.kill(second[rank:rank+1])
	return m.crashDuring(dead, crashed, nodeRetired, readyBesideDeadNode)
}

// outageAndCrash takes a site away, and then crashes a node at one of the other two.
func (m *Maker) outageAndCrash() []*fault {
	sites := m.sites()
	site := m.Cluster.Site(sites[0])
	outage := []*fault{m.kill(site), m.pause(site), m.isolate(sites[0])}[m.random.IntN(3)]
	return m.crashDuring(outage, m.kill(m.nodeOf(sites[1])), siteRetired, readyBesideRetiredSite)
}

// sealedRestart takes a site away, and soon kills or stops one or both of the others. Their seals are enough for them to go on.
func (m *Maker) sealedRestart() []*fault {
	sites := m.sites()
	site := m.Cluster.Site(sites[0])
	outage := []*fault{m.kill(site), m.pause(site), m.isolate(sites[0])}[m.random.IntN(3)]
	nodes := []lab.Group{m.Cluster.Site(sites[1]), m.Cluster.Except(site)}[m.random.IntN(2)]
	restart := []*fault{m.kill(nodes), m.stop(nodes)}[m.random.IntN(2)]
	restart.after, restart.lasts, restart.ReadyWithin = m.upTo(3*time.Second), m.upTo(500*time.Millisecond), readyBesideRetiredSite
	outage.lasts = restart.after + restart.lasts + restart.ReadyWithin + outlast
	outage.after, restart.after = takenBack, takenBack+restart.after
	return []*fault{outage, restart}
}

// stallAndCrash has one site's disks hang or stay all but full, and then crashes a node at one of the other two.
// The site goes on answering probes, and must be retired all the same. It must come back without a restart.
func (m *Maker) stallAndCrash(how string) []*fault {
	sites := m.sites()
	nodes := m.Cluster.Site(sites[0])
	setDisks := func(how string) (err error) {
		for _, n := range nodes {
			err = errors.Join(err, n.SetDisk(how))
		}
		return err
	}
	stall := m.onNodes("make "+how+" the disk of", nodes)
	stall.do = func(ctx context.Context, f *fault) error { return errors.Join(setDisks(how), f.wait(ctx)) }
	stall.undo, stall.restarts = func() error { return setDisks("") }, nil
	return m.crashDuring(stall, m.kill(m.nodeOf(sites[1])), stallNoticed+siteRetired, readyBesideRetiredSite)
}

// crashDuring times a crash within a loss. One crash in four comes before what was lost must have been retired:
// writes may then wait, and only safety is demanded. After the others, the node must be ready while the loss goes on.
func (m *Maker) crashDuring(loss, crash *fault, retired, ready time.Duration) []*fault {
	crash.lasts = m.upTo(500 * time.Millisecond)
	if m.random.IntN(4) == 0 {
		crash.after = m.upTo(retired)
	} else {
		crash.after, crash.ReadyWithin = retired+m.upTo(3*time.Second), ready
	}
	loss.lasts = crash.after + crash.lasts + ready + outlast
	return []*fault{loss, crash}
}

// twoClocks restarts two sites with their clocks ahead by the same time, and later with them right.
func (m *Maker) twoClocks() *fault {
	sites := m.sites()
	nodes := slices.Concat(m.Cluster.Site(sites[0]), m.Cluster.Site(sites[1]))
	// The shortest jump is to days that truly come a little later, and so are opened a second time.
	ahead := []time.Duration{3 * m.Period, 24 * time.Hour, 365 * 24 * time.Hour}[m.random.IntN(3)]
	f := m.onNodes(fmt.Sprintf("advance by %v the clocks of", ahead), nodes)
	f.Ahead, f.lasts = ahead, f.lasts+6*time.Second
	restartWith := func(offset time.Duration) error {
		for _, n := range nodes {
			n.ClockOffset = offset
		}
		return nodes.Restart()
	}
	f.do = func(ctx context.Context, f *fault) error {
		if err := restartWith(ahead); err != nil {
			return err
		}
		return f.wait(ctx)
	}
	f.undo = func() error { return restartWith(0) }
	return f
}

func (m *Maker) nodeOf(site string) lab.Group {
	nodes := m.Cluster.Site(site)
	return lab.Group{nodes[m.random.IntN(len(nodes))]}
}
