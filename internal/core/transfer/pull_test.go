package transfer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// crowd has other shards fill the window, which then takes 16 s to arrive on a slow link.
func (r *rig) crowd() { r.window.urgent += 64 << 20 }

func (r *rig) hasContract() bool { return r.gaps["contract"] == nil || !r.gaps["contract"].Text }

// timeOfContract is how long it takes until the contract's text is here.
func (r *rig) timeOfContract() time.Duration {
	began := r.now
	r.runUntil(func() bool { return r.hasContract() })
	return r.now.Sub(began)
}

// askForContract takes the steps until the requests for a small document have been sent.
func (r *rig) askForContract() {
	r.snapshot("contract", 4)
	r.runUntil(func() bool { return len(r.asked) > 0 })
	r.crowd()
}

func loseAll(proto.Message) bool { return true }

func TestARequestIsRepeatedAsSoonAsItsLinkIsReplaced(t *testing.T) {
	r := newRig(t)
	r.lose = loseAll
	r.askForContract()
	r.step()
	r.lose, r.links[1].ReplacedAt = nil, r.now
	if took := r.timeOfContract(); took > 300*time.Millisecond {
		t.Errorf("the text came after %v", took)
	}
}

func TestARequestIsRepeatedWhenNothingArrives(t *testing.T) {
	r := newRig(t)
	r.lose = func(m proto.Message) bool { _, reply := m.(*pb.ChunkReply); return reply }
	r.askForContract()
	r.step()
	r.lose = nil
	if took := r.timeOfContract(); took > 2500*time.Millisecond {
		t.Errorf("the text came after %v", took)
	}
}

// The link is replaced again and again, and is slow, but loses no reply.
func TestALargeReplyThatIsOnItsWayIsNotSentAgain(t *testing.T) {
	r := newRig(t)
	replies := 0
	r.lose = func(m proto.Message) bool {
		_, reply := m.(*pb.ChunkReply)
		if reply {
			replies++
		}
		return reply
	}
	r.askForContract()
	for step := range 200 {
		r.links[1].ArrivingAt = r.now
		if step%50 == 1 {
			r.links[1].ReplacedAt = r.now
		}
		r.step()
	}
	if replies != 4 {
		t.Errorf("%d replies were sent for 4 chunks", replies)
	}
}

func TestRepliesAreNotWastedWhenTheirDonorGoesUnheardForAMoment(t *testing.T) {
	r := newRig(t)
	r.snapshot("contract", 100)
	for range 3 {
		asked := len(r.asked)
		r.runUntil(func() bool { return len(r.asked) > asked })
		r.reachable = mesh.SiteSetOf(2)
		for range 15 {
			r.step()
		}
		r.reachable = mesh.SiteSetOf(1, 2)
	}
	if r.finish(); len(r.asked) != 100 {
		t.Errorf("it asked for %d chunks of 100", len(r.asked))
	}
}

func TestADonorThatIsHeardAgainEndsTheWaitForAnotherSitesManifest(t *testing.T) {
	r := newRig(t)
	r.snapshot("contract", 4)
	r.reachable, r.mute = mesh.SiteSetOf(2), mesh.SiteSetOf(2)
	for range 4 {
		r.step()
	}
	r.reachable = mesh.SiteSetOf(1, 2)
	if took := r.timeOfContract(); took > 300*time.Millisecond {
		t.Errorf("the text came after %v", took)
	}
}

func TestATextIsAskedOfTheOtherSiteWhenItsDonorSendsNoChunks(t *testing.T) {
	r := newRig(t)
	r.snapshot("contract", 4)
	first := r.manifests["contract"].Image[0]
	r.lose = func(m proto.Message) bool { // The donor still answers for manifests.
		request, ok := m.(*pb.ChunkRequest)
		if !ok {
			return false
		}
		has, _ := r.tables[1].Chunks().Has(chunk.IDFrom(request.Chunks[0]))
		return has
	}
	if took := r.timeOfContract(); took > 4*time.Second || r.manifests["contract"].Image[0] == first {
		t.Errorf("the text came after %v, or from the donor", took)
	}
}

func TestAPayloadIsAskedOfTheOtherSiteWhenItsOwnSendsNothing(t *testing.T) {
	r := newRig(t)
	ref, data := chunk.Compress([]byte("a long paste"))
	id := chunk.ID{Doc: "contract", Ref: ref}
	r.sites[2].Receive(&pb.PayloadPush{Chunk: id.Proto(data)}, func(proto.Message) {})
	r.mute = mesh.SiteSetOf(1)
	r.runUntil(func() bool { return r.sites[0].Payloads.Require(id, 1) })
	if took := r.now.Sub(0); took > 3*time.Second {
		t.Errorf("the payload came after %v", took)
	}
}

func TestTheOnlyDonorIsWaitedForHoweverSlowItIs(t *testing.T) {
	r := newRig(t)
	r.snapshot("contract", 4)
	r.reachable = mesh.SiteSetOf(1)
	due := map[mesh.Instant][]*pb.ChunkReply{}
	r.lose = func(m proto.Message) bool {
		reply, ok := m.(*pb.ChunkReply)
		if at := r.now.Add(20 * time.Second); ok {
			due[at] = append(due[at], reply)
		}
		return ok
	}
	r.runUntil(func() bool {
		for _, reply := range due[r.now] {
			r.sites[0].Puller.Receive(reply)
		}
		return r.hasContract()
	})
}

// edited is snapshot for a document that has had so many edits.
func (r *rig) edited(doc string, chunks int, edits uint64) {
	r.snapshot(doc, chunks)
	r.manifests[doc] = document.Manifest{ImageVersion: mesh.Vector{edits}, Image: r.manifests[doc].Image}
}

func TestADocumentThatNobodyWaitsForIsNotUrgent(t *testing.T) {
	r := newRig(t)
	r.snapshot("busiest", 100)
	r.sites[0].Refill(r, mesh.SiteSetOf(1), []string{"busiest"})
	r.runUntil(func() bool { return len(r.asked) > 0 })
	if r.window.urgent > 0 {
		t.Error("it would be in front of another shard's document that is wanted")
	}
}

func TestTheMostEditedDocumentGetsMostOfTheLink(t *testing.T) {
	for _, wanted := range [][]string{nil, {"a", "b", "c", "contract"}} {
		r := newRig(t)
		for _, doc := range []string{"a", "b", "c"} {
			r.edited(doc, 100, 10)
		}
		r.edited("contract", 100, 1000)
		r.wanted = wanted
		r.timeOfContract()
		for r.asked[len(r.asked)-1] != "contract" {
			r.asked = r.asked[:len(r.asked)-1]
		}
		if others := len(r.asked) - 100; others > 50 || !slices.Contains(r.asked, "a") {
			t.Errorf("with %v wanted, %d other chunks were asked for beside the contract's 100", wanted, others)
		}
	}
}

// Its requests stay in the background's count, so they must not be taken from the urgent ones'.
func TestALeaderThatIsWantedOnlyLaterStillHoldsTheOthersBack(t *testing.T) {
	r := newRig(t)
	r.lose = loseAll
	r.edited("contract", 100, 1000)
	r.runUntil(func() bool { return len(r.asked) == windowRequests })
	r.edited("matter", 100, 10)
	r.wanted = []string{"contract", "matter"}
	for range 5 {
		r.step()
	}
	if others := len(r.asked) - windowRequests; others > 1 {
		t.Errorf("%d other chunks were asked for ahead of the rest of the contract", others)
	}
}

func TestASmallWantedDocumentDoesNotOpenTheWindowToTheRest(t *testing.T) {
	r := newRig(t)
	r.edited("contract", 100, 1000)
	r.edited("note", 1, 1)
	r.wanted = []string{"note"}
	r.runUntil(func() bool { return len(r.asked) > 0 })
	if leader := r.window.leader; leader == nil || leader.rank != 1000 {
		t.Errorf("the leader is %+v", leader)
	}
	r.finish()
}

func TestLittleIsAskedForWhileAnotherShardAwaitsItsSnapshot(t *testing.T) {
	r := newRig(t)
	r.sites[1].Puller.AwaitSnapshot(true) // All have one window here.
	r.snapshot("archive", 100)
	r.runUntil(func() bool { return len(r.asked) > 0 })
	if len(r.asked) > windowRequests/4 {
		t.Errorf("%d chunks would be in front of whatever that snapshot brings", len(r.asked))
	}
	r.sites[1].Close()
	r.finish()
}

func TestWantedDocumentsDoNotFillTheLinkWhileASnapshotIsAwaited(t *testing.T) {
	for name, chunks := range map[string]int{"small": 3, "each busier than the last": 10} {
		r := newRig(t)
		r.lose = loseAll
		r.sites[1].Puller.AwaitSnapshot(true)
		for i := range uint64(6) {
			r.edited(fmt.Sprint("matter", i), chunks, 1+i)
			r.wanted = []string{fmt.Sprint("matter", i)}
			r.step()
			r.step()
		}
		if len(r.asked) > windowRequests/2 {
			t.Errorf("%s: %d chunks would be in front of whatever that snapshot brings", name, len(r.asked))
		}
	}
}

func TestASnapshotIsAwaitedUntilItsTextsCanLead(t *testing.T) {
	r := newRig(t)
	r.sites[0].Puller.AwaitSnapshot(true)
	r.edited("contract", 100, 1000)
	r.sites[0].Puller.AwaitSnapshot(false)
	r.runUntil(func() bool { return r.window.awaited == 0 })
	if r.window.leader == nil {
		t.Error("other shards would fill the window first")
	}
	r.finish()
}

func TestAPayloadThatIsNeverWrittenGivesItsMemoryBack(t *testing.T) {
	r := newRig(t)
	pushes := capacity.NewShare(1 << 20)
	r.sites[0].Payloads.config.Pushes = pushes
	ref, data := chunk.Compress([]byte("a long paste"))
	r.sites[0].Payloads.Push(chunk.ID{Doc: "contract", Ref: ref}, data, func() {})
	r.sites[0].Close()
	if pushes.Used() != 0 {
		t.Errorf("%d bytes are still counted", pushes.Used())
	}
}

func TestALongWaitForASilentSiteEndsWhenTheOtherIsBack(t *testing.T) {
	r := newRig(t)
	ref, data := chunk.Compress([]byte("a long paste"))
	id := chunk.ID{Doc: "contract", Ref: ref}
	r.sites[2].Receive(&pb.PayloadPush{Chunk: id.Proto(data)}, func(proto.Message) {})
	r.mute, r.reachable = mesh.SiteSetOf(1), mesh.SiteSetOf(1)
	healed := mesh.Instant(2 * time.Minute)
	r.runUntil(func() bool { return r.sites[0].Payloads.Require(id, 1) || r.now >= healed })
	r.reachable = mesh.SiteSetOf(1, 2)
	r.runUntil(func() bool { return r.sites[0].Payloads.Require(id, 1) })
	if took := r.now.Sub(healed); took > 3*time.Second {
		t.Errorf("the payload came %v after the heal", took)
	}
}

// heardErased is the documents that a donor has called erased.
type heardErased map[string]bool

func (h heardErased) Erased(doc string) bool { return h[doc] }
func (h heardErased) HeardErased(doc string) { h[doc] = true }

// The entry that erases the document comes later in the log than the one that needs the payload.
func TestADonorsWordErasesADocumentWhosePayloadIsGone(t *testing.T) {
	r, heard := newRig(t), heardErased{}
	r.sites[0].Puller.config.Erasures = heard
	var batch kv.Batch
	batch.Set(r.tables[1].Tombstones.Named("contract"), []byte{1})
	r.tables[1].Disk.Commit(batch)
	ref, _ := chunk.Compress([]byte("a long paste"))
	r.runUntil(func() bool {
		r.sites[0].Payloads.Require(chunk.ID{Doc: "contract", Ref: ref}, 1)
		return heard["contract"]
	})
}

// A snapshot's install cancels its fetches, and the refill then wants the same chunks.
func TestNoChunkIsAskedForTwiceHoweverItsFetchesAreReplaced(t *testing.T) {
	const chunks = 100
	for seed := range uint64(50) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		r.snapshot("contract", chunks)
		r.runUntil(func() bool {
			if !r.hasContract() && random.IntN(4) == 0 {
				r.sites[0].Refill(r, mesh.SiteSetOf(1), []string{"contract"})
			}
			return r.hasContract()
		})
		if r.finish(); len(r.asked) != chunks {
			t.Fatalf("seed %d: it asked for %d chunks of %d", seed, len(r.asked), chunks)
		}
	}
}
