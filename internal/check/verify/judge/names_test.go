package judge

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

func TestTwoVersionsNeverShareANameThoughASiteWasLost(t *testing.T) {
	const converged = time.Minute
	read := func(at record.Time, version string, rivals ...record.Text) *record.Read {
		return &record.Read{Call: record.Call{Sent: at, Status: 200}, At: version, Rivals: rivals}
	}
	b := record.Text{Version: "b"}
	for name, c := range map[string]struct {
		forA, forB int
		reads      []*record.Read
		sound      bool
	}{
		"one wins":            {200, 409, []*record.Read{read(0, "a"), read(converged, "a")}, true},
		"both kept":           {200, 503, []*record.Read{read(converged, "a", b)}, false},
		"one gone":            {200, 200, []*record.Read{read(converged, "a")}, false},
		"neither":             {200, 503, []*record.Read{read(0, "c")}, false},
		"sites that disagree": {503, 503, []*record.Read{read(0, "b"), read(converged, "a")}, false},
	} {
		trial := &trial{
			headers: []*record.Header{{Local: true, Nodes: []record.Node{{}}}}, closing: &record.Closing{Agreed: converged},
			faults: []*record.Fault{{Kind: "kill", To: time.Second, Over: time.Second}},
		}
		trial.checkName([]*record.Naming{
			{Call: record.Call{Status: c.forA}, Version: "a", Rival: true}, {Call: record.Call{Status: c.forB}, Version: "b", Rival: true},
		}, c.reads)
		if sound := trial.byRule[lostName] == nil; sound != c.sound {
			t.Errorf("%s: taken for sound: %v", name, sound)
		}
	}
}
