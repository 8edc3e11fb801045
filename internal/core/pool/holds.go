package pool

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"
	"unique"

	"github.com/google/btree"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Hold is a reservation: tokens set aside for one edit.
type Hold struct {
	ID      string
	Holder  Holder
	Day     Day
	Tokens  int64
	Expires time.Time
	Owed    bool   // It is a debt.
	Model   string // Of a debt.
}

// Holder says who made a hold. Without security it has only a name.
type Holder struct {
	Name       string
	Credential string // The credential's ID.
	IssuedMS   int64  // A revocation of its name covers the credential unless it is earlier than this.
	Follows    bool   // The credential claims to follow a revocation of its name, a millisecond before IssuedMS.
}

// holderRef is a Holder in one word, since every op has room for one. The zero value is the zero Holder.
type holderRef struct{ handle unique.Handle[Holder] }

func refTo(holder Holder) holderRef {
	if holder == (Holder{}) {
		return holderRef{}
	}
	return holderRef{unique.Make(holder)}
}

func (ref holderRef) holder() Holder {
	if ref == (holderRef{}) {
		return Holder{}
	}
	return ref.handle.Value()
}

// A closed ID is remembered for one to two of these, in ms, so that a late
// retry of its reservation does not hold the tokens again.
const closedFor = 30_000

// holds are a book's reservations for its open day. A request that is retried
// at several sites may make a copy at each; all but one are then discarded.
// If different requests did so, a smaller copy that outlasts the largest is kept to follow it.
//
// No operation but encoding visits every hold, and the trees are copied on write, so a clone is cheap.
type holds struct {
	open  *btree.BTreeG[*holdCopy] // By key.
	due   *btree.BTreeG[dueCopy]   // The same copies, by keeper and then by discardAt.
	usage usageByHolder

	// The IDs that were last closed in the period called clock, and in the one before it.
	closed, closedBefore idSet
	clock                int64 // In units of closedFor.
}

type holdKey struct {
	id    string
	maker mesh.Site
}

func (k holdKey) less(o holdKey) bool {
	if k.id != o.id {
		return k.id < o.id
	}
	return k.maker < o.maker
}

// A holdCopy is shared between clones, so it is replaced and never changed.
type holdCopy struct {
	holdKey
	holder  holderRef
	spender Spender
	tokens  int64
	expires int64     // Unix ms.
	keeper  mesh.Site // Only its agent's log may close or pass this copy.

	discardAt int64 // Its expiry, or atOnce if it is not needed.
	extension wire.Extension
}

const atOnce = math.MinInt64

func lessByKey(a, b *holdCopy) bool { return a.holdKey.less(b.holdKey) }

// dueCopy repeats the fields that order it. A search then stays within the tree's nodes, which spares it most of its cache misses.
type dueCopy struct {
	keeper    mesh.Site
	discardAt int64
	copy      *holdCopy // nil in a bound, which comes before all that are due with it
}

func (c *holdCopy) asDue() dueCopy { return dueCopy{c.keeper, c.discardAt, c} }

func lessByDiscard(a, b dueCopy) bool {
	if a.keeper != b.keeper {
		return a.keeper < b.keeper
	}
	if a.discardAt != b.discardAt {
		return a.discardAt < b.discardAt
	}
	if a.copy == nil || b.copy == nil {
		return b.copy != nil
	}
	return a.copy != b.copy && lessByKey(a.copy, b.copy)
}

const treeDegree = 16

func newHolds() holds {
	h := holds{closed: newIDSet(), closedBefore: newIDSet()}
	h.lapse()
	return h
}

func (h holds) clone() holds {
	h.open, h.due, h.usage = h.open.Clone(), h.due.Clone(), h.usage.clone()
	h.closed, h.closedBefore = h.closed.clone(), h.closedBefore.clone()
	return h
}

// lapse forgets every hold, when their day ends.
func (h *holds) lapse() {
	h.open, h.due = btree.NewG(treeDegree, lessByKey), btree.NewG(treeDegree, lessByDiscard)
	h.usage = newUsageByHolder()
}

// add records the copy that a site's op makes.
func (h *holds) add(site mesh.Site, op Op) {
	h.put(holdCopy{holdKey: holdKey{op.hold, site}, holder: op.holder, spender: op.spender,
		tokens: op.Tokens, expires: op.at, keeper: site, discardAt: op.at, extension: op.Extension})
	h.reschedule(op.hold)
}

func (h *holds) pass(op Op) {
	if c, ok := h.open.Get(&holdCopy{holdKey: holdKey{op.hold, op.copy}}); ok {
		passed := *c
		passed.keeper = op.peer.Site
		h.put(passed)
	}
}

// close applies an op that [Op.ending] made. If the hold's day is over, it has lapsed already.
func (h *holds) close(op Op, dayIsOpen bool) {
	if op.hold == "" {
		return
	}
	if op.kind != opDiscard {
		h.remember(op.hold, op.at/closedFor)
	}
	if op.frees > 0 && dayIsOpen {
		h.remove(holdKey{op.hold, op.copy})
	}
	h.reschedule(op.hold)
}

// ending returns the op, made to end a copy of a hold and return its tokens to this log's quota.
// Every end of a hold within its day comes through here: a charge, a release or a discard.
func (op Op) ending(c *holdCopy) Op {
	op.hold, op.copy, op.frees, op.spender = c.id, c.maker, c.tokens, c.spender
	return op
}

// put and remove keep the two trees and the usage in step.
func (h *holds) put(c holdCopy) {
	if old, replaced := h.open.ReplaceOrInsert(&c); replaced {
		h.unlist(old)
	}
	h.due.ReplaceOrInsert(c.asDue())
	h.usage.add(c.holder, c.keeper, Usage{1, c.tokens})
}

func (h *holds) remove(key holdKey) {
	if c, ok := h.open.Delete(&holdCopy{holdKey: key}); ok {
		h.unlist(c)
	}
}

func (h *holds) unlist(c *holdCopy) {
	h.due.Delete(c.asDue())
	h.usage.add(c.holder, c.keeper, Usage{-1, -c.tokens})
}

// reschedule sets when each copy of a hold is to be discarded, after a change to which of them are needed.
func (h *holds) reschedule(id string) {
	for _, c := range h.copies(id) {
		scheduled := *c
		scheduled.discardAt = atOnce
		if h.needs(c) {
			scheduled.discardAt = c.expires
		}
		if scheduled != *c {
			h.put(scheduled)
		}
	}
}

// closingTime dates the end of a hold. Wall steps back to a slow clock when a site is lost, and an ID that was closed by that would be forgotten at once.
func (h *holds) closingTime(v Inputs) (unixMS int64) {
	if v.Wall.UnixMilli()/closedFor < h.clock-1 {
		return v.Wall.Add(v.WallLag).UnixMilli()
	}
	return v.Wall.UnixMilli()
}

func (h *holds) remember(id string, when int64) {
	switch {
	case when == h.clock+1:
		h.closed, h.closedBefore, h.clock = newIDSet(), h.closed, when
	case when > h.clock:
		h.closed, h.closedBefore, h.clock = newIDSet(), newIDSet(), when
	}
	switch {
	case when == h.clock:
		h.closed.add(id)
		h.closedBefore.remove(id)
	case when == h.clock-1 && !h.closed.has(id):
		h.closedBefore.add(id)
	}
}

func (h *holds) isClosed(id string) bool { return h.closed.has(id) || h.closedBefore.has(id) }

// copies returns a hold's open copies, the lowest site's first.
func (h *holds) copies(id string) (copies []*holdCopy) {
	h.open.AscendGreaterOrEqual(&holdCopy{holdKey: holdKey{id: id}}, func(c *holdCopy) bool {
		if c.id == id {
			copies = append(copies, c)
		}
		return c.id == id
	})
	return copies
}

// find returns the copy that counts, or nil if there is none or the ID is closed.
func (h *holds) find(id string) *holdCopy {
	copies := h.copies(id)
	if len(copies) == 0 || h.isClosed(id) {
		return nil
	}
	return slices.MinFunc(copies, byPrecedence)
}

// byPrecedence puts the largest copy first, then the last to expire, and then the lowest site's.
func byPrecedence(a, b *holdCopy) int {
	return cmp.Or(cmp.Compare(b.tokens, a.tokens), cmp.Compare(b.expires, a.expires), cmp.Compare(a.maker, b.maker))
}

// needs reports whether a copy promises something that no other does, since the client may have been told of any.
func (h *holds) needs(c *holdCopy) bool {
	covers := func(other *holdCopy) bool { return byPrecedence(other, c) < 0 && other.expires >= c.expires }
	return !h.isClosed(c.id) && !slices.ContainsFunc(h.copies(c.id), covers)
}

// findHold is holds.find, as of a day that is not before the book's.
func (b *book) findHold(id string, day Day) *holdCopy {
	if id == "" || day > b.day {
		return nil
	}
	return b.holds.find(id)
}

func (c *holdCopy) on(day Day) Hold {
	return Hold{ID: c.id, Holder: c.holder.holder(), Day: day, Tokens: c.tokens, Expires: time.UnixMilli(c.expires).UTC()}
}

// Hold returns a reservation as the applied entries have it. It is false for
// one that is unknown, settled, released or discarded, or whose day is over.
func (a *Account) Hold(v Inputs, id string) (Hold, bool) {
	c := a.applied.findHold(id, a.day(v))
	if c == nil {
		return Hold{}, false
	}
	return c.on(a.applied.day), true
}

// HoldList is a shard's open holds at one moment. It may be read on any goroutine, so a long list delays no edit.
type HoldList struct {
	day   Day
	holds holds
	debts *btree.BTreeG[*debt]
}

// Holds returns the open holds as the applied entries have them, in constant time.
func (a *Account) Holds(v Inputs) *HoldList {
	b := a.applied
	if a.day(v) > b.day {
		return &HoldList{holds: newHolds(), debts: b.debts.byID.Clone()}
	}
	return &HoldList{b.day, holds{open: b.holds.open.Clone(), closed: b.holds.closed.clone(), closedBefore: b.holds.closedBefore.clone()}, b.debts.byID.Clone()}
}

// After yields each hold and debt whose ID sorts beyond the given one, once and in that order.
func (l *HoldList) After(id string) iter.Seq[Hold] {
	return func(yield func(Hold) bool) {
		nextHold, stop := iter.Pull(l.reservationsAfter(id))
		defer stop()
		hold, more := nextHold()
		wanted := true
		l.debts.AscendGreaterOrEqual(&debt{id: id + "\x00"}, func(d *debt) bool {
			for wanted && more && hold.ID < d.id {
				wanted = yield(hold)
				hold, more = nextHold()
			}
			wanted = wanted && yield(d.asHold())
			return wanted
		})
		for wanted && more {
			wanted = yield(hold)
			hold, more = nextHold()
		}
	}
}

func (l *HoldList) reservationsAfter(id string) iter.Seq[Hold] {
	return func(yield func(Hold) bool) {
		l.holds.open.AscendGreaterOrEqual(&holdCopy{holdKey: holdKey{id, mesh.Sites}}, func(c *holdCopy) bool {
			if l.holds.find(c.id) != c {
				return true
			}
			return yield(c.on(l.day))
		})
	}
}

const (
	// graceTime is how long an expired hold is kept: an edit that came to another site just in time has yet to fetch it.
	graceTime = askLife
	// maxDiscards bounds one cycle's entries, so that edits do not queue behind many holds that expire together.
	maxDiscards = 128
)

// discardHolds frees this log's copies that have expired or no longer count, unless a request is waiting to close them.
// It leaves the ID open, for a later copy that has not come here yet.
func (a *Account) discardHolds(t *cycle) {
	h := &a.ahead.holds
	if h.open.Len() == 0 || t.day > a.ahead.day {
		return
	}
	expiredBy, discards := t.Wall.Add(-graceTime).UnixMilli(), 0
	if t.WallUnconfirmed {
		expiredBy = atOnce // Only the copies that do not count are due.
	}
	for keeper := range mesh.Everyone.All() {
		if !a.keeps(keeper) {
			continue
		}
		first, end := dueCopy{keeper: keeper, discardAt: atOnce}, dueCopy{keeper: keeper, discardAt: expiredBy + 1}
		h.due.AscendRange(first, end, func(due dueCopy) bool {
			c := due.copy
			// A copy that is due at once is needed again if its ID's closing has been forgotten meanwhile.
			stands := c.expires > expiredBy && h.needs(c)
			if discards < maxDiscards && !stands && !slices.Contains(t.closing, c.holdKey) {
				t.ops = append(t.ops, Op{kind: opDiscard, Day: t.day}.ending(c))
				t.closing = append(t.closing, c.holdKey)
				discards++
			}
			return discards < maxDiscards
		})
	}
}

// HasExpiredHoldAt reports whether a hold that has expired waits for a site to discard it. If that site is absent, only a view without it frees the tokens.
func (a *Account) HasExpiredHoldAt(v Inputs, site mesh.Site) (found bool) {
	if a.day(v) > a.ahead.day {
		return false
	}
	for keeper := range mesh.Everyone.All() {
		if a.ahead.agent(keeper) == site {
			first, end := dueCopy{keeper: keeper, discardAt: atOnce}, dueCopy{keeper: keeper, discardAt: v.Wall.UnixMilli()}
			a.ahead.holds.due.AscendRange(first, end, func(dueCopy) bool {
				found = true
				return false
			})
		}
	}
	return found
}

// manyClosed is how many closed IDs are worth an entry to forget.
const manyClosed = 256

// forgetClosed is for a shard that has gone quiet. Only the closing of an ID moves their clock on, so it closes one that no client can name.
func (a *Account) forgetClosed(t *cycle) {
	h, now := &a.ahead.holds, t.Wall.UnixMilli()
	if h.closed.len()+h.closedBefore.len() >= manyClosed && now/closedFor > h.clock+1 && !t.WallUnconfirmed {
		t.ops = append(t.ops, Op{kind: opRelease, Day: t.day, hold: "-", at: now})
	}
}
