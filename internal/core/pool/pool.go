// Package pool keeps one daily budget of tokens from being overspent by 192
// accounts, one for each shard at each site, that do not wait for each other.
// It has no clock, file, socket or goroutine.
//
// Every token of a day is in exactly one place: an account's quota, a hold, a
// charge, or a give that is not yet taken. An account spends only its own quota,
// and says so in its own log, as an [Op]. Tokens move in one way: the giver logs
// a give; applied gives add up in a counter; the counter's one taker hears of
// the total and logs a take. A view starts by splitting the shard's quota
// afresh over its members, which takes back what an absent site had.
//
// Tokens belong to a [Date], and each account keeps its quota for every date. So if the
// clocks go back and a date is opened again, as a new [Day], it has only what was left.
// Changes of the limit, and the moves that go with them, skip the dates that were already opened,
// and are made again if such a date comes back (standing.go).
// If a date opens between such a give and its take, the taker claims that date's tokens apart (advance.go).
//
// If a shard may have lost entries, nothing is spent until all have checked their transfers (timeline.go),
// and the debts of earlier dates (past.go).
//
// A model call's hold is a debt, which can only become a charge (debts.go). A document
// may have a budget, which binds beside the pool (budgets.go). So do the caps of agents and matters (caps.go).
//
// Safety rests on those rules alone (book.go). The [Board], on which accounts
// post [Report]s, and the [Ask]s that they send each other, only steer quota
// towards demand, and may be late, lost or repeated.
package pool

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// LimitShard is the shard whose logs record changes of the limit.
const LimitShard mesh.Shard = 0

// MaxLimit is the highest limit that an administrator may set: what JSON carries exactly.
const MaxLimit = 1 << 53

// Address names an account.
type Address struct {
	Shard mesh.Shard
	Site  mesh.Site
}

const accounts = mesh.Shards * mesh.Sites

func (a Address) index() int { return int(a.Shard)*mesh.Sites + int(a.Site) }

func addressAt(i int) Address { return Address{mesh.Shard(i / mesh.Sites), mesh.Site(i % mesh.Sites)} }

func (a Address) encode(w *wire.Writer) { w.Count(a.index()) }

func decodeAddress(r *wire.Reader) Address { return addressAt(int(r.Below(accounts))) }

// Inputs is what a replica knows of its surroundings when it calls its account.
type Inputs struct {
	Now     mesh.Instant
	Wall    time.Time     // Expires holds and orders rivals. Safety never rests on it.
	WallLag time.Duration // The most by which Wall is behind, because other sites' clocks take time to be heard, or one is away.
	Today   Day           // From the node's Gate.
	Dawning bool          // From the Gate too. Requests then wait for the new day rather than be refused.
	Overdue bool          // Likewise. They then wait for it rather than be paid.
	Present mesh.SiteSet  // This site, and those whose replicas it has heard from in the last second or so.
	Slow    mesh.SiteSet  // Those of them that would keep it waiting.
	Board   *Board

	WallUnconfirmed bool // Wall is this node's clock alone, which may be fast, so no hold is freed by it.
}

// Totals is what is known of one day, in one shard or in all.
type Totals struct {
	Limit  int64             // Of the whole pool. Among accounts, only LimitShard's give it.
	Spent  int64             // The sum of BySite.
	Held   int64             // Includes holds that have lapsed, until they are discarded.
	BySite [mesh.Sites]int64 // Spent, by the site that took the edit.

	Owed        int64 // The part of Held that is debts, which will be charged to this day.
	Overrun     int64 // What this day's model calls cost beyond their charges. It is listed apart from the ledger.
	Unrecovered int64 // The overruns of all days, less what has been withheld to make up for them.
}

// Add sums another shard's totals into t.
func (t *Totals) Add(u Totals) {
	t.Limit += u.Limit
	t.Spent += u.Spent
	t.Held += u.Held
	t.Owed += u.Owed
	t.Overrun += u.Overrun
	t.Unrecovered += u.Unrecovered
	for s, n := range u.BySite {
		t.BySite[s] += n
	}
}

// Torn reports whether a sum counts some tokens twice. Shards are seen at different moments, and one
// may show tokens taken and used while another does not yet show the release, refund or raise that freed them.
func (t Totals) Torn() bool { return t.Held > t.Limit-t.Spent }

// Bounded leaves out as much of a torn sum's holds as must have been closed for its charges to be paid.
func (t Totals) Bounded() Totals {
	t.Held = min(t.Held, max(t.Limit-t.Spent, 0))
	return t
}

// share is the i-th of n parts of total, which differ by at most one.
func share(total int64, i, n int) int64 {
	part := total / int64(n)
	if int64(i) < total%int64(n) {
		part++
	}
	return part
}

func sum(bySite [mesh.Sites]int64) int64 { return bySite[0] + bySite[1] + bySite[2] }

// decodeAmount reads a number of tokens, or a day, that may not be negative.
func decodeAmount(r *wire.Reader) int64 { return int64(r.Below(1 << 63)) }
