package node_test

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// BenchmarkIdle measures what a node costs when nobody edits. An operation is one second.
func BenchmarkIdle(b *testing.B) {
	for _, size := range []int{1, 4, 8} {
		b.Run(fmt.Sprint(size, "-a-site"), func(b *testing.B) {
			cluster := labtest.Start(b, lab.Config{Nodes: size})
			time.Sleep(20 * time.Second) // until the bulk connections of the start have closed
			used := func() (cpu time.Duration, resident, sent int64) {
				for _, n := range cluster.Nodes {
					usage, err := n.Usage()
					if err != nil {
						b.Fatal(err)
					}
					cpu, resident = cpu+usage.CPU, resident+usage.Resident
				}
				return cpu, resident, cluster.Carried(cluster.Nodes, cluster.Nodes)
			}
			cpuBefore, _, sentBefore := used()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			cpu, resident, sent := used()
			nodes := float64(len(cluster.Nodes))
			b.ReportMetric((cpu-cpuBefore).Seconds()/b.Elapsed().Seconds()/nodes, "cores/node")
			b.ReportMetric(float64(sent-sentBefore)/1e3/b.Elapsed().Seconds()/nodes, "kB/s/node")
			b.ReportMetric(float64(resident)/1e6/nodes, "MB/node")
		})
	}
}
