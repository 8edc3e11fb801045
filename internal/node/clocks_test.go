package node_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestTheDayFollowsTwoClocksBack(t *testing.T) {
	t.Parallel()
	const limit, period = 10_000, 5 * 365 * 24 * time.Hour // so long that no midnight falls in the test
	config := sized(t, 1, 1, 1)
	config.Prepare = func(n *lab.Node) error {
		n.PoolLimit, n.PoolPeriod = limit, period
		return nil
	}
	cluster := labtest.Start(t, config)
	right := cluster.Nodes[2]
	c := connect(t, right)
	base, err := c.Create(within(t, patience), "deed")
	must(t, err)
	spend := func(tokens int64) (day string, err error) {
		ack, err := c.Edit(within(t, patience), "deed", client.Edit{Base: base, Tokens: tokens, Patches: []client.Patch{{Insert: "x"}}})
		return ack.Day, err
	}
	setTwoClocks := func(offset time.Duration, spent int64) {
		t.Helper()
		for _, n := range cluster.Nodes[:2] {
			n.ClockOffset = offset
			must(t, n.Restart())
			settle(t, n)
		}
		want := time.Now().Add(offset)
		for _, n := range cluster.Nodes {
			reader := connect(t, n)
			eventually(t, func() error {
				pool, err := reader.Pool(within(t, patience), "")
				day, _ := time.Parse(time.RFC3339, pool.Day)
				if err != nil || pool.Stale || want.Before(day) || want.Sub(day) > period || pool.Spent != spent {
					return fmt.Errorf("%v says %+v, %v; want the day of %v, with %d spent", n, pool, err, want, spent)
				}
				return nil
			})
		}
	}
	warnings := func() string {
		raw, err := connect(t, cluster.Nodes[0]).Status(within(t, patience))
		must(t, err)
		var status struct{ Clocks []string }
		must(t, json.Unmarshal(raw, &status))
		return strings.Join(status.Clocks, "\n")
	}

	trueDay, err := spend(3000)
	must(t, err)
	setTwoClocks(period, 0)
	_, err = spend(limit)
	must(t, err)
	named := "the clock of " + right.String() + " is 43800h0m0s behind"
	eventually(t, func() error { return complain(!strings.Contains(warnings(), named), "status names no clock") })
	said, err := exec.Command(labtest.Binary(t), "status", "--url", right.URL).CombinedOutput()
	if err != nil || !strings.Contains(string(said), "Warning: "+named) {
		t.Errorf("the status command names no clock: %v\n%s", err, said)
	}
	eventually(t, func() error { return complain(!strings.Contains(right.LogTail(200), named), "the log names no clock") })

	setTwoClocks(0, 3000)
	if _, err := spend(7001); client.Code(err) != "no_headroom" {
		t.Errorf("an edit for more than the day had left: %v", err)
	}
	if day, err := spend(7000); err != nil || day != trueDay {
		t.Errorf("an edit for all that the day had left was charged to %q, not %q: %v", day, trueDay, err)
	}
	eventually(t, func() error { return complain(warnings() != "", "status still names a clock") })
	eventually(t, func() error {
		return complain(!strings.Contains(right.LogTail(200), "has gone back"), "the log tells of no rewind")
	})

	for _, n := range cluster.Nodes {
		n.Kill()
	}
	for _, n := range cluster.Nodes {
		must(t, n.Start())
	}
	setTwoClocks(period, limit)
	if _, err := spend(1); client.Code(err) != "no_headroom" {
		t.Errorf("an edit on a day that was spent when it opened early: %v", err)
	}
}
