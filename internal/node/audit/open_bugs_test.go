package audit

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugACollectorMissesARecordThatWasStillOnTheLink(t *testing.T) {
	known.Bug(t, "OPS-2", "the collector has 1 of 2 records")
	run(t, func(n *network) {
		collected, after := 0, ""
		collect := func() {
			lines, err := n.logs["a"].Lines(after, 10)
			if err != nil {
				n.Fatal(err)
			}
			for _, line := range lines {
				collected, after = collected+1, line.Next
			}
		}
		n.wantEverywhere(0)
		n.act("b", 1)
		time.Sleep(10 * time.Millisecond) // The link takes 40 ms.
		n.act("a", 1)
		collect()
		n.wantEverywhere(2)
		collect()
		if collected != 2 {
			n.Errorf("the collector has %d of 2 records", collected)
		}
	})
}
