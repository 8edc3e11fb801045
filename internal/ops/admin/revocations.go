package admin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// PolicyRequest is a change of the list of revocations, walls and shares.
type PolicyRequest struct {
	policy.Request
	// AfterOwn is for a caller who has just ended their own right, and is still finishing that request.
	AfterOwn bool
}

// PolicyOutcome also names the sites that are waiting.
type PolicyOutcome struct {
	policy.Outcome
	WaitingSites []string
}

func (o *Ops) offer(ctx context.Context, r PolicyRequest) (PolicyOutcome, error) {
	outcome, err := o.node.Policy().Offer(r.On(ctx), r.Request)
	if outcome.Confirmed && outcome.ShutsOut {
		err = o.finishShuttingOut(ctx, r.Request, outcome)
		if outcome.Confirmed = err == nil; r.Here {
			err = nil
		}
	}
	named := PolicyOutcome{Outcome: outcome}
	for site := range outcome.Waiting.All() {
		named.WaitingSites = append(named.WaitingSites, o.node.SiteName(site))
	}
	return named, err
}

// On gives the context on whose caller's right the change is made.
func (r PolicyRequest) On(ctx context.Context) context.Context {
	if r.AfterOwn {
		return access.WithCaller(ctx, nil)
	}
	return ctx
}

// RevokedHolds frees the holds of revoked credentials, in the shards that a node hosts.
type RevokedHolds struct {
	// Verifier must be enforcing the Policy already. With no revocations, it would take some good holders for forged ones.
	Verifier *auth.Verifier
	Policy   interface {
		AwaitFresh(context.Context) error
		RevokedSinceVersion01(name string) bool
	}
	Holds interface {
		ReleaseHoldsOf(ctx context.Context, chosen func(tokens.Holder) bool)
	}
}

const releaseRevokedEvery = 250 * time.Millisecond

// KeepReleasing compares this node's holders with the revocations for as long as it runs. So it needs no
// event, and also finds a hold that was in flight at the revocation, or that comes from a site that was away.
func (r RevokedHolds) KeepReleasing(ctx context.Context) {
	for {
		select {
		case <-time.After(releaseRevokedEvery):
			r.Release(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// Release wants a list that is newer than a hold, before it says that there was no such revocation as its holder claims to follow.
func (r RevokedHolds) Release(ctx context.Context) {
	var suspects sync.Map
	var found atomic.Bool
	r.Holds.ReleaseHoldsOf(ctx, func(h tokens.Holder) bool {
		revoked := r.IsRevoked(h)
		if !revoked && r.followsUnknownRevocation(h) {
			suspects.Store(h, true)
			found.Store(true)
		}
		return revoked
	})
	if found.Load() && r.Policy.AwaitFresh(ctx) == nil {
		r.Holds.ReleaseHoldsOf(ctx, func(h tokens.Holder) bool {
			_, suspected := suspects.Load(h)
			return suspected && r.followsUnknownRevocation(h)
		})
	}
}

func (r RevokedHolds) followsUnknownRevocation(h tokens.Holder) bool {
	return h.Follows && r.Verifier.RevokedFollowing(h.Credential, h.Name, time.UnixMilli(h.IssuedMS-1))
}

// IsRevoked takes no date for a holder from version 0.1, which did not record credentials. Its credential
// may be later than any revocation from before the upgrade, and is earlier than all since.
func (r RevokedHolds) IsRevoked(h tokens.Holder) bool {
	if h.Credential == "" {
		return r.Policy.RevokedSinceVersion01(h.Name)
	}
	return r.Verifier.Revoked(h.Credential, h.Name, time.UnixMilli(h.IssuedMS))
}
