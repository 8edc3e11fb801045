package service

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/setting"
)

// fence makes the rig the decider, and names a setting's present version.
func (r *rig) fence(doc string, kind setting.Kind, key string) Fence {
	r.writable = true
	return Fence{IfMatch: []string{r.etag(doc, kind)}, Key: key}
}

func (r *rig) erase(doc string) Answer {
	defer func(was bool) { r.writable = was }(r.writable)
	return r.ask(&Erase{Doc: doc, Fence: r.fence(doc, setting.LegalHold, "")})
}

func (r *rig) holdChange(held bool, key string) *Set {
	return &Set{Doc: "lease", Kind: setting.LegalHold, Value: setting.Flag(held), Fence: r.fence("lease", setting.LegalHold, key)}
}

func TestAnErasureWaitsForALegalHoldThatItsSiteHasLogged(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "a")
	r.Submit(r.holdChange(true, "k"), "hold")
	if got := codeOf(r.erase("lease")); got != "changed" || r.state.Docs.Erased("lease") {
		t.Errorf("the erasure gets %s", got)
	}
}

func TestARetriedTitleGetsItsFirstAnswerAndUndoesNothing(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "a")
	titling := func(title, key string) *Set {
		return &Set{Doc: "lease", Kind: setting.Title, Value: setting.Value{Text: title}, Fence: r.fence("lease", setting.Title, key)}
	}
	draft := titling("Draft", "one")
	first := r.ask(draft)
	r.insert("w:2", "b")
	final := r.ask(titling("Final", "two"))
	if again := r.ask(draft); first.Err != nil || again.ETag != first.ETag || again.Version != first.Version {
		t.Errorf("the answers are %+v and %+v", first, again)
	}
	if got := codeOf(r.ask(titling("Other", "one"))); got != "id_reused" {
		t.Errorf("another title under the first key gets %s", got)
	}
	if now := r.ask(&Get{Doc: "lease", Kind: setting.Title}); now.Value.Text != "Final" || now.ETag != final.ETag || final.ETag == first.ETag {
		t.Errorf("the title is %+v", now)
	}
}

func TestARefusedErasureStaysRefusedAndLeavesItsKeyFree(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "a")
	r.ask(r.holdChange(true, "hold"))
	refused := &Erase{Doc: "lease", Fence: r.fence("lease", setting.LegalHold, "erase")}
	first := codeOf(r.ask(refused))
	r.ask(r.holdChange(false, "lift"))
	if again := codeOf(r.ask(refused)); first != "legal_hold" || again != first {
		t.Errorf("the erasure gets %s, and after the lift %s", first, again)
	}
	if a := r.ask(&Erase{Doc: "lease", Fence: r.fence("lease", setting.LegalHold, "erase")}); a.Err != nil {
		t.Errorf("an erasure that names the lift gets %v", a.Err)
	}
}

func TestAHoldOfFormat11StaysInForceUntilItIsLifted(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "a")
	r.apply(1, &entry.Entry{Kind: entry.PlaceLegalHold, Doc: "lease"})
	if a := r.ask(&Get{Doc: "lease", Kind: setting.LegalHold}); !a.Value.On() || a.ETag == "" || codeOf(r.erase("lease")) != "legal_hold" {
		t.Errorf("the hold is %+v", a)
	}
	if r.ask(r.holdChange(false, "lift")); r.erase("lease").Err != nil {
		t.Error("the lift did not end it")
	}
}
