package backup

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"

	"quillmesh.dev/quillmesh/internal/kv"
)

// A copy of a cluster that was restored for a drill has the cluster's ID and names. If it shipped to the same store, the next restore
// would need a person to choose between them. So a restored disk ships nothing while the node that it stands for still does.

var keyRestored, keyChoice = []byte("b/restored"), []byte("b/lineage")

// MarkRestored adds to a batch the note that a disk comes from a backup, of any kind.
func MarkRestored(batch *kv.Batch) {
	batch.Delete(keyStop)
	batch.Set(keyRestored, []byte{1})
}

// keepChoice puts the lineage that a person chose on a restored disk, in place of any that its copy had.
func keepChoice(to kv.Disk, made choice) error {
	var batch kv.Batch
	row, _ := json.Marshal(made)
	batch.Set(keyChoice, row)
	return to.Commit(batch)
}

func readChoice(from kv.Reader) (made choice, err error) {
	row, err := from.Get(keyChoice)
	_ = json.Unmarshal(row, &made) // Without it a person is asked again.
	return made, err
}

// awaitOriginal returns once this node has no original that ships. The note stays until then, so a restart makes no difference.
func (s *Shipper) awaitOriginal(ctx context.Context) error {
	var note []byte
	if err := s.withDisk(func() (err error) { note, err = s.source.Tap.disk.Get(keyRestored); return err }); note == nil {
		return err
	}
	before, err := s.lastUnderOwnName(ctx)
	for watch := 2 * s.every; err == nil; watch = 300 * s.every { // Once it has been seen, it gets the time for a restart.
		if !s.pause(ctx, watch) {
			return context.Canceled
		}
		var now end
		if now, err = s.lastUnderOwnName(ctx); err != nil {
			break
		} else if now.position == before.position {
			return s.withDisk(func() error { return s.source.Tap.disk.Commit(kv.Batch{{Verb: kv.Delete, Key: keyRestored}}) })
		}
		slog.Error("this node was restored from a backup, and another of its name still ships to the store: it ships nothing until that one has long been silent")
		before = now
	}
	return err
}

func (s *Shipper) lastUnderOwnName(ctx context.Context) (last end, err error) {
	err = s.persist(ctx, 0, func() error {
		runs, _, err := loadRuns(ctx, s.config.Store, nil)
		for _, r := range runs {
			if r.Cluster == s.source.Cluster() && r.Site == s.source.Site && r.Node == s.source.Node && r.misdated == nil && r.End.At >= last.At {
				last = r.End
			}
		}
		if errors.Is(err, ErrDamaged) { // That must not keep a restored cluster from having backups.
			return nil
		}
		return err
	})
	return last, err
}
