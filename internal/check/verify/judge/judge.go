// Package judge holds a record against the promises of docs/promises.md.
//
// It knows no merge algorithm and never looks inside a version. Every word in a check is unique, so a text
// proves which edits it has and which it lacks (view.go), and all texts must fit one order of words (order.go).
// The judge convicts only on proof: what the record leaves open is given to the system.
package judge

import (
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// trial is one round's record, while it is judged.
type trial struct {
	findings
	headers []*record.Header // By recorder.
	clocks  clocks
	docs    map[string]*document
	edits   []*edit
	reads   []*read
	finals  []*read
	denied  []*record.Read // Plain reads that got a 5xx.
	calls   []call         // Every request, whatever it asked.
	pools   []*record.Pool
	limits  []*record.Limit
	holds   map[string]*record.Hold
	faults  []*record.Fault
	hiccups []*record.Hiccup
	echoes  []*record.Echo
	ledgers []*record.Ledger
	closing *record.Closing
	skipped int64
	names   names
	tally   tally

	retirements []*record.Fault

	reservations []*record.Hold // Every attempt; holds has those that were granted, by handle.
	followed     []*record.FollowedHold
	revocations  []*record.Revocation
	scripts      []*record.Fault // What clients did. These are kept out of faults, so that they excuse nothing.
}

// Judge judges the one round that is recorded in and under dirs. An error means that the record cannot be judged.
func Judge(dirs ...string) (*Verdict, error) {
	files, err := record.Find(dirs...)
	if err != nil {
		return nil, err
	}
	t, err := load(files)
	if err != nil {
		return nil, err
	}
	t.checkAnswers()
	t.checkNames()
	if err := t.checkTexts(files); err != nil {
		return nil, err
	}
	days := t.checkLedgers()
	t.checkFinalTexts()
	for _, d := range t.docs {
		t.checkOrder(d)
	}
	t.checkPool(days)
	t.checkReservations()
	t.checkAvailability()
	return t.verdict(days), nil
}

// checkTexts judges every text that a client saw. Watchers and large reads are streamed from disk.
func (t *trial) checkTexts(files []record.File) error {
	var group errgroup.Group
	workers := min(runtime.GOMAXPROCS(0), 8)
	group.SetLimit(workers)
	for _, f := range files {
		switch {
		case strings.HasPrefix(f.Part, "watch"):
			group.Go(func() error { return t.replay(f) })
		case strings.HasPrefix(f.Part, "range"):
			group.Go(func() error { return t.replayRange(f) })
		case f.Part == "texts":
			group.Go(func() error { return t.checkLargeReads(f) })
		}
	}
	for worker := range workers {
		group.Go(func() error {
			views := views{}
			for i := worker; i < len(t.reads); i += workers {
				t.checkRead(t.reads[i], views)
			}
			return nil
		})
	}
	return group.Wait()
}

func (t *trial) checkLargeReads(f record.File) error {
	views := views{}
	return f.Each(func(event record.Event) {
		if r := t.newRead(event.Read, f.Recorder); r != nil {
			t.checkRead(r, views)
		}
	})
}
