package sim

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	index "quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file checks promise 9: every change, deletions included, can be traced to its author.

// historySeeds is the first of the seeds from which the runs that read the history draw their setups.
const historySeeds = 90_000_000_000

// HistoryCoverage counts what those runs have checked.
type HistoryCoverage struct {
	ListsUnderFaults, Entries, Deletions, AcceptedSuggestions, OldVersions, Expired int
}

// RunWithHistory is Run with an index of tiny blocks, and clients that read it. The seeds take turns at large edits, reviewing, erasing and expiry.
func RunWithHistory(seed uint64, trace io.Writer) (HistoryCoverage, error) {
	setup := drawSetup(seed%2*payloadSeeds + historySeeds + seed)
	setup.History, setup.Reviews, setup.Erases = true, seed%3 == 0, seed%6 == 1
	if setup.AllShards {
		setup.AllShards, setup.Limit = false, 300*mesh.Shards
	}
	setup.Tuning.GrowthEdits = 2 + seed%7
	setup.Tuning.History = index.Tuning{BlockEdits: 1 + seed%5, JobEdits: 20, JobTime: time.Second, FarBehind: 10, ImageAfter: 500 * time.Microsecond, IdleAfter: setup.Tuning.IdleAfter}
	if seed%5 == 2 {
		setup.Tuning.History.Keep = index.KeepFor(5 * time.Second)
	}
	w := NewWorld(seed, setup, trace)
	w.reviewShare = 0.3
	for at := time.Second; at < 12*time.Second; at += w.upTo(time.Second) {
		w.after(at, w.readHistory)
	}
	_, err := w.runSeed(seed)
	return w.Traced, err
}

// readHistory asks for a fresh history, which must have every edit that had been acknowledged anywhere.
func (w *World) readHistory() {
	doc := pick(w, w.setup.Docs...)
	acknowledged := w.acknowledgedEdits(doc)
	w.submit(w.anyProcess(), doc, &pendingRequest{request: &replica.History{Doc: doc, Fresh: true}, then: func(a replica.Answer) {
		if a.Err == nil {
			w.Traced.ListsUnderFaults++
			w.withIndex(a, func(r *index.Reader) { w.wantListed(w.listHistory(r, index.Query{}), acknowledged) })
		}
	}})
}

func (w *World) acknowledgedEdits(doc string) []*edit {
	return slices.DeleteFunc(slices.Clone(w.docs[doc].edits), func(e *edit) bool { return e.acked == 0 })
}

// withIndex does nothing if the index has been deleted since the answer, as by an erasure.
func (w *World) withIndex(a replica.Answer, check func(*index.Reader)) {
	r, err := index.Open(a.Past.Past)
	if err != nil {
		return // Its disk has failed.
	}
	defer r.Close()
	if r.Version().Includes(a.Past.Indexed) {
		check(r)
	}
}

// listHistory counts the entries by what they say.
func (w *World) listHistory(r *index.Reader, q index.Query) map[string]int {
	q.Within, q.RangeAt, q.Limit, q.MaxBytes = r.Version(), r.Version(), math.MaxInt, math.MaxInt
	page, err := r.List(q)
	if err != nil {
		return nil
	}
	listed := map[string]int{}
	for _, e := range page.Entries {
		var deleted, inserted string
		for _, p := range e.Patches {
			deleted, inserted = deleted+p.Deleted, inserted+p.Inserted
		}
		listed[describeChange(e.ID, e.Author.Name, deleted, inserted)]++
	}
	return listed
}

func describeChange(id, author, deleted, inserted string) string {
	return fmt.Sprintf("%s by %q, from %q to %q", id, author, deleted, inserted)
}

func (w *World) wantListed(listed map[string]int, edits []*edit) {
	for _, e := range edits {
		change := describeChange(e.request.ID, e.request.Author.Name, string(e.deletes), string(e.inserts))
		mayBeGone := listed[change] == 0 && w.mayHaveExpired(e)
		if listed != nil && listed[change] != 1 && !mayBeGone {
			w.failf("unaccounted: the history lists %s %d times", change, listed[change])
		}
	}
}

func (w *World) expires() bool { return w.setup.Tuning.History.Keep != nil }

func (w *World) mayHaveExpired(e *edit) bool {
	return w.expires() && w.now-e.composed >= w.setup.Tuning.History.Keep()
}

// auditAccountable holds each site's history against the edits that were applied, and against the texts that readers were shown.
func (w *World) auditAccountable(doc string, applied []*edit) {
	told := map[mesh.Vector]string{}
	for _, s := range w.sites {
		a := w.call(s.process, doc, &pendingRequest{request: &replica.History{Doc: doc, Fresh: true}})
		for tries := 0; a.Err != nil && tries < 3; tries++ { // Indexing in tiny jobs can outlast a request.
			a = w.call(s.process, doc, &pendingRequest{request: &replica.History{Doc: doc, Fresh: true}})
		}
		if a.Err != nil {
			w.failf("unaccounted: %s gives no history of %s: %v", siteName(s.id), doc, a.Err)
			return
		}
		checked := false
		w.withIndex(a, func(r *index.Reader) {
			listed := w.listHistory(r, index.Query{})
			checked = listed != nil
			w.Traced.Expired += len(applied) - len(listed)
			if len(listed) > len(applied) {
				w.failf("unaccounted: %s lists %d changes of %s, and %d were applied", siteName(s.id), len(listed), doc, len(applied))
			}
			w.wantListed(listed, applied)
			w.wantListed(w.listHistory(r, index.Query{Range: &review.Everywhere}), applied)
			w.auditOldVersions(r, doc)
			story, first := tell(r), told[r.Version()]
			if first != "" && story != first && !w.expires() {
				w.failf("two histories: of %s at %v, %s has\n%sand another site\n%s", doc, r.Version(), siteName(s.id), story, first)
			}
			told[r.Version()] = story
		})
		if !checked {
			w.failf("unaccounted: %s cannot read its index of %s", siteName(s.id), doc)
		}
	}
	for _, e := range applied {
		w.Traced.Entries++
		w.Traced.Deletions += min(len(e.deletes), 1)
		if e.proposal != nil {
			w.Traced.AcceptedSuggestions++
		}
	}
}

// tell gives the whole history and those of some ranges, which must be the same at every site.
func tell(r *index.Reader) string {
	var story strings.Builder
	for _, place := range []*review.Range{nil, {From: 0, To: 2}, {From: 5, To: 5}, {From: 8, To: 14}} {
		page, err := r.List(index.Query{Refusals: true, Within: r.Version(), Range: place, RangeAt: r.Version(), Limit: math.MaxInt, MaxBytes: math.MaxInt})
		fmt.Fprintln(&story, place, err)
		for _, e := range page.Entries {
			fmt.Fprintln(&story, *e)
		}
	}
	return story.String()
}

func (w *World) auditOldVersions(r *index.Reader, doc string) {
	for range 3 {
		shown := pick(w, w.docs[doc].readings...)
		t, err := r.TextAt(shown.at)
		if errors.Is(err, document.ErrNotHeld) && w.expires() && shown.at != r.Version() {
			continue
		}
		if err != nil || t.Slice(shown.at, 0, math.MaxInt32) != string(shown.text) {
			w.failf("unaccounted: the history gives another text of %s at %v than a reader was shown: %v", doc, shown.at, err)
		}
		w.Traced.OldVersions++
	}
}
