package service

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Promise 16. The jobs have no core for five seconds, as when a large contract is converted on a busy machine.
func TestBugEditsAreRefusedWhileAnUpgradeConvertsTheirDocument(t *testing.T) {
	known.Bug(t, "K35", "typing got .*being brought up to this release")
	r := newRig(t, 1<<30)
	r.insert("w:1", "30 days")
	v := r.state.Docs.Get("lease").Version()
	oldFormatting := text.Edit{Site: 1, Base: v, Seen: v, Key: 2, Pins: []text.Pin{{At: 1, Kind: 16}}}
	oldFormatting.ID = "remote:1"
	r.apply(1, &entry.Entry{Kind: entry.Edit, Doc: "lease", Edit: document.Edit{Edit: oldFormatting}})
	base := r.ask(&Read{Doc: "lease", Fresh: true}).Version

	r.writable = true
	r.Submit(&Edit{Doc: "lease", ID: "w:2", Base: base, Patches: []text.Patch{{Insert: "x"}}}, "typing")
	for end := r.clock.Add(5 * time.Second); r.clock < end; {
		r.cycle(!r.converting["lease"])
	}
	if err := r.answers["typing"].Err; err != nil {
		t.Errorf("typing got %v", err)
	}
}
