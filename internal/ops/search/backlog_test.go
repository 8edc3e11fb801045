package search

import (
	"errors"
	"testing"
	"time"
)

func TestADocumentThatNeverRestsIsIndexedOnlyNowAndThen(t *testing.T) {
	var b backlog
	began, indexed := time.Now(), 0
	for now := began; now.Sub(began) <= 5*longestWait+time.Minute; now = now.Add(tick) {
		b.note("contract", now, false)
		for _, due := range b.due(now, restIfAsked) {
			indexed++
			b.note("contract", now, false) // An edit comes while it is read.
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

func TestAFailureWaitsItsTurnAndAnErasureDoesNot(t *testing.T) {
	var b backlog
	now := time.Now()
	b.note("lease", time.Time{}, false)
	b.finish(b.due(now, restOtherwise)[0], now, errors.New("no text"))
	if soon, later := b.due(now, restOtherwise), b.due(now.Add(2*time.Second), restOtherwise); len(soon) != 0 || len(later) != 1 {
		t.Errorf("after a failure %v is due at once, and %v later", soon, later)
	}
	b.note("lease", now, true)
	var restarted backlog
	if restarted.restore(b.unsaved()); len(b.due(now, restOtherwise)) != 1 || len(restarted.due(now, restOtherwise)) != 1 {
		t.Error("an erased document is not due at once, or not after a restart")
	}
}
