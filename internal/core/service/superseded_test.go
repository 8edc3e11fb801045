package service

import (
	"cmp"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// newSuperseded has a text in memory, and then takes a snapshot whose image of it has so many chunks. It returns the earlier version.
func newSuperseded(t *testing.T, chunks int) (r *rig, earlier string) {
	r = newRig(t, 1<<30)
	r.config.Retry = time.Second
	r.insert("w:1", "days")
	earlier = r.ask(&Read{Doc: "lease"}).Version
	old, later := r.state.Docs, []uint64{9}
	manifest := &pb.Manifest{ImageVersion: later}
	for i := range chunks {
		ref := chunk.RefOf(chunk.Image, []byte{byte(i)})
		ref.Size = chunk.Size
		manifest.Image = append(manifest.Image, ref.Proto())
	}
	r.adopt(&pb.NamedDocument{Name: "lease", Document: &pb.Document{Version: later, Manifest: manifest}})
	r.state.Docs.Inherit(old)
	return r, earlier
}

func TestALargeTextThatIsBeingCopiedIsAskedForElsewhere(t *testing.T) {
	for chunks, want := range map[int]bool{1: false, 2: true} {
		r, _ := newSuperseded(t, chunks)
		if a := r.ask(&Barrier{Docs: []string{"lease"}, Promptly: true}); (a.Err == ErrUnready) != want {
			t.Errorf("with %d chunks, a barrier got %s", chunks, codeOf(a))
		}
	}
}

func TestNoCallWaitsForALargeTextThatIsBeingCopied(t *testing.T) {
	r, earlier := newSuperseded(t, 2)
	want := func(request Request, err *problem.Error) {
		t.Helper()
		asked := r.clock
		if a := r.ask(request); a.Err != err || r.clock.Sub(asked) > r.config.Retry {
			t.Errorf("%T got %s after %v", request, codeOf(a), r.clock.Sub(asked))
		}
	}
	want(&Read{Doc: "lease", Bare: true}, ErrUnready) // Its node may not have known of the snapshot.
	r.clock = r.clock.Add(time.Minute)
	want(&Read{Doc: "lease", Bare: true}, nil)
	want(&Edit{Doc: "lease", ID: "w:2", Base: earlier, Patches: []text.Patch{{Insert: "30 "}}}, ErrUnready)
}

func TestKeptWordsAreNeverAStepBack(t *testing.T) {
	r, earlier := newSuperseded(t, 2)
	d := r.state.Docs.Get("lease")
	newest := r.versionOf(d, d.Version())
	want := func(granted bool, q Superseded) {
		t.Helper()
		q.Doc = cmp.Or(q.Doc, "lease")
		if a := r.ask(&q); (a.Err == nil) != granted {
			t.Errorf("%+v got %s", q, codeOf(a))
		}
	}
	want(true, Superseded{Kept: earlier, Barred: true})
	want(false, Superseded{Doc: "other"})
	want(false, Superseded{Kept: "forged"})
	want(false, Superseded{Kept: earlier, After: newest})
	want(true, Superseded{Kept: r.versionOf(d, mesh.Vector{12}), After: newest}) // Another site may be ahead of this one.

	r.ask(&Barrier{Docs: []string{"lease"}, After: r.clock})
	want(true, Superseded{Kept: earlier})
	want(false, Superseded{Kept: earlier, Barred: true})
	d.Show()
	want(false, Superseded{Kept: earlier})
	want(true, Superseded{Kept: newest, Barred: true})
}

func TestNoReadIsGivenAnEarlierTextThatLacksAClientsOwnChange(t *testing.T) {
	r, _ := newSuperseded(t, 2)
	r.cutOff = true
	if a := r.ask(&Read{Doc: "lease"}); a.Err != nil {
		t.Fatal(a.Err)
	}
	r.ask(&Superseded{Doc: "lease", Outdated: true})
	for range 2 {
		if a := r.ask(&Read{Doc: "lease"}); a.Err == nil {
			t.Errorf("a read got %q", textOf(a))
		}
		if a := r.ask(&Superseded{Doc: "lease"}); a.Err != nil {
			t.Errorf("its words would no longer be kept: %v", a.Err)
		}
		old := r.state.Docs // Another snapshot changes nothing of that.
		r.open(old.Tables().Disk, r.config.Resources)
		r.state.Docs.Inherit(old)
	}
}

// A site that is cut off need only have applied what another answered in its place. Its text from before a snapshot lacks that.
func TestACutOffSiteGivesNoEarlierTextThanAnotherHasInItsPlace(t *testing.T) {
	for _, isPassedOn := range []bool{false, true} {
		r, _ := newSuperseded(t, 0)
		barrier := &Barrier{Docs: []string{"lease"}, OnlyText: true}
		if isPassedOn {
			barrier.Shown = []Shown{ShownAt(r.clock, new(r.reachOf("lease")))}
		}
		if a := r.ask(barrier); a.Err != nil {
			t.Fatal(a.Err)
		}
		if a := r.ask(&Read{Doc: "lease", Plain: true}); (a.Err != nil) != isPassedOn {
			t.Errorf("passed on before: %v, and a plain read got %s", isPassedOn, codeOf(a))
		}
	}
}
