package document

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// install takes a snapshot in which each document has so many edits, all in an image that this disk lacks.
func (r *rig) install(edits uint64, docs ...string) {
	v := pb.Numbers(mesh.Vector{edits})
	adoption, err := r.tables.Adopt(mapped(docs, func(name string) *pb.NamedDocument {
		return &pb.NamedDocument{Name: name, Document: &pb.Document{Version: v, Manifest: &pb.Manifest{ImageVersion: v}}}
	}))
	if err != nil {
		r.t.Fatal(err)
	}
	var batch kv.Batch
	adoption.AddTo(&batch)
	r.tables.Disk.Commit(batch)
	r.NoteStored(adoption)
	old := r.Set
	r.restart()
	r.node = old.node
	r.Inherit(old)
}

func (r *rig) readEarlier(doc string) string {
	d := r.Get(doc)
	r.Earlier(d, d.Shown())
	r.settle()
	t := r.Earlier(d, d.Shown())
	if t == nil {
		return "no text"
	}
	return t.Slice(t.Version(), 0, t.Len(t.Version()))
}

func TestAStoredTextHasItsUnsavedEditsAndOutlivesASecondSnapshot(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "Rent"})
	r.save()
	r.apply("lease", "w:2", text.Patch{At: 4, Insert: " is due"})
	for _, edits := range []uint64{10, 20} {
		r.install(edits, "lease")
		if got := r.readEarlier("lease"); got != "Rent is due" {
			t.Errorf("after the snapshot of %d edits it reads %q", edits, got)
		}
	}
}

func TestAStoredTextIsNotGivenOnceALaterVersionHasBeenShown(t *testing.T) {
	for name, then := range map[string]func(*rig){
		"at once":                func(*rig) {},
		"after its record left":  func(r *rig) { r.pass(time.Hour) },
		"after another snapshot": func(r *rig) { r.install(20, "lease") },
	} {
		r := newRig(t, 1<<30)
		r.apply("lease", "w:1", text.Patch{Insert: "Rent"})
		r.install(10, "lease")
		r.Get("lease").Show()
		then(r)
		if got := r.readEarlier("lease"); got != "no text" {
			t.Errorf("%s it reads %q", name, got)
		}
	}
}

// The indexer of words follows the changes and glances at each text, but names no version to a client.
func TestAStoredTextIsStillGivenAfterTheIndexerHasHeardOfALaterVersion(t *testing.T) {
	query := ChangeQuery{After: change.After(0, mesh.Vector{}), Kinds: change.Told, Limit: 10}
	unshown := query
	unshown.Unshown = true
	for name, c := range map[string]struct {
		then func(*rig)
		want string
	}{
		"a glance":           {func(r *rig) { r.Glance("lease") }, "Rent"},
		"the indexer's page": {func(r *rig) { r.Changes(unshown, mesh.Vector{}, r) }, "Rent"},
		"a follower's page":  {func(r *rig) { r.Changes(query, mesh.Vector{}, r) }, "no text"},
	} {
		r := newRig(t, 1<<30)
		r.apply("lease", "w:1", text.Patch{Insert: "Rent"})
		r.install(10, "lease")
		r.apply("lease", "w:11", text.Patch{Insert: "No "})
		r.note("lease", 0, change.News{Kinds: change.KindsOf(change.Changed)})
		c.then(r)
		if got := r.readEarlier("lease"); got != c.want {
			t.Errorf("after %s it reads %q", name, got)
		}
	}
}

func TestStoredTextsTakeTurnsInMemory(t *testing.T) {
	const memory = 1 << 20
	r, words := newRig(t, memory), strings.Repeat("a", memory/20)
	var docs []string
	for i := range 50 {
		docs = append(docs, fmt.Sprint("lease-", i))
		r.apply(docs[i], "w:1", text.Patch{Insert: words})
	}
	r.pass(time.Hour)
	r.pass(time.Hour)
	r.install(10, docs...)
	for _, doc := range docs {
		r.pass(inUseFor)
		if got := r.readEarlier(doc); got != words || r.node.Used() < len(words) || r.node.Used() > memory {
			t.Fatalf("%s has %d characters, and the texts weigh %d", doc, len(got), r.node.Used())
		}
	}
	r.Erase(docs[49], r)
	r.Close()
	if texts, records, jobs := r.node.Shares(); texts.Used() != 0 || records.Used() != 0 || jobs.Used() != 0 {
		t.Errorf("%d, %d and %d bytes are still counted", texts.Used(), records.Used(), jobs.Used())
	}
}
