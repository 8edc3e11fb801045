package judge

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

func TestOnlyTheListedDoubleFaultExcusesARetiredSite(t *testing.T) {
	at := func(seconds float64) record.Time { return record.Time(seconds * float64(time.Second)) }
	fault := func(kind, site string, from, over float64) *record.Fault {
		return &record.Fault{Kind: kind, Sites: []string{site}, From: at(from), Exited: at(from + 1.4), Over: at(over)}
	}
	// Site n stops, v goes away before it has exited, and k is lost before v is back. Then v is asked at the given time.
	stop, away, lost := fault("stop", "n", 10, 14), fault("pause", "v", 10.2, 15), fault("pause", "k", 14.9, 25)
	for name, c := range map[string]struct {
		faults []*record.Fault
		at     float64
		bound  bool
	}{
		"retired, and another lost":         {[]*record.Fault{stop, away, lost}, 20, false},
		"until 3 s after that one is back":  {[]*record.Fault{stop, away, lost}, 27.9, false},
		"and no longer":                     {[]*record.Fault{stop, away, lost}, 28.1, true},
		"back while the stopped one is not": {[]*record.Fault{fault("stop", "n", 10, 30), away}, 20, false},
		"no other lost":                     {[]*record.Fault{stop, away}, 18.1, true},
		"a crash retires nobody":            {[]*record.Fault{fault("kill", "n", 10, 14), away, lost}, 20, true},
		"away only after the exit":          {[]*record.Fault{stop, fault("pause", "v", 11.5, 15), lost}, 20, true},
		"back before the stop":              {[]*record.Fault{stop, fault("pause", "v", 5, 9), lost}, 20, true},
		"taken back before the loss":        {[]*record.Fault{stop, away, fault("pause", "k", 16, 25)}, 20, true},
		"a slow disk is still heard":        {[]*record.Fault{stop, fault("slow-disk", "v", 10.2, 15), lost}, 20, true},
		"the other is only slow":            {[]*record.Fault{stop, away, fault("slow-disk", "k", 14.9, 25)}, 20, true},
	} {
		trial := &trial{faults: c.faults, retirements: retirements(c.faults)}
		if bound := trial.healthy("v", at(c.at), at(c.at)); bound != c.bound {
			t.Errorf("%s: promise 6 binds the site: %v", name, bound)
		}
	}
}
