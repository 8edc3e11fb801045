//go:build long

package api

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// In this build a decision takes two seconds to reach the log, as a large one does on narrow links.
func TestNoDecisionChangesTheTextAfterItsAskerIsShutOut(t *testing.T) {
	const begins = "func (s *Service) logDecision(r *unloggedDecision) (done bool) {"
	slow := labtest.PlantAll(t, labtest.Change{File: "core/service/decide.go", From: begins,
		To: begins + "if r.call.arrived == 0 { r.call.arrived = s.now() }; if s.now().Sub(r.call.arrived) < 2*time.Second { return false }"})
	f := startPlainFirm(t, lab.Config{Binary: slow(t), Delays: &lab.Delays{}})
	asker, n := f.Nodes[2], f.Nodes[1]
	for name, shutOut := range map[string]func(){"ann": func() { f.revoke(n, "ann") }, "bob": func() { f.raiseWall(n, "bob", "bob") }} {
		leaver, path := f.as(name, auth.Editor, "*"), "POST /v1/docs/"+name
		suggestion := fmt.Sprintf(`{"id":"%s:1","base":%q,"mode":"suggest","old":"500","new":"900"}`, name, f.write(n, name, "The rent is 500."))
		f.definitely(asker, leaver, path+"/replace", suggestion, 202)
		go f.once(asker, leaver, path+"/suggestions/"+name+":1/accept", "")
		time.Sleep(500 * time.Millisecond)
		shutOut()
		then := f.freshText(n, name)
		time.Sleep(2 * time.Second)
		if now := f.freshText(n, name); now != then {
			t.Errorf("the text was %q once %s was shut out, and is now %q", then, name, now)
		}
	}
}

func TestASlowSiteKeepsNoRevocationFromBeingConfirmed(t *testing.T) {
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	for _, delay := range []time.Duration{900 * time.Millisecond, 2 * time.Second} { // In two steps, so that it is never silent.
		f.Slow(f.Nodes[:2], f.Nodes[2:], delay)
		time.Sleep(4 * time.Second)
	}
	time.Sleep(6 * time.Second) // By then its answers come steadily again, and it counts as up.
	f.revoke(f.Nodes[0], "thief")
}
