package sim

import (
	"flag"
	"fmt"
	"io"
	"testing"
	"time"
	"quillmesh.dev/quillmesh/internal/mesh"
)
var xcost = flag.Duration("xcost", 0, "")
var xpause = flag.Duration("xpause", 0, "")
var xrun = flag.Duration("xrun", 100*time.Millisecond, "")
var xdry = flag.Bool("xdry", false, "")
func (g *groups) moves() (n uint64) {
	for _, m := range g.machines[:1] {
		for _, cs := range m.node.directory.Layout().Table.Claims { for _, c := range cs { n += c.Generation % 1000 } }
	}
	return
}
func TestExplore(t *testing.T) {
	eachSeed(t, *groupSeeds, func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		if *xdry { g.setup.Limit = mesh.Shards * 30000; g.oracle.init(g.setup); g.carriesAsks = true }
		return g.play(seed, g.settle, func() {
			g.chaosEnds = g.now + 80*time.Second
			for _, m := range g.machines {
				n := m.node
				n.stepCost = *xcost
				var again func()
				again = func() {
					n.paused = true
					d := g.upTo(*xpause)
					g.after(d, n.resumeInOrder)
					g.afterInChaos(d+g.upTo(2**xrun), again)
				}
				if *xpause > 0 { again() }
			}
			out := ""
			for i := range 8 {
				v, r, mv, tl, a := g.Views, g.Retirements, g.moves(), g.timelines, g.Acks
				if i == 0 { g.pauseNode() }
				for range 100 {
					if i < 3 { g.chooseEntries(); g.act() }
					g.run(100*time.Millisecond)
				}
				out += fmt.Sprintf(" | v%d r%d m%d t%d a%d", g.Views-v, g.Retirements-r, int64(g.moves()-mv), g.timelines-tl, g.Acks-a)
			}
			u := g.unsettled()
			fmt.Println(seed, out, u[:min(len(u),50)])
			for _, m := range g.machines { m.node.stepCost = 0 }
		}, g.settle, g.auditGroups)
	})
}
