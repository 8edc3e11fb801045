package document

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const testPage = 8

// blankCopy has installed a partial snapshot of the rig, with no record in it.
func (r *rig) blankCopy() *rig {
	r.save()
	blank := newRig(r.t, 1<<30)
	var batch kv.Batch
	blank.tables.BeginListing(&batch, &pb.Snapshot{Applied: pb.Numbers(r.applied)})
	blank.tables.Disk.Commit(batch)
	blank.restart()
	blank.applied, blank.tuning.PageRecords = r.applied, testPage
	return blank
}

func (r *rig) answer(m *pb.RecordRequest) *pb.RecordReply {
	reply, names := &pb.RecordReply{Request: m}, m.Names
	if names == nil {
		names, reply.Next, _ = r.tables.Page(m.From, testPage, pb.Vector(m.ChangedAfter))
	}
	reply.Documents, _ = r.tables.Named(names)
	owners, _ := r.tables.ErasedOwners(m.From)
	reply.Documents = append(reply.Documents, owners...)
	return reply
}

func (r *rig) eraseForGood(name string) {
	var batch kv.Batch
	r.Erase(name, r)
	r.AddErasure(&batch, name, true)
	r.tables.Disk.Commit(batch)
}

func TestNothingIsKnownOfANameUntilADonorHasAnswered(t *testing.T) {
	donor := newRig(t, 1<<30)
	for _, name := range []string{"lease", "lease~signed", "will", "will~draft"} {
		donor.apply(name, "a:1", text.Patch{Insert: name})
	}
	donor.eraseForGood("will")
	r := donor.blankCopy()
	for name, exists := range map[string]bool{"lease~signed": true, "will~draft": false, "deed": false} {
		if r.Current(name, r) {
			t.Fatalf("%s is known before anyone has been asked", name)
		}
		r.AddRecords(donor.answer(r.TakeUnknown()), r)
		if !r.Current(name, r) || (r.Get(name) != nil) != exists || (r.Get(ownerOf(name)) != nil) != exists || r.Erased(name) != donor.Erased(name) {
			t.Errorf("%s is not as its donor has it", name)
		}
	}
}

// Entries from before the erasure may still be applied to the companion, so it must not pass for a name that never had a document.
func TestACompanionThatGoesWithItsOwnerDuringAListingIsKnownAsErased(t *testing.T) {
	for _, byName := range []bool{true, false} {
		donor := newRig(t, 1<<30)
		donor.apply("lease", "a:1", text.Patch{Insert: "x"})
		donor.apply("lease~signed", "a:1", text.Patch{Insert: "x"})
		for i := range 2 * testPage {
			donor.apply(fmt.Sprint("lease-", i), "a:1", text.Patch{Insert: "x"})
		}
		r := donor.blankCopy()
		r.AddRecords(donor.answer(r.NextPage()), r)
		donor.eraseForGood("lease")
		for byName && !r.Knows("lease~signed") {
			r.AddRecords(donor.answer(r.TakeUnknown()), r)
		}
		for !byName && !r.listing.ended {
			r.AddRecords(donor.answer(&pb.RecordRequest{Since: pb.Numbers(r.listing.since), From: r.listing.next}), r)
		}
		if !r.Erased("lease~signed") {
			t.Errorf("asked by name: %v. The companion is not known as erased", byName)
		}
	}
}

func TestARecordThatIsAheadIsNotUsedUntilItsEntriesAreApplied(t *testing.T) {
	donor := newRig(t, 1<<30)
	donor.apply("lease", "a:1", text.Patch{Insert: "a"})
	r := donor.blankCopy()
	earlier := donor.answer(r.NextPage())
	donor.apply("lease", "a:2", text.Patch{Insert: "b"})
	donor.save()
	r.AddRecords(donor.answer(r.NextPage()), r)
	r.AddRecords(earlier, r)

	r.applied[1]++ // Another site's entry comes first here.
	r.ChangeSetting(r.Get("lease"), setting.Register{}, r)
	if r.Current("lease", r) || r.ListingIsOver(r) || r.HoldsThrough("lease", 0) != 2 {
		t.Errorf("the record holds entry %d, and is taken to be current", r.HoldsThrough("lease", 0))
	}
	r.applied[0]++
	if !r.Current("lease", r) || !r.ListingIsOver(r) || r.Get("lease").Version() != (mesh.Vector{2}) {
		t.Errorf("all is applied, and the record of %v is not current", r.Get("lease").Version())
	}
}

func TestAListingKeepsOnlyAFewPagesInMemory(t *testing.T) {
	const documents = 40 * testPage
	donor := newRig(t, 1<<30)
	for n := range documents {
		donor.apply(fmt.Sprint("doc", n), "a:1", text.Patch{Insert: "words"})
		if n%7 == 0 {
			donor.eraseForGood(fmt.Sprint("doc", n))
		}
	}
	r := donor.blankCopy()
	for !r.ListingIsOver(r) {
		if r.HasAllTexts() || r.Gaps() == 0 {
			t.Fatal("it counts as a full copy between two pages")
		}
		for m := r.NextPage(); m != nil; m = r.NextPage() {
			r.AddRecords(donor.answer(m), r)
		}
		if len(r.byName) > 2*testPage {
			t.Fatalf("%d records are in memory", len(r.byName))
		}
		found, _ := r.TakeGaps()
		for _, name := range found {
			_, manifest := r.GapOf(name)
			r.TextArrived(name, manifest)
		}
		r.save()
		r.settle()
		r.Evict()
	}
	for n := range documents {
		if name := fmt.Sprint("doc", n); r.Erased(name) != (n%7 == 0) || (r.Get(name) == nil) != (n%7 == 0) {
			t.Errorf("%s is not as its donor has it", name)
		}
	}
}
