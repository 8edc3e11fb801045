package storm

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// planner returns a Maker for a cluster that never runs. It can plan faults, but not make them.
func planner(nodes int, kinds ...string) *Maker {
	cluster := &lab.Cluster{}
	for rank := range nodes {
		for _, site := range lab.Sites {
			cluster.Nodes = append(cluster.Nodes, &lab.Node{Site: site, Name: fmt.Sprint(site[:1], rank+1)})
		}
	}
	return &Maker{Cluster: cluster, Period: 10 * time.Second, Longest: 7 * time.Second, Duration: 6 * time.Minute, Kinds: kinds}
}

// schedule spells out a round's first 50 storms, drawing from the seed in the order that Run does.
func schedule(m *Maker, seed uint64, round int) string {
	var text strings.Builder
	m.random = rand.New(rand.NewPCG(seed, uint64(round)))
	for storm := range 50 {
		faults := m.draw()
		if storm == 0 && m.opensWithAbsence(round) {
			faults = m.absence()
		}
		fmt.Fprintln(&text, "pause", m.upTo(m.Longest))
		for _, f := range faults {
			fmt.Fprintln(&text, f.Kind, f.What, f.after, f.lasts, f.Sites, f.Silent, f.Link, f.Isolated)
		}
	}
	return text.String()
}

// The file was written by this code at version 0.1. Never write it again: findings are reproduced by their seeds.
func TestSeedsKeepTheSchedulesOfVersion01(t *testing.T) {
	var got strings.Builder
	for _, kinds := range [][]string{nil, {"usual", "drain", "handover"}, {"kill", "clock", "amnesia"}} {
		for nodes := 1; nodes <= 3; nodes++ {
			for _, disks := range []bool{false, true} {
				m, hash := planner(nodes, kinds...), sha256.New()
				m.DiskFaults = disks
				m.Cluster.Authority = &auth.Authority{}
				for seed := range uint64(20) {
					for round := 1; round <= 3; round++ {
						fmt.Fprint(hash, schedule(m, seed+1, round))
					}
				}
				fmt.Fprintf(&got, "faults=%v nodes=%d disks=%v %x\n", kinds, nodes, disks, hash.Sum(nil))
			}
		}
	}
	want, err := os.ReadFile("testdata/schedules-0.1.txt")
	if err != nil {
		t.Fatal(err)
	}
	if got.String() != string(want) {
		t.Errorf("the schedules are now:\n%s", got.String())
	}
}

func TestExtendedDrawsTheNewKindsAndTheUsualOnes(t *testing.T) {
	m := planner(2, "extended")
	m.Cluster.Authority = &auth.Authority{}
	drawn := schedule(m, 1, 1) + schedule(m, 2, 1) + schedule(m, 3, 1)
	for _, kind := range []string{"dead-and-crash", "outage-and-crash", "two-clocks", "attack", "holds", "kill", "isolate"} {
		if !strings.Contains(drawn, "\n"+kind+" ") {
			t.Errorf("150 storms have no %s", kind)
		}
	}
}

func TestAResetIsDrawnAsASiteReturns(t *testing.T) {
	m := planner(1, "reset-return")
	m.random = rand.New(rand.NewPCG(1, 1))
	storm := m.draw()
	if len(storm) != 2 || storm[1].after != storm[0].lasts || storm[1].Sites[0] != storm[0].Sites[0] || storm[0].ReadyWithin == 0 {
		t.Errorf("the storms are:\n%s", schedule(m, 1, 1))
	}
}
