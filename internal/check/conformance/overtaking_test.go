package conformance

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// The agent's site is near both others, so its request reaches the deciding site long before the person's edit does.
func TestIfUnchangedWaitsForAnAcknowledgedChangeThatItOvertakes(t *testing.T) {
	delays := lab.Triangle(150*time.Millisecond, 10*time.Millisecond, 10*time.Millisecond)
	c, _, _ := start(t, lab.Config{Delays: &delays})
	for range 3 {
		person := plainDoc(t, c.Nodes[0], "net 30")
		agent := &remoteDoc{t, c.Nodes[2], person.path}
		base := agent.version()
		person.post("ann", "/edits", object{"base": base, "patches": []object{{"at": 4, "delete": 1, "insert": "9"}}}, "200")
		agent.post("bot", "/replace", object{"base": base, "mode": "if_unchanged", "old": "30", "new": "60"}, "202")
	}
}
