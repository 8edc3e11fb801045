package text

import (
	"bytes"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The random histories check cold histories against the model, with tiny limits. These tests have the default limits.

// checkpoint encodes a document as its owner would, and lets it pick up the snapshot.
func checkpoint(d *Doc) []byte {
	f := d.Freeze()
	image := f.Encode()
	f.Release()
	tidyAll(d)
	return image
}

func TestDocumentWithAColdHistoryIsSmallAndReadsTheSame(t *testing.T) {
	t.Parallel()
	edits := shortDocument(36_000).generate()
	d, plain := New(), New() // plain is never tidied, so it never has a cold history
	var old mesh.Vector
	for i, e := range edits {
		if got, want := d.Apply(e), plain.Apply(e); got.Overlap != want.Overlap || !slices.Equal(got.Patches, want.Patches) {
			t.Fatalf("edit %d made %v, but %v without a cold history", i, got, want)
		}
		d.Tidy()
		if i%2000 == 0 {
			checkpoint(d)
		}
		if i == 100 {
			old = d.Version()
		}
	}
	newest, want := d.Version(), plain.Freeze()
	for name, d := range map[string]*Doc{"running": d, "restarted": must(Decode(checkpoint(d)))} {
		if 2*d.Weight() > plain.Weight() || d.Watermark() != (mesh.Vector{}) {
			t.Errorf("%s: it weighs %d with watermark %v, and %d without a cold history", name, d.Weight(), d.Watermark(), plain.Weight())
		}
		f := d.FreezeFor(old)
		if f.Text(old, 0, 1<<30) != want.Text(old, 0, 1<<30) || !slices.Equal(f.Diff(old, newest), want.Diff(old, newest)) {
			t.Errorf("%s: an old version reads differently", name)
		}
		f = d.Freeze()
		f.restored = nil // Passages of the newest text must not need it.
		if !slices.Equal(f.Passages(newest, 0, 1<<30), want.Passages(newest, 0, 1<<30)) {
			t.Errorf("%s: the passages differ", name)
		}
		if !d.IsCold(old) {
			t.Errorf("%s: reading a Frozen brought old versions back into the document", name)
		}
		late := &Edit{Site: 1, Base: old, Seen: newest, Key: 1, Patches: []Patch{{At: 5, Delete: 20_000, Insert: "late"}}}
		got, wanted := d.Apply(late), must(Decode(want.Encode())).Apply(late)
		if got.Rejected || got.Overlap != wanted.Overlap || !slices.Equal(got.Patches, wanted.Patches) {
			t.Errorf("%s: an edit on a cold base was merged differently", name)
		}
	}
}

func TestDeletedTextLeavesTheColdHistory(t *testing.T) {
	const secret = "the price is 9,731"
	d := New()
	keystrokes := func(n int) {
		for range n {
			write(d, Patch{Delete: min(1, d.Len(d.Version())), Insert: "x"})
			d.Tidy()
		}
	}
	snapshotHasSecret := func() bool {
		whole := must(Decode(must(Decode(checkpoint(d))).coldHistory.snapshot.image.bytes())).Freeze()
		return slices.ContainsFunc(slices.Collect(whole.leaves()), func(l *leaf) bool { return bytes.Contains(l.data, []byte(secret)) })
	}
	write(d, Patch{Insert: secret})
	write(d, Patch{Delete: len(secret)})
	keystrokes(2000)
	watermark := d.Version()
	keystrokes(8000)
	if !snapshotHasSecret() {
		t.Fatal("the text was lost while a usable version had it")
	}
	d.Settle(watermark)
	tidyAll(d)
	if snapshotHasSecret() {
		t.Error("the text outlived the watermark")
	}
}

func TestOldVersionsAreReleasedOnceNobodyUsesThem(t *testing.T) {
	t.Parallel()
	d := New()
	var old mesh.Vector
	for i, e := range shortDocument(12_000).generate() {
		d.Apply(e)
		d.Tidy()
		if i == 100 {
			old = d.Version()
		}
	}
	checkpoint(d)
	want := d.Slice(old, 0, 1<<30)
	for range 3 {
		d.Slice(old, 0, 1)
		released := d.ReleaseOldVersions()
		tidyAll(d)
		if released || d.IsCold(old) {
			t.Fatal("a version that is in use was released")
		}
	}
	released := d.ReleaseOldVersions()
	tidyAll(d)
	if !released || !d.IsCold(old) || d.ReleaseOldVersions() {
		t.Fatal("a version that is no longer in use should be released, once")
	}
	if d.Slice(old, 0, 1<<30) != want {
		t.Error("the released version reads differently")
	}
}
