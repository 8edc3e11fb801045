package main

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAPriceHoldsAtOnceThoughThisComputersClockIsFast(test *testing.T) {
	test.Parallel()
	cluster := labtest.StartWithClient(test, lab.Config{Delays: &lab.Delays{}, Flags: []string{"--clock-offset=-1h"}})
	t := terminal{T: test, dir: test.TempDir()}.at(cluster.Nodes[0])
	for _, amount := range []string{"1", "3"} {
		t.says("", "price", "m", "--input", amount, "--output", amount)
	}
	c, err := client.New(client.Config{URLs: cluster.Nodes.URLs()})
	t.check(err)
	defer c.Close()
	set, _, err := c.Prices(t.Context(), "m")
	if t.check(err); len(set.Prices) != 2 || set.Prices[1].From.After(time.Now().Add(-time.Hour)) {
		t.Errorf("by the nodes' clocks the second of %+v does not hold yet", set.Prices)
	}
}
