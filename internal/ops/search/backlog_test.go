package search

import (
	"errors"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/node/loop"
)

var edit, comment = change.KindsOf(change.Changed), change.KindsOf(change.Changed, change.Comment)

// allDue is in the order in which the indexer takes them.
func (b *backlog) allDue(now time.Time, rest time.Duration) (tasks []task) {
	for r := range ranks {
		tasks = append(tasks, b.due(nil, r, now, rest)...)
	}
	return tasks
}

func TestADocumentThatNeverRestsIsIndexedOnlyNowAndThen(t *testing.T) {
	var b backlog
	began, indexed := time.Now(), 0
	for now := began; now.Sub(began) <= 5*longestWait+time.Minute; now = now.Add(tick) {
		b.note("contract", now, edit)
		for _, due := range b.allDue(now, restIfAsked) {
			indexed++
			b.note("contract", now, edit) // An edit comes while it is read.
			b.finish(due, now, nil)
		}
		if waiting, _ := b.lacks(); len(waiting) != 1 {
			t.Fatalf("after %v it no longer waits", now.Sub(began))
		}
	}
	if indexed != 5 {
		t.Errorf("it was indexed %d times", indexed)
	}
}

func TestACommentDoesNotWaitForEditsToPauseNorForOldDocuments(t *testing.T) {
	var b backlog
	began := time.Now()
	b.note("archive", time.Time{}, 0)
	b.note("contract", began, comment)
	var first []string
	for now := began; now.Sub(began) < time.Minute; now = now.Add(tick) {
		b.note("contract", now, edit)
		if due := b.allDue(now, restIfAsked); len(due) > 1 {
			first = append(first, due[0].doc+" at "+now.Sub(began).String())
			b.note("contract", now, edit)
			b.finish(due[0], now, nil)
		}
	}
	if len(first) != 1 || first[0] != "contract at 3s" {
		t.Errorf("the indexer took %q first", first)
	}
}

func TestAFailureWaitsItsTurnAndAnErasureDoesNot(t *testing.T) {
	var b backlog
	now := time.Now()
	b.note("lease", time.Time{}, 0)
	b.finish(b.allDue(now, restOtherwise)[0], now, errors.New("no text"))
	if soon, later := b.allDue(now, restOtherwise), b.allDue(now.Add(2*time.Second), restOtherwise); len(soon) != 0 || len(later) != 1 {
		t.Errorf("after a failure %v is due at once, and %v later", soon, later)
	}
	b.note("lease", now, change.KindsOf(change.Erased))
	var restarted backlog
	if restarted.restore(b.unsaved()); len(b.allDue(now, restOtherwise)) != 1 || len(restarted.allDue(now, restOtherwise)) != 1 {
		t.Error("an erased document is not due at once, or not after a restart")
	}
}

func TestNoTextIsTakenFromAReplicaThatMayBeBehindTheBookmark(t *testing.T) {
	b, h := backlog{}, new(loop.Host)
	b.note("lease", time.Time{}, 0)
	early := b.due(h, listedRank, time.Now(), restOtherwise)
	if b.level = h; len(early) != 0 || len(b.due(h, listedRank, time.Now(), restOtherwise)) != 1 {
		t.Errorf("%v is due before the replica is level, or nothing after", early)
	}
}
