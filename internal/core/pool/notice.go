package pool

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// An empty pool is refused at once, with no word to another site. But the request may be the retry of
// an edit that another site has just applied, or name a hold that it has just granted. Those took
// tokens that were under the limit and unspent, so they still look so from here, unless the limit
// was raised. A raise is therefore announced on the board before it is made.
const (
	// RecentNews is the age of a site's news within which it cannot have raised the limit unannounced.
	RecentNews = 650 * time.Millisecond
	// noticeTime also allows for the wait until a report is sent.
	noticeTime = RecentNews + 150*time.Millisecond
)

// A notice stands for as long as a raise of the limit waits at this account.
type notice struct {
	given bool
	since mesh.Instant
}

func (n *notice) update(now mesh.Instant, raiseWaits bool) {
	if raiseWaits != n.given {
		*n = notice{raiseWaits, now}
	}
}

func (n *notice) served(now mesh.Instant) bool { return n.given && now.Sub(n.since) >= noticeTime }

// raising reports whether the limit may soon be higher than the applied entries say.
func (a *Account) raising(day Day) bool {
	return a.notice.given || a.ahead.history.limit(day) > a.applied.history.limit(day)
}

// Exhausted reports whether no site can have granted a request that is Empty here,
// provided that there is [RecentNews] of them all. Held tokens may have been freed, so they count for nothing.
func (a *Account) Exhausted(v Inputs, req Request) bool {
	day := a.day(v)
	t := a.known(v, day)
	return req.Tokens > t.Limit-t.Spent && !v.Board.look(day).raising && v.Board.hearsNotices(v.Now)
}

// HeardLimitHosts is for a node in a group, where a notice may come from other nodes than a replica's own news does.
// It gives a time after which this node has heard from every node that hosts LimitShard.
func (b *Board) HeardLimitHosts(since mesh.Instant) { b.limitHostsHeard.Store(&since) }

func (b *Board) hearsNotices(now mesh.Instant) bool {
	since := b.limitHostsHeard.Load()
	return since == nil || now.Sub(*since) <= RecentNews
}
