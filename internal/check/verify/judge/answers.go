package judge

import (
	"net/http"
	"slices"
	"sort"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// A version stays usable for two minutes, and until it is 250,000 edits behind. These leave room for racing copies, which may count as edits.
const (
	youngBase = 110 * time.Second
	nearBase  = 220_000
)

var codes = map[int][]string{
	400: {"bad_request"},
	404: {"no_such_document"},
	409: {"id_reused", "limit_too_low", "name_taken"},
	410: {"version_too_old"},
	422: {"out_of_range"},
	429: {"no_headroom"},
	503: {"cut_off", "behind", "recovering", "overloaded"},
}

// refusals are the 4xx that each kind of sound request may get. A watcher's versions may be of any age, so at=V may get 410.
// checkReservations allows a reservation its 409 only under the ID of a hold that was released.
var refusals = map[string][]int{"edit": {400, 409, 410, 422, 429}, "read at": {410}, "reserve": {409, 429}, "limit": {409}, "name": {409}}

// checkAnswers checks the status and the fields of every answer.
func (t *trial) checkAnswers() {
	for _, c := range t.calls {
		node := t.headers[c.recorder].Nodes[c.Node].Name
		switch {
		case c.OK() || c.Status == 0:
		case c.Status == http.StatusInternalServerError && !t.calm(c.Sent, c.Done):
			t.tally.internalErrors.Add(1) // Like any 5xx, it promises nothing; a failing disk may cause it.
		case !slices.Contains(codes[c.Status], c.Code), c.Refused() && !slices.Contains(refusals[c.what], c.Status):
			t.report(wrongError, c.Done, "%s at %s: %d %s: %s", c.what, node, c.Status, c.Code, c.Detail)
		case c.Status == http.StatusTooManyRequests && !c.RetryAfter:
			t.report(wrongError, c.Done, "%s at %s: 429 without Retry-After", c.what, node)
		}
	}
	for _, e := range t.edits {
		for _, a := range e.Attempts {
			if wrong := t.wrongAnswer(e, a); wrong != "" {
				t.report(wrongError, a.Done, "%v: %s %s", e, wrong, a.Detail)
			}
		}
	}
	for _, e := range t.echoes {
		if !e.OK() || !e.Duplicate {
			t.report(appliedTwice, e.Done, "edit %s of %s was acknowledged before the sites converged, and then got %s at %s",
				e.EditID, e.Doc, outcome(e.Attempt), t.headers[0].Nodes[e.Node].Name)
		}
	}
}

func (t *trial) wrongAnswer(e *edit, a record.Attempt) string {
	switch {
	case a.OK() && e.Flaw != "":
		return "acknowledged, although it earned " + e.Flaw
	case a.OK() && (a.ID != e.Request.ID || a.Version == ""):
		return "the acknowledgement has the wrong ID or no version"
	case a.OK() && a.Duplicate && len(e.Attempts) == 1 && !e.Rival:
		return "called a duplicate the first time that it was sent"
	case a.OK() && !a.Duplicate && !e.Rival && (a.Tokens != e.Request.Tokens || a.Tokens > 0 && a.Day == ""):
		return "the acknowledgement has the wrong tokens or no day"
	case !a.Refused() || a.Code == e.Flaw:
		return ""
	case a.Code == "id_reused" && e.Rival:
		return ""
	case e.knownAt(a):
		return "refused by a node that had acknowledged it"
	case a.Status == http.StatusTooManyRequests && e.Request.Tokens > 0:
		return ""
	case a.Status == http.StatusGone && a.Done-e.BaseNewest > youngBase && t.mayBeFarBehind(e, a):
		return ""
	}
	return "refused without cause:"
}

// mayBeFarBehind says that enough edits can have followed the base for it to be forgotten.
func (t *trial) mayBeFarBehind(e *edit, a record.Attempt) bool {
	if e.BaseNewest < 0 || t.headers[0].Recorders > 1 {
		return true // Some of those edits are not on this clock.
	}
	acked := e.doc.acked[0]
	by := func(at record.Time) int {
		return sort.Search(len(acked), func(i int) bool { return acked[i].since > at })
	}
	// An edit that was applied before the refusal may have its acknowledgement much later, but within the minute.
	return by(a.Done+time.Minute)-by(e.BaseNewest)+e.doc.unanswered > nearBase
}

// knownAt says that the attempt's node had acknowledged the edit before.
func (e *edit) knownAt(a record.Attempt) bool {
	return slices.ContainsFunc(e.Attempts, func(b record.Attempt) bool { return b.OK() && b.Node == a.Node && b.Done < a.Sent })
}

// checkOnce checks an edit's fate against its answers, its rivals and the ledger, once every text has been seen.
func (t *trial) checkOnce(e *edit) {
	if e.neverApplied && e.shown.Load() {
		t.report(refusedTrace, e.sent.at, "a client saw %v", e)
	}
	if e.applied() && e.Request.Tokens > 0 && !e.charged {
		t.report(wrongCharge, e.sent.at, "no ledger has %v, which was applied", e)
	}
	for _, rival := range e.doc.ids[e.Request.ID] {
		if rival.number >= e.number || !e.applied() || !rival.applied() {
			continue
		}
		if !t.mayKeepRivals() {
			t.report(appliedTwice, min(e.sent.at, rival.sent.at), "both were applied: %v and %v", e, rival)
		}
		t.tally.bothKept.Add(1)
	}
}

func (e *edit) lastAnswer() (at record.Time) {
	for _, a := range e.Attempts {
		at = max(at, a.Done)
	}
	return at
}
