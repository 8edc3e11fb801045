package document

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// imageNow leaves a document with a saved image of all its edits, and no text in memory.
func (r *rig) imageNow(doc string) {
	r.read(doc)
	r.Get(doc).needsImage = true
	r.activate(r.Get(doc))
	r.settle()
	r.save()
	r.restart()
}

func (r *rig) conflicts(doc string) string {
	r.read(doc)
	t := r.Get(doc).text
	return fmt.Sprint(slices.Collect(t.Freeze().Conflicts(t.Version(), 0)))
}

func TestAnImageThatNoSiteHasIsMadeFromTheHistory(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "30 days"})
	base := r.Get("lease").version
	for _, author := range []string{"ann", "bob"} {
		e := r.edit("lease", author+":1", text.Patch{Delete: 2, Insert: author})
		e.Author, e.Base = text.Author{Name: author}, base
		r.Apply(r.Get("lease"), e, nil, r)
	}
	r.imageNow("lease")
	r.apply("lease", "w:2", text.Patch{Insert: "in "})
	r.save()
	want, conflicts := r.read("lease"), r.conflicts("lease")
	r.restart()
	r.spoil(chunk.ID{Doc: "lease", Ref: r.Get("lease").manifest.Image[0]})
	r.read("lease")
	r.save()

	r.TextIsLost("lease")
	r.settle()
	r.TextArrived("lease", r.Get("lease").manifest)
	r.save()
	r.restart()
	if got := r.read("lease"); got != want {
		t.Fatalf("it reads %q, and not %q", got, want)
	}
	if got := r.conflicts("lease"); got != conflicts || got == "[]" {
		t.Errorf("its conflicts were %s, and are %s", conflicts, got)
	}
}

// The other sites are in the same state, with other parts of the history damaged.
func TestAHistoryThatALostImageNeedsIsAskedFor(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "30 days"})
	r.imageNow("lease")
	history, _ := r.tables.oldestSegments("lease", 1)
	r.spoil(chunk.ID{Doc: "lease", Ref: history[0].Chunk})
	r.spoil(chunk.ID{Doc: "lease", Ref: r.Get("lease").manifest.Image[0]})
	r.read("lease")
	r.save()

	r.TextIsLost("lease")
	r.settle()
	if part := r.TextIsLost("lease"); part == nil || *part != (Gap{After: history[0].From, Through: history[0].To}) {
		t.Errorf("the others are asked for %+v", part)
	}
	if part := r.TextIsLost("lease"); part != nil {
		t.Error("they are asked again before another attempt")
	}
}

// One site applied x and then y, and the other y and then x. Each has lost its first segment.
func TestAReplayGoesThroughSegmentsThatEachBeginAfterTheOthersEdit(t *testing.T) {
	past := &Past{listed: true, node: NewResources(1<<30, nil)}
	for site, from := range []mesh.Vector{{0, 1}, {1, 0}} {
		s := openSegment{Segment: Segment{From: from, To: from}}
		s.add(&Edit{Edit: text.Edit{ID: "w:1", Site: mesh.Site(site), Key: uint64(1 + site), Patches: []text.Patch{{Insert: "xy"[site : site+1]}}}}, time.Time{})
		past.segments = append(past.segments, s)
	}
	both := mesh.Vector{1, 1}
	if made, err := past.TextAt(both, nil); err != nil || made.Len(both) != 2 {
		t.Errorf("the text is not made: %v", err)
	}
}

// forgeColdHistory changes a byte of the snapshot within a document's image, and makes the image's checksum and hashes right again.
func (r *rig) forgeColdHistory(doc string) {
	d, chunks := r.Get(doc), r.tables.Chunks()
	image, _ := io.ReadAll(chunks.NewReader(doc, d.manifest.Image))
	image = image[:len(image)-4]
	if len(d.manifest.Image) < 3 || image[d.manifest.Image[0].Size] != image[0] { // It has its own chunks, and begins as any image does.
		r.t.Fatal("the image has no cold history")
	}
	snapshot := d.manifest.Image[0].Size
	image[snapshot+100] ^= 1
	w := chunks.NewWriter(doc, 1<<20)
	w.Write(binary.BigEndian.AppendUint32(image, crc32.Checksum(image, crc32.MakeTable(crc32.Castagnoli))))
	d.manifest.Image, _ = w.Finish()
	r.markDirty(d)
	r.save()
	r.restart()
}

func TestAWrongColdHistoryIsMadeAgain(t *testing.T) {
	const edits = 6000
	churn := func(r *rig, from, to int) {
		for n := from; n < to; n++ {
			r.apply("lease", fmt.Sprint("w:", n), text.Patch{Delete: 1, Insert: fmt.Sprint(n % 10)})
			if n%50 == 0 {
				r.read("lease")
			}
		}
	}
	for name, needIt := range map[string]func(r *rig){
		"for an old base": func(r *rig) {
			e := r.edit("lease", "late:1", text.Patch{At: 7, Insert: "!"})
			e.Base = mesh.Vector{1}
			r.Apply(r.Get("lease"), e, nil, r)
		},
		"for a new image": func(r *rig) {
			r.apply("lease", "late:1", text.Patch{At: 7, Insert: "!"})
			churn(r, 2*edits, 11*edits) // enough for a new snapshot
			r.imageNow("lease")
		},
	} {
		r := newRig(t, 1<<30)
		r.tuning.MinReplay = time.Hour
		r.apply("lease", "first:1", text.Patch{Insert: "30 days"})
		churn(r, 0, edits)
		r.imageNow("lease")
		churn(r, edits, 2*edits)
		r.imageNow("lease")
		r.forgeColdHistory("lease")
		forged := r.Get("lease").manifest.Image
		needIt(r)
		r.read("lease") // which may be refused
		if got := r.read("lease"); got != "90 days!" || slices.Equal(forged, r.Get("lease").manifest.Image) {
			t.Errorf("once it was needed %s, the document reads %.200q", name, got)
		}
		if got := r.Get("lease").text.Slice(mesh.Vector{1}, 0, 100); got != "30 days" {
			t.Errorf("once it was needed %s, its first version reads %q", name, got)
		}
	}
}
