package service

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestOnlyTheEntriesOfALapsedCallerAreWaitedFor(t *testing.T) {
	for _, lapses := range []bool{false, true} {
		r, hasLapsed := newRig(t, 1<<30), false
		edit := &Edit{Doc: "lease", ID: "ann:1", Base: r.insert("bob:1", "Rent").Version, Patches: []text.Patch{{Insert: "No "}}}
		r.Submit(&Guarded{Request: edit, Lapsed: func() bool { return hasLapsed }}, "edit")
		for len(r.appended) == 0 {
			r.cycle(true)
		}
		hasLapsed = lapses
		if waits := new(Lapsed).try(r.Service, new(call)) != nil; waits != lapses {
			t.Errorf("the right has lapsed: %v, and the entry is waited for: %v", lapses, waits)
		}
		if a := r.ask(&Lapsed{}); a.Err != nil {
			t.Error("once the entry is applied:", a.Err)
		}
	}
}
