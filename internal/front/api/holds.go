package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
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
		Holder: tokens.Holder{Name: tokens.SpenderOf(request.ID, s.Verifier != nil)}, Bound: c.who.holdBound(),
	}
	if credential := c.who.credential; credential != nil {
		if credential.GatewayOnly {
			return errGatewayOnly
		}
		reservation.Owner, reservation.Holder = credential.Name, holderOf(credential)
	}
	hold, err := tokens.ReserveOp.Do(&c.req, reservation)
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
		c.detail = fmt.Sprintf("of %.100q", user)
		if _, err := tokens.ReleaseOp.Do(&c.req, tokens.HoldRelease{Doc: c.doc, Handle: handle, Owner: user}); err != nil {
			return err
		}
		return c.replyNothing()
	}
	if user == c.who.name() {
		return release(c)
	}
	// Only another's hold makes this an administrator's act.
	return s.serveAudited("release_hold", c, release)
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
	query := tokens.HoldQuery{Reach: c.who.readable(), Holder: q.Get("holder"), After: q.Get("after"), Limit: q.pageSize()}
	if q.err != nil {
		return q.err
	}
	if !c.who.isAdministrator() {
		if query.Holder != "" && query.Holder != c.who.name() {
			return problem.New(problem.Forbidden, "only an administrator may see someone else's holds: leave holder out")
		}
		query.Holder = c.who.name()
	}
	page, err := c.visibleHolds(query)
	if err != nil {
		return err
	}
	answer := holdsAnswer{Next: page.Next, Stale: page.Stale}
	for _, h := range page.Holds {
		answer.Holds = append(answer.Holds, listedHold{h.Doc, h.ID, h.Holder.Name, h.Holder.Credential, h.Handle, h.Tokens, h.Expires.UTC(), h.Day.UTC(), h.Model})
	}
	return s.replyWithIDs(c, answer)
}

// visibleHolds asks again without the documents that a matter hides. To leave out their rows is not enough, since a page's cursor names its last.
func (c *call) visibleHolds(query tokens.HoldQuery) (tokens.HoldPage, error) {
	for {
		page, err := tokens.HoldsOp.Do(&c.req, query)
		excepted := len(query.Except)
		for _, h := range page.Holds {
			if c.who.decide(toAccount, h.Doc) != access.Allowed && !slices.Contains(query.Except, h.Doc) {
				query.Except = append(query.Except, h.Doc)
			}
		}
		if err != nil || len(query.Except) == excepted {
			return page, err
		}
	}
}
