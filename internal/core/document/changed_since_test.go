package document

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A stale disk's own documents, its snapshot's and those that it lists are all there are, and only its own can be out of date.
func TestASnapshotLeavesOutOnlyWhatItsReceiverHasNeverHadAndThenLists(t *testing.T) {
	for seed := range uint64(40) {
		r, random := newRig(t, 1<<30), rand.New(rand.NewPCG(seed, 0))
		r.format.TurnOn(wire.Events.Format())
		var since mesh.Vector
		had, changed := map[string]bool{}, map[string]bool{}
		for step := range 120 {
			if step == 60 {
				since, had, changed = r.applied, changed, map[string]bool{}
			}
			name, site := fmt.Sprint("d", random.IntN(50), []string{"", "~v"}[random.IntN(2)]), mesh.Site(random.IntN(mesh.Sites))
			r.applied[site]++
			d, kind := r.Get(name), change.Kind(random.IntN(int(change.Erased)))
			isNew := d == nil
			if isNew {
				d = r.Create(name, r)
			}
			if isEarlierBuild := step < 20; !isEarlierBuild && (isNew || kind == change.Created) {
				r.NoteBirth(d, site, isNew, r)
			}
			r.NoteChange(d, change.News{Kinds: change.KindsOf(kind)}, site, r)
			changed[name] = true
		}
		r.save()
		for _, q := range []Missed{{}, {Indexed: true}, {ManyNew: 3}, {Indexed: true, ManyNew: 3}, {Indexed: true, ManyNew: 100}} {
			q.Since, q.Reached = since, since
			docs, leftOut, err := r.tables.ChangedSince(q)
			r.must(err)
			sent := mapped(docs, (*pb.NamedDocument).GetName)
			var listed []string
			for from, more := "", leftOut > 0; more; more = from != "" {
				var page []string
				page, from, err = r.tables.Page(from, 1, since)
				listed = append(listed, page...)
				r.must(err)
			}
			if (leftOut > 0) != (q.ManyNew == 3) || len(sent) > len(changed) || len(listed) > len(changed) {
				t.Fatalf("seed %d: %+v sends %d, leaves out %d and lists %d, of %d", seed, q, len(sent), leftOut, len(listed), len(changed))
			}
			for name := range changed {
				if isSent := slices.Contains(sent, name); isSent != (had[name] || leftOut == 0) || !isSent && !slices.Contains(listed, name) {
					t.Fatalf("seed %d: for %+v, %s is sent: %v, and the receiver had it: %v", seed, q, name, isSent, had[name])
				}
			}
		}
	}
}

// Two sites make one document. An earlier build adopts the record between their entries, and applies the second without saving that again.
func TestNoDocumentIsLeftOutWhoseSecondMakingAnEarlierBuildMayHaveApplied(t *testing.T) {
	r := newRig(t, 1<<30)
	r.applied[0]++
	r.NoteBirth(r.Create("twice", r), 0, true, r)
	r.save()
	second := mesh.Vector{0, 1, 0}
	docs, leftOut, err := r.tables.ChangedSince(Missed{Since: second, Reached: second, ManyNew: 1})
	if len(docs) != 1 || leftOut != 0 || err != nil {
		t.Errorf("a site that has its own record is sent %d, and %d are left out: %v", len(docs), leftOut, err)
	}
}

// With 16,384 records read and decoded for each page, the donors of ten million documents were asked again faster than they could answer.
func TestAPageThatPassesOverRecordsReadsFewAndDecodesNone(t *testing.T) {
	const limit = 64
	r := newRig(t, 1<<30)
	for i := range 20 * limit {
		r.applied[i%mesh.Sites] += 1 << (i % 20)
		r.Create(fmt.Sprintf("d%04d", i), r)
	}
	r.save()
	allocations := testing.AllocsPerRun(1, func() {
		if names, next, err := r.tables.Page("", limit, r.applied); len(names) > 0 || next == "" || next > "d0512" || err != nil {
			t.Errorf("it lists %d, and goes on from %q: %v", len(names), next, err)
		}
	})
	plainScan := testing.AllocsPerRun(1, func() {
		r.must(r.tables.Disk.Scan(r.tables.Records, r.tables.Records.Named("d0513"), func(_, _ []byte) bool { return true }))
	})
	if allocations > plainScan+limit {
		t.Errorf("it makes %.0f allocations, and a scan of its rows %.0f", allocations, plainScan)
	}
}
