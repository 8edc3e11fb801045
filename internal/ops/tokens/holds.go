package tokens

import (
	"context"
	"encoding/base64"
	"errors"
	"strings"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/mesh"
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

// HoldsTokens is for node.Holding.
func (*Reservation) HoldsTokens() bool { return true }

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

func (o *Ops) reserveHere(ctx context.Context, r Reservation) (Hold, error) {
	key, err := HoldKey(r.Doc, HoldHandle(r.Owner, r.ID), r.Owner)
	if err != nil {
		return Hold{}, err
	}
	request := heldIn(r.Doc, pool.Request{Kind: pool.Reserve, Tokens: r.Tokens, Hold: key, TTL: r.For, Holder: r.Holder})
	request.RepeatOnly = review.CheckNewID(r.ID) != nil
	answer, err := o.holdWithin(ctx, r.Bound, r.Doc, request)
	if err != nil {
		return Hold{}, err
	}
	return o.holdOf(*answer.Hold), nil
}

// holdWithin makes a reservation or a debt for a document, if that keeps its holder within the bound, which may be nil.
func (o *Ops) holdWithin(ctx context.Context, bound *HoldBound, doc string, request pool.Request) (replica.Answer, error) {
	// A client that hangs up must not end its claim while the hold is still on its way.
	ctx = context.WithoutCancel(ctx)
	var refusal error
	if request.RepeatOnly {
		refusal = review.ErrPathlikeID
	} else if bound != nil {
		refusal = o.claim(ctx, request.Holder, request.Tokens, *bound)
		if refusal == nil {
			defer o.node.Board().Tally.Unclaim(request.Holder, request.Tokens)
		}
		request.RepeatOnly = refusal != nil // Only the replica can tell a retry, which adds nothing, from a new hold.
	}
	answer, err := o.node.AskToChange(ctx, doc, &replica.PoolRequest{Request: request, Doc: doc})
	if p, ok := errors.AsType[*problem.Error](err); ok && p.Code == problem.HoldLimit {
		return answer, refusal
	}
	return answer, err
}

// HoldRelease names a hold, and whoever may release it.
type HoldRelease struct{ Doc, Handle, Owner string }

// Release returns a hold's tokens to the pool, or charges them if they are owed for a model call.
func (o *Ops) Release(ctx context.Context, r HoldRelease) error {
	key, err := HoldKey(r.Doc, r.Handle, r.Owner)
	if err != nil {
		return err
	}
	return o.askPool(ctx, mesh.ShardOf(r.Doc), pool.Request{Kind: pool.Release, Hold: key})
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

// HoldKey turns a client's handle into a name that is unique in the shard, if the hold is the client's to use.
func HoldKey(doc, handle, user string) (string, error) {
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

func SplitHoldKey(key string) (doc, owner, id string) {
	doc, rest, _ := strings.Cut(key, "\n")
	owner, id, _ = strings.Cut(rest, "\n")
	return doc, owner, id
}

func (o *Ops) holdOf(h pool.Hold) Hold {
	doc, owner, id := SplitHoldKey(h.ID)
	return Hold{
		Doc: doc, ID: id, Handle: HoldHandle(owner, id), Holder: h.Holder,
		Tokens: h.Tokens, Day: h.Day.Start(o.node.Period()), Expires: h.Expires, Model: h.Model,
	}
}
