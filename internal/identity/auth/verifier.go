package auth

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Verifier checks credentials, and each one's signature only once. It is safe for concurrent use,
// and its errors are, or wrap, a [*problem.Error].
type Verifier struct {
	key       ed25519.PublicKey
	signOnKey ed25519.PublicKey
	known     sync.Map // token -> *Credential; only what is genuine, so strangers cannot fill it
	revoked   atomic.Pointer[revocationSets]
	sweptAt   atomic.Int64
}

// NewVerifier trusts what was signed with the private half of key.
func NewVerifier(key ed25519.PublicKey) *Verifier {
	v := &Verifier{key: key}
	v.SetRevocations()
	return v
}

var (
	errMissing = problem.New(problem.Unauthenticated, `send "Authorization: Bearer <credential>"; an administrator makes one with "quillmesh credential"`)
	errForged  = problem.New(problem.Unauthenticated, "this is not a credential of this cluster: ask an administrator for one")
	errExpired = problem.New(problem.Unauthenticated, "the credential has expired: ask an administrator for a new one")
	errRevoked = problem.New(problem.Unauthenticated, "the credential was revoked: ask an administrator for a new one")
	errAhead   = problem.New(problem.Unauthenticated, "this name has been revoked before, and the credential is dated in the future, so it may be older than that: "+
		"have an administrator check the clocks, and make a new one")
)

// Verify returns the credential that a token spells, if it is genuine, current and not revoked.
func (v *Verifier) Verify(token string) (*Credential, error) {
	found, ok := v.known.Load(token)
	if !ok {
		c, err := v.read(token)
		if err != nil {
			return nil, err
		}
		v.forgetExpired()
		found, _ = v.known.LoadOrStore(strings.Clone(token), c)
	}
	c := found.(*Credential)
	if err := c.Valid(); err != nil {
		return nil, err
	}
	if v.revoked.Load().mayHave(c) {
		return nil, errAhead
	}
	return c, nil
}

func (v *Verifier) read(token string) (*Credential, error) {
	if token == "" {
		return nil, errMissing
	}
	c, err := v.parse(token)
	if errors.Is(err, jwt.ErrTokenExpired) {
		return nil, errExpired
	} else if err != nil {
		return nil, errForged
	}
	c.Rate, c.Connections = cmp.Or(c.Rate, DefaultRate), cmp.Or(c.Connections, DefaultConnections)
	c.Holds, c.HoldPercent = cmp.Or(c.Holds, DefaultHolds), cmp.Or(c.HoldPercent, DefaultHoldPercent)
	life, end := context.WithCancel(context.Background())
	credential := &Credential{
		Grant: c.Grant, ID: c.ID, SignOn: c.SignOn, Issued: time.UnixMilli(c.IssuedMS), Expires: c.Expires.Time,
		lowerID: strings.ToLower(c.ID), lowerName: strings.ToLower(c.Name),
		verifier: v, life: life, end: end, requests: rate.NewLimiter(rate.Limit(c.Rate), c.Rate),
	}
	credential.place(c)
	return credential, nil
}

// forgetExpired runs once a minute at most.
func (v *Verifier) forgetExpired() {
	now := time.Now()
	if minute := now.Unix() / 60; v.sweptAt.Swap(minute) == minute {
		return
	}
	for token, c := range v.known.Range {
		if !now.Before(c.(*Credential).Expires) {
			v.known.Delete(token)
		}
	}
}

// NameOf says whose a token is that Verify has refused, if it is genuine.
func (v *Verifier) NameOf(token string) string {
	if c, ok := v.known.Load(token); ok {
		return c.(*Credential).Name
	}
	if c, err := v.parse(token); errors.Is(err, jwt.ErrTokenExpired) { // The parser checks the date only after the signature.
		return c.Name
	}
	return ""
}

// Revoked reports whether the credential with an ID, which was issued to a name at some time, has been revoked.
func (v *Verifier) Revoked(id, name string, issued time.Time) bool {
	return v.revoked.Load().has(described(id, name, issued))
}

// RevokedFollowing is Revoked for a credential that follows a revocation of its name, or none if after is zero.
func (v *Verifier) RevokedFollowing(id, name string, after time.Time) bool {
	c := described(id, name, after.Add(time.Millisecond))
	c.After = after
	return v.revoked.Load().has(c)
}

// Credential is a verified token. All requests with that token share it, and must not change it.
type Credential struct {
	Grant
	ID              string
	Issued, Expires time.Time
	SignOn          bool // issued by a node
	// Since places it among its name's revocations: it outlives those that are earlier.
	Since time.Time

	lowerID, lowerName string // as revocations are keyed
	byClock            bool   // it does not say which revocation it follows
	// existedBy is Since, or when this node was first shown it, if it goes by a clock that is so far ahead.
	existedBy time.Time

	verifier    *Verifier
	life        context.Context
	end         context.CancelFunc
	requests    *rate.Limiter
	used        atomic.Bool
	open        atomic.Int64
	answerBytes atomic.Int64
}

// place goes by a date only for a credential of an earlier build, since any clock may be wrong.
func (c *Credential) place(said *claims) {
	if c.byClock = said.AfterMS == nil; c.byClock {
		c.Since, c.existedBy = c.Issued, time.UnixMilli(min(said.IssuedMS, time.Now().UnixMilli()))
		return
	}
	if *said.AfterMS > 0 {
		c.After = time.UnixMilli(*said.AfterMS).UTC()
	}
	c.Since = time.UnixMilli(*said.AfterMS + 1)
	c.existedBy = c.Since
}

// ExistedBy is the time by which a revocation of its name is judged.
func (c *Credential) ExistedBy() time.Time { return c.existedBy }

// Follows reports whether After decides which revocations of its name end it. Otherwise its date does.
func (c *Credential) Follows() bool { return !c.byClock }

// FirstUse is true once for each credential, in each process.
func (c *Credential) FirstUse() bool { return !c.used.Load() && !c.used.Swap(true) }

// Valid says whether the credential has since expired or been revoked. A stream asks now and then.
func (c *Credential) Valid() error {
	if !time.Now().Before(c.Expires) {
		return errExpired
	}
	sets := c.verifier.revoked.Load()
	if !sets.has(c) {
		return nil
	}
	last := sets.last(c.lowerName)
	remedy := fmt.Sprintf(`an administrator can make a new one with "quillmesh credential %s --after %s"`, c.Name, FormatAfter(last))
	switch {
	case !sets.cover(c) && c.SignOn:
		return &UnknownRevocationError{problem.New(problem.Unauthenticated, "this name was revoked, and the credential cannot show that it came later: sign in again")}
	case !sets.cover(c):
		return &UnknownRevocationError{problem.New(problem.Unauthenticated, "this name was revoked, and not at the time that the credential's --after gives: %s", remedy)}
	case !c.SignOn && !last.Before(c.existedBy):
		return problem.New(problem.Unauthenticated, "the credentials of this name were revoked: %s", remedy)
	}
	return errRevoked
}

// UnknownRevocationError refuses a credential that claims to follow a revocation which the verifier lacks. A newer list may have that.
type UnknownRevocationError struct{ refusal *problem.Error }

func (e *UnknownRevocationError) Error() string { return e.refusal.Error() }

func (e *UnknownRevocationError) Unwrap() error { return e.refusal }

// Life ends when the credential is revoked, if it was valid before.
func (c *Credential) Life() context.Context { return c.life }

// Enter counts a request against the credential's bounds. Unless it fails, call Leave when the request ends.
func (c *Credential) Enter() error {
	if c.open.Add(1) > int64(c.Connections) {
		c.Leave()
		return problem.New(problem.Overloaded, "this credential may have %d requests open at a node: wait for one to end", c.Connections)
	}
	err := c.Count()
	if err != nil {
		c.Leave()
	}
	return err
}

// Count counts one request against the credential's rate. Each further edit of a batch is counted so.
func (c *Credential) Count() error {
	if !c.requests.Allow() {
		return problem.New(problem.Overloaded, "this credential may send a node %d requests a second: slow down", c.Rate)
	}
	return nil
}

// CountAll counts several requests if all of them fit the rate, and otherwise none.
func (c *Credential) CountAll(requests int) bool { return c.requests.AllowN(time.Now(), requests) }

// Leave ends a request that Enter admitted.
func (c *Credential) Leave() { c.open.Add(-1) }

// bytesPerRequest is the text that a credential may be owed, for each request that it may have open.
const bytesPerRequest = 256 << 10

// ChargeAnswer counts text that a node must keep until the client has read it. One answer may be
// of any size. Unless it fails, call ReleaseAnswer with as much when the request ends.
func (c *Credential) ChargeAnswer(bytes int) error {
	if before := c.answerBytes.Add(int64(bytes)) - int64(bytes); bytes > bytesPerRequest && before/bytesPerRequest >= int64(c.Connections) {
		c.ReleaseAnswer(bytes)
		return problem.New(problem.Overloaded, "this credential has too many large answers on their way: read those first, or ask for a range")
	}
	return nil
}

// ReleaseAnswer ends what ChargeAnswer counted.
func (c *Credential) ReleaseAnswer(bytes int) { c.answerBytes.Add(-int64(bytes)) }
