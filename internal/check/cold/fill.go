package cold

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/index"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// fill adds documents to the stores of three stopped sites, each of which has a checkpoint of every shard, and no index of the list yet.
// A document.Set makes their rows, as for an import and a title. They are in no log, and their two IDs are not recorded.
func fill(ctx context.Context, dirs []string, count int) (err error) {
	const storeMemory = 512 << 20
	var disks []kv.Disk
	for _, dir := range dirs {
		s, failure := store.OpenWith(dir, storeMemory)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, s.Close()) }()
		if err := os.RemoveAll(filepath.Join(dir, index.Folder)); err != nil { // No change tells it of these documents.
			return err
		}
		disks = append(disks, s)
	}
	var numbers [mesh.Shards][]int32
	for number := range count {
		shard := mesh.ShardOf(paperOf(number).name)
		numbers[shard] = append(numbers[shard], int32(number))
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for shard := range mesh.Shard(mesh.Shards) {
		workers.Go(func() error { return fillShard(ctx, disks, shard, numbers[shard]) })
	}
	return workers.Wait()
}

// filler is the place in the logs at which all of a shard's documents seem to have been made.
type filler struct {
	applied  mesh.Vector
	timeline document.Timeline
}

func (f *filler) Applied() mesh.Vector        { return f.applied }
func (f *filler) Stable() mesh.Vector         { return f.applied }
func (f *filler) Timeline() document.Timeline { return f.timeline }

func (*filler) Wants(string) bool                                                        { return false }
func (*filler) Merged(*document.Document, mesh.Vector, []document.Queued, []text.Change) {}
func (*filler) Skipped(*document.Document, []document.Queued)                            {}
func (*filler) Available()                                                               {}

func fillShard(ctx context.Context, disks []kv.Disk, shard mesh.Shard, numbers []int32) error {
	var f filler
	for i, disk := range disks {
		err := replica.NewImporter(disk, shard).AmendCheckpoint(func(saved *pb.Checkpoint) {
			if applied := pb.Vector(saved.Applied); i == 0 {
				f = filler{applied, document.Timeline(saved.Timeline)}
			} else {
				f.applied = f.applied.Meet(applied)
			}
			saved.Documents += uint64(len(numbers))
		})
		if err != nil {
			return err
		}
	}
	type numbered struct {
		paper
		number int
	}
	papers := make([]numbered, len(numbers))
	for i, number := range numbers {
		papers[i] = numbered{paperOf(int(number)), int(number)}
	}
	slices.SortFunc(papers, func(a, b numbered) int { return strings.Compare(a.name, b.name) }) // The store then rewrites less.
	for some := range slices.Chunk(papers, 4000) {
		var failure error
		docs, err := document.Open(document.Config{
			Shard: shard, Tables: replica.Documents(disks[0], shard), Tuning: replica.Standard.Tuning, Listener: &f,
			Node: document.NewResources(1<<30, func() time.Duration { return 0 }), Start: func(job.Job) {}, Fail: func(err error) { failure = err },
		})
		if err != nil {
			return err
		}
		docs.SetTime(document.Time{Instant: 1, Wall: time.Now()})
		for _, p := range some {
			d := docs.Create(p.name, &f)
			for _, e := range []text.Edit{
				{ID: "import", Patches: []text.Patch{{Insert: textOf(p.number)}}},
				{ID: "title", Pins: []text.Pin{document.TitlePin(p.title)}},
			} {
				e.Base, e.Seen, e.Key, e.Author.Name = d.Version(), d.Version(), uint64(p.number)<<1+d.Version().Sum()+1, "import"
				docs.Apply(d, &document.Edit{Edit: e, UnixMS: p.changedMS}, nil, &f)
			}
		}
		var batch kv.Batch
		err = cmp.Or(docs.BeginSave(false).AddTo(&batch), failure, ctx.Err())
		for i := 0; i < len(disks) && err == nil; i++ {
			err = disks[i].Commit(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
