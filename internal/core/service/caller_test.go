package service

import (
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
)

type caller struct {
	gone   bool
	told   []Awaited
	stages []Stage
}

func (c *caller) Gone() bool             { return c.gone }
func (c *caller) Reached(stage Stage)    { c.stages = append(c.stages, stage) }
func (c *caller) Awaits(awaited Awaited) { c.told = append(c.told, awaited) }

func TestACallerIsToldWhileItsEditWaitsForItsDocument(t *testing.T) {
	r, c := newRig(t, 1<<30), new(caller)
	base := r.insert("alice:1", "a").Version
	toldAfter := func(runJobs bool, want ...Awaited) {
		t.Helper()
		if r.cycle(runJobs); !slices.Equal(c.told, want) {
			t.Fatalf("it has been told %v, not %v", c.told, want)
		}
	}
	r.applyRemote("b")
	r.cycle(false) // A job has the text.
	r.Submit(&Edit{Doc: "lease", ID: "alice:2", Base: base, Patches: []text.Patch{{Insert: "c"}}}, c)
	toldAfter(false, Document)
	r.applyRemote("d")
	toldAfter(true, Document, Loop)            // It is logged, and another job takes the text.
	toldAfter(false, Document, Loop, Document) // It is committed, and waits to be merged.
	if want := []Stage{AwaitingDocument, Logged, Committed}; !slices.Equal(slices.Compact(c.stages), want) {
		t.Errorf("it has reached %v, not %v", c.stages, want)
	}
}

func TestAnEditWhoseCallerHasGoneIsNotLogged(t *testing.T) {
	for _, gone := range []bool{false, true} {
		r := newRig(t, 1<<30)
		base := r.insert("alice:1", "a").Version
		r.Submit(&Edit{Doc: "lease", ID: "alice:2", Base: base, Patches: []text.Patch{{Insert: "b"}}}, &caller{gone: gone})
		r.Serve(true)
		if logged := len(r.Logged()) > 0; logged == gone {
			t.Errorf("gone is %v, and logged %v", gone, logged)
		}
	}
}
