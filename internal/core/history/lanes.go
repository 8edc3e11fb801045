package history

import (
	"cmp"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// An index that is losing ground to its document gets lanes: indexers that share the work of describing edits, on a core each.
// Each passes every edit, which is cheap, and describes only its own. The job's indexer adds them to the blocks in order, so the index is the same.

const (
	lanes = 4
	// bytesPerLane is about the most that one Hindsight takes.
	bytesPerLane = 16 << 20
	// laneEdits are read before the lanes begin on them, and each takes runEdits in turn.
	laneEdits, runEdits = 2048, 32
	// smallEdit bounds the words of an edit that lanes take, and so the memory of those that wait to be added.
	smallEdit = 4 << 10
)

// description is what the index keeps of one edit.
type description struct {
	effects      []effect
	replacements *parted
	entry        *Entry
}

// laneRun is some edits that one lane describes. It leaves out those that depend on the index so far.
type laneRun struct {
	described [runEdits]*description
	done      chan struct{}
}

// openLanes follows the job's first edit. There are none unless the site's own text has all its edits, and can be shared.
func (x *indexer) openLanes() {
	for x.wantsLanes && x.hindsight.Doc() == x.source.thawed && len(x.lanes) < lanes {
		t := x.source.thawed.ForAnotherGoroutine()
		if t == nil {
			return
		}
		x.lanes = append(x.lanes, &indexer{past: x.past, wordless: x.wordless, source: source{thawed: t}})
	}
}

// addInLanes adds some edits, and says how many. The lanes are closed at one that is large, or whose base the text has let go.
func (x *indexer) addInLanes(order *document.Order) (added int, err error) {
	var edits []*document.Edit
	var misfit *document.Edit
	for version := x.reached(); len(edits) < laneEdits && version != x.past.Version && misfit == nil; {
		var e *document.Edit
		if e, err = order.Next(); err != nil {
			break
		}
		size := document.SizeOf(&e.Edit)
		if version[e.Site]++; size.Bytes()+size.Deleted <= smallEdit && e.OldestBase().Includes(x.hindsight.Doc().Watermark()) {
			edits = append(edits, e)
		} else {
			misfit = e
		}
	}
	if failure := x.addTogether(edits); failure != nil || misfit == nil {
		return len(edits), cmp.Or(failure, err)
	}
	x.lanes = nil
	return len(edits) + 1, x.addOne(misfit, x.past.Version)
}

func (x *indexer) addTogether(edits []*document.Edit) (err error) {
	runs := make([]laneRun, (len(edits)+runEdits-1)/runEdits)
	for i := range runs {
		runs[i].done = make(chan struct{})
	}
	from := x.reached()
	var running sync.WaitGroup
	var failures [lanes]error
	defer running.Wait() // Also after a panic, since the text that they read is released once the job has ended.
	for k, lane := range x.lanes {
		running.Go(func() {
			next := k
			failures[k] = document.Contain(func() error { return lane.describeShare(from, edits, runs, &next) })
			for ; next < len(runs); next += lanes {
				close(runs[next].done) // The indexer describes these itself.
			}
		})
	}
	for i := 0; i < len(edits) && err == nil; i++ {
		run := &runs[i/runEdits]
		if <-run.done; run.described[i%runEdits] == nil {
			err = x.addOne(edits[i], x.past.Version)
		} else {
			x.turnBlockIfFull()
			x.hindsight.Pass(&edits[i].Edit)
			x.note(edits[i], run.described[i%runEdits])
		}
	}
	running.Wait()
	return cmp.Or(err, cmp.Or(failures[:]...))
}

// describeShare is for a lane. Next is the first of its runs that it has not done.
func (x *indexer) describeShare(from mesh.Vector, edits []*document.Edit, runs []laneRun, next *int) error {
	if x.hindsight == nil {
		x.hindsight = x.source.thawed.LookBack(from)
	}
	for i, e := range edits {
		if i%runEdits == 0 && x.past.Stopped != nil {
			if err := x.past.Stopped(); err != nil {
				return err
			}
		}
		if i/runEdits != *next {
			x.hindsight.Pass(&e.Edit)
			continue
		}
		before, forRevert := x.hindsight.Version(), forRevertOf(e, x.hindsight)
		if outcome := x.hindsight.Pass(&e.Edit); standsAlone(e, outcome) {
			x.effects = nil
			d, err := x.describe(e, before, forRevert, outcome)
			if err != nil {
				return err
			}
			runs[*next].described[i%runEdits] = &d
		}
		if i%runEdits == runEdits-1 || i == len(edits)-1 {
			close(runs[*next].done)
			*next += lanes
		}
	}
	return nil
}

// standsAlone is true of an edit that entryOf describes without the index so far: it is no verdict, and no copy.
func standsAlone(e *document.Edit, outcome *text.Outcome) bool {
	act, _ := review.ParseID(e.ID)
	return act == "" && len(e.Patches) > 0 && len(outcome.Splices) > 0
}
