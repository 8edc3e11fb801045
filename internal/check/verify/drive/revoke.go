package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

const (
	// hostileDoc is in the shard in which version 0.1 kept its revocations.
	hostileDoc = "hostile-15"
	// The attacker cuts a text into twice this many pieces, and then deletes them all, on this many connections a site.
	hostilePieces      = 600_000
	hostileConnections = 200
	// revokedFor is how long a revoked credential is tried at every node.
	revokedFor = 4 * time.Second
)

// A Caller is a client with a credential of its own. Without security, the credential is empty.
type Caller struct{ Name, Credential string }

// Attack has an editor send tiny edits that are very costly to apply, to every site, and revokes it meanwhile.
func (r *Round) Attack(ctx context.Context, seed uint64, attacker Caller) {
	random := rand.New(rand.NewPCG(seed, 0))
	base, err := r.fragment(ctx, random.IntN(len(r.Nodes)), attacker)
	attacking, stop := context.WithCancel(ctx)
	var connections sync.WaitGroup
	if err == nil {
		for _, node := range r.onePerSite(random.IntN(len(r.Nodes))) {
			for connection := range hostileConnections {
				connections.Go(func() { r.deleteAgainAndAgain(attacking, node, connection, attacker, base) })
			}
		}
	}
	sleep(ctx, time.Second+time.Duration(random.Int64N(int64(2*time.Second))))
	revocation := r.revoke(ctx, random, attacker)
	revocation.UnderAttack = err == nil
	r.tryRevoked(ctx, revocation, attacker)
	stop()
	connections.Wait()
}

// fragment returns a version of the attacker's document that begins with very many one-character pieces.
func (r *Round) fragment(ctx context.Context, node int, attacker Caller) (version string, err error) {
	const path = "/v1/docs/" + hostileDoc
	var answer struct{ Version string }
	between := make([]record.Patch, hostilePieces)
	for i := range between {
		between[i] = record.Patch{At: i, Insert: "b"}
	}
	// Other faults may be under way, so each step is tried a few times.
	step := func(method, path string, body any) (err error) {
		for range 4 {
			err = failure(r.callAs(ctx, attacker.Credential, node, method, path, body, &answer))
			if err == nil {
				return nil
			}
			node = (node + 1) % len(r.Nodes)
			sleep(ctx, 500*time.Millisecond)
		}
		return err
	}
	err = step(http.MethodPut, path, nil)
	for i, patches := range [][]record.Patch{{{Insert: strings.Repeat("a", hostilePieces)}}, between} {
		if err == nil {
			err = step(http.MethodPost, path+"/edits", record.Request{ID: fmt.Sprint(attacker.Name, ":", i), Base: answer.Version, Patches: patches})
		}
	}
	return answer.Version, err
}

func (r *Round) deleteAgainAndAgain(ctx context.Context, node, connection int, attacker Caller, base string) {
	for n := 0; ctx.Err() == nil; n++ {
		edit := record.Request{ID: fmt.Sprintf("%s/%d-%d:%d", attacker.Name, node, connection, n), Base: base, Patches: []record.Patch{{Delete: 2 * hostilePieces}}}
		answer := r.callAs(ctx, attacker.Credential, node, http.MethodPost, "/v1/docs/"+hostileDoc+"/edits", edit, nil)
		if !answer.OK() {
			sleep(ctx, 200*time.Millisecond)
		}
	}
}

// revoke asks up to three sites in turn to revoke a caller, until one acknowledges.
func (r *Round) revoke(ctx context.Context, random *rand.Rand, caller Caller) *record.Revocation {
	revocation, node := &record.Revocation{Name: caller.Name}, random.IntN(len(r.Nodes))
	for range 3 {
		attempt := r.call(ctx, node, http.MethodPost, "/v1/admin/revocations", map[string]string{"name": caller.Name}, nil)
		revocation.Attempts = append(revocation.Attempts, attempt)
		if attempt.OK() {
			break
		}
		node = r.elsewhere(node, random)
	}
	return revocation
}

// tryRevoked shows a revoked credential to every node for a while. The revocation is recorded when the round closes.
func (r *Round) tryRevoked(ctx context.Context, revocation *record.Revocation, caller Caller) {
	var tries sync.WaitGroup
	var mu sync.Mutex
	for until := r.Now() + revokedFor; r.Now() < until && sleep(ctx, 200*time.Millisecond); {
		for node := range r.Nodes {
			tries.Go(func() {
				try := r.callAs(ctx, caller.Credential, node, http.MethodGet, "/v1/me", nil, nil)
				mu.Lock()
				defer mu.Unlock()
				revocation.Tries = append(revocation.Tries, try)
			})
		}
	}
	tries.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.revoked = append(r.revoked, revoked{revocation, caller})
}

type revoked struct {
	*record.Revocation
	caller Caller
}

// recordRevocations tries each revoked credential once more at every node, now that the faults are over.
func (r *Round) recordRevocations(ctx context.Context) {
	for _, revoked := range r.revoked {
		for node := range r.Nodes {
			revoked.Finally = append(revoked.Finally, r.callAs(ctx, revoked.caller.Credential, node, http.MethodGet, "/v1/me", nil, nil))
		}
		r.Write(record.Event{Revocation: revoked.Revocation})
	}
}
