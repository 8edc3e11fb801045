package policy

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// awaitDurableFor leaves time to answer within the contract's five seconds.
const awaitDurableFor = 3 * time.Second

var errNotDurable = problem.New(problem.CutOff, "this node enforces the change and will pass it on, "+
	"but it is not yet on disk at two sites that can write every document: send it again, to another site")

var errNotDropped = problem.New(problem.CutOff, "this node enforces the change and has passed it on, "+
	"but a site that is silent may hold edits from before it, and has yet to be dropped: send it again")

// offer is a record that this node took, and is waiting to acknowledge.
type offer struct {
	savedBy map[string]receipt // other nodes
	seen    bool
	changed chan struct{}
}

// receipt is what a node says of itself once it has saved a record.
type receipt struct {
	seen       bool
	standing   Standing
	clear      Standing // see Cluster
	vouchedFor []string
}

// Revoke enforces a revocation here and offers it to every other node. It returns once that is confirmed, and every node
// either has it, or no longer takes its list for current and can have nothing committed that it logged meanwhile.
// Seen says whether any node that has it has been shown a credential that it revokes.
// After an error the revocation still stands, and still spreads, unless the context's caller has been shut out.
func (l *List) Revoke(ctx context.Context, revocation auth.Revocation) (seen bool, err error) {
	c := content{Revocation: revocation}
	if by := access.CallerIn(ctx); by != nil {
		c.By = by.Name
		if l.revocationsBy(by.Name) >= maxRevocations {
			return false, problem.New(problem.Forbidden, "%s has made %d revocations, which every node keeps for ever: use an administrator's credential in another name", by.Name, maxRevocations)
		}
	}
	return l.offer(ctx, c)
}

// maxRevocations take about 30 MB. The bound is on each name, since one on all would let an administrator prevent its own.
const maxRevocations = 50_000

func (l *List) revocationsBy(name string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.revokedBy[name]
}

// Change makes or lifts a wall or a share, in just the way that Revoke revokes.
func (l *List) Change(ctx context.Context, change access.Change) error {
	_, err := l.offer(ctx, content{Change: &change})
	return err
}

func (l *List) offer(ctx context.Context, c content) (seen bool, err error) {
	r, err := encodeRecord(c)
	if err != nil {
		return false, err
	}
	start := time.Now()
	if err := l.admit(ctx, r); err != nil {
		return false, err
	}
	o := &offer{savedBy: map[string]receipt{}, changed: make(chan struct{}, 1)}
	l.mu.Lock()
	l.offers[o] = r.digest
	o.seen = l.hasSeen(r)
	l.add(r)
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.offers, o)
	}()

	retry := time.NewTicker(retryEvery)
	defer retry.Stop()
	var durableSince time.Time
	for send := true; ; {
		p := l.progressOf(r, o)
		if p.durable && durableSince.IsZero() {
			durableSince = time.Now()
		}
		switch late := time.Since(start) >= awaitDurableFor; {
		case p.durable && !p.stranded && (!p.awaiting || time.Since(durableSince) >= currentFor):
			return p.seen, nil
		case late && !p.durable:
			return p.seen, errNotDurable
		case late && p.stranded:
			return p.seen, errNotDropped
		case send:
			l.sendOffer(r)
		}
		select {
		case <-retry.C:
			send = true
		case <-o.changed:
			send = false
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// sendOffer also asks the nodes that have saved the record, since their receipts may have changed.
func (l *List) sendOffer(r record) {
	l.dropSilentFor(r)
	message := offerMessage(r)
	for _, peer := range l.cluster().Peers {
		if peer.Answering {
			l.config.Send(peer.Name, message)
		}
	}
}

// dropSilentFor sees to it that no change which a silent site has logged, by a right that the record ends, is committed later.
func (l *List) dropSilentFor(r record) {
	if r.shutsOut {
		l.config.DropSilent()
	}
}

type progress struct {
	durable, seen bool
	awaiting      bool // a node has not saved it, and may still allow changes by its old list
	stranded      bool // such a node may have logged changes that the record forbids, and they could still be committed
}

func (l *List) progressOf(r record, o *offer) progress {
	cluster := l.cluster()
	l.mu.Lock()
	defer l.mu.Unlock()
	p := progress{seen: o.seen}
	vouchedFor := l.vouchedFor()
	for _, receipt := range o.savedBy {
		vouchedFor = append(vouchedFor, receipt.vouchedFor...)
	}
	for _, peer := range cluster.Peers {
		if _, saved := o.savedBy[peer.Name]; !saved && (peer.Answering || slices.Contains(vouchedFor, peer.Name)) {
			p.awaiting = true
		}
	}
	if _, unsaved := l.unsaved[r.digest]; unsaved {
		cluster.Standing, cluster.Placed = Standing{}, 0 // This node counts for nothing, and so not all do.
	}
	savers := newQuorum(l.config.Site, cluster, func(peer string) (Standing, bool) {
		receipt, saved := o.savedBy[peer]
		return receipt.standing, saved
	})
	p.durable = savers.confirms()
	p.stranded = !savers.allHosts && r.shutsOut && !o.allClear(cluster.Clear)
	return p
}

// allClear reports whether each site is clear in every shard, on the word of this node or of one that has saved the record.
func (o *offer) allClear(own Standing) bool {
	for site, shards := range own {
		for _, receipt := range o.savedBy {
			shards |= receipt.clear[site]
		}
		if shards != placement.All {
			return false
		}
	}
	return true
}

func (l *List) hearOffer(from string, r record) {
	l.dropSilentFor(r)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(r)
	if l.owed[r.digest] == nil {
		l.owed[r.digest] = map[string]bool{}
	}
	l.owed[r.digest][from] = true
	if _, unsaved := l.unsaved[r.digest]; !unsaved {
		l.confirmSaved(r)
	}
}

// confirmSaved tells whoever waits for a record that it is on this node's disk. The caller holds the lock.
func (l *List) confirmSaved(r record) {
	for name := range l.owed[r.digest] {
		cluster := l.cluster()
		l.config.Send(name, savedMessage(r, receipt{l.hasSeen(r), cluster.Standing, cluster.Clear, l.vouchedFor()}))
	}
	delete(l.owed, r.digest)
	for o, offered := range l.offers {
		if offered == r.digest {
			signal(o.changed)
		}
	}
}

func (l *List) hearSaved(from string, r record, got receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for o, offered := range l.offers {
		if offered == r.digest {
			o.savedBy[from] = got
			o.seen = o.seen || got.seen
			signal(o.changed)
		}
	}
}
