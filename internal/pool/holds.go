package pool

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Hold is a reservation: tokens set aside for one edit.
type Hold struct {
	Day     Day
	Tokens  int64
	Expires time.Time
}

// A closed ID is remembered for one to two of these, in ms, so that a late
// retry of its reservation does not hold the tokens again.
const closedFor = 30_000

// holds are a book's reservations for its open day. A request that is retried
// at several sites may make a copy at each; all but one are then discarded.
type holds struct {
	open   map[holdKey]holdCopy
	closed map[string]int64 // When each ID was last closed, in units of closedFor.
	clock  int64            // The latest of those.
}

type holdKey struct {
	id    string
	maker mesh.Site
}

type holdCopy struct {
	tokens  int64
	expires int64     // Unix ms.
	keeper  mesh.Site // Only its agent's log may close or pass this copy.
}

func newHolds() holds { return holds{open: map[holdKey]holdCopy{}, closed: map[string]int64{}} }

func (h holds) clone() holds {
	h.open, h.closed = maps.Clone(h.open), maps.Clone(h.closed)
	return h
}

func (h *holds) pass(op Op) {
	key := holdKey{op.hold, op.copy}
	if c, ok := h.open[key]; ok {
		c.keeper = op.peer.Site
		h.open[key] = c
	}
}

// close forgets the copy that the op frees. If its day is over, it has lapsed already.
func (h *holds) close(op Op, dayIsOpen bool) {
	if op.hold != "" && op.kind != opDiscard {
		h.remember(op.hold, op.at/closedFor)
	}
	if op.frees > 0 && dayIsOpen {
		delete(h.open, holdKey{op.hold, op.copy})
	}
}

func (h *holds) remember(id string, when int64) {
	if when > h.clock {
		h.clock = when
		maps.DeleteFunc(h.closed, func(_ string, then int64) bool { return then < when-1 })
	}
	if when >= h.clock-1 {
		h.closed[id] = max(h.closed[id], when)
	}
}

func (h *holds) isClosed(id string) bool {
	_, closed := h.closed[id]
	return closed
}

// find returns the copy that counts, unless the ID is closed. That is the last
// to expire, since the client may have been told of any, and then the lowest site's.
func (h *holds) find(id string) (key holdKey, last holdCopy, found bool) {
	if !h.isClosed(id) {
		for site := range mesh.Everyone.All() {
			if c, ok := h.open[holdKey{id, site}]; ok && (!found || c.expires > last.expires) {
				key, last, found = holdKey{id, site}, c, true
			}
		}
	}
	return key, last, found
}

func sortHoldKeys(keys []holdKey) []holdKey {
	slices.SortFunc(keys, func(a, b holdKey) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.maker, b.maker)) })
	return keys
}

// findHold is holds.find, as of a day that is not before the book's.
func (b *book) findHold(id string, day Day) (holdKey, holdCopy, bool) {
	if id == "" || day > b.day {
		return holdKey{}, holdCopy{}, false
	}
	return b.holds.find(id)
}

// Hold returns a reservation as the applied entries have it. It is false for
// one that is unknown, settled, released or expired, or whose day is over.
func (a *Account) Hold(id string) (Hold, bool) {
	_, c, ok := a.applied.holds.find(id)
	if !ok {
		return Hold{}, false
	}
	return Hold{a.applied.day, c.tokens, time.UnixMilli(c.expires).UTC()}, true
}

const (
	// tidyEvery is how often an account looks for holds to close.
	tidyEvery = 100 * time.Millisecond
	// graceTime is how long an expired hold is kept: an edit that came to another site just in time has yet to fetch it.
	graceTime = askLife
)

// tidyHolds frees this log's copies that have expired or no longer count, unless a request is waiting to close them.
// It leaves the ID open, for a later copy that has not come here yet.
func (a *Account) tidyHolds(t *turn) {
	h := &a.ahead.holds
	if len(h.open) == 0 || t.day > a.ahead.day || t.Now < a.tidyAt {
		return
	}
	a.tidyAt = t.Now.Add(tidyEvery)
	var done []holdKey
	for key, c := range h.open {
		counts, _, _ := h.find(key.id)
		expired := c.expires <= t.Wall.Add(-graceTime).UnixMilli()
		if a.keeps(c.keeper) && (counts != key || expired) && !slices.Contains(t.closing, key) {
			done = append(done, key)
		}
	}
	for _, key := range sortHoldKeys(done) {
		t.ops = append(t.ops, Op{kind: opDiscard, Day: t.day, hold: key.id, copy: key.maker, frees: h.open[key].tokens})
		t.closing = append(t.closing, key)
	}
}
