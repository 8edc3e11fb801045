package service

import (
	"testing"
	"time"
)

// The other site is heard, but its lines are thin, so its last entry has yet to come.
func TestADateIsNotClosedWhileAMemberHasLoggedMoreThanIsHere(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "Pay.")
	r.writable = true
	isClosed := func() bool { return r.ask(&Closed{Before: 1, Since: time.Time{}.Add(-closingTime)}).IsClosed }
	if r.logged[1] = 1; isClosed() {
		t.Error("it is closed, though a charge may be on its way")
	}
	r.applyRemote("Now: ")
	if !isClosed() {
		t.Error("it is not closed, though all is here")
	}
}
