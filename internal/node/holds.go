package node

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Holder says who made a hold.
type Holder = pool.Holder

// Reservation asks to hold tokens for a coming edit of Doc, which names it as its Hold.
// Asking again under the same ID holds nothing more, until the hold expires.
type Reservation struct {
	Doc    string
	ID     string
	Owner  string // unless empty, only this author may settle or release it
	Holder Holder
	Bound  *HoldBound // nil for none
	Tokens int64
	For    time.Duration // after which an abandoned hold lapses
}

// HoldBound is the most that one holder may have on hold, over all shards.
//
// A site grants a hold only if it fits beside all that the site has applied or is granting. The sites do not
// wait for each other, so a holder who asks all three within one link delay can get up to the bound from each.
type HoldBound struct {
	Holds   int
	Percent float64 // of the pool's limit
}

// Hold is an open reservation.
type Hold struct {
	Doc     string
	ID      string
	Handle  string // what to pass as Edit.Hold or to Release
	Holder  Holder
	Tokens  int64
	Day     time.Time
	Expires time.Time
	Model   string // if the hold is owed for a model call
}

// Reserve holds tokens, as durably as an edit.
func (n *Node) Reserve(ctx context.Context, r Reservation) (Hold, error) {
	return methodReserve.on(ctx, n, mesh.ShardOf(r.Doc), r)
}

func (n *Node) reserveHere(ctx context.Context, r Reservation) (Hold, error) {
	key, err := holdKey(r.Doc, HoldHandle(r.Owner, r.ID), r.Owner)
	if err != nil {
		return Hold{}, err
	}
	request := pool.Request{Kind: pool.Reserve, Tokens: r.Tokens, Hold: key, TTL: r.For, Holder: r.Holder, Spender: pool.SpenderOf(r.Doc, r.Holder.Name)}
	answer, err := n.holdWithin(ctx, r.Bound, r.Doc, request)
	if err != nil {
		return Hold{}, err
	}
	return n.holdOf(*answer.Hold), nil
}

// holdWithin makes a reservation or a debt for a document, if that keeps its holder within the bound, which may be nil.
func (n *Node) holdWithin(ctx context.Context, bound *HoldBound, doc string, request pool.Request) (replica.Answer, error) {
	// A client that hangs up must not end its claim while the hold is still on its way.
	ctx = context.WithoutCancel(ctx)
	var refusal error
	if bound != nil {
		refusal = n.claim(ctx, request.Holder, request.Tokens, *bound)
		if refusal == nil {
			defer n.board.Tally.Unclaim(request.Holder, request.Tokens)
		}
		request.RepeatOnly = refusal != nil // Only the replica can tell a retry, which adds nothing, from a new hold.
	}
	answer, err := n.ask(ctx, mesh.ShardOf(doc), &replica.PoolRequest{Request: request, Doc: doc})
	if p, ok := errors.AsType[*problem.Error](err); ok && p.Code == problem.HoldLimit {
		return answer, refusal
	}
	return answer, err
}

// claim counts a coming hold against its holder's bound, or says why it does not fit.
// It claims here before it asks the site's other nodes, so of two reservations that race at two nodes, at least one sees the other.
func (n *Node) claim(ctx context.Context, holder Holder, tokens int64, allowed HoldBound) error {
	day := n.clock.Today()
	bound := pool.Usage{Holds: allowed.Holds, Tokens: math.MaxInt64}
	if allowed.Percent < 100 { // Otherwise the pool is the only bound, and says 429.
		bound.Tokens = int64(float64(n.board.Limit()) * allowed.Percent / 100)
	}
	total, claimed := n.board.Tally.Claim(holder, tokens, bound, day, n.directory.Layout().Mine.Each())
	if claimed {
		var err error
		if total, err = n.usageAtSite(ctx, holder, day); err == nil && total.Within(bound) {
			return nil
		}
		n.board.Tally.Unclaim(holder, tokens)
		if err != nil {
			return errUncounted
		}
	}
	return problem.New(problem.HoldLimit, "this credential may have %d holds open, of %g%% of the pool's limit in all, and this would make %d holds of %d tokens: "+
		"reserve less or lower max_tokens, settle or release some, or ask an administrator for a credential with higher bounds", allowed.Holds, allowed.Percent, total.Holds, total.Tokens)
}

var errUncounted = problem.New(problem.Recovering, "a node of this site is not answering, or is taking shards over, so this credential's holds cannot be counted: "+
	"send the same request again, to any site")

// usageAtSite adds up a holder's usage at all of this site's nodes. It waits for one that is slow, and for shards that are moving.
func (n *Node) usageAtSite(ctx context.Context, holder Holder, day pool.Day) (pool.Usage, error) {
	ctx, cancel := context.WithTimeout(ctx, liveness.DownAfter)
	defer cancel()
	ask := func(c *directory.Peer, shards placement.Set) (pool.Usage, error) {
		usage, _, err := methodUsage.atByAnyWay(ctx, n, c, usageOf{dayOf{shards, day}, holder})
		return usage, err
	}
	for {
		var total pool.Usage
		var err error
		for _, p := range atEachHost(n, ask) {
			total, err = total.Plus(p.answer), cmp.Or(err, p.err)
		}
		if err == nil {
			return total, nil
		}
		select {
		case <-time.After(sumAgainAfter):
		case <-ctx.Done():
			return total, err
		}
	}
}

// usageOf asks what one holder has on hold in some shards.
type usageOf struct {
	dayOf
	Holder Holder
}

func (n *Node) usageHere(_ context.Context, q usageOf) (pool.Usage, error) {
	for shard := range q.Shards.Each() {
		if h, err := n.host(shard); err != nil || !h.Condition().Serving {
			return pool.Usage{}, errNotHosted
		}
	}
	return n.board.Tally.Usage(q.Holder, q.Day, q.Shards.Each()), nil
}

// Release returns a hold's tokens to the pool, or charges them if they are owed for a model call.
func (n *Node) Release(ctx context.Context, doc, handle, owner string) error {
	key, err := holdKey(doc, handle, owner)
	if err != nil {
		return err
	}
	return n.askPool(ctx, mesh.ShardOf(doc), pool.Request{Kind: pool.Release, Hold: key})
}

// A hold's handle is "owner\nID" in base64. Its key, which names it in its shard, is "document\nowner\nID".
var handles = base64.RawURLEncoding

// HoldHandle returns the handle of the hold that an owner made under an ID.
func HoldHandle(owner, id string) string { return handles.EncodeToString([]byte(owner + "\n" + id)) }

// HoldOwner returns the owner that a handle names.
func HoldOwner(handle string) string {
	decoded, _ := handles.DecodeString(handle) // Whatever takes the handle next refuses a malformed one.
	owner, _, _ := strings.Cut(string(decoded), "\n")
	return owner
}

// holdKey turns a client's handle into a name that is unique in the shard, if the hold is the client's to use.
func holdKey(doc, handle, user string) (string, error) {
	decoded, err := handles.DecodeString(handle)
	owner, _, ok := strings.Cut(string(decoded), "\n")
	if err != nil || !ok || len(decoded) > 512 || !utf8.Valid(decoded) {
		return "", problem.New(problem.BadRequest, "that is no reservation: give the handle that reserving returned")
	}
	if owner != "" && owner != user {
		return "", problem.New(problem.Forbidden, "that reservation is someone else's: make your own")
	}
	return doc + "\n" + string(decoded), nil
}

func splitHoldKey(key string) (doc, owner, id string) {
	doc, rest, _ := strings.Cut(key, "\n")
	owner, id, _ = strings.Cut(rest, "\n")
	return doc, owner, id
}

func (n *Node) holdOf(h pool.Hold) Hold {
	doc, owner, id := splitHoldKey(h.ID)
	return Hold{
		Doc: doc, ID: id, Handle: HoldHandle(owner, id), Holder: h.Holder,
		Tokens: h.Tokens, Day: h.Day.Start(n.Period()), Expires: h.Expires, Model: h.Model,
	}
}
