package judge

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

func TestTwoVersionsShareANameOnlyIfASiteWasLostAndBothAreKept(t *testing.T) {
	const converged = time.Minute
	read := func(at record.Time, version string, rivals ...record.Text) *record.Read {
		return &record.Read{Call: record.Call{Sent: at, Status: 200}, At: version, Rivals: rivals}
	}
	a, b := record.Text{Version: "a"}, record.Text{Version: "b"}
	for name, c := range map[string]struct {
		fault string
		reads []*record.Read
		sound bool
	}{
		"both kept":           {"kill", []*record.Read{read(0, "b"), read(converged, "a", b)}, true},
		"one gone":            {"kill", []*record.Read{read(converged, "a")}, false},
		"neither":             {"kill", []*record.Read{read(0, "c")}, false},
		"sites that disagree": {"kill", []*record.Read{read(converged, "a", b), read(converged, "b", a)}, false},
		"no site lost":        {"drain", []*record.Read{read(converged, "a", b)}, false},
	} {
		trial := &trial{
			headers: []*record.Header{{Local: true, Nodes: []record.Node{{}}}}, closing: &record.Closing{Agreed: converged},
			faults: []*record.Fault{{Kind: c.fault, To: time.Second, Over: time.Second}},
		}
		ok := record.Call{Status: 200}
		trial.checkName([]*record.Naming{{Call: ok, Version: "a", Rival: true}, {Call: ok, Version: "b", Rival: true}}, c.reads)
		if sound := trial.byRule[lostName] == nil; sound != c.sound {
			t.Errorf("%s: taken for sound: %v", name, sound)
		}
	}
}
