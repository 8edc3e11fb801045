package main

import (
	"syscall"
	"testing"
	"time"
)

// docs/api.md, Erasing: "A retry of an edit that was charged still gets its 200."
func TestARetryOfAChargedEditGetsItsAnswerAfterAnErasure(t *testing.T) {
	t.Parallel()
	r := stage(t, 1)
	n := r.nodes[0]
	base := r.create("lease", "one two three four\n")
	requests := map[string]rec{
		"a plain edit":         r.edit("bot0", "lease", base, "merge", 10, 0, "one", "1"),
		"an if_unchanged edit": r.edit("bot0", "lease", base, "if_unchanged", 20, 8, "three", "3"),
		"a replace":            r.send("edit", "bot0", "POST", "lease", "/replace", obj{"id": r.id("bot0"), "base": base, "old": "four", "new": "4", "tokens": 30}, nil),
	}
	for what, c := range requests {
		if x := r.need(t, c, n); x.Status != 200 {
			t.Fatalf("%s: %v", what, x)
		}
	}
	r.need(t, r.send("erase", "admin", "DELETE", "lease", "", nil, nil), n)
	if spent := r.need(t, admin("pool", "GET", "/v1/pool", nil), n).Body.num("spent"); spent != 60 {
		t.Fatalf("spent is %d", spent)
	}
	for what, c := range requests {
		if x := r.at(c, n); x.Status != 200 {
			t.Errorf("%s was applied and charged, but its retry gets %d %s%s", what, x.Status, x.Body.str("code"), x.Body.str("state"))
		}
	}
}

// Kestrel Bay's clock is slow, and Northmoor is down. Varnholm's clock is right, and takes the edit.
// docs/history.md: each time "is the clock of the site that took the edit", and a revert undoes "what that author has done since that time".
func TestAnEditIsNotStampedWithAnotherSitesWrongClock(t *testing.T) {
	t.Parallel()
	r := stage(t, 1, 0, -5*time.Hour)
	n := r.nodes[0]
	base := r.create("lease", "The Tenant shall not sublet.\n")
	r.end(r.nodes[2], syscall.SIGTERM)
	time.Sleep(5 * time.Second)
	since := time.Now().Add(-time.Hour).UTC().Format(time.RFC3339)
	r.need(t, r.edit("eve", "lease", base, "merge", 0, 17, "not ", ""), n)
	if !r.startAll("again") {
		t.Fatal("the cluster did not recover")
	}
	entry := r.need(t, get("history", "ann", "lease", "/history?author=eve"), n).Body.list("entries")[0]
	if age := time.Since(must(time.Parse(time.RFC3339, entry.str("time")))); age > time.Minute {
		t.Errorf("an edit of some seconds ago, at a site whose clock is right, is %v old in the history", age.Round(time.Minute))
	}
	undo := r.need(t, r.send("revert", "ann", "POST", "lease", "/revert", obj{"id": "ann:1", "author": "eve", "since": since}, nil), n)
	if len(undo.Body.strs("suggestions")) == 0 {
		t.Errorf("a revert of the last hour gets %d, and proposes nothing", undo.Status)
	}
}
