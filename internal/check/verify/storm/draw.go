package storm

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

type kind struct {
	weight int
	groups bool // It needs several nodes a site.
	disks  bool // It needs Maker.DiskFaults.
	named  bool // It is drawn only if asked for, so that older seeds keep their faults.
	extra  bool // It is drawn only if asked for, by name or as "extended".
	alone  bool // It is a whole storm, since the judge demands more of it than of a mix.
	secure bool // It needs credentials.
	plan   func(*Maker) []*fault
}

func one(plan func(*Maker) *fault) func(*Maker) []*fault {
	return func(m *Maker) []*fault { return []*fault{plan(m)} }
}

var kinds = map[string]kind{
	"kill":         {weight: 6, plan: one(func(m *Maker) *fault { return m.kill(m.victims()) })},
	"stop":         {weight: 3, plan: one(func(m *Maker) *fault { return m.stop(m.victims()) })},
	"pause":        {weight: 5, plan: one(func(m *Maker) *fault { return m.pause(m.victims()) })},
	"kill-all":     {weight: 1, plan: one(func(m *Maker) *fault { return m.kill(m.Cluster.Nodes) })},
	"stop-all":     {weight: 1, plan: one(func(m *Maker) *fault { return m.stop(m.Cluster.Nodes) })},
	"isolate":      {weight: 6, plan: one(func(m *Maker) *fault { return m.isolate(m.sites()[0]) })},
	"cut":          {weight: 3, plan: one((*Maker).cutLink)},
	"one-way":      {weight: 3, plan: one((*Maker).cutOneWay)},
	"flap":         {weight: 2, plan: one((*Maker).flap)},
	"all-apart":    {weight: 1, plan: one((*Maker).allApart)},
	"slow-link":    {weight: 2, plan: one((*Maker).slowLink)},
	"split-site":   {weight: 4, groups: true, plan: one((*Maker).splitSite)},
	"isolate-node": {weight: 3, groups: true, plan: one((*Maker).isolateNode)},
	"empty-disk":   {weight: 3, plan: one(func(m *Maker) *fault { return m.emptyDisk(m.victims()) })},
	"old-disk":     {weight: 3, plan: one(func(m *Maker) *fault { return m.oldDisk(m.victims()) })},
	"corrupt":      {weight: 1, plan: one((*Maker).corrupt)},
	"slow-disk":    {weight: 3, disks: true, plan: one((*Maker).slowDisk)},
	"full-disk":    {weight: 2, disks: true, plan: one(func(m *Maker) *fault { return m.brokenDisk("full") })},
	"failing-disk": {weight: 1, disks: true, plan: one(func(m *Maker) *fault { return m.brokenDisk("failing") })},
	"drain":        {weight: 12, groups: true, named: true, plan: one(func(m *Maker) *fault { return m.drain(m.node()) })},
	"handover":     {weight: 12, groups: true, named: true, plan: (*Maker).handover},
	"hung-disk":    {weight: 3, disks: true, named: true, alone: true, plan: func(m *Maker) []*fault { return m.stallAndCrash("hung") }},
	"short-disk":   {weight: 3, disks: true, named: true, alone: true, plan: func(m *Maker) []*fault { return m.stallAndCrash("short") }},
	"reset-return": {weight: 6, named: true, alone: true, plan: (*Maker).resetReturn},
	"rot":          {weight: 6, named: true, plan: one((*Maker).rot)},
	"amnesia":      {weight: 2, plan: (*Maker).amnesia},
	"usual":        {}, // Stands for all that are drawn when none is named.
	"absence":      {}, // Never drawn: see opensWithAbsence.
	"clock":        {weight: 3, plan: one((*Maker).clock)},

	"extended":         {}, // Stands for the usual kinds and those below.
	"dead-and-crash":   {weight: 8, extra: true, alone: true, groups: true, plan: (*Maker).deadAndCrash},
	"outage-and-crash": {weight: 5, extra: true, alone: true, plan: (*Maker).outageAndCrash},
	"sealed-restart":   {weight: 5, named: true, alone: true, plan: (*Maker).sealedRestart},
	"two-clocks":       {weight: 5, extra: true, alone: true, plan: one((*Maker).twoClocks)},
	"attack":           {weight: 4, extra: true, secure: true, plan: one((*Maker).attack)},
	"holds":            {weight: 6, extra: true, plan: one((*Maker).holds)},
}

// Kinds lists the kinds of fault.
func Kinds() []string { return slices.Sorted(maps.Keys(kinds)) }

// draw plans a storm.
func (m *Maker) draw() (faults []*fault) {
	var bag []string
	for _, name := range Kinds() {
		if m.possible(kinds[name]) && m.wanted(name) {
			bag = append(bag, slices.Repeat([]string{name}, kinds[name].weight)...)
		}
	}
	var claimed []string
	for tries, want := 0, 1+m.random.IntN(4); tries < 10 && len(faults) < want && len(bag) > 0; tries++ {
		name := bag[m.random.IntN(len(bag))]
		planned, after := kinds[name].plan(m), time.Duration(0)
		var claims []string
		for _, f := range planned {
			claims = append(claims, f.claims...)
		}
		if conflict(claimed, claims) || kinds[name].alone && len(faults) > 0 {
			continue
		}
		if len(faults) > 0 {
			// It begins during an earlier fault, or just as the cluster recovers from it.
			earlier := faults[m.random.IntN(len(faults))]
			after = earlier.after + m.upTo(earlier.lasts+time.Second)
		}
		for _, f := range planned {
			f.Kind, f.after = cmp.Or(f.Kind, name), f.after+after
		}
		faults, claimed = append(faults, planned...), append(claimed, claims...)
		if kinds[name].alone {
			break
		}
	}
	return faults
}

func (m *Maker) possible(k kind) bool {
	return (!k.groups || m.grouped()) && (!k.disks || m.DiskFaults) && (!k.secure || m.Cluster.Authority != nil)
}

func (m *Maker) wanted(name string) bool {
	switch k := kinds[name]; {
	case slices.Contains(m.Kinds, name):
		return true
	case k.extra:
		return slices.Contains(m.Kinds, "extended")
	default:
		return m.usual() && !k.named
	}
}

const (
	badDisk    = "a bad disk"
	wrongClock = "a wrong clock"
	aDrain     = "a drain"
	// A shard that moves starts on an empty disk, so a fault that may move one must not share a storm with a bad disk.
	mayMove = "shards may move"
)

func conflict(claimed, claims []string) bool {
	for _, claim := range claims {
		if claim != mayMove && slices.Contains(claimed, claim) ||
			claim == mayMove && slices.Contains(claimed, badDisk) || claim == badDisk && slices.Contains(claimed, mayMove) {
			return true
		}
	}
	return false
}

// amnesia makes a site forget what only it and one other know, while that other cannot be reached.
func (m *Maker) amnesia() []*fault {
	sites := m.sites()
	behind, knows, forgets := m.isolate(sites[0]), m.pause(m.Cluster.Site(sites[1])), m.emptyDisk(m.Cluster.Site(sites[2]))
	if m.random.IntN(2) == 0 {
		knows = m.kill(m.Cluster.Site(sites[1]))
	}
	behind.lasts = time.Second + m.upTo(m.Longest)
	knows.after, knows.lasts = behind.lasts-100*time.Millisecond, 2*time.Second+m.upTo(m.Longest)
	forgets.after, forgets.lasts = knows.after, 200*time.Millisecond
	if m.random.IntN(2) == 0 {
		forgets = m.oldDisk(m.Cluster.Site(sites[2]))
		forgets.lasts = knows.after
	}
	return []*fault{behind, knows, forgets}
}

// opensWithAbsence gives one long round in ten, or every round if asked, to a single absence:
// past the 15 seconds of retirement and the two minutes of a version.
func (m *Maker) opensWithAbsence(round int) bool {
	return slices.Contains(m.Kinds, "absence") || m.usual() && round%10 == 3 && m.Duration >= 3*time.Minute
}

// absence takes one site away for nine tenths of the round.
func (m *Maker) absence() []*fault {
	site := m.sites()[0]
	f := []*fault{m.isolate(site), m.kill(m.Cluster.Site(site)), m.emptyDisk(m.Cluster.Site(site))}[m.random.IntN(3)]
	f.Kind, f.lasts = "absence", m.Duration/10*9
	return []*fault{f}
}

func (m *Maker) usual() bool {
	return len(m.Kinds) == 0 || slices.Contains(m.Kinds, "usual") || slices.Contains(m.Kinds, "extended")
}

func (m *Maker) grouped() bool { return len(m.Cluster.Nodes) > len(lab.Sites) }

func (m *Maker) upTo(d time.Duration) time.Duration { return time.Duration(m.random.Int64N(int64(d))) }

// span draws how long a fault lasts. A third are shorter than any timeout is likely to be.
func (m *Maker) span() time.Duration {
	if m.random.IntN(3) == 0 {
		return m.upTo(time.Second)
	}
	return m.upTo(m.Longest)
}

// sites returns the three sites in a random order.
func (m *Maker) sites() []string {
	sites := slices.Clone(lab.Sites)
	m.random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return sites
}

func (m *Maker) node() lab.Group {
	return lab.Group{m.Cluster.Nodes[m.random.IntN(len(m.Cluster.Nodes))]}
}

// victims draws one node or, less often, a whole site.
func (m *Maker) victims() lab.Group {
	if m.random.IntN(4) == 0 {
		return m.Cluster.Site(m.sites()[0])
	}
	return m.node()
}
