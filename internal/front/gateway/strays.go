package gateway

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// Silence does not tell a dead node from one that is cut off and knows what its calls cost. So a debt waits long for its report,
// and each node answers for the debts that bear its name. A stray is one of those for which no call is open:
//
//   - The node has restarted since. What the call cost is lost, so it is charged in full.
//   - The request for the hold got no answer, and the call was withdrawn. That request may lie in a paused host for any time,
//     and make its hold when the host wakes. The provider heard nothing, so it costs nothing.

const (
	// A node looks for strays at once when it has cause to, and then ever less often, until it has done so for a lease.
	firstSweepGap   = time.Second
	longestSweepGap = 16 * time.Second
	// strayEditWithin is how long a call of an earlier run waits for an edit. One that was sent is being repeated already.
	strayEditWithin = 5 * time.Second

	holdsPerPage  = 1000
	reportsAtOnce = 32
)

// register names a run's calls, and remembers those that were withdrawn.
type register struct {
	node, run string
	last      atomic.Uint64
	cause     chan struct{} // to look for strays

	mu        sync.Mutex
	withdrawn map[uint64]uint64 // a bit for each call, since a site that is cut off withdraws all that it is sent
}

func newRegister(node string) *register {
	name := sha256.Sum256([]byte(node))
	return &register{node: hex.EncodeToString(name[:4]), run: randomLetters(), cause: make(chan struct{}, 1), withdrawn: map[uint64]uint64{}}
}

func randomLetters() string { return strings.ToLower(rand.Text()[:8]) }

// newCall ends the ID at random, since a machine that is resumed twice from one snapshot counts the same numbers again.
func (r *register) newCall(agent string) (id string, number uint64) {
	number = r.last.Add(1)
	return fmt.Sprintf("%s/call-%s-%s-%d-%s", agent, r.node, r.run, number, randomLetters()), number
}

func (r *register) withdraw(number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.withdrawn[number/64] |= 1 << (number % 64)
	select {
	case r.cause <- struct{}{}:
	default:
	}
}

func (r *register) hasWithdrawn() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.withdrawn) > 0
}

// forget does nothing if a call has just been withdrawn.
func (r *register) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.cause) == 0 {
		r.withdrawn = map[uint64]uint64{}
	}
}

// priceStray is false for any hold but a stray of this node's.
func (r *register) priceStray(hold tokens.Hold) (cost int64, isStray bool) {
	parts := strings.Split(hold.ID[strings.LastIndex(hold.ID, "/")+1:], "-")
	if hold.Model == "" || len(parts) != 5 || parts[1] != r.node {
		return 0, false
	}
	if parts[2] != r.run {
		return hold.Tokens, true
	}
	number, _ := strconv.ParseUint(parts[3], 10, 64) // This run wrote it.
	r.mu.Lock()
	defer r.mu.Unlock()
	isCancelled := hold.Tokens == 0
	return 0, !isCancelled && r.withdrawn[number/64]&(1<<(number%64)) != 0
}

// KeepSweeping reports this node's strays, after its start and after each withdrawal, until the gateway's life ends.
func (g *Gateway) KeepSweeping() {
	gap, left := firstSweepGap, lease
	for {
		select {
		case <-time.After(firstSweepGap):
		case <-g.life.Done():
			return
		}
		if g.sweep(g.life) {
			gap, left = min(2*gap, longestSweepGap), left-gap
		}
		next := time.After(gap - firstSweepGap)
		if left <= 0 {
			g.register.forget()
			next = nil
		}
		select {
		case <-next:
		case <-g.register.cause:
			gap, left = firstSweepGap, lease
		case <-g.life.Done():
			return
		}
	}
}

// sweep reports the strays that this site knows of. It is false if it may have missed one.
func (g *Gateway) sweep(ctx context.Context) (whole bool) {
	var reports errgroup.Group
	reports.SetLimit(reportsAtOnce)
	query, whole := tokens.HoldQuery{Reach: access.Everything, Limit: holdsPerPage}, true
	for {
		page, err := g.pool.Holds(ctx, query)
		if whole = whole && err == nil && !page.Stale; err != nil {
			break
		}
		for _, hold := range page.Holds {
			if cost, isStray := g.register.priceStray(hold); isStray {
				call := tokens.ModelCall{Doc: hold.Doc, ID: hold.ID, Owner: tokens.HoldOwner(hold.Handle), Holder: hold.Holder, Model: hold.Model}
				reports.Go(func() error { return g.pool.ReportCall(ctx, call, cost, strayEditWithin) })
			}
		}
		if query.After = page.Next; page.Next == "" {
			break
		}
	}
	return reports.Wait() == nil && whole
}
