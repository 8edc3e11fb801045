package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// returnSeeds is added to a seed of any kind, so that sites miss the making of documents, and their snapshots leave those out.
// The list's index then has volumes of a few lines.
const returnSeeds = 2 * listingSeeds

// newDocs come into use one by one, in the first shard.
const newDocs, newDocEvery = 7, 1400 * time.Millisecond

func drawReturns(seed uint64) Setup {
	setup := drawSetup(seed - returnSeeds)
	setup.Returns, setup.Docs = true, slices.Clone(setup.Docs)
	t := &setup.Tuning
	t.ManyNew, t.PageRecords, t.List = 1, 1+int(seed/2%2), doclist.Sizes{Least: 2, Volume: 3}
	t.TailBytes = min(t.TailBytes, 400)
	for n, total := 0, len(setup.Docs)+newDocs; len(setup.Docs) < total; n++ {
		if doc := fmt.Sprint("new", n); mesh.ShardOf(doc) == mesh.ShardOf(setup.Docs[0]) {
			setup.Docs = append(setup.Docs, doc)
		}
	}
	setup.Docs[len(setup.Docs)-newDocs/2] = setup.Docs[0] + "~new"
	return setup
}

// ReturnCoverage counts what the seeds reached.
type ReturnCoverage struct{ SnapshotsLeavingOut, IndexedLists int }

// RunWithReturns is Run for such a seed.
func RunWithReturns(seed uint64, trace io.Writer) (ReturnCoverage, error) {
	w := NewWorld(returnSeeds+seed, drawReturns(returnSeeds+seed), trace)
	_, err := w.runSeed(returnSeeds + seed)
	for _, p := range w.processes {
		for _, h := range p.hosted {
			w.returns.SnapshotsLeavingOut += int(h.Condition().SnapshotsLeavingOut)
		}
	}
	return w.returns, err
}

func (w *World) docsInUse() []string {
	if !w.setup.Returns {
		return w.setup.Docs
	}
	toCome := min(int(max(w.chaosEnds-w.now, 0)/newDocEvery), newDocs)
	return w.setup.Docs[:len(w.setup.Docs)-toCome]
}

// auditLists compares each site's list from its index with that from its records, and with the first site's.
func (w *World) auditLists() {
	doc := w.setup.Docs[0]
	var first []doclist.Entry
	for _, s := range w.sites {
		a := w.call(s.process, doc, &pendingRequest{request: &replica.Search{}, apart: true})
		if a.Err != nil {
			w.failf("%s gives no list: %v", siteName(s.id), a.Err)
			return
		}
		find := func(shard doclist.Shard) []doclist.Entry {
			search := doclist.NewSearch(doclist.Query{Names: doclist.SpansOf([]string{"*"}, nil), Order: doclist.ByChange, Limit: 1000}, func() error { return nil })
			if err := search.Add(&shard); err != nil {
				w.failf("%s cannot search its list: %v", siteName(s.id), err)
			}
			return search.Found()
		}
		shard := *a.Searchable
		indexed := find(shard)
		if lacks, _ := shard.Index.LacksVolumes(w.setup.Tuning.List); !lacks {
			w.returns.IndexedLists++
		}
		shard.Index.Table = kv.Table("none")
		if s.id == 0 {
			first = indexed
		}
		if scanned := find(shard); !slices.Equal(indexed, scanned) || !slices.Equal(indexed, first) {
			w.failf("%s lists %v from its index and %v from its records, and the first site %v", siteName(s.id), indexed, scanned, first)
		}
	}
}
