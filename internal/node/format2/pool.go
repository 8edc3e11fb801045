package format2

import (
	"cmp"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// actions is indexed by an op's first byte.
var actions = []pool.Action{
	pool.DoNothing, pool.DoCharge, pool.DoGive, pool.DoTake, pool.DoHold, pool.DoRelease, pool.DoDiscard, pool.DoPass, pool.DoAdjust,
}

func readOp(r *wire.Reader) (op pool.ImportedOp) {
	op.Action = actions[r.Below(uint64(len(actions)))]
	if op.Action == pool.DoNothing {
		return op
	}
	op.Day, op.Tokens = readDay(r), r.Int()
	if op.Action == pool.DoGive || op.Action == pool.DoTake || op.Action == pool.DoPass {
		op.Later, op.Peer = r.Below(2) == 1, readAddress(r)
	}
	op.Hold = r.Text()
	if op.Hold != "" {
		op.Copy, op.Frees, op.AtMS = r.Site(), readAmount(r), r.Int()
	}
	if op.Action == pool.DoHold || op.Frees > 0 {
		op.Spender = spenderOfHold(op.Hold)
	}
	if op.Action == pool.DoHold {
		op.Holder = holderOf(op.Hold, op.AtMS)
	}
	return op
}

// opOfEdit counts a charge against the edit's document and agent, unless it is counted with its hold.
// Only the ID is asked for the agent, since the ledger has no more.
func opOfEdit(op pool.ImportedOp, doc, id string) pool.Op {
	if op.Action == pool.DoCharge && op.Frees == 0 {
		op.Spender = pool.SpenderOf(doc, agentOf(id))
	}
	return op.Op()
}

// agentOf relies on a credential's IDs beginning with its name.
func agentOf(id string) string { return id[:max(strings.IndexAny(id, ":/"), 0)] }

// splitHold reads a hold's ID in the pool, which is "document\nowner\nID". Without security the owner is empty.
func splitHold(key string) (doc, agent string) {
	doc, rest, _ := strings.Cut(key, "\n")
	owner, id, _ := strings.Cut(rest, "\n")
	return doc, cmp.Or(owner, agentOf(id))
}

func spenderOfHold(key string) pool.Spender { return pool.SpenderOf(splitHold(key)) }

// holderOf cannot know the credential. It dates that by the earliest that the hold can have been made.
func holderOf(key string, expiresMS int64) pool.Holder {
	const longestHold = 10 * time.Minute
	_, agent := splitHold(key)
	return pool.Holder{Name: agent, IssuedMS: expiresMS - longestHold.Milliseconds()}
}

func readStatement(r *wire.Reader) pool.Statement {
	s := pool.Statement{View: r.Uint(), Members: r.SiteSet(), Day: readDay(r), LimitOwner: r.Site(), Today: readBalance(r), Later: readBalance(r)}
	for range r.Count() {
		h := pool.OpenHold{ID: r.Text(), Maker: r.Site(), Tokens: readAmount(r), ExpiresMS: r.Int(), Keeper: r.Site()}
		h.Holder, h.Spender = holderOf(h.ID, h.ExpiresMS), spenderOfHold(h.ID)
		s.Holds = append(s.Holds, h)
	}
	const periodMS = 30_000
	period := r.Int()
	s.ClosedHolds = map[string]int64{}
	for range r.Count() {
		id := r.Text()
		s.ClosedHolds[id] = (period - r.Int()) * periodMS
	}
	s.FoundingLimit, s.LimitChanges = r.Int(), r.Uint()
	for range r.Count() {
		s.Limits = append(s.Limits, pool.DayLimit{Day: readDay(r), Limit: r.Int()})
	}
	var day pool.Day
	for range r.Count() {
		day += pool.Day(r.Int())
		s.Days = append(s.Days, pool.DayStatement{Day: day, BySite: readBySite(r), Held: r.Int()})
	}
	return s
}

func readBalance(r *wire.Reader) pool.Balance {
	return pool.Balance{Quota: readBySite(r), Given: readCounters(r), Taken: readCounters(r)}
}

func readCounters(r *wire.Reader) map[pool.Address]int64 {
	totals := map[pool.Address]int64{}
	for range r.Count() {
		peer := readAddress(r)
		totals[peer] = readAmount(r)
	}
	return totals
}

func readAddress(r *wire.Reader) pool.Address {
	index := r.Below(mesh.Shards * mesh.Sites)
	return pool.Address{Shard: mesh.Shard(index / mesh.Sites), Site: mesh.Site(index % mesh.Sites)}
}

func readBySite(r *wire.Reader) [mesh.Sites]int64 {
	return [mesh.Sites]int64{r.Int(), r.Int(), r.Int()}
}

func readAmount(r *wire.Reader) int64 { return int64(r.Below(1 << 63)) }

// readDay is below 1<<43 even with periods of a millisecond, so it never counts as a rewind.
func readDay(r *wire.Reader) pool.Day { return pool.Day(r.Below(1 << 43)) }
