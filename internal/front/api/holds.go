package api

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	usualHold   = time.Minute
	longestHold = 10 * time.Minute
)

type reserveRequest struct {
	ID     string `json:"id" jsonschema:"asking again under this ID holds nothing more, until the hold expires; after it is settled or released, that is 409"`
	Tokens int64  `json:"tokens"`
	TTLMS  int64  `json:"ttl_ms,omitzero" jsonschema:"after which an abandoned hold lapses; 60,000 if absent, at most 600,000"`
}

type reserveAnswer struct {
	ID          string    `json:"id"`
	Reservation string    `json:"reservation" jsonschema:"the handle by which to settle or release it"`
	Tokens      int64     `json:"tokens"`
	Day         time.Time `json:"day"`
	Expires     time.Time `json:"expires"`
	Site        string    `json:"site"`
}

func (s *server) reserve(c *call) error {
	request := reserveRequest{TTLMS: usualHold.Milliseconds()}
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if err := checkID(request.ID); err != nil {
		return err
	}
	if err := checkTokens("tokens", request.Tokens, 1); err != nil {
		return err
	}
	if request.TTLMS < 1 || request.TTLMS > longestHold.Milliseconds() {
		return problem.New(problem.BadRequest, "ttl_ms must be from 1 to %d", longestHold.Milliseconds())
	}
	if err := c.who.checkOwns(request.ID); err != nil {
		return err
	}
	reservation := tokens.Reservation{
		Doc: c.doc, ID: request.ID, Tokens: request.Tokens, For: time.Duration(request.TTLMS) * time.Millisecond,
		Holder: tokens.Holder{Name: s.spenderOf(request.ID)}, Bound: c.who.holdBound(),
	}
	if credential := c.who.credential; credential != nil {
		if credential.GatewayOnly {
			return errGatewayOnly
		}
		reservation.Owner, reservation.Holder = credential.Name, holderOf(credential)
	}
	// The node counts the holder's other holds and then gives this one its full wait. A client that hangs up stays counted meanwhile.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.r.Context()), answerWithin)
	defer cancel()
	hold, err := byDeadline(ctx, func() (tokens.Hold, error) { return s.node.Reserve(ctx, reservation) })
	if err != nil {
		return err
	}
	return c.reply(reserveAnswer{request.ID, hold.Handle, hold.Tokens, hold.Day.UTC(), hold.Expires.UTC(), s.node.Site()})
}

// holdBound is nil without security.
func (who caller) holdBound() *tokens.HoldBound {
	if who.credential == nil {
		return nil
	}
	return &tokens.HoldBound{Holds: who.credential.Holds, Percent: who.credential.HoldPercent}
}

func holderOf(credential *auth.Credential) tokens.Holder {
	return tokens.Holder{Name: credential.Name, Credential: credential.ID, IssuedMS: credential.Since.UnixMilli(), Follows: !credential.After.IsZero()}
}

// releaseHold takes a hold's handle, or its ID if that has a ':' or a '/', which no handle has.
func (s *server) releaseHold(c *call) error {
	handle := c.r.PathValue("reservation")
	if id := handle; strings.ContainsAny(id, ":/") {
		owner := ""
		if c.who.credential != nil {
			owner = auth.OwnerOf(id)
		}
		handle = tokens.HoldHandle(owner, id)
	}
	user := c.who.name()
	if c.who.isAdministrator() {
		user = tokens.HoldOwner(handle)
	}
	release := func(c *call) error {
		c.beginEssentialAct(fmt.Sprintf("of %.100q", user))
		if err := s.node.Release(c.r.Context(), c.doc, handle, user); err != nil {
			return err
		}
		return c.replyNothing()
	}
	if user == c.who.name() {
		return release(c)
	}
	// Only another's hold makes this an administrator's act.
	return s.serveAudited(route{needs: c.needs, audit: "release_hold", serve: release}, c)
}

func (who caller) isAdministrator() bool {
	return who.credential == nil || who.credential.Role == auth.Administrator
}

type holdsAnswer struct {
	Holds []listedHold `json:"holds"`
	Next  string       `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	Stale bool         `json:"stale"`
}

type listedHold struct {
	Doc         string    `json:"doc"`
	ID          string    `json:"id"`
	Holder      string    `json:"holder" jsonschema:"the credential's name; without security, the ID's writer"`
	Credential  string    `json:"credential,omitzero" jsonschema:"the ID by which the holder's credential can be revoked"`
	Reservation string    `json:"reservation" jsonschema:"the handle by which to release it"`
	Tokens      int64     `json:"tokens"`
	Expires     time.Time `json:"expires"`
	Day         time.Time `json:"day" jsonschema:"the pool day whose tokens it holds"`
	Model       string    `json:"model,omitzero" jsonschema:"present if the hold is owed for a model call, and so can only become a charge"`
}

// holds shows an administrator every hold in its scope, and anyone else only their own.
func (s *server) holds(c *call) error {
	q := c.query()
	query := tokens.HoldQuery{Docs: c.who.scopes(), Except: c.who.walledOff(), Holder: q.Get("holder"), After: q.Get("after"), Limit: q.pageSize()}
	if q.err != nil {
		return q.err
	}
	if !c.who.isAdministrator() {
		if query.Holder != "" && query.Holder != c.who.name() {
			return problem.New(problem.Forbidden, "only an administrator may see someone else's holds: leave holder out")
		}
		query.Holder = c.who.name()
	}
	page, err := s.node.Holds(c.r.Context(), query)
	if err != nil {
		return err
	}
	answer := holdsAnswer{Next: page.Next, Stale: page.Stale}
	for _, h := range page.Holds {
		answer.Holds = append(answer.Holds, listedHold{h.Doc, h.ID, h.Holder.Name, h.Holder.Credential, h.Handle, h.Tokens, h.Expires.UTC(), h.Day.UTC(), h.Model})
	}
	return c.reply(answer)
}

const releaseRevokedEvery = 250 * time.Millisecond

// releaseRevokedHolds compares this node's holders with the revocations for as long as it runs. So it needs no
// event, and also finds a hold that was in flight at the revocation, or that comes from a site that was away.
func (s *server) releaseRevokedHolds() {
	for {
		select {
		case <-time.After(releaseRevokedEvery):
			s.releaseHoldsOfTheRevoked(s.life)
		case <-s.life.Done():
			return
		}
	}
}

// releaseHoldsOfTheRevoked wants a list that is newer than a hold, before it says that there was no such revocation as its holder claims to follow.
func (s *server) releaseHoldsOfTheRevoked(ctx context.Context) {
	var suspects sync.Map
	var found atomic.Bool
	s.node.ReleaseHoldsOf(ctx, func(h tokens.Holder) bool {
		revoked := s.isRevokedHolder(h)
		if !revoked && s.followsUnknownRevocation(h) {
			suspects.Store(h, true)
			found.Store(true)
		}
		return revoked
	})
	if found.Load() && s.policy.AwaitFresh(ctx) == nil {
		s.node.ReleaseHoldsOf(ctx, func(h tokens.Holder) bool {
			_, suspected := suspects.Load(h)
			return suspected && s.followsUnknownRevocation(h)
		})
	}
}

func (s *server) followsUnknownRevocation(h tokens.Holder) bool {
	return h.Follows && s.Verifier.RevokedFollowing(h.Credential, h.Name, time.UnixMilli(h.IssuedMS-1))
}

// isRevokedHolder takes no date for a holder from version 0.1, which did not record credentials. Its credential
// may be later than any revocation from before the upgrade, and is earlier than all since.
func (s *server) isRevokedHolder(h tokens.Holder) bool {
	if h.Credential == "" {
		return s.policy.RevokedSinceVersion01(h.Name)
	}
	return s.Verifier.Revoked(h.Credential, h.Name, time.UnixMilli(h.IssuedMS))
}
