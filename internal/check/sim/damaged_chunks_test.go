package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestATextIsPutTogetherFromThreeDamagedCopies(t *testing.T) {
	for n := range uint64(20) {
		seed := n + n/14*shelvingSeeds
		setup := drawSetup(seed%2*payloadSeeds + seed)
		setup.AllShards, setup.Docs = false, setup.Docs[:1]
		setup.Tuning.CheckpointBytes, setup.Tuning.IdleAfter = 500, 2*time.Second
		w, doc := NewWorld(seed, setup, nil), setup.Docs[0]
		err := w.play(seed, func() { w.chaos(2*time.Second, seed%4 < 2) }, w.heal,
			func() { w.damageChunks(doc, seed%3 != 2) }, func() { w.awaitText(doc) }, w.heal, func() { w.auditText(doc) })
		if err != nil {
			t.Error(err)
		}
	}
}

// damageChunks restarts all sites with about half of a document's history damaged at each, and perhaps its images. Each edit is left whole at some site.
func (w *World) damageChunks(doc string, images bool) {
	var whole []document.Segment // at the sites before
	for _, s := range w.sites {
		w.stop(s.id)
	}
	for i, s := range w.sites {
		tables := replica.Documents(s.disk, mesh.ShardOf(doc))
		record, _ := tables.Record(doc)
		segments, _, _ := tables.History(doc, mesh.Vector{}, pb.Vector(record.GetVersion()), nil, math.MaxInt)
		var spoilt []chunk.Ref
		if images {
			spoilt = document.ManifestFrom(record.GetManifest()).Image
		}
		for _, segment := range segments {
			if w.chance(0.5) && (i < mesh.Sites-1 || holdAllOf(whole, segment)) {
				spoilt = append(spoilt, segment.Chunk)
				if i == 0 && w.chance(0.5) {
					spoilt = append(spoilt, segment.Payloads...)
				}
			}
		}
		var batch kv.Batch
		for _, ref := range spoilt {
			tables.Chunks().Put(&batch, chunk.ID{Doc: doc, Ref: ref}, make([]byte, ref.Size))
		}
		if err := s.disk.Commit(batch); err != nil {
			w.failf("%s cannot be written: %v", siteName(s.id), err)
		}
		for _, segment := range segments {
			if !slices.ContainsFunc(segment.Chunks(), func(ref chunk.Ref) bool { return slices.Contains(spoilt, ref) }) {
				whole = append(whole, segment)
			}
		}
	}
	for _, s := range w.sites {
		w.revive(s.id)
	}
}

// holdAllOf reports whether some segments have every edit of another.
func holdAllOf(segments []document.Segment, other document.Segment) bool {
	for site := range mesh.Everyone.All() {
		for n := other.From[site] + 1; n <= other.To[site]; n++ {
			if !slices.ContainsFunc(segments, func(s document.Segment) bool { return s.From[site] < n && n <= s.To[site] }) {
				return false
			}
		}
	}
	return true
}

func (w *World) awaitText(doc string) {
	deadline := w.now + time.Minute
	for _, s := range w.sites {
		for w.failure == nil {
			err := w.call(s.process, doc, &pendingRequest{request: &replica.Read{Doc: doc, Fresh: true}}).Err
			if err == nil {
				break
			} else if w.now > deadline {
				w.failf("%s has no text: %v", siteName(s.id), err)
			}
			w.run(100 * time.Millisecond)
		}
	}
}
