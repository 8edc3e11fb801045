package judge

import (
	"net/http"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// checkReservations holds every answer to a reservation to what was asked.
func (t *trial) checkReservations() {
	for _, h := range t.reservations {
		switch {
		case h.OK() && (h.Short != 0 || h.Reservation == ""):
			t.report(emptyHold, h.Done, "reservation %s of %d tokens got 200, with %d tokens and the handle %q", h.ID, h.Tokens, h.Tokens-h.Short, h.Reservation)
		case h.Status == http.StatusConflict && (h.Code != "id_reused" || !t.wasFreed(h)):
			t.report(wrongError, h.Done, "reservation %s, never released or settled: %d %s: %s", h.ID, h.Status, h.Code, h.Detail)
		}
	}
}

// wasFreed says that a reservation repeats the ID of a followed hold, which someone had tried to free.
func (t *trial) wasFreed(h *record.Hold) bool {
	return slices.ContainsFunc(t.followed, func(f *record.FollowedHold) bool { return f.ID == h.ID && f.Freeing[0].Sent < h.Done })
}

// checkFollowedHold holds the lists of healthy sites to what had been done to a hold.
func (t *trial) checkFollowedHold(h *record.FollowedHold) {
	first, last := h.Freeing[0], h.Freeing[len(h.Freeing)-1]
	for _, look := range h.Looks {
		node := t.headers[0].Nodes[look.Node]
		if !look.OK() || look.Stale || !t.healthy(node.Site, h.Hold.Sent, look.Done) {
			continue
		}
		askedAgain := h.Again != nil && h.Again.Sent < look.Done && !h.Again.Refused()
		switch {
		case look.Done < first.Sent:
			if t.mustBeListed(h.Hold, look) && look.Tokens != h.Hold.Tokens {
				t.report(holdList, look.Done, "%s lists %d tokens for %s, which was granted %d at %.3fs", node.Name, look.Tokens, h.ID, h.Hold.Tokens, h.Hold.Done.Seconds())
			}
		case askedAgain:
			// If the release had no clear answer, it may have come after the second request.
			if last.OK() && t.mustBeListed(h.Again, look) && look.Tokens == 0 {
				t.report(holdList, look.Done, "%s does not list %s, which was released and then granted again at %.3fs", node.Name, h.ID, h.Again.Done.Seconds())
			}
		case last.OK() && look.Sent >= last.Done+record.FreedWithin && look.Tokens != 0:
			t.report(holdList, look.Done, "%s still lists %s, freed by its %s at %.3fs", node.Name, h.ID, h.FreedBy, last.Done.Seconds())
		}
	}
}

// mustBeListed says that a hold had had time to be listed, and can neither have expired nor have lapsed with its day.
func (t *trial) mustBeListed(h *record.Hold, look record.Look) bool {
	header := t.headers[0]
	dayEnds := time.Unix(0, dayKey(h.Day)).Add(header.Period).Sub(header.Began)
	return h.OK() && look.Sent >= h.Done+record.ListedWithin && look.Done < min(h.Sent+h.TTL, dayEnds) && t.clocksRight(h.Sent, look.Done)
}
