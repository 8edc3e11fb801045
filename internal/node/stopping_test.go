package node_test

import (
	"strings"
	"testing"
)

// A node that stops beside an absent site first retires it, which leaves time to be found ready again.
func TestStoppingNodeDoesNotBecomeReadyAgain(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	cluster.Nodes[2].Kill()
	must(t, cluster.Nodes[0].Stop())
	if said := cluster.Nodes[0].LogTail(1000); strings.Count(said, "msg=ready") != 1 {
		t.Errorf("it should have said once that it was ready:\n%s", said)
	}
}
