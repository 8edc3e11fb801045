//go:build long

package upgrade

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Release 0.3.0 lacks the two calls by which a wall waits for what was under way. Here one node of a group does.
func TestAWallIsConfirmedInAGroupWhoseOtherNodeLacksTheCalls(t *testing.T) {
	t.Parallel()
	lacking := labtest.PlantAll(t,
		labtest.Change{File: "ops/admin/table.go", From: "node.Declare(201,", To: "node.Declare(254,"},
		labtest.Change{File: "ops/admin/table.go", From: "node.Declare(202,", To: "node.Declare(255,"},
	)(t)
	r := newRig(t, lab.Config{Sizes: [3]int{2, 1, 1}, Prepare: func(n *lab.Node) error {
		if n.Name == "v2" {
			n.Binary = lacking
		}
		return nil
	}})
	admin, agent := caller{r, r.Nodes[0], r.Admin}, caller{r, r.Nodes[1], r.Credential("agent-k1", auth.Agent)}

	// With so many documents and no pause, some shard of that node has an undecided edit at almost any moment.
	for i := range 32 {
		path := fmt.Sprint("/v1/docs/guarded-", i)
		base := admin.ask("PUT "+path, "", status(201)).Version
		r.working.Go(func() {
			for round := 1; !r.stopping.Load() && r.breach() == nil; round++ {
				edit := fmt.Sprintf(`{"id": %q, "base": %q, "tokens": 1, "mode": "if_unchanged", %s}`,
					agent.id("", round), base, inserting("w"))
				base = agent.ask("POST "+path+"/edits", edit, status(200)).Version
			}
		})
	}
	for i := range 20 {
		raise(admin, fmt.Sprint("w", i))
	}
	if r.stop(); r.breach() != nil {
		t.Error(r.breach())
	}
}

// A wall takes several round trips, and the node may have answered the first and be gone for the next.
func TestAWallIsConfirmedThoughAnotherNodeStopsHalfwayThroughIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, lab.Config{Delays: new(lab.Triangle(40*time.Millisecond, 40*time.Millisecond, 40*time.Millisecond))})
	first, stopping := r.Nodes[0], r.Nodes[2]
	for job := range 8 { // They begin at different moments, so that one is at each step.
		time.Sleep(50 * time.Millisecond)
		r.keepDoing(fmt.Sprint("walling ", job, " at ", first.Name), func(i int) {
			raise(caller{r, first, r.Admin}, fmt.Sprint("w", job, "-", i))
		})
	}
	r.progress(r.Nodes)
	err := stopping.Stop()
	r.expect(err == nil, "stopping %s: %v", stopping, err)
	r.progress(r.Nodes)
	if r.stop(); r.breach() != nil {
		t.Error(r.breach())
	}
}

func raise(admin caller, id string) {
	wall := admin.ask("PUT /v1/admin/walls/"+id, `{"docs": ["guarded-*"], "names": ["outsider"]}`, status(200))
	admin.expect(wall.Confirmed, "a wall gets %v", wall.Reply)
}
